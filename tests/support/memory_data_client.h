#ifndef TWINLEAF_TESTS_SUPPORT_MEMORY_DATA_CLIENT_H_
#define TWINLEAF_TESTS_SUPPORT_MEMORY_DATA_CLIENT_H_

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "access/data_session.h"
#include "access/program.h"

namespace twinleaf::test_support {

// A cluster's data in one object, for tests of the SQL layer. It runs the serialized programs
// through `loader`, as leaves do, and never waits, so it needs no fiber or event loop. Not
// thread-safe.
//
// Sessions see committed data and their own writes; a kRepeatableRead transaction reads a snapshot.
// A lock conflict fails at once with errors::kLockWaitTimeout. It aborts if a statement breaks the
// contract of DataSession, for example by a second call after `is_single_call`.
class MemoryDataClient : public access::DataClient {
 public:
  using Entries = std::map<std::string, std::string, std::less<>>;

  // Read-only runs cover the partitions of one of `shard_count` simulated leaf shards.
  MemoryDataClient(access::ProgramLoader loader, uint32_t partition_count,
                   uint32_t shard_count = 3);

  uint32_t GetPartitionCount() const override { return partitions_.size(); }
  std::unique_ptr<access::DataSession> CreateSession() override;
  // Does not wait for open transactions.
  Status FenceTableAndIngest(access::TableVersion minimum, access::LoadId load_id) override;
  Status FenceTable(access::TableVersion minimum,
                    std::span<const KeyRange> obsolete_ranges) override;
  Status StartChangeLog(access::TableVersion owner, const access::ChangeLog& log) override;

  // A call that targets an unavailable partition fails with errors::kRetryable.
  void SetPartitionAvailable(PartitionId partition, bool is_available);

  const Entries& GetCommittedEntries(PartitionId partition) const {
    return *partitions_[partition];
  }
  // The calls of all sessions, and the sum of their target counts.
  uint64_t call_count() const { return call_count_; }
  uint64_t target_count() const { return target_count_; }

 private:
  class Session;
  class Partition;
  class Context;

  using PartitionKey = std::pair<PartitionId, std::string>;
  using Snapshot = std::vector<std::shared_ptr<Entries>>;

  // Copies the entries first if a snapshot or a cursor shares them.
  Entries& GetMutableEntries(PartitionId partition);

  access::ProgramLoader loader_;
  uint32_t shard_count_;
  Snapshot partitions_;
  std::set<PartitionId> unavailable_partitions_;
  std::map<TableId, uint64_t> minimum_versions_;
  std::map<TableId, access::ChangeLog> change_logs_;
  std::map<access::Program::Id, std::shared_ptr<const access::LoadedProgram>> programs_;
  std::map<PartitionKey, std::map<const Session*, access::LockMode>> locks_;
  uint64_t call_count_ = 0;
  uint64_t target_count_ = 0;
};

}  // namespace twinleaf::test_support

#endif  // TWINLEAF_TESTS_SUPPORT_MEMORY_DATA_CLIENT_H_

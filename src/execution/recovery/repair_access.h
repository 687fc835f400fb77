#ifndef TWINLEAF_EXECUTION_RECOVERY_REPAIR_ACCESS_H_
#define TWINLEAF_EXECUTION_RECOVERY_REPAIR_ACCESS_H_

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "catalog/table.h"
#include "execution/call_channel.h"

namespace twinleaf::execution {

struct StoredEntry {
  bool operator==(const StoredEntry&) const = default;

  PartitionId partition = 0;
  std::string key;
  std::string value;
};

// One transaction on the stored entries of a table, also in partitions that are closed to clients.
// It maintains materialized views, but no index or constraint. Must be used on a fiber.
class RepairTransaction {
 public:
  RepairTransaction(access::DataClient& client, const catalog::Table& table);

  // Returns the first entries of `range`, at most `max_count` and about 1 MiB, without locks.
  // Only Finish() may follow.
  StatusOr<std::vector<StoredEntry>> ScanEntries(PartitionId partition, const KeyRange& range,
                                                 uint32_t max_count);

  // Returns those of `partitions` that have entries in `range`, and for each whether it has only a
  // few small ones. It takes one call, which only Finish() may follow.
  StatusOr<std::map<PartitionId, bool>> FindPartitionsWithEntries(
      std::span<const PartitionId> partitions, const KeyRange& range);

  // Locks the keys of `entries`, and returns their present values.
  StatusOr<std::vector<std::optional<std::string>>> ReadValues(
      std::span<const StoredEntry> entries, access::LockMode mode = access::LockMode::kShared);

  // SendWrites() or Finish() sends these, and locks their keys.
  void PutEntry(const StoredEntry& entry);
  void DeleteEntry(const StoredEntry& entry);
  // Deletes the entries `part_keys` of `partition`, and puts their joined values at `key`.
  void JoinEntries(PartitionId partition, std::string_view key,
                   std::span<const std::string> part_keys);

  bool has_writes() const { return !writes_.empty(); }
  Status SendWrites();

  // Commits if `status` is OK, and otherwise rolls back.
  Status Finish(Status status);

 private:
  ProgramPointer MakeProgram(access::Program::Kind kind) const;

  const access::TableVersion table_version_;
  const std::string encoded_table_;  // Empty unless the table has materialized views.
  const std::unique_ptr<access::DataSession> session_;
  CallChannel channel_;
  PartitionArguments writes_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_RECOVERY_REPAIR_ACCESS_H_

#ifndef TWINLEAF_BINLOG_STREAM_H_
#define TWINLEAF_BINLOG_STREAM_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "ddl/context.h"
#include "spill/chunk_buffer.h"
#include "topology/change_log.pb.h"
#include "transaction/protocol/timestamp.h"

// The binary log is not stored. Each reader computes it from the partitions' logs, and all readers
// get the same bytes. See docs/internals/change-log.md.
namespace twinleaf::binlog {

using transaction::Timestamp;

class LeafClient;

// One sequence of files and GTIDs. Stream 0 has all partitions, and stream N of the parallel ones
// those whose id has the remainder N - 1.
class Stream {
 public:
  // Fails with errors::kNoBinaryLog unless `map` has a started binary log with stream `index`.
  static StatusOr<Stream> Find(const topology::ClusterMap& map, uint32_t index);
  // The same for the log `state`, which need not have started.
  static StatusOr<Stream> Create(const topology::ClusterMap& map, topology::BinaryLogState state,
                                 uint32_t index);

  // Fails with errors::kBinaryLogUnreadable if the log has ended in `map`.
  Status CheckValidity(const topology::ClusterMap& map) const;

  std::string FormatFileName(uint64_t file_number) const;
  // Returns nothing unless `name` is that of a file of this stream.
  std::optional<uint64_t> ParseFileName(std::string_view name) const;
  uint32_t GetServerId() const;
  // Returns whether a stream of any activation of the log of the cluster of `map` had `uuid`.
  static bool IsUuidOfCluster(std::string_view uuid, const topology::ClusterMap& map);
  // Returns whether a stream of another activation of this cluster's log had `uuid`.
  bool IsUuidOfEarlierLog(std::string_view uuid) const;

  uint32_t index() const { return index_; }
  const topology::BinaryLogState& state() const { return state_; }
  const std::string& uuid() const { return uuid_; }
  const std::vector<PartitionId>& partitions() const { return partitions_; }

 private:
  uint32_t index_ = 0;
  topology::BinaryLogState state_;
  std::string uuid_;
  std::vector<PartitionId> partitions_;
};

// What a reader needs from its SQL thread. Functions that take one must be called on a fiber.
struct ReaderContext {
  topology::ClusterMapPointer GetMap() const { return resources.control_client->GetMap(); }
  MonotonicTime GetTime() const { return resources.environment.clock->GetMonotonicTime(); }
  // Repeats `attempt` while it fails because a partition is unavailable.
  Status RunWithRetries(absl::FunctionRef<Status()> attempt) const;
  // Returns the spiller for one stage of a reader.
  spill::ChunkSpiller CreateSpiller() const;

  const ddl::Resources& resources;
  LeafClient& leaves;
  // Called often. It lets other fibers run, and its error ends the read.
  std::function<Status()> check_interrupt;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_STREAM_H_

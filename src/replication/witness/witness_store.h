#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_STORE_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_STORE_H_

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <memory>
#include <string>

#include "base/status.h"
#include "io/disk.h"
#include "replication/witness/witness_protocol.h"

namespace twinleaf::replication {

// A witness's states on disk. A commit is one durable write, normally of one block.
//
// Two files take turns. A turn writes all states at the start of the file and then appends changes,
// so a torn write damages no block that is needed. States only increase, so recovery merges all
// valid blocks in any order.
class WitnessStore {
 public:
  // Reads or creates the files in `directory`. Must succeed before any other call. Blocks.
  Status Open(io::Disk& disk, const std::string& directory);

  WitnessState GetState(PartitionId partition) const;

  // Merges `entry` into the state of its partition, in memory, and returns the result.
  WitnessState MergeEntry(const WitnessEntry& entry);

  // Returns whether a state has changed since the last call of WriteChanges().
  bool HasChanges() const { return !changed_partitions_.empty(); }

  // Runs `callback` on `loop` once the present states are durable. Calls must not overlap.
  void WriteChanges(io::EventLoop& loop, StatusCallback callback);

 private:
  Status LoadFile(io::File& file, const std::string& path);
  std::string EncodeAllStates() const;

  std::array<std::unique_ptr<io::File>, 2> files_;  // The first takes the next changes.
  uint64_t write_offset_ = 0;
  uint64_t slice_end_offset_ = 0;
  absl::btree_map<PartitionId, WitnessState> states_;
  absl::btree_set<PartitionId> changed_partitions_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_STORE_H_

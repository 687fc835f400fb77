#ifndef TWINLEAF_REPLICATION_OPTIONS_H_
#define TWINLEAF_REPLICATION_OPTIONS_H_

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>

#include "base/time.h"

namespace twinleaf::replication {

class CopyService;
class SnapshotBudget;

// Tests turn these off, one at a time, to show that a checker detects the consequence. No flag or
// configuration file reaches them.
struct Safeguards {
  // A primary needs a lease from each replica, and its successor waits for that lease to expire.
  bool checks_lease = true;
  // A successor skips that wait only once every aggregator routes by a map that names it.
  bool checks_routing = true;
  // A replica refuses the stream of a primary that has been replaced.
  bool checks_epoch = true;
  // A record commits only after every in-sync replica has stored it.
  bool waits_for_replicas = true;
  // A restarted copy needs evidence that its log is complete before it serves.
  bool verifies_restart = true;
  // A candidate makes the witnesses and the voters ignore the former primary.
  bool fences_witnesses = true;
  // A candidate does not rely on a witness that has restarted, unless the others outvote it.
  bool verifies_witnesses = true;
};

struct Options {
  // Limits the caches, the log on disk and the segment that recovery reads at once to a small part
  // of a shard's `memory_size`.
  void FitToMemory(uint64_t memory_size) {
    max_cached_size = std::min(max_cached_size, memory_size / 16);
    checkpoint_log_size =
        std::clamp(std::bit_floor(memory_size / 8), uint64_t{8} << 20, checkpoint_log_size);
    max_segment_size = std::min(max_segment_size, checkpoint_log_size / 8);
    log_retention_size = std::min(uint64_t{1} << 30, memory_size);
  }

  // The size of the log that causes a checkpoint of the row store. It bounds the restart time.
  uint64_t checkpoint_log_size = uint64_t{128} << 20;
  // The size up to which the log is kept for a copy that is behind. Beyond it, the copy is rebuilt
  // from a snapshot.
  uint64_t max_retained_log_size = uint64_t{2} << 30;
  // The same while a copy is catching up, so that the writes during a long snapshot do not make
  // another snapshot necessary.
  uint64_t max_catch_up_log_size = uint64_t{16} << 30;
  // Segments that no restart or catch-up needs stay readable for this period and up to this size,
  // as long as the disk has room to spare. See ReplicatedLog::CreateReader().
  Duration log_retention_period = std::chrono::hours(24);
  uint64_t log_retention_size = 0;  // FitToMemory() chooses that of a server.
  // Log segments start small and double up to this size.
  uint64_t max_segment_size = uint64_t{16} << 20;
  // Committed records stay in memory up to this size while a copy catches up.
  uint64_t max_cached_size = uint64_t{16} << 20;
  // A restarted primary gets the records that it lacks in messages of about this size.
  uint64_t max_probe_tail_size = uint64_t{16} << 20;
  // The memory limit of the leaf, and the budget of that size which its shards share. Without one,
  // the shard has its own.
  uint64_t leaf_memory_size = uint64_t{1} << 30;
  std::shared_ptr<SnapshotBudget> snapshot_budget;
  // The leaf's copy thread, which must outlive the shard. Without one, snapshots consist of rows.
  CopyService* copy_service = nullptr;
  // Runs just before the node terminates because the row store is too damaged to take writes, if
  // every partition of the shard has an in-sync copy elsewhere. It may remove the shard's files.
  std::function<void()> damaged_store_handler;
  // A log that is created now replaces one that was removed, and so lacks records.
  bool replaces_lost_log = false;
  Safeguards safeguards;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_OPTIONS_H_

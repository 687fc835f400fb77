#ifndef TWINLEAF_REPLICATION_OPTIONS_H_
#define TWINLEAF_REPLICATION_OPTIONS_H_

#include <algorithm>
#include <bit>
#include <cstdint>
#include <functional>

namespace twinleaf::replication {

struct Options {
  // Limits the caches, the log on disk and the segment that recovery reads at once to a small part
  // of a shard's `memory_size`.
  void FitToMemory(uint64_t memory_size) {
    max_cached_size = std::min(max_cached_size, memory_size / 16);
    checkpoint_log_size =
        std::clamp(std::bit_floor(memory_size / 8), uint64_t{8} << 20, checkpoint_log_size);
    max_segment_size = std::min(max_segment_size, checkpoint_log_size / 8);
  }

  // The size of the log that causes a checkpoint of the row store. It bounds the restart time.
  uint64_t checkpoint_log_size = uint64_t{128} << 20;
  // The size up to which the log is kept for a copy that is behind. Beyond it, the copy is rebuilt
  // from a snapshot.
  uint64_t max_retained_log_size = uint64_t{2} << 30;
  // The same while a copy is catching up, so that the writes during a long snapshot do not make
  // another snapshot necessary.
  uint64_t max_catch_up_log_size = uint64_t{16} << 30;
  // Log segments start small and double up to this size.
  uint64_t max_segment_size = uint64_t{16} << 20;
  // Committed records stay in memory up to this size while a copy catches up.
  uint64_t max_cached_size = uint64_t{16} << 20;
  // Runs just before the node terminates because the row store is too damaged to take writes, if
  // every partition of the shard has an in-sync copy elsewhere. It may remove the shard's files.
  std::function<void()> damaged_store_handler;
  // A log that is created now replaces one that was removed, and so lacks records.
  bool replaces_lost_log = false;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_OPTIONS_H_

#ifndef TWINLEAF_STORAGE_SPACE_ERROR_TRACKER_H_
#define TWINLEAF_STORAGE_SPACE_ERROR_TRACKER_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "base/time.h"

namespace twinleaf::storage {

// Keeps the error of a compaction that lacked space, until the disk has room for it again. Other
// compactions do not end it: some succeed on a nearly full disk, and an idle store runs none.
// Not thread-safe.
class SpaceErrorTracker {
 public:
  explicit SpaceErrorTracker(uint64_t headroom_size) : headroom_size_(headroom_size) {}

  void RecordFailure(const Status& error, uint64_t input_size);
  void RecordSuccess(uint64_t input_size);

  // The error lasts until `get_free_size` has shown room for the failed compaction and
  // `headroom_size` more bytes in all calls of 2 s.
  Status GetError(MonotonicTime now, absl::FunctionRef<uint64_t()> get_free_size);

 private:
  const uint64_t headroom_size_;
  Status error_;
  uint64_t failed_input_size_ = 0;  // Zero once a compaction of a similar size has succeeded.
  std::optional<MonotonicTime> recovery_start_time_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_SPACE_ERROR_TRACKER_H_

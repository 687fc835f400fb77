#ifndef TWINLEAF_DDL_JOBS_FALLBACK_LIMITER_H_
#define TWINLEAF_DDL_JOBS_FALLBACK_LIMITER_H_

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <list>

#include "base/status.h"
#include "base/time.h"
#include "io/environment.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

// Limits the concurrent batches of one pass that the master runs itself. A pass has up to 512
// cursors, whose batches would exceed the memory of one thread, and hold their locks for long.
class FallbackLimiter {
 public:
  explicit FallbackLimiter(const io::Clock* clock) : clock_(clock) {}

  // Starts the batches in the order of the calls. Must be called on a fiber.
  Status RunBatch(absl::FunctionRef<Status()> run);

  // The sum over all batches.
  Duration wait_time() const { return wait_time_; }

 private:
  static constexpr size_t kMaxRunningCount = 8;

  const io::Clock* clock_;
  // The first `kMaxRunningCount` batches run, and the others wait for their events.
  std::list<io::FiberEvent> batches_;
  Duration wait_time_{};
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_FALLBACK_LIMITER_H_

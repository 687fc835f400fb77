#include "ddl/jobs/fallback_limiter.h"

#include <iterator>

namespace twinleaf::ddl {

Status FallbackLimiter::RunBatch(absl::FunctionRef<Status()> run) {
  const auto batch = batches_.emplace(batches_.end());
  if (batches_.size() > kMaxRunningCount) {
    const MonotonicTime start_time = clock_->GetMonotonicTime();
    batch->Wait();
    wait_time_ += clock_->GetMonotonicTime() - start_time;
  }
  // A fiber is unwound only together with its whole pass, so that needs no cleanup.
  Status status = run();
  batches_.erase(batch);
  if (batches_.size() >= kMaxRunningCount)
    std::next(batches_.begin(), kMaxRunningCount - 1)->Notify();
  return status;
}

}  // namespace twinleaf::ddl

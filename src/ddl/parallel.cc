#include "ddl/parallel.h"

#include <algorithm>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

Status RunInParallel(io::EventLoop* loop, size_t task_count, size_t fiber_count,
                     absl::FunctionRef<Status(size_t index)> run) {
  Status status;
  size_t next_index = 0;
  size_t running_count = std::min(task_count, fiber_count);
  if (!io::CanStartFibers(running_count)) {
    for (size_t index = 0; index < task_count; ++index) TL_RETURN_IF_ERROR(run(index));
    return OkStatus();
  }
  io::FiberEvent completion;
  io::FiberGroup fibers(loop);
  for (size_t i = running_count; i > 0; --i) {
    fibers.Start([&] {
      while (status.ok() && next_index < task_count) status.Update(run(next_index++));
      if (--running_count == 0) completion.Notify();
    });
  }
  if (running_count > 0) completion.Wait();
  return status;
}

bool IsTransient(const Status& status) {
  return access::NeedsRestart(status) ||
         std::ranges::any_of(
             std::initializer_list<ErrorCode>{errors::kRetryable, errors::kOutcomeUnknown,
                                              errors::kLockWaitTimeout, errors::kStatementTimeout,
                                              errors::kStaleSchema},
             [&](ErrorCode code) { return HasErrorCode(status, code); });
}

Status ConvertStaleSchemaError(const Status& status) {
  return HasErrorCode(status, errors::kStaleSchema)
             ? MakeErrorFromText(errors::kRetryable, GetMessage(status))
             : status;
}

bool LacksMemory(const Status& status) {
  return HasErrorCode(status, errors::kTransactionTooLarge) ||
         HasErrorCode(status, errors::kOutOfMemory);
}

Status RetryUntilCancelled(absl::FunctionRef<Status()> check_cancellation,
                           absl::FunctionRef<Status()> run) {
  while (true) {
    TL_RETURN_IF_ERROR(check_cancellation());
    if (Status status = run(); !IsTransient(status)) return status;
    io::SleepFiber(kRetryDelay);
  }
}

}  // namespace twinleaf::ddl

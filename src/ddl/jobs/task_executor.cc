#include "ddl/jobs/task_executor.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "ddl/parallel.h"
#include "io/fiber.h"

namespace twinleaf::ddl {
namespace {

constexpr size_t kMaxFiberCount = 512;

Status RunCursor(const io::Clock& clock, const PartitionTask& task, Cursor& cursor,
                 MonotonicTime checkpoint_time) {
  MonotonicTime progress_time = clock.GetMonotonicTime();
  uint64_t retry_count = 0;
  Duration memory_wait{};  // It postpones the checkpoint, so that it can reach its limit.
  while (!IsFinished(cursor) &&
         (clock.GetMonotonicTime() < checkpoint_time || memory_wait != Duration::zero())) {
    TL_RETURN_IF_ERROR(task.check_cancellation());
    const MonotonicTime start_time = clock.GetMonotonicTime();
    const uint64_t row_count = cursor.row_count();
    Status status = task.run_batch(cursor);
    if (status.ok() || cursor.row_count() != row_count) {
      progress_time = clock.GetMonotonicTime();
      retry_count = 0;
    }
    const bool lacks_memory = LacksMemory(status);
    if (!lacks_memory) memory_wait = {};
    if (status.ok()) continue;
    const bool can_succeed =
        lacks_memory ? memory_wait < task.limits.memory_timeout
                     : IsTransient(status) && !HasErrorCode(status, errors::kStaleSchema);
    if (!can_succeed || retry_count == task.limits.max_retry_count ||
        clock.GetMonotonicTime() - progress_time > task.limits.stall_timeout) {
      return status;
    }
    ++retry_count;
    io::SleepFiber(kRetryDelay);
    if (lacks_memory) memory_wait += clock.GetMonotonicTime() - start_time;
  }
  return OkStatus();
}

}  // namespace

Cursors MakeCursors(PartitionId first, PartitionId end, uint32_t stride) {
  Cursors cursors;
  for (; first < end; first += stride) {
    Cursor& cursor = *cursors.Add();
    cursor.set_partition(first);
    cursor.set_end_partition(std::min(first + stride, end));
  }
  return cursors;
}

Status RunTask(const io::Environment& environment, const PartitionTask& task, Cursors& cursors,
               size_t fiber_count, MonotonicTime checkpoint_time) {
  return RunInParallel(environment.loop, cursors.size(),
                       std::clamp<size_t>(fiber_count, 1, kMaxFiberCount), [&](size_t index) {
                         return RunCursor(*environment.clock, task,
                                          cursors[static_cast<int>(index)], checkpoint_time);
                       });
}

Status RunOncePerPartition(const io::Environment& environment, Cursors cursors, size_t fiber_count,
                           const RetryLimits& limits, absl::FunctionRef<Status(PartitionId)> run) {
  const auto run_batch = [run](Cursor& cursor) -> Status {
    TL_RETURN_IF_ERROR(run(cursor.partition()));
    cursor.set_partition(cursor.partition() + 1);
    return OkStatus();
  };
  return RunTask(environment, {.run_batch = run_batch, .limits = limits}, cursors, fiber_count);
}

Status RunSingleBatch(const io::Environment& environment, PartitionTask task) {
  task.run_batch = [run = std::move(task.run_batch)](Cursor& cursor) -> Status {
    TL_RETURN_IF_ERROR(run(cursor));
    cursor.set_partition(cursor.end_partition());
    return OkStatus();
  };
  return RunCursor(*environment.clock, task, MakeCursors(0, 1)[0], MonotonicTime::max());
}

}  // namespace twinleaf::ddl

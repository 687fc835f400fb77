#ifndef TWINLEAF_DDL_JOBS_TASK_EXECUTOR_H_
#define TWINLEAF_DDL_JOBS_TASK_EXECUTOR_H_

#include <absl/functional/function_ref.h>
#include <google/protobuf/repeated_ptr_field.h>

#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/identifiers.h"
#include "base/status.h"
#include "base/time.h"
#include "ddl/jobs/job.pb.h"
#include "io/environment.h"

// Runs the data passes of schema changes, loads, backups and restores: it divides the partitions
// among cursors, repeats failed batches, and stops a pass that has lost its job. All functions must
// be called on a fiber. See journal/design/task-executor.md.
namespace twinleaf::ddl {

using Cursors = google::protobuf::RepeatedPtrField<Cursor>;

// A batch is repeated after a transient error or a shortage of memory until one of these limits is
// reached. They count from the last progress of its cursor.
struct RetryLimits {
  Duration stall_timeout = Duration::max();
  uint64_t max_retry_count = UINT64_MAX;
  // For consecutive shortages of memory.
  Duration memory_timeout = Duration::max();
};

// For a pass that its caller repeats as a whole.
inline constexpr RetryLimits kNoRetries{.max_retry_count = 0};

struct PartitionTask {
  // Processes the next batch and advances `cursor`. It must be idempotent. errors::kStaleSchema is
  // final, because it means that a later table version has fenced the task.
  std::function<Status(Cursor& cursor)> run_batch;
  // Called before each batch. Any error is final.
  std::function<Status()> check_cancellation = OkStatus;
  RetryLimits limits;
};

inline bool IsFinished(const Cursor& cursor) {
  return cursor.partition() >= cursor.end_partition();
}

// Divides the partitions from `first` to `end`, exclusive, into ranges of `stride`.
Cursors MakeCursors(PartitionId first, PartitionId end, uint32_t stride = 1);

// Runs `task` until all `cursors` are finished, at most `fiber_count` of them at a time. It also
// returns OK at `checkpoint_time`, so that the caller can store them. Returns the first final
// error.
Status RunTask(const io::Environment& environment, const PartitionTask& task, Cursors& cursors,
               size_t fiber_count, MonotonicTime checkpoint_time = MonotonicTime::max());

// The same for a task with one batch in each partition of `cursors`.
Status RunOncePerPartition(const io::Environment& environment, Cursors cursors, size_t fiber_count,
                           const RetryLimits& limits, absl::FunctionRef<Status(PartitionId)> run);

// The same for a task with one batch in all. That can report progress in the cursor's `row_count`.
Status RunSingleBatch(const io::Environment& environment, PartitionTask task);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_TASK_EXECUTOR_H_

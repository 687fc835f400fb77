#ifndef TWINLEAF_DDL_PARALLEL_H_
#define TWINLEAF_DDL_PARALLEL_H_

#include <absl/functional/function_ref.h>

#include <cstddef>

#include "base/status.h"
#include "io/event_loop.h"

// How the long-running parts of jobs share their work and survive failures.
namespace twinleaf::ddl {

// Each stored checkpoint is a catalog version, which makes every aggregator plan again.
inline constexpr Duration kCheckpointInterval = std::chrono::seconds(2);
inline constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

// Calls `run` for each index below `task_count`, on at most `fiber_count` fibers of `loop` at a
// time, and waits. After an error it starts no further call, and returns that error.
Status RunInParallel(io::EventLoop* loop, size_t task_count, size_t fiber_count,
                     absl::FunctionRef<Status(size_t index)> run);

// Returns whether a failed data step can succeed if it is simply repeated later.
bool IsTransient(const Status& status);

// Makes errors::kStaleSchema retryable, for a step that reads the catalog again when it is
// repeated.
Status ConvertStaleSchemaError(const Status& status);

// Returns whether `status` can mean that other statements fill a memory budget for a moment.
bool LacksMemory(const Status& status);

// Calls `run` until its result is not transient, or until `check_cancellation` fails.
Status RetryUntilCancelled(absl::FunctionRef<Status()> check_cancellation,
                           absl::FunctionRef<Status()> run);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_PARALLEL_H_

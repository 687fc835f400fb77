#ifndef TWINLEAF_BENCH_PARALLEL_TASK_H_
#define TWINLEAF_BENCH_PARALLEL_TASK_H_

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/status.h"
#include "bench/options.h"
#include "bench/sql_connection.h"

// Divides a load or a verification among machines, threads and connections. The functions block,
// call `task` from several threads at once, and return the first error.
namespace twinleaf::bench {

// Customer and item ids, with both ends included.
struct IdRange {
  int64_t first_id;
  int64_t last_id;
};

// Repeats `task` on each of `options.connection_count` connections until it returns false there, or
// fails anywhere. Skips hosts that refuse connections.
Status RepeatOnConnections(const Options& options,
                           absl::FunctionRef<StatusOr<bool>(SqlConnection&)> task);

// Cuts the data set's ids into ranges of `range_size`, and runs `task` for those that belong to
// `options.instance`.
Status ForEachIdRange(const Options& options, int64_t range_size,
                      absl::FunctionRef<Status(SqlConnection&, IdRange)> task);

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_PARALLEL_TASK_H_

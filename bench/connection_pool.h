#ifndef TWINLEAF_BENCH_CONNECTION_POOL_H_
#define TWINLEAF_BENCH_CONNECTION_POOL_H_

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "bench/options.h"
#include "bench/retry_policy.h"
#include "bench/sql_connection.h"
#include "bench/statistics.h"
#include "bench/workload.h"
#include "io/fiber.h"

namespace twinleaf::bench {

// Connections that serve one queue of operations, retry them and count their results. A fiber
// exists only while a connection is busy.
class ConnectionPool {
 public:
  // `options` and the pointers must outlive the pool.
  ConnectionPool(const Options& options, const io::Environment& environment, Workload* workload,
                 Counters* counters);

  // Opens `count` connections to the hosts in turn, from the host `first_host_index` on.
  Status Connect(size_t count, size_t first_host_index);

  // Uses the connection that has been idle longest, so that all connections carry traffic.
  void Submit(const Workload::Operation& operation);

  // Starts the retries that are due, and drops the operations that have exceeded the pool timeout.
  void AdvanceTime(MonotonicTime now);

  // Keeps every connection busy until Stop().
  void StartClosedLoop();

  // Ends the closed loop and all retries. Queued operations still run.
  void Stop();

  // Returns the number of operations that were queued.
  size_t DropQueue() { return std::exchange(queue_, {}).size(); }
  size_t GetBusyCount() const { return fibers_.size(); }
  // The share of the submitted operations that found no idle connection.
  double GetQueuedShare() const { return queued_count_ / std::max<double>(submitted_count_, 1); }

 private:
  struct Request {
    Workload::Operation operation;
    MonotonicTime queue_time;
    RetryPolicy::History history;
  };

  Status OpenConnection(SqlConnection& connection, const std::vector<std::string>& hosts);
  Request CreateRequest(const Workload::Operation& operation);
  void Enqueue(const Request& request);
  void StartIdleConnection();
  void RunNextRequest(SqlConnection& connection);
  void RunRequest(SqlConnection& connection, Request request);
  void RecordResult(const Request& request, OperationResult result);

  const Options& options_;
  const io::Environment environment_;
  Workload* workload_;
  Counters* counters_;
  RetryPolicy retry_policy_;
  std::vector<std::unique_ptr<SqlConnection>> connections_;
  std::deque<SqlConnection*> idle_connections_;
  std::deque<Request> queue_;
  // The requests that are in their backoff without a connection, by the time of the next attempt.
  std::multimap<MonotonicTime, Request> delayed_requests_;
  size_t next_host_index_ = 0;
  uint64_t submitted_count_ = 0;
  uint64_t queued_count_ = 0;
  bool is_closed_loop_ = false;
  bool is_stopped_ = false;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_CONNECTION_POOL_H_

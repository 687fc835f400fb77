#ifndef TWINLEAF_TESTS_SUPPORT_WORKLOADS_WORKLOAD_H_
#define TWINLEAF_TESTS_SUPPORT_WORKLOADS_WORKLOAD_H_

#include <cstdint>

#include "access/data_session.h"
#include "tests/support/simulated_io/scheduler.h"

// Clients of a simulated cluster that record what they are told, and checkers of those records.
namespace twinleaf::workloads {

struct Statistics {
  uint64_t success_count = 0;
  uint64_t retryable_count = 0;
  uint64_t unknown_outcome_count = 0;
};

class Workload {
 public:
  // Each client waits up to `max_think_time` between two operations.
  Workload(simulated_io::Scheduler* scheduler, Duration max_think_time)
      : scheduler_(scheduler), max_think_time_(max_think_time) {}
  virtual ~Workload() = default;

  // Runs one client on the current fiber until Stop(). The fiber may be destroyed with its
  // aggregator, which leaves the outcome of its operation open.
  void RunClient(access::DataClient& client);

  void Stop() { is_stopped_ = true; }

  // Reads the final state and returns the first violation of the history. Call it on a fiber,
  // when no client is running and all partitions serve.
  Status Check(access::DataClient& client);

  int running_client_count() const { return running_client_count_; }
  const Statistics& statistics() const { return statistics_; }

 protected:
  // Returns the status that a user would get.
  virtual Status RunOperation(access::DataSession& session, uint32_t partition_count) = 0;
  virtual Status CheckFinalState(access::DataSession& session, uint32_t partition_count) = 0;

  // Returns a number from 0 to `bound`, exclusive.
  uint64_t DrawNumber(uint64_t bound) { return scheduler_->random()() % bound; }
  Duration now() const { return scheduler_->now(); }

  template <typename... Arguments>
  void ReportViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    violation_.Update(
        absl::DataLossError(fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

 private:
  simulated_io::Scheduler* scheduler_;
  Duration max_think_time_;
  bool is_stopped_ = false;
  int running_client_count_ = 0;
  Statistics statistics_;
  Status violation_;
};

}  // namespace twinleaf::workloads

#endif  // TWINLEAF_TESTS_SUPPORT_WORKLOADS_WORKLOAD_H_

#ifndef TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_WRITE_HISTORY_H_
#define TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_WRITE_HISTORY_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/status.h"
#include "tests/support/simulated_io/scheduler.h"
#include "tests/support/sql_workloads/sql_session.h"

namespace twinleaf::sql_workloads {

// Returns whether a write that ended with the error `status` may have been applied.
bool IsOutcomeUnknown(const Status& status);

// The outcomes of writes that each store a unique number, which reads are checked against.
class WriteHistory {
 public:
  explicit WriteHistory(const simulated_io::Scheduler* scheduler) : scheduler_(scheduler) {}

  // Calls `write` with a new number, and records and returns its result.
  Status RecordWrite(absl::FunctionRef<Status(int64_t number)> write);

  // The first column of `answer` has all numbers that a read found. They must include each one that
  // was acknowledged before `start_time`, and none twice or that is ever refused.
  Status CheckRead(const Answer& answer, Duration start_time);

 private:
  struct Write {
    std::optional<Duration> acknowledgement_time;
    bool is_refused = false;
    bool was_read = false;
  };

  const simulated_io::Scheduler* scheduler_;
  std::vector<Write> writes_;  // By number.
};

}  // namespace twinleaf::sql_workloads

#endif  // TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_WRITE_HISTORY_H_

#include "tests/support/sql_workloads/write_history.h"

#include "base/errors.h"

namespace twinleaf::sql_workloads {

bool IsOutcomeUnknown(const Status& status) {
  // An interrupted load says so if its job can no longer be cancelled.
  const int number = GetErrorCode(status).number;
  return number == errors::kOutcomeUnknown.number || number == errors::kNetwork.number ||
         (number == errors::kInterrupted.number && GetMessage(status).ends_with("continues"));
}

Status WriteHistory::RecordWrite(absl::FunctionRef<Status(int64_t number)> write) {
  const int64_t number = std::ssize(writes_);
  writes_.emplace_back();
  Status status = write(number);
  Write& entry = writes_[number];
  if (status.ok()) entry.acknowledgement_time = scheduler_->now();
  entry.is_refused = !status.ok() && !IsOutcomeUnknown(status);
  if (!entry.is_refused || !entry.was_read) return status;
  return MakeError(kViolation, "write {} was read, and then refused: {}", number,
                   GetMessage(status));
}

Status WriteHistory::CheckRead(const Answer& answer, Duration start_time) {
  std::vector<int> row_counts(writes_.size());
  for (const std::vector<int64_t>& row : answer.rows) ++row_counts.at(row[0]);
  for (size_t number = 0; number < writes_.size(); ++number) {
    Write& write = writes_[number];
    const int min_count = write.acknowledgement_time.value_or(start_time) < start_time ? 1 : 0;
    const int max_count = write.is_refused ? 0 : 1;
    if (row_counts[number] < min_count || row_counts[number] > max_count) {
      return MakeError(kViolation, "a read finds write {} {} times, expected {} to {}", number,
                       row_counts[number], min_count, max_count);
    }
    write.was_read |= row_counts[number] != 0;
  }
  return OkStatus();
}

}  // namespace twinleaf::sql_workloads

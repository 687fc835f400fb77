#include "tests/support/workloads/workload.h"

#include <absl/cleanup/cleanup.h>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "io/fiber.h"

namespace twinleaf::workloads {

void Workload::RunClient(access::DataClient& client) {
  ++running_client_count_;
  const absl::Cleanup leave = [this] { --running_client_count_; };
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  for (;;) {
    io::SleepFiber(scheduler_->DrawDuration(max_think_time_ / 100, max_think_time_));
    if (is_stopped_) return;
    if (client.GetPartitionCount() == 0) continue;
    const Status status = RunOperation(*session, client.GetPartitionCount());
    if (status.ok()) {
      ++statistics_.success_count;
    } else if (HasErrorCode(status, errors::kRetryable) || access::NeedsRestart(status) ||
               HasErrorCode(status, errors::kLockWaitTimeout)) {
      ++statistics_.retryable_count;
    } else if (HasErrorCode(status, errors::kOutcomeUnknown)) {
      ++statistics_.unknown_outcome_count;
    } else {
      ReportViolation("unexpected error {}: {}", GetErrorCode(status).number, GetMessage(status));
    }
    session->Rollback();
  }
}

Status Workload::Check(access::DataClient& client) {
  TL_RETURN_IF_ERROR(violation_);
  TL_RETURN_IF_ERROR(CheckFinalState(*client.CreateSession(), client.GetPartitionCount()));
  return violation_;
}

}  // namespace twinleaf::workloads

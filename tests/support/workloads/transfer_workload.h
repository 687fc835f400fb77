#ifndef TWINLEAF_TESTS_SUPPORT_WORKLOADS_TRANSFER_WORKLOAD_H_
#define TWINLEAF_TESTS_SUPPORT_WORKLOADS_TRANSFER_WORKLOAD_H_

#include <vector>

#include "tests/support/programs/key_value_program.h"
#include "tests/support/workloads/workload.h"

namespace twinleaf::workloads {

// Moves amounts between accounts, in any lock order and with savepoints, and sums all accounts by
// fan-out, by several calls of one statement and by several statements of one REPEATABLE READ
// transaction. Every total must be zero.
class TransferWorkload final : public Workload {
 public:
  // With kIncrements, most transactions share their accounts, and amounts can be negative. No
  // account may then fall below zero.
  enum class Kind { kExclusive, kIncrements };

  TransferWorkload(simulated_io::Scheduler* scheduler, Duration max_think_time,
                   size_t account_count, Kind kind = Kind::kExclusive)
      : Workload(scheduler, max_think_time),
        account_count_(account_count),
        kind_(kind),
        key_prefix_(kind == Kind::kExclusive ? "account/" : "counter/") {}

 private:
  Status RunOperation(access::DataSession& session, uint32_t partition_count) override;
  Status CheckFinalState(access::DataSession& session, uint32_t partition_count) override;

  Status RunTransfer(access::DataSession& session, uint32_t partition_count);
  Status RunIncrements(access::DataSession& session, uint32_t partition_count);
  Status RunAudit(access::DataSession& session, uint32_t partition_count, bool is_restartable);

  test_support::Step DrawStep(test_support::Step::Kind kind, std::string_view suffix,
                              int64_t amount, uint32_t partition_count);

  size_t account_count_;
  Kind kind_;
  std::string key_prefix_;
};

}  // namespace twinleaf::workloads

#endif  // TWINLEAF_TESTS_SUPPORT_WORKLOADS_TRANSFER_WORKLOAD_H_

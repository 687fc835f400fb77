#ifndef TWINLEAF_TRANSACTION_RECOVERY_RECOVERY_COORDINATOR_H_
#define TWINLEAF_TRANSACTION_RECOVERY_RECOVERY_COORDINATOR_H_

#include "access/forced_recovery.h"
#include "transaction/recovery/recovery_client.h"

namespace twinleaf::transaction::recovery {

// The master's part of the recovery after FORCE. See docs/operations/forced-recovery.md.
class RecoveryCoordinator final : public access::ForcedRecovery {
 public:
  // `client` must outlive this object.
  explicit RecoveryCoordinator(RecoveryClient* client) : client_(*client) {}

  StatusOr<std::vector<access::LostInterval>> MeasureLostIntervals(
      std::span<const PartitionId> forced_partitions,
      std::span<const PartitionId> available_partitions) override;
  StatusOr<std::vector<PartitionId>> ListPartitionsFencedBeforeLoss(
      std::span<const PartitionId> forced_partitions, access::TableVersion table) override;
  Status DecideTransactions(const access::RecoveryScope& scope) override;
  StatusOr<std::vector<PartitionId>> ReportCutTransactions(
      const access::RecoveryScope& scope) override;

 private:
  RecoveryClient& client_;
};

}  // namespace twinleaf::transaction::recovery

#endif  // TWINLEAF_TRANSACTION_RECOVERY_RECOVERY_COORDINATOR_H_

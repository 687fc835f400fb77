#ifndef TWINLEAF_TRANSACTION_RECOVERY_RECOVERY_SERVICE_H_
#define TWINLEAF_TRANSACTION_RECOVERY_RECOVERY_SERVICE_H_

#include <map>
#include <memory>

#include "io/fiber.h"
#include "transaction/participant/commit/branch_finalizer.h"
#include "transaction/participant/commit/outcome_responder.h"
#include "transaction/participant/shard_state.h"
#include "transaction/recovery/outcome_scan.h"

namespace twinleaf::transaction::recovery {

// A leaf shard's part of the recovery after FORCE. It handles rpc::Service::kRecovery.
//
// The usual resolution takes a missing outcome for an abort, which is wrong once a partition has
// lost records. So a forced partition *freezes* its prepared branches, which only the master can
// then end, and it withholds its answers about older transactions that it does not know.
class RecoveryService {
 public:
  // The arguments must outlive this object.
  RecoveryService(ShardState* shard, BranchFinalizer* finalizer, OutcomeResponder* responder);

  // Call it after RecoverBranches(), before the partition handles a request or logs a close record.
  void HandlePrimaryStarted(Partition& partition);

 private:
  // These run on a fiber, and return false if the master has to try again.
  bool ExecuteRequest(const Request& request, Reply& reply);
  bool ScanLog(const Request& request, Reply& reply);
  // A large branch logs its commit record only after its rows. Waits for those that may be cut.
  bool WaitForCommitRecords(const Request& request);
  bool ExecuteOnPartition(const Request& request, const PartitionEntry& input, Partition& partition,
                          PartitionEntry& output);
  bool StoreInterval(const LostInterval& interval, Partition& partition);
  bool FreezeBranches(const Request& request, const PartitionEntry& input, Partition& partition,
                      PartitionEntry& output);
  bool EndBranch(const Transaction& decision, Partition& partition);

  // Adds the writes of the prepared `branch`, or the fragment of them that `position` names.
  void AddBranchWrites(const Branch& branch, const Request& request, const Transaction& position,
                       Transaction& answer);
  // Returns the state of a transaction without a prepared branch, which can then never get one.
  ResolveReply QueryOutcome(Partition& partition, TransactionId id);
  void UpdateWithheldTimestamp(Partition& partition);
  // Appends a record of the partition's interval and frozen branches, followed by `metadata`.
  void LogState(Partition& partition, Timestamp timestamp, std::string metadata = {});

  ShardState* shard_;
  BranchFinalizer* finalizer_;
  OutcomeResponder* responder_;
  // As last logged by each primary.
  std::map<PartitionId, LostInterval> intervals_;
  // Between two pages. A new scan replaces it.
  std::unique_ptr<OutcomeScan> suspended_scan_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::transaction::recovery

#endif  // TWINLEAF_TRANSACTION_RECOVERY_RECOVERY_SERVICE_H_

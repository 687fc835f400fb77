#ifndef TWINLEAF_TRANSACTION_RECOVERY_WITHDRAWAL_REGISTRY_H_
#define TWINLEAF_TRANSACTION_RECOVERY_WITHDRAWAL_REGISTRY_H_

#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "io/blocking_tasks.h"
#include "transaction/recovery/recovery_client.h"

// A withdrawn vote aborts a transaction whose participants may all have prepare records. If FORCE
// removes the withdrawal from its partition's log, those records would commit the transaction. So
// the withdrawal is stored outside that log before the client gets errors::kRetryable.
namespace twinleaf::transaction::recovery {

// One node's file of recent withdrawals. It handles rpc::Service::kWithdrawal on shard 0.
class WithdrawalRegistry {
 public:
  // Blocks. With `has_coordinators`, it can state that a withdrawal of this boot does not exist. A
  // failed later write terminates the node. `transport` must outlive the result.
  static StatusOr<std::unique_ptr<WithdrawalRegistry>> Open(const io::Environment& environment,
                                                            rpc::Transport* transport,
                                                            const std::string& path,
                                                            bool has_coordinators);

 private:
  WithdrawalRegistry(const io::Environment& environment, rpc::Transport* transport,
                     std::string path)
      : environment_(environment), transport_(transport), path_(std::move(path)) {}

  void HandleRequest(const rpc::Message& message);
  // Returns false if a recovery has already been told that one of them does not exist.
  bool AddWithdrawals(const Request& request);
  void FindWithdrawals(const Request& request, Reply& reply);
  void StartWrite();

  const io::Environment environment_;
  rpc::Transport* transport_;
  const std::string path_;
  RegistryState state_;
  // The transactions that it has reported as not withdrawn. Their coordinators end with this boot.
  std::set<TransactionId> sealed_ids_;
  std::vector<std::pair<rpc::Endpoint, Reply>> waiting_replies_;  // They need the next write.
  bool has_coordinators_ = false;
  bool is_writing_ = false;
  io::BlockingTasks blocking_tasks_{environment_};
};

// Stores the withdrawal of `id` on the coordinator's own node, and on those witnesses of `anchor`
// that answer soon. So it depends on no other node and on no master. If it returns false, FORCE may
// commit the transaction. Must be called on a fiber.
bool RegisterWithdrawal(RecoveryClient& client, TransactionId id, PartitionId anchor);

// Asks all running nodes, and returns whether each of `ids` is withdrawn. It omits an id if no node
// has a withdrawal and its coordinator's node is down or has restarted. Must be called on a fiber.
StatusOr<std::map<TransactionId, bool>> QueryWithdrawals(RecoveryClient& client,
                                                         std::span<const TransactionId> ids);

}  // namespace twinleaf::transaction::recovery

#endif  // TWINLEAF_TRANSACTION_RECOVERY_WITHDRAWAL_REGISTRY_H_

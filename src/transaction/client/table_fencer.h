#ifndef TWINLEAF_TRANSACTION_CLIENT_TABLE_FENCER_H_
#define TWINLEAF_TRANSACTION_CLIENT_TABLE_FENCER_H_

#include <map>

#include "access/program.h"
#include "io/fiber.h"
#include "transaction/client/request_batch.h"
#include "transaction/client/router.h"

namespace twinleaf::transaction {

// Sends one coordinator's fences to all partitions. Its functions must be called on a fiber.
class TableFencer {
 public:
  // `router` must outlive it.
  explicit TableFencer(Router* router) : router_(router), fibers_(router->environment().loop) {}

  // Sets the request id and the partitions of `message`.
  Status FenceAllPartitions(Fence& message);

  // Returns OK once this coordinator has fenced `minimum`. Concurrent calls share one fence, and
  // later ones send nothing. Otherwise returns the error of the fence, the interruption of
  // `waiter`, or errors::kRetryable after `timeout`.
  Status EnsureFence(access::TableVersion minimum, Duration timeout, const StatementWaiter& waiter);

 private:
  struct TableState {
    uint64_t fenced_version = 0;
    bool is_fencing = false;
    uint64_t failure_count = 0;
    Status last_error;
  };

  // Returns the partitions that need another attempt.
  StatusOr<List<PartitionId>> SendFences(Fence& message, const List<PartitionId>& partitions);
  void RunSharedFence(access::TableVersion minimum);

  Router* router_;
  std::map<TableId, TableState> tables_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_TABLE_FENCER_H_

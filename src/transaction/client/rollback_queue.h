#ifndef TWINLEAF_TRANSACTION_CLIENT_ROLLBACK_QUEUE_H_
#define TWINLEAF_TRANSACTION_CLIENT_ROLLBACK_QUEUE_H_

#include <deque>
#include <memory>
#include <utility>

#include "io/event_loop.h"
#include "transaction/client/open_transaction.h"

namespace twinleaf::transaction {

// Rolls back the transactions of closed sessions at a limited rate, because a pool that closes can
// have branches for a fraction of a second of work on every leaf.
class RollbackQueue {
 public:
  static constexpr size_t kMaxBranchCountPerTick = 4096;

  explicit RollbackQueue(io::EventLoop* loop) : timer_(loop) {}

  // Rolls `transaction` back within this call, unless the limit has been reached.
  void AddTransaction(std::unique_ptr<OpenTransaction> transaction) {
    transactions_.push_back(std::move(transaction));
    RollBackTransactions();
  }

 private:
  void RollBackTransactions() {
    for (; !transactions_.empty() && branch_count_ < kMaxBranchCountPerTick;
         transactions_.pop_front()) {
      branch_count_ += transactions_.front()->branch_count();
    }
    if (branch_count_ == 0 || timer_.is_pending()) return;
    timer_.Start(kTickPeriod, [this] {
      branch_count_ = 0;
      RollBackTransactions();
    });
  }

  std::deque<std::unique_ptr<OpenTransaction>> transactions_;
  size_t branch_count_ = 0;  // Rolled back in this tick.
  io::Timer timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_ROLLBACK_QUEUE_H_

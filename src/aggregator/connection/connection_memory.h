#ifndef TWINLEAF_AGGREGATOR_CONNECTION_CONNECTION_MEMORY_H_
#define TWINLEAF_AGGREGATOR_CONNECTION_CONNECTION_MEMORY_H_

#include <cstddef>
#include <deque>

#include "base/errors.h"
#include "base/node_memory.h"
#include "base/status.h"
#include "base/task.h"
#include "io/event_loop.h"

namespace twinleaf::aggregator {

Status MakeCommandLimitError();

// Keeps the fixed memory of one thread's connections and running commands within that thread's
// share of the node's budget.
class ConnectionMemory {
 public:
  ConnectionMemory(size_t thread_count, io::EventLoop* loop)
      : thread_count_(thread_count), reserve_timer_(loop) {}

  void AddConnection() { ++connection_count_; }
  void AddTlsState() { ++tls_count_; }
  void RemoveConnection(bool has_tls_state);

  // Fails with errors::kTooManyConnections if the connections alone exceed the share.
  Status CheckConnections() const;
  // Fails with errors::kRetryable if `command_count` running commands do not fit beside the
  // connections. A transaction has a higher limit, because other commands may wait for it.
  Status CheckCommands(size_t command_count, bool is_in_transaction) const;
  // Counts the memory against the budget, except for the part that the memory limit leaves for it.
  void UpdateReservation(size_t command_count);

  // Beyond the limit of CheckCommands(), a reserve has room for a few statements that end soon.
  bool IsReserveFull() const;
  void AcquireReserve() { ++reserve_count_; }
  void ReleaseReserve();
  // Runs `task` once the full reserve has room, in FIFO order.
  void WaitForReserve(Task task) { reserve_waiters_.push_back(std::move(task)); }

 private:
  size_t GetShare() const { return GetMemoryBudget() / thread_count_; }
  size_t GetSize(size_t command_count) const;

  size_t thread_count_;
  size_t connection_count_ = 0;
  size_t tls_count_ = 0;
  MemoryReservation reservation_;
  size_t reserve_count_ = 0;
  std::deque<Task> reserve_waiters_;
  io::Timer reserve_timer_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_CONNECTION_CONNECTION_MEMORY_H_

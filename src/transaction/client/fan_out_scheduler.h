#ifndef TWINLEAF_TRANSACTION_CLIENT_FAN_OUT_SCHEDULER_H_
#define TWINLEAF_TRANSACTION_CLIENT_FAN_OUT_SCHEDULER_H_

#include <list>

#include "access/program.h"
#include "base/node_memory.h"
#include "io/long_work.h"

namespace twinleaf::transaction {

struct StatementWaiter;

// A call to more shards is a fan-out.
inline constexpr size_t kMaxUnscheduledShardCount = 8;

// Returns the Call::window_size that each of `stream_count` streams of one result should have.
size_t ChooseWindowSize(size_t stream_count);

// Admission control and pacing for the fan-outs of one loop, so that neither their memory nor the
// duration of an iteration grows with their number.
class FanOutScheduler {
  struct Queue;

 public:
  // The memory of one fan-out, from before its snapshot until the first replies have arrived.
  class Admission {
   public:
    Admission(FanOutScheduler& scheduler, const access::Program& program, StatementWaiter& waiter);
    Admission(const Admission&) = delete;
    Admission& operator=(const Admission&) = delete;
    ~Admission();

    // Suspends the fiber until the memory is reserved. Fails only if the statement is interrupted.
    Status Wait(size_t target_count, size_t stream_count);
    // The sum of the windows that the call may offer.
    size_t total_window_size() const { return total_window_size_; }

   private:
    friend Queue;

    Queue& queue_;
    const access::Program& program_;
    StatementWaiter& waiter_;
    size_t required_size_ = 0;
    size_t total_window_size_ = 0;
    MemoryReservation memory_;  // Empty while it waits.
  };

  explicit FanOutScheduler(const io::Environment& environment) : long_work_(environment) {}

  // Called before request `index` of a round. A send takes about 20 microseconds, so a round to
  // hundreds of shards lets the other statements of the loop run in between.
  void PaceRequest(size_t index) {
    if (index > 0 && index % kRequestsPerIteration == 0) long_work_.Yield();
  }

 private:
  static constexpr size_t kRequestsPerIteration = 24;

  struct Queue {
    void AdmitWaiters();

    size_t admitted_size = 0;
    std::list<Admission*> waiters;  // Empty if `admitted_size` is zero.
  };

  io::LongWorkScheduler long_work_;
  // Separate, because the first reply of a scan can take minutes.
  Queue scans_;
  Queue short_reads_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_FAN_OUT_SCHEDULER_H_

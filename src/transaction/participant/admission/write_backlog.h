#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_WRITE_BACKLOG_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_WRITE_BACKLOG_H_

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>

#include "io/clock.h"
#include "transaction/participant/program_cache.h"

namespace twinleaf::transaction {

// Counts the write calls of one shard that wait for a time slice or a compute worker. These calls
// have begun, so the bound of CallQueue does not cover them.
class WriteBacklog {
 public:
  static constexpr size_t kMaxCallCount = 256;
  // A backlog that shrinks to half of kMaxCallCount within this time causes no errors.
  static constexpr Duration kMaxBurstDuration = std::chrono::seconds(1);

  explicit WriteBacklog(const io::Clock* clock) : clock_(*clock) {}

  // These enclose each wait of one target of `call`.
  void AddWaiter(const Call* call, const CachedProgram* program) {
    ++waiter_counts_by_program_[program];
    if (++waiter_counts_by_call_[call] == 1 && waiter_counts_by_call_.size() == kMaxCallCount) {
      shedding_time_ = std::min(shedding_time_, clock_.GetMonotonicTime() + kMaxBurstDuration);
    }
  }
  void RemoveWaiter(const Call* call, const CachedProgram* program) {
    if (--waiter_counts_by_program_[program] == 0) waiter_counts_by_program_.erase(program);
    if (--waiter_counts_by_call_[call] == 0) waiter_counts_by_call_.erase(call);
    if (waiter_counts_by_call_.size() < kMaxCallCount / 2) shedding_time_ = MonotonicTime::max();
  }

  // Returns whether to refuse a new call of `program`. Only programs that are in the backlog are
  // refused, because short writes do not queue behind it.
  bool ShouldShed(const CachedProgram* program) const {
    return waiter_counts_by_call_.size() >= kMaxCallCount &&
           waiter_counts_by_program_.contains(program) &&
           clock_.GetMonotonicTime() >= shedding_time_;
  }

 private:
  const io::Clock& clock_;
  absl::flat_hash_map<const Call*, size_t> waiter_counts_by_call_;
  absl::flat_hash_map<const CachedProgram*, size_t> waiter_counts_by_program_;
  MonotonicTime shedding_time_ = MonotonicTime::max();
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_WRITE_BACKLOG_H_

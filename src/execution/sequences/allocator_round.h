#ifndef TWINLEAF_EXECUTION_SEQUENCES_ALLOCATOR_ROUND_H_
#define TWINLEAF_EXECUTION_SEQUENCES_ALLOCATOR_ROUND_H_

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>

#include "access/data_session.h"
#include "base/status.h"
#include "base/time.h"
#include "execution/sequences/allocator_group.h"
#include "io/fiber.h"

namespace twinleaf::execution {

// What one process has learned from the allocators of a sequence. Thread-safe.
class AllocatorObservations {
 public:
  // Records that `allocator` has answered, and that its value is now at least `value`.
  void RecordReply(uint32_t allocator, bool is_read, uint64_t value);
  // Marks `allocators` until they answer such a request. Who cannot read cannot write either.
  void Suspect(AllocatorMask allocators, bool is_read);

  AllocatorMask GetSuspectedAllocators(bool is_read) const;
  uint64_t GetHighestValue() const;
  // Returns the highest value that at least `allocator_count` allocators are known to have reached.
  uint64_t GetValueReachedBy(int allocator_count) const;
  // Returns the allocators whose value is known to be at least `value`.
  AllocatorMask GetAllocatorsAtOrAbove(uint64_t value) const;

 private:
  mutable std::mutex mutex_;
  std::array<uint64_t, kMaxAllocatorCount> values_{};
  AllocatorMask suspected_readers_ = 0;
  AllocatorMask suspected_writers_ = 0;
};

// One request that goes to several allocators in parallel, each on a background fiber of `client`.
// A request that fails is repeated while this object exists, unless its allocator is suspected.
// Late replies still reach the observations. Used on one fiber.
class AllocatorRound {
 public:
  // The rounds of one operation share `event`, so that Wait() can test all of them.
  AllocatorRound(access::DataClient& client, std::shared_ptr<const AllocatorGroup> group,
                 std::shared_ptr<AllocatorObservations> observations,
                 std::shared_ptr<io::FiberEvent> event, const AllocatorRequest& request);
  AllocatorRound(const AllocatorRound&) = delete;
  AllocatorRound& operator=(const AllocatorRound&) = delete;
  ~AllocatorRound() { state_->is_closed = true; }

  // Sends the request to those of `allocators` that have not got it yet.
  void Send(AllocatorMask allocators);

  // Returns when `is_done` holds, or at `deadline`, or when no reply is expected. A suspected
  // allocator has only a short time for its reply. Fails if a request got an error other than the
  // unavailability of its allocator.
  Status Wait(absl::FunctionRef<bool()> is_done, MonotonicTime deadline);

  // Suspects those of `allocators` that have got the request and have not answered.
  void SuspectSilent(AllocatorMask allocators);

  // Returns the value that an allocator in answered() had before the request.
  uint64_t GetPreviousValue(uint32_t allocator) const { return state_->previous_values[allocator]; }
  uint64_t GetHighestPreviousValue() const;

  AllocatorMask answered() const { return state_->answered; }
  // The allocators whose first attempt has failed.
  AllocatorMask failed() const { return state_->failed; }
  AllocatorMask suspected() const { return state_->suspected; }
  MonotonicTime start_time() const { return start_time_; }

 private:
  struct State {
    bool IsRead() const { return request.kind == AllocatorRequest::Kind::kRead; }

    std::shared_ptr<const AllocatorGroup> group;
    std::shared_ptr<AllocatorObservations> observations;
    std::shared_ptr<io::FiberEvent> event;
    AllocatorRequest request;
    AllocatorMask suspected = 0;  // At the start of the round.
    AllocatorMask pending = 0;
    AllocatorMask answered = 0;
    AllocatorMask failed = 0;
    std::array<uint64_t, kMaxAllocatorCount> previous_values{};
    Status error;
    bool is_closed = false;
  };

  static void RunRequest(access::DataClient& client, uint32_t allocator, State& state);

  access::DataClient& client_;
  std::shared_ptr<State> state_;
  MonotonicTime start_time_;
  MonotonicTime last_send_time_;
  AllocatorMask sent_ = 0;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_SEQUENCES_ALLOCATOR_ROUND_H_

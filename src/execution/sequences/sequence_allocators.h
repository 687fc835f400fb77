#ifndef TWINLEAF_EXECUTION_SEQUENCES_SEQUENCE_ALLOCATORS_H_
#define TWINLEAF_EXECUTION_SEQUENCES_SEQUENCE_ALLOCATORS_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <set>

#include "access/data_session.h"
#include "base/status.h"
#include "execution/sequences/allocator_group.h"

namespace twinleaf::execution {

// Calls the allocators of one sequence in turn, without regard to the order of its values. A claim
// skips the stripes of unavailable allocators, so it depends neither on the master nor on any one
// pair. A floor that some allocator has missed is a counter of the cluster map. Each step is a
// transaction of its own. An object serves one operation, and asks no allocator again that failed.
class SequenceAllocators {
 public:
  enum class ClaimKind : uint8_t {
    kPlain,
    // Values are generated from the range under a lease. The claim is counted, and its range lies
    // above the floor of every earlier RaiseFloor().
    kLeased,
  };

  struct Summary {
    // The highest value that an available allocator stored before.
    uint64_t highest = 0;
    // The number of kLeased ranges ever handed out; nothing if an allocator is unavailable.
    std::optional<uint64_t> lease_count = 0;
  };

  SequenceAllocators(access::DataClient& client, Sequence sequence);

  // Claims up to `count` consecutive values, and at least one, from `floor` or above.
  StatusOr<ValueRange> Claim(uint64_t floor, uint64_t count, ClaimKind kind);

  // Makes the available allocators hand out nothing below `floor`.
  StatusOr<Summary> RaiseAll(uint64_t floor);

  // Like RaiseAll(), but fails if an allocator is unavailable, or has been to this object.
  Status RaiseAllOrFail(uint64_t floor);

  // Like RaiseAll(), and no later kLeased claim is below `floor`. Needs the master if an allocator
  // is unavailable.
  StatusOr<Summary> RaiseFloor(uint64_t floor);

  // If an allocator has been unavailable, records `floor` in the cluster map in the background.
  void PublishMissedFloor(uint64_t floor) {
    if (!unavailable_allocators_.empty()) client_.RaiseMapCounterLater(group_.sequence_id(), floor);
  }

  // These two also use the allocators in partitions that are being repaired. The first makes all
  // allocators hand out nothing below `floor`, and nothing that the ones for which
  // `has_lost_writes` holds may have handed out, as far as the others show that.
  Status SkipLostValues(uint64_t floor, absl::FunctionRef<bool(PartitionId)> has_lost_writes);
  StatusOr<ValueRange> ClaimForRepair(uint64_t count);

 private:
  // Returns a value at or above the floor of every earlier RaiseFloor() that `owner` has missed.
  StatusOr<uint64_t> ReadMissedFloor(uint32_t owner);

  // `value` must have a single owner.
  uint32_t GetOwner(uint64_t value) const;

  // Fails if all allocators are unavailable.
  Status CheckAvailability() const;

  // Sets the value of `allocator` to min(max(value, floor) + count, limit), unless that is lower.
  // Returns the previous state, or nothing if the allocator is unavailable.
  StatusOr<std::optional<AllocatorState>> Advance(uint32_t allocator, uint64_t floor,
                                                  uint64_t count, uint64_t limit,
                                                  ClaimKind kind = ClaimKind::kPlain);

  access::DataClient& client_;
  std::unique_ptr<access::DataSession> session_;
  AllocatorGroup group_;
  std::set<uint32_t> unavailable_allocators_;
  bool is_repair_ = false;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_SEQUENCES_SEQUENCE_ALLOCATORS_H_

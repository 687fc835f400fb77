#ifndef TWINLEAF_EXECUTION_SEQUENCES_SEQUENCE_ALLOCATORS_H_
#define TWINLEAF_EXECUTION_SEQUENCES_SEQUENCE_ALLOCATORS_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "access/data_session.h"
#include "base/status.h"
#include "execution/call_channel.h"
#include "execution/sequences/sequence_cache.h"

namespace twinleaf::execution {

// No sequence goes higher, so that sums of values and counts cannot overflow.
inline constexpr uint64_t kMaxSequenceValue = UINT64_MAX - (uint64_t{1} << 40);

// Values from `begin` to `end`, exclusive.
struct ValueRange {
  bool operator==(const ValueRange&) const = default;

  uint64_t begin = 0;
  uint64_t end = 0;
};

// Returns the stripe that contains `value`. Stripes are small near zero, so that skipping one
// wastes little of a small column type. They are a stored format.
ValueRange GetStripe(uint64_t value);

// Returns the lowest value that an allocator may still hand out, or nothing if `entry` is not the
// stored state of one.
std::optional<uint64_t> DecodeAllocatorValue(std::string_view entry);

// The durable state of one sequence. Up to eight allocators, on different partitions, own its
// stripes in turn. Each stores the lowest value that it may still hand out. A claim skips the
// stripes of unavailable allocators, so it depends neither on the master nor on any one pair.
// A floor that some allocator has missed is a counter of the cluster map. Each step is a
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

  // Like RaiseAll(), and no later kLeased claim is below `floor`. Needs the master if an allocator
  // is unavailable.
  StatusOr<Summary> RaiseFloor(uint64_t floor);

  // If an allocator has been unavailable, records `floor` in the cluster map in the background.
  void PublishMissedFloor(uint64_t floor) {
    if (!unavailable_allocators_.empty()) client_.RaiseMapCounterLater(sequence_id_, floor);
  }

  // These two also use the allocators in partitions that are being repaired. The first makes all
  // allocators hand out nothing below `floor`, and nothing that the ones for which
  // `has_lost_writes` holds may have handed out, as far as the others show that.
  Status SkipLostValues(uint64_t floor, absl::FunctionRef<bool(PartitionId)> has_lost_writes);
  StatusOr<ValueRange> ClaimForRepair(uint64_t count);

 private:
  struct State {
    uint64_t value = 0;
    uint64_t lease_count = 0;
  };

  // Returns a value at or above the floor of every earlier RaiseFloor() that `owner` has missed.
  StatusOr<uint64_t> ReadMissedFloor(uint32_t owner);

  uint32_t GetOwner(ValueRange stripe) const;
  PartitionId GetPartition(uint32_t allocator) const;

  // Fails if all allocators are unavailable.
  Status CheckAvailability() const;

  // Sets the value of `allocator` to min(max(value, floor) + count, limit), unless that is lower.
  // Returns the previous state, or nothing if the allocator is unavailable.
  StatusOr<std::optional<State>> Advance(uint32_t allocator, uint64_t floor, uint64_t count,
                                         uint64_t limit, ClaimKind kind = ClaimKind::kPlain);

  access::DataClient& client_;
  std::unique_ptr<access::DataSession> session_;
  catalog::StorageId sequence_id_;
  uint32_t partition_count_;
  uint32_t allocator_count_;
  ProgramPointer program_;
  std::set<uint32_t> unavailable_allocators_;
  bool is_repair_ = false;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_SEQUENCES_SEQUENCE_ALLOCATORS_H_

#ifndef TWINLEAF_EXECUTION_SEQUENCES_STRIPES_H_
#define TWINLEAF_EXECUTION_SEQUENCES_STRIPES_H_

#include <cstdint>

#include "catalog/table.h"

// Divides the values of a sequence into stripes, which its allocators own in turn. Only the owner
// hands out a value, so values are unique whichever allocators fail. This is a stored format.
namespace twinleaf::execution {

inline constexpr uint32_t kMaxAllocatorCount = 8;

// No sequence goes higher, so that sums of values and counts cannot overflow.
inline constexpr uint64_t kMaxSequenceValue = UINT64_MAX - (uint64_t{1} << 40);

// Bit i stands for allocator i.
using AllocatorMask = uint32_t;

// Values from `begin` to `end`, exclusive.
struct ValueRange {
  bool operator==(const ValueRange&) const = default;

  uint64_t begin = 0;
  uint64_t end = 0;
};

// Stripes are small near zero, so that skipping one wastes little of a small column type. An
// ordered sequence skips its current stripe whenever the owner is slow, so its stripes stay small.
class StripeLayout {
 public:
  StripeLayout(catalog::SequenceMode mode, uint32_t allocator_count)
      : mode_(mode), allocator_count_(allocator_count) {}

  // Returns the stripe that contains `value`.
  ValueRange GetStripe(uint64_t value) const;

  // Returns the allocators that must all hand out `value`. In SequenceMode::kChanging, these are
  // its owners in both other modes, and otherwise there is one.
  AllocatorMask GetOwners(uint64_t value) const;

  // Returns the lowest value from `floor` on that has a single owner.
  uint64_t SkipSharedStripes(uint64_t floor) const;

  // Returns the first value of `range` that `allocator` owns, or `range.end`.
  uint64_t FindOwnedValue(uint32_t allocator, ValueRange range) const;

 private:
  catalog::SequenceMode mode_;
  uint32_t allocator_count_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_SEQUENCES_STRIPES_H_

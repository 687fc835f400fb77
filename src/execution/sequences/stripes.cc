#include "execution/sequences/stripes.h"

#include <algorithm>
#include <bit>

namespace twinleaf::execution {
namespace {

constexpr uint64_t kMinStripeSize = 16;
constexpr uint64_t kMaxOrderedStripeSize = uint64_t{1} << 14;
constexpr uint64_t kMaxUnorderedStripeSize = uint64_t{1} << 20;

uint64_t GetStripeSize(uint64_t value, bool is_unordered) {
  return std::clamp(std::bit_floor(value) / kMaxAllocatorCount, kMinStripeSize,
                    is_unordered ? kMaxUnorderedStripeSize : kMaxOrderedStripeSize);
}

}  // namespace

ValueRange StripeLayout::GetStripe(uint64_t value) const {
  const uint64_t size = GetStripeSize(value, mode_ == catalog::SequenceMode::kUnordered);
  const uint64_t begin = value - value % size;
  return {begin, begin + size};
}

AllocatorMask StripeLayout::GetOwners(uint64_t value) const {
  const auto get_owner = [&](bool is_unordered) {
    return AllocatorMask{1} << (value / GetStripeSize(value, is_unordered) % allocator_count_);
  };
  return get_owner(mode_ == catalog::SequenceMode::kUnordered) |
         get_owner(mode_ != catalog::SequenceMode::kOrdered);
}

uint64_t StripeLayout::SkipSharedStripes(uint64_t floor) const {
  while (!std::has_single_bit(GetOwners(floor))) floor = GetStripe(floor).end;
  return floor;
}

uint64_t StripeLayout::FindOwnedValue(uint32_t allocator, ValueRange range) const {
  uint64_t value = range.begin;
  while (value < range.end && (GetOwners(value) >> allocator & 1) == 0)
    value = GetStripe(value).end;
  return std::min(value, range.end);
}

}  // namespace twinleaf::execution

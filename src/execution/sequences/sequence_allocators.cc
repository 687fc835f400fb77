#include "execution/sequences/sequence_allocators.h"

#include <algorithm>
#include <bit>

#include "base/errors.h"

namespace twinleaf::execution {

SequenceAllocators::SequenceAllocators(access::DataClient& client, Sequence sequence)
    : client_(client),
      session_(client.CreateSession()),
      group_(sequence, client.GetPartitionCount()) {}

StatusOr<ValueRange> SequenceAllocators::Claim(uint64_t floor, uint64_t count, ClaimKind kind) {
  while (true) {
    TL_RETURN_IF_ERROR(CheckAvailability());
    if (floor > kMaxSequenceValue) return ValueRange{floor, floor + 1};
    floor = group_.layout().SkipSharedStripes(floor);
    const ValueRange stripe = group_.layout().GetStripe(floor);
    const uint32_t owner = GetOwner(floor);
    TL_ASSIGN_OR_RETURN(const std::optional<AllocatorState> previous,
                        Advance(owner, floor, count, stripe.end, kind));
    floor = std::max(floor, previous ? previous->value : stripe.end);
    if (floor >= stripe.end) continue;
    const ValueRange range{floor, std::min(floor + count, stripe.end)};
    if (kind == ClaimKind::kPlain) return range;
    TL_ASSIGN_OR_RETURN(floor, ReadMissedFloor(owner));
    if (floor <= range.begin) return range;
  }
}

StatusOr<SequenceAllocators::Summary> SequenceAllocators::RaiseAll(uint64_t floor) {
  Summary summary;
  for (uint32_t allocator = 0; allocator < group_.allocator_count(); ++allocator) {
    TL_ASSIGN_OR_RETURN(const std::optional<AllocatorState> previous,
                        Advance(allocator, floor, 0, floor));
    if (!previous) {
      summary.lease_count.reset();
      continue;
    }
    summary.highest = std::max(summary.highest, previous->value);
    if (summary.lease_count) *summary.lease_count += previous->lease_count;
  }
  return summary;
}

StatusOr<SequenceAllocators::Summary> SequenceAllocators::RaiseFloor(uint64_t floor) {
  TL_ASSIGN_OR_RETURN(const Summary summary, RaiseAll(floor));
  TL_RETURN_IF_ERROR(CheckAvailability());
  if (!unavailable_allocators_.empty()) {
    TL_RETURN_IF_ERROR(client_.RaiseMapCounter(group_.sequence_id(), floor));
  }
  return summary;
}

// Such a floor is in the cluster map, and in at least one other allocator.
StatusOr<uint64_t> SequenceAllocators::ReadMissedFloor(uint32_t owner) {
  uint64_t highest = 0;
  for (uint32_t allocator = 0; allocator < group_.allocator_count(); ++allocator) {
    if (allocator == owner) continue;
    TL_ASSIGN_OR_RETURN(const std::optional<AllocatorState> state, Advance(allocator, 0, 0, 0));
    if (state) highest = std::max(highest, state->value);
  }
  if (unavailable_allocators_.empty()) return highest;
  TL_ASSIGN_OR_RETURN(const uint64_t floor, client_.ReadMapCounter(group_.sequence_id()));
  return std::max(highest, floor);
}

Status SequenceAllocators::SkipLostValues(uint64_t floor,
                                          absl::FunctionRef<bool(PartitionId)> has_lost_writes) {
  is_repair_ = true;
  TL_ASSIGN_OR_RETURN(const Summary summary, RaiseAll(0));
  floor = std::max(floor, summary.highest);
  // Claims cannot have passed the next stripe of an allocator that has lost nothing.
  uint64_t next = floor;
  for (uint32_t i = 0; i < group_.allocator_count();
       ++i, next = group_.layout().GetStripe(next).end) {
    next = group_.layout().SkipSharedStripes(next);
    if (has_lost_writes(group_.GetPartition(GetOwner(next)))) continue;
    floor = next;
    break;
  }
  return RaiseAllOrFail(floor);
}

Status SequenceAllocators::RaiseAllOrFail(uint64_t floor) {
  TL_RETURN_IF_ERROR(RaiseAll(floor).status());
  if (unavailable_allocators_.empty()) return OkStatus();
  return MakeError(errors::kRetryable,
                   "Partition {}, which allocates AUTO_INCREMENT values, is unavailable",
                   group_.GetPartition(*unavailable_allocators_.begin()));
}

StatusOr<ValueRange> SequenceAllocators::ClaimForRepair(uint64_t count) {
  is_repair_ = true;
  return Claim(1, count, ClaimKind::kPlain);
}

uint32_t SequenceAllocators::GetOwner(uint64_t value) const {
  return std::countr_zero(group_.layout().GetOwners(value));
}

Status SequenceAllocators::CheckAvailability() const {
  return unavailable_allocators_.size() < group_.allocator_count() ? OkStatus()
                                                                   : MakeNoAllocatorError();
}

StatusOr<std::optional<AllocatorState>> SequenceAllocators::Advance(uint32_t allocator,
                                                                    uint64_t floor, uint64_t count,
                                                                    uint64_t limit,
                                                                    ClaimKind kind) {
  using enum AllocatorRequest::Kind;
  if (unavailable_allocators_.contains(allocator)) return std::nullopt;
  const AllocatorRequest request{kind == ClaimKind::kLeased ? kAdvanceWithLease : kAdvance, floor,
                                 count, limit};
  TL_ASSIGN_OR_RETURN(const std::optional<AllocatorState> previous,
                      group_.CallAllocator(*session_, allocator, request, is_repair_));
  if (!previous) unavailable_allocators_.insert(allocator);
  return previous;
}

}  // namespace twinleaf::execution

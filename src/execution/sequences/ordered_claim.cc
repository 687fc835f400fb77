#include "execution/sequences/ordered_claim.h"

#include <algorithm>
#include <bit>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "io/environment.h"

namespace twinleaf::execution {
namespace {

constexpr Duration kQuorumTimeout = std::chrono::milliseconds(250);
// Only a read quorum is asked at first, and the other allocators after this delay.
constexpr Duration kReadHedgeDelay = std::chrono::milliseconds(10);
// The other allocators are probed once an owner is this late. Its stripe is skipped if it is that
// much later than one of them too, and by twice the time that the probe took.
constexpr Duration kOwnerTimeout = std::chrono::milliseconds(100);
// After this many lost races, a claim starts at a stripe that no other claim has reached yet.
constexpr int kMaxLostRaceCount = 4;
constexpr int kMaxLeadShift = 10;
// Exceeds the stripes up to the largest size, plus a rotation of the owners in both layouts.
constexpr int kMaxSearchedStripeCount = 1024;

bool ContainsAll(AllocatorMask allocators, AllocatorMask subset) {
  return (allocators & subset) == subset;
}

}  // namespace

OrderedClaim::OrderedClaim(access::DataClient& client, std::shared_ptr<const AllocatorGroup> group,
                           std::shared_ptr<AllocatorObservations> observations, Hints& hints)
    : client_(client),
      group_(std::move(group)),
      observations_(std::move(observations)),
      hints_(hints),
      layout_(group_->layout()),
      start_time_(client.GetEnvironment().clock->GetMonotonicTime()),
      read_quorum_size_(static_cast<int>(group_->allocator_count() / 2 + 1)),
      write_quorum_size_(static_cast<int>(group_->allocator_count()) + 1 - read_quorum_size_) {}

StatusOr<uint64_t> OrderedClaim::Claim(uint64_t floor, uint64_t count, uint64_t max_value,
                                       bool needs_leases) {
  TL_ASSIGN_OR_RETURN(const uint64_t missed_floor,
                      client_.ReadLocalMapCounter(group_->sequence_id()));
  floor = std::max({floor, missed_floor, hints_.map_floor});
  bool has_read_quorum = false;
  for (int lost_race_count = 0;;) {
    floor = std::max(floor, observations_->GetHighestValue());
    if (floor > max_value || count - 1 > max_value - floor) return floor;
    uint64_t begin = floor;
    if (lost_race_count >= kMaxLostRaceCount) {
      const int lead = 1 << std::min(lost_race_count - kMaxLostRaceCount, kMaxLeadShift);
      for (int i = 0; i < lead; ++i) begin = layout_.GetStripe(begin).end;
      if (begin + count - 1 > max_value) begin = floor;
    }
    const bool leads_other_claims = begin != floor;
    TL_ASSIGN_OR_RETURN(begin, FindAvailableRange(begin, count, max_value));
    const ValueRange stripe = layout_.GetStripe(begin);

    uint64_t claimed_end = begin;
    if (!leads_other_claims) {
      const AllocatorMask owner = layout_.GetOwners(begin);
      const auto claim =
          StartRound({AllocatorRequest::Kind::kAdvance, begin, count, stripe.end}, owner);
      const auto reads =
          StartRound({AllocatorRequest::Kind::kRead}, has_read_quorum ? 0 : ChooseReaders(owner));
      if (!has_read_quorum) TL_RETURN_IF_ERROR(HedgeReads(*reads, *claim, owner));
      TL_ASSIGN_OR_RETURN(const bool has_answered, WaitForOwners(*claim, owner));
      if (!std::exchange(has_read_quorum, true)) {
        TL_ASSIGN_OR_RETURN(const uint64_t read_floor,
                            FinishRead(*reads, claim->answered(), needs_leases));
        floor = std::max(floor, read_floor);
      }
      if (!has_answered) continue;
      begin = std::max(begin, claim->GetHighestPreviousValue());
      if (begin >= stripe.end || begin < floor) {
        ++lost_race_count;
        continue;
      }
      claimed_end = std::min(begin + count, stripe.end);
    }
    const uint64_t end = begin + count;
    if (end - 1 > max_value) return begin;
    if (claimed_end < end) {
      TL_ASSIGN_OR_RETURN(const bool is_claimed, ClaimWholeStripes({claimed_end, end}));
      if (!is_claimed) {
        // Each attempt wastes `count` values, and a lead wastes about one stripe.
        const bool is_large = count >= stripe.end - stripe.begin;
        lost_race_count = std::max(lost_race_count + 1, is_large ? kMaxLostRaceCount : 0);
        continue;
      }
    }
    TL_RETURN_IF_ERROR(RaiseQuorum(layout_.GetStripe(end - 1).begin, end));
    return begin;
  }
}

Status OrderedClaim::Raise(uint64_t floor) {
  const AllocatorMask owners = layout_.GetOwners(floor - 1);
  bool is_owner_raised = ContainsAll(observations_->GetAllocatorsAtOrAbove(floor), owners);
  if (!is_owner_raised) {
    const auto round = StartRound(AllocatorRequest::MakeRaise(floor), owners);
    TL_ASSIGN_OR_RETURN(is_owner_raised, WaitForOwners(*round, owners));
  }
  return RaiseQuorum(is_owner_raised ? layout_.GetStripe(floor - 1).begin : floor, floor);
}

Status OrderedClaim::RaiseEverywhere(uint64_t floor) {
  const AllocatorMask all = group_->GetFullMask();
  {
    const auto round = StartRound(AllocatorRequest::MakeRaise(floor), all);
    const auto has_all_results = [&] { return (round->answered() | round->failed()) == all; };
    TL_RETURN_IF_ERROR(round->Wait(has_all_results, round->start_time() + kQuorumTimeout));
    TL_RETURN_IF_ERROR(round->Wait([&] { return round->answered() != 0 || has_all_results(); },
                                   MonotonicTime::max()));
    if (round->answered() == all) return OkStatus();
    if (round->answered() == 0) return MakeNoAllocatorError();
    round->SuspectSilent(all);
  }
  TL_RETURN_IF_ERROR(client_.RaiseMapCounter(group_->sequence_id(), floor));
  io::SleepFiber(kSequenceLeaseWaitDuration);
  return OkStatus();
}

StatusOr<uint64_t> OrderedClaim::ReadHighestValue() {
  const auto reads = StartRound({AllocatorRequest::Kind::kRead}, group_->GetFullMask());
  TL_RETURN_IF_ERROR(reads->Wait([] { return false; }, reads->start_time() + kQuorumTimeout));
  return observations_->GetHighestValue();
}

std::unique_ptr<AllocatorRound> OrderedClaim::StartRound(const AllocatorRequest& request,
                                                         AllocatorMask allocators) {
  auto round = std::make_unique<AllocatorRound>(client_, group_, observations_, event_, request);
  round->Send(allocators);
  return round;
}

StatusOr<uint64_t> OrderedClaim::FindAvailableRange(uint64_t floor, uint64_t count,
                                                    uint64_t max_value) const {
  if (unavailable_owners_ == group_->GetFullMask()) return MakeNoAllocatorError();
  for (int i = 0; i < kMaxSearchedStripeCount; ++i, floor = layout_.GetStripe(floor).end) {
    floor = layout_.SkipSharedStripes(floor);
    if (floor + count - 1 > max_value) break;
    if (unavailable_owners_ == 0 || (GetOwners({floor, floor + count}) & unavailable_owners_) == 0)
      return floor;
  }
  return MakeError(errors::kRetryable,
                   "The available partitions cannot allocate {} consecutive AUTO_INCREMENT "
                   "values; try again",
                   count);
}

AllocatorMask OrderedClaim::GetOwners(ValueRange range) const {
  AllocatorMask owners = 0;
  for (uint32_t allocator = 0; allocator < group_->allocator_count(); ++allocator) {
    if (layout_.FindOwnedValue(allocator, range) < range.end)
      owners |= AllocatorMask{1} << allocator;
  }
  return owners;
}

// Skipping an owner leaves a gap. That gains nothing while the other allocators are slow too, as
// under overload or with a single pair.
StatusOr<bool> OrderedClaim::WaitForOwners(AllocatorRound& round, AllocatorMask owners) {
  const auto has_answered = [&] { return ContainsAll(round.answered(), owners); };
  const auto has_result = [&] { return ContainsAll(round.answered() | round.failed(), owners); };
  TL_RETURN_IF_ERROR(round.Wait(has_result, round.start_time() + kOwnerTimeout));
  if (has_answered()) return true;
  if (const AllocatorMask silent = owners & ~round.answered();
      !ContainsAll(round.suspected(), silent)) {
    const AllocatorMask others = group_->GetFullMask() & ~silent & ~unavailable_owners_;
    const auto probes = StartRound({AllocatorRequest::Kind::kRewrite}, others);
    TL_RETURN_IF_ERROR(round.Wait(
        [&] {
          return has_answered() || probes->answered() != 0 ||
                 (has_result() && probes->failed() == others);
        },
        MonotonicTime::max()));
    if (has_answered()) return true;
    TL_RETURN_IF_ERROR(probes->Wait([] { return true; }, MonotonicTime::max()));
    if (probes->answered() == 0) return MakeNoAllocatorError();
    const MonotonicTime now = client_.GetEnvironment().clock->GetMonotonicTime();
    const Duration probe_duration = now - probes->start_time();
    TL_RETURN_IF_ERROR(round.Wait(has_answered, now + std::max(kOwnerTimeout, 2 * probe_duration)));
    if (has_answered()) return true;
    // The next owners can be on the same pair.
    probes->SuspectSilent(others);
    unavailable_owners_ |= others & ~probes->answered();
  }
  round.SuspectSilent(owners);
  unavailable_owners_ |= owners & ~round.answered();
  return false;
}

AllocatorMask OrderedClaim::ChooseReaders(AllocatorMask owner) const {
  const AllocatorMask all = group_->GetFullMask();
  const AllocatorMask trusted = all & ~observations_->GetSuspectedAllocators(/*is_read=*/true);
  if (std::popcount(trusted | owner) < read_quorum_size_) return all & ~owner;
  AllocatorMask quorum = owner;
  for (const AllocatorMask candidates : {trusted & hints_.last_readers, trusted}) {
    for (uint32_t i = 0; i < kMaxAllocatorCount && std::popcount(quorum) < read_quorum_size_; ++i)
      quorum |= candidates & AllocatorMask{1} << i;
  }
  return quorum & ~owner;
}

Status OrderedClaim::HedgeReads(AllocatorRound& reads, AllocatorRound& claim, AllocatorMask owner) {
  const auto has_quorum = [&] {
    return std::popcount(reads.answered() | claim.answered()) >= read_quorum_size_;
  };
  const auto is_decided = [&] { return has_quorum() || (reads.failed() | claim.failed()) != 0; };
  for (AllocatorRound* round : {&claim, &reads})
    TL_RETURN_IF_ERROR(round->Wait(is_decided, reads.start_time() + kReadHedgeDelay));
  if (!has_quorum()) reads.Send(group_->GetFullMask() & ~owner);
  return OkStatus();
}

StatusOr<uint64_t> OrderedClaim::FinishRead(AllocatorRound& reads, AllocatorMask writers,
                                            bool needs_leases) {
  const AllocatorMask all = group_->GetFullMask();
  const bool needs_full_read =
      needs_leases &&
      (!hints_.full_read_time || start_time_ - *hints_.full_read_time >= kSequenceLeaseDuration);
  const auto has_quorum = [&] {
    return std::popcount(reads.answered() | writers) >= read_quorum_size_;
  };
  if (!has_quorum() || needs_full_read) reads.Send(all & ~writers);
  // The wait for the owner may have used up the timeout, and the last reads still need time.
  const MonotonicTime deadline =
      std::max(reads.start_time() + kQuorumTimeout,
               client_.GetEnvironment().clock->GetMonotonicTime() + kQuorumTimeout / 5);
  TL_RETURN_IF_ERROR(reads.Wait(has_quorum, deadline));
  if (!has_quorum()) {
    has_missed_quorum_ = true;
    reads.SuspectSilent(all);
  }
  hints_.last_readers = reads.answered();

  if (needs_full_read) {
    const auto has_all = [&] { return (reads.answered() | writers) == all; };
    TL_RETURN_IF_ERROR(reads.Wait([&] { return has_all() || reads.failed() != 0; }, deadline));
    if (!has_all()) {
      reads.SuspectSilent(all);
      TL_ASSIGN_OR_RETURN(hints_.map_floor, client_.ReadMapCounter(group_->sequence_id()));
    }
    hints_.full_read_time = start_time_;
  }
  return std::max(reads.GetHighestPreviousValue(), hints_.map_floor);
}

StatusOr<bool> OrderedClaim::ClaimWholeStripes(ValueRange range) {
  const AllocatorMask owners = GetOwners(range);
  if ((owners & unavailable_owners_) != 0) return false;
  const auto round = StartRound(AllocatorRequest::MakeRaise(range.end), owners);
  TL_ASSIGN_OR_RETURN(const bool has_answered, WaitForOwners(*round, owners));
  if (!has_answered) return false;
  for (uint32_t allocator = 0; allocator < group_->allocator_count(); ++allocator) {
    if (round->GetPreviousValue(allocator) > layout_.FindOwnedValue(allocator, range)) return false;
  }
  return true;
}

Status OrderedClaim::RaiseQuorum(uint64_t floor, uint64_t end) {
  const AllocatorMask all = group_->GetFullMask();
  const auto get_raised = [&] { return observations_->GetAllocatorsAtOrAbove(floor) & all; };
  const auto has_quorum = [&] { return std::popcount(get_raised()) >= write_quorum_size_; };
  if (has_quorum()) return OkStatus();
  const auto round = StartRound(AllocatorRequest::MakeRaise(floor), all & ~get_raised());
  TL_RETURN_IF_ERROR(round->Wait(has_quorum, round->start_time() + kQuorumTimeout));
  if (has_quorum()) return OkStatus();
  round->SuspectSilent(all);
  if (get_raised() == 0) return MakeNoAllocatorError();
  has_missed_quorum_ = true;
  client_.RaiseMapCounterLater(group_->sequence_id(), end);
  return OkStatus();
}

}  // namespace twinleaf::execution

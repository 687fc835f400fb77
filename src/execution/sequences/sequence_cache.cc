#include "execution/sequences/sequence_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>

#include "base/errors.h"
#include "execution/sequences/ordered_sequence.h"
#include "execution/sequences/sequence_allocators.h"
#include "io/fiber.h"
#include "types/decimal.h"

namespace twinleaf::execution {
namespace {

constexpr Duration kBlockLifetime = std::chrono::seconds(1);
constexpr Duration kMinQuorumEventInterval = std::chrono::minutes(1);
constexpr uint64_t kMaxClaimSize = 16384;
// A block holds at most this fraction of a type's values.
constexpr uint64_t kMinBlocksPerType = 4096;
// The rest of a block of an ordered sequence is a gap, so it holds at most this fraction of the
// values so far.
constexpr uint64_t kOrderedBlockDivisor = 128;
// A statement polls for the claim of another for 50 ms, and then makes its own.
constexpr Duration kPollInterval = std::chrono::microseconds(200);
constexpr int kMaxPollCount = 250;

bool IsOrdered(Sequence sequence) {
  return sequence.column().sequence_mode != catalog::SequenceMode::kUnordered;
}

uint64_t GetStartValue(Sequence sequence) {
  const catalog::Table& table = sequence.table;
  // A schema change hides a new AUTO_INCREMENT column while it numbers the rows.
  const bool is_auto_increment =
      !sequence.column().is_hidden ||
      (table.change_settings && table.GetPrimaryIndex().columns[0].position != sequence.position);
  return is_auto_increment ? std::max<uint64_t>(table.auto_increment_start, 1) : 1;
}

Status MakeExhaustedError(Sequence sequence) {
  return MakeError(errors::kSequenceExhausted,
                   "Failed to read auto-increment value: column '{}' has no values left",
                   sequence.column().name);
}

// A leased block is renewed after half of its lease.
Duration GetBlockLifetime(bool needs_leases) {
  return needs_leases ? kSequenceLeaseDuration / 2 : kBlockLifetime;
}

uint64_t GetMaxValue(const DataType& type) {
  int bit_count = 64;
  if (type.id == TypeId::kTinyInt) bit_count = 8;
  if (type.id == TypeId::kSmallInt) bit_count = 16;
  if (type.id == TypeId::kMediumInt || type.id == TypeId::kFloat) bit_count = 24;
  if (type.id == TypeId::kInt) bit_count = 32;
  if (!type.is_unsigned) --bit_count;
  return std::min(UINT64_MAX >> (64 - bit_count), kMaxSequenceValue);
}

}  // namespace

StatusOr<uint64_t> SequenceCache::Generate(access::DataClient& client, Sequence sequence,
                                           uint64_t count, WarningList* warnings) {
  if (!IsOrdered(sequence)) return GenerateFromBlock(client, sequence, count);
  const uint64_t max_value = GetMaxValue(sequence.column().type);
  TL_ASSIGN_OR_RETURN(const OrderedSequence::Result result,
                      GetOrderedSequence(sequence)->Submit(
                          client, sequence, {GetStartValue(sequence), count, max_value}));
  if (Int128{result.first_value} + count - 1 > max_value) return MakeExhaustedError(sequence);
  if (result.has_missed_quorum) {
    const Status warning = ReportMissedQuorum(client, sequence.table);
    if (warnings != nullptr) warnings->Add(warning);
  }
  return result.first_value;
}

StatusOr<uint64_t> SequenceCache::GenerateFromBlock(access::DataClient& client, Sequence sequence,
                                                    uint64_t count) {
  const catalog::Column& column = sequence.column();
  const bool needs_leases = NeedsLeases(sequence);
  // An explicit value that is acknowledged after this time is concurrent with the statement.
  const MonotonicTime start_time = clock_->GetMonotonicTime();
  std::unique_lock lock(mutex_);
  Block& block = blocks_[column.sequence_id];
  block.next = std::max(block.next, GetStartValue(sequence));
  bool has_claimed = false;
  for (int poll_count = 0;;) {
    if (Int128{block.next} + count - 1 > GetMaxValue(column.type))
      return MakeExhaustedError(sequence);
    // While one statement checks an aged block, the others keep using it.
    const bool is_aged = start_time - block.claim_time > GetBlockLifetime(needs_leases) &&
                         block.running_claim_count == 0;
    const bool has_lease =
        block.check_time && start_time - *block.check_time < kSequenceLeaseDuration;
    const bool needs_check =
        (needs_leases && !has_lease) || (!has_claimed && (is_aged || !block.check_time));
    if (block.GetAvailableCount() >= count && !needs_check) {
      return std::exchange(block.next, block.next + count);
    }
    if (block.running_claim_count > 0 && poll_count++ < kMaxPollCount) {
      lock.unlock();
      io::SleepFiber(kPollInterval);
      lock.lock();
      continue;
    }
    TL_RETURN_IF_ERROR(
        ExtendBlock(client, sequence, block.next, count, Purpose::kGeneratedValues, block, lock));
    has_claimed = true;
  }
}

Status SequenceCache::AdvancePast(access::DataClient& client, Sequence sequence, uint64_t value) {
  const bool needs_leases = NeedsLeases(sequence);
  const uint64_t floor = std::min(value, kMaxSequenceValue) + 1;
  if (IsOrdered(sequence)) {
    if (!NeedsAllocators(sequence, value)) return OkStatus();
    TL_ASSIGN_OR_RETURN(const OrderedSequence::Result result,
                        GetOrderedSequence(sequence)->Submit(client, sequence, {floor}));
    if (result.has_missed_quorum) ReportMissedQuorum(client, sequence.table).IgnoreError();
    return OkStatus();
  }
  std::unique_lock lock(mutex_);
  Block& block = blocks_[sequence.column().sequence_id];
  if (floor > block.end) {
    // A claim finds the highest stripe in use by visiting the owners of the earlier ones.
    const StripeLayout layout(catalog::SequenceMode::kUnordered, kMaxAllocatorCount);
    if (!needs_leases && layout.GetStripe(floor) != layout.GetStripe(block.end)) {
      lock.unlock();
      SequenceAllocators allocators(client, sequence);
      TL_RETURN_IF_ERROR(allocators.RaiseAll(floor).status());
      allocators.PublishMissedFloor(floor);
      lock.lock();
    }
    TL_RETURN_IF_ERROR(
        ExtendBlock(client, sequence, floor, 1, Purpose::kExplicitValues, block, lock));
  }
  block.next = std::max(block.next, floor);
  if (!needs_leases || floor <= block.exclusive_end) return OkStatus();
  return WaitForOtherLeases(client, sequence, block, lock);
}

bool SequenceCache::NeedsAllocators(Sequence sequence, uint64_t value) {
  if (IsOrdered(sequence)) {
    const bool needs_leases = NeedsLeases(sequence);
    // A dump sets the start above its rows.
    if (value == 0 || (!needs_leases && value < sequence.table.auto_increment_start)) return false;
    return !GetOrderedSequence(sequence)->HasReached(std::min(value, kMaxSequenceValue) + 1,
                                                     needs_leases);
  }
  const std::lock_guard lock(mutex_);
  const Block& block = blocks_[sequence.column().sequence_id];
  return value != 0 && value >= (NeedsLeases(sequence) ? block.exclusive_end : block.end);
}

std::shared_ptr<OrderedSequence> SequenceCache::GetOrderedSequence(Sequence sequence) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<OrderedSequence>& entry = ordered_sequences_[sequence.column().sequence_id];
  if (entry == nullptr) entry = std::make_shared<OrderedSequence>();
  return entry;
}

Status SequenceCache::ReportMissedQuorum(access::DataClient& client, const catalog::Table& table) {
  Status warning = MakeError(errors::kInternal,
                             "AUTO_INCREMENT values of table '{}.{}' are unique but may be out of "
                             "order, because no quorum of their allocators has answered",
                             table.database, table.name);
  const MonotonicTime now = clock_->GetMonotonicTime();
  {
    const std::lock_guard lock(mutex_);
    if (last_event_time_ && now - *last_event_time_ < kMinQuorumEventInterval) return warning;
    last_event_time_ = now;
  }
  client.ReportEvent("auto_increment_unordered", GetMessage(warning));
  return warning;
}

Status SequenceCache::WaitForOtherLeases(access::DataClient& client, Sequence sequence,
                                         Block& block, std::unique_lock<std::mutex>& lock) {
  const Block earlier = block;
  lock.unlock();
  TL_ASSIGN_OR_RETURN(const SequenceAllocators::Summary summary,
                      SequenceAllocators(client, sequence).RaiseFloor(earlier.end));
  lock.lock();
  if (summary.lease_count != earlier.own_lease_count + earlier.expired_lease_count) {
    // A concurrent claim of this process may or may not be in the count.
    const bool is_count_exact = summary.lease_count && block.running_claim_count == 0 &&
                                block.own_lease_count == earlier.own_lease_count;
    lock.unlock();
    io::SleepFiber(kSequenceLeaseWaitDuration);
    lock.lock();
    if (is_count_exact) block.expired_lease_count = *summary.lease_count - earlier.own_lease_count;
  }
  block.exclusive_end = std::max(block.exclusive_end, earlier.end);
  return OkStatus();
}

void SequenceCache::DiscardBlock(Sequence sequence) {
  const std::lock_guard lock(mutex_);
  Block& block = blocks_[sequence.column().sequence_id];
  block.next = std::max(block.next, block.end);
  block.was_discarded = true;
}

void SequenceCache::RemoveSequence(catalog::StorageId id) {
  const std::lock_guard lock(mutex_);
  blocks_.erase(id);
  ordered_sequences_.erase(id);
}

void SequenceCache::DiscardAllBlocks() {
  const std::lock_guard lock(mutex_);
  ordered_sequences_.clear();
  for (auto& [id, block] : blocks_) {
    block = {.next = std::max(block.next, block.end),
             .running_claim_count = block.running_claim_count};
  }
}

Status SequenceCache::ExtendBlock(access::DataClient& client, Sequence sequence, uint64_t floor,
                                  uint64_t count, Purpose purpose, Block& block,
                                  std::unique_lock<std::mutex>& lock) const {
  const bool needs_leases = NeedsLeases(sequence);
  const bool is_generating = purpose == Purpose::kGeneratedValues;
  const bool is_leased = needs_leases && is_generating;
  const MonotonicTime now = clock_->GetMonotonicTime();
  // The size doubles with each claim within a lifetime, and halves with each lifetime that passed.
  const int64_t age = (now - block.claim_time) / GetBlockLifetime(is_leased);
  uint64_t max_size =
      std::min(kMaxClaimSize, GetMaxValue(sequence.column().type) / kMinBlocksPerType + 1);
  if (IsOrdered(sequence))
    max_size = std::min(max_size, block.claimed_count / kOrderedBlockDivisor + 1);
  block.claim_size = std::clamp<uint64_t>(
      age == 0 ? block.claim_size * 2 : block.claim_size >> std::min<int64_t>(age, 63), 1,
      max_size);
  block.claim_time = now;
  const uint64_t size =
      std::max(block.claim_size, count - std::min(count, block.GetAvailableCount()));
  const bool was_discarded = std::exchange(block.was_discarded, false);
  floor = std::max(floor, block.end);

  ValueRange range;
  {
    ++block.running_claim_count;
    lock.unlock();
    const absl::Cleanup end_claim = [&] {
      lock.lock();
      --block.running_claim_count;
    };
    SequenceAllocators allocators(client, sequence);
    // The owner of the next stripe may have been unavailable when the explicit values arrived.
    if (was_discarded) {
      TL_ASSIGN_OR_RETURN(const SequenceAllocators::Summary summary, allocators.RaiseAll(0));
      floor = std::max(floor, summary.highest);
    }
    TL_ASSIGN_OR_RETURN(const uint64_t missed_floor,
                        client.ReadLocalMapCounter(sequence.column().sequence_id));
    floor = std::max(floor, missed_floor);
    using enum SequenceAllocators::ClaimKind;
    TL_ASSIGN_OR_RETURN(range, allocators.Claim(floor, size, is_leased ? kLeased : kPlain));
    if (!is_generating && !needs_leases) allocators.PublishMissedFloor(range.begin);
  }
  // The allocators do not count a range beyond the end of the sequence.
  if (is_leased && range.begin <= kMaxSequenceValue) ++block.own_lease_count;
  block.claimed_count += range.end - range.begin;
  if (range.end <= block.end) return OkStatus();
  if (range.begin > block.end) block.next = std::max(block.next, range.begin);
  block.end = range.end;
  block.check_time = is_generating ? std::optional(now) : std::nullopt;
  return OkStatus();
}

}  // namespace twinleaf::execution

#include "transaction/participant/locks/lock_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "transaction/participant/spill/spilled_runs.h"

namespace twinleaf::transaction {
namespace {

using access::LockMode;

// After this many, a waiter gets priority, so that it cannot starve.
constexpr uint32_t kMaxBypassCount = 8;
// Bounds the search for an indirect wait. A longer one is left to the deadlock detector.
constexpr int kMaxWaitChainLength = 8;

// Returns the position of a new waiter with priority.
auto PassWaiters(Lock& lock) {
  auto position = std::ranges::find(lock.waiters, false, &LockOwner::has_priority);
  if (position != lock.waiters.end() && ++lock.bypass_count > kMaxBypassCount) {
    lock.bypass_count = 0;
    position++->has_priority = true;
  }
  return position;
}

bool IsCompatible(const Lock& lock, const LockOwner& owner, LockMode mode) {
  if (lock.holders.empty()) return true;
  const bool has_one_holder = lock.holders.size() == 1;
  if (lock.mode != LockMode::kExclusive) {
    return lock.mode == mode || (has_one_holder && lock.holders[0] == &owner);
  }
  return lock.holders.back() == &owner ||
         (has_one_holder && lock.holders[0]->offers_early_release && owner.accepts_early_release);
}

void Grant(Lock& lock, LockOwner& owner, LockMode mode) {
  const bool is_upgrade = lock.mode == LockMode::kShared && mode != lock.mode;
  lock.mode = lock.holders.empty() || lock.mode == mode ? mode : LockMode::kExclusive;
  if (lock.HasHolder(owner)) {
    if (is_upgrade) owner.upgraded_locks.push_back(&lock);
    return;
  }
  lock.holders.push_back(&owner);
  owner.held_locks.push_back(&lock);
  TL_CHECK(lock.mode != LockMode::kExclusive || lock.holders.size() == 1 ||
           (lock.holders.size() == 2 && lock.holders[0]->offers_early_release));
}

bool AreConflicting(LockMode left, LockMode right) {
  return left != right || left == LockMode::kExclusive;
}

void WakeFirstWaiter(Lock& lock) {
  LockOwner& waiter = lock.waiters.front();
  lock.waiters.pop_front();
  --lock.waiter_count;
  waiter.awaited_lock = nullptr;
  waiter.event.Notify();
}

void WakeBlockedRequests(const LockOwner& blocker) {
  while (blocker.owner_lock != nullptr && !blocker.owner_lock->waiters.empty()) {
    WakeFirstWaiter(*blocker.owner_lock);
  }
}

}  // namespace

// Either list can be very long.
bool Lock::HasHolder(const LockOwner& owner) const {
  return holders.size() <= owner.held_locks.size() ? std::ranges::count(holders, &owner) > 0
                                                   : std::ranges::count(owner.held_locks, this) > 0;
}

bool Lock::IsHeldBy(const LockOwner& owner, LockMode required_mode) const {
  return (mode == required_mode || mode == LockMode::kExclusive) && HasHolder(owner);
}

bool BlocksAtSavepoint(const LockOwner& holder, const LockSavepoint& savepoint,
                       const LockOwner& waiter) {
  if (holder.has_spilled_locks) return true;
  const auto earlier_locks = holder.held_locks | std::views::take(savepoint.key_count);
  const auto later_upgrades = holder.upgraded_locks | std::views::drop(savepoint.upgrade_count);
  const auto was_conflicting = [&](const Lock* lock, LockMode mode) {
    return AreConflicting(
        std::ranges::count(later_upgrades, lock) > 0 ? LockMode::kShared : lock->mode, mode);
  };
  if (const Lock* lock = waiter.awaited_lock; !lock->is_owner_lock()) {
    return std::ranges::count(earlier_locks, lock) > 0 &&
           was_conflicting(lock, waiter.awaited_mode);
  }
  if (waiter.blocked_request == nullptr) return true;
  const LockedRange& request = *waiter.blocked_request;
  const auto is_blocking_key = [&](const Lock* lock) {
    return request.keys.Contains(lock->key) && was_conflicting(lock, request.mode);
  };
  const auto is_blocking_range = [&](const LockedRange& range) {
    return AreConflicting(range.mode, request.mode) &&
           (range.keys.Contains(request.keys.begin) || request.keys.Contains(range.keys.begin));
  };
  return std::ranges::any_of(earlier_locks, is_blocking_key) ||
         std::ranges::any_of(holder.held_ranges | std::views::take(savepoint.range_count),
                             is_blocking_range);
}

bool LockTable::Acquire(LockOwner& owner, std::string_view key, LockMode mode,
                        access::LockWait wait, bool has_priority) {
  TL_CHECK(owner.awaited_lock == nullptr);
  const auto entry = locks_.lower_bound(key);
  const bool is_locked = entry != locks_.end() && entry->first == key;
  if (is_locked && entry->second->IsHeldBy(owner, mode)) return true;
  if (!held_ranges_.empty() || !blocked_ranges_.empty()) [[unlikely]] {
    const KeyRange range = MakeKeyRange(key);
    if (held_ranges_.CoversRange(range, {&owner, mode})) return true;
    if (LockOwner* blocker = FindRangeBlocker(owner, range, mode)) {
      if (wait == access::LockWait::kWait) BlockRequest(owner, range, mode, *blocker);
      return false;
    }
    WithdrawRequest(owner);
  }
  return AcquireUnrangedKey(owner, entry, key, mode, wait, has_priority);
}

void LockTable::RestoreKey(LockOwner& owner, std::string_view key, LockMode mode) {
  if (held_ranges_.CoversRange(MakeKeyRange(key), {&owner, mode})) return;
  const auto entry = locks_.lower_bound(key);
  if (entry != locks_.end() && entry->first == key && entry->second->IsHeldBy(owner, mode)) return;
  AcquireUnrangedKey(owner, entry, key, mode, access::LockWait::kNoWait, /*has_priority=*/false);
}

bool LockTable::AcquireUnrangedKey(LockOwner& owner, Locks::iterator entry, std::string_view key,
                                   LockMode mode, access::LockWait wait, bool has_priority) {
  if (entry == locks_.end() || entry->first != key) {
    auto lock = std::make_unique<Lock>();
    lock->key = key;
    Grant(*lock, owner, mode);
    const std::string_view stored_key = lock->key;
    locks_.try_emplace(entry, stored_key, std::move(lock));
    return true;
  }
  Lock& lock = *entry->second;
  const bool is_holder = lock.HasHolder(owner);
  if (IsCompatible(lock, owner, mode) && (is_holder || lock.waiters.empty())) {
    Grant(lock, owner, mode);
    return true;
  }
  if (wait == access::LockWait::kNoWait) return false;
  auto position = is_holder ? lock.waiters.begin() : lock.waiters.end();
  if (has_priority && !is_holder) position = PassWaiters(lock);
  if (position == lock.waiters.begin() && IsCompatible(lock, owner, mode)) {
    Grant(lock, owner, mode);
    return true;
  }
  owner.awaited_lock = &lock;
  owner.awaited_mode = mode;
  owner.has_priority = has_priority || is_holder;
  lock.waiters.insert(position, owner);
  ++lock.waiter_count;
  return false;
}

bool LockTable::AcquireRange(LockOwner& owner, const KeyRange& range, LockMode mode,
                             std::optional<size_t>* held_index,
                             const std::shared_ptr<access::RowFilter>& filter) {
  TL_CHECK(owner.awaited_lock == nullptr && mode != LockMode::kIncrement);
  TL_CHECK(filter == nullptr || mode == LockMode::kExclusive);
  if (held_ranges_.CoversRange(range, {&owner, mode})) return true;
  LockOwner* blocker = filtered_ranges_.FindOwner(
      range, [&](RangeMap::Claim claim) { return claim.owner != &owner; });
  if (blocker == nullptr) blocker = FindRangeBlocker(owner, range, mode);
  if (blocker == nullptr) blocker = FindKeyBlocker(owner, range, mode, filter != nullptr);
  if (blocker != nullptr) {
    BlockRequest(owner, range, mode, *blocker);
    return false;
  }
  WithdrawRequest(owner);
  if (!held_index->has_value() || **held_index < owner.spilled_range_count) {
    *held_index = owner.spilled_range_count + owner.held_ranges.size();
    owner.held_ranges.push_back({range, mode, filter});
    GetClaims(owner.held_ranges.back()).AddClaim(range, {&owner, mode});
    return true;
  }
  LockedRange& held_range = owner.held_ranges[**held_index - owner.spilled_range_count];
  GetClaims(held_range).AddClaim(range, {&owner, mode});
  KeyRange& held = held_range.keys;
  if (range.begin < held.begin) {
    held.begin = range.begin;
  } else {
    held.end = range.end;
  }
  return true;
}

LockOwner* LockTable::FindFilteringOwner(const LockOwner& owner, std::string_view key) const {
  if (filtered_ranges_.empty()) return nullptr;
  return filtered_ranges_.FindOwner(MakeKeyRange(key),
                                    [&](RangeMap::Claim claim) { return claim.owner != &owner; });
}

bool LockTable::CheckFilters(LockOwner& owner, std::string_view key, std::string_view value) {
  LockOwner* blocker = FindFilteringOwner(owner, key);
  const auto is_matching = [&](const LockedRange& range) {
    return range.filter != nullptr && range.keys.Contains(key) && range.filter->MayMatch(value);
  };
  if (blocker == nullptr || std::ranges::none_of(blocker->held_ranges, is_matching)) return true;
  AwaitOwner(owner, *blocker);
  return false;
}

void LockTable::GrantRange(LockOwner& owner, const KeyRange& range, LockMode mode) {
  held_ranges_.AddClaim(range, {&owner, mode});
  owner.held_ranges.push_back({range, mode});
}

bool LockTable::HasRangeLock(LockOwner& owner, std::string_view key) const {
  return !owner.held_ranges.empty() &&
         held_ranges_.CoversRange(MakeKeyRange(key), {&owner, LockMode::kShared});
}

LockOwner* LockTable::FindRangeBlocker(LockOwner& owner, const KeyRange& range,
                                       LockMode mode) const {
  const auto is_conflicting = [&](RangeMap::Claim claim) {
    return claim.owner != &owner && AreConflicting(claim.mode, mode);
  };
  if (LockOwner* holder = held_ranges_.FindOwner(range, is_conflicting)) return holder;
  const uint64_t sequence_number = owner.blocked_request != nullptr
                                       ? owner.blocked_request->sequence_number
                                       : blocked_request_count_;
  return blocked_ranges_.FindOwner(range, [&](RangeMap::Claim claim) {
    return is_conflicting(claim) &&
           claim.owner->blocked_request->sequence_number < sequence_number &&
           !BlocksRequest(owner, *claim.owner);
  });
}

LockOwner* LockTable::FindKeyBlocker(const LockOwner& owner, const KeyRange& range, LockMode mode,
                                     bool is_filtered) {
  for (auto entry = locks_.lower_bound(range.begin);
       entry != locks_.end() && range.Contains(entry->first); ++entry) {
    Lock& lock = *entry->second;
    if (lock.IsHeldBy(owner, mode)) continue;
    // Its holder may be waiting for an earlier filter of `owner`, and will test this one too.
    if (is_filtered && lock.holders.size() == 1 && lock.holders[0]->unwritten_lock == &lock)
      continue;
    if (!AreConflicting(lock.mode, mode)) {
      // A waiter has passed the range locks, and gets the key without another check.
      if (lock.waiters.empty()) continue;
      return &lock.waiters.front();
    }
    // The latest holder is likely to end last.
    for (LockOwner* holder : std::views::reverse(lock.holders)) {
      if (holder != &owner) return holder;
    }
    Grant(lock, *lock.holders[0], LockMode::kExclusive);
  }
  return nullptr;
}

bool LockTable::BlocksRequest(const LockOwner& owner, const LockOwner& waiter) const {
  const Lock* awaited_lock = waiter.awaited_lock;
  for (int i = 0; i < kMaxWaitChainLength && awaited_lock != nullptr; ++i) {
    if (std::ranges::count(awaited_lock->holders, &owner) > 0) return true;
    awaited_lock = awaited_lock->holders[0]->awaited_lock;
  }
  const BlockedRequest& request = *waiter.blocked_request;
  const auto is_blocking_claim = [&](RangeMap::Claim claim) {
    return claim.owner == &owner && AreConflicting(claim.mode, request.mode);
  };
  // A request for a key does not wait for filters, but letting `owner` pass it is only unfair.
  return held_ranges_.FindOwner(request.keys, is_blocking_claim) != nullptr ||
         filtered_ranges_.FindOwner(request.keys, is_blocking_claim) != nullptr ||
         std::ranges::any_of(std::views::reverse(owner.held_locks), [&](const Lock* lock) {
           return AreConflicting(lock->mode, request.mode) && request.keys.Contains(lock->key);
         });
}

void LockTable::BlockRequest(LockOwner& owner, const KeyRange& range, LockMode mode,
                             LockOwner& blocker) {
  if (owner.blocked_request == nullptr) {
    owner.blocked_request =
        std::make_unique<BlockedRequest>(BlockedRequest{{range, mode}, blocked_request_count_++});
    blocked_ranges_.AddClaim(range, {&owner, mode});
  }
  AwaitOwner(owner, blocker);
}

void LockTable::AwaitOwner(LockOwner& owner, LockOwner& blocker) {
  TL_CHECK(owner.awaited_lock == nullptr && &owner != &blocker);
  if (blocker.owner_lock == nullptr) {
    blocker.owner_lock = std::make_unique<Lock>();
    blocker.owner_lock->holders.push_back(&blocker);
  }
  owner.awaited_lock = blocker.owner_lock.get();
  owner.awaited_lock->waiters.push_back(owner);
  ++owner.awaited_lock->waiter_count;
}

void LockTable::WithdrawRequest(LockOwner& owner) {
  if (owner.blocked_request == nullptr) return;
  blocked_ranges_.RemoveClaim(owner.blocked_request->keys, {&owner, owner.blocked_request->mode});
  owner.blocked_request = nullptr;
  WakeBlockedRequests(owner);
}

void LockTable::CancelWait(LockOwner& owner) {
  WithdrawRequest(owner);
  Lock* lock = std::exchange(owner.awaited_lock, nullptr);
  if (lock == nullptr) return;
  owner.unlink();
  --lock->waiter_count;
  if (!lock->is_owner_lock()) AdvanceQueue(*lock);
  WakeBlockedRequests(owner);
}

void LockTable::ReleaseAll(LockOwner& owner) {
  CancelWait(owner);
  ++release_count_;
  if (std::exchange(owner.has_spilled_locks, false)) [[unlikely]] {
    std::erase(spilled_owners_, &owner);
    ++spill_version_;
  }
  for (const LockedRange& range : owner.held_ranges) {
    GetClaims(range).RemoveClaim(range.keys, {&owner, range.mode});
  }
  owner.held_ranges.clear();
  for (Lock* lock : owner.held_locks) Release(*lock, owner);
  owner.held_locks.clear();
  owner.upgraded_locks.clear();
  WakeBlockedRequests(owner);
}

void LockTable::RemoveSpilledLocks(LockOwner& owner, bool includes_ranges) {
  if (!std::exchange(owner.has_spilled_locks, true)) spilled_owners_.push_back(&owner);
  ++spill_version_;
  if (includes_ranges) {
    owner.spilled_range_count += owner.held_ranges.size();
    for (const LockedRange& range : std::exchange(owner.held_ranges, {}))
      GetClaims(range).RemoveClaim(range.keys, {&owner, range.mode});
  }
  for (Lock* lock : std::exchange(owner.held_locks, {})) {
    lock->waiters.empty() ? Release(*lock, owner) : owner.held_locks.push_back(lock);
  }
  owner.upgraded_locks.clear();
  WakeBlockedRequests(owner);
}

void LockTable::OfferEarlyLockRelease(LockOwner& owner) {
  owner.offers_early_release = true;
  for (Lock* lock : owner.held_locks) AdvanceQueue(*lock);
}

void LockTable::ReleaseKey(LockOwner& owner, size_t held_index) {
  TL_CHECK(held_index < owner.held_locks.size());
  Lock& lock = *owner.held_locks[held_index];
  // Its waiters would get a key of that range.
  if (HasRangeLock(owner, lock.key)) return;
  owner.held_locks.erase(owner.held_locks.begin() + held_index);
  if (!owner.upgraded_locks.empty() && owner.upgraded_locks.back() == &lock) {
    owner.upgraded_locks.pop_back();
  }
  Release(lock, owner);
  WakeBlockedRequests(owner);
}

void LockTable::RollBackLocks(LockOwner& owner, const LockSavepoint& savepoint) {
  TL_CHECK(owner.awaited_lock == nullptr);
  if (owner.held_ranges.size() > savepoint.range_count) {
    // Overlapping ranges share their claims.
    for (const LockedRange& range : owner.held_ranges)
      GetClaims(range).RemoveClaim(range.keys, {&owner, range.mode});
    owner.held_ranges.resize(savepoint.range_count);
    for (const LockedRange& range : owner.held_ranges)
      GetClaims(range).AddClaim(range.keys, {&owner, range.mode});
  }
  for (; owner.upgraded_locks.size() > savepoint.upgrade_count; owner.upgraded_locks.pop_back()) {
    owner.upgraded_locks.back()->mode = LockMode::kShared;
    AdvanceQueue(*owner.upgraded_locks.back());
  }
  for (size_t i = owner.held_locks.size(); i-- > savepoint.key_count;) {
    Lock& lock = *owner.held_locks[i];
    if (!HasRangeLock(owner, lock.key)) {
      ReleaseKey(owner, i);
      continue;
    }
    // Its waiters have passed the range lock, which is a shared one: else the key would have none.
    lock.mode = LockMode::kShared;
    AdvanceQueue(lock);
  }
  WakeBlockedRequests(owner);
}

Lock* LockTable::FindLock(std::string_view key) const {
  const auto entry = locks_.find(key);
  return entry == locks_.end() ? nullptr : entry->second.get();
}

void LockTable::Release(Lock& lock, const LockOwner& owner) {
  const auto holder = std::ranges::find(lock.holders, &owner);
  TL_CHECK(holder != lock.holders.end());
  lock.holders.erase(holder);
  AdvanceQueue(lock);
}

void LockTable::AdvanceQueue(Lock& lock) {
  while (!lock.waiters.empty()) {
    LockOwner& waiter = lock.waiters.front();
    if (!IsCompatible(lock, waiter, waiter.awaited_mode)) return;
    if (!waiter.has_priority) lock.bypass_count = 0;
    Grant(lock, waiter, waiter.awaited_mode);
    ++lock.grant_count;
    WakeFirstWaiter(lock);
  }
  if (lock.holders.empty()) locks_.erase(locks_.find(lock.key));
}

}  // namespace twinleaf::transaction

#include "transaction/engine/lock_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace twinleaf::transaction {
namespace {

using access::LockMode;

// After this many, a waiter gets priority, so that it cannot starve.
constexpr uint32_t kMaxBypassCount = 8;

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
         (has_one_holder && lock.holders[0]->offers_handover && owner.accepts_handover);
}

void Grant(Lock& lock, LockOwner& owner, LockMode mode) {
  lock.mode = lock.holders.empty() || lock.mode == mode ? mode : LockMode::kExclusive;
  if (lock.HasHolder(owner)) return;
  lock.holders.push_back(&owner);
  owner.held_locks.push_back(&lock);
  TL_CHECK(lock.mode != LockMode::kExclusive || lock.holders.size() == 1 ||
           (lock.holders.size() == 2 && lock.holders[0]->offers_handover));
}

}  // namespace

// Either list can be very long.
bool Lock::HasHolder(const LockOwner& owner) const {
  return holders.size() <= owner.held_locks.size() ? std::ranges::count(holders, &owner) > 0
                                                   : std::ranges::count(owner.held_locks, this) > 0;
}

bool LockTable::Acquire(LockOwner& owner, std::string_view key, LockMode mode,
                        access::LockWait wait, bool has_priority) {
  TL_CHECK(owner.awaited_lock == nullptr);
  const auto entry = locks_.find(key);
  if (entry == locks_.end()) {
    auto lock = std::make_unique<Lock>();
    lock->key = key;
    Grant(*lock, owner, mode);
    const std::string_view stored_key = lock->key;
    locks_.emplace(stored_key, std::move(lock));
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

void LockTable::CancelWait(LockOwner& owner) {
  if (owner.awaited_lock == nullptr) return;
  owner.unlink();
  --owner.awaited_lock->waiter_count;
  AdvanceQueue(*std::exchange(owner.awaited_lock, nullptr));
}

void LockTable::ReleaseAll(LockOwner& owner) {
  CancelWait(owner);
  for (Lock* lock : owner.held_locks) Release(*lock, owner);
  owner.held_locks.clear();
}

void LockTable::OfferHandover(LockOwner& owner) {
  owner.offers_handover = true;
  for (Lock* lock : owner.held_locks) AdvanceQueue(*lock);
}

void LockTable::ReleaseLast(LockOwner& owner) {
  TL_CHECK(!owner.held_locks.empty());
  Release(*owner.held_locks.back(), owner);
  owner.held_locks.pop_back();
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
    lock.waiters.pop_front();
    --lock.waiter_count;
    if (!waiter.has_priority) lock.bypass_count = 0;
    Grant(lock, waiter, waiter.awaited_mode);
    ++lock.grant_count;
    waiter.awaited_lock = nullptr;
    waiter.event.Notify();
  }
  if (lock.holders.empty()) locks_.erase(locks_.find(lock.key));
}

}  // namespace twinleaf::transaction

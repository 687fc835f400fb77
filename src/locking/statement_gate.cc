#include "locking/statement_gate.h"

#include <algorithm>
#include <utility>

namespace twinleaf::locking {

StatementGate::Waiter::Waiter(StatementGate* gate, Task wake)
    : gate_(gate), wake_task_(gate->wake_tasks_.insert(gate->wake_tasks_.end(), std::move(wake))) {}

bool StatementGate::Waiter::IsBlocked(const ResourceSet& used, const ResourceSet& requested,
                                      std::span<const LockId> own_lock_ids) {
  gate_->RemoveExpiredLocks();
  for (const auto& [id, lock] : gate_->registry_.entries()) {
    if (std::ranges::count(own_lock_ids, id) != 0 || !lock.resources.ConflictsWith(requested) ||
        CanOvertake(lock, used)) {
      continue;
    }
    has_met_granted_lock_ |= lock.request.is_granted();
    return true;
  }
  return false;
}

bool StatementGate::Waiter::CanOvertake(const LockRegistry::Entry& lock,
                                        const ResourceSet& used) const {
  if (lock.enforcement_time) return false;
  // The lock waits for this transaction.
  if (lock.resources.ConflictsWith(used)) return true;
  if (lock.request.is_granted()) return false;
  // A series of locks must not starve the statement, and the lock may wait for its row locks.
  return (has_met_granted_lock_ && lock.request.priority() != kUrgentPriority) ||
         gate_->registry_.IsQueued(lock) ||
         (!used.empty() && gate_->withdrawal_count_ != first_withdrawal_count_);
}

bool StatementGate::HasConflictingLock(const ResourceSet& resources) {
  RemoveExpiredLocks();
  return std::ranges::any_of(registry_.entries(), [&](const auto& item) {
    return item.second.resources.ConflictsWith(resources);
  });
}

std::optional<LockReply> StatementGate::HandleRequest(LockId id, const LockRequest& request) {
  const MonotonicTime now = clock_->GetMonotonicTime();
  RemoveExpiredLocks();
  const LockRegistry::Entry* known = registry_.FindEntry(id);
  const bool is_withdrawal = known != nullptr && request.attempt() > known->request.attempt();
  const bool is_grant = request.is_granted() && (known == nullptr || !known->request.is_granted());
  if (is_withdrawal) ++withdrawal_count_;
  if (is_withdrawal || is_grant) WakeWaiters();
  return registry_.HandleRequest(id, request, now, [&](const LockRegistry::Entry& lock) {
    // The waiters run before the next request.
    if (is_withdrawal && !wake_tasks_.empty()) return false;
    return std::ranges::none_of(
        sessions_, [&](const ResourceSet* used) { return lock.resources.ConflictsWith(*used); });
  });
}

ConflictReply StatementGate::HandleQuery(const ConflictQuery& query, ThreadId sender_id) {
  RemoveExpiredLocks();
  return registry_.HandleQuery(query, sender_id);
}

void StatementGate::HandleRelease(LockId id) {
  registry_.Remove(id);
  WakeWaiters();
}

void StatementGate::RemoveExpiredLocks() {
  const size_t lock_count = registry_.entries().size();
  registry_.RemoveExpired(clock_->GetMonotonicTime());
  if (registry_.entries().size() != lock_count) WakeWaiters();
}

void StatementGate::WakeWaiters() {
  for (Task& wake : wake_tasks_) wake();
}

}  // namespace twinleaf::locking

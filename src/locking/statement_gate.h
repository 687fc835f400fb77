#ifndef TWINLEAF_LOCKING_STATEMENT_GATE_H_
#define TWINLEAF_LOCKING_STATEMENT_GATE_H_

#include <absl/container/flat_hash_set.h>

#include <list>
#include <optional>
#include <span>

#include "base/task.h"
#include "io/clock.h"
#include "locking/lock_registry.h"

namespace twinleaf::locking {

// Enforces the locks of the whole cluster on the sessions of one SQL thread.
class StatementGate {
 public:
  // The wait of one statement for the locks that conflict with it.
  class Waiter {
   public:
    // `wake` runs whenever the result of IsBlocked() may have changed.
    Waiter(StatementGate* gate, Task wake);
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter() { gate_->wake_tasks_.erase(wake_task_); }

    // Returns whether a lock keeps a session from adding `requested` to the
    // resources `used` by its transaction. If not, the session must add them before
    // it waits again. `own_lock_ids` are the locks that the session holds.
    bool IsBlocked(const ResourceSet& used, const ResourceSet& requested,
                   std::span<const LockId> own_lock_ids);

   private:
    bool CanOvertake(const LockRegistry::Entry& lock, const ResourceSet& used) const;

    StatementGate* gate_;
    std::list<Task>::iterator wake_task_;
    const uint64_t first_withdrawal_count_ = gate_->withdrawal_count_;
    bool has_met_granted_lock_ = false;
  };

  explicit StatementGate(const io::Clock* clock) : clock_(clock) {}

  // A lock is enforced only once no registered set of used resources conflicts with it.
  void AddSession(const ResourceSet* used) { sessions_.insert(used); }
  void RemoveSession(const ResourceSet* used) { sessions_.erase(used); }

  // Statements need no Waiter while this is false.
  bool HasLocks() const { return !registry_.entries().empty(); }
  bool HasConflictingLock(const ResourceSet& resources);

  // See LockRegistry.
  std::optional<LockReply> HandleRequest(LockId id, const LockRequest& request);
  ConflictReply HandleQuery(const ConflictQuery& query, ThreadId sender_id);
  void HandleRelease(LockId id);

  const LockRegistry& registry() const { return registry_; }

 private:
  void RemoveExpiredLocks();
  void WakeWaiters();

  const io::Clock* clock_;
  LockRegistry registry_;
  absl::flat_hash_set<const ResourceSet*> sessions_;
  std::list<Task> wake_tasks_;
  uint64_t withdrawal_count_ = 0;  // The attempts of any lock that have ended without a grant.
};

}  // namespace twinleaf::locking

#endif  // TWINLEAF_LOCKING_STATEMENT_GATE_H_

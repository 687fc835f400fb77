#ifndef TWINLEAF_LOCKING_LOCK_REGISTRY_H_
#define TWINLEAF_LOCKING_LOCK_REGISTRY_H_

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "locking/lock_messages.pb.h"
#include "locking/protocol.h"
#include "locking/resource_set.h"

namespace twinleaf::locking {

// The locks that one participant knows, and their order. Performs no I/O and reads no clock.
class LockRegistry {
 public:
  struct Entry {
    // Returns whether the holder relies on `thread_id` to enforce the lock on its sessions.
    bool IsEnforcedBy(ThreadId thread_id) const;
    // A lock with arbiters outlasts its lease, until ExpiryArbiter has it removed.
    bool HasEnded(MonotonicTime now) const {
      return now >= expiry_time && request.arbiter_ids().empty();
    }

    LockId id = 0;
    LockRequest request;  // The latest one.
    ResourceSet resources;
    MonotonicTime expiry_time;  // Of the lease.
    // Set while this participant enforces the lock. No two such entries conflict.
    std::optional<MonotonicTime> enforcement_time;
  };

  // Installs or renews the lock `id`, and starts to enforce it once no conflicting lock goes first
  // and `is_drained` returns true. Returns nothing if a later request has arrived before.
  std::optional<LockReply> HandleRequest(LockId id, const LockRequest& request, MonotonicTime now,
                                         absl::FunctionRef<bool(const Entry&)> is_drained);
  ConflictReply HandleQuery(const ConflictQuery& query, ThreadId sender_id) const;

  void Remove(LockId id) { entries_.erase(id); }
  // Call it before any other use of the registry.
  void RemoveExpired(MonotonicTime now);

  // Returns whether `entry` waits for a granted lock. It then delays no statement,
  // because the holder of the granted lock may be waiting for those.
  bool IsQueued(const Entry& entry) const;

  // Returns null if there is no such lock.
  const Entry* FindEntry(LockId id) const;
  const std::map<LockId, Entry>& entries() const { return entries_; }

 private:
  // Returns whether the waiting lock `earlier` precedes the conflicting lock `later`.
  bool DelaysLock(const Entry& earlier, const Entry& later) const;
  bool HasPrecedingLock(const Entry& entry) const;

  std::map<LockId, Entry> entries_;
};

}  // namespace twinleaf::locking

#endif  // TWINLEAF_LOCKING_LOCK_REGISTRY_H_

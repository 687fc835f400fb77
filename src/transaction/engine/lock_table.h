#ifndef TWINLEAF_TRANSACTION_ENGINE_LOCK_TABLE_H_
#define TWINLEAF_TRANSACTION_ENGINE_LOCK_TABLE_H_

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "access/program.h"
#include "base/time.h"
#include "io/fiber.h"

namespace twinleaf::transaction {

struct Lock;

// Holds locks of one LockTable and waits for at most one.
struct LockOwner
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  absl::InlinedVector<Lock*, 2> held_locks;
  Lock* awaited_lock = nullptr;
  access::LockMode awaited_mode = access::LockMode::kShared;
  // Its wait ends soon by itself, so deadlock probes stop here.
  bool has_short_lock_wait = false;
  // It waits ahead of the owners without priority.
  bool has_priority = false;
  // An exclusive lock whose only holder offers a handover is also granted to one that accepts it.
  bool offers_handover = false;
  bool accepts_handover = false;
  // Notified when `awaited_lock` has been granted.
  io::FiberEvent event;
};

struct Lock {
  bool HasHolder(const LockOwner& owner) const;

  std::string key;
  access::LockMode mode = access::LockMode::kShared;
  absl::InlinedVector<LockOwner*, 1> holders;
  boost::intrusive::list<LockOwner, boost::intrusive::constant_time_size<false>> waiters;
  size_t waiter_count = 0;
  // Since when the queue has been too long, or nearly so.
  std::optional<MonotonicTime> overload_time;
  // Counts the grants to waiters. A queue that advances is not part of a deadlock.
  uint64_t grant_count = 0;
  // How often the first waiter without priority has been passed.
  uint32_t bypass_count = 0;
};

// The row locks of one partition. A holder that needs its lock in another mode is served first, and
// gets it exclusively. Then come the waiters with priority, and then the others, each in order of
// arrival. In one queue, the locks that a waiter holds would be blocked for that queue's whole
// length, and throughput would collapse. See journal/lock-scheduling.md.
class LockTable {
 public:
  // Returns whether `owner` has the lock. If not, and `wait` is kWait, it has become a waiter.
  // `has_priority` is for a transaction that may hold other locks.
  bool Acquire(LockOwner& owner, std::string_view key, access::LockMode mode, access::LockWait wait,
               bool has_priority = false);

  // Does nothing if `owner` is not waiting.
  void CancelWait(LockOwner& owner);

  // Also cancels a wait.
  void ReleaseAll(LockOwner& owner);

  // Sets `owner.offers_handover`, and serves the waiters that accept it.
  void OfferHandover(LockOwner& owner);

  // Releases the lock that `owner` has acquired last.
  void ReleaseLast(LockOwner& owner);

  // Returns null if nobody holds `key`.
  Lock* FindLock(std::string_view key) const;

 private:
  void Release(Lock& lock, const LockOwner& owner);

  // Grants `lock` to the waiters that can have it, and deletes it if it is unused.
  void AdvanceQueue(Lock& lock);

  // A key points into its Lock.
  absl::flat_hash_map<std::string_view, std::unique_ptr<Lock>> locks_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_ENGINE_LOCK_TABLE_H_

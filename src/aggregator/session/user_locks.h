#ifndef TWINLEAF_AGGREGATOR_SESSION_USER_LOCKS_H_
#define TWINLEAF_AGGREGATOR_SESSION_USER_LOCKS_H_

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "aggregator/peer_messages.pb.h"
#include "ddl/context.h"
#include "expression/user_lock_access.h"
#include "topology/cluster_map.pb.h"
#include "topology/control_client.h"

namespace twinleaf::aggregator {

class Session;

// A released lock under which a write may still take effect.
struct PendingLockRelease {
  bool IsSettled() const { return undecided_commits.expired() && !*needs_master; }

  std::string name;
  UserLockClaim claim;
  std::weak_ptr<const void> undecided_commits;
  // True until a master has answered, because a change of the catalog may be in flight.
  std::shared_ptr<bool> needs_master;
};

// What the sessions of one SQL thread share.
struct UserLockTable {
  // Returns the claim of this thread for the lock `name`, the granted one if there is one, or null.
  const UserLockClaim* FindClaim(const std::string& name) const;
  // Call it periodically.
  void CompletePendingReleases(topology::ControlClient& control);

  std::map<std::string, UserLockClaim> claims;  // By lock name.
  std::vector<PendingLockRelease> pending_lock_releases;
  // The newest map with which a claimant has asked. An older one may omit a holder's aggregator.
  uint64_t min_map_version = 0;
};

// Fails if the locks that were granted with `map_version` have ended. `local_node` is the
// aggregator's entry of its current map, or null.
Status CheckUserLockGrant(const topology::Node* local_node, uint64_t map_version);

// A lock is stored only on its session's thread, so it ends with the connection or its aggregator
// and is independent of the leaves. A session records a claim and then asks every thread of every
// aggregator that is up. It has the lock if all of them answer that they have no other claim; of
// two concurrent claimants, at least one sees the other.
//
// A lock passes on only when everything that was begun under it is decided or fenced:
// - The holder's thread goes on reporting the claim while a write has an unknown outcome.
// - Every thread reports it while a schema job runs that was started under the lock.
// - A boot of an aggregator is left unasked only by a map that declares it down, or names a later
//   boot. That version voids the boot's fencing tokens at the leaves, and its requests to the
//   master.
//
// An aggregator that was declared down closes the connections of its holders when it learns of
// that. See journal/design/lost-locks.md.
class UserLocks final : public expression::UserLockAccess {
 public:
  explicit UserLocks(Session* session) : session_(session) {}
  UserLocks(const UserLocks&) = delete;
  UserLocks& operator=(const UserLocks&) = delete;
  ~UserLocks() override { DeleteClaims(); }

  StatusOr<bool> Acquire(const std::string& name, Duration timeout) override;
  StatusOr<bool> Release(const std::string& name) override;
  StatusOr<uint64_t> ReleaseAll() override;
  StatusOr<std::optional<uint32_t>> FindOwner(const std::string& name) override;

  bool HasLocks() const { return !acquisition_counts_.empty(); }
  ddl::HeldUserLocks ListLocks() const;
  // Call it when a statement has ended with errors::kOutcomeUnknown.
  void NoteUnknownOutcome() { needs_master_ = !acquisition_counts_.empty(); }

 private:
  // Fails unless a master confirms that the session's locks have not ended.
  Status ConfirmLocks();
  void DeleteClaim(const std::string& name);
  // Returns the number of acquisitions.
  uint64_t DeleteClaims();
  void SetFencingToken(uint64_t map_version);

  // Returns a claim of another session, the granted one if there is one. Stores the version of the
  // map that it has used in `own_claim`, unless that is null.
  StatusOr<std::optional<UserLockClaim>> FindOtherClaim(const std::string& name,
                                                        UserLockClaim* own_claim = nullptr);
  // Acquires the lock, or returns the claim that prevents it.
  StatusOr<std::optional<UserLockClaim>> TryToAcquire(const std::string& name);

  Session* session_;
  std::map<std::string, uint64_t> acquisition_counts_;
  uint64_t fencing_token_ = 0;  // Of the latest grant; zero without locks.
  bool needs_master_ = false;   // See PendingLockRelease.
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_USER_LOCKS_H_

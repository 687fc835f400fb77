#ifndef TWINLEAF_AGGREGATOR_USER_LOCKS_H_
#define TWINLEAF_AGGREGATOR_USER_LOCKS_H_

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "aggregator/peer_messages.pb.h"
#include "expression/user_lock_access.h"
#include "topology/cluster_map.pb.h"

namespace twinleaf::aggregator {

class Session;

// What the sessions of one SQL thread share.
struct UserLockTable {
  std::map<std::string, UserLockClaim> claims;  // By lock name.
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
// An aggregator that was declared down closes the connections of its holders when it learns of
// that. Until then, their fencing tokens keep them from committing. See journal/lost-locks.md.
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

 private:
  // Fails unless a master confirms that the session's locks have not ended.
  Status ConfirmLocks();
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
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_USER_LOCKS_H_

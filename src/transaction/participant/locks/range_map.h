#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_RANGE_MAP_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_RANGE_MAP_H_

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <string>

#include "access/program.h"
#include "base/key_range.h"

namespace twinleaf::transaction {

struct LockOwner;

// An interval map from keys to the lock owners that claim them. Ranges must not be empty. An
// operation takes time in proportion to the claims that overlap its range.
class RangeMap {
 public:
  struct Claim {
    bool operator==(const Claim&) const = default;

    LockOwner* owner = nullptr;
    access::LockMode mode = access::LockMode::kShared;
  };

  // A key has each claim at most once.
  void AddClaim(const KeyRange& range, Claim claim);
  void RemoveClaim(const KeyRange& range, Claim claim);

  // Returns whether every key of `range` has `claim`, or an exclusive one of the same owner.
  bool CoversRange(const KeyRange& range, Claim claim) const;

  // Returns the owner of the first claim within `range` that satisfies `predicate`, or null. The
  // claims of one key are in the order of their addition.
  LockOwner* FindOwner(const KeyRange& range, absl::FunctionRef<bool(Claim)> predicate) const;

  bool empty() const { return boundaries_.empty(); }
  // A claim counts once for each boundary in its range.
  size_t claim_count() const { return claim_count_; }

 private:
  using Claims = absl::InlinedVector<Claim, 1>;
  using Boundaries = absl::btree_map<std::string, Claims>;

  Boundaries::iterator InsertBoundary(const std::string& key);
  void UpdateClaims(const KeyRange& range, absl::FunctionRef<void(Claims&)> update);
  // Returns whether the claims of some key of `range` satisfy `predicate`.
  bool HasKey(const KeyRange& range, absl::FunctionRef<bool(const Claims&)> predicate) const;

  // The claims of the keys from each boundary to the next. Neighbors differ.
  Boundaries boundaries_;
  size_t claim_count_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_LOCKS_RANGE_MAP_H_

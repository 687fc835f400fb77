#ifndef TWINLEAF_LOCKING_UNVERIFIED_LEAVES_H_
#define TWINLEAF_LOCKING_UNVERIFIED_LEAVES_H_

#include <map>
#include <set>
#include <string>

#include "locking/lock_coverage.h"

namespace twinleaf::locking {

// The primaries that a holder could not reach at the same time as an aggregator, and that have not
// reported their writes of that time. Such nodes can write a locked table if neither knows the
// lock, because each has missed the grant or has restarted. Performs no I/O and reads no clock.
class UnverifiedLeaves {
 public:
  // Call it after each round of a granted lock.
  void Update(const topology::ClusterMap& map, const LockCoverage& coverage, MonotonicTime now);
  // Records that `leaf` has reported no conflicting write since `report_start_time`.
  void AddReport(rpc::Endpoint leaf, MonotonicTime report_start_time);

  // Returns whether one of them is up in `map` and does not know the lock, and an aggregator has
  // not known it either.
  bool HasUnfencedLeaf(const topology::ClusterMap& map, const LockCoverage& coverage) const;
  // Returns the names of the leaves and of those aggregators.
  std::set<std::string> ListNodeNames() const;

 private:
  struct Gap {
    MonotonicTime start_time;
    std::set<std::string> node_names;
    bool has_uninformed_aggregator = false;
  };

  std::map<rpc::Endpoint, Gap> gaps_;
};

}  // namespace twinleaf::locking

#endif  // TWINLEAF_LOCKING_UNVERIFIED_LEAVES_H_

#ifndef TWINLEAF_LOCKING_BACKGROUND_USE_H_
#define TWINLEAF_LOCKING_BACKGROUND_USE_H_

#include <utility>

#include "locking/resource_set.h"
#include "locking/statement_gate.h"

namespace twinleaf::locking {

// The resources of work that a SQL thread directs without a session. While this object exists, a
// conflicting lock waits as it does for a transaction.
class BackgroundUse {
 public:
  // `gate` must outlive this object.
  BackgroundUse(StatementGate* gate, ResourceSet resources)
      : gate_(gate), resources_(std::move(resources)) {
    gate_->AddSession(&resources_);
  }
  BackgroundUse(const BackgroundUse&) = delete;
  BackgroundUse& operator=(const BackgroundUse&) = delete;
  ~BackgroundUse() { gate_->RemoveSession(&resources_); }

  // Returns whether a conflicting lock is held or awaited. If so, the work must not start, and
  // should end soon if it has started.
  bool HasConflictingLock() const { return gate_->HasConflictingLock(resources_); }

 private:
  StatementGate* gate_;
  const ResourceSet resources_;
};

}  // namespace twinleaf::locking

#endif  // TWINLEAF_LOCKING_BACKGROUND_USE_H_

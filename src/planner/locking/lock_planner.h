#ifndef TWINLEAF_PLANNER_LOCKING_LOCK_PLANNER_H_
#define TWINLEAF_PLANNER_LOCKING_LOCK_PLANNER_H_

#include <absl/functional/function_ref.h>

#include <vector>

#include "optimizer/access_path/access_path.h"
#include "planner/distribution/stream.h"

namespace twinleaf::planner {

class ExpressionPlanner;
class JoinPlanner;
class TablePlanner;

// Keeps locking reads from locking far more rows than they return. Partitions and the tables of a
// join are read independently, so none of them knows which of its rows the result will have. These
// plans first find the rows without locks. See journal/design/range-locks.md.
class LockPlanner {
 public:
  LockPlanner(LogicalStatement& statement, bool locks_former_keys, JoinPlanner* joins,
              TablePlanner* tables, ExpressionPlanner* expressions)
      : statement_(statement),
        joins_(*joins),
        tables_(*tables),
        expressions_(*expressions),
        locks_former_keys_(locks_former_keys) {}

  // `group` is the input of `query`, and `stream` its ordinary plan. Returns a plan that locks
  // fewer rows, or else `stream`.
  StatusOr<Stream> ReduceLocks(const LogicalQuery& query, const JoinGroup& group,
                               const optimizer::OrderRequest& order, Stream stream);

  // Does what PlanContext::locks_former_keys asks for. `rows` are those of `table`.
  StatusOr<Stream> LockFormerKeys(const Source& table, Stream rows);

 private:
  StatusOr<Stream> PlanLockedPrefix(const LogicalQuery& query, const JoinGroup& group,
                                    const optimizer::OrderRequest& order, Stream stream);
  StatusOr<Stream> PlanSkippingLocks(const LogicalQuery& query, const JoinGroup& group,
                                     const optimizer::OrderRequest& order, Stream stream);
  // Returns `group` restricted to the candidate row that is in the slots. See
  // TablePlanner::PinRow().
  StatusOr<JoinGroup> PinCandidate(const JoinGroup& group, const SlotSet& order_slots,
                                   plan::Project* copies);
  // Returns a join, without its left side, that drops the rows of the reference table `table` that
  // are locked in any copy.
  StatusOr<plan::Join> PlanLockedCopyFilter(const Source& table, bool acquires_locks);
  // Returns `group` with copies of its tables, those in outer joins included, after `change`.
  JoinGroup ChangeTables(JoinGroup group,
                         absl::FunctionRef<void(Source& table, bool is_nullable)> change,
                         bool is_nullable = false);

  LogicalStatement& statement_;
  JoinPlanner& joins_;
  TablePlanner& tables_;
  ExpressionPlanner& expressions_;
  bool locks_former_keys_;
  // SourcePlanner remembers plans by these addresses, so they must not be reused.
  std::vector<SourcePointer> copied_sources_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_LOCKING_LOCK_PLANNER_H_

#ifndef TWINLEAF_PLANNER_LOCK_PLANNER_H_
#define TWINLEAF_PLANNER_LOCK_PLANNER_H_

#include <absl/functional/function_ref.h>

#include <vector>

#include "planner/access_path.h"
#include "planner/bound_query.h"
#include "planner/stream.h"

namespace twinleaf::planner {

class QueryPlanner;
class SourcePlanner;
class JoinPlanner;
class ExpressionPlanner;

// Keeps locking reads from locking far more rows than they return. Partitions and the tables of a
// join are read independently, so none of them knows which of its rows the result will have. These
// plans first find the rows without locks. See journal/range-locks.md.
class LockPlanner {
 public:
  LockPlanner(PlanningState& state, QueryPlanner* queries, SourcePlanner* sources,
              JoinPlanner* joins, ExpressionPlanner* expressions)
      : state_(state),
        queries_(*queries),
        sources_(*sources),
        joins_(*joins),
        expressions_(*expressions) {}

  // `group` is the input of `query`, and `stream` its ordinary plan. These return
  // a plan that locks fewer rows, or else `stream`.
  Stream ReduceLocks(const BoundQuery& query, const JoinGroup& group, const OrderRequest& order,
                     Stream stream);

 private:
  Stream PlanLockedPrefix(const BoundQuery& query, const JoinGroup& group,
                          const OrderRequest& order, Stream stream);
  Stream PlanSkippingLocks(const BoundQuery& query, const JoinGroup& group,
                           const OrderRequest& order, Stream stream);
  // Returns `group` with copies of its tables, those in outer joins included, after `change`.
  JoinGroup ChangeTables(JoinGroup group,
                         absl::FunctionRef<void(Source& table, bool is_nullable)> change,
                         bool is_nullable = false);

  PlanningState& state_;
  QueryPlanner& queries_;
  SourcePlanner& sources_;
  JoinPlanner& joins_;
  ExpressionPlanner& expressions_;
  std::vector<SourcePointer> copied_sources_;  // Their addresses must not be reused.
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_LOCK_PLANNER_H_

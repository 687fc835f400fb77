#ifndef TWINLEAF_PLANNER_SET_OPERATION_BINDER_H_
#define TWINLEAF_PLANNER_SET_OPERATION_BINDER_H_

#include <vector>

#include "planner/binding_state.h"

namespace twinleaf::planner {

class QueryBinder;

// Binds UNION, INTERSECT, EXCEPT and recursive common tables.
class SetOperationBinder {
 public:
  SetOperationBinder(BindingState& binding, QueryBinder* queries)
      : binding_(binding), queries_(*queries) {}

  StatusOr<BoundFrom> BindSetOperation(const sql::SetOperation& operation, Scope* outer);
  StatusOr<BoundQueryPointer> BindRecursion(const sql::CommonTable& table, Scope* outer);

 private:
  StatusOr<BoundFrom> BindAppend(const std::vector<BoundQueryPointer>& operands);
  Status MatchOperands(const sql::SetOperation& operation, BoundFrom& from);

  BindingState& binding_;
  const PlanContext& context_ = binding_.context;
  PlanningState& state_ = binding_.planning;
  QueryBinder& queries_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_SET_OPERATION_BINDER_H_

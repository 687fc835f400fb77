#ifndef TWINLEAF_PLANNER_BINDER_H_
#define TWINLEAF_PLANNER_BINDER_H_

#include "planner/expression_binder.h"
#include "planner/from_binder.h"
#include "planner/function_binder.h"
#include "planner/query_binder.h"
#include "planner/set_operation_binder.h"

namespace twinleaf::planner {

// Resolves the names of one statement and types its expressions. Its parts call each other as the
// syntax nests. It is not used after an error.
class Binder {
 public:
  Binder(const PlanContext& context, PlanningState& planning, StatementPlan& result)
      : state_{context, planning, result},
        queries_(state_, &set_operations_, &tables_, &expressions_),
        set_operations_(state_, &queries_),
        tables_(state_, &queries_, &set_operations_, &expressions_),
        expressions_(state_, &queries_, &functions_),
        functions_(state_, &expressions_) {}

  BindingState& state() { return state_; }
  QueryBinder& queries() { return queries_; }
  FromBinder& tables() { return tables_; }
  const FromBinder& tables() const { return tables_; }
  ExpressionBinder& expressions() { return expressions_; }

 private:
  BindingState state_;
  QueryBinder queries_;
  SetOperationBinder set_operations_;
  FromBinder tables_;
  ExpressionBinder expressions_;
  FunctionBinder functions_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_BINDER_H_

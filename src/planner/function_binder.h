#ifndef TWINLEAF_PLANNER_FUNCTION_BINDER_H_
#define TWINLEAF_PLANNER_FUNCTION_BINDER_H_

#include "planner/binding_state.h"

namespace twinleaf::planner {

class ExpressionBinder;

// Binds calls of scalar, aggregate and window functions.
class FunctionBinder {
 public:
  FunctionBinder(BindingState& binding, ExpressionBinder* expressions)
      : binding_(binding), expressions_(*expressions) {}

  // Gives `value`, which has all digits of a quotient, the DECIMAL type that it has in SQL.
  static StatusOr<Expression> MakeQuotient(Expression value, const DataType& type);
  StatusOr<Expression> BindFunction(const sql::Expression& node, Scope& scope);

 private:
  StatusOr<expression::AggregatePtr> BindAggregateCall(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindAggregate(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindWindowFunction(const sql::Expression& node, Scope& scope);
  StatusOr<DataType> BindWindowCall(const sql::Expression& node, Scope& scope,
                                    plan::WindowFunction& function);
  StatusOr<plan::FrameBound> BindFrameBound(const sql::FrameBound& bound, bool is_range,
                                            const BoundWindow& window);

  BindingState& binding_;
  PlanningState& state_ = binding_.planning;
  ExpressionBinder& expressions_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_FUNCTION_BINDER_H_

#ifndef TWINLEAF_BINDER_FUNCTION_BINDER_H_
#define TWINLEAF_BINDER_FUNCTION_BINDER_H_

#include <span>

#include "binder/binding_state.h"
#include "binder/scope.h"

namespace twinleaf::binder {

class ExpressionBinder;
class VariableBinder;
class WindowBinder;

// Binds calls of scalar and aggregate functions.
class FunctionBinder {
 public:
  FunctionBinder(BindingState& state, ExpressionBinder* expressions, VariableBinder* variables,
                 WindowBinder* windows)
      : state_(state), expressions_(*expressions), variables_(*variables), windows_(*windows) {}

  StatusOr<Expression> BindFunction(const sql::Expression& node, Scope& scope);
  StatusOr<expression::AggregatePtr> BindAggregateCall(const sql::Expression& node, Scope& scope);

 private:
  StatusOr<Expression> BindAggregate(const sql::Expression& node, Scope& scope);

  BindingState& state_;
  LogicalStatement& statement_ = state_.statement;
  ExpressionBinder& expressions_;
  VariableBinder& variables_;
  WindowBinder& windows_;
};

// In JSON, only a predicate itself gives true or false, not the column, subquery or aggregate
// that returns it. `arguments` are the bound `nodes`.
void ConvertStoredPredicates(const sql::ExpressionList& nodes, std::span<Expression> arguments);

// MySQL's temporary tables, which hold the rows of a window or a sorted GROUP_CONCAT, have no BIT.
Expression ConvertBitsToInteger(const Expression& value);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_FUNCTION_BINDER_H_

#ifndef TWINLEAF_BINDER_WINDOW_BINDER_H_
#define TWINLEAF_BINDER_WINDOW_BINDER_H_

#include "binder/binding_state.h"
#include "binder/scope.h"

namespace twinleaf::binder {

class ExpressionBinder;
class FunctionBinder;

// Binds window functions with their windows and frames.
class WindowBinder {
 public:
  WindowBinder(BindingState& state, ExpressionBinder* expressions, FunctionBinder* functions)
      : state_(state), expressions_(*expressions), functions_(*functions) {}

  StatusOr<Expression> BindWindowFunction(const sql::Expression& node, Scope& scope);

 private:
  StatusOr<DataType> BindWindowCall(const sql::Expression& node, Scope& scope,
                                    plan::WindowFunction& function);
  StatusOr<plan::FrameBound> BindFrameBound(const sql::FrameBound& bound, bool is_range,
                                            const LogicalWindow& window);

  BindingState& state_;
  LogicalStatement& statement_ = state_.statement;
  ExpressionBinder& expressions_;
  FunctionBinder& functions_;
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_WINDOW_BINDER_H_

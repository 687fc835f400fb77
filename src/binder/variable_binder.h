#ifndef TWINLEAF_BINDER_VARIABLE_BINDER_H_
#define TWINLEAF_BINDER_VARIABLE_BINDER_H_

#include <map>
#include <string>
#include <string_view>

#include "binder/binding_state.h"
#include "binder/scope.h"

namespace twinleaf::binder {

class ExpressionBinder;

// Binds system variables, user variables and assignments to user variables.
class VariableBinder {
 public:
  VariableBinder(BindingState& state, ExpressionBinder* expressions)
      : state_(state), expressions_(*expressions) {}

  StatusOr<Expression> BindVariable(const sql::Expression& node, Scope& scope);
  void FoldNullVariables(expression::FunctionId function, ExpressionList& arguments);

  // Makes a variable that is NULL yield to the types of the other results of IF, COALESCE and their
  // relatives. That is valid only if the statement turns out to assign no variable.
  void EnableNullVariableFolding() { folds_null_variables_ = true; }
  bool HasInvalidFolding() const { return has_folded_variable_ && statement_.assigns_variables; }
  // Makes @`name` stand for `value`, a field of LOAD DATA.
  void SubstituteUserVariable(const std::string& name, Expression value) {
    substituted_variables_[name] = std::move(value);
  }
  // The types of the user variables that have been assigned so far.
  const std::map<std::string, DataType>& assigned_variables() const { return assigned_variables_; }

 private:
  BindingState& state_;
  LogicalStatement& statement_ = state_.statement;
  ExpressionBinder& expressions_;
  std::map<std::string, DataType> assigned_variables_;
  std::map<std::string, Expression> substituted_variables_;
  bool folds_null_variables_ = false;
  bool has_folded_variable_ = false;
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_VARIABLE_BINDER_H_

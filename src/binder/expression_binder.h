#ifndef TWINLEAF_BINDER_EXPRESSION_BINDER_H_
#define TWINLEAF_BINDER_EXPRESSION_BINDER_H_

#include <string_view>
#include <vector>

#include "binder/binding_state.h"
#include "binder/scope.h"

namespace twinleaf::binder {

class FunctionBinder;
class SubqueryBinder;
class VariableBinder;

// Binds scalar expressions and rows. It binds operators and casts itself.
class ExpressionBinder {
 public:
  ExpressionBinder(BindingState& state, VariableBinder* variables, SubqueryBinder* subqueries,
                   FunctionBinder* functions)
      : state_(state), variables_(*variables), subqueries_(*subqueries), functions_(*functions) {}

  StatusOr<Expression> BindExpression(const sql::Expression& node, Scope& scope);
  // Binds the value that a statement gives to a column of type `column`.
  StatusOr<Expression> BindColumnValue(const sql::Expression& node, const DataType& column,
                                       Scope& scope);
  // Returns `value`, which reads a column of a table, for an assignment to `column`. See
  // types/copied_number.h.
  Expression MarkColumnCopy(Expression value, const DataType& column) const;
  // Returns `value`, which is no column, for an assignment to `column`. As in MySQL, a BIT gets the
  // number of an ENUM or SET only from a column, and otherwise the bytes of its names.
  static Expression UseMemberNames(Expression value, const DataType& column);
  // Binds the condition of WHERE, ON or HAVING.
  StatusOr<Expression> BindCondition(const sql::Expression& node, Scope& scope,
                                     bool is_below_or = false);
  // Binds SQL text from the catalog.
  StatusOr<Expression> BindStoredExpression(std::string_view text, Scope& scope);
  // Binds the value of a column that a statement does not give. `row` has the table's columns.
  StatusOr<Expression> BindDefault(const catalog::Column& column, Scope& row);
  // Like BindExpression(), but leaves the types of parameter markers for the caller to derive. So
  // do BindList() and BindRow().
  StatusOr<Expression> BindOperand(const sql::Expression& node, Scope& scope);
  // Like BindExpression(), with `context` as the type of parameter markers that get no other.
  StatusOr<Expression> BindInContext(const sql::Expression& node, const ParameterType& context,
                                     Scope& scope);
  StatusOr<ExpressionList> BindList(const sql::ExpressionList& nodes, Scope& scope);
  // Returns the fields of a row or row subquery, or the only value of any other expression.
  StatusOr<ExpressionList> BindRow(const sql::Expression& node, Scope& scope);

  // Makes a NOT NULL column without a default take the zero value of its type, as IGNORE does.
  void AllowImplicitDefaults() { allows_implicit_defaults_ = true; }
  // Makes VALUES(column) read the slots from `first_slot` on.
  void SetProposedRow(const Source* target, Slot first_slot) {
    insert_target_ = target;
    first_proposed_slot_ = first_slot;
  }

 private:
  StatusOr<Expression> BindNode(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindColumnFunction(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindOperator(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindIn(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindCast(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindCall(expression::FunctionId function, const sql::Expression& node,
                                Scope& scope);
  // Returns BindRow() of each operand of a comparison or IN.
  StatusOr<std::vector<ExpressionList>> BindComparedRows(const sql::ExpressionList& nodes,
                                                         Scope& scope);

  BindingState& state_;
  LogicalStatement& statement_ = state_.statement;
  VariableBinder& variables_;
  SubqueryBinder& subqueries_;
  FunctionBinder& functions_;
  bool allows_implicit_defaults_ = !state_.context.settings.is_strict;
  const Source* insert_target_ = nullptr;
  Slot first_proposed_slot_ = 0;
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_EXPRESSION_BINDER_H_

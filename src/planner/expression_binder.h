#ifndef TWINLEAF_PLANNER_EXPRESSION_BINDER_H_
#define TWINLEAF_PLANNER_EXPRESSION_BINDER_H_

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "planner/binding_state.h"

namespace twinleaf::planner {

class QueryBinder;
class FunctionBinder;

// Binds scalar expressions, rows and subqueries.
class ExpressionBinder {
 public:
  ExpressionBinder(BindingState& binding, QueryBinder* queries, FunctionBinder* functions)
      : binding_(binding), queries_(*queries), functions_(*functions) {}

  StatusOr<Expression> BindExpression(const sql::Expression& node, Scope& scope);
  // Binds the value that a statement gives to a column of type `column`.
  StatusOr<Expression> BindColumnValue(const sql::Expression& node, const DataType& column,
                                       Scope& scope);
  // Gives the outputs of `query` the extra digits of their quotients, which slots of their types
  // would round: those that a column would get if `is_stored`, else enough for a DOUBLE. Returns
  // the previous types.
  std::vector<DataType> KeepQuotientDigits(BoundQuery& query, bool is_stored);
  // Binds the condition of WHERE, ON or HAVING.
  StatusOr<Expression> BindCondition(const sql::Expression& node, Scope& scope);
  // Binds SQL text from the catalog.
  StatusOr<Expression> BindStoredExpression(std::string_view text, Scope& scope);
  // Binds the value of a column that a statement does not give. `row` has the table's columns.
  StatusOr<Expression> BindDefault(const catalog::Column& column, Scope& row);
  // Like BindExpression(), with `context` as the type of parameter markers that get no other.
  StatusOr<Expression> BindInContext(const sql::Expression& node, const ParameterType& context,
                                     Scope& scope);
  StatusOr<Expression> BindLiteral(const sql::Expression& node);
  StatusOr<ExpressionList> BindList(const sql::ExpressionList& nodes, Scope& scope);
  // Makes a NOT NULL column without a default take the zero value of its type, as IGNORE does.
  void AllowImplicitDefaults() { allows_implicit_defaults_ = true; }
  // Makes @`name` stand for `value`, a field of LOAD DATA.
  void SubstituteUserVariable(const std::string& name, Expression value) {
    substituted_variables_[name] = std::move(value);
  }
  // Makes VALUES(column) read the slots from `first_slot` on.
  void SetProposedRow(const Source* target, Slot first_slot) {
    insert_target_ = target;
    first_proposed_slot_ = first_slot;
  }

 private:
  // Like BindExpression(), but leaves the types of parameter markers for the caller to derive. So
  // do BindList() and BindRow().
  StatusOr<Expression> BindOperand(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindNode(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindParameter(const sql::Expression& node);
  StatusOr<Expression> BindVariable(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindColumnFunction(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindOperator(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindIn(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindCast(const sql::Expression& node, Scope& scope);
  StatusOr<Expression> BindCall(std::string_view name, const sql::Expression& node, Scope& scope);
  // Returns the fields of a row or row subquery, or the only value of any other expression.
  StatusOr<ExpressionList> BindRow(const sql::Expression& node, Scope& scope);
  // Returns BindRow() of each operand of a comparison or IN.
  StatusOr<std::vector<ExpressionList>> BindComparedRows(const sql::ExpressionList& nodes,
                                                         Scope& scope);
  StatusOr<BoundSubquery> BindSubquery(const sql::Query& query, Scope& scope);
  StatusOr<Expression> BindQuantified(const sql::Expression& node, Scope& scope);
  Expression AddSubquery(BoundSubquery subquery, const DataType& type);

  BindingState& binding_;
  const PlanContext& context_ = binding_.context;
  PlanningState& state_ = binding_.planning;
  QueryBinder& queries_;
  FunctionBinder& functions_;
  // Of literals and casts. An expression from the catalog does not depend on the connection.
  Collation collation_ = context_.settings.connection_collation;
  bool parameters_fit_ = FitDerivedTypes(context_.parameter_types, context_.parameters);
  std::map<std::string, DataType> assigned_variables_;
  std::map<std::string, Expression> substituted_variables_;
  bool allows_implicit_defaults_ = !context_.settings.is_strict;
  const Source* insert_target_ = nullptr;
  Slot first_proposed_slot_ = 0;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_EXPRESSION_BINDER_H_

#ifndef TWINLEAF_BINDER_SUBQUERY_BINDER_H_
#define TWINLEAF_BINDER_SUBQUERY_BINDER_H_

#include "binder/binding_state.h"
#include "binder/scope.h"

namespace twinleaf::binder {

class ExpressionBinder;
class QueryBinder;
class SetOperationBinder;

// Binds the subqueries of expressions, and adds them to LogicalStatement::subqueries.
class SubqueryBinder {
 public:
  SubqueryBinder(BindingState& state, QueryBinder* queries, SetOperationBinder* set_operations,
                 ExpressionBinder* expressions)
      : state_(state),
        queries_(*queries),
        set_operations_(*set_operations),
        expressions_(*expressions) {}

  StatusOr<Expression> BindQuantified(const sql::Expression& node, Scope& scope);
  // A comparison can evaluate a field many times. So this moves the volatile fields of the
  // first of `rows`, and the volatile subqueries of the others, into a query of one row, which it
  // returns. Returns null if there are none.
  StatusOr<LogicalQueryPointer> ExtractVolatileFields(std::span<ExpressionList> rows);
  // Returns `value`, which reads the result of ExtractVolatileFields(), as a subquery over that.
  Expression AttachVolatileFields(LogicalQueryPointer fields, Expression value);

  // Returns an expression for each column of the scalar or row subquery `node`.
  StatusOr<ExpressionList> BindFields(const sql::Expression& node, Scope& scope);

 private:
  StatusOr<LogicalSubquery> BindSubquery(const sql::Query& query, Scope& scope);
  Expression AddSubquery(LogicalSubquery subquery, const DataType& type);

  BindingState& state_;
  LogicalStatement& statement_ = state_.statement;
  QueryBinder& queries_;
  SetOperationBinder& set_operations_;
  ExpressionBinder& expressions_;
};

// Returns the query of the volatile fields if AttachVolatileFields() made `subquery`, or else null.
const LogicalQuery* FindVolatileFields(const LogicalSubquery& subquery);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_SUBQUERY_BINDER_H_

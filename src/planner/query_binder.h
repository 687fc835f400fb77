#ifndef TWINLEAF_PLANNER_QUERY_BINDER_H_
#define TWINLEAF_PLANNER_QUERY_BINDER_H_

#include <map>
#include <span>
#include <vector>

#include "planner/binding_state.h"

namespace twinleaf::planner {

class SetOperationBinder;
class FromBinder;
class ExpressionBinder;

// Binds the clauses of a query block.
class QueryBinder {
 public:
  QueryBinder(BindingState& binding, SetOperationBinder* set_operations, FromBinder* tables,
              ExpressionBinder* expressions)
      : binding_(binding),
        set_operations_(*set_operations),
        tables_(*tables),
        expressions_(*expressions) {}

  // `outer` may be null.
  StatusOr<BoundQueryPointer> BindQuery(const sql::Query& query, Scope* outer);
  Status BindWhere(const sql::ExpressionPointer& condition, Scope& scope);
  Status BindOrderAndLimit(const std::vector<sql::OrderItem>& order, const sql::Limit& limit,
                           Scope& scope);
  void SelectAll(BoundFrom from, Scope& scope);
  // Makes the select items of `query` values of `columns`, as BindColumnValue() does.
  void SetTargetColumns(const sql::Query& query, std::span<const DataType> columns);

 private:
  // Adds a select item to `query`, whose FROM clause has the slots `own_slots`.
  void AddOutput(Expression value, ResultColumn column, const SlotSet& own_slots,
                 BoundQuery& query);
  StatusOr<BoundQueryPointer> BindQueryBlock(const sql::Query& query, Scope* outer);
  Status BindBody(const sql::Query& query, Scope& scope);
  Status BindSelect(const sql::Select& select, Scope& scope);
  Status BindSelectItem(const sql::SelectItem& item, const SlotSet& own_slots, Scope& scope);
  Status BindGroupBy(const sql::Select& select, Scope& scope);
  StatusOr<Expression> BindSortKey(const sql::Expression& node, Scope& scope, bool prefers_alias);
  Status ApplyLocking(const sql::LockingClause& locking, BoundQuery& query);

  BindingState& binding_;
  const PlanContext& context_ = binding_.context;
  PlanningState& state_ = binding_.planning;
  SetOperationBinder& set_operations_;
  FromBinder& tables_;
  ExpressionBinder& expressions_;
  std::map<const sql::Expression*, DataType> target_columns_;  // By select item.
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_QUERY_BINDER_H_

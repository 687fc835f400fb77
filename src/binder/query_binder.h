#ifndef TWINLEAF_BINDER_QUERY_BINDER_H_
#define TWINLEAF_BINDER_QUERY_BINDER_H_

#include <map>
#include <span>
#include <string>
#include <vector>

#include "binder/binding_state.h"
#include "binder/scope.h"

namespace twinleaf::binder {

class CommonTableBinder;
class ExpressionBinder;
class FromBinder;
class SetOperationBinder;

// Binds the clauses of a query block.
class QueryBinder {
 public:
  QueryBinder(BindingState& state, SetOperationBinder* set_operations, FromBinder* tables,
              CommonTableBinder* common_tables, ExpressionBinder* expressions)
      : state_(state),
        set_operations_(*set_operations),
        tables_(*tables),
        common_tables_(*common_tables),
        expressions_(*expressions) {}

  // `outer` may be null.
  StatusOr<LogicalQueryPointer> BindQuery(const sql::Query& query, Scope* outer);
  Status BindWhere(const sql::ExpressionPointer& condition, Scope& scope);
  Status BindOrderAndLimit(const std::vector<sql::OrderItem>& order, const sql::Limit& limit,
                           Scope& scope);
  void SelectAll(BoundFrom from, Scope& scope);
  // Makes the select items of `query` values of `columns`, as BindColumnValue() does.
  void SetTargetColumns(const sql::Query& query, std::span<const DataType> columns);

  // The FROM clause of the SELECT of an INSERT, which ON DUPLICATE KEY UPDATE can read. It is
  // empty for a set operation.
  const Namespace& outermost_columns() const { return outermost_columns_; }

 private:
  StatusOr<LogicalQueryPointer> BindQueryBlock(const sql::Query& query, Scope* outer);
  Status BindBody(const sql::Query& query, Scope& scope);
  Status BindSelect(const sql::Select& select, Scope& scope);
  Status BindSelectItem(const sql::SelectItem& item, const SlotSet& own_slots, Scope& scope);
  Status BindGroupBy(const sql::Select& select, Scope& scope);
  StatusOr<Expression> BindSortKey(const sql::Expression& node, Scope& scope, bool prefers_alias);

  BindingState& state_;
  LogicalStatement& statement_ = state_.statement;
  SetOperationBinder& set_operations_;
  FromBinder& tables_;
  CommonTableBinder& common_tables_;
  ExpressionBinder& expressions_;
  std::map<const sql::Expression*, DataType> target_columns_;  // By select item.
  // BindingState::block_tables of the last completed query block.
  std::multimap<std::string, sql::TableName> last_block_tables_;
  Namespace outermost_columns_;
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_QUERY_BINDER_H_

#ifndef TWINLEAF_PLANNER_FROM_BINDER_H_
#define TWINLEAF_PLANNER_FROM_BINDER_H_

#include <string>
#include <string_view>
#include <vector>

#include "planner/binding_state.h"

namespace twinleaf::planner {

class QueryBinder;
class SetOperationBinder;
class ExpressionBinder;

// Binds tables, views, common tables, derived tables and joins.
class FromBinder {
 public:
  FromBinder(BindingState& binding, QueryBinder* queries, SetOperationBinder* set_operations,
             ExpressionBinder* expressions)
      : binding_(binding),
        queries_(*queries),
        set_operations_(*set_operations),
        expressions_(*expressions) {}

  StatusOr<BoundFrom> BindFrom(const sql::TableReference& reference, Scope* outer,
                               bool is_nullable = false);
  BoundFrom BindTable(const catalog::TablePointer& table, const std::string& alias,
                      Source::Kind kind);
  StatusOr<sql::TableName> QualifyName(const sql::TableName& name) const;
  void RecordTableUse(const sql::TableName& name, TableOperation operation);
  // The tables that expression subqueries name outside derived tables, for error 1093.
  const std::vector<TableId>& subquery_tables() const { return subquery_tables_; }

 private:
  StatusOr<BoundFrom> BindNamedTable(const sql::TableReference& reference, Scope* outer,
                                     bool is_nullable);
  StatusOr<BoundFrom> BindCommonTable(CommonTables& tables, size_t index, const std::string& alias,
                                      Scope* outer, bool is_nullable);
  StatusOr<BoundFrom> BindView(const catalog::View& view, const std::string& alias,
                               bool is_nullable);
  StatusOr<BoundQueryPointer> BindDerivedQuery(const sql::Query& query, Scope* outer);
  StatusOr<BoundFrom> BindDerived(BoundQueryPointer query, const std::string& alias,
                                  const std::vector<std::string>& names, bool is_nullable);
  StatusOr<BoundFrom> BindJoin(const sql::TableReference& join, Scope* outer, bool is_nullable);

  BindingState& binding_;
  const PlanContext& context_ = binding_.context;
  PlanningState& state_ = binding_.planning;
  QueryBinder& queries_;
  SetOperationBinder& set_operations_;
  ExpressionBinder& expressions_;
  std::string_view database_ = context_.database;  // That of the view while one is bound.
  std::vector<TableId> subquery_tables_;
  int derived_depth_ = 0;
  int view_depth_ = 0;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_FROM_BINDER_H_

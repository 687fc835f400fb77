#ifndef TWINLEAF_BINDER_FROM_BINDER_H_
#define TWINLEAF_BINDER_FROM_BINDER_H_

#include <set>
#include <string>
#include <vector>

#include "binder/binding_state.h"
#include "binder/scope.h"

namespace twinleaf::binder {

class CommonTableBinder;
class ExpressionBinder;
class QueryBinder;

// Binds tables, views, derived tables and joins.
class FromBinder {
 public:
  FromBinder(BindingState& state, QueryBinder* queries, CommonTableBinder* common_tables,
             ExpressionBinder* expressions)
      : state_(state),
        queries_(*queries),
        common_tables_(*common_tables),
        expressions_(*expressions) {}

  // `lateral` adds the preceding tables of the FROM clause to `outer`, if there are any.
  StatusOr<BoundFrom> BindFrom(const sql::TableReference& reference, Scope* outer,
                               bool is_nullable = false, Scope* lateral = nullptr);
  BoundFrom BindTable(const catalog::TablePointer& table, const std::string& alias,
                      Source::Kind kind);
  // With `is_merged`, which requires CanMerge(), the result takes over the tables of `query`.
  StatusOr<BoundFrom> BindDerived(LogicalQueryPointer query, const std::string& alias,
                                  const std::vector<std::string>& names, bool is_merged);

  // The tables that expression subqueries name outside derived tables, for error 1093.
  const std::vector<TableId>& subquery_tables() const { return subquery_tables_; }
  // Those of them that have no alias.
  const std::set<TableId>& unaliased_subquery_tables() const { return unaliased_subquery_tables_; }
  struct TableRead {
    SourcePointer source;
    bool is_in_derived_table = false;  // Or in a view or common table.
  };
  // Every stored table of a FROM clause, in the order of binding.
  const std::vector<TableRead>& table_reads() const { return table_reads_; }

 private:
  StatusOr<BoundFrom> BindNamedTable(const sql::TableReference& reference, Scope* outer,
                                     bool is_nullable);
  StatusOr<BoundFrom> BindView(const catalog::View& view, const std::string& alias,
                               bool is_nullable);
  StatusOr<LogicalQueryPointer> BindDerivedQuery(const sql::Query& query, Scope* outer);
  StatusOr<BoundFrom> BindJoin(const sql::TableReference& join, Scope* outer, bool is_nullable,
                               Scope* lateral);
  // For LATERAL and JSON_TABLE().
  StatusOr<BoundFrom> BindLateral(const sql::TableReference& reference, Scope* lateral);

  BindingState& state_;
  LogicalStatement& statement_ = state_.statement;
  QueryBinder& queries_;
  CommonTableBinder& common_tables_;
  ExpressionBinder& expressions_;
  std::vector<TableId> subquery_tables_;
  std::set<TableId> unaliased_subquery_tables_;
  std::vector<TableRead> table_reads_;
};

// Returns whether the tables of `query` can be joined directly with those around it.
bool CanMerge(const LogicalQuery& query, bool is_nullable);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_FROM_BINDER_H_

#ifndef TWINLEAF_BINDER_SCOPE_H_
#define TWINLEAF_BINDER_SCOPE_H_

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "binder/logical_names.h"
#include "sql/ast_query.h"

// MySQL's rules for resolving column names.
namespace twinleaf::binder {

// Identifies a column of a FROM clause. Two columns of a merged derived table can have one value.
using ColumnId = size_t;

struct ScopeColumn {
  std::string database;
  std::string table_alias;
  std::string name;
  Expression value;
  catalog::TablePointer table;  // The stored table, if there is one.
  uint32_t position = 0;        // In `table`.
  Source* source = nullptr;     // Set only if the FROM clause names `table` directly.
  ColumnId id = 0;              // The index in Namespace::qualified.
  // It is computed by a derived table without grouping, DISTINCT, windows or LIMIT.
  bool is_inlined_expression = false;
  std::shared_ptr<const logical::ViewColumn> view_column;  // See ResultColumn.
};

// The columns of a FROM clause or of a part of it.
struct Namespace {
  void Add(ScopeColumn column);
  void Append(Namespace other);
  void MakeNullable();

  // What `*` and unqualified names see: USING has merged its columns and moved them to the front.
  std::vector<ScopeColumn> unqualified;
  std::vector<ScopeColumn> qualified;
};

// A FROM clause or a part of it.
struct BoundFrom {
  JoinGroup group;
  Namespace columns;
  std::vector<sql::TableName> aliases;
};

// How a clause sees the names of the select list.
enum class AliasRule : uint8_t {
  kHidden,
  kOnlyInSubqueries,  // The select list itself.
  kAfterColumns,      // GROUP BY, ORDER BY, and the arguments of aggregates in HAVING.
  kHaving,            // Only grouping columns and the select list are visible.
};

// The names that are visible in one query block, and the clause that is being bound.
struct Scope {
  struct Clause {
    std::string_view name = "field list";  // For error messages.
    AliasRule alias_rule = AliasRule::kHidden;
    bool allows_aggregates = false;
    bool allows_windows = false;
  };

  Scope* parent = nullptr;
  Namespace columns;
  Clause clause;
  LogicalQuery* query = nullptr;  // Null outside a SELECT.
  const sql::Select* select = nullptr;
  // The arguments of each call of GROUPING(), by the slot that stands for the call.
  std::map<Slot, ExpressionList> grouping_calls;
  std::map<Slot, Expression> column_copies;  // See rollup.h.
  // Only with GROUP BY: the select items that name one of `columns`, by their indexes, and the
  // columns that GROUP BY names.
  std::map<size_t, ColumnId> selected_columns;
  std::set<ColumnId> grouped_columns;
  // The slots of enclosing scopes that expressions in this one, or below it, read.
  SlotSet outer_slots;
  size_t column_reference_count = 0;  // How often ResolveColumn() has found a name in `columns`.
};

// Returns the column of `columns` that `reference` names, or null. An ambiguous name is an error.
StatusOr<const ScopeColumn*> FindColumn(const Namespace& columns, const sql::Expression& reference,
                                        std::string_view clause_name);

// Returns the select item that the unqualified `reference` names, or null.
StatusOr<const Output*> FindOutput(const LogicalQuery& query, const sql::Expression& reference,
                                   std::string_view clause_name);

// Searches `scope` and then its ancestors, and records the reference in the scopes between.
StatusOr<ScopeColumn> ResolveColumn(const sql::Expression& reference, Scope& scope);

// Returns all columns of the table `source`, hidden ones included, for its stored expressions.
Scope MakeRowScope(const Source& source, const SlotTable& slots);

Status MakeUnknownColumnError(const sql::Expression& reference, std::string_view clause_name);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_SCOPE_H_

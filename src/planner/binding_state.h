#ifndef TWINLEAF_PLANNER_BINDING_STATE_H_
#define TWINLEAF_PLANNER_BINDING_STATE_H_

#include <set>
#include <type_traits>
#include <utility>
#include <vector>

#include "expression/parameter_derivation.h"
#include "planner/bound_query.h"
#include "planner/plan_context.h"
#include "planner/scope.h"
#include "sql/ast_query.h"

namespace twinleaf::planner {

struct CommonTables;

// A FROM clause or a part of it.
struct BoundFrom {
  JoinGroup group;
  Namespace columns;
  std::vector<sql::TableName> aliases;
};

// The common table whose recursive part is being bound.
struct RecursiveTable {
  const sql::CommonTable* definition = nullptr;
  std::vector<ScopeColumn> columns;  // The previous row. Empty while the anchor is bound.
  int depth = 0;                     // Of the query block that may refer to it.
  int reference_count = 0;
};

// What the binders of one statement share.
struct BindingState {
  // Runs `bind` one level deeper. Views nest beyond what the parser has seen of the statement.
  template <typename Bind>
  std::invoke_result_t<Bind> Nest(int level_count, Bind bind) {
    TL_RETURN_IF_ERROR(EnterLevels(level_count));
    auto result = bind();
    nesting -= level_count;
    return result;
  }

  Status EnterLevels(int level_count);

  const PlanContext& context;
  PlanningState& planning;
  StatementPlan& result;  // Gets the table uses and the other properties of the statement.
  std::vector<ParameterType> null_parameter_types;  // Derived again if other values do not fit.
  expression::ParameterDerivation derivation{context.parameter_stage == ParameterStage::kUntyped
                                                 ? &result.parameter_types
                                                 : &null_parameter_types,
                                             context.settings.connection_collation};
  CommonTables* common_tables = nullptr;
  std::vector<RecursiveTable*> recursive_tables;
  int depth = 0;            // Of query blocks.
  int expansion_depth = 0;  // Of views and common tables, which are bound again for each use.
  int nesting = 0;
};

// Makes the tables of a WITH clause visible while it exists.
struct CommonTables {
  CommonTables(BindingState& state, const sql::WithClause& clause, Scope* outer_scope)
      : binding(state),
        parent(std::exchange(state.common_tables, this)),
        with(clause),
        outer(outer_scope) {}
  CommonTables(const CommonTables&) = delete;
  CommonTables& operator=(const CommonTables&) = delete;
  ~CommonTables() { binding.common_tables = parent; }

  BindingState& binding;
  CommonTables* parent;
  const sql::WithClause& with;
  Scope* outer;
  size_t visible_count = with.tables.size();
  std::set<size_t> used_volatile_tables;  // Indexes into `with`.
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_BINDING_STATE_H_

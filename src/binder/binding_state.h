#ifndef TWINLEAF_BINDER_BINDING_STATE_H_
#define TWINLEAF_BINDER_BINDING_STATE_H_

#include <map>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "binder/logical_names.h"
#include "binder/plan_context.h"
#include "binder/statement_properties.h"
#include "expression/coercion/parameter_derivation.h"

namespace twinleaf::binder {

// What the parts of the Binder share: where in the statement they are, and what they have found.
struct BindingState {
  // Runs `bind` one level deeper. Views nest beyond what the parser has seen of the statement.
  template <typename Bind>
  std::invoke_result_t<Bind> Nest(int level_count, Bind bind) {
    TL_RETURN_IF_ERROR(EnterLevels(level_count));
    auto result = bind();
    nesting -= level_count;
    return result;
  }

  // Returns whether the text that is being bound comes from the catalog.
  bool IsStored() const { return view_depth > 0 || stored_expression_depth > 0; }

  Status EnterLevels(int level_count);

  // Adds the current database to `name` if it has none. Fails if the user may not see the table.
  StatusOr<sql::TableName> QualifyName(const sql::TableName& name) const;
  void RecordTableUse(const sql::TableName& name, TableOperation operation,
                      std::string_view alias = {});
  void RecordDefinerUse(const sql::TableName& name, TableOperation operation);

  // Makes each execution check the literals among the `arguments` of the function `name`.
  Status AddLiteralChecks(expression::FunctionId function, const ExpressionList& arguments);

  const PlanContext& context;
  LogicalStatement& statement;
  StatementProperties& properties;
  std::string_view database = context.database;  // That of the view while one is bound.
  // Of literals and casts. An expression from the catalog does not depend on the connection.
  Collation collation = context.settings.connection_collation;
  std::vector<ParameterType> null_parameter_types =
      {};  // Derived again if other values do not fit.
  expression::ParameterDerivation derivation{context.parameter_stage == ParameterStage::kUntyped
                                                 ? &properties.parameter_types
                                                 : &null_parameter_types,
                                             collation};
  bool parameters_fit = FitDerivedTypes(context.parameter_types, context.parameters);
  ExpressionList literal_checks = {};  // See plan::Statement.
  ExpressionList relevances = {};      // The results of BindMatch().
  // By alias, the tables and views that the current query block names.
  std::multimap<std::string, sql::TableName> block_tables = {};
  bool changes_user_locks = false;
  int block_depth = 0;
  // The innermost view with SQL SECURITY DEFINER that is being bound.
  const catalog::View* view = nullptr;
  bool is_in_invoker_view = false;  // Whether the innermost of all views has SQL SECURITY INVOKER.
  int view_depth = 0;
  int stored_expression_depth = 0;
  int expansion_depth = 0;  // Of views and common tables, which are bound again for each use.
  int derived_depth = 0;    // Of views, common tables and derived tables.
  int nesting = 0;
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_BINDING_STATE_H_

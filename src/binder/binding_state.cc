#include "binder/binding_state.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "expression/coercion/literal_checks.h"

namespace twinleaf::binder {
namespace {

// Bounds the stack of the planner and of the operators.
constexpr int kMaxNesting = 300;

}  // namespace

Status BindingState::EnterLevels(int level_count) {
  nesting += level_count;
  if (nesting > kMaxNesting) {
    return MakeError(errors::kNestingTooDeep,
                     "The statement and its views are nested too deeply: the limit is {} levels",
                     kMaxNesting);
  }
  return expansion_depth > 0 ? statement.ChargeWork(1) : OkStatus();
}

StatusOr<sql::TableName> BindingState::QualifyName(const sql::TableName& name) const {
  sql::TableName result{name.database.empty() ? std::string(database) : name.database, name.name};
  if (result.database.empty())
    return MakeError(errors::kNoDatabaseSelected, "No database selected");
  if (context.visibility != nullptr && view_depth == 0) {
    TL_RETURN_IF_ERROR(context.visibility->CheckVisible(result));
  }
  return result;
}

void BindingState::RecordTableUse(const sql::TableName& name, TableOperation operation,
                                  std::string_view alias) {
  TableUse use{name.database, name.name, operation};
  std::vector<TableUse>& uses =
      view_depth == 0 ? properties.table_uses : properties.indirect_table_uses;
  auto found = std::ranges::find(uses, use);
  if (found == uses.end()) found = uses.insert(found, std::move(use));
  if (alias.empty()) alias = name.name;
  if (std::ranges::count(found->aliases, alias) == 0) found->aliases.emplace_back(alias);
  if (is_in_invoker_view) RecordDefinerUse(name, operation);
}

void BindingState::RecordDefinerUse(const sql::TableName& name, TableOperation operation) {
  DefinerUse use{view == nullptr ? "" : view->database,
                 view == nullptr ? "" : view->name,
                 {name.database, name.name, operation}};
  std::vector<DefinerUse>& uses = properties.definer_uses;
  if (std::ranges::find(uses, use) == uses.end()) uses.push_back(std::move(use));
}

Status BindingState::AddLiteralChecks(expression::FunctionId function,
                                      const ExpressionList& arguments) {
  return IsStored() ? OkStatus()
                    : expression::AddLiteralChecks(function, arguments, &literal_checks);
}

}  // namespace twinleaf::binder

#include "binder/scope.h"

#include <algorithm>
#include <iterator>

#include "base/errors.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

std::string FormatReference(const sql::Expression& reference) {
  std::string text;
  if (!reference.database.empty()) text += reference.database + ".";
  if (!reference.table.empty()) text += reference.table + ".";
  return text + reference.name;
}

Status MakeAmbiguityError(const sql::Expression& reference, std::string_view clause_name) {
  return MakeError(errors::kAmbiguousColumn, "Column '{}' in {} is ambiguous",
                   FormatReference(reference), clause_name);
}

bool MatchesReference(const ScopeColumn& column, const sql::Expression& reference) {
  // Only the names of information_schema and its tables ignore case.
  const auto matches = [&](const std::string& name, const std::string& qualifier) {
    return qualifier.empty() || name == qualifier ||
           (column.source != nullptr && column.source->kind == Source::Kind::kVirtual &&
            catalog::AreNamesEqual(name, qualifier));
  };
  return catalog::AreNamesEqual(column.name, reference.name) &&
         matches(column.table_alias, reference.table) &&
         matches(column.database, reference.database);
}

bool HasColumn(const Namespace& columns, const sql::Expression& reference) {
  return std::ranges::any_of(columns.qualified, [&](const ScopeColumn& column) {
    return MatchesReference(column, reference);
  });
}

// Returns whether HAVING reads `column`, which equals a group key, instead of a select item of the
// same name. In MySQL, GROUP BY must name that column, and an inlined expression has no name.
bool HidesAliasInHaving(const ScopeColumn& column, const Scope& scope) {
  return scope.grouped_columns.contains(column.id) && !column.is_inlined_expression;
}

// Returns the column that `reference` names among those that are one of `values`.
StatusOr<const ScopeColumn*> FindColumnAmong(const Scope& scope, const sql::Expression& reference,
                                             const ExpressionList& values) {
  const ScopeColumn* found = nullptr;
  for (const ScopeColumn& column : scope.columns.qualified) {
    const auto is_column = [&](const Expression& value) {
      return IsSameValue(value, column.value);
    };
    if (!MatchesReference(column, reference) || std::ranges::none_of(values, is_column)) continue;
    if (found != nullptr) return MakeAmbiguityError(reference, scope.clause.name);
    found = &column;
  }
  return found;
}

StatusOr<std::optional<ScopeColumn>> FindInScope(const sql::Expression& reference,
                                                 const Scope& scope, bool is_outer) {
  const AliasRule rule = scope.clause.alias_rule;
  const ScopeColumn* column = nullptr;
  if (rule == AliasRule::kHaving) {
    TL_ASSIGN_OR_RETURN(column, FindColumnAmong(scope, reference, scope.query->group_keys));
    if (column != nullptr && !is_outer && !HidesAliasInHaving(*column, scope)) {
      const StatusOr<const Output*> alias = FindOutput(*scope.query, reference, scope.clause.name);
      if (alias.ok() && *alias != nullptr) column = nullptr;
    }
  } else {
    TL_ASSIGN_OR_RETURN(column, FindColumn(scope.columns, reference, scope.clause.name));
  }
  if (column != nullptr) return *column;
  if (rule == AliasRule::kHidden || (rule == AliasRule::kOnlyInSubqueries && !is_outer)) {
    return std::nullopt;
  }
  TL_ASSIGN_OR_RETURN(const Output* output, FindOutput(*scope.query, reference, scope.clause.name));
  if (output != nullptr) return ScopeColumn{.name = reference.name, .value = output->value};
  if (rule != AliasRule::kHaving) return std::nullopt;

  ExpressionList selected;
  for (const Output& item : scope.query->outputs) selected.push_back(item.value);
  TL_ASSIGN_OR_RETURN(column, FindColumnAmong(scope, reference, selected));
  // An aggregate in a subquery of HAVING can take any column.
  if (column == nullptr && is_outer) {
    TL_ASSIGN_OR_RETURN(column, FindColumn(scope.columns, reference, scope.clause.name));
  }
  if (column != nullptr) return *column;
  return std::nullopt;
}

}  // namespace

void Namespace::Add(ScopeColumn column) {
  column.id = qualified.size();
  unqualified.push_back(column);
  qualified.push_back(std::move(column));
}

void Namespace::Append(Namespace other) {
  for (ScopeColumn& column : other.unqualified) column.id += qualified.size();
  for (ScopeColumn& column : other.qualified) column.id += qualified.size();
  std::ranges::move(other.unqualified, std::back_inserter(unqualified));
  std::ranges::move(other.qualified, std::back_inserter(qualified));
}

void Namespace::MakeNullable() {
  for (auto* list : {&unqualified, &qualified}) {
    for (ScopeColumn& column : *list) {
      const Expression& value = column.value;
      if (value->type().nullable) continue;
      column.value = expression::MakeColumn(value->index(), value->type().WithNullable(true),
                                            value->label(), value->coercibility());
    }
  }
}

StatusOr<const ScopeColumn*> FindColumn(const Namespace& columns, const sql::Expression& reference,
                                        std::string_view clause_name) {
  const ScopeColumn* found = nullptr;
  for (const ScopeColumn& column :
       reference.table.empty() ? columns.unqualified : columns.qualified) {
    if (!MatchesReference(column, reference)) continue;
    if (found != nullptr) {
      if (found->table_alias != column.table_alias ||
          catalog::AreNamesSpelledAlike(found->name, column.name)) {
        return MakeAmbiguityError(reference, clause_name);
      }
      if (!catalog::AreNamesSpelledAlike(column.name, reference.name)) continue;
    }
    found = &column;
  }
  return found;
}

StatusOr<const Output*> FindOutput(const LogicalQuery& query, const sql::Expression& reference,
                                   std::string_view clause_name) {
  const Output* found = nullptr;
  if (!reference.table.empty()) return found;
  for (const Output& output : query.outputs) {
    if (!catalog::AreNamesEqual(output.column.name, reference.name)) continue;
    // MySQL takes the first computed item of that name, and compares only columns.
    if (output.column.table_alias.empty()) return &output;
    if (found != nullptr && !IsSameValue(found->value, output.value)) {
      return MakeAmbiguityError(reference, clause_name);
    }
    found = &output;
  }
  return found;
}

StatusOr<ScopeColumn> ResolveColumn(const sql::Expression& reference, Scope& scope) {
  for (Scope* owner = &scope; owner != nullptr; owner = owner->parent) {
    TL_ASSIGN_OR_RETURN(std::optional<ScopeColumn> column,
                        FindInScope(reference, *owner, owner != &scope));
    if (!column) continue;
    if (!column->table_alias.empty() || HasColumn(owner->columns, reference))
      ++owner->column_reference_count;
    for (Scope* inner = &scope; inner != owner; inner = inner->parent) {
      CollectSlots(column->value, &inner->outer_slots);
    }
    if (owner != &scope && owner->clause.allows_aggregates)
      owner->query->subquery_inputs.push_back(column->value);
    // An assignment in the subquery does not change the alias during that run.
    if (owner != &scope && column->value->IsCall(FunctionId::kGetUserVariable)) {
      TL_ASSIGN_OR_RETURN(column->value,
                          expression::MakeCall(FunctionId::kAliasOperand, {column->value}));
    }
    return *std::move(column);
  }
  return MakeUnknownColumnError(reference, scope.clause.name);
}

Status MakeUnknownColumnError(const sql::Expression& reference, std::string_view clause_name) {
  return MakeError(errors::kUnknownColumn, "Unknown column '{}' in '{}'",
                   FormatReference(reference), clause_name);
}

Scope MakeRowScope(const Source& source, const SlotTable& slots) {
  Scope scope;
  const catalog::Table& table = *source.table;
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    scope.columns.Add({table.database, source.alias, table.columns[position].name,
                       slots.MakeReference(source.first_slot + position), source.table, position});
  }
  return scope;
}

}  // namespace twinleaf::binder

#include "binder/from_binder.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "binder/common_table_binder.h"
#include "binder/enum_extrema.h"
#include "binder/expression_binder.h"
#include "binder/json_table_binder.h"
#include "binder/operators.h"
#include "binder/query_binder.h"
#include "binder/quotient_digits.h"
#include "binder/rounded_comparison.h"
#include "sql/parser.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

// A merged expression is copied to each of its uses.
constexpr int kMaxMergedDepth = 3;

Status ApplyIndexHints(const std::vector<sql::IndexHint>& hints, Source& source) {
  const catalog::Table& table = *source.table;
  std::set<uint32_t> listed;
  std::set<uint32_t> ignored;
  bool has_list = false;
  source.has_index_hints = !hints.empty();
  for (const sql::IndexHint& hint : hints) {
    const bool is_ignore = hint.kind == sql::IndexHint::Kind::kIgnore;
    has_list |= !is_ignore;
    source.has_forced_index |= hint.kind == sql::IndexHint::Kind::kForce;
    for (const std::string& name : hint.indexes) {
      const catalog::Index* index = table.FindIndex(name);
      if (index == nullptr || index->is_invisible) {
        return MakeError(errors::kUnknownIndex, "Key '{}' doesn't exist in table '{}'", name,
                         source.alias);
      }
      (is_ignore ? ignored : listed).insert(index - table.indexes.data());
    }
  }
  std::erase_if(source.usable_indexes, [&](uint32_t index) {
    return ignored.contains(index) || (has_list && !listed.contains(index));
  });
  return OkStatus();
}

std::vector<std::string> FindCommonNames(const Namespace& left, const Namespace& right) {
  std::vector<std::string> names;
  for (const ScopeColumn& column : left.unqualified) {
    if (std::ranges::any_of(right.unqualified, [&](const ScopeColumn& other) {
          return catalog::AreNamesEqual(column.name, other.name);
        })) {
      names.push_back(column.name);
    }
  }
  return names;
}

// Binds USING (`names`): removes those columns from `second` and moves them to the front of
// `first`.
StatusOr<ExpressionList> MergeColumns(const std::vector<std::string>& names, Namespace& first,
                                      Namespace& second) {
  ExpressionList conditions;
  for (const std::string& name : names) {
    const sql::Expression reference{.name = name};
    std::vector<const ScopeColumn*> columns;
    for (const Namespace* side : {&first, &second}) {
      TL_ASSIGN_OR_RETURN(const ScopeColumn* column, FindColumn(*side, reference, "from clause"));
      if (column == nullptr) return MakeUnknownColumnError(reference, "from clause");
      columns.push_back(column);
    }
    ExpressionList operands = {columns[0]->value, columns[1]->value};
    TL_RETURN_IF_ERROR(RoundComparedColumns(*columns[0], *columns[1], operands));
    TL_ASSIGN_OR_RETURN(conditions.emplace_back(),
                        MakeEquality(FunctionId::kEqual, std::move(operands)));
  }
  const auto is_merged = [&](const ScopeColumn& column) {
    return std::ranges::any_of(
        names, [&](const std::string& name) { return catalog::AreNamesEqual(name, column.name); });
  };
  std::ranges::stable_partition(first.unqualified, is_merged);
  std::erase_if(second.unqualified, is_merged);
  return conditions;
}

Status MergeAliases(BoundFrom& left, BoundFrom& right) {
  for (sql::TableName& alias : right.aliases) {
    if (std::ranges::any_of(left.aliases, [&](const sql::TableName& other) {
          return other.name == alias.name && (other.database == alias.database ||
                                              other.database.empty() || alias.database.empty());
        })) {
      return MakeError(errors::kDuplicateAlias, "Not unique table/alias: '{}'", alias.name);
    }
    left.aliases.push_back(std::move(alias));
  }
  if (left.group.sources.size() + right.group.sources.size() > sql::kMaxJoinedTables) {
    return MakeError(errors::kTooManyTables, "Too many tables; a join can use only {} tables",
                     sql::kMaxJoinedTables);
  }
  return OkStatus();
}

}  // namespace

StatusOr<BoundFrom> FromBinder::BindFrom(const sql::TableReference& reference, Scope* outer,
                                         bool is_nullable, Scope* lateral) {
  if (lateral == nullptr) lateral = outer;
  switch (reference.kind) {
    case sql::TableReference::Kind::kTable:
      return BindNamedTable(reference, outer, is_nullable);
    case sql::TableReference::Kind::kJoin:
      return state_.Nest(1, [&] { return BindJoin(reference, outer, is_nullable, lateral); });
    case sql::TableReference::Kind::kJsonTable:
      return BindLateral(reference, lateral);
    case sql::TableReference::Kind::kDerived:
      break;
  }
  if (reference.is_lateral) return BindLateral(reference, lateral);
  TL_ASSIGN_OR_RETURN(LogicalQueryPointer query, BindDerivedQuery(*reference.query, outer));
  return BindDerived(query, reference.alias, reference.columns, CanMerge(*query, is_nullable));
}

StatusOr<BoundFrom> FromBinder::BindLateral(const sql::TableReference& reference, Scope* lateral) {
  Scope boundary{.parent = lateral, .clause = {"a table function argument"}};
  BoundFrom from;
  if (reference.kind == sql::TableReference::Kind::kJsonTable) {
    TL_ASSIGN_OR_RETURN(Expression document,
                        expressions_.BindExpression(*reference.document, boundary));
    TL_ASSIGN_OR_RETURN(
        from, BindJsonTable(reference, std::move(document), state_.collation, statement_.slots));
  } else {
    TL_ASSIGN_OR_RETURN(LogicalQueryPointer query, BindDerivedQuery(*reference.query, &boundary));
    TL_ASSIGN_OR_RETURN(from, BindDerived(std::move(query), reference.alias, reference.columns,
                                          /*is_merged=*/false));
  }
  Source& source = *from.group.sources[0];
  source.earlier_slots = source.lateral_slots = boundary.outer_slots;
  return from;
}

BoundFrom FromBinder::BindTable(const catalog::TablePointer& table, const std::string& alias,
                                Source::Kind kind) {
  auto source = std::make_shared<Source>();
  source->kind = kind;
  source->alias = alias;
  source->table = table;
  if (kind == Source::Kind::kTable) state_.properties.source_table_ids.push_back(table->id);
  source->first_slot = statement_.slots.size();
  BoundFrom from{.group = {.sources = {source}}, .aliases = {{table->database, alias}}};
  for (uint32_t position = 0; position < table->columns.size(); ++position) {
    const catalog::Column& column = table->columns[position];
    const Slot slot = statement_.slots.Add(column.type, alias + "." + column.name);
    source->slots.insert(slot);
    if (column.is_hidden) continue;
    from.columns.Add({table->database, alias, column.name, statement_.slots.MakeReference(slot),
                      table, position, source.get()});
  }
  for (uint32_t index = 0; index < table->indexes.size(); ++index) {
    if (table->indexes[index].IsSearchable()) source->usable_indexes.push_back(index);
  }
  return from;
}

StatusOr<BoundFrom> FromBinder::BindDerived(LogicalQueryPointer query, const std::string& alias,
                                            const std::vector<std::string>& names, bool is_merged) {
  if (!names.empty() && names.size() != query->outputs.size()) {
    return MakeError(errors::kColumnListMismatch,
                     "In definition of view, derived table or common table expression, SELECT list "
                     "and column names list have different column counts");
  }
  // MySQL merges more tables than CanMerge() allows, which has an effect on digits and names.
  const bool is_inlined =
      !IsMaterialized(*query) && !query->is_volatile && !query->from.sources.empty();
  RestoreExtremumMembers(*query, statement_.slots);
  std::vector<DataType> declared_types;
  if (is_inlined && !is_merged) {
    declared_types = KeepQuotientDigits(*query, /*is_stored=*/false, statement_.slots);
  }
  BoundFrom from{.aliases = {{"", alias}}};
  for (size_t i = 0; i < query->outputs.size(); ++i) {
    const Output& output = query->outputs[i];
    const std::string& name = names.empty() ? output.column.name : names[i];
    if (std::ranges::any_of(from.columns.qualified, [&](const ScopeColumn& column) {
          return catalog::AreNamesSpelledAlike(column.name, name);
        })) {
      return MakeError(errors::kDuplicateColumnName, "Duplicate column name '{}'", name);
    }
    DataType type = output.column.type;
    const bool is_quotient = !declared_types.empty() && declared_types[i] != type;
    type.nullable |= is_quotient;  // Namespace::MakeNullable() changes only columns.

    // A stored predicate is an integer, also in JSON.
    if (type.WithNullable(true) == DataType::Boolean()) type.length = 0;
    Expression value = is_merged ? output.value
                                 : expression::MakeColumn(output.slot, std::move(type),
                                                          statement_.slots.GetName(output.slot),
                                                          output.value->coercibility());
    if (is_quotient) {
      TL_ASSIGN_OR_RETURN(value, MakeQuotient(std::move(value), declared_types[i]));
    }
    ScopeColumn column{
        "", alias, name, std::move(value), output.column.table, output.column.position};
    column.view_column = output.column.view_column;
    column.is_inlined_expression = is_inlined && !IsColumn(output.value);
    from.columns.Add(std::move(column));
  }
  if (is_merged) {
    from.group = std::move(query->from);
    for (const SourcePointer& source : from.group.sources) {
      source->is_merged = true;
      source->merged_alias = alias;
    }
  } else {
    from.group.sources.push_back(MakeDerivedSource(std::move(query)));
    from.group.sources[0]->alias = alias;
  }
  return from;
}

StatusOr<BoundFrom> FromBinder::BindNamedTable(const sql::TableReference& reference, Scope* outer,
                                               bool is_nullable) {
  const std::string& alias = reference.alias.empty() ? reference.table.name : reference.alias;
  if (const auto definition = common_tables_.FindDefinition(reference.table))
    return common_tables_.BindReference(*definition, alias, outer, is_nullable);
  TL_ASSIGN_OR_RETURN(const sql::TableName name, state_.QualifyName(reference.table));
  if (catalog::TablePointer table = state_.context.catalog->FindTable(name.database, name.name)) {
    if (table->is_temporary && state_.view_depth > 0)
      return MakeUnsupportedError("a view whose table is hidden by a temporary table");
    TL_RETURN_IF_ERROR(statement_.ChargeWork(1 + table->columns.size() / 4));
    state_.RecordTableUse(name, TableOperation::kSelect, alias);
    state_.block_tables.emplace(alias, name);
    if (state_.block_depth > 0 && state_.derived_depth == 0) {
      subquery_tables_.push_back(table->id);
      if (alias == name.name) unaliased_subquery_tables_.insert(table->id);
    }
    BoundFrom from = BindTable(table, alias, Source::Kind::kTable);
    table_reads_.push_back({from.group.sources[0], state_.derived_depth > 0});
    TL_RETURN_IF_ERROR(ApplyIndexHints(reference.index_hints, *from.group.sources[0]));
    return from;
  }
  if (const catalog::View* view = state_.context.catalog->FindView(name.database, name.name)) {
    state_.RecordTableUse(name, TableOperation::kSelect, alias);
    state_.block_tables.emplace(alias, name);
    return BindView(*view, alias, is_nullable);
  }
  if (state_.context.find_virtual_table != nullptr) {
    if (catalog::TablePointer table = state_.context.find_virtual_table(name.database, name.name)) {
      if (table->database == "mysql") state_.RecordDefinerUse(name, TableOperation::kSelect);
      return BindTable(table, alias, Source::Kind::kVirtual);
    }
  }
  return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", name.database, name.name);
}

StatusOr<BoundFrom> FromBinder::BindView(const catalog::View& view, const std::string& alias,
                                         bool is_nullable) {
  TL_RETURN_IF_ERROR(statement_.ChargeWork(view.query.size() / 64));
  TL_ASSIGN_OR_RETURN(const sql::QueryPointer definition, sql::ParseQuery(view.query));
  const CommonTableBinder::WithScope empty_scope(common_tables_);
  const std::string_view database = std::exchange(state_.database, view.default_database);
  const Collation collation =
      std::exchange(state_.collation, view.collation.value_or(state_.collation));
  const catalog::View* outer_view =
      std::exchange(state_.view, view.is_invoker ? state_.view : &view);
  const bool was_in_invoker_view = std::exchange(state_.is_in_invoker_view, view.is_invoker);
  ++state_.view_depth;
  ++state_.expansion_depth;
  StatusOr<LogicalQueryPointer> query = BindDerivedQuery(*definition, nullptr);
  --state_.expansion_depth;
  --state_.view_depth;
  state_.view = outer_view;
  state_.is_in_invoker_view = was_in_invoker_view;
  state_.collation = collation;
  state_.database = database;

  if (HasErrorCode(query.status(), errors::kUnknownTable) ||
      HasErrorCode(query.status(), errors::kUnknownColumn) ||
      HasErrorCode(query.status(), errors::kInvalidView)) {
    // The name of an inner view is a part of the outer definition.
    const TableVisibility* visibility = state_.context.visibility;
    if (visibility != nullptr && !visibility->CheckVisible({view.database, view.name}).ok()) {
      return MakeError(errors::kInvalidView, "one of its views is invalid");
    }
    return MakeError(errors::kInvalidView,
                     "View '{}.{}' references invalid table(s) or column(s) or function(s) or "
                     "definer/invoker of view lack rights to use them",
                     view.database, view.name);
  }
  TL_RETURN_IF_ERROR(query.status());
  TL_ASSIGN_OR_RETURN(BoundFrom from, BindDerived(*query, alias, view.column_names,
                                                  CanMerge(**query, is_nullable)));
  for (const SourcePointer& source : from.group.sources) {
    source->is_merged = false;
    source->is_view = true;
  }
  for (auto* columns : {&from.columns.qualified, &from.columns.unqualified}) {
    for (ScopeColumn& column : *columns) {
      column.database = view.database;
      column.view_column = std::make_shared<logical::ViewColumn>(
          logical::ViewColumn{view.database, view.name, column.name});
    }
  }
  from.aliases[0].database = view.database;
  return from;
}

StatusOr<LogicalQueryPointer> FromBinder::BindDerivedQuery(const sql::Query& query, Scope* outer) {
  ++state_.derived_depth;
  StatusOr<LogicalQueryPointer> bound = queries_.BindQuery(query, outer);
  --state_.derived_depth;
  return bound;
}

StatusOr<BoundFrom> FromBinder::BindJoin(const sql::TableReference& join, Scope* outer,
                                         bool is_nullable, Scope* lateral) {
  const bool is_left = join.join_kind == sql::JoinKind::kLeft;
  const bool is_right = join.join_kind == sql::JoinKind::kRight;
  TL_ASSIGN_OR_RETURN(BoundFrom left,
                      BindFrom(*join.left, outer, is_nullable || is_right, lateral));
  Scope left_scope{.parent = lateral, .columns = std::move(left.columns)};
  TL_ASSIGN_OR_RETURN(BoundFrom right, BindFrom(*join.right, outer, is_nullable || is_left,
                                                is_right ? lateral : &left_scope));
  left.columns = std::move(left_scope.columns);
  TL_RETURN_IF_ERROR(MergeAliases(left, right));
  BoundFrom& preserved = is_right ? right : left;
  BoundFrom& other = is_right ? left : right;
  if (is_left || is_right) other.columns.MakeNullable();

  Scope scope{.parent = outer, .clause = {"on clause"}};
  ExpressionList conditions;
  const bool merges_columns = join.is_natural || !join.columns.empty();
  if (merges_columns) {
    TL_ASSIGN_OR_RETURN(
        conditions,
        MergeColumns(join.is_natural ? FindCommonNames(left.columns, right.columns) : join.columns,
                     preserved.columns, other.columns));
  }
  scope.columns = std::move(merges_columns ? preserved.columns : left.columns);
  scope.columns.Append(std::move(merges_columns ? other.columns : right.columns));
  if (join.condition != nullptr) {
    TL_ASSIGN_OR_RETURN(const Expression condition,
                        expressions_.BindCondition(*join.condition, scope));
    conditions = expression::SplitConjunction(condition);
  }
  if (join.is_straight) {
    for (const SourcePointer& source : right.group.sources) {
      AddAll(left.group.GetSlots(), &source->earlier_slots);
    }
  }
  other.group.Append({.conditions = std::move(conditions)});
  if (is_left || is_right) {
    auto source = std::make_shared<Source>();
    source->kind = Source::Kind::kOuterJoin;
    source->slots = other.group.GetSlots();
    for (const SourcePointer& inner : other.group.sources) {
      AddAll(Subtract(inner->lateral_slots, source->slots), &source->lateral_slots);
    }
    source->group = std::move(other.group);
    other.group = {.sources = {std::move(source)}};
  }
  preserved.group.Append(std::move(other.group));
  return BoundFrom{std::move(preserved.group), std::move(scope.columns), std::move(left.aliases)};
}

bool CanMerge(const LogicalQuery& query, bool is_nullable) {
  if (IsMaterialized(query) || !query.order.empty()) return false;
  return std::ranges::all_of(query.outputs, [&](const Output& output) {
    if (IsColumn(output.value) && output.value->index() == output.slot) return true;
    // A computed value would not become NULL in an outer join.
    return !is_nullable &&
           !output.value->HasAny(expression::kVolatile | expression::kUsesSubqueries) &&
           output.value->depth() <= kMaxMergedDepth;
  });
}

}  // namespace twinleaf::binder

// Binds tables, views, common tables, derived tables and joins.

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.h"
#include "planner/binder/binder.h"
#include "sql/parser.h"

namespace twinleaf::planner {
namespace {

// A merged expression is copied to each of its uses.
constexpr int kMaxMergedDepth = 3;

Status ApplyIndexHints(const std::vector<sql::IndexHint>& hints, Source& source) {
  const catalog::Table& table = *source.table;
  std::set<uint32_t> listed;
  std::set<uint32_t> ignored;
  bool has_list = false;
  for (const sql::IndexHint& hint : hints) {
    const bool is_ignore = hint.kind == sql::IndexHint::Kind::kIgnore;
    has_list |= !is_ignore;
    for (const std::string& name : hint.indexes) {
      const catalog::Index* index = table.FindIndex(name);
      if (index == nullptr) {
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

// Returns whether the tables of `query` can be joined directly with those around it.
bool CanMerge(const BoundQuery& query, bool is_nullable) {
  if (IsMaterialized(query) || !query.order.empty()) return false;
  return std::ranges::all_of(query.outputs, [&](const Output& output) {
    if (IsColumn(output.value) && output.value->index() == output.slot) return true;
    // A computed value would not become NULL in an outer join.
    return !is_nullable &&
           !output.value->HasAny(expression::kVolatile | expression::kUsesSubqueries) &&
           output.value->depth() <= kMaxMergedDepth;
  });
}

// Returns a query with the rows of the only run of `shared`, which has a limit, in new slots.
BoundQueryPointer ReadSharedRows(const BoundQueryPointer& shared, SlotTable& slots) {
  auto query = std::make_shared<BoundQuery>();
  query->from.sources.emplace_back(MakeDerivedSource(shared))->is_read_once = true;
  query->limit = {shared->limit->count};  // It keeps the query from being merged.
  for (const Output& output : shared->outputs) {
    query->outputs.push_back({MakeOutputReference(output),
                              slots.Add(output.column.type, output.column.name), output.column});
  }
  return query;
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
    ExpressionList operands;
    for (const Namespace* side : {&first, &second}) {
      TL_ASSIGN_OR_RETURN(const ScopeColumn* column, FindColumn(*side, reference, "from clause"));
      if (column == nullptr) return MakeUnknownColumnError(reference, "from clause");
      operands.push_back(column->value);
    }
    TL_ASSIGN_OR_RETURN(conditions.emplace_back(), expression::MakeCall("=", std::move(operands)));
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

Binder::CommonTables::CommonTables(Binder& binder, const sql::WithClause& with, Scope* outer)
    : binder_(binder),
      parent_(std::exchange(binder.common_tables_, this)),
      with_(with),
      outer_(outer),
      visible_count_(with.tables.size()) {}

StatusOr<sql::TableName> Binder::QualifyName(const sql::TableName& name) const {
  sql::TableName result{name.database.empty() ? std::string(database_) : name.database, name.name};
  if (result.database.empty())
    return MakeError(errors::kNoDatabaseSelected, "No database selected");
  if (context_.visibility != nullptr && view_depth_ == 0) {
    TL_RETURN_IF_ERROR(context_.visibility->CheckVisible(result));
  }
  return result;
}

void Binder::RecordTableUse(const sql::TableName& name, TableOperation operation) {
  TableUse use{name.database, name.name, operation};
  std::vector<TableUse>& uses = view_depth_ == 0 ? result_.table_uses : result_.indirect_table_uses;
  if (std::ranges::find(uses, use) == uses.end()) uses.push_back(std::move(use));
}

StatusOr<BoundFrom> Binder::BindFrom(const sql::TableReference& reference, Scope* outer,
                                     bool is_nullable) {
  switch (reference.kind) {
    case sql::TableReference::Kind::kTable:
      return BindNamedTable(reference, outer, is_nullable);
    case sql::TableReference::Kind::kJoin:
      return Nest(1, [&] { return BindJoin(reference, outer, is_nullable); });
    case sql::TableReference::Kind::kDerived:
      break;
  }
  TL_ASSIGN_OR_RETURN(BoundQueryPointer query, BindDerivedQuery(*reference.query, outer));
  return BindDerived(std::move(query), reference.alias, reference.columns, is_nullable);
}

BoundFrom Binder::BindTable(const catalog::TablePointer& table, const std::string& alias,
                            Source::Kind kind) {
  auto source = std::make_shared<Source>();
  source->kind = kind;
  source->alias = alias;
  source->table = table;
  if (kind == Source::Kind::kTable) result_.source_table_ids.push_back(table->id);
  source->first_slot = state_.slots.size();
  BoundFrom from{.group = {.sources = {source}}, .aliases = {{table->database, alias}}};
  for (uint32_t position = 0; position < table->columns.size(); ++position) {
    const catalog::Column& column = table->columns[position];
    const Slot slot = state_.slots.Add(column.type, alias + "." + column.name);
    source->slots.insert(slot);
    if (column.is_hidden) continue;
    from.columns.Add({table->database, alias, column.name, state_.slots.MakeReference(slot), table,
                      position, source.get()});
  }
  for (uint32_t index = 0; index < table->indexes.size(); ++index) {
    if (table->indexes[index].state == catalog::SchemaState::kPublic) {
      source->usable_indexes.push_back(index);
    }
  }
  return from;
}

StatusOr<BoundFrom> Binder::BindNamedTable(const sql::TableReference& reference, Scope* outer,
                                           bool is_nullable) {
  const std::string& alias = reference.alias.empty() ? reference.table.name : reference.alias;
  for (CommonTables* tables = reference.table.database.empty() ? common_tables_ : nullptr;
       tables != nullptr; tables = tables->parent_) {
    for (size_t i = 0; i < tables->visible_count_; ++i) {
      if (tables->with_.tables[i].name == reference.table.name) {
        return BindCommonTable(*tables, i, alias, outer, is_nullable);
      }
    }
  }
  TL_ASSIGN_OR_RETURN(const sql::TableName name, QualifyName(reference.table));
  if (catalog::TablePointer table = context_.catalog->FindTable(name.database, name.name)) {
    TL_RETURN_IF_ERROR(state_.ChargeWork(1 + table->columns.size() / 4));
    RecordTableUse(name, TableOperation::kSelect);
    block_tables_.emplace(alias, name);
    if (depth_ > 0 && derived_depth_ == 0) {
      subquery_tables_.push_back(table->id);
      if (alias == name.name) unaliased_subquery_tables_.insert(table->id);
    }
    BoundFrom from = BindTable(table, alias, Source::Kind::kTable);
    table_reads_.push_back({from.group.sources[0], derived_depth_ > 0});
    TL_RETURN_IF_ERROR(ApplyIndexHints(reference.index_hints, *from.group.sources[0]));
    return from;
  }
  if (const catalog::View* view = context_.catalog->FindView(name.database, name.name)) {
    RecordTableUse(name, TableOperation::kSelect);
    block_tables_.emplace(alias, name);
    return BindView(*view, alias, is_nullable);
  }
  if (context_.find_virtual_table != nullptr) {
    if (catalog::TablePointer table = context_.find_virtual_table(name.database, name.name)) {
      return BindTable(table, alias, Source::Kind::kVirtual);
    }
  }
  return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", name.database, name.name);
}

StatusOr<BoundFrom> Binder::BindCommonTable(CommonTables& tables, size_t index,
                                            const std::string& alias, Scope* outer,
                                            bool is_nullable) {
  const sql::CommonTable& table = tables.with_.tables[index];
  for (RecursiveTable* recursive : recursive_tables_) {
    if (recursive->definition != &table) continue;
    if (recursive->columns.empty()) {
      return MakeError(std::holds_alternative<sql::SetOperation>(table.query->body)
                           ? errors::kRecursionWithoutAnchor
                           : errors::kRecursionWithoutUnion,
                       "Recursive Common Table Expression '{}' should be a UNION that starts with "
                       "a non-recursive query block",
                       table.name);
    }
    if (is_nullable || depth_ != recursive->depth || ++recursive->reference_count > 1) {
      return MakeError(errors::kInvalidRecursiveReference,
                       "In recursive query block of Recursive Common Table Expression '{}', the "
                       "recursive table must be referenced only once, and neither in a subquery "
                       "nor on the nullable side of an outer join",
                       table.name);
    }
    BoundFrom from{.aliases = {{"", alias}}};
    for (ScopeColumn column : recursive->columns) {
      column.table_alias = alias;
      from.columns.Add(std::move(column));
    }
    return from;
  }

  // The definition sees the names that were visible where it was written.
  CommonTables* const current_tables = std::exchange(common_tables_, &tables);
  const size_t visible_count =
      std::exchange(tables.visible_count_, index + (tables.with_.is_recursive ? 1 : 0));
  Scope boundary{.parent = tables.outer_};
  const size_t volatile_call_count = state_.volatile_call_count;
  ++derived_depth_;
  ++expansion_depth_;
  TL_ASSIGN_OR_RETURN(BoundQueryPointer query, tables.with_.is_recursive
                                                   ? BindRecursion(table, &boundary)
                                                   : BindQuery(*table.query, &boundary));
  --expansion_depth_;
  --derived_depth_;
  // Each reference evaluates the table again.
  if (state_.volatile_call_count != volatile_call_count &&
      !tables.used_volatile_tables_.insert(index).second) {
    return MakeUnsupportedError(
        "several references to a common table with RAND(), UUID() or another volatile function");
  }
  BoundQueryPointer& first_use = tables.first_uses_[index];
  if (first_use == nullptr) {
    // BindDerived() empties a query that it merges.
    first_use = IsMaterialized(*query) ? query : std::make_shared<BoundQuery>(*query);
  } else {
    BreakWindowTies(*first_use);
    BreakWindowTies(*query);
  }
  // A second run could skip other rows.
  if (table.query->locking.wait == sql::LockingClause::Wait::kSkipLocked && query->limit &&
      boundary.outer_slots.empty()) {
    query = ReadSharedRows(first_use, state_.slots);
  }
  tables.visible_count_ = visible_count;
  common_tables_ = current_tables;
  for (Scope* inner = outer; inner != nullptr && inner != tables.outer_; inner = inner->parent) {
    AddAll(boundary.outer_slots, &inner->outer_slots);
  }
  return BindDerived(std::move(query), alias, table.columns, is_nullable);
}

StatusOr<BoundFrom> Binder::BindView(const catalog::View& view, const std::string& alias,
                                     bool is_nullable) {
  TL_RETURN_IF_ERROR(state_.ChargeWork(view.query.size() / 64));
  TL_ASSIGN_OR_RETURN(const sql::QueryPointer definition, sql::ParseQuery(view.query));
  CommonTables* const tables = std::exchange(common_tables_, nullptr);
  const std::string_view database = std::exchange(database_, view.default_database);
  const Collation collation = std::exchange(collation_, view.collation);
  ++view_depth_;
  ++expansion_depth_;
  StatusOr<BoundQueryPointer> query = BindDerivedQuery(*definition, nullptr);
  --expansion_depth_;
  --view_depth_;
  collation_ = collation;
  database_ = database;
  common_tables_ = tables;
  if (HasErrorCode(query.status(), errors::kUnknownTable) ||
      HasErrorCode(query.status(), errors::kUnknownColumn)) {
    return MakeError(errors::kInvalidView,
                     "View '{}.{}' references invalid table(s) or column(s): {}", view.database,
                     view.name, GetMessage(query.status()));
  }
  TL_RETURN_IF_ERROR(query.status());
  TL_ASSIGN_OR_RETURN(BoundFrom from,
                      BindDerived(*std::move(query), alias, view.column_names, is_nullable));
  for (const SourcePointer& source : from.group.sources) source->is_merged = false;
  for (ScopeColumn& column : from.columns.qualified) column.database = view.database;
  for (ScopeColumn& column : from.columns.unqualified) column.database = view.database;
  from.aliases[0].database = view.database;
  return from;
}

StatusOr<BoundQueryPointer> Binder::BindDerivedQuery(const sql::Query& query, Scope* outer) {
  ++derived_depth_;
  StatusOr<BoundQueryPointer> bound = BindQuery(query, outer);
  --derived_depth_;
  return bound;
}

StatusOr<BoundFrom> Binder::BindDerived(BoundQueryPointer query, const std::string& alias,
                                        const std::vector<std::string>& names, bool is_nullable) {
  if (!names.empty() && names.size() != query->outputs.size()) {
    return MakeError(errors::kColumnListMismatch,
                     "In definition of view, derived table or common table expression, SELECT list "
                     "and column names list have different column counts");
  }
  const bool is_merged = CanMerge(*query, is_nullable);
  std::vector<DataType> declared_types;
  if (!is_merged && !IsMaterialized(*query) && !query->is_volatile &&
      !query->from.sources.empty()) {
    declared_types = KeepQuotientDigits(*query, /*is_stored=*/false);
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
                                                          state_.slots.GetName(output.slot),
                                                          output.value->coercibility());
    // HAVING and ROLLUP distinguish two columns with one slot by the addresses of their nodes.
    if (is_merged && IsColumn(value)) {
      value = expression::MakeColumn(value->index(), value->type(), value->label(),
                                     value->coercibility());
    }
    if (is_quotient) {
      TL_ASSIGN_OR_RETURN(value, MakeQuotient(std::move(value), declared_types[i]));
    }
    from.columns.Add(
        {"", alias, name, std::move(value), output.column.table, output.column.position});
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

StatusOr<BoundFrom> Binder::BindJoin(const sql::TableReference& join, Scope* outer,
                                     bool is_nullable) {
  const bool is_left = join.join_kind == sql::JoinKind::kLeft;
  const bool is_right = join.join_kind == sql::JoinKind::kRight;
  TL_ASSIGN_OR_RETURN(BoundFrom left, BindFrom(*join.left, outer, is_nullable || is_right));
  TL_ASSIGN_OR_RETURN(BoundFrom right, BindFrom(*join.right, outer, is_nullable || is_left));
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
    TL_ASSIGN_OR_RETURN(const Expression condition, BindCondition(*join.condition, scope));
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
    source->group = std::move(other.group);
    other.group = {.sources = {std::move(source)}};
  }
  preserved.group.Append(std::move(other.group));
  return BoundFrom{std::move(preserved.group), std::move(scope.columns), std::move(left.aliases)};
}

}  // namespace twinleaf::planner

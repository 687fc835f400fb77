// Plans INSERT, REPLACE and LOAD DATA.

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/errors.h"
#include "binder/quotient_digits.h"
#include "planner/implicit_order.h"
#include "planner/statement_planner.h"
#include "planner/writes/upsert_reads.h"
#include "types/latin1.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;

using TargetRead = plan::Insert::TargetRead;

bool IsDefault(const sql::Expression& node) {
  return node.kind == sql::Expression::Kind::kDefault && node.arguments.empty();
}

StatusOr<uint32_t> FindTargetColumn(const catalog::Table& table, const std::string& name) {
  if (const std::optional<uint32_t> position = table.FindColumn(name)) return *position;
  return binder::MakeUnknownColumnError({.name = name}, "field list");
}

// Returns the positions of the columns `names`, or of all visible columns if there are none.
StatusOr<std::vector<uint32_t>> FindTargetColumns(const catalog::Table& table,
                                                  const std::vector<std::string>& names) {
  std::vector<uint32_t> positions;
  for (const std::string& name : names) {
    TL_ASSIGN_OR_RETURN(const uint32_t position, FindTargetColumn(table, name));
    if (std::ranges::find(positions, position) != positions.end()) {
      return MakeError(errors::kColumnSpecifiedTwice, "Column '{}' specified twice", name);
    }
    positions.push_back(position);
  }
  for (uint32_t position = 0; names.empty() && position < table.columns.size(); ++position) {
    if (!table.columns[position].is_hidden) positions.push_back(position);
  }
  return positions;
}

Status MakeValueCountError(size_t row_number) {
  return MakeError(errors::kValueCountMismatch, "Column count doesn't match value count at row {}",
                   row_number);
}

// Adds the columns of the FROM clause of `query` that those of `target` do not hide. After
// grouping, only the selected ones remain.
void AddSourceColumns(const LogicalQuery& query, const binder::Namespace& from_columns,
                      const catalog::Table& target, binder::Namespace& columns) {
  const auto add_column = [&](binder::ScopeColumn column, std::vector<binder::ScopeColumn>& list) {
    if (query.is_grouped) {
      const auto output = std::ranges::find_if(
          query.outputs, [&](const Output& item) { return IsSameValue(item.value, column.value); });
      if (output == query.outputs.end()) return;
    }
    list.push_back(std::move(column));
  };
  for (const binder::ScopeColumn& column : from_columns.unqualified) {
    if (!target.FindColumn(column.name)) add_column(column, columns.unqualified);
  }
  for (const binder::ScopeColumn& column : from_columns.qualified) {
    if (column.table_alias != target.name) add_column(column, columns.qualified);
  }
}

// Returns whether `query`, whose outputs go to `columns`, leaves the AUTO_INCREMENT column of
// `table` to the server. A copied column is assumed to have ids.
bool GeneratesIds(const catalog::Table& table, const std::vector<uint32_t>& columns,
                  const LogicalQuery& query) {
  const std::optional<uint32_t> position = table.FindAutoIncrementColumn();
  if (!position) return false;
  const size_t index = std::ranges::find(columns, *position) - columns.begin();
  return index == columns.size() || !IsColumn(query.outputs[index].value);
}

// Returns whether the order of the rows of `query` is independent of the partitions.
bool HasDefinedOrder(const LogicalQuery& query) {
  const auto is_ordered = [](const SourcePointer& source) {
    if (source->kind == Source::Kind::kDerived) return HasDefinedOrder(*source->query);
    return source->kind == Source::Kind::kAppend &&
           std::ranges::all_of(source->branches,
                               [](const Branch& branch) { return HasDefinedOrder(*branch.query); });
  };
  return !query.order.empty() ||
         (query.from.sources.size() <= 1 && std::ranges::all_of(query.from.sources, is_ordered));
}

// Returns the number of nodes of `kind` in `node` that read or assign the variable `name`.
size_t CountVariableUses(const sql::Expression& node, sql::Expression::Kind kind,
                         std::string_view name) {
  size_t count = node.kind == kind && catalog::AreNamesEqual(node.name, name) ? 1 : 0;
  for (const sql::ExpressionPointer& argument : node.arguments) {
    if (argument != nullptr) count += CountVariableUses(*argument, kind, name);
  }
  return count;
}

// What the SET clause of a load does with the variable of a field.
struct VariableUses {
  size_t assignment_count = 0;
  bool has_latin1_target = false;
  bool has_other_target = false;
};

VariableUses FindVariableUses(std::string_view name, const sql::LoadDataStatement& load,
                              const catalog::Table& table) {
  using Kind = sql::Expression::Kind;
  VariableUses uses;
  for (const sql::Assignment& assignment : load.assignments) {
    uses.assignment_count += CountVariableUses(*assignment.value, Kind::kAssignVariable, name);
    const std::optional<uint32_t> position = table.FindColumn(assignment.column->name);
    if (!position || CountVariableUses(*assignment.value, Kind::kUserVariable, name) == 0) continue;
    const DataType& type = table.columns[*position].type;
    const bool is_latin1 = type.IsString() && IsLatin1(type.collation);
    uses.has_latin1_target |= is_latin1;
    uses.has_other_target |= !is_latin1 && uses.assignment_count != 0;
  }
  return uses;
}

// Returns the collation of the variable `name` of a field.
Collation ChooseFieldCollation(std::string_view name, const sql::LoadDataStatement& load,
                               const catalog::Table& table, const PlanContext& context) {
  if (load.character_set == "latin1") return Collation::kLatin1SwedishCi;
  // Any other column keeps the bytes of a variable that has the type of UTF-8 text.
  if (load.character_set == "binary" && FindVariableUses(name, load, table).has_latin1_target)
    return Collation::kBinary;
  const catalog::Database* database = context.catalog->FindDatabase(context.database);
  if (!load.character_set.empty() || database == nullptr) return kDefaultCollation;
  const Collation collation = FindCollation(database->collation).value_or(kDefaultCollation);
  return GetCollationInfo(collation).character_set == CharacterSet::kUtf8mb4 ? collation
                                                                             : kDefaultCollation;
}

// Checks that each of `steps` reads only the columns of `source` that earlier steps assign.
// Until the row is complete, its NOT NULL columns can be NULL.
Status ResolveRowReads(const Source& source, const SlotTable& slots,
                       std::vector<plan::Assignment>& steps) {
  std::vector<bool> is_assigned(source.table->columns.size());
  bool is_supported = true;
  const auto resolve_read = [&](const Expression& node) {
    if (!IsColumn(node) || !source.slots.contains(node->index())) return Expression();
    const uint32_t position = node->index() - source.first_slot;
    Expression read = expression::MakeColumn(node->index(), node->type().WithNullable(true),
                                             slots.GetName(node->index()));
    if (source.table->columns[position].sequence_id == 0) {
      is_supported &= is_assigned[position];
      return read;
    }
    // As in MySQL, an AUTO_INCREMENT column is 0 until its value is generated.
    Expression zero = expression::MakeConstant(GetZeroValue(node->type()), node->type());
    if (!is_assigned[position]) return zero;
    return expression::MakeCall(FunctionId::kCoalesce, {read, zero}).value_or(read);
  };
  for (plan::Assignment& step : steps) {
    if (ReadsAny(step.value, source.slots)) {
      is_supported &= !step.value->HasAny(expression::kUsesSubqueries);
      TL_ASSIGN_OR_RETURN(step.value, expression::Rewrite(step.value, resolve_read));
    }
    is_assigned[step.column] = true;
  }
  if (is_supported) return OkStatus();
  return MakeUnsupportedError(
      "an inserted value that reads a later or omitted column, or a column and a subquery");
}

// Returns the columns of `steps`, or none if their values do not depend on the order.
std::vector<uint32_t> GetEvaluationOrder(const std::vector<plan::Assignment>& steps) {
  std::vector<uint32_t> order;
  const auto depends_on_order = [](const plan::Assignment& step) {
    return step.value->HasAny(expression::kUsesColumns | expression::kNeedsSession |
                              expression::kUsesSubqueries);
  };
  if (std::ranges::is_sorted(steps, {}, &plan::Assignment::column) ||
      std::ranges::none_of(steps, depends_on_order)) {
    return order;
  }
  for (const plan::Assignment& step : steps) order.push_back(step.column);
  return order;
}

// Moves the values that the source of the rows supplies from `steps` to the result, by position:
// the first `source_count`, and constants. Clears `steps` if no other value remains.
ExpressionList TakeSourceValues(std::vector<plan::Assignment>& steps, size_t source_count,
                                size_t column_count) {
  ExpressionList values(column_count);
  for (size_t i = 0; i < steps.size(); ++i) {
    auto& [column, value] = steps[i];
    if (values[column] == nullptr &&
        (i < source_count || value->kind() == ExpressionKind::kConstant)) {
      values[column] = std::exchange(value, nullptr);
    }
  }
  if (std::ranges::all_of(steps, [](const auto& step) { return step.value == nullptr; }))
    steps.clear();
  return values;
}

// Drops the steps whose result a later step replaces before any step reads it. Returns how many of
// the first `source_count` steps remain.
size_t RemoveUnreadSteps(const Source& source, std::vector<plan::Assignment>& steps,
                         size_t source_count) {
  SlotSet replaced_slots;
  for (size_t i = steps.size(); i-- > 0;) {
    const Slot slot = source.first_slot + steps[i].column;
    if (replaced_slots.contains(slot) && !steps[i].value->HasAny(expression::kVolatile)) {
      steps.erase(steps.begin() + static_cast<ptrdiff_t>(i));
      source_count -= i < source_count;
      continue;
    }
    replaced_slots.insert(slot);
    for (const Slot read_slot : GetSlots(steps[i].value)) replaced_slots.erase(read_slot);
  }
  return source_count;
}

// As in MySQL, a subquery of an upsert sees the statement's earlier rows, but a derived table keeps
// the rows of its first use. `reads` are the tables of the assignments of `target`.
TargetRead PlanTargetReads(std::span<const binder::FromBinder::TableRead> reads,
                           const plan::WriteTarget& target, const catalog::Catalog& catalog,
                           bool has_one_row, bool is_read_in_advance) {
  const catalog::Table& table = *target.table;
  const auto is_assigned = [&](const catalog::IndexColumn& column) {
    return target.AssignsColumn(column.position);
  };
  // A foreign key action needs the earlier writes on the leaves.
  const bool sends_writes =
      !catalog.GetReferencingKeys(table).empty() &&
      std::ranges::any_of(table.indexes, [&](const catalog::Index& index) {
        return index.is_unique && std::ranges::any_of(index.columns, is_assigned);
      });
  std::vector<Source*> derived_reads;
  bool has_direct_read = false;
  for (const binder::FromBinder::TableRead& read : reads) {
    if (read.source->table->id != table.id) continue;
    has_direct_read |= !read.is_in_derived_table;
    if (read.is_in_derived_table) derived_reads.push_back(read.source.get());
  }
  if (!has_direct_read && derived_reads.empty()) return TargetRead::kNone;
  if (is_read_in_advance && !sends_writes) return TargetRead::kInitial;
  if (!has_direct_read && !sends_writes) return TargetRead::kFirst;
  for (Source* source : derived_reads) source->is_read_once = !has_one_row;
  return TargetRead::kLatest;
}

// Returns whether `query` or one of its derived tables has a GROUP BY clause.
bool IsSummary(const LogicalQuery& query) {
  return !query.group_keys.empty() ||
         std::ranges::any_of(query.from.sources, [](const auto& source) {
           return source->query != nullptr && !source->is_subquery && IsSummary(*source->query);
         });
}

}  // namespace

StatusOr<StatementPlanner::InsertTarget> StatementPlanner::BindInsertTarget(
    const sql::TableName& name, bool is_replace) {
  TL_ASSIGN_OR_RETURN(const sql::TableName full_name, binder_.state().QualifyName(name));
  const catalog::TablePointer table = context_.catalog->FindTable(full_name.database, name.name);
  if (table == nullptr) {
    if (context_.catalog->FindView(full_name.database, name.name) != nullptr) {
      return MakeUnsupportedError("changing rows through a view");
    }
    return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", full_name.database,
                     name.name);
  }
  binder_.state().RecordTableUse(full_name, TableOperation::kInsert);
  if (is_replace) binder_.state().RecordTableUse(full_name, TableOperation::kDelete);
  InsertTarget target{.from = binder_.tables().BindTable(table, name.name, Source::Kind::kTable)};
  target.source = target.from.group.sources[0];
  target.row = binder::MakeRowScope(*target.source, logical_.slots);
  target.defaults.resize(table->columns.size());
  return target;
}

Status StatementPlanner::CompleteRow(InsertTarget& target, std::vector<plan::Assignment>& steps,
                                     const std::set<uint32_t>& default_columns) {
  const catalog::Table& table = *target.source->table;
  std::vector<bool> is_assigned(table.columns.size());
  for (const plan::Assignment& step : steps) {
    TL_RETURN_IF_ERROR(binder::CheckAssignable(table, step.column));
    is_assigned[step.column] = !default_columns.contains(step.column);
  }
  // An expression default can read a later column that has a literal default.
  for (const bool is_expression : {false, true}) {
    for (uint32_t position = 0; position < table.columns.size(); ++position) {
      if (is_assigned[position] || table.columns[position].HasExpressionDefault() != is_expression)
        continue;
      Expression& default_value = target.defaults[position];
      if (default_value == nullptr) {
        TL_ASSIGN_OR_RETURN(default_value,
                            binder_.expressions().BindDefault(table.columns[position], target.row));
      }
      steps.push_back({position, default_value});
    }
  }
  return ResolveRowReads(*target.source, logical_.slots, steps);
}

StatusOr<std::vector<plan::Assignment>> StatementPlanner::BindValueRow(
    const sql::ExpressionList& nodes, InsertTarget& target) {
  std::vector<plan::Assignment> steps;
  steps.reserve(target.defaults.size());
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (IsDefault(*nodes[i])) continue;
    const DataType& type = target.source->table->columns[target.columns[i]].type;
    TL_ASSIGN_OR_RETURN(Expression value,
                        binder_.expressions().BindColumnValue(*nodes[i], type, target.row));
    steps.push_back({target.columns[i], std::move(value)});
  }
  TL_RETURN_IF_ERROR(CompleteRow(target, steps));
  return steps;
}

Status StatementPlanner::BindUpsert(const sql::InsertStatement& statement,
                                    const InsertTarget& target, const LogicalQuery* query,
                                    plan::Insert& insert) {
  const Source& source = *target.source;
  const catalog::Table& table = *source.table;
  insert.on_duplicate = plan::Insert::OnDuplicate::kUpdate;
  binder_.state().RecordTableUse({table.database, table.name}, TableOperation::kUpdate);
  binder_.expressions().SetProposedRow(&source, insert.proposed_row[0]);
  binder::Scope scope{.columns = target.from.columns};
  const auto add_column = [&](const std::string& alias, const std::string& name,
                              uint32_t position) {
    binder::ScopeColumn column{
        .table_alias = alias,
        .name = name,
        .value = expression::MakeColumn(insert.proposed_row[position],
                                        table.columns[position].type.WithNullable(true),
                                        alias + "." + name)};
    if (!table.FindColumn(name)) scope.columns.unqualified.push_back(column);
    scope.columns.qualified.push_back(std::move(column));
  };
  const std::vector<std::string>& aliases = statement.column_aliases;
  if (!aliases.empty() && aliases.size() != target.columns.size()) {
    return MakeError(errors::kColumnListMismatch, "The row alias has {} columns, expected {}",
                     aliases.size(), target.columns.size());
  }
  for (size_t i = 0; i < target.columns.size() && !statement.row_alias.empty(); ++i) {
    const uint32_t position = target.columns[i];
    add_column(statement.row_alias, aliases.empty() ? table.columns[position].name : aliases[i],
               position);
  }
  if (query != nullptr)
    AddSourceColumns(*query, binder_.queries().outermost_columns(), table, scope.columns);
  std::map<std::string, DataType> source_variables = binder_.variables().assigned_variables();
  const size_t first_variable_read = logical_.variable_reads.size();
  const ptrdiff_t first_read = std::ssize(binder_.tables().table_reads());
  const ptrdiff_t first_subquery = std::ssize(logical_.subqueries);
  for (const sql::Assignment& assignment : statement.on_duplicate_key_update) {
    TL_ASSIGN_OR_RETURN(const binder::ScopeColumn* assigned,
                        binder::FindColumn(target.from.columns, *assignment.column, "field list"));
    if (assigned == nullptr)
      return binder::MakeUnknownColumnError(*assignment.column, "field list");
    TL_ASSIGN_OR_RETURN(const uint32_t position, FindTargetColumn(table, assignment.column->name));
    TL_ASSIGN_OR_RETURN(insert.target.assignments.emplace_back(),
                        writes_.BindAssignment(source, position, *assignment.value, scope));
  }
  for (const std::string& name : std::span(logical_.variable_reads).subspan(first_variable_read)) {
    if (const auto variable = source_variables.extract(name))
      insert.row_variables.push_back({name, logical_.slots.Add(variable.mapped(), "@" + name)});
  }
  std::vector reads(binder_.tables().table_reads().begin() + first_read,
                    binder_.tables().table_reads().end());
  const std::ranges::subrange subqueries(logical_.subqueries.begin() + first_subquery,
                                         logical_.subqueries.end());
  bool is_read_in_advance = query != nullptr;
  for (LogicalSubquery& subquery : subqueries) {
    if (!HasTable(subquery.query->from, table.id)) continue;
    if (query != nullptr) {
      result_.is_cacheable = false;  // The plan depends on the values of LIMIT.
      subquery.is_read_in_advance = IsReadInAdvance(subquery, table.id, context_.parameters);
      is_read_in_advance &= subquery.is_read_in_advance;
    }
    const std::vector<const Source*> repeated = FindRepeatedReads(subquery, table.id);
    for (binder::FromBinder::TableRead& read : reads)
      read.is_in_derived_table &= std::ranges::count(repeated, read.source.get()) == 0;
  }
  TL_RETURN_IF_ERROR(writes_.BindAutomaticAssignments(source, insert.target));
  insert.target_read =
      PlanTargetReads(reads, insert.target, *context_.catalog,
                      query == nullptr && statement.rows.size() == 1, is_read_in_advance);
  for (LogicalSubquery& subquery : subqueries) {
    if (insert.target_read == TargetRead::kInitial) subquery.is_read_in_advance = false;
    if (insert.target_read == TargetRead::kLatest && !subquery.outer_slots.empty())
      subquery.is_deterministic = false;
  }
  for (const plan::Assignment& assignment : insert.target.assignments) {
    if (ReadsAny(assignment.value, source.slots)) {
      binder_.state().RecordTableUse({table.database, table.name}, TableOperation::kSelect);
    }
  }
  return OkStatus();
}

StatusOr<plan::Insert*> StatementPlanner::StartInsert(const InsertTarget& target,
                                                      const ExpressionList* values, bool is_replace,
                                                      bool is_ignore) {
  auto& insert = result_.statement.body.emplace<plan::Insert>();
  insert.is_ignore = is_ignore;
  insert.converts_stored_values = context_.converts_stored_values;
  insert.keeps_zero_ids = context_.keeps_zero_ids;
  if (is_replace) insert.on_duplicate = plan::Insert::OnDuplicate::kReplace;
  for (const catalog::Column& column : target.source->table->columns) {
    const Expression value = values ? (*values)[insert.proposed_row.size()] : nullptr;
    const DataType& type = value ? value->type() : column.type;
    insert.proposed_row.push_back(logical_.slots.Add(type, "new." + column.name));
  }
  TL_RETURN_IF_ERROR(writes_.BindRowRules(*target.source, insert.target));
  TL_ASSIGN_OR_RETURN(insert.generated_values,
                      writes_.BindGeneratedValues(*target.source, target.source->slots));
  return &insert;
}

Status StatementPlanner::FinishInsert(JoinGroup rows, std::vector<Output> outputs,
                                      const ExpressionList& values, plan::Insert& insert) {
  LogicalQuery query{.from = std::move(rows), .outputs = std::move(outputs)};
  for (size_t i = 0; i < values.size(); ++i) {
    if (values[i] != nullptr) query.outputs.push_back({values[i], insert.proposed_row[i], {}});
  }
  SlotSet required;
  for (const Output& output : query.outputs) required.insert(output.slot);
  // The checks of LOAD DATA also read the fields that reach a value only indirectly.
  if (!insert.row_steps.empty())
    required.insert(insert.file_variables.begin(), insert.file_variables.end());
  TL_ASSIGN_OR_RETURN(insert.source, planner_.PlanRoot(query));
  return Finish(query, &insert.source, std::move(required), {&insert.target, 1});
}

Status StatementPlanner::PlanInsertQuery(const sql::InsertStatement& statement,
                                         InsertTarget& target) {
  std::vector<DataType> column_types;
  column_types.reserve(target.columns.size());
  for (const uint32_t position : target.columns)
    column_types.push_back(target.source->table->columns[position].type);
  binder_.queries().SetTargetColumns(*statement.query, column_types);
  TL_ASSIGN_OR_RETURN(const LogicalQueryPointer query,
                      binder_.queries().BindQuery(*statement.query, nullptr));
  if (query->outputs.size() != target.columns.size()) return MakeValueCountError(1);
  binder::KeepQuotientDigits(*query, /*is_stored=*/true, logical_.slots);
  const catalog::Table& table = *target.source->table;
  const bool needs_order = query->order.empty() && table.ReferencesItself();
  // The order decides which of two duplicates remains, and which id each row gets.
  if (needs_order || statement.is_replace || statement.is_ignore ||
      !statement.on_duplicate_key_update.empty() || GeneratesIds(table, target.columns, *query)) {
    OrderAllRows(*query, logical_);
  }
  std::vector<plan::Assignment> steps;
  for (size_t i = 0; i < target.columns.size(); ++i) {
    const Output& output = query->outputs[i];
    steps.push_back(
        {target.columns[i], expression::MakeColumn(output.slot, output.column.type,
                                                   logical_.slots.GetName(output.slot))});
    Expression& value = steps.back().value;
    if (output.column.table != nullptr)
      value = binder_.expressions().MarkColumnCopy(value, column_types[i]);
    if (!IsColumn(output.value))
      value = binder::ExpressionBinder::UseMemberNames(value, column_types[i]);
    // HAVING makes the assignments run before the sort, so each row repeats them for the upsert.
    if (output.value->IsCall(FunctionId::kSetUserVariable) && query->having &&
        !query->order.empty() && !statement.on_duplicate_key_update.empty()) {
      TL_ASSIGN_OR_RETURN(value, expression::MakeCall(FunctionId::kSetUserVariable,
                                                      {output.value->arguments()[0], value}));
    }
  }
  TL_RETURN_IF_ERROR(CompleteRow(target, steps));
  const ExpressionList values =
      TakeSourceValues(steps, target.columns.size(), target.defaults.size());
  TL_ASSIGN_OR_RETURN(plan::Insert * insert,
                      StartInsert(target, &values, statement.is_replace, statement.is_ignore));
  insert->row_steps = std::move(steps);
  if (!statement.on_duplicate_key_update.empty()) {
    TL_RETURN_IF_ERROR(BindUpsert(statement, target, query.get(), *insert));
  }
  // Otherwise a parent may exist already, and an earlier write of it could fail. If the rows have a
  // defined order, IGNORE skips a child that precedes its parent.
  insert->writes_parents_first =
      needs_order && insert->on_duplicate == plan::Insert::OnDuplicate::kFail &&
      !(insert->is_ignore && query->from.sources.size() <= 1 && HasDefinedOrder(*query));
  if (context_.reads_summaries_from_snapshot && IsSummary(*query))
    logical_.default_lock = GetDefaultLock(*statement.query, /*locks_all_reads=*/false);
  return FinishInsert({.sources = {MakeDerivedSource(query)}}, {}, values, *insert);
}

Status StatementPlanner::Plan(const sql::InsertStatement& statement) {
  logical_.default_lock = plan::RowLock{access::LockMode::kShared};
  if (statement.is_ignore) binder_.expressions().AllowImplicitDefaults();
  TL_ASSIGN_OR_RETURN(InsertTarget target, BindInsertTarget(statement.table, statement.is_replace));
  TL_ASSIGN_OR_RETURN(target.columns, FindTargetColumns(*target.source->table, statement.columns));
  if (statement.query != nullptr) return PlanInsertQuery(statement, target);

  const bool has_no_values = statement.columns.empty() && statement.rows[0].empty();
  plan::Values values;
  std::vector<std::vector<uint32_t>> evaluation_orders;
  for (const sql::ExpressionList& nodes : statement.rows) {
    if (nodes.size() != (has_no_values ? 0 : target.columns.size())) {
      return MakeValueCountError(values.rows.size() + 1);
    }
    TL_ASSIGN_OR_RETURN(std::vector<plan::Assignment> steps, BindValueRow(nodes, target));
    evaluation_orders.push_back(GetEvaluationOrder(steps));
    ExpressionList& row = values.rows.emplace_back(steps.size());
    for (plan::Assignment& step : steps) row[step.column] = std::move(step.value);
  }
  TL_ASSIGN_OR_RETURN(plan::Insert * insert,
                      StartInsert(target, nullptr, statement.is_replace, statement.is_ignore));
  insert->evaluation_orders = std::move(evaluation_orders);
  const bool rows_read_target = !writes_.CheckSubqueryTables(*target.source->table).ok();
  if (!statement.on_duplicate_key_update.empty()) {
    TL_RETURN_IF_ERROR(BindUpsert(statement, target, nullptr, *insert));
  }
  if (Status status = writes_.CheckSubqueryTables(*target.source->table); !status.ok()) {
    if (binder_.tables().unaliased_subquery_tables().contains(target.source->table->id))
      return status;
    // In MySQL, the subquery of each row would see the rows before it.
    if (rows_read_target && statement.rows.size() > 1)
      return MakeUnsupportedError("a subquery of the target table in an INSERT of several rows");
  }
  for (ExpressionList& row : values.rows) {
    for (Expression& value : row) {
      TL_ASSIGN_OR_RETURN(value, planner_.LowerForAggregator(value));
    }
  }
  values.slots = insert->proposed_row;
  insert->source = MakeNode(std::move(values));
  return Finish(/*query=*/{}, &insert->source, {}, {&insert->target, 1});
}

Status StatementPlanner::Plan(const sql::LoadDataStatement& load) {
  logical_.default_lock = plan::RowLock{access::LockMode::kShared};
  TL_ASSIGN_OR_RETURN(InsertTarget target, BindInsertTarget(load.table, load.is_replace));
  const catalog::Table& table = *target.source->table;
  std::vector<std::string> column_names;
  for (const sql::ExpressionPointer& field : load.fields) {
    if (field->kind == sql::Expression::Kind::kColumn) column_names.push_back(field->name);
  }
  TL_ASSIGN_OR_RETURN(target.columns, FindTargetColumns(table, column_names));

  auto file = std::make_shared<catalog::Table>();
  file->name = load.file_name;
  file->columns.resize(load.fields.empty() ? target.columns.size() : load.fields.size());
  for (size_t i = 0; i < file->columns.size(); ++i) {
    file->columns[i].name = fmt::format("field{}", i + 1);
    file->columns[i].type = DataType::Text(kLongTextLength);
    if (load.fields.empty() || load.fields[i]->kind != sql::Expression::Kind::kUserVariable)
      continue;
    file->columns[i].type.collation =
        ChooseFieldCollation(load.fields[i]->name, load, table, context_);
  }
  binder::BoundFrom fields = binder_.tables().BindTable(file, "file", Source::Kind::kVirtual);
  std::vector<plan::Assignment> steps;
  std::map<std::string, Expression> variables;
  auto position = target.columns.begin();
  for (size_t i = 0; i < file->columns.size(); ++i) {
    const Expression& field = fields.columns.qualified[i].value;
    if (load.fields.empty() || load.fields[i]->kind == sql::Expression::Kind::kColumn) {
      // As in MySQL, the field of a generated column is skipped.
      if (!table.columns[*position].IsGenerated()) steps.push_back({*position, field});
      ++position;
    } else {
      variables[load.fields[i]->name] = field;
      binder_.variables().SubstituteUserVariable(load.fields[i]->name, field);
    }
  }
  size_t field_count = steps.size();
  std::set<uint32_t> default_columns;
  for (const sql::Assignment& assignment : load.assignments) {
    TL_ASSIGN_OR_RETURN(const uint32_t column, FindTargetColumn(table, assignment.column->name));
    if (IsDefault(*assignment.value)) {
      default_columns.insert(column);
      continue;
    }
    TL_ASSIGN_OR_RETURN(Expression value,
                        binder_.expressions().BindExpression(*assignment.value, target.row));
    // A default follows all assignments, unless one of them reads it.
    for (const Slot slot : Intersect(GetSlots(value), target.source->slots)) {
      const uint32_t input = slot - target.source->first_slot;
      if (default_columns.erase(input) == 0) continue;
      TL_ASSIGN_OR_RETURN(Expression default_value,
                          binder_.expressions().BindDefault(table.columns[input], target.row));
      steps.push_back({input, std::move(default_value)});
    }
    default_columns.erase(column);
    steps.push_back({column, std::move(value)});
  }
  TL_RETURN_IF_ERROR(CompleteRow(target, steps, default_columns));
  field_count = RemoveUnreadSteps(*target.source, steps, field_count);

  std::vector<Output> outputs;
  const auto add_output = [&](Expression value) {
    const Slot slot = logical_.slots.Add(value->type(), "new.value");
    outputs.push_back({std::move(value), slot, {}});
    return logical_.slots.MakeReference(slot);
  };
  // A variable that SET assigns starts each row with the value of its field.
  for (const auto& [name, field] : variables) {
    const auto assigned = binder_.variables().assigned_variables().find(name);
    if (assigned == binder_.variables().assigned_variables().end()) continue;
    Expression value = field;
    // If the variable becomes a text, a latin1 column must still get the bytes of a field.
    const VariableUses uses = FindVariableUses(name, load, table);
    if (field->type().IsBinaryString() && !assigned->second.IsBinaryString() &&
        uses.assignment_count == 1 && !uses.has_other_target) {
      DataType type = field->type();
      type.collation = Collation::kLatin1SwedishCi;
      value = expression::MakeCast(field, type);
    }
    TL_ASSIGN_OR_RETURN(
        Expression assignment,
        expression::MakeCall(FunctionId::kSetUserVariable,
                             {expression::MakeConstant(Value::String(name)), value}));
    add_output(std::move(assignment));
  }
  // The source can run a subquery for many rows at once.
  for (auto& [column, value] : steps) {
    if (logical_.assigns_variables || !value->HasAny(expression::kUsesSubqueries)) continue;
    const Expression widened = binder::WidenQuotient(value, /*is_stored=*/true);
    value = add_output(widened ? widened : value);
  }
  const ExpressionList values = TakeSourceValues(steps, field_count, table.columns.size());
  TL_ASSIGN_OR_RETURN(plan::Insert * insert,
                      StartInsert(target, &values, load.is_replace, load.is_ignore));
  insert->row_steps = std::move(steps);
  for (const auto& [name, field] : variables) insert->file_variables.push_back(field->index());
  return FinishInsert(std::move(fields.group), std::move(outputs), values, *insert);
}

}  // namespace twinleaf::planner

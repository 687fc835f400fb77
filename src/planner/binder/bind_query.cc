// Binds the clauses of a query block.

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.h"
#include "expression/coercion/call_coercion.h"
#include "expression/coercion/literal_checks.h"
#include "planner/binder/binder.h"
#include "planner/binder/grouping_check.h"
#include "planner/optimizer/subquery_rewriter.h"

namespace twinleaf::planner {
namespace {

using Kind = sql::Expression::Kind;

// Bounds the stack of the planner and of the operators.
constexpr int kMaxNesting = 300;
constexpr int kQueryLevelCount = 4;
constexpr size_t kMaxColumnCount = 4096;

ResultColumn DescribeColumn(const ScopeColumn& column, const std::string& name) {
  return {name, column.value->type(), column.table_alias, column.table, column.position};
}

// Where a group of tables is, relative to the query block that has the locking clause.
struct LockContext {
  bool is_in_derived_table = false;
  std::vector<catalog::TablePointer> locked_tables;  // Those that the enclosing blocks lock.
  bool is_nullable = false;                          // On the inner side of an outer join.
};

// Returns whether skipping an input row of `query`, which is in a derived table, only removes the
// result rows that are made of it, and leaves a LIMIT to select the next candidate. A LIMIT
// is only a filter if the same table is locked outside.
bool CanSkipInputRows(const BoundQuery& query, const LockContext& context) {
  const auto is_locked_outside = [&](const SourcePointer& source) {
    return std::ranges::count(context.locked_tables, source->table) > 0;
  };
  return !context.is_nullable && !query.is_grouped && !query.is_distinct && query.windows.empty() &&
         !(query.limit && std::ranges::any_of(query.from.sources, is_locked_outside));
}

// Locks the tables in `group` that `names` lists, or all if it is empty, and returns the
// names that were found.
std::set<std::string> LockTables(JoinGroup& group, const std::vector<std::string>& names,
                                 plan::RowLock lock, LockContext context = {}) {
  std::set<std::string> found_names;
  for (const SourcePointer& source : group.sources) {
    if (source->table != nullptr && names.empty()) context.locked_tables.push_back(source->table);
  }
  for (const SourcePointer& source : group.sources) {
    if (source->is_subquery) continue;
    LockContext outer_join = context;
    outer_join.is_nullable = true;
    const bool is_in_named_table = std::ranges::count(names, source->merged_alias) > 0;
    found_names.merge(LockTables(
        source->group, is_in_named_table ? std::vector<std::string>() : names, lock, outer_join));
    const bool is_named =
        source->merged_alias.empty() && std::ranges::count(names, source->alias) > 0;
    if (!names.empty() && !is_named && !is_in_named_table) continue;
    if (is_named) found_names.insert(source->alias);
    if (is_in_named_table) found_names.insert(source->merged_alias);
    const bool skips_rows = lock.wait == plan::RowLock::Wait::kSkipLocked;
    if (skips_rows && source->is_merged && context.is_nullable) continue;
    // The clause of an inner query stays in force.
    if (!source->lock) source->lock = lock;
    if (lock.mode == access::LockMode::kExclusive) source->lock->mode = lock.mode;
    // A parenthesized query or a set operation has no alias. OF always locks what it names.
    LockContext inner = context;
    inner.is_in_derived_table |= !source->alias.empty() && names.empty();
    const auto lock_query = [&](BoundQuery& query) {
      if (!skips_rows || !inner.is_in_derived_table ||
          (source->steps.empty() && CanSkipInputRows(query, inner))) {
        LockTables(query.from, {}, lock, inner);
      }
    };
    if (source->query != nullptr) lock_query(*source->query);
    for (const Branch& branch : source->branches) lock_query(*branch.query);
  }
  return found_names;
}

// Sorts by the operands of the select list's assignments, so that those run after the sort and the
// limit. Changes nothing if a sort key may read a variable.
void RemoveAssignmentsFromOrder(BoundQuery& query) {
  if (query.is_distinct) return;
  std::vector<OrderKey> order = query.order;
  for (auto& [key, is_descending] : order) {
    if (key->IsCall("set_user_variable") && std::ranges::count(query.group_keys, key) == 0 &&
        std::ranges::count(query.outputs, key, &Output::value) > 0) {
      const Expression operand = key->arguments()[1];
      const bool has_other_order =
          operand->type().HasMembers() || operand->type().id == TypeId::kJson;
      key = has_other_order ? ConvertTo(operand, key->type()) : operand;
    }
    if (key->HasAny(expression::kVolatile | expression::kNeedsSession |
                    expression::kUsesSubqueries))
      return;
  }
  query.order = std::move(order);
}

}  // namespace

Status Binder::EnterLevels(int level_count) {
  nesting_ += level_count;
  if (nesting_ > kMaxNesting) {
    return MakeError(errors::kNestingTooDeep,
                     "The statement and its views are nested too deeply: the limit is {} levels",
                     kMaxNesting);
  }
  return expansion_depth_ > 0 ? state_.ChargeWork(1) : OkStatus();
}

StatusOr<BoundQueryPointer> Binder::BindQuery(const sql::Query& query, Scope* outer) {
  return Nest(kQueryLevelCount, [&] { return BindQueryBlock(query, outer); });
}

StatusOr<BoundQueryPointer> Binder::BindQueryBlock(const sql::Query& query, Scope* outer) {
  ++depth_;
  const size_t volatile_call_count = state_.volatile_call_count;
  TL_RETURN_IF_ERROR(state_.ChargeWork(1));
  const CommonTables common_tables(*this, query.with, outer);
  auto bound = std::make_shared<BoundQuery>();
  Scope scope{.parent = outer, .query = bound.get()};
  auto outer_tables = std::exchange(block_tables_, {});
  TL_RETURN_IF_ERROR(BindBody(query, scope));
  // In MySQL, the locking clause of a set operation belongs to its last operand.
  if (!std::holds_alternative<sql::Select>(query.body))
    block_tables_ = std::move(last_block_tables_);
  const bool was_grouped = bound->is_grouped;
  TL_RETURN_IF_ERROR(BindOrderAndLimit(query.order_by, query.limit, scope));
  if (bound->is_grouped != was_grouped) {
    return MakeError(errors::kAggregateInOrder,
                     "ORDER BY contains an aggregate function and applies to the result of a "
                     "non-aggregated query");
  }
  if (bound->is_grouped && bound->group_keys.empty()) {
    // There is one row, in which the columns are NULL if the input is empty.
    bound->order.clear();
    const SlotSet from_slots = bound->from.GetSlots();
    for (Output& output : bound->outputs) {
      if (ReadsAny(output.value, from_slots)) output.column.type.nullable = true;
    }
  }
  const bool has_rollup = scope.select != nullptr && scope.select->with_rollup;
  if (context_.settings.only_full_group_by)
    TL_RETURN_IF_ERROR(CheckGrouping(*bound, has_rollup && !IsStored()));
  TL_RETURN_IF_ERROR(ApplyLocking(query.locking, *bound));
  last_block_tables_ = std::exchange(block_tables_, std::move(outer_tables));
  if (has_rollup) {
    TL_RETURN_IF_ERROR(ExpandRollup(scope.grouping_calls, state_, *bound));
  }
  InheritOrder(*bound);
  bound->is_volatile = state_.volatile_call_count != volatile_call_count;
  --depth_;
  return bound;
}

Status Binder::BindBody(const sql::Query& query, Scope& scope) {
  if (const auto* select = std::get_if<sql::Select>(&query.body)) return BindSelect(*select, scope);
  BoundFrom from;
  if (const auto* operation = std::get_if<sql::SetOperation>(&query.body)) {
    TL_ASSIGN_OR_RETURN(from, BindSetOperation(*operation, scope.parent));
    scope.query->is_distinct =
        operation->kind == sql::SetOperation::Kind::kUnion && !operation->is_all;
  } else {
    TL_ASSIGN_OR_RETURN(BoundQueryPointer inner,
                        BindQuery(*std::get<sql::QueryPointer>(query.body), scope.parent));
    for (const Output& output : inner->outputs) {
      from.columns.Add({.name = output.column.name, .value = MakeOutputReference(output)});
    }
    from.group.sources.push_back(MakeDerivedSource(std::move(inner)));
  }
  SelectAll(std::move(from), scope);
  return OkStatus();
}

void Binder::InheritOrder(BoundQuery& query) {
  const std::vector<SourcePointer>& sources = query.from.sources;
  if (sources.size() < 2 || sources[0]->kind != Source::Kind::kDerived || sources[0]->is_subquery ||
      !std::ranges::all_of(std::span(sources).subspan(1), &Source::is_subquery) ||
      !query.order.empty() || query.is_grouped || query.is_distinct || !query.windows.empty()) {
    return;
  }
  BoundQuery& inner = *sources[0]->query;
  for (const OrderKey& key : inner.order) {
    auto output = std::ranges::find_if(
        inner.outputs, [&](const Output& item) { return IsSameValue(item.value, key.value); });
    if (output == inner.outputs.end()) {
      if (inner.is_distinct) break;
      AddOutput(key.value, {.name = "order"}, inner.from.GetSlots(), inner);
      output = std::prev(inner.outputs.end());
      sources[0]->slots.insert(output->slot);
    }
    query.order.push_back({MakeOutputReference(*output), key.is_descending});
  }
}

void Binder::SelectAll(BoundFrom from, Scope& scope) {
  scope.query->from = std::move(from.group);
  scope.columns = std::move(from.columns);
  const SlotSet own_slots = scope.query->from.GetSlots();
  for (const ScopeColumn& column : scope.columns.unqualified) {
    AddOutput(column.value, DescribeColumn(column, column.name), own_slots, *scope.query);
  }
}

void Binder::AddOutput(Expression value, ResultColumn column, const SlotSet& own_slots,
                       BoundQuery& query) {
  const bool has_slot = IsColumn(value) && (own_slots.contains(value->index()) ||
                                            GetComputedSlots(query).contains(value->index()));
  const Slot slot = has_slot ? value->index() : state_.slots.Add(value->type(), column.name);
  column.type = value->type();
  query.outputs.push_back({std::move(value), slot, std::move(column)});
}

Status Binder::BindSelect(const sql::Select& select, Scope& scope) {
  BoundQuery& query = *scope.query;
  scope.select = &select;
  if (select.from != nullptr) {
    TL_ASSIGN_OR_RETURN(BoundFrom from, BindFrom(*select.from, scope.parent));
    query.from = std::move(from.group);
    scope.columns = std::move(from.columns);
    if (depth_ == 1) query.from_columns = std::make_shared<const Namespace>(scope.columns);
  }
  scope.clause = {"field list", AliasRule::kOnlyInSubqueries, true, true};
  const SlotSet own_slots = query.from.GetSlots();
  for (const sql::SelectItem& item : select.items) {
    TL_RETURN_IF_ERROR(BindSelectItem(item, own_slots, scope));
    if (query.outputs.size() > kMaxColumnCount) {
      return MakeError(errors::kTooManyColumns, "Too many columns; the limit is {}",
                       kMaxColumnCount);
    }
  }
  TL_RETURN_IF_ERROR(state_.ChargeWork(query.outputs.size() / 4));
  TL_RETURN_IF_ERROR(BindWhere(select.where, scope));
  TL_RETURN_IF_ERROR(BindGroupBy(select, scope));
  if (select.having != nullptr) {
    scope.clause = {"having clause", AliasRule::kHaving, true};
    TL_ASSIGN_OR_RETURN(query.having, BindCondition(*select.having, scope));
    SlotSet window_slots = GetComputedSlots(query);
    for (const plan::AggregateOutput& output : query.aggregates) window_slots.erase(output.slot);
    if (ReadsAny(query.having, window_slots)) {
      return MakeError(errors::kInvalidWindowUse,
                       "You cannot use the alias of a window function in HAVING");
    }
  }
  query.is_distinct = select.is_distinct;
  return OkStatus();
}

Status Binder::BindSelectItem(const sql::SelectItem& item, const SlotSet& own_slots, Scope& scope) {
  const sql::Expression& node = *item.expression;
  BoundQuery& query = *scope.query;
  if (node.kind == Kind::kColumn) {
    TL_ASSIGN_OR_RETURN(const ScopeColumn column, ResolveColumn(node, scope));
    TL_RETURN_IF_ERROR(state_.ChargeCopy(column.value));
    // The tables of information_schema are views in MySQL, whose columns keep their own case.
    const bool is_virtual =
        column.source != nullptr && column.source->kind == Source::Kind::kVirtual;
    const std::string& name = is_virtual && !item.has_alias ? column.name : item.name;
    AddOutput(column.value, DescribeColumn(column, name), own_slots, query);
    return OkStatus();
  }
  if (node.kind != Kind::kStar) {
    const auto target = target_columns_.find(&node);
    TL_ASSIGN_OR_RETURN(Expression value, target == target_columns_.end()
                                              ? BindExpression(node, scope)
                                              : BindColumnValue(node, target->second, scope));
    AddOutput(std::move(value), {.name = item.name}, own_slots, query);
    return OkStatus();
  }
  const size_t earlier_count = query.outputs.size();
  for (const ScopeColumn& column :
       node.table.empty() ? scope.columns.unqualified : scope.columns.qualified) {
    if ((node.table.empty() || node.table == column.table_alias) &&
        (node.database.empty() || node.database == column.database)) {
      TL_RETURN_IF_ERROR(state_.ChargeCopy(column.value));
      AddOutput(column.value, DescribeColumn(column, column.name), own_slots, query);
    }
  }
  if (query.outputs.size() > earlier_count) return OkStatus();
  if (node.table.empty()) return MakeError(errors::kNoTablesUsed, "No tables used");
  return MakeError(errors::kBadTable, "Unknown table '{}'", node.table);
}

Status Binder::BindWhere(const sql::ExpressionPointer& condition, Scope& scope) {
  if (condition == nullptr) return OkStatus();
  scope.clause = {"where clause"};
  TL_ASSIGN_OR_RETURN(const Expression bound, BindCondition(*condition, scope));
  if (!IsStored()) expression::AddNumberChecks(bound, &result_.statement.literal_checks);
  JoinGroup& group = scope.query->from;
  for (Expression& conjunct : expression::SplitConjunction(bound)) {
    if (!SubqueryRewriter(state_).TryConvertToJoin(conjunct, group))
      group.conditions.push_back(std::move(conjunct));
  }
  return OkStatus();
}

Status Binder::BindGroupBy(const sql::Select& select, Scope& scope) {
  BoundQuery& query = *scope.query;
  scope.clause = {"group statement", AliasRule::kAfterColumns};
  SlotSet computed_slots = GetComputedSlots(query);
  for (const auto& [slot, arguments] : scope.grouping_calls) computed_slots.insert(slot);
  for (const sql::ExpressionPointer& node : select.group_by) {
    TL_RETURN_IF_ERROR(state_.ChargeWork(1 + query.group_keys.size() / 64));
    TL_ASSIGN_OR_RETURN(Expression key, BindSortKey(*node, scope, /*prefers_alias=*/false));
    if (ReadsAny(key, computed_slots)) {
      return MakeError(errors::kInvalidGroupKey, "Can't group on '{}'",
                       expression::FormatExpression(*key));
    }
    query.group_keys.push_back(std::move(key));
    query.is_grouped = true;
  }
  return OkStatus();
}

StatusOr<Expression> Binder::BindSortKey(const sql::Expression& node, Scope& scope,
                                         bool prefers_alias) {
  const BoundQuery& query = *scope.query;
  if (node.kind == Kind::kLiteral && node.literal_kind == sql::LiteralKind::kInteger) {
    TL_ASSIGN_OR_RETURN(const Expression constant, BindLiteral(node));
    const uint64_t position = constant->constant().GetUint();
    if (position == 0 || position > query.outputs.size()) {
      return MakeError(errors::kUnknownColumn, "Unknown column '{}' in '{}'", position,
                       scope.clause.name);
    }
    return query.outputs[position - 1].value;
  }
  // The select list also decides for GROUP BY if several tables have the column.
  if (node.kind == Kind::kColumn &&
      (prefers_alias || !FindColumn(scope.columns, node, scope.clause.name).ok())) {
    TL_ASSIGN_OR_RETURN(const Output* output, FindOutput(query, node, scope.clause.name));
    if (output != nullptr) return output->value;
  }
  return BindExpression(node, scope);
}

Status Binder::BindOrderAndLimit(const std::vector<sql::OrderItem>& order, const sql::Limit& limit,
                                 Scope& scope) {
  BoundQuery& query = *scope.query;
  const bool is_select = scope.select != nullptr;
  scope.clause = {"order clause", AliasRule::kAfterColumns, is_select, is_select};
  for (const sql::OrderItem& item : order) {
    TL_RETURN_IF_ERROR(state_.ChargeWork(1 + query.order.size() / 64));
    TL_ASSIGN_OR_RETURN(Expression key,
                        BindSortKey(*item.expression, scope, /*prefers_alias=*/true));
    // Only a column of an ENUM or SET is ordered by its numbers.
    if (key->type().HasMembers() && (!IsColumn(key) || ReadsAny(key, GetComputedSlots(query)))) {
      key = ConvertTo(key, MergeTypes(key->type(), DataType::Null()));
    }
    if (key->HasAny(expression::kUsesColumns | expression::kVolatile)) {
      query.order.push_back(
          {expression::ConvertComputedTimestamp(std::move(key)), item.is_descending});
    }
  }
  if (state_.assigns_variables) RemoveAssignmentsFromOrder(query);
  if (limit.count == nullptr) return OkStatus();
  plan::RowLimit& bound = query.limit.emplace();
  const ParameterType count_type{DataType::BigInt(/*is_unsigned=*/true),
                                 ParameterType::Usage::kPinned};
  TL_ASSIGN_OR_RETURN(bound.count, BindInContext(*limit.count, count_type, scope));
  if (limit.offset != nullptr) {
    TL_ASSIGN_OR_RETURN(bound.offset, BindInContext(*limit.offset, count_type, scope));
  }
  for (const Expression& value : {bound.count, bound.offset}) {
    if (value != nullptr && !value->type().IsInteger() && !value->type().IsString()) {
      return MakeError(errors::kInvalidArgument,
                       "Incorrect arguments to LIMIT: a {}, expected an integer",
                       GetTypeName(value->type()));
    }
  }
  return OkStatus();
}

Status Binder::ApplyLocking(const sql::LockingClause& locking, BoundQuery& query) {
  if (locking.mode == sql::LockingClause::Mode::kNone) return OkStatus();
  result_.has_locking_read = true;
  result_.has_exclusive_read |= locking.mode != sql::LockingClause::Mode::kShare;
  const plan::RowLock lock{locking.mode == sql::LockingClause::Mode::kShare
                               ? access::LockMode::kShared
                               : access::LockMode::kExclusive,
                           static_cast<plan::RowLock::Wait>(locking.wait)};
  if (LockTables(query.from, locking.tables, lock).size() < locking.tables.size()) {
    return MakeError(errors::kUnknownLockTable, "Unresolved table name in locking clause");
  }
  if (locking.mode == sql::LockingClause::Mode::kShare || view_depth_ > 0) return OkStatus();
  for (const auto& [alias, name] : block_tables_) {
    if (locking.tables.empty() || std::ranges::count(locking.tables, alias) > 0) {
      RecordTableUse(name, TableOperation::kLock);
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::planner

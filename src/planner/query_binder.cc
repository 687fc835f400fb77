#include "planner/query_binder.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "expression/call_coercion.h"
#include "planner/expression_binder.h"
#include "planner/from_binder.h"
#include "planner/grouping_check.h"
#include "planner/set_operation_binder.h"
#include "planner/subquery_rewriter.h"

namespace twinleaf::planner {
namespace {

using Kind = sql::Expression::Kind;

constexpr int kQueryLevelCount = 4;
constexpr size_t kMaxColumnCount = 4096;

ResultColumn DescribeColumn(const ScopeColumn& column, const std::string& name) {
  return {name, column.value->type(), column.table_alias, column.table, column.position};
}

// Locks the tables in `group` that `names` lists, or all if it is empty, and returns the number of
// names that were found.
size_t LockTables(JoinGroup& group, const std::vector<std::string>& names, plan::RowLock lock) {
  size_t found_count = 0;
  for (const SourcePointer& source : group.sources) {
    if (source->is_subquery) continue;
    found_count += LockTables(source->group, names, lock);
    if (!names.empty() && std::ranges::find(names, source->alias) == names.end()) continue;
    ++found_count;
    source->lock = lock;
    if (source->query != nullptr) LockTables(source->query->from, {}, lock);
    for (const Branch& branch : source->branches) LockTables(branch.query->from, {}, lock);
  }
  return found_count;
}

}  // namespace

StatusOr<BoundQueryPointer> QueryBinder::BindQuery(const sql::Query& query, Scope* outer) {
  return binding_.Nest(kQueryLevelCount, [&] { return BindQueryBlock(query, outer); });
}

StatusOr<BoundQueryPointer> QueryBinder::BindQueryBlock(const sql::Query& query, Scope* outer) {
  ++binding_.depth;
  const size_t volatile_call_count = state_.volatile_call_count;
  TL_RETURN_IF_ERROR(state_.ChargeWork(1));
  const CommonTables common_tables(binding_, query.with, outer);
  auto bound = std::make_shared<BoundQuery>();
  Scope scope{.parent = outer, .query = bound.get()};
  TL_RETURN_IF_ERROR(BindBody(query, scope));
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
  if (context_.settings.only_full_group_by) TL_RETURN_IF_ERROR(CheckGrouping(*bound));
  TL_RETURN_IF_ERROR(ApplyLocking(query.locking, *bound));
  if (scope.select != nullptr && scope.select->with_rollup) {
    TL_RETURN_IF_ERROR(ExpandRollup(scope.grouping_calls, state_, *bound));
  }
  bound->is_volatile = state_.volatile_call_count != volatile_call_count;
  --binding_.depth;
  return bound;
}

Status QueryBinder::BindBody(const sql::Query& query, Scope& scope) {
  if (const auto* select = std::get_if<sql::Select>(&query.body)) return BindSelect(*select, scope);
  BoundFrom from;
  if (const auto* operation = std::get_if<sql::SetOperation>(&query.body)) {
    TL_ASSIGN_OR_RETURN(from, set_operations_.BindSetOperation(*operation, scope.parent));
    scope.query->is_distinct =
        operation->kind == sql::SetOperation::Kind::kUnion && !operation->is_all;
  } else {
    TL_ASSIGN_OR_RETURN(BoundQueryPointer inner,
                        BindQuery(*std::get<sql::QueryPointer>(query.body), scope.parent));
    for (const Output& output : inner->outputs) {
      from.columns.Add(
          {.name = output.column.name,
           .value = expression::MakeColumn(output.slot, output.column.type, output.column.name)});
    }
    from.group.sources.push_back(MakeDerivedSource(std::move(inner)));
  }
  SelectAll(std::move(from), scope);
  return OkStatus();
}

void QueryBinder::SelectAll(BoundFrom from, Scope& scope) {
  scope.query->from = std::move(from.group);
  scope.columns = std::move(from.columns);
  const SlotSet own_slots = scope.query->from.GetSlots();
  for (const ScopeColumn& column : scope.columns.unqualified) {
    AddOutput(column.value, DescribeColumn(column, column.name), own_slots, *scope.query);
  }
}

void QueryBinder::AddOutput(Expression value, ResultColumn column, const SlotSet& own_slots,
                            BoundQuery& query) {
  const bool has_slot = IsColumn(value) && (own_slots.contains(value->index()) ||
                                            GetComputedSlots(query).contains(value->index()));
  const Slot slot = has_slot ? value->index() : state_.slots.Add(value->type(), column.name);
  column.type = value->type();
  query.outputs.push_back({std::move(value), slot, std::move(column)});
}

Status QueryBinder::BindSelect(const sql::Select& select, Scope& scope) {
  BoundQuery& query = *scope.query;
  scope.select = &select;
  if (select.from != nullptr) {
    TL_ASSIGN_OR_RETURN(BoundFrom from, tables_.BindFrom(*select.from, scope.parent));
    query.from = std::move(from.group);
    scope.columns = std::move(from.columns);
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
    TL_ASSIGN_OR_RETURN(query.having, expressions_.BindCondition(*select.having, scope));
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

Status QueryBinder::BindSelectItem(const sql::SelectItem& item, const SlotSet& own_slots,
                                   Scope& scope) {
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
    TL_ASSIGN_OR_RETURN(Expression value,
                        target == target_columns_.end()
                            ? expressions_.BindExpression(node, scope)
                            : expressions_.BindColumnValue(node, target->second, scope));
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

Status QueryBinder::BindWhere(const sql::ExpressionPointer& condition, Scope& scope) {
  if (condition == nullptr) return OkStatus();
  scope.clause = {"where clause"};
  TL_ASSIGN_OR_RETURN(const Expression bound, expressions_.BindCondition(*condition, scope));
  JoinGroup& group = scope.query->from;
  for (Expression& conjunct : expression::SplitConjunction(bound)) {
    if (!SubqueryRewriter::TryConvertToJoin(conjunct, state_, group))
      group.conditions.push_back(std::move(conjunct));
  }
  return OkStatus();
}

Status QueryBinder::BindGroupBy(const sql::Select& select, Scope& scope) {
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

StatusOr<Expression> QueryBinder::BindSortKey(const sql::Expression& node, Scope& scope,
                                              bool prefers_alias) {
  const BoundQuery& query = *scope.query;
  if (node.kind == Kind::kLiteral && node.literal_kind == sql::LiteralKind::kInteger) {
    TL_ASSIGN_OR_RETURN(const Expression constant, expressions_.BindLiteral(node));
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
  return expressions_.BindExpression(node, scope);
}

Status QueryBinder::BindOrderAndLimit(const std::vector<sql::OrderItem>& order,
                                      const sql::Limit& limit, Scope& scope) {
  BoundQuery& query = *scope.query;
  const bool is_select = scope.select != nullptr;
  scope.clause = {"order clause", AliasRule::kAfterColumns, is_select, is_select};
  for (const sql::OrderItem& item : order) {
    TL_RETURN_IF_ERROR(state_.ChargeWork(1 + query.order.size() / 64));
    TL_ASSIGN_OR_RETURN(Expression key,
                        BindSortKey(*item.expression, scope, /*prefers_alias=*/true));
    if (key->HasAny(expression::kUsesColumns | expression::kVolatile)) {
      query.order.push_back(
          {expression::ConvertComputedTimestamp(std::move(key)), item.is_descending});
    }
  }
  if (limit.count == nullptr) return OkStatus();
  plan::RowLimit& bound = query.limit.emplace();
  const ParameterType count_type{DataType::BigInt(/*is_unsigned=*/true),
                                 ParameterType::Usage::kPinned};
  TL_ASSIGN_OR_RETURN(bound.count, expressions_.BindInContext(*limit.count, count_type, scope));
  if (limit.offset != nullptr) {
    TL_ASSIGN_OR_RETURN(bound.offset, expressions_.BindInContext(*limit.offset, count_type, scope));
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

Status QueryBinder::ApplyLocking(const sql::LockingClause& locking, BoundQuery& query) {
  if (locking.mode == sql::LockingClause::Mode::kNone) return OkStatus();
  binding_.result.has_locking_read = true;
  state_.has_locking_clause = true;
  const plan::RowLock lock{locking.mode == sql::LockingClause::Mode::kShare
                               ? access::LockMode::kShared
                               : access::LockMode::kExclusive,
                           static_cast<plan::RowLock::Wait>(locking.wait)};
  if (LockTables(query.from, locking.tables, lock) < locking.tables.size()) {
    return MakeError(errors::kUnknownLockTable, "Unresolved table name in locking clause");
  }
  return OkStatus();
}

void QueryBinder::SetTargetColumns(const sql::Query& query, std::span<const DataType> columns) {
  if (const auto* select = std::get_if<sql::Select>(&query.body)) {
    if (select->items.size() != columns.size()) return;
    for (size_t i = 0; i < columns.size(); ++i) {
      target_columns_[select->items[i].expression.get()] = columns[i];
    }
  } else if (const auto* operation = std::get_if<sql::SetOperation>(&query.body)) {
    for (const sql::QueryPointer& operand : operation->operands)
      SetTargetColumns(*operand, columns);
  } else {
    SetTargetColumns(*std::get<sql::QueryPointer>(query.body), columns);
  }
}

}  // namespace twinleaf::planner

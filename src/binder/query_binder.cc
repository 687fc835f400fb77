#include "binder/query_binder.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "binder/common_table_binder.h"
#include "binder/enum_extrema.h"
#include "binder/expression_binder.h"
#include "binder/from_binder.h"
#include "binder/fulltext_match.h"
#include "binder/grouping_check.h"
#include "binder/indexed_expressions.h"
#include "binder/literals.h"
#include "binder/locking_clause.h"
#include "binder/rollup.h"
#include "binder/semi_join.h"
#include "binder/set_operation_binder.h"
#include "expression/coercion/coercion.h"
#include "expression/coercion/literal_checks.h"
#include "logical/volatile_tables.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

using Kind = sql::Expression::Kind;

constexpr int kQueryLevelCount = 4;

constexpr size_t kMaxColumnCount = 4096;

ResultColumn DescribeColumn(const ScopeColumn& column, const std::string& name) {
  return {name,         column.value->type(), column.table_alias,
          column.table, column.position,      column.view_column};
}

bool IsPosition(const sql::Expression& node) {
  return node.kind == Kind::kLiteral && node.literal_kind == sql::LiteralKind::kInteger;
}

// Returns the column of the FROM clause that `node` names unambiguously, or null.
const ScopeColumn* FindOwnColumn(const sql::Expression& node, const Scope& scope) {
  if (node.kind != Kind::kColumn) return nullptr;
  return FindColumn(scope.columns, node, scope.clause.name).value_or(nullptr);
}

// Returns the index of the select item that the valid group key `node` gives by position or alias.
std::optional<size_t> FindGroupedOutput(const sql::Expression& node, const LogicalQuery& query) {
  if (size_t position = 0; IsPosition(node) && absl::SimpleAtoi(node.text, &position))
    return position - 1;
  if (node.kind != Kind::kColumn) return std::nullopt;
  const Output* output = FindOutput(query, node, {}).value_or(nullptr);
  if (output == nullptr) return std::nullopt;
  return output - query.outputs.data();
}

Status CheckScopeGrouping(const Scope& scope, bool has_rollup) {
  if (scope.column_copies.empty()) return CheckGrouping(*scope.query, has_rollup);
  TL_ASSIGN_OR_RETURN(const LogicalQuery merged, MergeEqualColumns(scope));
  return CheckGrouping(merged, has_rollup);
}

// Sorts by the operands of the select list's assignments, so that those run after the sort and the
// limit. Changes nothing if a sort key may read a variable.
void RemoveAssignmentsFromOrder(LogicalQuery& query) {
  if (query.is_distinct) return;
  std::vector<OrderKey> order = query.order;
  for (auto& [key, is_descending] : order) {
    if (key->IsCall(FunctionId::kSetUserVariable) &&
        std::ranges::count(query.group_keys, key) == 0 &&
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

StatusOr<LogicalQueryPointer> QueryBinder::BindQuery(const sql::Query& query, Scope* outer) {
  return state_.Nest(kQueryLevelCount, [&] { return BindQueryBlock(query, outer); });
}

Status QueryBinder::BindWhere(const sql::ExpressionPointer& condition, Scope& scope) {
  if (condition == nullptr) return OkStatus();
  scope.clause = {"where clause"};
  TL_ASSIGN_OR_RETURN(const Expression bound, expressions_.BindCondition(*condition, scope));
  if (!state_.IsStored()) expression::AddNumberChecks(bound, &state_.literal_checks);
  JoinGroup& group = scope.query->from;
  for (Expression& conjunct : expression::SplitConjunction(bound)) {
    if (!TryAddSemiJoin(conjunct, statement_, group))
      group.conditions.push_back(std::move(conjunct));
  }
  return OkStatus();
}

Status QueryBinder::BindOrderAndLimit(const std::vector<sql::OrderItem>& order,
                                      const sql::Limit& limit, Scope& scope) {
  LogicalQuery& query = *scope.query;
  const bool is_select = scope.select != nullptr;
  scope.clause = {"order clause", AliasRule::kAfterColumns, is_select, is_select};
  for (const sql::OrderItem& item : order) {
    TL_RETURN_IF_ERROR(statement_.ChargeWork(1 + query.order.size() / 64));
    TL_ASSIGN_OR_RETURN(Expression key,
                        BindSortKey(*item.expression, scope, /*prefers_alias=*/true));
    // Only a column of an ENUM or SET is ordered by its numbers.
    if (key->type().HasMembers() && (!IsColumn(key) || ReadsAny(key, GetComputedSlots(query)))) {
      key = ConvertTo(key, MergeTypes(key->type(), DataType::Null()));
    }
    key = RestoreExtremumMembers(key, query);
    if (key->HasAny(expression::kUsesColumns) || IsVolatile(key, statement_)) {
      query.order.push_back({expression::ConvertComputedTimestamp(key), item.is_descending});
    }
  }
  if (statement_.assigns_variables) RemoveAssignmentsFromOrder(query);
  TL_RETURN_IF_ERROR(SubstituteIndexedExpressions(query, expressions_, state_));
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

void QueryBinder::SelectAll(BoundFrom from, Scope& scope) {
  scope.query->from = std::move(from.group);
  scope.columns = std::move(from.columns);
  const SlotSet own_slots = scope.query->from.GetSlots();
  for (const ScopeColumn& column : scope.columns.unqualified) {
    AddOutput(column.value, DescribeColumn(column, column.name), own_slots, *scope.query,
              statement_.slots);
  }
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

StatusOr<LogicalQueryPointer> QueryBinder::BindQueryBlock(const sql::Query& query, Scope* outer) {
  ++state_.block_depth;
  const Slot first_slot = statement_.slots.size();
  const size_t volatile_call_count = statement_.volatile_call_count;
  TL_RETURN_IF_ERROR(statement_.ChargeWork(1));
  const CommonTableBinder::WithScope with_scope(common_tables_, query.with, outer);
  auto bound = std::make_shared<LogicalQuery>();
  Scope scope{.parent = outer, .query = bound.get()};
  auto outer_tables = std::exchange(state_.block_tables, {});
  TL_RETURN_IF_ERROR(BindBody(query, scope));
  // In MySQL, the locking clause of a set operation belongs to its last operand.
  if (!std::holds_alternative<sql::Select>(query.body))
    state_.block_tables = std::move(last_block_tables_);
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
  if (state_.context.settings.only_full_group_by)
    TL_RETURN_IF_ERROR(CheckScopeGrouping(scope, has_rollup && !state_.IsStored()));
  TL_RETURN_IF_ERROR(ApplyLocking(query.locking, *bound, state_));
  last_block_tables_ = std::exchange(state_.block_tables, std::move(outer_tables));
  if (has_rollup) TL_RETURN_IF_ERROR(BindRollup(scope, statement_));
  InheritOrder(*bound, statement_.slots);
  OrderByRelevance(*bound, state_);
  bound->is_volatile = statement_.volatile_call_count != volatile_call_count;
  common_tables_.AddBlock(query, bound, first_slot);
  --state_.block_depth;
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
    TL_ASSIGN_OR_RETURN(LogicalQueryPointer inner,
                        BindQuery(*std::get<sql::QueryPointer>(query.body), scope.parent));
    for (const Output& output : inner->outputs) {
      from.columns.Add({.name = output.column.name, .value = MakeOutputReference(output)});
    }
    from.group.sources.push_back(MakeDerivedSource(std::move(inner)));
  }
  SelectAll(std::move(from), scope);
  return OkStatus();
}

Status QueryBinder::BindSelect(const sql::Select& select, Scope& scope) {
  LogicalQuery& query = *scope.query;
  scope.select = &select;
  if (select.from != nullptr) {
    TL_ASSIGN_OR_RETURN(BoundFrom from, tables_.BindFrom(*select.from, scope.parent));
    query.from = std::move(from.group);
    scope.columns = std::move(from.columns);
    if (state_.block_depth == 1 && !statement_.is_select) outermost_columns_ = scope.columns;
  }
  // WHERE applies before the copies for ROLLUP exist.
  Namespace input_columns;
  if (select.with_rollup) {
    input_columns = scope.columns;
    SeparateEqualColumns(statement_.slots, scope);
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
  TL_RETURN_IF_ERROR(statement_.ChargeWork(query.outputs.size() / 4));
  if (select.with_rollup) std::swap(scope.columns, input_columns);
  TL_RETURN_IF_ERROR(BindWhere(select.where, scope));
  if (select.with_rollup) std::swap(scope.columns, input_columns);
  TL_RETURN_IF_ERROR(BindGroupBy(select, scope));
  if (select.having != nullptr) {
    scope.clause = {"having clause", AliasRule::kHaving, true};
    TL_ASSIGN_OR_RETURN(query.having, expressions_.BindCondition(*select.having, scope));
    if (ReadsAny(query.having, GetWindowSlots(query))) {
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
  LogicalQuery& query = *scope.query;
  if (node.kind == Kind::kColumn) {
    TL_ASSIGN_OR_RETURN(const ScopeColumn column, ResolveColumn(node, scope));
    TL_RETURN_IF_ERROR(statement_.ChargeCopy(column.value));
    // The tables of information_schema are views in MySQL, whose columns keep their own case.
    const bool is_virtual =
        column.source != nullptr && column.source->kind == Source::Kind::kVirtual;
    const std::string& name = is_virtual && !item.has_alias ? column.name : item.name;
    if (!scope.select->group_by.empty() && FindOwnColumn(node, scope) != nullptr)
      scope.selected_columns[query.outputs.size()] = column.id;
    AddOutput(column.value, DescribeColumn(column, name), own_slots, query, statement_.slots);
    return OkStatus();
  }
  if (node.kind != Kind::kStar) {
    const auto target = target_columns_.find(&node);
    TL_ASSIGN_OR_RETURN(Expression value,
                        target == target_columns_.end()
                            ? expressions_.BindExpression(node, scope)
                            : expressions_.BindColumnValue(node, target->second, scope));
    AddOutput(std::move(value), {.name = item.name}, own_slots, query, statement_.slots);
    return OkStatus();
  }
  const size_t earlier_count = query.outputs.size();
  for (const ScopeColumn& column :
       node.table.empty() ? scope.columns.unqualified : scope.columns.qualified) {
    if ((node.table.empty() || node.table == column.table_alias) &&
        (node.database.empty() || node.database == column.database)) {
      TL_RETURN_IF_ERROR(statement_.ChargeCopy(column.value));
      if (!scope.select->group_by.empty()) scope.selected_columns[query.outputs.size()] = column.id;
      AddOutput(column.value, DescribeColumn(column, column.name), own_slots, query,
                statement_.slots);
    }
  }
  if (query.outputs.size() > earlier_count) return OkStatus();
  if (node.table.empty()) return MakeError(errors::kNoTablesUsed, "No tables used");
  return MakeError(errors::kBadTable, "Unknown table '{}'", node.table);
}

Status QueryBinder::BindGroupBy(const sql::Select& select, Scope& scope) {
  LogicalQuery& query = *scope.query;
  scope.clause = {"group statement", AliasRule::kAfterColumns};
  SlotSet computed_slots = GetComputedSlots(query);
  for (const auto& [slot, arguments] : scope.grouping_calls) computed_slots.insert(slot);
  for (const sql::ExpressionPointer& node : select.group_by) {
    TL_RETURN_IF_ERROR(statement_.ChargeWork(1 + query.group_keys.size() / 64));
    TL_ASSIGN_OR_RETURN(Expression key, BindSortKey(*node, scope, /*prefers_alias=*/false));
    if (ReadsAny(key, computed_slots)) {
      return MakeError(errors::kInvalidGroupKey, "Can't group on '{}'",
                       expression::FormatExpression(*key));
    }
    if (const ScopeColumn* column = FindOwnColumn(*node, scope)) {
      scope.grouped_columns.insert(column->id);
    } else if (const std::optional<size_t> index = FindGroupedOutput(*node, query)) {
      if (scope.selected_columns.contains(*index))
        scope.grouped_columns.insert(scope.selected_columns[*index]);
      if (select.with_rollup) SeparateEqualOutput(query.outputs[*index], statement_.slots, scope);
      key = query.outputs[*index].value;
    }
    query.group_keys.push_back(std::move(key));
    query.is_grouped = true;
  }
  return OkStatus();
}

StatusOr<Expression> QueryBinder::BindSortKey(const sql::Expression& node, Scope& scope,
                                              bool prefers_alias) {
  const LogicalQuery& query = *scope.query;
  if (IsPosition(node)) {
    TL_ASSIGN_OR_RETURN(const Expression constant, BindLiteral(node, state_.collation));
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

}  // namespace twinleaf::binder

#include "binder/function_binder.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "binder/created_text.h"
#include "binder/expression_binder.h"
#include "binder/json_scalar.h"
#include "binder/metadata_collation.h"
#include "binder/quotient_digits.h"
#include "binder/stored_function.h"
#include "binder/variable_binder.h"
#include "binder/window_binder.h"
#include "expression/coercion/coercion.h"
#include "expression/function.h"
#include "expression/operands/operand.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;
using expression::MakeCall;
using expression::MakeConstant;

// An aggregate belongs to the innermost query that has one of its columns, if it is allowed there.
// `earlier_counts` has the column_reference_count of `scope` and of its ancestors from before the
// arguments were bound. Slots do not suffice: an alias has them too, and a merged constant has
// none.
Scope& FindAggregateOwner(const expression::Aggregate& aggregate,
                          const std::vector<size_t>& earlier_counts, bool is_stored, Scope& scope) {
  SlotSet slots;
  for (const Expression& argument : aggregate.call().arguments) CollectSlots(argument, &slots);
  for (const auto& [key, order] : aggregate.call().order_by) CollectSlots(key, &slots);
  size_t level = 0;
  for (Scope* owner = &scope; owner != nullptr; owner = owner->parent) {
    if (owner->column_reference_count == earlier_counts[level++]) {
      if (Subtract(slots, owner->outer_slots).empty()) continue;
      // An alias of `owner` moves the aggregate only out of a clause that allows none. MySQL
      // stores a view with the expressions of such aliases.
      if (scope.clause.allows_aggregates && !is_stored) break;
    }
    return owner->clause.allows_aggregates ? *owner : scope;
  }
  return scope;
}

}  // namespace

Expression ConvertBitsToInteger(const Expression& value) {
  return value->type().id == TypeId::kBit
             ? expression::MakeCast(value, DataType::BigInt(/*is_unsigned=*/true))
             : value;
}

void ConvertStoredPredicates(const sql::ExpressionList& nodes, std::span<Expression> arguments) {
  for (size_t i = 0; i < nodes.size(); ++i) {
    using enum sql::Expression::Kind;
    const sql::Expression& node = *nodes[i];
    // MySQL replaces a subquery without tables by its expression.
    const auto* select =
        node.kind == kSubquery ? std::get_if<sql::Select>(&node.query->body) : nullptr;
    if (select != nullptr && select->from == nullptr) continue;
    const bool is_stored =
        node.kind == kColumn || node.kind == kSubquery || node.window != nullptr ||
        (node.kind == kFunction &&
         expression::FunctionSet{FunctionId::kMin, FunctionId::kMax, FunctionId::kAnyValue}
             .Contains(expression::FindFunctionId(node.name)));
    if (is_stored && arguments[i]->type().WithNullable(true) == DataType::Boolean()) {
      arguments[i] = expression::MakeCast(arguments[i], DataType::BigInt());
    }
  }
}

StatusOr<Expression> FunctionBinder::BindFunction(const sql::Expression& node, Scope& scope) {
  if (node.window == nullptr && !node.is_distinct && node.order_by.empty()) {
    TL_ASSIGN_OR_RETURN(Expression stored_call,
                        TryBindStoredFunction(node, scope, expressions_, state_));
    if (stored_call != nullptr) return stored_call;
  }
  if (node.window != nullptr || expression::IsAggregateName(node.name)) {
    TL_ASSIGN_OR_RETURN(Expression result, node.window != nullptr
                                               ? windows_.BindWindowFunction(node, scope)
                                               : BindAggregate(node, scope));
    return ApplyConnectionCollation(std::move(result), state_);
  }
  if (node.is_distinct || !node.order_by.empty()) {
    return MakeError(errors::kSyntax, "Function '{}' takes neither DISTINCT nor ORDER BY",
                     node.name);
  }
  if (expression::IsInternalFunction(node.name)) {
    return MakeError(errors::kUnknownFunction, "FUNCTION {} does not exist", node.name);
  }
  TL_ASSIGN_OR_RETURN(ExpressionList arguments, expressions_.BindList(node.arguments, scope));
  if (node.name == kJsonScalarFunctionName) return BindJsonScalar(arguments, state_);
  const FunctionId function = expression::FindFunctionId(node.name);
  if (expression::kJsonFunctions.Contains(function))
    ConvertStoredPredicates(node.arguments, arguments);
  if ((function == FunctionId::kCollation || function == FunctionId::kCharset) &&
      arguments.size() == 1) {
    TL_ASSIGN_OR_RETURN(arguments[0], ApplyConnectionCollationToText(arguments[0], state_));
  }
  if (node.name == "grouping") {
    if (!scope.clause.allows_aggregates || !scope.select->with_rollup || arguments.empty()) {
      return MakeError(errors::kInvalidAggregateUse, "Invalid use of group function");
    }
    const Slot slot = statement_.slots.Add(DataType::BigInt().WithNullable(false), "grouping");
    scope.grouping_calls[slot] = std::move(arguments);
    return statement_.slots.MakeReference(slot);
  }
  if (!node.text.empty()) {
    const bool is_unit_last = function == FunctionId::kDateAdd || function == FunctionId::kDateSub;
    arguments.insert(is_unit_last ? arguments.end() : arguments.begin(),
                     MakeConstant(Value::String(node.text)));
  }
  TL_RETURN_IF_ERROR(state_.derivation.DeriveArguments(function, arguments));
  TL_RETURN_IF_ERROR(state_.AddLiteralChecks(function, arguments));
  variables_.FoldNullVariables(function, arguments);
  TL_RETURN_IF_ERROR(MatchWindowScale(function, scope, arguments));
  ResolveMetadataCollations(function, arguments, scope);
  if (function == FunctionId::kStrcmp || function == FunctionId::kField)
    TL_RETURN_IF_ERROR(ApplyDefinitionCollation(arguments, scope, state_));
  // Only a table's checks need JSON_VALID() to parse bytes.
  const bool is_stored =
      state_.IsStored() && (function != FunctionId::kJsonValid || state_.view_depth == 0);
  TL_ASSIGN_OR_RETURN(Expression call,
                      expression::MakeCoercedCall(node.name, std::move(arguments), is_stored));
  if (function == FunctionId::kCurrentUser && state_.view != nullptr &&
      state_.view->is_creator_current_user) {
    return MakeConstant(Value::String(state_.view->creator_name + "@" + state_.view->creator_host),
                        call->type(), call->coercibility());
  }
  if (call->HasAny(expression::kVolatile)) ++statement_.volatile_call_count;
  state_.changes_user_locks |=
      call->IsCall({FunctionId::kGetLock, FunctionId::kReleaseLock, FunctionId::kReleaseAllLocks});
  return ApplyConnectionCollation(std::move(call), state_);
}

StatusOr<expression::AggregatePtr> FunctionBinder::BindAggregateCall(const sql::Expression& node,
                                                                     Scope& scope) {
  expression::AggregateCall call{.function = expression::FindFunctionId(node.name),
                                 .distinct = node.is_distinct};
  TL_ASSIGN_OR_RETURN(call.arguments, expressions_.BindList(node.arguments, scope));
  TL_RETURN_IF_ERROR(state_.derivation.DeriveArguments(call.function, call.arguments));
  if (expression::kJsonAggregates.Contains(call.function))
    ConvertStoredPredicates(node.arguments, call.arguments);
  // A member keeps the digits of a quotient.
  if (expression::kJsonAggregates.Contains(call.function) && !call.arguments.empty() &&
      call.arguments.back()->type().id == TypeId::kDecimal) {
    call.arguments.back() = expression::MakeCast(call.arguments.back(), DataType::Json());
  }
  if (call.function == FunctionId::kGroupConcat) {
    call.separator = node.text;
    for (Expression& argument : call.arguments) {
      if (argument->type().id == TypeId::kBit && (node.is_distinct || !node.order_by.empty())) {
        argument = expression::MakeCast(ConvertBitsToInteger(argument),
                                        DataType::Varchar(kLongTextLength, Collation::kBinary));
      }
    }
  }
  for (const sql::OrderItem& item : node.order_by) {
    TL_ASSIGN_OR_RETURN(Expression key, expressions_.BindExpression(*item.expression, scope));
    if (item.expression->kind == sql::Expression::Kind::kLiteral &&
        item.expression->literal_kind == sql::LiteralKind::kInteger) {
      const uint64_t position = key->constant().GetUint();
      if (position == 0 || position > call.arguments.size()) {
        return MakeError(errors::kUnknownColumn, "Unknown column '{}' in 'order clause'", position);
      }
      key = call.arguments[position - 1];
    }
    call.order_by.push_back(
        {std::move(key), item.is_descending ? SortOrder::kDescending : SortOrder::kAscending});
  }
  if (call.distinct &&
      (call.function == FunctionId::kCount || call.function == FunctionId::kGroupConcat))
    std::ranges::transform(call.arguments, call.arguments.begin(), MakeGroupKey);
  return expression::MakeAggregate(std::move(call));
}

StatusOr<Expression> FunctionBinder::BindAggregate(const sql::Expression& node, Scope& scope) {
  std::vector<SlotSet> earlier_outer_slots;
  std::vector<size_t> earlier_counts;
  for (Scope* inner = &scope; inner != nullptr; inner = inner->parent) {
    earlier_outer_slots.push_back(inner->outer_slots);
    earlier_counts.push_back(inner->column_reference_count);
  }
  const bool is_in_having = scope.clause.alias_rule == AliasRule::kHaving;
  const Scope::Clause clause = std::exchange(
      scope.clause,
      {scope.clause.name, is_in_having ? AliasRule::kAfterColumns : scope.clause.alias_rule});
  TL_ASSIGN_OR_RETURN(expression::AggregatePtr function, BindAggregateCall(node, scope));
  scope.clause = clause;

  Scope& owner = FindAggregateOwner(*function, earlier_counts, state_.IsStored(), scope);
  // Without GROUP BY, no temporary table of MySQL rounds the extreme or the sum of quotients.
  const DataType declared_type = function->type();
  const FunctionId function_id = function->call().function;
  if ((function_id == FunctionId::kMin || function_id == FunctionId::kMax ||
       (function_id == FunctionId::kSum && !node.is_distinct)) &&
      owner.select != nullptr && owner.select->group_by.empty()) {
    if (Expression argument = WidenQuotient(function->call().arguments[0], /*is_stored=*/false)) {
      TL_ASSIGN_OR_RETURN(
          function,
          expression::MakeAggregate({.function = function_id, .arguments = {std::move(argument)}}));
    }
  }
  const auto reads_aggregate = [&](const Expression& argument) {
    SlotSet computed_slots = GetComputedSlots(*owner.query);
    for (const auto& [slot, arguments] : owner.grouping_calls) computed_slots.insert(slot);
    return ReadsAny(argument, computed_slots);
  };
  if (!owner.clause.allows_aggregates ||
      std::ranges::any_of(function->call().arguments, reads_aggregate)) {
    return MakeError(errors::kInvalidAggregateUse, "Invalid use of group function");
  }
  std::vector<plan::AggregateOutput>& aggregates = owner.query->aggregates;
  owner.query->is_grouped = true;
  const bool is_volatile = std::ranges::any_of(
      function->call().arguments,
      [](const Expression& argument) { return argument->HasAny(expression::kVolatile); });
  auto found = std::ranges::find_if(aggregates, [&](const plan::AggregateOutput& aggregate) {
    return !is_volatile && expression::AreEqual(*aggregate.function, *function);
  });
  if (found == aggregates.end()) {
    TL_RETURN_IF_ERROR(statement_.ChargeWork(1 + aggregates.size() / 64));
    const Slot slot = statement_.slots.Add(
        RemoveBooleanWidth(function->type()), expression::FormatAggregate(*function),
        expression::DeriveCollation(function->call().arguments, node.name).coercibility);
    found = aggregates.insert(aggregates.end(), {slot, std::move(function)});
  }
  // The subqueries between read the aggregate's result, not its arguments.
  size_t level = 0;
  for (Scope* inner = &scope; inner != &owner; inner = inner->parent) {
    inner->outer_slots = std::move(earlier_outer_slots[level++]);
    inner->outer_slots.insert(found->slot);
  }
  Expression result = statement_.slots.MakeReference(found->slot);
  // An aggregate is no column, and columns of these types have their own rules of comparison.
  const TypeId id = result->type().id;
  if (function_id == FunctionId::kAvg && id == TypeId::kDecimal) {
    return MakeQuotient(std::move(result), GetAverageType(*found->function));
  }
  if (result->type().scale != declared_type.scale)
    return MakeQuotient(std::move(result), declared_type);
  if (id == TypeId::kYear || id == TypeId::kTime)
    return MakeCall(FunctionId::kCoalesce, {std::move(result)});
  return result;
}

}  // namespace twinleaf::binder

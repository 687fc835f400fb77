// Binds calls of scalar, aggregate and window functions.

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "expression/coercion/call_coercion.h"
#include "expression/coercion/operand.h"
#include "expression/function.h"
#include "planner/binder/binder.h"
#include "planner/binder/quotient_digits.h"

namespace twinleaf::planner {
namespace {

using expression::MakeCall;
using expression::MakeConstant;
using WindowKind = plan::WindowFunction::Kind;

struct WindowFunctionInfo {
  std::string_view name;
  WindowKind kind;
  size_t min_argument_count;
  size_t max_argument_count;
};

constexpr WindowFunctionInfo kWindowFunctions[] = {
    {"row_number", WindowKind::kRowNumber, 0, 0},
    {"rank", WindowKind::kRank, 0, 0},
    {"dense_rank", WindowKind::kDenseRank, 0, 0},
    {"percent_rank", WindowKind::kPercentRank, 0, 0},
    {"cume_dist", WindowKind::kCumulativeDistribution, 0, 0},
    {"ntile", WindowKind::kNtile, 1, 1},
    {"lag", WindowKind::kLag, 1, 3},
    {"lead", WindowKind::kLead, 1, 3},
    {"first_value", WindowKind::kFirstValue, 1, 1},
    {"last_value", WindowKind::kLastValue, 1, 1},
    {"nth_value", WindowKind::kNthValue, 2, 2},
};

// Merges `specification` with the named windows that it extends.
StatusOr<sql::WindowSpecification> ResolveWindow(sql::WindowSpecification specification,
                                                 const std::vector<sql::NamedWindow>& windows,
                                                 PlanningState& state) {
  constexpr size_t kNamesPerWorkUnit = 64;
  for (size_t step = 0; !specification.base_name.empty(); ++step) {
    TL_RETURN_IF_ERROR(state.ChargeWork(windows.size() / kNamesPerWorkUnit));
    const auto base = std::ranges::find_if(windows, [&](const sql::NamedWindow& window) {
      return catalog::AreNamesEqual(window.name, specification.base_name);
    });
    if (base == windows.end()) {
      return MakeError(errors::kUnknownWindow, "Window name '{}' is not defined.",
                       specification.base_name);
    }
    sql::WindowSpecification merged = base->specification;
    const bool has_order = !specification.order_by.empty();
    if (step == windows.size() || !specification.partition_by.empty() ||
        (has_order && !merged.order_by.empty()) ||
        (merged.frame && (has_order || specification.frame))) {
      return MakeError(errors::kInvalidWindowInheritance,
                       "A window that extends '{}' cannot be circular, define partitioning, or "
                       "replace its ordering or frame.",
                       base->name);
    }
    if (has_order) merged.order_by = std::move(specification.order_by);
    if (specification.frame) merged.frame = std::move(specification.frame);
    specification = std::move(merged);
  }
  return specification;
}

bool HaveSameKeys(const BoundWindow& left, const BoundWindow& right) {
  return std::ranges::equal(left.partition_keys, right.partition_keys, IsSameValue) &&
         std::ranges::equal(left.order_keys, right.order_keys,
                            [](const OrderKey& first, const OrderKey& second) {
                              return first.is_descending == second.is_descending &&
                                     IsSameValue(first.value, second.value);
                            });
}

// Completes `result`, whose value is the amount of the INTERVAL in `bound`.
StatusOr<plan::FrameBound> BindIntervalBound(const sql::FrameBound& bound, bool is_range,
                                             const BoundWindow& window, plan::FrameBound result) {
  if (!is_range || window.order_keys.size() != 1 ||
      !window.order_keys[0].value->type().IsTemporal()) {
    return MakeError(
        errors::kInvalidRangeFrame,
        "A frame with an INTERVAL requires RANGE and one ORDER BY expression with a date or time");
  }
  if (expression::GetConstantInteger(*result.value).value_or(-1) < 0) {
    return MakeError(errors::kInvalidFrame,
                     "The INTERVAL of a frame must be a non-negative constant");
  }
  const OrderKey& key = window.order_keys[0];
  const bool is_lower = (bound.kind == sql::FrameBound::Kind::kPreceding) != key.is_descending;
  TL_ASSIGN_OR_RETURN(result.value,
                      MakeCall(is_lower ? "date_sub" : "date_add",
                               {key.value, result.value, MakeConstant(Value::String(bound.unit))}));
  if (result.value->type().HasDate() != key.value->type().HasDate()) {
    return MakeUnsupportedError("a frame with an INTERVAL of days or more over a TIME");
  }
  // A boundary that overflows is NULL, which must be left to the rows with a NULL key.
  const Value extreme =
      key.value->type().HasDate()
          ? Value::FromDateTime(is_lower ? DateTime() : DateTime{9999, 12, 31, 23, 59, 59, 999'999})
          : Value::Time(is_lower ? -kMaxTime : kMaxTime);
  TL_ASSIGN_OR_RETURN(const Expression same_key,
                      MakeCall("date_add", {key.value, MakeConstant(Value::Int(0)),
                                            MakeConstant(Value::String(bound.unit))}));
  TL_ASSIGN_OR_RETURN(const Expression is_valid, MakeCall("is_not_null", {same_key}));
  TL_ASSIGN_OR_RETURN(const Expression fallback,
                      MakeCall("case", {is_valid, MakeConstant(extreme)}));
  TL_ASSIGN_OR_RETURN(result.value, MakeCall("ifnull", {result.value, fallback}));
  return result;
}

// MySQL's temporary tables, which hold the rows of a window or a sorted GROUP_CONCAT, have no BIT.
Expression ConvertBitsToInteger(const Expression& value) {
  return value->type().id == TypeId::kBit
             ? expression::MakeCast(value, DataType::BigInt(/*is_unsigned=*/true))
             : value;
}

// Returns the type of AVG of exact numbers. `average` itself has more digits.
DataType GetAverageType(const expression::Aggregate& average) {
  const DataType& argument = average.call().arguments[0]->type();
  return DataType::Numeric(GetNumericPrecision(argument) + expression::kDivisionScaleIncrement,
                           argument.scale + expression::kDivisionScaleIncrement);
}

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

void Binder::ConvertStoredPredicates(const sql::ExpressionList& nodes,
                                     std::span<Expression> arguments) {
  for (size_t i = 0; i < nodes.size(); ++i) {
    using enum sql::Expression::Kind;
    const sql::Expression& node = *nodes[i];
    // MySQL replaces a subquery without tables by its expression.
    const auto* select =
        node.kind == kSubquery ? std::get_if<sql::Select>(&node.query->body) : nullptr;
    if (select != nullptr && select->from == nullptr) continue;
    const bool is_stored =
        node.kind == kColumn || node.kind == kSubquery || node.window != nullptr ||
        (node.kind == kFunction && expression::IsOneOf(node.name, {"min", "max", "any_value"}));
    if (is_stored && arguments[i]->type().WithNullable(true) == DataType::Boolean()) {
      arguments[i] = expression::MakeCast(arguments[i], DataType::BigInt());
    }
  }
}

StatusOr<Expression> Binder::MakeQuotient(Expression value, const DataType& type) {
  return MakeCall("quotient",
                  {std::move(value), MakeConstant(GetZeroValue(type), type.WithNullable(false))});
}

StatusOr<Expression> Binder::BindFunction(const sql::Expression& node, Scope& scope) {
  if (node.window != nullptr) return BindWindowFunction(node, scope);
  if (expression::IsAggregateName(node.name)) return BindAggregate(node, scope);
  if (node.is_distinct || !node.order_by.empty()) {
    return MakeError(errors::kSyntax, "Function '{}' takes neither DISTINCT nor ORDER BY",
                     node.name);
  }
  if (expression::IsInternalFunction(node.name)) {
    return MakeError(errors::kUnknownFunction, "FUNCTION {} does not exist", node.name);
  }
  TL_ASSIGN_OR_RETURN(ExpressionList arguments, BindList(node.arguments, scope));
  if (node.name.starts_with("json_")) ConvertStoredPredicates(node.arguments, arguments);
  if (node.name == "grouping") {
    if (!scope.clause.allows_aggregates || !scope.select->with_rollup || arguments.empty()) {
      return MakeError(errors::kInvalidAggregateUse, "Invalid use of group function");
    }
    const Slot slot = state_.slots.Add(DataType::BigInt().WithNullable(false), "grouping");
    scope.grouping_calls[slot] = std::move(arguments);
    return state_.slots.MakeReference(slot);
  }
  if (!node.text.empty()) {
    const bool is_unit_last = node.name == "date_add" || node.name == "date_sub";
    arguments.insert(is_unit_last ? arguments.end() : arguments.begin(),
                     MakeConstant(Value::String(node.text)));
  }
  TL_RETURN_IF_ERROR(derivation_.DeriveArguments(node.name, arguments));
  TL_RETURN_IF_ERROR(AddLiteralChecks(node.name, arguments));
  FoldNullVariables(node.name, arguments);
  // Only a table's checks need JSON_VALID() to parse bytes.
  const bool is_stored = IsStored() && (node.name != "json_valid" || view_depth_ == 0);
  TL_ASSIGN_OR_RETURN(Expression call,
                      expression::MakeCoercedCall(node.name, std::move(arguments), is_stored));
  if (call->HasAny(expression::kVolatile)) ++state_.volatile_call_count;
  state_.changes_user_locks |= node.name == "get_lock" || node.name.starts_with("release_");
  return call;
}

StatusOr<expression::AggregatePtr> Binder::BindAggregateCall(const sql::Expression& node,
                                                             Scope& scope) {
  expression::AggregateCall call{.name = node.name, .distinct = node.is_distinct};
  TL_ASSIGN_OR_RETURN(call.arguments, BindList(node.arguments, scope));
  TL_RETURN_IF_ERROR(derivation_.DeriveArguments(node.name, call.arguments));
  if (node.name.starts_with("json_")) ConvertStoredPredicates(node.arguments, call.arguments);
  // A member keeps the digits of a quotient.
  if (node.name.starts_with("json_") && !call.arguments.empty() &&
      call.arguments.back()->type().id == TypeId::kDecimal) {
    call.arguments.back() = expression::MakeCast(call.arguments.back(), DataType::Json());
  }
  if (node.name == "group_concat") {
    call.separator = node.text;
    for (Expression& argument : call.arguments) {
      if (argument->type().id == TypeId::kBit && (node.is_distinct || !node.order_by.empty())) {
        argument = expression::MakeCast(ConvertBitsToInteger(argument),
                                        DataType::Varchar(kLongTextLength, Collation::kBinary));
      }
    }
  }
  for (const sql::OrderItem& item : node.order_by) {
    TL_ASSIGN_OR_RETURN(Expression key, BindExpression(*item.expression, scope));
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
  if (call.distinct && (call.name == "count" || call.name == "group_concat"))
    std::ranges::transform(call.arguments, call.arguments.begin(), MakeGroupKey);
  return expression::MakeAggregate(std::move(call));
}

StatusOr<Expression> Binder::BindAggregate(const sql::Expression& node, Scope& scope) {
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

  Scope& owner = FindAggregateOwner(*function, earlier_counts, IsStored(), scope);
  // Without GROUP BY, no temporary table of MySQL rounds the extreme or the sum of quotients.
  const DataType declared_type = function->type();
  if ((node.name == "min" || node.name == "max" || (node.name == "sum" && !node.is_distinct)) &&
      owner.select != nullptr && owner.select->group_by.empty()) {
    if (Expression argument = WidenQuotient(function->call().arguments[0], /*is_stored=*/false)) {
      TL_ASSIGN_OR_RETURN(function, expression::MakeAggregate(
                                        {.name = node.name, .arguments = {std::move(argument)}}));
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
    TL_RETURN_IF_ERROR(state_.ChargeWork(1 + aggregates.size() / 64));
    const Slot slot = state_.slots.Add(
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
  Expression result = state_.slots.MakeReference(found->slot);
  // An aggregate is no column, and columns of these types have their own rules of comparison.
  const TypeId id = result->type().id;
  if (node.name == "avg" && id == TypeId::kDecimal) {
    return MakeQuotient(std::move(result), GetAverageType(*found->function));
  }
  if (result->type().scale != declared_type.scale)
    return MakeQuotient(std::move(result), declared_type);
  if (id == TypeId::kYear || id == TypeId::kTime) return MakeCall("coalesce", {std::move(result)});
  return result;
}

StatusOr<Expression> Binder::BindWindowFunction(const sql::Expression& node, Scope& scope) {
  if (!scope.clause.allows_windows || scope.select == nullptr) {
    return MakeError(errors::kInvalidWindowUse,
                     "You cannot use the window function '{}' in this context.", node.name);
  }
  TL_ASSIGN_OR_RETURN(const sql::WindowSpecification specification,
                      ResolveWindow(*node.window, scope.select->windows, state_));
  const Scope::Clause clause = scope.clause;
  scope.clause.allows_windows = false;
  plan::WindowFunction function;
  TL_ASSIGN_OR_RETURN(const DataType type, BindWindowCall(node, scope, function));
  BoundWindow window;
  scope.clause.alias_rule = AliasRule::kAfterColumns;
  TL_ASSIGN_OR_RETURN(window.partition_keys, BindList(specification.partition_by, scope));
  for (const sql::OrderItem& item : specification.order_by) {
    TL_ASSIGN_OR_RETURN(Expression key, BindExpression(*item.expression, scope));
    window.order_keys.push_back({std::move(key), item.is_descending});
  }
  scope.clause = clause;

  if (const std::optional<sql::WindowFrame>& frame = specification.frame) {
    using enum sql::FrameBound::Kind;
    if (frame->start.kind == kUnboundedFollowing || frame->end.kind == kUnboundedPreceding ||
        frame->start.kind > frame->end.kind) {
      return MakeError(errors::kInvalidFrame,
                       "The frame of window function '{}' starts after its end", node.name);
    }
    function.is_range_frame = frame->is_range;
    TL_ASSIGN_OR_RETURN(function.start, BindFrameBound(frame->start, frame->is_range, window));
    TL_ASSIGN_OR_RETURN(function.end, BindFrameBound(frame->end, frame->is_range, window));
  }
  const size_t key_count = window.partition_keys.size() + window.order_keys.size();
  TL_RETURN_IF_ERROR(state_.ChargeWork(key_count * key_count / 64));
  const ExpressionList& arguments =
      function.aggregate ? function.aggregate->call().arguments : function.arguments;
  function.slot = state_.slots.Add(type, node.name + "() over",
                                   expression::DeriveCollation(arguments, node.name).coercibility);
  std::vector<BoundWindow>& windows = scope.query->windows;
  TL_RETURN_IF_ERROR(state_.ChargeWork(1 + windows.size() * windows.size() / 4));
  auto found = std::ranges::find_if(
      windows, [&](const BoundWindow& other) { return HaveSameKeys(window, other); });
  if (found == windows.end()) found = windows.insert(windows.end(), std::move(window));
  const plan::WindowFunction& added = found->functions.emplace_back(std::move(function));
  Expression result = state_.slots.MakeReference(added.slot);
  if (node.name != "avg" || type.id != TypeId::kDecimal) return ConvertBitsToInteger(result);
  // MySQL rounds the result of a window function before an expression reads it.
  const DataType average_type = GetAverageType(*added.aggregate);
  TL_ASSIGN_OR_RETURN(result, MakeQuotient(std::move(result), average_type));
  return expression::MakeCast(std::move(result), average_type);
}

StatusOr<DataType> Binder::BindWindowCall(const sql::Expression& node, Scope& scope,
                                          plan::WindowFunction& function) {
  if (node.is_distinct || node.name == "group_concat") {
    return MakeUnsupportedError("DISTINCT and GROUP_CONCAT in window functions");
  }
  if (expression::IsAggregateName(node.name)) {
    TL_ASSIGN_OR_RETURN(function.aggregate, BindAggregateCall(node, scope));
    return function.aggregate->type();
  }
  const auto* info = std::ranges::find(kWindowFunctions, node.name, &WindowFunctionInfo::name);
  if (info == std::end(kWindowFunctions)) {
    return MakeError(errors::kSyntax, "'{}' is not a window function", node.name);
  }
  if (node.arguments.size() < info->min_argument_count ||
      node.arguments.size() > info->max_argument_count) {
    return MakeError(errors::kArgumentCount,
                     "Incorrect parameter count in the call to function '{}'", node.name);
  }
  function.kind = info->kind;
  ExpressionList& arguments = function.arguments;
  TL_ASSIGN_OR_RETURN(arguments, BindList(node.arguments, scope));
  TL_RETURN_IF_ERROR(derivation_.DeriveArguments(node.name, arguments));
  switch (function.kind) {
    case WindowKind::kPercentRank:
    case WindowKind::kCumulativeDistribution:
      return DataType::Double().WithNullable(false);
    case WindowKind::kLag:
    case WindowKind::kLead: {
      if (arguments.size() < 2) arguments.push_back(MakeConstant(Value::Int(1)));
      if (arguments.size() < 3) arguments.push_back(MakeConstant(Value::Null()));
      DataType type = MergeTypes(arguments[0]->type(), arguments[2]->type());
      if (type.IsString() && !type.IsBinaryString()) {
        type.collation = expression::DeriveCollation(arguments, node.name).collation;
      }
      TL_ASSIGN_OR_RETURN(arguments[0], ConvertToMergedType(arguments[0], type));
      TL_ASSIGN_OR_RETURN(arguments[2], ConvertToMergedType(arguments[2], type));
      return type.WithNullable(true);
    }
    case WindowKind::kFirstValue:
    case WindowKind::kLastValue:
    case WindowKind::kNthValue:
      return arguments[0]->type().WithNullable(true);
    default:
      return DataType::BigInt(/*is_unsigned=*/true).WithNullable(false);
  }
}

StatusOr<plan::FrameBound> Binder::BindFrameBound(const sql::FrameBound& bound, bool is_range,
                                                  const BoundWindow& window) {
  plan::FrameBound result{static_cast<plan::FrameBound::Kind>(bound.kind), nullptr};
  if (bound.offset == nullptr) return result;
  Scope empty_scope;
  const bool has_key_type = is_range && bound.unit.empty() && !window.order_keys.empty();
  ParameterType context{has_key_type ? window.order_keys[0].value->type() : DataType::BigInt(),
                        ParameterType::Usage::kPinned};
  // An amount such as '1.5' SECOND or '1:30' HOUR_MINUTE is no integer.
  if (bound.unit == "second" || bound.unit.find('_') != std::string::npos)
    context = {DataType::Text()};
  TL_ASSIGN_OR_RETURN(result.value, BindInContext(*bound.offset, context, empty_scope));
  if (!bound.unit.empty() && bound.offset->kind == sql::Expression::Kind::kParameter) {
    // BindIntervalBound() checks the amount, so each execution has its own plan.
    result_.is_cacheable = false;
    result.value = MakeConstant(context_.parameter_stage == ParameterStage::kUntyped
                                    ? Value::Int(0)
                                    : context_.parameters[bound.offset->parameter_index]);
  }
  if (!bound.unit.empty()) return BindIntervalBound(bound, is_range, window, std::move(result));
  const DataType& type = result.value->type();
  if (type.id != TypeId::kNull && !(is_range ? type.IsNumeric() : type.IsInteger())) {
    return MakeError(errors::kInvalidFrame, "A frame offset must be a non-negative number");
  }
  if (!is_range) return result;
  if (window.order_keys.size() != 1 || !window.order_keys[0].value->type().IsNumeric()) {
    return MakeError(errors::kInvalidRangeFrame,
                     "A RANGE frame with an offset requires one numeric ORDER BY expression");
  }
  const OrderKey& key = window.order_keys[0];
  // An integer key is widened so that the boundary cannot overflow.
  const Expression value = key.value->type().IsInteger()
                               ? ConvertTo(key.value, DataType::Numeric(kMaxDecimalPrecision, 0))
                               : key.value;
  const bool is_lower = (bound.kind == sql::FrameBound::Kind::kPreceding) != key.is_descending;
  TL_ASSIGN_OR_RETURN(result.value, MakeCall(is_lower ? "-" : "+", {value, result.value}));
  return result;
}

}  // namespace twinleaf::planner

#include "binder/window_binder.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "binder/expression_binder.h"
#include "binder/function_binder.h"
#include "binder/quotient_digits.h"
#include "expression/function.h"
#include "expression/operands/operand.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;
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
                                                 LogicalStatement& statement) {
  constexpr size_t kNamesPerWorkUnit = 64;
  for (size_t step = 0; !specification.base_name.empty(); ++step) {
    TL_RETURN_IF_ERROR(statement.ChargeWork(windows.size() / kNamesPerWorkUnit));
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

bool HaveSameKeys(const LogicalWindow& left, const LogicalWindow& right) {
  return std::ranges::equal(left.partition_keys, right.partition_keys, IsSameValue) &&
         std::ranges::equal(left.order_keys, right.order_keys,
                            [](const OrderKey& first, const OrderKey& second) {
                              return first.is_descending == second.is_descending &&
                                     IsSameValue(first.value, second.value);
                            });
}

// Completes `result`, whose value is the amount of the INTERVAL in `bound`.
StatusOr<plan::FrameBound> BindIntervalBound(const sql::FrameBound& bound, bool is_range,
                                             const LogicalWindow& window, plan::FrameBound result) {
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
                      MakeCall(is_lower ? FunctionId::kDateSub : FunctionId::kDateAdd,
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
                      MakeCall(FunctionId::kDateAdd, {key.value, MakeConstant(Value::Int(0)),
                                                      MakeConstant(Value::String(bound.unit))}));
  TL_ASSIGN_OR_RETURN(const Expression is_valid, MakeCall(FunctionId::kIsNotNull, {same_key}));
  TL_ASSIGN_OR_RETURN(const Expression fallback,
                      MakeCall(FunctionId::kCase, {is_valid, MakeConstant(extreme)}));
  TL_ASSIGN_OR_RETURN(result.value, MakeCall(FunctionId::kIfnull, {result.value, fallback}));
  return result;
}

}  // namespace

StatusOr<Expression> WindowBinder::BindWindowFunction(const sql::Expression& node, Scope& scope) {
  if (!scope.clause.allows_windows || scope.select == nullptr) {
    return MakeError(errors::kInvalidWindowUse,
                     "You cannot use the window function '{}' in this context.", node.name);
  }
  TL_ASSIGN_OR_RETURN(const sql::WindowSpecification specification,
                      ResolveWindow(*node.window, scope.select->windows, statement_));
  const Scope::Clause clause = scope.clause;
  scope.clause.allows_windows = false;
  plan::WindowFunction function;
  TL_ASSIGN_OR_RETURN(const DataType type, BindWindowCall(node, scope, function));
  LogicalWindow window;
  scope.clause.alias_rule = AliasRule::kAfterColumns;
  TL_ASSIGN_OR_RETURN(window.partition_keys,
                      expressions_.BindList(specification.partition_by, scope));
  for (const sql::OrderItem& item : specification.order_by) {
    TL_ASSIGN_OR_RETURN(Expression key, expressions_.BindExpression(*item.expression, scope));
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
  TL_RETURN_IF_ERROR(statement_.ChargeWork(key_count * key_count / 64));
  const ExpressionList& arguments =
      function.aggregate ? function.aggregate->call().arguments : function.arguments;
  function.slot =
      statement_.slots.Add(RemoveBooleanWidth(type), node.name + "() over",
                           expression::DeriveCollation(arguments, node.name).coercibility);
  // This comes last, because a conversion to text would change the coercibility.
  if (function.aggregate == nullptr &&
      (function.kind == WindowKind::kLag || function.kind == WindowKind::kLead)) {
    for (Expression* value : {&function.arguments[0], &function.arguments[2]}) {
      TL_ASSIGN_OR_RETURN(*value, ConvertToMergedType(*value, type));
    }
  }
  std::vector<LogicalWindow>& windows = scope.query->windows;
  TL_RETURN_IF_ERROR(statement_.ChargeWork(1 + windows.size() * windows.size() / 4));
  auto found = std::ranges::find_if(
      windows, [&](const LogicalWindow& other) { return HaveSameKeys(window, other); });
  if (found == windows.end()) found = windows.insert(windows.end(), std::move(window));
  const plan::WindowFunction& added = found->functions.emplace_back(std::move(function));
  Expression result = statement_.slots.MakeReference(added.slot);
  if (node.name != "avg" || type.id != TypeId::kDecimal) return ConvertBitsToInteger(result);
  // MySQL rounds the result of a window function before an expression reads it.
  const DataType average_type = GetAverageType(*added.aggregate);
  TL_ASSIGN_OR_RETURN(result, MakeQuotient(std::move(result), average_type));
  return expression::MakeCast(std::move(result), average_type);
}

StatusOr<DataType> WindowBinder::BindWindowCall(const sql::Expression& node, Scope& scope,
                                                plan::WindowFunction& function) {
  if (node.is_distinct || expression::FindFunctionId(node.name) == FunctionId::kGroupConcat) {
    return MakeUnsupportedError("DISTINCT and GROUP_CONCAT in window functions");
  }
  if (expression::IsAggregateName(node.name)) {
    TL_ASSIGN_OR_RETURN(function.aggregate, functions_.BindAggregateCall(node, scope));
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
  TL_ASSIGN_OR_RETURN(arguments, expressions_.BindList(node.arguments, scope));
  TL_RETURN_IF_ERROR(
      state_.derivation.DeriveArguments(expression::FindFunctionId(node.name), arguments));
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

StatusOr<plan::FrameBound> WindowBinder::BindFrameBound(const sql::FrameBound& bound, bool is_range,
                                                        const LogicalWindow& window) {
  plan::FrameBound result{static_cast<plan::FrameBound::Kind>(bound.kind), nullptr};
  if (bound.offset == nullptr) return result;
  Scope empty_scope;
  const bool has_key_type = is_range && bound.unit.empty() && !window.order_keys.empty();
  ParameterType context{has_key_type ? window.order_keys[0].value->type() : DataType::BigInt(),
                        ParameterType::Usage::kPinned};
  // An amount such as '1.5' SECOND or '1:30' HOUR_MINUTE is no integer.
  if (bound.unit == "second" || bound.unit.find('_') != std::string::npos)
    context = {DataType::Text()};
  TL_ASSIGN_OR_RETURN(result.value,
                      expressions_.BindInContext(*bound.offset, context, empty_scope));
  if (!bound.unit.empty() && bound.offset->kind == sql::Expression::Kind::kParameter) {
    // BindIntervalBound() checks the amount, so each execution has its own plan.
    state_.properties.is_cacheable = false;
    result.value = MakeConstant(state_.context.parameter_stage == ParameterStage::kUntyped
                                    ? Value::Int(0)
                                    : state_.context.parameters[bound.offset->parameter_index]);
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
  TL_ASSIGN_OR_RETURN(result.value, MakeCall(is_lower ? FunctionId::kSubtract : FunctionId::kAdd,
                                             {value, result.value}));
  return result;
}

}  // namespace twinleaf::binder

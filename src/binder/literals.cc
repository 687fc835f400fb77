#include "binder/literals.h"

#include <utility>

#include "base/errors.h"
#include "binder/created_text.h"
#include "binder/type_name.h"
#include "expression/coercion/coercion.h"
#include "types/conversion.h"
#include "types/latin1.h"

namespace twinleaf::binder {
namespace {

using expression::MakeConstant;

Expression MakeString(std::string_view text, Collation collation) {
  Value value = Value::String(text);
  DataType type = GetLiteralType(value);
  if (collation == Collation::kBinary) type.length = text.size();
  if (type.collation != Collation::kBinary) type.collation = collation;
  return MakeConstant(std::move(value), std::move(type));
}

StatusOr<Expression> MakeTemporal(const std::string& text, TypeId id, std::string_view type_name) {
  if (id == TypeId::kTime) {
    const std::optional<ParsedTime> time = ParseTime(text);
    if (time && !time->has_trailing_text && std::abs(time->value) <= kMaxTime) {
      return MakeConstant(Value::Time(time->value),
                          DataType::Temporal(id, time->fractional_digits).WithNullable(false));
    }
  } else if (const std::optional<ParsedDateTime> date = ParseDateTime(text);
             date && !date->has_trailing_text && !date->value.HasZeroPart() &&
             date->has_time == (id == TypeId::kDateTime)) {
    const DataType type = DataType::Temporal(id, date->fractional_digits).WithNullable(false);
    return expression::MakeCast(MakeString(text, kDefaultCollation), type);
  }
  return MakeError(errors::kIncorrectLiteral, "Incorrect {} value: '{}'", type_name, text);
}

// Unlike other parameters, it has its declared type, and its collation ranks like a column's.
StatusOr<Expression> BindProgramVariable(const sql::Expression& node) {
  TL_ASSIGN_OR_RETURN(const Collation default_collation, FindCollation(node.text));
  TL_ASSIGN_OR_RETURN(const DataType type, ResolveTypeName(*node.type, default_collation));
  Expression parameter = expression::MakeParameter(node.parameter_index, type);
  return type.IsString() ? ConvertToCollation(parameter, type.collation) : parameter;
}

}  // namespace

StatusOr<Expression> BindLiteral(const sql::Expression& node, Collation connection_collation) {
  using enum sql::LiteralKind;
  switch (node.literal_kind) {
    case kNull:
      return MakeConstant(Value::Null());
    case kBoolean:
      return MakeConstant(Value::Bool(node.text == "1"), DataType::Boolean().WithNullable(false));
    case kInteger:
    case kUnsignedInteger:
    case kDecimal:
    case kDouble: {
      TL_ASSIGN_OR_RETURN(Value number, ParseNumericLiteral(node.text));
      return MakeConstant(std::move(number));
    }
    case kBinaryString:
      return MakeString(node.text, Collation::kBinary);
    case kString:
    case kHexadecimal:
      break;
    case kDate:
      return MakeTemporal(node.text, TypeId::kDate, "DATE");
    case kTime:
      return MakeTemporal(node.text, TypeId::kTime, "TIME");
    case kTimestamp:
      return MakeTemporal(node.text, TypeId::kDateTime, "DATETIME");
  }
  if (!node.name.empty()) {
    TL_ASSIGN_OR_RETURN(const Collation collation, FindDefaultCollation(node.name));
    // The text of a latin1 client has been decoded already.
    const bool is_bytes = node.literal_kind == kHexadecimal || !IsLatin1(connection_collation);
    return MakeString(IsLatin1(collation) && is_bytes ? DecodeLatin1(node.text) : node.text,
                      collation);
  }
  if (node.literal_kind == kHexadecimal) return expression::MakeHexLiteral(node.text);
  return MakeString(node.text, connection_collation);
}

StatusOr<Expression> BindParameter(const sql::Expression& node, BindingState& state) {
  const uint32_t index = node.parameter_index;
  if (state.context.parameter_stage == ParameterStage::kUntyped)
    return state.derivation.MakeMarker(index);
  if (index >= state.context.parameters.size()) {
    return MakeError(errors::kInvalidArgument, "Parameter {} has no value", index + 1);
  }
  if (node.variable_slot) return BindProgramVariable(node);
  if (node.literal_kind == sql::LiteralKind::kHexadecimal) {
    // Only a constant can be both a string and a number.
    state.properties.is_cacheable = false;
    return expression::MakeHexLiteral(state.context.parameters[index].GetString());
  }
  if (index < state.context.parameter_types.size()) {
    if (!state.parameters_fit && state.context.parameters[index].is_null())
      return state.derivation.MakeMarker(index);
    return expression::MakeDerivedParameter(index, state.context.parameters[index],
                                            state.context.parameter_types[index],
                                            state.parameters_fit, state.collation);
  }
  DataType type = GetParameterType(state.context.parameters[index]);
  if (type.IsString() && !type.IsBinaryString()) {
    type.collation =
        node.literal_kind == sql::LiteralKind::kBinaryString ? Collation::kBinary : state.collation;
  }
  return node.literal_kind == sql::LiteralKind::kNull
             ? expression::MakeParameter(index, std::move(type))
             : expression::MakeLiteralParameter(index, std::move(type));
}

std::optional<Value> EvaluateWhileBinding(const Expression& value, BindingState& state) {
  if (value->HasAny(~unsigned{expression::kUsesParameters})) return std::nullopt;
  if (value->HasAny(expression::kUsesParameters)) state.properties.is_cacheable = false;
  expression::EvaluationContext evaluation;
  evaluation.parameters = state.context.parameters;
  Value result;
  if (!EvaluateIfShort(*value, evaluation, &result).ok()) return std::nullopt;
  return result;
}

}  // namespace twinleaf::binder

#include "binder/json_scalar.h"

#include <optional>
#include <utility>

#include "base/errors.h"
#include "binder/literals.h"
#include "types/conversion.h"
#include "types/json_binary_scalar.h"

namespace twinleaf::binder {
namespace {

constexpr int kTimestampFieldType = 7;
constexpr int kMaxFieldType = 255;

std::optional<JsonDocument> MakeScalar(const ExpressionList& arguments, BindingState& state) {
  if (arguments.size() != 2 || state.stored_expression_depth > 0) return std::nullopt;
  const std::optional<Value> number = EvaluateWhileBinding(arguments[0], state);
  const std::optional<Value> value = EvaluateWhileBinding(arguments[1], state);
  if (!number || number->is_null() || !value) return std::nullopt;
  const Int128 field_type = ConvertToInteger(*number);
  if (field_type == kTimestampFieldType) {
    if (value->kind() != ValueKind::kDateTime) return std::nullopt;
    JsonDocument scalar = ConvertToJson(*value, arguments[1]->type(), TimeZone());
    scalar.get_binary().set_subtype(static_cast<uint8_t>(JsonSqlType::kTimestamp));
    return scalar;
  }
  if (field_type < 0 || field_type > kMaxFieldType || value->kind() != ValueKind::kString)
    return std::nullopt;
  return MakeJsonBinaryScalar(static_cast<int>(field_type), value->GetString());
}

}  // namespace

StatusOr<Expression> BindJsonScalar(const ExpressionList& arguments, BindingState& state) {
  const std::optional<JsonDocument> scalar = MakeScalar(arguments, state);
  if (!scalar) {
    return MakeError(errors::kInvalidArgument,
                     "{}() needs the constants {} and a DATETIME, or another field type up to {} "
                     "and a string, outside a table definition",
                     kJsonScalarFunctionName, kTimestampFieldType, kMaxFieldType);
  }
  TL_ASSIGN_OR_RETURN(Value document, MakeJsonValue(*scalar));
  return expression::MakeConstant(std::move(document));
}

}  // namespace twinleaf::binder

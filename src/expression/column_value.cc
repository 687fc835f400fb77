#include "expression/column_value.h"

#include "expression/function.h"
#include "expression/operand_traits.h"
#include "types/format.h"

namespace twinleaf::expression {
namespace {

// local_timestamp(timestamp, is_same_size_column)
Value ConvertThroughLocalTime(const Invocation& call) {
  const EvaluationContext& context = call.context;
  const bool copies_bytes =
      call.GetInt(1) != 0 && context.allow_zero_dates && context.allow_zero_date_parts;
  if (copies_bytes || call.GetDateTime(0) == DateTime()) return call.arguments[0];
  const TimeZone zone = context.time_zone;
  return Value::Timestamp(zone.ConvertToUtc(zone.ConvertToLocal(call.GetDateTime(0))));
}

// Replaces a text with a UTC offset by the local time.
Value RemoveUtcOffset(const Invocation& call) {
  const Value& text = call.arguments[0];
  if (call.context.time_zone.is_utc()) return text;
  const std::optional<ParsedDateTime> parsed = ConvertToDateTime(text, call.context);
  if (!parsed || !parsed->utc_offset_seconds) return text;
  const Value local = Value::FromDateTime(parsed->value);
  return Value::String(FormatValue(local, GetLiteralType(local)));
}

constexpr Function kFunctions[] = {
    {"local_timestamp", "vi", InferFirstType, ConvertThroughLocalTime, Function::kNeverNull},
    {"local_time_text", "x", InferFirstType, RemoveUtcOffset, Function::kNeverNull},
};

}  // namespace

StatusOr<ExpressionPtr> MakeAutomaticValue(ExpressionPtr value, const DataType& column) {
  if (column.id != TypeId::kTimestamp || !value->IsCall("now")) return value;
  return MakeCall("statement_timestamp", value->arguments());
}

StatusOr<ExpressionPtr> MakeAssignedValue(ExpressionPtr value, const ExpressionPtr& origin,
                                          const DataType& column) {
  if (column.id != TypeId::kTimestamp) return value;
  if (IsPreparedParameter(origin) && IsText(value)) return MakeCall("local_time_text", {value});
  if (value->type().id != TypeId::kTimestamp) return value;
  // MySQL stores two fractional digits in a byte.
  const bool has_same_size = (value->type().scale + 1) / 2 == (column.scale + 1) / 2;
  return MakeCall("local_timestamp",
                  {value, MakeConstant(Value::Bool(IsColumn(origin) && has_same_size))});
}

std::span<const Function> GetColumnValueFunctions() { return kFunctions; }

}  // namespace twinleaf::expression

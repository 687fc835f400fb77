#include "catalog/timestamp_default.h"

#include <string_view>

#include "types/conversion.h"

namespace twinleaf::catalog {

std::optional<Value> GetTimestampDefault(const Column& column) {
  if (column.type.id != TypeId::kTimestamp || !column.default_expression) return std::nullopt;
  const std::string_view text = *column.default_expression;
  if (!text.starts_with('\'') || text.find('\'', 1) != text.size() - 1) return std::nullopt;
  Value value = Value::String(text.substr(1, text.size() - 2));
  ConversionContext utc{.allow_zero_dates = true, .allow_zero_date_parts = true};
  if (!AssignToColumn(GetLiteralType(value), column.type, {column.name}, utc, &value).ok()) {
    return std::nullopt;
  }
  return value;
}

}  // namespace twinleaf::catalog

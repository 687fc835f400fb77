#include "ddl/recovery/json_expression.h"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <vector>

#include "binder/json_scalar.h"
#include "mysql/constants.h"
#include "types/format.h"
#include "types/json.h"
#include "types/json_binary_scalar.h"

namespace twinleaf::ddl {
namespace {

using mysql::FieldType;

// Returns whether `document` has a scalar whose JSON text parses as another type.
bool HasSqlScalar(const JsonDocument& document) {
  if (document.is_structured()) return std::any_of(document.begin(), document.end(), HasSqlScalar);
  if (!document.is_number_integer()) return GetJsonSqlType(document) != JsonSqlType::kNone;
  return ParseJson(FormatJson(document))->is_number_unsigned() != document.is_number_unsigned();
}

// CAST has no target for `sql_type`, but a column of JSON_TABLE has it. Returns a subquery for
// `result`, in which `v` is that column with the value of `json_text`.
std::string FormatTypedSubquery(std::string_view sql_type, std::string_view json_text,
                                std::string_view result = "v") {
  return fmt::format("(SELECT {} FROM JSON_TABLE({}, '$' COLUMNS (v {} PATH '$')) AS t)", result,
                     QuoteString(json_text), sql_type);
}

// Only for scalars without another expression, because release 0.4.0 lacks the function.
std::string FormatExactScalar(int field_type, std::string_view literal) {
  return fmt::format("{}({}, {})", binder::kJsonScalarFunctionName, field_type, literal);
}

std::string FormatTimestampScalar(const JsonDocument& document, const std::string& text) {
  if (text >= "1970-01-01 00:00:01" && text < "2038-01-19 03:14:08")
    return FormatTypedSubquery("TIMESTAMP(6)", FormatJson(document));
  // No column can hold this text in UTC.
  return FormatExactScalar(static_cast<int>(FieldType::kTimestamp),
                           "TIMESTAMP " + QuoteString(text));
}

std::string FormatBinaryScalar(const JsonBinaryScalar& scalar) {
  std::string literal = fmt::format("x'{}'", FormatHex(scalar.bytes));
  const auto format_blob = [&](std::string_view sql_type) {
    return FormatTypedSubquery(sql_type, "null", fmt::format("IFNULL(v, {})", literal));
  };
  switch (static_cast<FieldType>(scalar.field_type)) {
    case FieldType::kBit: {
      uint64_t bits = 0;
      for (const char byte : scalar.bytes) bits = bits << 8 | static_cast<uint8_t>(byte);
      return FormatTypedSubquery(fmt::format("BIT({})", 8 * scalar.bytes.size()),
                                 std::to_string(bits));
    }
    case FieldType::kString:
      return fmt::format("CAST({} AS BINARY({}))", literal, scalar.bytes.size());
    case FieldType::kTinyBlob:
      return format_blob("TINYBLOB");
    case FieldType::kBlob:
      return format_blob("BLOB");
    case FieldType::kMediumBlob:
      return format_blob("MEDIUMBLOB");
    case FieldType::kLongBlob:
      return format_blob("LONGBLOB");
    case FieldType::kVarchar:
      return literal;
    default:
      return FormatExactScalar(scalar.field_type, literal);
  }
}

// Returns the operand of a CAST to JSON that yields `document`, which is not split further.
std::string FormatOperand(const JsonDocument& document) {
  const std::string text = GetJsonString(document).value_or("");
  switch (GetJsonSqlType(document)) {
    case JsonSqlType::kDecimal:
      return text.find('.') == std::string::npos ? "CAST(" + text + " AS DECIMAL(65))" : text;
    case JsonSqlType::kDate:
      return "DATE " + QuoteString(text);
    case JsonSqlType::kTime:
      return "TIME " + QuoteString(text);
    case JsonSqlType::kDateTime:
      return "TIMESTAMP " + QuoteString(text);
    case JsonSqlType::kTimestamp:
      return FormatTimestampScalar(document, text);
    case JsonSqlType::kBit:
    case JsonSqlType::kBlob:
      return FormatBinaryScalar(ParseJsonBinaryScalar(text));
    case JsonSqlType::kNone:
      break;
  }
  if (!document.is_number_integer()) return QuoteString(FormatJson(document));
  return fmt::format("CAST({} AS {})", FormatJson(document),
                     document.is_number_unsigned() ? "UNSIGNED" : "SIGNED");
}

std::string FormatDocument(const JsonDocument& document) {
  if (!document.is_structured() || !HasSqlScalar(document)) {
    return fmt::format("CAST({} AS JSON)", FormatOperand(document));
  }
  std::vector<std::string> arguments;
  for (const auto& item : document.items()) {
    if (document.is_object()) arguments.push_back(QuoteString(item.key()));
    arguments.push_back(FormatDocument(item.value()));
  }
  return fmt::format("JSON_{}({})", document.is_object() ? "OBJECT" : "ARRAY",
                     fmt::join(arguments, ", "));
}

}  // namespace

std::string FormatJsonExpression(const Value& value) {
  const JsonDocument document = GetJsonDocument(value);
  return HasSqlScalar(document) ? FormatDocument(document) : FormatLiteral(value);
}

}  // namespace twinleaf::ddl

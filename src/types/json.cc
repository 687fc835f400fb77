#include "types/json.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "types/conversion.h"
#include "types/errors.h"
#include "types/format.h"
#include "types/key_encoding.h"

namespace twinleaf {
namespace {

Status CheckDepth(const JsonDocument& document, int remaining_depth = kMaxJsonDepth) {
  if (!document.is_structured()) return OkStatus();
  if (remaining_depth == 0) {
    return MakeError(errors::kJsonTooDeep, "The JSON document exceeds the maximum depth of {}.",
                     kMaxJsonDepth);
  }
  for (const JsonDocument& child : document)
    TL_RETURN_IF_ERROR(CheckDepth(child, remaining_depth - 1));
  return OkStatus();
}

std::string FormatJsonDouble(double number) {
  const std::string text = FormatDouble(number);
  return text.find_first_of(".e") == std::string::npos ? text + ".0" : text;
}

// Parses normalized text, in which a number that is not a normalized double is a DECIMAL.
class NormalizedTextParser : public nlohmann::detail::json_sax_dom_parser<JsonDocument> {
 public:
  explicit NormalizedTextParser(JsonDocument& result)
      : json_sax_dom_parser(result, /*allow_exceptions_=*/false) {}

  bool number_float(double number, const std::string& text) {
    if (text == FormatJsonDouble(number)) return json_sax_dom_parser::number_float(number, text);
    JsonDocument::binary_t digits({text.begin(), text.end()});
    return binary(digits);
  }
};

// Returns the number that MySQL's protocol has for a binary string type.
int GetBinaryFieldType(const DataType& type) {
  if (type.id != TypeId::kText) return 15;
  if (type.length == kTextLength) return 252;
  return type.length == kTinyTextLength ? 249 : type.length == kMediumTextLength ? 250 : 251;
}

std::string GetDecimalText(const JsonDocument& document) {
  return {document.get_binary().begin(), document.get_binary().end()};
}

// `line_start` is a line break and the current indentation, or empty for a single line.
void AppendJson(const JsonDocument& document, const std::string& line_start, std::string* output) {
  if (document.is_structured()) {
    const std::string inner_line_start = line_start.empty() ? "" : line_start + "  ";
    output->push_back(document.is_array() ? '[' : '{');
    for (auto child = document.begin(); child != document.end(); ++child) {
      if (child != document.begin()) output->append(line_start.empty() ? ", " : ",");
      output->append(inner_line_start);
      if (document.is_object()) {
        AppendJson(child.key(), "", output);
        output->append(": ");
      }
      AppendJson(*child, inner_line_start, output);
    }
    output->append(document.empty() ? "" : line_start).push_back(document.is_array() ? ']' : '}');
  } else if (document.is_number_float()) {
    output->append(FormatJsonDouble(document.get<double>()));
  } else if (document.is_binary()) {
    output->append(GetDecimalText(document));
  } else {
    output->append(document.dump(-1, ' ', false, JsonDocument::error_handler_t::replace));
  }
}

void AppendJsonSortKey(const JsonDocument& document, std::string* key) {
  enum Rank : char { kEnd, kNull, kNumber, kString, kObject, kArray, kFalse, kTrue };
  if (document.is_structured()) {
    key->push_back(document.is_array() ? kArray : kObject);
    for (auto child = document.begin(); child != document.end(); ++child) {
      if (document.is_object()) AppendJsonSortKey(child.key(), key);
      AppendJsonSortKey(*child, key);
    }
    key->push_back(kEnd);
  } else if (document.is_number() || document.is_binary()) {
    // The double orders numbers of any magnitude, and the decimal separates large integers.
    const Value number = GetJsonScalar(document);
    key->push_back(kNumber);
    AppendKeyPart(Value::Double(ConvertToDouble(number)), DataType::Double(), SortOrder::kAscending,
                  key);
    AppendKeyPart(Value::FromDecimal(ConvertToDecimal(number)), DataType::Numeric(1, 0),
                  SortOrder::kAscending, key);
  } else if (document.is_string()) {
    key->push_back(kString);
    AppendSortKey(document.get_ref<const std::string&>(), Collation::kBinary, key);
  } else if (document.is_boolean()) {
    key->push_back(document.get<bool>() ? kTrue : kFalse);
  } else {
    key->push_back(kNull);
  }
}

}  // namespace

StatusOr<JsonDocument> ParseJson(std::string_view text) {
  // The parser and the destructor are iterative, so the depth is checked afterwards.
  JsonDocument document = JsonDocument::parse(text, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded() || text.find('\0') != std::string_view::npos) {
    return MakeError(errors::kInvalidJsonArgument, "Invalid JSON text: '{:.64}'", text);
  }
  TL_RETURN_IF_ERROR(CheckDepth(document));
  return document;
}

JsonDocument GetJsonDocument(const Value& value) {
  JsonDocument document;
  NormalizedTextParser parser(document);
  if (!JsonDocument::sax_parse(value.GetString(), &parser) || !CheckDepth(document).ok())
    return nullptr;
  return document;
}

StatusOr<Value> MakeJsonValue(const JsonDocument& document) {
  TL_RETURN_IF_ERROR(CheckDepth(document));
  const std::string text = FormatJson(document);
  if (text.size() > kMaxStringSize) return MakeResultTooLargeError("json");
  return Value::Json(text);
}

std::string FormatJson(const JsonDocument& document) {
  std::string text;
  AppendJson(document, "", &text);
  return text;
}

std::string FormatIndentedJson(const JsonDocument& document) {
  std::string text;
  AppendJson(document, "\n", &text);
  return text;
}

JsonDocument ConvertToJson(const Value& value, const DataType& type, TimeZone time_zone) {
  switch (value.kind()) {
    case ValueKind::kNull:
      return nullptr;
    case ValueKind::kInt:
      if (type.WithNullable(true) == DataType::Boolean()) return value.GetInt() != 0;
      return value.GetInt();
    case ValueKind::kUint:
      if (type.id == TypeId::kBit)
        return "base64:type16:" + absl::Base64Escape(FormatValue(value, type));
      return value.GetUint();
    case ValueKind::kDecimal:
      return GetJsonDocument(Value::Json(FormatValue(value, type)));
    case ValueKind::kDouble:
      return value.GetDouble();
    case ValueKind::kJson:
      return GetJsonDocument(value);
    case ValueKind::kString:
      if (type.IsBinaryString()) {
        return fmt::format("base64:type{}:{}", GetBinaryFieldType(type),
                           absl::Base64Escape(std::string(value.GetString())));
      }
      return value.GetString();
    default:
      return FormatValue(value, DataType::Temporal(type.id, kMaxFractionalDigits), time_zone);
  }
}

Value GetJsonScalar(const JsonDocument& document) {
  if (document.is_number_float()) return Value::Double(document.get<double>());
  if (document.is_number_unsigned()) return Value::Uint(document.get<uint64_t>());
  if (document.is_number_integer()) return Value::Int(document.get<int64_t>());
  if (document.is_binary())
    return Value::FromDecimal(ConvertToDecimal(Value::String(GetDecimalText(document))));
  if (document.is_boolean()) return Value::Bool(document.get<bool>());
  if (document.is_string()) return Value::String(document.get_ref<const std::string&>());
  return Value::Null();
}

std::string GetJsonSortKey(const JsonDocument& document) {
  std::string key;
  AppendJsonSortKey(document, &key);
  return key;
}

}  // namespace twinleaf

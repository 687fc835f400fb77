#include "types/json.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <charconv>

#include "base/errors.h"
#include "base/interruption.h"
#include "types/conversion.h"
#include "types/format.h"
#include "types/json_binary_scalar.h"
#include "types/json_visitor.h"
#include "types/key_encoding.h"

namespace twinleaf {
namespace {

constexpr char kSqlTypeMarker = '\t';
constexpr std::string_view kBinaryPrefix = "base64:type";
constexpr int kBitFieldType = 16;

JsonDocument MakeSqlScalar(std::string_view text, JsonSqlType type) {
  return JsonDocument::binary({text.begin(), text.end()}, static_cast<uint8_t>(type));
}

// `text` is that of a binary string.
int ReadFieldType(std::string_view text) {
  int field_type = 0;
  std::from_chars(text.data() + kBinaryPrefix.size(), text.data() + text.size(), field_type);
  return field_type;
}

// Returns the type of a marked string, which its format determines.
JsonSqlType DetectSqlType(std::string_view text) {
  if (text.starts_with(kBinaryPrefix))
    return ReadFieldType(text) == kBitFieldType ? JsonSqlType::kBit : JsonSqlType::kBlob;
  if (text.find(' ') != std::string_view::npos) return JsonSqlType::kDateTime;
  return text.find(':') == std::string_view::npos ? JsonSqlType::kDate : JsonSqlType::kTime;
}

Status MakeDepthError() {
  return MakeError(errors::kJsonTooDeep, "The JSON document exceeds the maximum depth of {}.",
                   kMaxJsonDepth);
}

Status CheckDepth(const JsonDocument& document, int remaining_depth = kMaxJsonDepth) {
  if (!document.is_structured()) return OkStatus();
  if (remaining_depth == 0) return MakeDepthError();
  for (const JsonDocument& child : document)
    TL_RETURN_IF_ERROR(CheckDepth(child, remaining_depth - 1));
  return OkStatus();
}

std::string FormatJsonDouble(double number) {
  const std::string text = FormatDouble(number);
  return text.find_first_of(".e") == std::string::npos ? text + ".0" : text;
}

// MySQL parses an integer from 2^32 as unsigned.
bool IsParsedAsUnsigned(Int128 number) { return number > UINT32_MAX; }

// Parses JSON text. In normalized text, the markers before a scalar give its type, and a number
// that is not a normalized double is a DECIMAL.
class TextParser : public nlohmann::detail::json_sax_dom_parser<JsonDocument> {
 public:
  TextParser(std::string_view text, bool is_normalized, JsonDocument& result)
      : json_sax_dom_parser(result, /*allow_exceptions_=*/false),
        is_normalized_(is_normalized),
        remaining_(is_normalized && text.find(kSqlTypeMarker) != std::string_view::npos ? text
                                                                                        : "") {}

  bool is_too_deep() const { return depth_ > kMaxJsonDepth; }

  bool start_array(size_t size) {
    return ++depth_ <= kMaxJsonDepth && json_sax_dom_parser::start_array(size);
  }
  bool start_object(size_t size) {
    return ++depth_ <= kMaxJsonDepth && json_sax_dom_parser::start_object(size);
  }

  bool end_array() {
    --depth_;
    return json_sax_dom_parser::end_array();
  }

  bool end_object() {
    --depth_;
    return json_sax_dom_parser::end_object();
  }

  bool number_integer(int64_t number) {
    if (SkipScalar() == 0) return json_sax_dom_parser::number_integer(number);
    return AddSqlScalar(std::to_string(number), JsonSqlType::kDecimal);
  }

  bool number_unsigned(uint64_t number) {
    const size_t marker_count = SkipScalar();
    if (marker_count == 1) return AddSqlScalar(std::to_string(number), JsonSqlType::kDecimal);
    return IsParsedAsUnsigned(number) == (marker_count == 0)
               ? json_sax_dom_parser::number_unsigned(number)
               : json_sax_dom_parser::number_integer(static_cast<int64_t>(number));
  }

  bool number_float(double number, const std::string& text) {
    const bool is_decimal =
        SkipScalar() > 0 || (is_normalized_ && text != FormatJsonDouble(number));
    return is_decimal ? AddSqlScalar(text, JsonSqlType::kDecimal)
                      : json_sax_dom_parser::number_float(number, text);
  }

  bool key(std::string& text) {
    SkipScalar();
    return json_sax_dom_parser::key(text);
  }

  bool string(std::string& text) {
    const size_t marker_count = SkipScalar();
    if (marker_count == 0) return json_sax_dom_parser::string(text);
    return AddSqlScalar(text, marker_count == 1 ? DetectSqlType(text) : JsonSqlType::kTimestamp);
  }

 protected:
  // Advances `remaining_` past its first string or number, and returns the number of its markers.
  size_t SkipScalar() {
    if (remaining_.empty()) return 0;
    const size_t start = remaining_.find_first_of("\"-0123456789");
    const size_t marker_count = std::ranges::count(remaining_.substr(0, start), kSqlTypeMarker);
    size_t end = start + 1;
    if (remaining_[start] == '"') {
      while (remaining_[end] != '"') end += remaining_[end] == '\\' ? 2 : 1;
      ++end;
    } else {
      end = std::min(remaining_.find_first_not_of("+-.0123456789Ee", end), remaining_.size());
    }
    remaining_.remove_prefix(end);
    return marker_count;
  }

 private:
  bool AddSqlScalar(std::string_view text, JsonSqlType type) {
    return binary(MakeSqlScalar(text, type).get_binary());
  }

  bool is_normalized_;
  int depth_ = 0;
  // The text after the last reported scalar, or empty if the document has no marker. The base
  // parser does not report whitespace.
  std::string_view remaining_;
};

// Parses normalized text. It opens no container in its base, which therefore stores each scalar as
// the whole result.
class VisitingParser : public TextParser {
 public:
  VisitingParser(std::string_view text, JsonDocument& scalar, JsonVisitor& visitor)
      : TextParser(text, /*is_normalized=*/true, scalar), scalar_(scalar), visitor_(visitor) {}

  bool start_array(size_t /*size*/) {
    visitor_.BeginContainer(/*is_object=*/false);
    return true;
  }
  bool start_object(size_t /*size*/) {
    visitor_.BeginContainer(/*is_object=*/true);
    return true;
  }
  bool end_array() {
    visitor_.EndContainer();
    return true;
  }
  bool end_object() { return end_array(); }

  bool key(std::string& text) {
    SkipScalar();
    visitor_.VisitKey(text);
    return true;
  }

  bool null() { return TextParser::null() && VisitScalar(); }
  bool boolean(bool value) { return TextParser::boolean(value) && VisitScalar(); }
  bool number_integer(int64_t number) {
    return TextParser::number_integer(number) && VisitScalar();
  }
  bool number_unsigned(uint64_t number) {
    return TextParser::number_unsigned(number) && VisitScalar();
  }
  bool number_float(double number, const std::string& text) {
    return TextParser::number_float(number, text) && VisitScalar();
  }
  bool string(std::string& text) { return TextParser::string(text) && VisitScalar(); }

 private:
  bool VisitScalar() {
    visitor_.VisitScalar(scalar_);
    return true;
  }

  const JsonDocument& scalar_;
  JsonVisitor& visitor_;
};

// An input adapter of the JSON library, which ends early once the running step is interrupted.
struct InterruptibleInput {
  using char_type = char;  // NOLINT(readability-identifier-naming)

  int get_character() {  // NOLINT(readability-identifier-naming)
    if (offset == text.size() || (is_interruptible && poller.IsInterrupted())) return EOF;
    return static_cast<uint8_t>(text[offset++]);
  }

  std::string_view text;
  bool is_interruptible = false;
  size_t offset = 0;
  InterruptionPoller poller;
};

StatusOr<JsonDocument> ParseText(std::string_view text, bool is_normalized, bool is_interruptible) {
  JsonDocument document;
  TextParser parser(text, is_normalized, document);
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";  // The parser would skip it.
  if (text.starts_with(kByteOrderMark) ||
      !nlohmann::detail::parser<JsonDocument, InterruptibleInput>({text, is_interruptible})
           .sax_parse(&parser) ||
      text.find('\0') != std::string_view::npos) {
    if (parser.is_too_deep()) return MakeDepthError();
    return MakeError(errors::kInvalidJsonArgument, "Invalid JSON text: '{:.64}'", text);
  }
  return document;
}

// Returns how many markers precede `document` in normalized text.
size_t GetMarkerCount(const JsonDocument& document) {
  if (document.is_binary()) return GetJsonSqlType(document) == JsonSqlType::kTimestamp ? 2 : 1;
  if (!document.is_number_integer()) return 0;
  return document.is_number_unsigned() == IsParsedAsUnsigned(GetJsonScalar(document).GetInt128())
             ? 0
             : 2;
}

// Returns the number that MySQL's protocol has for a binary string type.
int GetBinaryFieldType(const DataType& type) {
  if (type.id != TypeId::kText) return type.id == TypeId::kChar ? 254 : 15;
  if (type.length == kTextLength) return 252;
  return type.length == kTinyTextLength ? 249 : type.length == kMediumTextLength ? 250 : 251;
}

std::string GetSqlScalarText(const JsonDocument& document) {
  return {document.get_binary().begin(), document.get_binary().end()};
}

// `line_start` is a line break and the current indentation, or empty for a single line.
template <bool MarksSqlTypes = false>
void AppendJson(const JsonDocument& document, const std::string& line_start, std::string* output) {
  if (MarksSqlTypes) output->append(GetMarkerCount(document), kSqlTypeMarker);
  if (document.is_structured()) {
    const std::string inner_line_start = line_start.empty() ? "" : line_start + "  ";
    output->push_back(document.is_array() ? '[' : '{');
    InterruptionPoller poller;
    for (auto child = document.begin(); child != document.end(); ++child) {
      if (MarksSqlTypes && poller.IsInterrupted()) break;
      if (child != document.begin()) output->append(line_start.empty() ? ", " : ",");
      output->append(inner_line_start);
      if (document.is_object()) {
        AppendJson(child.key(), "", output);
        output->append(": ");
      }
      AppendJson<MarksSqlTypes>(*child, inner_line_start, output);
    }
    output->append(document.empty() ? "" : line_start).push_back(document.is_array() ? ']' : '}');
  } else if (document.is_number_float()) {
    output->append(FormatJsonDouble(document.get<double>()));
  } else if (GetJsonSqlType(document) == JsonSqlType::kDecimal) {
    output->append(GetSqlScalarText(document));
  } else if (document.is_binary()) {
    AppendJson(GetSqlScalarText(document), "", output);
  } else {
    output->append(document.dump(-1, ' ', false, JsonDocument::error_handler_t::replace));
  }
}

// Appends the key of a date, a time or a binary string that has `text`.
void AppendSqlScalarKey(JsonSqlType type, std::string text, std::string* key) {
  if (type == JsonSqlType::kTimestamp) type = JsonSqlType::kDateTime;
  // Binary strings of all types have one rank, and are ordered by their field type first.
  key->push_back(static_cast<char>(std::min(type, JsonSqlType::kBit)));
  if (type == JsonSqlType::kTime) {
    AppendKeyPart(Value::Int(ParseTime(text).value_or(ParsedTime()).value), DataType::BigInt(),
                  SortOrder::kAscending, key);
    return;
  }
  if (type >= JsonSqlType::kBit) {
    JsonBinaryScalar scalar = ParseJsonBinaryScalar(text);
    key->push_back(static_cast<char>(scalar.field_type));
    text = std::move(scalar.bytes);
  }
  AppendSortKey(text, Collation::kBinary, key);
}

void AppendJsonSortKey(const JsonDocument& document, std::string* key) {
  enum Rank : char { kEnd, kNull, kNumber, kString, kObject, kArray, kFalse, kTrue, kSqlScalar };
  const JsonSqlType sql_type = GetJsonSqlType(document);
  if (document.is_structured()) {
    key->push_back(document.is_array() ? kArray : kObject);
    for (auto child = document.begin(); child != document.end(); ++child) {
      if (document.is_object()) AppendJsonSortKey(child.key(), key);
      AppendJsonSortKey(*child, key);
    }
    key->push_back(kEnd);
  } else if (sql_type > JsonSqlType::kDecimal) {
    key->push_back(kSqlScalar);
    AppendSqlScalarKey(sql_type, GetSqlScalarText(document), key);
  } else if (document.is_number() || sql_type == JsonSqlType::kDecimal) {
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

JsonSqlType GetJsonSqlType(const JsonDocument& document) {
  return document.is_binary() ? static_cast<JsonSqlType>(document.get_binary().subtype())
                              : JsonSqlType::kNone;
}

std::optional<std::string> GetJsonString(const JsonDocument& document) {
  if (document.is_string()) return document.get<std::string>();
  if (document.is_binary()) return GetSqlScalarText(document);
  return std::nullopt;
}

void AppendJsonText(const Value& value, std::string* output) {
  std::string_view text = value.GetString();
  for (size_t marker = 0; (marker = text.find(kSqlTypeMarker)) != std::string_view::npos;) {
    output->append(text.substr(0, marker));
    text.remove_prefix(marker + 1);
  }
  output->append(text);
}

StatusOr<JsonDocument> ParseJson(std::string_view text) {
  return ParseText(text, /*is_normalized=*/false, /*is_interruptible=*/true);
}

JsonDocument GetJsonDocument(const Value& value, bool is_interruptible) {
  return ParseText(value.GetString(), /*is_normalized=*/true, is_interruptible).value_or(nullptr);
}

bool VisitJson(const Value& value, JsonVisitor& visitor) {
  JsonDocument scalar;
  VisitingParser parser(value.GetString(), scalar, visitor);
  return nlohmann::detail::parser<JsonDocument, InterruptibleInput>({value.GetString()})
      .sax_parse(&parser);
}

StatusOr<Value> MakeJsonValue(const JsonDocument& document) {
  TL_RETURN_IF_ERROR(CheckDepth(document));
  std::string text;
  AppendJson</*MarksSqlTypes=*/true>(document, "", &text);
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
        return MakeJsonBinaryScalar(kBitFieldType, FormatValue(value, type));
      return value.GetUint();
    case ValueKind::kDecimal:
      return MakeSqlScalar(FormatValue(value, type), JsonSqlType::kDecimal);
    case ValueKind::kDouble:
      return value.GetDouble();
    case ValueKind::kJson:
      return GetJsonDocument(value);
    case ValueKind::kString:
      if (type.IsBinaryString())
        return MakeJsonBinaryScalar(GetBinaryFieldType(type), value.GetString());
      return value.GetString();
    default: {
      const std::string text =
          FormatValue(value, DataType::Temporal(type.id, kMaxFractionalDigits), time_zone);
      const bool is_timestamp = value.kind() == ValueKind::kTimestamp;
      return MakeSqlScalar(text, is_timestamp ? JsonSqlType::kTimestamp : DetectSqlType(text));
    }
  }
}

JsonDocument MakeJsonBinaryScalar(int field_type, std::string_view bytes) {
  return MakeSqlScalar(fmt::format("{}{}:{}", kBinaryPrefix, field_type, FormatBase64(bytes)),
                       field_type == kBitFieldType ? JsonSqlType::kBit : JsonSqlType::kBlob);
}

JsonBinaryScalar ParseJsonBinaryScalar(std::string_view text) {
  JsonBinaryScalar scalar{.field_type = ReadFieldType(text)};
  text.remove_prefix(text.rfind(':') + 1);
  absl::Base64Unescape({text.data(), text.size()}, &scalar.bytes);
  return scalar;
}

Value GetJsonScalar(const JsonDocument& document) {
  if (document.is_number_float()) return Value::Double(document.get<double>());
  if (document.is_number_unsigned()) return Value::Uint(document.get<uint64_t>());
  if (document.is_number_integer()) return Value::Int(document.get<int64_t>());
  if (GetJsonSqlType(document) == JsonSqlType::kDecimal)
    return Value::FromDecimal(ConvertToDecimal(Value::String(GetSqlScalarText(document))));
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

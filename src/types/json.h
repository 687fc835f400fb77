#ifndef TWINLEAF_TYPES_JSON_H_
#define TWINLEAF_TYPES_JSON_H_

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "types/data_type.h"
#include "types/time_zone.h"
#include "types/value.h"

namespace twinleaf {

// MySQL orders the members of an object by key length, then by key.
struct JsonKeyOrder {
  using is_transparent = void;
  bool operator()(std::string_view left, std::string_view right) const {
    return left.size() != right.size() ? left.size() < right.size() : left < right;
  }
};

template <typename Key, typename Member, typename...>
using JsonObjectMap = std::map<Key, Member, JsonKeyOrder>;

// A parsed JSON document. A Value holds its normalized text. A scalar of a JsonSqlType is a binary
// node that holds its text.
using JsonDocument = nlohmann::basic_json<JsonObjectMap>;

inline constexpr int kMaxJsonDepth = 100;

// The SQL types that a document keeps although JSON has no syntax for them, in comparison order.
// kDecimal prints as a number, and the others as strings.
//
// In the normalized text a tab precedes them, which is whitespace to a parser and occurs nowhere
// else. Two tabs precede a kTimestamp, and an integer whose text would parse with another
// signedness.
enum class JsonSqlType : uint8_t {
  kNone,
  kDecimal,
  kDate,
  kTime,
  kDateTime,
  kTimestamp,
  kBit,
  kBlob
};

JsonSqlType GetJsonSqlType(const JsonDocument& document);

// Returns the text of a string or of a scalar with a JsonSqlType, and nullopt for other documents.
std::optional<std::string> GetJsonString(const JsonDocument& document);

// Appends the text that clients see for a kJson value.
void AppendJsonText(const Value& value, std::string* output);

// The errors are 3141 (invalid text) and 3157 (depth).
StatusOr<JsonDocument> ParseJson(std::string_view text);

// Returns the document of a kJson value. If `is_interruptible`, it is null after
// IsStepInterrupted().
JsonDocument GetJsonDocument(const Value& value, bool is_interruptible = false);

// Fails if `document` is deeper than kMaxJsonDepth or larger than kMaxStringSize.
StatusOr<Value> MakeJsonValue(const JsonDocument& document);

// Returns the text that MySQL prints.
std::string FormatJson(const JsonDocument& document);
// The same with a line for each value, as JSON_PRETTY() does.
std::string FormatIndentedJson(const JsonDocument& document);

// Converts an SQL value to a document. Text becomes a JSON string; it is not parsed.
JsonDocument ConvertToJson(const Value& value, const DataType& type, TimeZone time_zone);

// Returns the SQL value of a scalar document: a number, a string, or 1 or 0 for a boolean. Returns
// NULL for other documents, including dates, times and binary strings.
Value GetJsonScalar(const JsonDocument& document);

// Returns bytes that order and equate documents as MySQL's comparison does.
std::string GetJsonSortKey(const JsonDocument& document);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_JSON_H_

#ifndef TWINLEAF_TYPES_CONVERSION_H_
#define TWINLEAF_TYPES_CONVERSION_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/time.h"
#include "types/data_type.h"
#include "types/time_zone.h"
#include "types/value.h"
#include "types/warnings.h"

// Conversions between types, with MySQL's rules.
namespace twinleaf {

// The session state that conversions read, and the warnings that they produce.
struct ConversionContext {
  // Returns `problem` if `strict` is set. Otherwise adds it to `warnings` and returns OK.
  Status Report(const Status& problem);

  // Returns whether sql_mode permits the zero month or day that `date` may have.
  bool Allows(const DateTime& date) const {
    if (!date.HasZeroPart()) return true;
    return date.GetDate() == DateTime() ? allow_zero_dates : allow_zero_date_parts;
  }

  TimeZone time_zone;
  // The start of the statement: NOW(), and the date that a TIME gets when it needs one.
  WallTime statement_time;
  // Set for INSERT, UPDATE and DELETE without IGNORE under a strict sql_mode: data loss and
  // division by zero are errors instead of warnings.
  bool strict = false;
  // Set if sql_mode lacks NO_ZERO_DATE.
  bool allow_zero_dates = false;
  // Set if sql_mode lacks NO_ZERO_IN_DATE.
  bool allow_zero_date_parts = false;
  // Set if sql_mode lacks ERROR_FOR_DIVISION_BY_ZERO.
  bool allow_division_by_zero = false;
  // Set for a schema job that lacks catalog::ChangeSettings::copies_bytes_of_bits.
  bool converts_bits_to_digits = false;
  WarningList warnings;
};

// The largest string that a function returns: MySQL's default max_allowed_packet.
inline constexpr size_t kMaxStringSize = size_t{64} << 20;
Status MakeResultTooLargeError(std::string_view function_name);

ValueKind GetValueKind(const DataType& type);

// Returns the number of a non-NULL `value` of an ENUM or SET.
inline uint64_t GetMemberNumber(const DataType& type, const Value& value) {
  if (!value.IsMarked()) return GetMemberNumber(type, value.GetString());
  return type.id == TypeId::kEnum
             ? 0
             : GetMemberNumber(type, value.GetString()) | GetMemberNumber(type, ",");
}

// Returns the type of a literal. A string gets the default collation.
DataType GetLiteralType(const Value& value);

// The longest VARCHAR of utf8mb4, which MySQL also gives to string parameters.
inline constexpr uint32_t kStringParameterLength = 16383;
// Returns a type that fits every value with the same GetParameterSignature(), so that one plan
// serves all of them. A plan cache key includes the signature of each parameter.
DataType GetParameterType(const Value& value);
uint8_t GetParameterSignature(const Value& value);

// Parses an unsigned numeric literal: an integer, a DECIMAL, or a DOUBLE if it has an exponent.
StatusOr<Value> ParseNumericLiteral(std::string_view text);

// Names the destination of an assignment in error messages.
struct AssignmentTarget {
  std::string_view column_name;
  uint64_t row_number = 1;
};

// Converts `*value`, of type `source`, for storage in a column of type `column`. Invalid, truncated
// and out-of-range values (errors 1264, 1265, 1292, 1366, 1406) and NULL in a NOT NULL column
// (1048) go to context.Report(), and become the nearest valid value if that returns OK.
Status AssignToColumn(const DataType& source, const DataType& column,
                      const AssignmentTarget& target, ConversionContext& context, Value* value);

// Converts a string between latin1, which is held as UTF-8, and the bytes of a binary string. Does
// nothing unless `source` and `target` are such a pair.
void ConvertLatin1Bytes(const DataType& source, Collation target, Value* value);

// Returns the implicit default of a NOT NULL column: 0, '', a zero date or the first ENUM member.
Value GetZeroValue(const DataType& type);

// Converts `*value` as CAST does. It fails only through context.Report(), or on invalid JSON.
Status CastValue(const DataType& source, const DataType& target, ConversionContext& context,
                 Value* value);

// Read any non-NULL value as a number, without warnings; text that is no number gives 0.
double ConvertToDouble(const Value& value);
Decimal ConvertToDecimal(const Value& value);
Int128 ConvertToInteger(const Value& value);  // Rounds.

// Reads a non-NULL value as a date and time in the session's time zone, or as a TIME, without
// warnings. They return nothing for a value that is no such thing.
std::optional<ParsedDateTime> ConvertToDateTime(const Value& value,
                                                const ConversionContext& context);
std::optional<ParsedTime> ConvertToTime(const Value& value, const ConversionContext& context);

// Returns the date and time that a client sees for a kDate, kDateTime or kTimestamp value.
DateTime GetLocalDateTime(const Value& value, TimeZone time_zone);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_CONVERSION_H_

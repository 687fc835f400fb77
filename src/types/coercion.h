#ifndef TWINLEAF_TYPES_COERCION_H_
#define TWINLEAF_TYPES_COERCION_H_

#include <optional>
#include <string>
#include <string_view>

#include "types/conversion.h"

// The steps that CAST, assignment and expression evaluation share.
namespace twinleaf {

// How much of a text is a number. Surrounding white space does not count.
enum class NumberSyntax : uint8_t { kComplete, kPrefix, kNone };

// Each reads the longest numeric prefix, and saturates.
double ParseDoublePrefix(std::string_view text, NumberSyntax* syntax);
Decimal ParseDecimalPrefix(std::string_view text, NumberSyntax* syntax);
Int128 ParseIntegerPrefix(std::string_view text, NumberSyntax* syntax);

// Returns error 1292, "Truncated incorrect `type_name` value".
Status MakeTruncationError(std::string_view type_name, std::string_view text);

// Replaces a non-NULL `*value` of type `source` by what it means as a number, if that depends on
// more than its kind: the member number of an ENUM or SET, the bits of a hexadecimal literal, a
// date or time in the session's time zone, or the scalar in a
// JSON document.
void PrepareForNumericContext(const DataType& source, const ConversionContext& context,
                              Value* value);

struct IntegerRange {
  Int128 min;
  Int128 max;
};

IntegerRange GetIntegerRange(const DataType& type);

// Returns the year that a number of up to four digits denotes in a YEAR.
std::optional<uint64_t> ConvertToYear(Int128 number, bool is_text);

// Returns the size of the longest prefix of `text` that `collation`'s character set can hold.
size_t GetRepresentablePrefixSize(std::string_view text, Collation collation);

// Rounds `local` to `target`, which is DATE, DATETIME or TIMESTAMP. Fails outside its range.
std::optional<Value> MakeDateValue(const DateTime& local, const DataType& target,
                                   TimeZone time_zone);

// Returns the start of the statement in the session's time zone.
DateTime GetLocalStatementTime(const ConversionContext& context);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_COERCION_H_

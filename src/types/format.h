#ifndef TWINLEAF_TYPES_FORMAT_H_
#define TWINLEAF_TYPES_FORMAT_H_

#include <string>
#include <string_view>

#include "types/data_type.h"
#include "types/time_zone.h"
#include "types/value.h"

namespace twinleaf {

// Appends a non-NULL `value` as the text protocol sends it.
void AppendValueText(const Value& value, const DataType& type, TimeZone time_zone,
                     std::string* output);

// The same as a new string, with "NULL" for NULL.
std::string FormatValue(const Value& value, const DataType& type, TimeZone time_zone = {});

// Returns the shortest text that identifies `number`, in MySQL's notation.
std::string FormatDouble(double number);

// The same in at most `width` characters, which must be 22 or more. It prefers an exponent to
// dropping digits.
std::string FormatDouble(double number, size_t width);

// Returns two upper-case hexadecimal digits for each byte.
std::string FormatHex(std::string_view bytes);

// Returns `bytes` in Base64, with a line break after every 76 characters.
std::string FormatBase64(std::string_view bytes);

// These return an SQL literal that is valid UTF-8: other bytes are written in hexadecimal.
std::string FormatLiteral(const Value& value);
std::string FormatStringLiteral(std::string_view bytes);

// Returns `text` in single quotes, escaped so that it parses back to `text`.
std::string QuoteString(std::string_view text);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_FORMAT_H_

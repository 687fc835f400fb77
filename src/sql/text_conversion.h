#ifndef TWINLEAF_SQL_TEXT_CONVERSION_H_
#define TWINLEAF_SQL_TEXT_CONVERSION_H_

#include <string>
#include <string_view>

#include "sql/dialect.h"

// Conversions of SQL text that depend on its tokens.
namespace twinleaf::sql {

// Returns `text`, which has the default dialect, with its identifiers in double quotes.
std::string ConvertToAnsiQuotes(std::string_view text);

// Returns the first statement of `text`, with the semicolons that follow it.
std::string_view GetFirstStatement(std::string_view text, Dialect dialect);

// Converts the latin1 `text` to UTF-8, except strings that name another character set.
std::string DecodeLatin1Statement(std::string_view text, Dialect dialect);

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_TEXT_CONVERSION_H_

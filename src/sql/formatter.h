#ifndef TWINLEAF_SQL_FORMATTER_H_
#define TWINLEAF_SQL_FORMATTER_H_

#include <functional>
#include <string>
#include <string_view>

#include "base/quoted_identifier.h"
#include "sql/ast_expression.h"
#include "sql/ast_query.h"

// Writes syntax trees as canonical SQL in the style of MySQL's SHOW CREATE, which the default
// dialect parses to an equivalent tree. Parameters are written as `?`, without their index.
namespace twinleaf::sql {

using twinleaf::QuoteIdentifier;

struct FormatOptions {
  // If set, gives the name to write for each column, which is then written without qualifiers.
  std::function<std::string(const std::string& name)> rename_column;
  // If set, gives the name to write for each database that qualifies a table or a column.
  std::function<std::string(const std::string& name)> rename_database;
  // If set, a string without an introducer gets that of this character set.
  std::string_view default_introducer;
  // If set, MySQL accepts the text too: it has no internal function names, and no alias that is
  // invalid in a view. Such an alias is replaced, also where it is used.
  bool is_portable = false;
};

std::string FormatExpression(const Expression& expression, const FormatOptions& options = {});
std::string FormatQuery(const Query& query, const FormatOptions& options = {});

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_FORMATTER_H_

#ifndef TWINLEAF_SQL_STATEMENT_SIZE_H_
#define TWINLEAF_SQL_STATEMENT_SIZE_H_

#include <cstddef>
#include <string_view>

#include "base/status.h"
#include "sql/dialect.h"

namespace twinleaf::sql {

// What the time and memory of parsing and planning a statement grow with.
struct StatementSize {
  size_t text_size = 0;  // Without white space and comments.
  // The tokens other than commas and parentheses. Each becomes about one node.
  size_t node_count = 0;
  // Those of them in IN lists, which also become comparisons and key ranges.
  size_t list_node_count = 0;
  bool ends_with_semicolon = false;
  bool has_too_many_tokens = false;  // See kMaxTokenCount. The other fields are then incomplete.
};

// Measures the first statement of `text`, without allocating.
StatementSize MeasureStatement(std::string_view text, Dialect dialect);

// Returns error 3170 for a statement with more than kMaxTokenCount tokens.
Status MakeTokenLimitError();

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_STATEMENT_SIZE_H_

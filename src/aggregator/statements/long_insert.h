#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_LONG_INSERT_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_LONG_INSERT_H_

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "execution/statement.h"
#include "sql/normalizer.h"
#include "types/value.h"

namespace twinleaf::aggregator {

// An INSERT or REPLACE with many rows, reduced to one row of each shape. Rows have one shape if
// they differ only in the values of their extracted literals. Parsing and planning every row
// would cost several times as much as writing it (journal/design/load-data.md).
struct ReducedInsert {
  std::string text;
  Row literals;  // Of `text`.
  // Evaluates the original rows with a plan of `text` and the original literals.
  std::vector<execution::RowInstance> rows;
};

// `normalized` and `literals` belong to `text`. Returns nothing for another kind of statement, a
// short one, one with parentheses inside a row, or one with literals outside its rows.
std::optional<ReducedInsert> ReduceInsert(std::string_view text, sql::Dialect dialect,
                                          const sql::NormalizedStatement& normalized,
                                          RowView literals);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_LONG_INSERT_H_

#ifndef TWINLEAF_EXPRESSION_SETTINGS_DEPENDENCE_H_
#define TWINLEAF_EXPRESSION_SETTINGS_DEPENDENCE_H_

#include "expression/expression.h"

// Tells whether a result that one session has stored, in an index or a materialized view, can
// differ from the result in another session. The functions examine the whole tree.
namespace twinleaf::expression {

// Returns whether `root` converts a TIMESTAMP, or reads a time from a text that can have an offset.
bool MayUseTimeZone(const Expression& root);

// Returns whether `root` may convert a TIME to a date, which is then that of the statement.
bool MayUseCurrentDate(const Expression& root);

// Returns whether `root` can be a generated column or a check. It then depends only on its row and
// on settings such as the time zone.
bool IsAllowedInDefinition(const Expression& root);

// Returns whether `root` makes a date of a text or number of the row. The zero date settings of
// sql_mode decide which of those are valid.
bool MayParseDate(const Expression& root);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_SETTINGS_DEPENDENCE_H_

#ifndef TWINLEAF_LOGICAL_FORMAT_H_
#define TWINLEAF_LOGICAL_FORMAT_H_

#include <string>
#include <vector>

#include "logical/statement.h"

namespace twinleaf::logical {

// Returns one line for each clause and source of `query`, indented by their nesting, and then the
// same for the subqueries that it uses. A column is printed as its name, "#" and its id.
std::vector<std::string> FormatQuery(const LogicalQuery& query, const LogicalStatement& statement);

std::string_view GetKindName(plan::Subquery::Kind kind);
std::string FormatRowLock(const plan::RowLock& lock);

}  // namespace twinleaf::logical

#endif  // TWINLEAF_LOGICAL_FORMAT_H_

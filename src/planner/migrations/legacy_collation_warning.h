#ifndef TWINLEAF_PLANNER_MIGRATIONS_LEGACY_COLLATION_WARNING_H_
#define TWINLEAF_PLANNER_MIGRATIONS_LEGACY_COLLATION_WARNING_H_

#include <span>

#include "plan/statement.h"
#include "planner/logical_names.h"
#include "types/warnings.h"

namespace twinleaf::planner {

// Returns a warning for each column with the collation weights of release 0.2.0 that can decide the
// result of a statement: one that it does not merely return or store. `root` is the statement's
// outermost query, and `targets` are the tables that it writes.
WarningList MakeLegacyCollationWarnings(const LogicalQuery& root, const LogicalStatement& statement,
                                        std::span<const plan::WriteTarget> targets);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_MIGRATIONS_LEGACY_COLLATION_WARNING_H_

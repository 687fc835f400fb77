#ifndef TWINLEAF_DDL_DEFINITIONS_VIEW_QUALIFIER_H_
#define TWINLEAF_DDL_DEFINITIONS_VIEW_QUALIFIER_H_

#include "base/status.h"
#include "planner/planner.h"
#include "sql/ast_query.h"

namespace twinleaf::ddl {

// Returns `query`, which must be valid, in a form that keeps its meaning when its tables gain
// columns: column names are qualified, `*` is expanded, and every join has an ON condition. With
// `qualifies_tables`, it also keeps its meaning in another database than that of `context`.
StatusOr<sql::QueryPointer> QualifyView(const sql::Query& query,
                                        const planner::PlanContext& context,
                                        bool qualifies_tables = false);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_VIEW_QUALIFIER_H_

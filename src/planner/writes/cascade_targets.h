#ifndef TWINLEAF_PLANNER_WRITES_CASCADE_TARGETS_H_
#define TWINLEAF_PLANNER_WRITES_CASCADE_TARGETS_H_

#include "base/status.h"
#include "catalog/catalog.h"
#include "plan/statement.h"

namespace twinleaf::planner {

// Sets plan::WriteTarget::cascade_targets for each table in which `statement` changes rows.
Status BindCascadeTargets(const catalog::Catalog& catalog, plan::Statement& statement);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_WRITES_CASCADE_TARGETS_H_

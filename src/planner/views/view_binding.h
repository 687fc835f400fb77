#ifndef TWINLEAF_PLANNER_VIEWS_VIEW_BINDING_H_
#define TWINLEAF_PLANNER_VIEWS_VIEW_BINDING_H_

#include <cstdint>
#include <string_view>

#include "base/status.h"
#include "plan/view_definition.h"

namespace twinleaf::planner {

// Returns error 1235 for `feature` in the definition of a materialized view.
Status MakeUnsupportedViewError(std::string_view feature);

// Binds the materialized view at `position` of `table`. Fails if it cannot be maintained.
StatusOr<plan::ViewDefinition> BindMaterializedView(const catalog::TablePointer& table,
                                                    uint32_t position);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_VIEWS_VIEW_BINDING_H_

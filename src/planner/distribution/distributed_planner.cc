#include "planner/distribution/distributed_planner.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "logical/format.h"
#include "optimizer/rewrite/common_tables.h"

namespace twinleaf::planner {

StatusOr<plan::NodePointer> DistributedPlanner::PlanRoot(const LogicalQuery& query) {
  TL_RETURN_IF_ERROR(optimizer::UnifyCommonTables(statement_));
  if (logical_plan_lines_ != nullptr)
    std::ranges::move(FormatQuery(query, statement_), std::back_inserter(*logical_plan_lines_));
  TL_ASSIGN_OR_RETURN(Stream stream, queries_.PlanQuery(query, {}));
  stream.Close();
  return std::move(stream.node);
}

StatusOr<Expression> DistributedPlanner::LowerForAggregator(const Expression& value) {
  if (!value->HasAny(expression::kUsesSubqueries)) return value;
  TL_RETURN_IF_ERROR(optimizer::UnifyCommonTables(statement_));
  return expressions_.LowerForAggregator(value);
}

}  // namespace twinleaf::planner

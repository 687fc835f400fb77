#include "planner/distribution/distributed_planner.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "logical/format.h"
#include "optimizer/rewrite/common_tables.h"
#include "optimizer/rewrite/limit_pushdown.h"
#include "optimizer/rewrite/limit_ties.h"
#include "planner/implicit_order.h"

namespace twinleaf::planner {

Status DistributedPlanner::PrepareNewBlocks() {
  for (; costs_ != nullptr && known_subquery_count_ < statement_.subqueries.size();
       ++known_subquery_count_) {
    costs_->estimator().AddTables(*statement_.subqueries[known_subquery_count_].query);
  }
  return optimizer::UnifyCommonTables(statement_);
}

StatusOr<plan::NodePointer> DistributedPlanner::PlanRoot(const LogicalQuery& query) {
  TL_RETURN_IF_ERROR(PrepareNewBlocks());
  optimizer::PushLimitsIntoDerivedTables(query, statement_);
  OrderNestedLimitedRows(query, statement_);
  if (!statement_.subqueries.empty()) optimizer::BreakTiesOfRepeatedSubqueries(query, statement_);
  if (costs_ != nullptr) costs_->estimator().AddTables(query);
  if (logical_plan_lines_ != nullptr)
    std::ranges::move(FormatQuery(query, statement_), std::back_inserter(*logical_plan_lines_));
  TL_ASSIGN_OR_RETURN(Stream stream, queries_.PlanQuery(query, {}));
  stream.Close();
  return std::move(stream.node);
}

StatusOr<Expression> DistributedPlanner::LowerForAggregator(const Expression& value) {
  if (!value->HasAny(expression::kUsesSubqueries)) return value;
  TL_RETURN_IF_ERROR(PrepareNewBlocks());
  return expressions_.LowerForAggregator(value);
}

}  // namespace twinleaf::planner

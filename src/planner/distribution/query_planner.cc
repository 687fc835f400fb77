#include "planner/distribution/query_planner.h"

#include <algorithm>
#include <utility>

#include "optimizer/access_path/input_requirements.h"
#include "optimizer/rewrite/single_rows.h"
#include "planner/distribution/clause_planner.h"
#include "planner/distribution/expression_planner.h"
#include "planner/distribution/join_planner.h"
#include "planner/distribution/stream_operations.h"
#include "planner/locking/lock_planner.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;
using expression::MakeConstant;

// Each MIN or MAX that is read from an end of an index takes a call.
constexpr size_t kMaxExtremumCount = 4;

// Ends `input`, which has the order of GetOrderRequest(), after the groups or distinct rows within
// the limit of `query`, if it has any.
void ApplyGroupLimit(const LogicalQuery& query, Stream& input) {
  if (!optimizer::NeedsOnlyFirstGroups(query)) return;
  plan::Limit limit{.limit = *query.limit, .is_partial = true};
  for (const OrderKey& key : query.order) limit.group_keys.push_back(key.value->index());
  input.Push(std::move(limit));
}

}  // namespace

StatusOr<Stream> QueryPlanner::PlanQuery(const LogicalQuery& query, const QueryRequest& request) {
  TL_RETURN_IF_ERROR(statement_.ChargeWork(1 + query.outputs.size() / 16));
  if (const auto assignments = optimizer::DeferAssignments(query, statement_))
    return PlanOrderedAssignments(query, *assignments, request);
  if (query.from.sources.size() > 1 && query.limit && !request.run_count) {
    TL_ASSIGN_OR_RETURN(const std::unique_ptr<Stream> page, TryPlanAfterSingleRows(query, request));
    if (page != nullptr) return std::move(*page);
  }
  StatusOr<Stream> stream = PlanInput(query, request);
  TL_RETURN_IF_ERROR(stream.status());
  stream->needed_row_count.reset();
  TL_RETURN_IF_ERROR(ClausePlanner(statement_, expressions_, *stream).ApplyClauses(query));
  return stream;
}

StatusOr<std::unique_ptr<Stream>> QueryPlanner::TryPlanAfterSingleRows(
    const LogicalQuery& query, const QueryRequest& request) {
  std::optional<optimizer::SingleRowSplit> split =
      optimizer::SplitOffSingleRows(query, request.conjuncts, statement_);
  if (!split) return nullptr;
  TL_ASSIGN_OR_RETURN(Stream row, joins_.PlanGroup(std::move(split->row), {}, {}));
  TL_RETURN_IF_ERROR(expressions_.ApplyResidual(row));
  TL_ASSIGN_OR_RETURN(Stream rest, PlanQuery(split->rest, {}));
  if (row.IsColocatedWith(rest) && !row.IsSplit() && !rest.IsSplit()) {
    row.Absorb(rest);
  } else {
    row.Close();
    rest.Close();
  }
  row.node = MakeNode(plan::Join{.left = std::move(row.node), .right = std::move(rest.node)});
  AddAll(rest.produced_slots, &row.produced_slots);
  row.row_count = rest.row_count;
  row.cost += rest.cost;
  return std::make_unique<Stream>(std::move(row));
}

StatusOr<Stream> QueryPlanner::PlanOrderedAssignments(
    const LogicalQuery& query, const optimizer::OrderedAssignments& assignments,
    const QueryRequest& request) {
  TL_ASSIGN_OR_RETURN(Stream stream, PlanQuery(assignments.sorted_input, request));
  stream.Close();
  TL_RETURN_IF_ERROR(expressions_.ApplyFilter(assignments.deferred_conditions, stream));
  ApplyOrderAndLimit({}, query.limit, stream);
  TL_RETURN_IF_ERROR(ClausePlanner(statement_, expressions_, stream).ComputeOutputs(query));
  return stream;
}

StatusOr<Stream> QueryPlanner::PlanInput(const LogicalQuery& query, const QueryRequest& request) {
  JoinGroup group = query.from;
  group.Append({.conditions = request.conjuncts});
  if (query.is_grouped && !request.run_count) {
    TL_ASSIGN_OR_RETURN(std::optional<Stream> groups, views_.TryPlanInput(query, group));
    if (groups) {
      TL_RETURN_IF_ERROR(expressions_.ApplyResidual(*groups));
      return *std::move(groups);
    }
  }
  const optimizer::OrderRequest order = optimizer::GetOrderRequest(query, GetEstimator(costs_));
  if (!request.run_count) subquery_rewriter_.RewriteConditions(group, order);

  const auto extrema =
      query.group_keys.empty() ? optimizer::GetExtremumOrders(query) : std::vector<plan::SortKey>();
  if (extrema.size() == 1) return PlanExtremum(query, group, extrema[0], request);
  const auto has_index = [&](plan::SortKey key) {
    const Source& table = *group.sources[0];
    return table.kind == Source::Kind::kTable && !table.lock &&
           optimizer::ChooseAccessPath(table, group.conditions, {{key}, true}).is_ordered;
  };
  if (!extrema.empty() && extrema.size() <= kMaxExtremumCount && group.sources.size() == 1 &&
      statement_.subqueries.empty() && !query.is_volatile && !request.run_count &&
      std::ranges::all_of(extrema, has_index)) {
    Stream stream{.produced_slots = group.GetSlots()};
    plan::Append ends;
    for (const plan::SortKey key : extrema) {
      TL_ASSIGN_OR_RETURN(Stream end, PlanExtremum(query, group, key, request));
      end.Close();
      stream.cost += end.cost;
      ends.inputs.push_back(std::move(end.node));
    }
    stream.node = MakeNode(std::move(ends));
    return stream;
  }

  TL_ASSIGN_OR_RETURN(Stream stream, PlanFilteredGroup(query, group, order, request));
  if (const auto* scan = std::get_if<plan::Scan>(&stream.node->operation)) {
    if (std::optional<plan::Scan> loose =
            optimizer::ChooseLooseScan(query, *scan, stream.is_ordered))
      stream.node = MakeNode(*std::move(loose));
  }
  if (stream.is_ordered && !order.keys.empty()) ApplyGroupLimit(query, stream);
  return stream;
}

StatusOr<Stream> QueryPlanner::PlanExtremum(const LogicalQuery& query, const JoinGroup& group,
                                            plan::SortKey order, const QueryRequest& request) {
  const Expression column =
      expression::MakeColumn(order.slot, statement_.slots.GetType(order.slot).WithNullable(true),
                             statement_.slots.GetName(order.slot));
  TL_ASSIGN_OR_RETURN(const Expression is_null,
                      expression::MakeCall(FunctionId::kIsNull, {column}));
  TL_ASSIGN_OR_RETURN(const Expression has_value,
                      expression::MakeCall(FunctionId::kNot, {is_null}));
  const plan::RowLimit limit{MakeConstant(Value::Int(1))};
  const optimizer::OrderRequest first_row{{order}, /*has_limit=*/true};
  // Otherwise each partition would lock its own extreme.
  if (const Source* table = group.sources.size() == 1 ? group.sources[0].get() : nullptr;
      table != nullptr && table->kind == Source::Kind::kTable && table->lock &&
      table->lock->wait == plan::RowLock::Wait::kSkipLocked &&
      optimizer::ChooseAccessPath(*table, group.conditions, first_row).is_ordered) {
    LogicalQuery claim{.from = group, .order = {{column, order.is_descending}}, .limit = limit};
    claim.from.conditions.push_back(has_value);
    return PlanQuery(claim, {.run_count = request.run_count, .outer_slots = request.outer_slots});
  }
  TL_ASSIGN_OR_RETURN(Stream stream, PlanFilteredGroup(query, group, first_row, request));
  if (stream.is_ordered) {
    TL_RETURN_IF_ERROR(expressions_.ApplyFilter({has_value}, stream));
    stream.Push(plan::Limit{.limit = limit});
  }
  return stream;
}

StatusOr<Stream> QueryPlanner::PlanFilteredGroup(const LogicalQuery& query, const JoinGroup& group,
                                                 const optimizer::OrderRequest& order,
                                                 const QueryRequest& request) {
  TL_ASSIGN_OR_RETURN(Stream stream, joins_.PlanGroup(group, order, request));
  if (!request.run_count) {
    TL_ASSIGN_OR_RETURN(stream, locks_.ReduceLocks(query, group, order, std::move(stream)));
  }
  if (order.has_limit && !stream.residual.empty()) ApplyPagination(statement_.slots, stream);
  TL_RETURN_IF_ERROR(expressions_.ApplyResidual(stream));
  return stream;
}

}  // namespace twinleaf::planner

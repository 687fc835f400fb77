#include "planner/distribution/source_planner.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "io/fiber.h"
#include "logical/traversal.h"
#include "logical/volatile_tables.h"
#include "optimizer/join_order/row_estimates.h"
#include "optimizer/rewrite/predicate_pushdown.h"
#include "planner/distribution/expression_planner.h"
#include "planner/distribution/hash_keys.h"
#include "planner/distribution/join_planner.h"
#include "planner/distribution/query_planner.h"
#include "planner/distribution/table_planner.h"
#include "planner/locking/lock_planner.h"

namespace twinleaf::planner {
namespace {

constexpr double kVirtualRowCount = 1e3;
constexpr double kRecursionRowCount = 1e3;
// The binder limits the levels of nesting, but the size of their stack frames depends on the
// compiler.
constexpr size_t kMinStackReserve = size_t{64} << 10;

}  // namespace

StatusOr<Stream> SourcePlanner::PlanSource(const Source& source, const ExpressionList& conjuncts,
                                           const optimizer::OrderRequest& order) {
  TL_RETURN_IF_ERROR(statement_.ChargeWork(4 + conjuncts.size() / 16));
  if (io::GetRemainingStackSize() < kMinStackReserve) {
    return MakeError(errors::kNestingTooDeep, "The statement and its views are nested too deeply");
  }
  if (source.kind == Source::Kind::kTable && !source.is_read_once) {
    return PlanTable(source, conjuncts, order);
  }
  std::pair key(&source, conjuncts);
  const auto found = planned_sources_.find(key);
  if (found != planned_sources_.end()) return found->second;
  StatusOr<Stream> stream = PlanNestedSource(source, conjuncts);
  if (stream.ok()) planned_sources_.emplace(std::move(key), *stream);
  return stream;
}

StatusOr<Stream> SourcePlanner::PlanTable(const Source& source, const ExpressionList& conjuncts,
                                          const optimizer::OrderRequest& order) {
  TL_ASSIGN_OR_RETURN(Stream rows, tables_.PlanTable(source, conjuncts, order));
  return locks_.LockFormerKeys(source, std::move(rows));
}

StatusOr<Stream> SourcePlanner::PlanNestedSource(const Source& source,
                                                 const ExpressionList& conjuncts) {
  switch (source.kind) {
    case Source::Kind::kVirtual:
      return PlanVirtualTable(source, conjuncts);
    case Source::Kind::kJsonTable:
      return PlanJsonTable(source, conjuncts);
    case Source::Kind::kTable:
      return PlanBufferedTable(source, conjuncts);
    case Source::Kind::kOuterJoin:
      return joins_.PlanGroup({source.group.sources, conjuncts}, {}, {});
    case Source::Kind::kAppend:
    case Source::Kind::kRecursion:
      return PlanAppend(source, conjuncts);
    case Source::Kind::kDerived:
      break;
  }
  if (source.is_read_once || (!source.alias.empty() && !source.query->from.sources.empty() &&
                              AssignsOuterVariable(*source.query, statement_))) {
    return PlanBufferedQuery(source, conjuncts);
  }
  return PlanDerived(*source.query, conjuncts);
}

StatusOr<Stream> SourcePlanner::PlanVirtualTable(const Source& source,
                                                 const ExpressionList& conjuncts) {
  Stream stream{.produced_slots = source.slots,
                .row_count = kVirtualRowCount,
                .cost = optimizer::kTableRowCount};
  plan::VirtualScan scan{source.table, ListColumns(source, source.slots),
                         expression::MakeConjunction(conjuncts)};
  TL_RETURN_IF_ERROR(expressions_.Lower({&scan.filter}, stream));
  stream.node = MakeNode(std::move(scan));
  return stream;
}

StatusOr<Stream> SourcePlanner::PlanJsonTable(const Source& source,
                                              const ExpressionList& conjuncts) {
  Stream stream{.produced_slots = source.slots,
                .row_count = optimizer::kJsonTableRowCount,
                .cost = optimizer::kJsonTableRowCount};
  plan::JsonTable table = source.json_table;
  TL_ASSIGN_OR_RETURN(table.document, expressions_.LowerForAggregator(table.document));
  stream.node = MakeNode(std::move(table));
  TL_RETURN_IF_ERROR(expressions_.ApplyFilter(conjuncts, stream));
  return stream;
}

StatusOr<Stream> SourcePlanner::PlanBufferedTable(const Source& source,
                                                  const ExpressionList& conjuncts) {
  ExpressionList own_conjuncts;
  ExpressionList links;
  SlotSet outer_slots;
  for (const Expression& conjunct : conjuncts) {
    const SlotSet slots = Subtract(GetSlots(conjunct), source.slots);
    (slots.empty() ? own_conjuncts : links).push_back(conjunct);
    AddAll(slots, &outer_slots);
  }
  TL_ASSIGN_OR_RETURN(Stream stream, PlanTable(source, own_conjuncts, {}));
  TL_RETURN_IF_ERROR(expressions_.ApplyResidual(stream));
  stream.Close();
  stream.Push(plan::Materialize{.keys = FindHashKeys(links, source.slots, outer_slots)});
  stream.is_ordered = false;
  stream.ordered_direction.reset();
  TL_RETURN_IF_ERROR(expressions_.ApplyFilter(links, stream));
  return stream;
}

StatusOr<Stream> SourcePlanner::PlanBufferedQuery(const Source& source,
                                                  const ExpressionList& conjuncts) {
  TL_ASSIGN_OR_RETURN(Stream stream, PlanDerived(*source.query, {}));
  stream.Close();
  const auto has_lock = [](const Source* table) { return table->lock.has_value(); };
  const bool is_repeatable = !source.query->is_volatile && !statement_.assigns_variables &&
                             std::ranges::none_of(ListTables(*source.query), has_lock);
  stream.Push(plan::Materialize{.slots = {source.slots.begin(), source.slots.end()},
                                .is_shared = true,
                                .can_repeat_input = is_repeatable});
  stream.produced_slots = source.slots;
  TL_RETURN_IF_ERROR(expressions_.ApplyFilter(conjuncts, stream));
  return stream;
}

StatusOr<Stream> SourcePlanner::PlanDerived(const LogicalQuery& query,
                                            const ExpressionList& conjuncts) {
  optimizer::ConjunctSplit split = optimizer::PushIntoQuery(conjuncts, query);
  TL_ASSIGN_OR_RETURN(Stream stream,
                      queries_.PlanQuery(query, {.conjuncts = std::move(split.pushed)}));
  stream.is_ordered = false;
  stream.ordered_direction.reset();
  if (query.is_volatile && stream.IsReplicated()) stream.Close();
  TL_RETURN_IF_ERROR(expressions_.ApplyFilter(split.remaining, stream));
  return stream;
}

StatusOr<Stream> SourcePlanner::PlanAppend(const Source& source, const ExpressionList& conjuncts) {
  Stream stream{.produced_slots = source.slots, .row_count = 0};
  const optimizer::ConjunctSplit split = optimizer::PushIntoSetOperation(conjuncts, source);
  plan::Append append;
  for (const Branch& branch : source.branches) {
    TL_ASSIGN_OR_RETURN(const optimizer::ConjunctSplit branch_split,
                        optimizer::PushIntoBranch(split.pushed, source, branch));
    TL_ASSIGN_OR_RETURN(Stream rows, PlanDerived(*branch.query, branch_split.pushed));
    TL_RETURN_IF_ERROR(expressions_.ApplyResidual(rows));
    TL_ASSIGN_OR_RETURN(plan::NodePointer node, FinishBranch(branch, std::move(rows), stream));
    if (!branch_split.remaining.empty())
      node = MakeNode(plan::Filter{node, expression::MakeConjunction(branch_split.remaining)});
    append.inputs.push_back(std::move(node));
  }
  stream.node = MakeNode(std::move(append));
  if (!source.steps.empty()) {
    const SlotSet previous_slots(source.previous_slots.begin(), source.previous_slots.end());
    plan::Append steps;
    for (const Branch& step : source.steps) {
      TL_ASSIGN_OR_RETURN(Stream rows, expressions_.PlanRepeatedQuery(*step.query, previous_slots,
                                                                      kRecursionRowCount));
      TL_ASSIGN_OR_RETURN(steps.inputs.emplace_back(), FinishBranch(step, std::move(rows), stream));
    }
    stream.node = MakeNode(plan::Recursion{std::move(stream.node),
                                           MakeNode(std::move(steps)),
                                           {source.slots.begin(), source.slots.end()},
                                           source.previous_slots,
                                           source.is_distinct});
  }
  TL_RETURN_IF_ERROR(expressions_.ApplyFilter(split.remaining, stream));
  return stream;
}

StatusOr<plan::NodePointer> SourcePlanner::FinishBranch(const Branch& branch, Stream rows,
                                                        Stream& total) {
  rows.Close();
  TL_RETURN_IF_ERROR(expressions_.ApplyProjection(branch.computations, rows));
  total.row_count += rows.row_count;
  total.cost += rows.cost;
  return std::move(rows.node);
}

}  // namespace twinleaf::planner

#ifndef TWINLEAF_PLANNER_OPTIMIZER_OPTIMIZER_H_
#define TWINLEAF_PLANNER_OPTIMIZER_OPTIMIZER_H_

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "planner/binder/bound_query.h"
#include "planner/optimizer/access_path.h"
#include "planner/optimizer/stream.h"
#include "planner/optimizer/subquery_rewriter.h"

namespace twinleaf::planner {

// Turns the bound queries of one statement into distributed plans. The first error is kept in
// status(), after which the functions return quickly, with plans that must not be used.
class Optimizer {
 public:
  explicit Optimizer(PlanningState& state) : state_(state) {}

  // Returns a closed plan that writes the slots of the outputs of `query`.
  plan::NodePointer PlanRoot(const BoundQuery& query);

  // Returns `value` with its subqueries planned for evaluation on the aggregator.
  Expression LowerForAggregator(const Expression& value);

  // Indexed by the subquery expressions of the plans. Includes those of discarded alternatives.
  const std::vector<plan::Subquery>& subqueries() const { return subqueries_; }
  const Status& status() const { return status_; }

 private:
  struct Request {
    ExpressionList conjuncts;  // Added to WHERE.
    // If set, the query is run for this many values of `outer_slots`, so it should read its tables
    // once and keep them on the aggregator.
    std::optional<double> run_count;
    SlotSet outer_slots;
  };

  // A source, and the conjuncts that join it to the sources before it.
  struct JoinStep {
    const Source& source;
    const ExpressionList& conjuncts;
    double match_count;  // Estimated, for each left row.
    bool keeps_left_side;
    bool has_limit;  // The rows after the first few in the requested order may not be needed.
    bool is_semi_join = false;  // Nothing after the step reads the slots of `source`.
  };

  // plan_query.cc
  Stream PlanQuery(const BoundQuery& query, const Request& request);
  // Evaluates the conditions that assign session state in the order of the result, and only up to
  // its limit, as a single server's index scan would. Returns nothing if that does not apply.
  std::optional<Stream> PlanOrderedAssignments(const BoundQuery& query, const Request& request);
  Stream PlanInput(const BoundQuery& query, const Request& request);
  // Plans `group`, the input of `query`, for the MIN or MAX that `order` stands for. If the result
  // is ordered, it has only the deciding row of each partition.
  Stream PlanExtremum(const BoundQuery& query, const JoinGroup& group, plan::SortKey order,
                      const Request& request);
  Stream PlanFilteredGroup(const BoundQuery& query, const JoinGroup& group,
                           const OrderRequest& order, const Request& request);
  // Returns a slot for each of `values`, which are computed unless `computed` has them.
  plan::Slots ComputeSlots(const ExpressionList& values, std::vector<plan::Computation>& computed,
                           Stream& stream);
  std::vector<plan::SortKey> ComputeSortKeys(const std::vector<OrderKey>& keys,
                                             std::vector<plan::Computation>& computed,
                                             Stream& stream);
  void ComputeOutputs(const BoundQuery& query, bool only_volatile,
                      std::vector<plan::Computation>& computed, Stream& stream);
  void ApplyProjection(std::vector<plan::Computation> computations, Stream& stream);
  void ApplyAggregate(plan::Aggregate aggregate, Stream& stream);
  void ApplyWindow(const BoundWindow& window, std::vector<plan::Computation>& computed,
                   Stream& stream);

  // plan_locking.cc. `group` is the input of `query`, and `stream` its ordinary plan. These return
  // a plan that locks fewer rows, or else `stream`.
  Stream ReduceLocks(const BoundQuery& query, const JoinGroup& group, const OrderRequest& order,
                     Stream stream);
  Stream PlanLockedPrefix(const BoundQuery& query, const JoinGroup& group,
                          const OrderRequest& order, Stream stream);
  Stream PlanSkippingLocks(const BoundQuery& query, const JoinGroup& group,
                           const OrderRequest& order, Stream stream);
  // Returns a join, without its left side, that drops the rows of the reference table `table` that
  // are locked in any copy.
  plan::Join PlanLockedCopyFilter(const Source& table, bool acquires_locks);
  // Returns `group` with copies of its tables, those in outer joins included, after `change`.
  JoinGroup ChangeTables(JoinGroup group,
                         absl::FunctionRef<void(Source& table, bool is_nullable)> change,
                         bool is_nullable = false);
  // Does what PlanContext::locks_former_keys asks for. `rows` are those of `table`.
  Stream LockFormerKeys(const Source& table, Stream rows);

  // plan_source.cc. Conjuncts that must wait are left in the stream's `residual`.
  Stream PlanSource(const Source& source, const ExpressionList& conjuncts,
                    const OrderRequest& order);
  Stream PlanNestedSource(const Source& source, const ExpressionList& conjuncts);
  Stream PlanTable(const Source& source, ExpressionList conjuncts, const OrderRequest& order);
  // Joins `rows`, which have the keys of rows of the table `source`, with those rows.
  // Unless `unique_key` is empty, `rows` are unlocked entries of the index with those columns.
  void FetchRows(const Source& source, const ExpressionList& conjuncts, const SlotSet& unique_key,
                 Stream& rows);
  // Returns conditions that select the row of the table `source` that is in the slots, also after
  // those are overwritten. They read the slots that this adds to `*copies`.
  ExpressionList PinRow(const Source& source, bool is_nullable, plan::Project* copies);
  ExpressionList PinSlots(const SlotSet& slots, bool is_nullable, plan::Project* copies);
  Stream PlanDerived(const BoundQuery& query, const ExpressionList& conjuncts, Request request);
  Stream PlanAppend(const Source& source, const ExpressionList& conjuncts);
  void ApplyFilter(const ExpressionList& conjuncts, Stream& stream);
  void ApplyResidual(Stream& stream);

  // plan_join.cc
  Stream PlanGroup(JoinGroup group, const OrderRequest& order, const Request& request);
  Stream JoinSource(Stream left, const JoinStep& step);
  std::optional<Stream> TrySemiJoin(const Stream& left, const JoinStep& step, double max_cost);
  std::optional<Stream> JoinInPartition(Stream left, Stream right, const ExpressionList& links,
                                        bool is_outer, bool is_hashed);
  Stream BuildJoin(Stream left, Stream right, const ExpressionList& links, bool is_outer,
                   bool is_hashed, bool is_batched);

  // plan_subquery.cc. Lowering replaces subqueries by planned ones. For an open stream it also
  // moves what a leaf cannot evaluate into the stream's bindings, or fails if that depends on the
  // row.
  Expression TryLower(const Expression& value, Stream& stream);
  // Lowers `*values`, which may be null, and closes `stream` if that is necessary.
  void Lower(const std::vector<Expression*>& values, Stream& stream);
  // Applies `conjunct` to the closed `stream` as a batched join, if it is a suitable [NOT] EXISTS.
  bool TryApplyAsJoin(const Expression& conjunct, Stream& stream);
  Expression LowerSubquery(const Expression& node, Stream& stream);
  Expression BuildSubquery(const Expression& node, const plan::NodePointer& root, Stream& stream);
  Expression AddSubquery(plan::Subquery subquery, const Expression& node);
  // Plans `query` to be started `run_count` times from the aggregator.
  Stream PlanRepeatedQuery(const BoundQuery& query, const SlotSet& outer_slots, double run_count);
  const Stream& PlanOnce(const BoundQuery& query, const Request& request);

  // Returns the value of `result`, or keeps its error and returns a NULL constant.
  Expression Unwrap(StatusOr<Expression> result);
  bool ChargeWork(size_t units);

  PlanningState& state_;
  SubqueryRewriter subquery_rewriter_{state_};
  std::vector<plan::Subquery> subqueries_;
  // Earlier plans, so that trying alternatives at each level of nesting does not multiply work.
  std::map<std::pair<const BoundQuery*, bool>, Stream> planned_queries_;
  std::map<std::pair<const Source*, ExpressionList>, Stream> planned_sources_;
  std::vector<SourcePointer> copied_sources_;               // Their addresses must not be reused.
  std::map<uint32_t, Expression> uncorrelated_subqueries_;  // As lowered for the aggregator.
  int lookup_depth_ = 0;
  Status status_;
};

// Sorts `stream` by `keys` unless it is ordered, and applies `limit`. See plan::Limit::is_partial.
void ApplyOrderAndLimit(const std::vector<plan::SortKey>& keys,
                        const std::optional<plan::RowLimit>& limit, Stream& stream,
                        bool is_partial = false);

// Turns outer joins into inner ones where it can, and adds the equalities with constants that
// follow.
void SimplifyJoins(JoinGroup& group);

// Closes `left`, and keeps its rows for which the open stream `lookup` has a row (kSemi) or has
// none (kAnti).
void ApplyBatchedFilter(plan::Join::Kind kind, Stream lookup, Stream& left);

// Returns the keys by which the conditions `links` can join through a hash table, whose rows have
// the slots `build_slots`. Rows that satisfy `links` have equal keys.
std::vector<plan::HashKey> FindHashKeys(const ExpressionList& links, const SlotSet& build_slots,
                                        const SlotSet& probe_slots);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_OPTIMIZER_OPTIMIZER_H_

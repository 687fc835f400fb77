#ifndef TWINLEAF_PLANNER_DISTRIBUTION_JOIN_PLANNER_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_JOIN_PLANNER_H_

#include <optional>

#include "optimizer/access_path/access_path.h"
#include "optimizer/join_order/cost_model.h"
#include "optimizer/join_order/join_order.h"
#include "planner/distribution/query_request.h"
#include "planner/distribution/stream.h"

namespace twinleaf::planner {

class ExpressionPlanner;
class SourcePlanner;

// Chooses for each join where it runs, and whether it finds matches by lookups or in a hash table.
class JoinPlanner {
 public:
  JoinPlanner(LogicalStatement& statement, optimizer::CostModel* costs, SourcePlanner* sources,
              ExpressionPlanner* expressions)
      : statement_(statement), costs_(costs), sources_(*sources), expressions_(*expressions) {}

  // Conjuncts that must wait are left in the stream's `residual`.
  StatusOr<Stream> PlanGroup(JoinGroup group, const optimizer::OrderRequest& order,
                             const QueryRequest& request);

 private:
  // A source, and the conjuncts that join it to the sources before it.
  struct JoinStep {
    const Source& source;
    const ExpressionList& conjuncts;
    double match_count;  // Estimated, for each left row.
    bool keeps_left_side;
    bool has_limit;  // The rows after the first few in the requested order may not be needed.
    bool is_semi_join = false;  // Nothing after the step reads the slots of `source`.
    bool is_anti_join = false;  // A later filter rejects all left rows that have a match.
    bool is_repeated = false;   // The join is started for each of many outer rows.
  };

  [[gnu::noinline]] StatusOr<Stream> JoinBelowLimit(const optimizer::JoinOrder& joins,
                                                    const optimizer::OrderRequest& order,
                                                    const QueryRequest& request);
  // With `paginates`, the first table is read in pages, and all joins run on the aggregator.
  StatusOr<Stream> JoinInOrder(const optimizer::JoinOrder& joins, optimizer::OrderRequest order,
                               const QueryRequest& request, bool paginates);

  // Returns whether `lookup`, for each row of `left`, is better than a hash table of `right`.
  [[gnu::noinline]] bool PrefersLookups(const JoinStep& step, const ExpressionList& links,
                                        const Stream& left, const Stream& right,
                                        const Stream& lookup) const;

  // These four replace `left` by the join.
  Status JoinSource(const JoinStep& step, Stream& left);
  // Nested joins recurse through JoinSource(), so its stack frame must not have their streams.
  [[gnu::noinline]] Status JoinByCheaperMethod(const JoinStep& step, ExpressionList links,
                                               Stream& left, Stream& right);
  [[gnu::noinline]] StatusOr<bool> TrySemiJoin(const JoinStep& step, double max_cost, Stream& left);
  [[gnu::noinline]] Status JoinStreams(const JoinStep& step, const ExpressionList& links,
                                       bool is_hashed, Stream& left, Stream& right);
  StatusOr<std::optional<Stream>> JoinInPartition(Stream left, Stream right,
                                                  const ExpressionList& links, bool is_outer,
                                                  bool is_hashed);
  StatusOr<Stream> BuildJoin(Stream left, Stream right, const ExpressionList& links, bool is_outer,
                             bool is_hashed, bool is_batched);

  LogicalStatement& statement_;
  optimizer::CostModel* costs_;  // Null without statistics.
  SourcePlanner& sources_;
  ExpressionPlanner& expressions_;
  int lookup_depth_ = 0;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_JOIN_PLANNER_H_

#ifndef TWINLEAF_PLANNER_JOIN_PLANNER_H_
#define TWINLEAF_PLANNER_JOIN_PLANNER_H_

#include <optional>
#include <vector>

#include "planner/access_path.h"
#include "planner/bound_query.h"
#include "planner/join_order.h"
#include "planner/stream.h"

namespace twinleaf::planner {

class SourcePlanner;
class ExpressionPlanner;

// Chooses for each join where it runs and how it finds matches.
class JoinPlanner {
 public:
  JoinPlanner(PlanningState& state, JoinOrderer* orderer, SourcePlanner* sources,
              ExpressionPlanner* expressions)
      : state_(state), orderer_(*orderer), sources_(*sources), expressions_(*expressions) {}

  Stream PlanGroup(JoinGroup group, const OrderRequest& order, const QueryRequest& request);

 private:
  // A source, and the conjuncts that join it to the sources before it.
  struct JoinStep {
    const Source& source;
    const ExpressionList& conjuncts;
    double match_count;       // Estimated, for each left row.
    double needed_row_count;  // See JoinOrder::Step.
    bool keeps_left_side;
    bool is_semi_join = false;      // Nothing after the step reads the slots of `source`.
    bool should_read_once = false;  // See QueryRequest::run_count.
  };

  // With `should_paginate`, all joins follow the pages of the first table on the aggregator.
  Stream JoinInOrder(JoinGroup group, const JoinOrder& join_order, const OrderRequest& order,
                     const QueryRequest& request, bool should_paginate);
  Stream JoinSource(Stream left, const JoinStep& step);
  // In the following, `right` reads the source without the conjuncts `links`, and `lookup` with
  // them.
  std::optional<Stream> TryJoinByLookups(Stream left, const Stream& right,
                                         const ExpressionList& links, const JoinStep& step);
  bool PrefersLookups(const Stream& left, const Stream& right, const Stream& lookup) const;
  // See plan::Switch.
  std::optional<Stream> PlanHashFallback(const Stream& left, Stream right,
                                         const ExpressionList& links) const;
  bool TryRemoveDistinct(const JoinStep& step, Stream& lookup);
  void CloseLeftSide(Stream& left);
  std::optional<Stream> JoinInPartition(Stream left, Stream right, const ExpressionList& links,
                                        bool is_outer, bool is_hashed);
  Stream BuildJoin(Stream left, Stream right, const ExpressionList& links, bool is_outer,
                   bool is_hashed, bool is_batched);

  PlanningState& state_;
  JoinOrderer& orderer_;
  SourcePlanner& sources_;
  ExpressionPlanner& expressions_;
  int lookup_depth_ = 0;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_JOIN_PLANNER_H_

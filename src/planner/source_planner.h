#ifndef TWINLEAF_PLANNER_SOURCE_PLANNER_H_
#define TWINLEAF_PLANNER_SOURCE_PLANNER_H_

#include <map>
#include <utility>

#include "planner/access_path.h"
#include "planner/bound_query.h"
#include "planner/stream.h"

namespace twinleaf::planner {

class QueryPlanner;
class JoinPlanner;
class ExpressionPlanner;

// Plans one item of a FROM clause.
class SourcePlanner {
 public:
  SourcePlanner(PlanningState& state, QueryPlanner* queries, JoinPlanner* joins,
                ExpressionPlanner* expressions)
      : state_(state), queries_(*queries), joins_(*joins), expressions_(*expressions) {}

  // Conjuncts that must wait are left in the stream's `residual`.
  Stream PlanSource(const Source& source, const ExpressionList& conjuncts,
                    const OrderRequest& order);
  // Returns conditions that select the row of the table `source` that is in the slots, also after
  // those are overwritten. They read the slots that this adds to `*copies`.
  ExpressionList PinRow(const Source& source, bool is_nullable, plan::Project* copies);
  Stream PlanDerived(const BoundQuery& query, const ExpressionList& conjuncts,
                     QueryRequest request);

 private:
  Stream PlanNestedSource(const Source& source, const ExpressionList& conjuncts);
  Stream PlanTable(const Source& source, const ExpressionList& conjuncts,
                   const OrderRequest& order);
  // See AccessPath::split_disjunction.
  Stream PlanIndexUnion(const Source& source, ExpressionList conjuncts, const AccessPath& path);
  // Joins `rows`, which have the keys of rows of the table `source`, with those rows.
  void FetchRows(const Source& source, const ExpressionList& conjuncts, Stream& rows);
  Stream PlanAppend(const Source& source, const ExpressionList& conjuncts);

  PlanningState& state_;
  QueryPlanner& queries_;
  JoinPlanner& joins_;
  ExpressionPlanner& expressions_;
  // Earlier plans, so that trying alternatives at each level of nesting does not multiply work.
  std::map<std::pair<const Source*, ExpressionList>, Stream> planned_sources_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_SOURCE_PLANNER_H_

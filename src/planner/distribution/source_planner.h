#ifndef TWINLEAF_PLANNER_DISTRIBUTION_SOURCE_PLANNER_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_SOURCE_PLANNER_H_

#include <map>
#include <utility>

#include "optimizer/access_path/access_path.h"
#include "planner/distribution/stream.h"

namespace twinleaf::planner {

class ExpressionPlanner;
class JoinPlanner;
class LockPlanner;
class QueryPlanner;
class TablePlanner;

// Plans the items of a FROM clause. Conjuncts that must wait are left in the stream's `residual`.
class SourcePlanner {
 public:
  SourcePlanner(LogicalStatement& statement, QueryPlanner* queries, JoinPlanner* joins,
                TablePlanner* tables, LockPlanner* locks, ExpressionPlanner* expressions)
      : statement_(statement),
        queries_(*queries),
        joins_(*joins),
        tables_(*tables),
        locks_(*locks),
        expressions_(*expressions) {}

  StatusOr<Stream> PlanSource(const Source& source, const ExpressionList& conjuncts,
                              const optimizer::OrderRequest& order);
  StatusOr<Stream> PlanDerived(const LogicalQuery& query, const ExpressionList& conjuncts);

 private:
  // Nested joins recurse through PlanSource(), so its stack frame must not have this stream.
  [[gnu::noinline]] StatusOr<Stream> PlanTable(const Source& source,
                                               const ExpressionList& conjuncts,
                                               const optimizer::OrderRequest& order);
  StatusOr<Stream> PlanNestedSource(const Source& source, const ExpressionList& conjuncts);
  StatusOr<Stream> PlanVirtualTable(const Source& source, const ExpressionList& conjuncts);
  StatusOr<Stream> PlanJsonTable(const Source& source, const ExpressionList& conjuncts);
  // These two keep the rows of `source` on the aggregator from their first use.
  StatusOr<Stream> PlanBufferedTable(const Source& source, const ExpressionList& conjuncts);
  StatusOr<Stream> PlanBufferedQuery(const Source& source, const ExpressionList& conjuncts);
  StatusOr<Stream> PlanAppend(const Source& source, const ExpressionList& conjuncts);
  // Converts `rows`, the result of `branch`, and adds their estimates to those of `total`.
  StatusOr<plan::NodePointer> FinishBranch(const Branch& branch, Stream rows, Stream& total);

  LogicalStatement& statement_;
  QueryPlanner& queries_;
  JoinPlanner& joins_;
  TablePlanner& tables_;
  LockPlanner& locks_;
  ExpressionPlanner& expressions_;
  // Earlier plans, so that trying alternatives at each level of nesting does not multiply work.
  std::map<std::pair<const Source*, ExpressionList>, Stream> planned_sources_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_SOURCE_PLANNER_H_

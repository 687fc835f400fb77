#ifndef TWINLEAF_PLANNER_VIEWS_VIEW_PLANNER_H_
#define TWINLEAF_PLANNER_VIEWS_VIEW_PLANNER_H_

#include <optional>
#include <vector>

#include "planner/distribution/stream.h"

namespace twinleaf::planner {

class JoinPlanner;

// Plans the input of a grouped query from materialized views.
class ViewPlanner {
 public:
  ViewPlanner(LogicalStatement& statement, JoinPlanner* joins)
      : statement_(statement), joins_(*joins) {}

  // `from` replaces the FROM clause of `query`. Returns a stream with `has_partial_states`, or
  // nothing unless a view applies and is likely to read less than the table's indexes.
  StatusOr<std::optional<Stream>> TryPlanInput(const LogicalQuery& query, JoinGroup from);

 private:
  // Returns the only table of `from` that is not a reference table, or its only table, or null.
  const Source* FindAggregatedTable(const JoinGroup& from) const;
  // Makes all other sources of `group` follow `first`.
  void RequireFirstSource(const Source& first, JoinGroup& group);
  // Returns null if no candidate should replace `scan`.
  StatusOr<plan::NodePointer> ReplaceScan(const plan::Scan& scan, const Source& source,
                                          std::vector<plan::ViewScan> candidates);

  LogicalStatement& statement_;
  JoinPlanner& joins_;
  // SourcePlanner caches plans by the address of their source.
  std::vector<SourcePointer> copied_sources_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_VIEWS_VIEW_PLANNER_H_

#ifndef TWINLEAF_PLANNER_DISTRIBUTION_FULLTEXT_ACCESS_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_FULLTEXT_ACCESS_H_

#include <vector>

#include "optimizer/access_path/access_path.h"
#include "planner/distribution/stream.h"

namespace twinleaf::planner {

class ExpressionPlanner;

// Returns plan::Scan::fulltext_searches for the rows of the table `source` that pass `filters`, and
// makes `path` the scan that goes with them. Returns none if `path` is better.
std::vector<plan::FulltextSearch> ChooseFulltextSearches(const Source& source,
                                                         const ExpressionList& filters,
                                                         optimizer::AccessPath& path);

// Plans a table with Source::counted_search. It reads all partitions, and locks nothing.
StatusOr<Stream> PlanDocumentCounts(const Source& source, ExpressionPlanner& expressions);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_FULLTEXT_ACCESS_H_

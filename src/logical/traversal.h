#ifndef TWINLEAF_LOGICAL_TRAVERSAL_H_
#define TWINLEAF_LOGICAL_TRAVERSAL_H_

#include <absl/functional/function_ref.h>

#include "logical/query.h"

namespace twinleaf::logical {

using NodeVisitor = absl::FunctionRef<void(const expression::Expression&)>;
using SourceFilter = absl::FunctionRef<bool(Source&)>;

// Visits the expression nodes of `query`, and those of the sources that `should_enter` accepts. It
// does not enter subqueries.
void VisitQueryNodes(const LogicalQuery& query, NodeVisitor visit, SourceFilter should_enter);

// VisitQueryNodes() for all sources.
void VisitAllNodes(const LogicalQuery& query, NodeVisitor visit);

// Returns the stored tables of `query` and of its derived tables, but not those of subqueries.
std::vector<Source*> ListTables(const LogicalQuery& query);

// Returns the blocks of the derived tables and set operations of `query`, at any depth, but not
// those of subqueries.
std::vector<LogicalQuery*> ListNestedBlocks(const LogicalQuery& query);

}  // namespace twinleaf::logical

#endif  // TWINLEAF_LOGICAL_TRAVERSAL_H_

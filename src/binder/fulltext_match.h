#ifndef TWINLEAF_BINDER_FULLTEXT_MATCH_H_
#define TWINLEAF_BINDER_FULLTEXT_MATCH_H_

#include "binder/binding_state.h"
#include "binder/scope.h"

// Binds MATCH ... AGAINST to the functions of expression/fulltext/fulltext_functions.h.
namespace twinleaf::binder {

class ExpressionBinder;

inline bool IsMatch(const sql::Expression& node) {
  return node.kind == sql::Expression::Kind::kFunction && node.name == "match" &&
         node.arguments.size() > 1;
}

// Returns the relevance, whose document counts come from a subquery.
StatusOr<Expression> BindMatch(const sql::Expression& node, Scope& scope,
                               ExpressionBinder& expressions, BindingState& state);

// Returns an equivalent of the term `condition` of a filter, for which an index can find the rows
// if it requires a positive relevance.
StatusOr<Expression> ConvertRelevanceTest(const Expression& condition, BindingState& state);

// Orders the rows by descending relevance, as MySQL does if WHERE has a MATCH and nothing else
// orders them.
void OrderByRelevance(LogicalQuery& query, const BindingState& state);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_FULLTEXT_MATCH_H_

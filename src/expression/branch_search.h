#ifndef TWINLEAF_EXPRESSION_BRANCH_SEARCH_H_
#define TWINLEAF_EXPRESSION_BRANCH_SEARCH_H_

#include <cstddef>
#include <optional>
#include <span>

#include "expression/expression.h"
#include "expression/operands/comparand.h"

namespace twinleaf::expression {

// Finds the matching branch of a long OR, CASE or IN list in logarithmic time. Branches that
// compare the same columns with values that are constant during a run are sorted by those values,
// once the run has searched the list often enough. Internal to this library.

// Shorter lists are searched linearly.
inline constexpr size_t kMinIndexedBranchCount = 64;

struct BranchMatch {
  // Returns `scratch`, set to the OR of all branches.
  const Value& StoreTruth(size_t branch_count, Value& scratch) const {
    index == branch_count&& has_null ? scratch.SetNull()
                                     : scratch.SetInt(index < branch_count ? 1 : 0);
    return scratch;
  }

  size_t index = 0;  // Of the first true branch, or the number of branches.
  // Whether a branch is NULL. Valid only if none is true.
  bool has_null = false;
};

// Both return nothing if the list has no index; the caller then searches it linearly. The list must
// outlive the run.
std::optional<BranchMatch> FindTrueCondition(const ExpressionList& conditions, RowView row,
                                             EvaluationContext& context);
// `left` is not NULL.
std::optional<BranchMatch> FindEqualComparand(std::span<const Comparand> comparands,
                                              const Value& left, RowView row,
                                              EvaluationContext& context);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_BRANCH_SEARCH_H_

#include "optimizer/rewrite/implied_conditions.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace twinleaf::optimizer {
namespace {

using expression::FunctionId;

// These bound the work, which is at most quadratic in each of them.
constexpr size_t kMaxDisjunctionNodeCount = 1024;
constexpr size_t kMaxDerivingConditionCount = 64;
constexpr size_t kMaxDerivingSourceCount = 16;

// Returns whether `condition` only compares columns and plain values. Unlike a computation, it
// cannot fail for a row that the original OR would have rejected before reaching it.
bool IsPlainComparison(const Expression& condition) {
  const ExpressionList& operands = condition->arguments();
  if (condition->IsCall({FunctionId::kAnd, FunctionId::kOr, FunctionId::kNot})) {
    return std::ranges::all_of(operands, IsPlainComparison);
  }
  return (condition->IsCall(expression::kRelations) ||
          condition->IsCall(
              {FunctionId::kIn, FunctionId::kBetween, FunctionId::kLike, FunctionId::kIsNull})) &&
         !condition->HasAny(expression::kVolatile | expression::kUsesSubqueries |
                            expression::kNeedsSession) &&
         std::ranges::all_of(operands, [](const Expression& operand) {
           return IsColumn(operand) || !operand->HasAny(expression::kUsesColumns);
         });
}

bool ContainsCondition(const ExpressionList& conditions, const Expression& condition) {
  return std::ranges::any_of(conditions, [&](const Expression& other) {
    return expression::AreEqual(*other, *condition);
  });
}

// Removes and returns the comparisons that every element of `terms` has.
ExpressionList ExtractSharedComparisons(std::vector<ExpressionList>& terms) {
  ExpressionList shared = terms[0];
  std::erase_if(shared, [&](const Expression& comparison) {
    return !std::ranges::all_of(
        terms, [&](const ExpressionList& term) { return ContainsCondition(term, comparison); });
  });
  for (ExpressionList& term : terms) {
    std::erase_if(term, [&](const Expression& item) { return ContainsCondition(shared, item); });
  }
  return shared;
}

// Returns the OR of the comparisons of each term that read only `slots`, or null if a term has
// none.
Expression DeriveFilter(const std::vector<ExpressionList>& terms, const SlotSet& slots) {
  ExpressionList alternatives;
  for (ExpressionList term : terms) {
    std::erase_if(term, [&](const Expression& comparison) {
      return !ReadsAny(comparison, slots) || !Subtract(GetSlots(comparison), slots).empty();
    });
    if (term.empty()) return nullptr;
    alternatives.push_back(expression::MakeConjunction(std::move(term)));
  }
  return expression::MakeCall(FunctionId::kOr, std::move(alternatives)).value_or(nullptr);
}

}  // namespace

void AddConditionsImpliedByDisjunctions(JoinGroup& group) {
  if (group.sources.size() > kMaxDerivingSourceCount ||
      group.conditions.size() > kMaxDerivingConditionCount) {
    return;
  }
  for (const Expression& condition : ExpressionList(group.conditions)) {
    const auto is_read = [&](const SourcePointer& source) {
      return ReadsAny(condition, source->slots);
    };
    if (!condition->IsCall(FunctionId::kOr) || condition->node_count() > kMaxDisjunctionNodeCount ||
        std::ranges::count_if(group.sources, is_read) < 2) {
      continue;
    }
    std::vector<ExpressionList> terms;
    for (const Expression& term : condition->arguments()) {
      std::erase_if(terms.emplace_back(expression::SplitConjunction(term)),
                    [](const Expression& conjunct) { return !IsPlainComparison(conjunct); });
    }
    ExpressionList implied = ExtractSharedComparisons(terms);
    for (const SourcePointer& source : group.sources) {
      if (Expression filter = DeriveFilter(terms, source->slots))
        implied.push_back(std::move(filter));
    }
    for (Expression& addition : implied) {
      if (!ContainsCondition(group.conditions, addition))
        group.conditions.push_back(std::move(addition));
    }
  }
}

}  // namespace twinleaf::optimizer

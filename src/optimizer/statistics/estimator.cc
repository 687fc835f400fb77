#include "optimizer/statistics/estimator.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "logical/traversal.h"
#include "optimizer/access_path/key_ranges.h"

namespace twinleaf::optimizer {
namespace {

using expression::FunctionId;

// For the conditions that no histogram covers.
constexpr double kEqualitySelectivity = 0.05;
constexpr double kFulltextSelectivity = 1e-3;
constexpr double kOtherSelectivity = 0.3;
// Applications give both bounds to select few rows, as in a join with short periods.
constexpr double kUnknownIntervalSelectivity = 1e-3;
constexpr double kMinNegationSelectivity = 1e-3;
// Of a longer IN list or disjunction, this many terms stand for all.
constexpr size_t kMaxEvaluatedTermCount = 8;
// These two bound the work of each execution.
constexpr size_t kMaxSimpleNodeCount = 32;
constexpr size_t kMaxInputCount = 24;

bool IsSimpleBound(const std::optional<plan::Bound>& bound) {
  return !bound || IsSimpleExpression(bound->value);
}

double GuessSelectivity(const Expression& condition) {
  if (condition->IsCall(FunctionId::kFulltextMatch)) return kFulltextSelectivity;
  return condition->IsCall({FunctionId::kEqual, FunctionId::kLike}) ? kEqualitySelectivity
                                                                    : kOtherSelectivity;
}

}  // namespace

bool IsSimpleExpression(const Expression& value, const SlotSet& allowed_slots) {
  return value->node_count() <= kMaxSimpleNodeCount &&
         !value->HasAny(expression::kUsesSubqueries | expression::kVolatile |
                        expression::kNeedsSession) &&
         (!value->HasAny(expression::kUsesColumns) ||
          Subtract(GetSlots(value), allowed_slots).empty());
}

void Estimator::AddTables(const LogicalQuery& query) {
  for (const Source* source : ListTables(query)) tables_[source->first_slot] = source->table;
  VisitAllNodes(query, [&](const expression::Expression& node) {
    if (node.kind() == ExpressionKind::kColumn) read_slots_.insert(node.index());
  });
}

double Estimator::EstimateTableRows(TableId table_id) const {
  const auto found = statistics_.tables.find(table_id);
  return found == statistics_.tables.end() ? 1 : std::max(1.0, found->second->row_count);
}

double Estimator::EstimateSelectivity(const ExpressionList& conjuncts, const SlotSet& own_slots) {
  double selectivity = 1;
  std::map<Slot, double> join_selectivities;  // By the first slot of the other table.
  std::map<Slot, std::pair<ExpressionList, Terms>> constraints;
  for (const Expression& conjunct : conjuncts) {
    if (!ReadsAny(conjunct, own_slots)) continue;
    const SlotSet slots = GetSlots(conjunct);
    if (const std::optional<double> fraction = EstimateJoinCondition(conjunct, own_slots)) {
      const SlotSet other_slots = Subtract(slots, own_slots);
      const auto other = other_slots.empty() ? std::nullopt : FindColumn(*other_slots.begin());
      const auto own = FindColumn(*Intersect(slots, own_slots).begin());
      // The columns of a composite key depend on each other. They have no more combinations than
      // the smaller table has rows.
      const double min_selectivity = other && own ? 1 / std::min(EstimateTableRows(other->table_id),
                                                                 EstimateTableRows(own->table_id))
                                                  : 0;
      double& product =
          join_selectivities
              .try_emplace(other ? *other_slots.begin() - other->position : UINT32_MAX, 1)
              .first->second;
      product = std::min({product, *fraction, std::max(product * *fraction, min_selectivity)});
      continue;
    }
    if (slots.size() == 1 && IsSimpleExpression(conjunct, slots)) {
      if (auto ranges = FindKeyRanges({*slots.begin()}, {conjunct}, slots, 0); !ranges.empty()) {
        constraints[*slots.begin()].first.push_back(conjunct);
        constraints[*slots.begin()].second.push_back(std::move(ranges));
        continue;
      }
    }
    selectivity *= EstimateCondition(conjunct, own_slots);
  }
  for (auto& [slot, constraint] : constraints) {
    selectivity *= RecordSelectivity(slot, constraint.first, std::move(constraint.second))
                       .value_or(GuessSelectivity(constraint.first[0]));
  }
  for (const auto& [first_slot, fraction] : join_selectivities) selectivity *= fraction;
  return selectivity;
}

double Estimator::EstimateCondition(const Expression& condition, const SlotSet& own_slots) {
  const ExpressionList& operands = condition->arguments();
  if (condition->IsCall(FunctionId::kNot)) {
    return std::max(kMinNegationSelectivity,
                    1 - EstimateSelectivity(expression::SplitConjunction(operands[0]), own_slots));
  }
  const bool is_list = condition->IsCall(FunctionId::kIn) && IsColumn(operands[0]);
  if (!is_list && !condition->IsCall(FunctionId::kOr)) return GuessSelectivity(condition);
  const auto [entry, is_new] = selectivities_.try_emplace({*own_slots.begin(), {condition}});
  if (!is_new) return entry->second.value_or(1);
  const auto terms = std::span(operands).subspan(is_list ? 1 : 0);
  const size_t count = std::min(terms.size(), kMaxEvaluatedTermCount);
  double rejected_fraction = 1;
  for (size_t i = 0; i < count; ++i) {
    Expression term = terms[i * terms.size() / count];
    if (is_list)
      term = expression::MakeCall(FunctionId::kEqual, {operands[0], term}).value_or(term);
    rejected_fraction *=
        1 - (IsSimpleExpression(term)
                 ? std::min(1.0, EvaluateNumber(term))
                 : EstimateSelectivity(expression::SplitConjunction(term), own_slots));
  }
  return entry->second.emplace(1 - std::pow(rejected_fraction, static_cast<double>(terms.size()) /
                                                                   static_cast<double>(count)));
}

std::optional<double> Estimator::EstimateJoinCondition(const Expression& condition,
                                                       const SlotSet& own_slots) {
  if (!condition->IsCall({FunctionId::kEqual, FunctionId::kNullSafeEqual})) return std::nullopt;
  const ExpressionList& operands = condition->arguments();
  if (IsSimpleExpression(operands[0]) || IsSimpleExpression(operands[1]) ||
      ReadsAny(operands[0], own_slots) == ReadsAny(operands[1], own_slots)) {
    return std::nullopt;
  }
  // The side with more distinct values decides.
  std::optional<double> selectivity;
  for (const Expression& operand : operands) {
    if (!IsColumn(operand)) continue;
    if (const std::optional<double> fraction = RecordSelectivity(operand->index(), {}, {})) {
      selectivity = std::min(*fraction, selectivity.value_or(1));
    }
  }
  return selectivity;
}

double Estimator::EstimateRangeSelectivity(const plan::IndexRange& range,
                                           const plan::Slots& key) const {
  // An unknown guard is expected to be false: the statement has a condition for that case.
  if (range.guard &&
      (!IsSimpleExpression(range.guard) || evaluator_.EvaluateNumber(range.guard) == 0)) {
    return 0;
  }
  double selectivity = 1;
  for (size_t i = 0; i < range.prefix.size(); ++i) {
    const plan::KeyValue& part = range.prefix[i];
    Terms terms;
    if (IsSimpleExpression(part.value)) terms.push_back({plan::IndexRange{.prefix = {part}}});
    selectivity *=
        std::min(LookUpSelectivity(key[i], std::move(terms)).value_or(kEqualitySelectivity),
                 IsColumn(part.value) ? LookUpSelectivity(part.value->index(), {}).value_or(1) : 1);
  }
  double guess = range.lower || range.upper ? kOtherSelectivity : 1;
  if (range.lower && range.upper) guess = kUnknownIntervalSelectivity;
  if ((!range.lower && !range.upper && range.excluded.empty()) || !IsSimpleBound(range.lower) ||
      !IsSimpleBound(range.upper) ||
      !std::ranges::all_of(range.excluded,
                           [](const Expression& value) { return IsSimpleExpression(value); })) {
    return selectivity * guess;
  }
  const plan::IndexRange bounds{
      .lower = range.lower, .upper = range.upper, .excluded = range.excluded};
  return selectivity *
         LookUpSelectivity(key[range.prefix.size()], Terms(1, {bounds})).value_or(guess);
}

double Estimator::EstimateGroupCount(const ExpressionList& keys, double row_count) const {
  double group_count = 1;
  for (const Expression& key : keys) {
    const auto column = IsColumn(key) ? FindColumn(key->index()) : std::nullopt;
    const plan::ColumnStatistics* statistics = column ? evaluator_.FindColumn(*column) : nullptr;
    group_count = std::min(
        row_count, group_count * (statistics != nullptr ? statistics->distinct_count : row_count));
  }
  return group_count;
}

double Estimator::EstimateLimit(const plan::RowLimit& limit) {
  return std::max(1.0,
                  EvaluateNumber(limit.count) + (limit.offset ? EvaluateNumber(limit.offset) : 0));
}

std::optional<ColumnConstraint> Estimator::FindColumn(Slot slot) const {
  const auto next = tables_.upper_bound(slot);
  if (next == tables_.begin()) return std::nullopt;
  const auto& [first_slot, table] = *std::prev(next);
  const uint32_t position = slot - first_slot;
  if (position >= table->columns.size()) return std::nullopt;
  return ColumnConstraint{table->id, position, table->columns[position].type};
}

std::optional<double> Estimator::LookUpSelectivity(Slot slot, Terms terms) const {
  std::optional<ColumnConstraint> column = FindColumn(slot);
  if (!column) return std::nullopt;
  column->terms = std::move(terms);
  const std::optional<double> row_count = evaluator_.EstimateRows(*column);
  if (!row_count) return std::nullopt;
  return std::min(1.0, *row_count / EstimateTableRows(column->table_id));
}

std::optional<double> Estimator::RecordSelectivity(Slot slot, const ExpressionList& conjuncts,
                                                   Terms terms) {
  const auto [entry, is_new] = selectivities_.try_emplace({slot, conjuncts});
  if (!is_new) return entry->second;
  entry->second = LookUpSelectivity(slot, terms);
  if (auto column = FindColumn(slot); column && inputs_.columns.size() < kMaxInputCount) {
    column->terms = std::move(terms);
    inputs_.columns.push_back(*std::move(column));
  }
  return entry->second;
}

double Estimator::EvaluateNumber(const Expression& value) {
  std::vector<Expression>& numbers = inputs_.numbers;
  if (value->HasAny(expression::kUsesParameters) && numbers.size() < kMaxInputCount &&
      std::ranges::count(numbers, value) == 0) {
    numbers.push_back(value);
  }
  return evaluator_.EvaluateNumber(value);
}

}  // namespace twinleaf::optimizer

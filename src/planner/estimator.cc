#include "planner/estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "planner/key_ranges.h"

namespace twinleaf::planner {
namespace {

constexpr double kReferenceRowCount = 1e5;
constexpr double kGuessedFanOutCost = 500;
constexpr double kGuessedLimit = 100;
constexpr double kEqualitySelectivity = 1e-3;
// A join column is assumed to be a foreign key with few rows for each value.
constexpr double kJoinSelectivity = 1e-5;
constexpr double kBoundSelectivity = 0.1;
// These two only rank the conditions. Applications give both bounds to select few rows, and columns
// other than integers often hold one of few states.
constexpr double kClosedRangeSelectivity = 1.2e-3;
constexpr double kCategorySelectivity = 1.5e-3;
constexpr double kOtherSelectivity = 0.3;
// Of a longer IN list or disjunction, this many terms stand for all.
constexpr size_t kMaxEvaluatedTermCount = 8;
constexpr size_t kMaxSimpleNodeCount = 64;
// Bounds the work of each execution.
constexpr size_t kMaxInputCount = 24;

double GuessEqualitySelectivity(const DataType& column, bool is_join) {
  if (is_join) return kJoinSelectivity;
  return column.IsInteger() && column.id != TypeId::kTinyInt ? kEqualitySelectivity
                                                             : kCategorySelectivity;
}

double GuessSelectivity(const Expression& condition, const SlotSet& own_slots) {
  const ExpressionList& operands = condition->arguments();
  if (condition->IsCall("=")) {
    return GuessEqualitySelectivity(operands[ReadsAny(operands[0], own_slots) ? 0 : 1]->type(),
                                    !Subtract(GetSlots(condition), own_slots).empty());
  }
  if (!condition->IsCall("in") && !condition->IsCall("or")) return kOtherSelectivity;
  return std::min(kBoundSelectivity, kEqualitySelectivity * static_cast<double>(operands.size()));
}

double GuessBoundSelectivity(const plan::IndexRange& range) {
  if (!range.lower || !range.upper) return range.lower || range.upper ? kBoundSelectivity : 1;
  return range.prefix.empty() ? kClosedRangeSelectivity : kBoundSelectivity * kBoundSelectivity;
}

// The bounds of LIKE are functions of its pattern, whose other arguments are short.
bool IsSimpleBound(const std::optional<plan::Bound>& bound) {
  return !bound || IsSimpleExpression(bound->pattern ? bound->pattern : bound->value);
}

}  // namespace

bool IsSimpleExpression(const Expression& value, const SlotSet& allowed_slots) {
  constexpr std::string_view kNames[] = {
      "=",  "<=>", "<>",      "<",       "<=", ">", ">=", "in",  "between",  "like",     "and",
      "or", "not", "is_null", "is_true", "+",  "-", "*",  "neg", "date_add", "date_sub", "concat"};
  if (IsColumn(value)) return allowed_slots.contains(value->index());
  const bool has_simple_function =
      value->arguments().empty() || std::ranges::count(kNames, value->GetFunctionName()) != 0 ||
      (value->kind() == ExpressionKind::kCast && !value->type().IsString());
  return has_simple_function && value->node_count() <= kMaxSimpleNodeCount &&
         !value->HasAny(expression::kUsesSubqueries | expression::kVolatile |
                        expression::kNeedsSession) &&
         std::ranges::all_of(value->arguments(), [&](const Expression& argument) {
           return IsSimpleExpression(argument, allowed_slots);
         });
}

void Estimator::AddTable(const catalog::TablePointer& table, Slot first_slot) {
  std::vector<catalog::TablePointer>& tables = inputs_->tables;
  const size_t index = std::ranges::find(tables, table) - tables.begin();
  if (index == tables.size()) tables.push_back(table);
  table_indexes_[first_slot] = index;
}

std::shared_ptr<const EstimateInputs> Estimator::UseStatistics(const PlanContext& context) {
  inputs_->statistics = FindUsableStatistics(inputs_->tables, context);
  if (!inputs_->statistics.empty()) {
    evaluator_ = std::make_unique<InputEvaluator>(context);
    partition_count_ = context.partition_count;
  }
  return inputs_;
}

double Estimator::GetFanOutCost() const {
  return has_statistics() ? partition_count_ : kGuessedFanOutCost;
}

double Estimator::EstimateTableRows(const catalog::Table& table) const {
  if (!has_statistics()) return table.is_reference ? kReferenceRowCount : kTableRowCount;
  const size_t index =
      std::ranges::find(inputs_->tables, table.id, &catalog::Table::id) - inputs_->tables.begin();
  return std::max(1.0, inputs_->statistics[index]->row_count);
}

double Estimator::EstimateSelectivity(const ExpressionList& conjuncts, const SlotSet& own_slots) {
  double selectivity = 1;
  // By the other table. The columns of a composite key depend on each other, so only the most
  // selective one counts.
  std::map<Slot, double> join_selectivities;
  std::map<Slot, std::pair<ExpressionList, Terms>> constraints;
  for (const Expression& conjunct : conjuncts) {
    if (!ReadsAny(conjunct, own_slots)) continue;
    if (const std::optional<double> fraction = EstimateJoinCondition(conjunct, own_slots)) {
      const SlotSet other_slots = Subtract(GetSlots(conjunct), own_slots);
      const auto other = other_slots.empty() ? std::nullopt : FindColumn(*other_slots.begin());
      double& lowest =
          join_selectivities.try_emplace(other ? *other_slots.begin() - other->position : 0, 1)
              .first->second;
      lowest = std::min(lowest, *fraction);
      continue;
    }
    if (const SlotSet slots = has_statistics() ? GetSlots(conjunct) : SlotSet();
        slots.size() == 1 && IsSimpleExpression(conjunct, slots)) {
      if (auto ranges = FindKeyRanges({*slots.begin()}, {conjunct}, slots, 0); !ranges.empty()) {
        constraints[*slots.begin()].first.push_back(conjunct);
        constraints[*slots.begin()].second.push_back(std::move(ranges));
        continue;
      }
    }
    selectivity *= EstimateCondition(conjunct, own_slots);
  }
  for (auto& [slot, constraint] : constraints) {
    const auto [entry, is_new] = selectivities_.try_emplace({slot, constraint.first});
    if (is_new)
      entry->second = LookUpSelectivity(slot, std::move(constraint.second), /*should_record=*/true);
    selectivity *= entry->second.value_or(GuessSelectivity(constraint.first[0], own_slots));
  }
  for (const auto& [first_slot, fraction] : join_selectivities) selectivity *= fraction;
  return selectivity;
}

double Estimator::EstimateCondition(const Expression& condition, const SlotSet& own_slots) {
  const ExpressionList& operands = condition->arguments();
  if (!has_statistics()) return GuessSelectivity(condition, own_slots);
  if (condition->IsCall("not")) {
    return std::max(kJoinSelectivity,
                    1 - EstimateSelectivity(expression::SplitConjunction(operands[0]), own_slots));
  }
  const bool is_list = condition->IsCall("in") && IsColumn(operands[0]);
  if (!is_list && !condition->IsCall("or")) return GuessSelectivity(condition, own_slots);
  const auto [entry, is_new] = selectivities_.try_emplace({*own_slots.begin(), {condition}});
  if (!is_new) return entry->second.value_or(1);
  const auto terms = std::span(operands).subspan(is_list ? 1 : 0);
  const size_t count = std::min(terms.size(), kMaxEvaluatedTermCount);
  double rejected_fraction = 1;
  for (size_t i = 0; i < count; ++i) {
    Expression term = terms[i * terms.size() / count];
    if (is_list) term = expression::MakeCall("=", {operands[0], term}).value_or(term);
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
  if (!has_statistics() || !(condition->IsCall("=") || condition->IsCall("<=>")))
    return std::nullopt;
  const ExpressionList& operands = condition->arguments();
  if (IsSimpleExpression(operands[0]) || IsSimpleExpression(operands[1]) ||
      ReadsAny(operands[0], own_slots) == ReadsAny(operands[1], own_slots))
    return std::nullopt;
  // The side with more distinct values decides.
  std::optional<double> selectivity;
  for (const Expression& operand : operands) {
    if (!IsColumn(operand)) continue;
    const auto [entry, is_new] = selectivities_.try_emplace({operand->index(), {}});
    std::optional<double>& fraction = entry->second;
    if (is_new) fraction = LookUpSelectivity(operand->index(), {}, /*should_record=*/true);
    if (fraction) selectivity = std::min(*fraction, selectivity.value_or(1));
  }
  return selectivity;
}

double Estimator::EstimateRangeSelectivity(const plan::IndexRange& range, const plan::Slots& key) {
  // A guard is expected to be false: the statement has a condition for that case.
  if (range.guard && (!has_statistics() || !IsSimpleExpression(range.guard) ||
                      evaluator_->EvaluateNumber(range.guard) == 0))
    return 0;
  double selectivity = 1;
  for (size_t i = 0; i < range.prefix.size(); ++i) {
    const plan::KeyValue& part = range.prefix[i];
    Terms terms;
    if (has_statistics() && IsSimpleExpression(part.value))
      terms.push_back({plan::IndexRange{.prefix = {part}}});
    const std::optional<EstimateInputs::ColumnInput> column = FindColumn(key[i]);
    const double guess =
        i > 0 || !column ? kBoundSelectivity
                         : GuessEqualitySelectivity(column->constraint.type,
                                                    part.value->HasAny(expression::kUsesColumns));
    selectivity *=
        LookUpSelectivity(key[i], std::move(terms), /*should_record=*/false).value_or(guess);
  }
  if (!has_statistics() || (!range.lower && !range.upper && range.excluded.empty()) ||
      !IsSimpleBound(range.lower) || !IsSimpleBound(range.upper) ||
      !std::ranges::all_of(range.excluded,
                           [](const Expression& value) { return IsSimpleExpression(value); })) {
    return selectivity * GuessBoundSelectivity(range);
  }
  const plan::IndexRange bounds{
      .lower = range.lower, .upper = range.upper, .excluded = range.excluded};
  return selectivity *
         LookUpSelectivity(key[range.prefix.size()], Terms(1, {bounds}), /*should_record=*/false)
             .value_or(GuessBoundSelectivity(range));
}

std::optional<double> Estimator::CountFewValues(Slot slot) const {
  constexpr double kMinCoveredFraction = 0.9;
  const std::optional<EstimateInputs::ColumnInput> input = FindColumn(slot);
  if (!has_statistics() || !input) return std::nullopt;
  const plan::TableStatistics& table = *inputs_->statistics[input->table_index];
  const auto& buckets = table.columns[input->position].buckets;
  double row_count = 0;
  for (const plan::ColumnStatistics::Bucket& bucket : buckets) row_count += bucket.equal_row_count;
  // Several values that the sample has only once suggest many more.
  if (row_count <= kMinCoveredFraction * table.row_count ||
      std::ranges::count(buckets, 0.0, &plan::ColumnStatistics::Bucket::equal_row_count) > 1)
    return std::nullopt;
  return static_cast<double>(buckets.size());
}

double Estimator::EstimateLimit(const plan::RowLimit& limit) {
  if (!has_statistics()) return kGuessedLimit;
  return std::max(1.0,
                  EvaluateNumber(limit.count) + (limit.offset ? EvaluateNumber(limit.offset) : 0));
}

std::optional<EstimateInputs::ColumnInput> Estimator::FindColumn(Slot slot) const {
  const auto next = table_indexes_.upper_bound(slot);
  if (next == table_indexes_.begin()) return std::nullopt;
  const auto [first_slot, index] = *std::prev(next);
  const std::vector<catalog::Column>& columns = inputs_->tables[index]->columns;
  if (slot - first_slot >= columns.size()) return std::nullopt;
  return EstimateInputs::ColumnInput{index, slot - first_slot, {columns[slot - first_slot].type}};
}

std::optional<double> Estimator::LookUpSelectivity(Slot slot, Terms terms, bool should_record) {
  std::optional<EstimateInputs::ColumnInput> input =
      has_statistics() ? FindColumn(slot) : std::nullopt;
  if (!input) return std::nullopt;
  input->constraint.terms = std::move(terms);
  if (should_record && inputs_->columns.size() < kMaxInputCount) inputs_->columns.push_back(*input);
  const std::optional<double> row_count = evaluator_->EstimateRows(*input, inputs_->statistics);
  if (!row_count) return std::nullopt;
  return std::min(1.0,
                  *row_count / std::max(1.0, inputs_->statistics[input->table_index]->row_count));
}

double Estimator::EvaluateNumber(const Expression& value) {
  std::vector<Expression>& numbers = inputs_->numbers;
  if (value->HasAny(expression::kUsesParameters) && numbers.size() < kMaxInputCount &&
      std::ranges::count(numbers, value) == 0)
    numbers.push_back(value);
  return evaluator_->EvaluateNumber(value);
}

}  // namespace twinleaf::planner

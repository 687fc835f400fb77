#include "optimizer/statistics/estimate_inputs.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "types/key_encoding.h"

namespace twinleaf::optimizer {
namespace {

using Ranges = std::vector<KeyRange>;

// A class of estimates spans a factor of 2 to this power.
constexpr double kClassWidth = 2;

KeyRange MakeFullRange() { return {"", std::string(15, '\xff')}; }

// Returns sorted, disjoint ranges.
Ranges IntersectRanges(const Ranges& left, const Ranges& right) {
  Ranges parts;
  for (const KeyRange& first : left) {
    for (const KeyRange& second : right) {
      if (std::max(first.begin, second.begin) >= std::min(first.end, second.end)) continue;
      parts.push_back({std::max(first.begin, second.begin), std::min(first.end, second.end)});
    }
  }
  std::ranges::sort(parts, {}, &KeyRange::begin);
  Ranges merged;
  for (KeyRange& part : parts) {
    if (merged.empty() || part.begin >= merged.back().end) {
      merged.push_back(std::move(part));
    } else if (part.end > merged.back().end) {
      merged.back().end = std::move(part.end);
    }
  }
  return merged;
}

// Turns the ranges of one column into ranges of plan::EncodeSampledKey(). An operand that fails
// restricts nothing.
class RangeEvaluator {
 public:
  RangeEvaluator(const DataType& type, const expression::EvaluationContext& context)
      : type_(type), context_(context) {}

  Ranges EvaluateRange(const plan::IndexRange& range) {
    if (!range.prefix.empty()) {
      const KeyMatch match = EvaluateOperand(range.prefix[0].value);
      if (match == KeyMatch::kUnusable) return {MakeFullRange()};
      const bool can_match =
          match == KeyMatch::kExact || (match == KeyMatch::kNull && range.prefix[0].matches_null);
      return can_match ? Ranges{operand_} : Ranges();
    }
    return range.lower || range.upper || !range.excluded.empty() ? EvaluateBounds(range)
                                                                 : Ranges{MakeFullRange()};
  }

 private:
  Ranges EvaluateBounds(const plan::IndexRange& range) {
    const KeyRange all = MakeFullRange();
    KeyRange keys{std::string(1, '\0'), all.end};  // Without NULL.
    for (const bool is_upper : {false, true}) {
      const std::optional<plan::Bound>& bound = is_upper ? range.upper : range.lower;
      if (!bound) continue;
      const KeyMatch match = EvaluateOperand(bound->value);
      if (match == KeyMatch::kNull) return {};
      if (match == KeyMatch::kUnusable) continue;
      const bool is_inclusive = bound->is_inclusive || match != KeyMatch::kExact;
      (is_upper ? keys.end : keys.begin) = is_inclusive == is_upper ? operand_.end : operand_.begin;
    }
    Ranges result = {std::move(keys)};
    for (const plan::Expression& value : range.excluded) {
      if (EvaluateOperand(value) != KeyMatch::kExact) continue;
      result = IntersectRanges(result, {{all.begin, operand_.begin}, {operand_.end, all.end}});
    }
    return result;
  }

  // Sets `operand_` to the range of the converted value.
  KeyMatch EvaluateOperand(const plan::Expression& operand) {
    Value value;
    Value converted;
    if (!EvaluateIfShort(*operand, context_, &value).ok()) return KeyMatch::kUnusable;
    const KeyMatch match = ConvertToKeyValue(value, type_, context_, &converted);
    if (match == KeyMatch::kUnusable) return match;
    if (match == KeyMatch::kNull) converted.SetNull();
    operand_.begin = plan::EncodeSampledKey(converted, type_);
    operand_.end = operand_.begin + '\0';
    return match;
  }

  const DataType& type_;
  const expression::EvaluationContext& context_;
  KeyRange operand_;
};

}  // namespace

InputEvaluator::InputEvaluator(const plan::StatementStatistics& statistics)
    : statistics_(statistics) {
  evaluation_.time_zone = statistics.time_zone;
  evaluation_.statement_time = statistics.statement_time;
  evaluation_.parameters = statistics.parameters;
}

const plan::ColumnStatistics* InputEvaluator::FindColumn(const ColumnConstraint& constraint) const {
  const auto table = statistics_.tables.find(constraint.table_id);
  if (table == statistics_.tables.end() || constraint.position >= table->second->columns.size()) {
    return nullptr;
  }
  const plan::ColumnStatistics& column = table->second->columns[constraint.position];
  return column.buckets.empty() ? nullptr : &column;
}

std::optional<double> InputEvaluator::EstimateRows(const ColumnConstraint& constraint) const {
  const plan::ColumnStatistics* column = FindColumn(constraint);
  if (column == nullptr) return std::nullopt;
  if (constraint.terms.empty()) return column->rows_per_value;
  RangeEvaluator evaluator(constraint.type, evaluation_);
  Ranges ranges = {MakeFullRange()};
  for (const std::vector<plan::IndexRange>& term : constraint.terms) {
    Ranges alternatives;
    for (const plan::IndexRange& range : term) {
      if (range.guard && EvaluateNumber(range.guard) == 0) continue;
      std::ranges::move(evaluator.EvaluateRange(range), std::back_inserter(alternatives));
    }
    ranges = IntersectRanges(ranges, alternatives);
  }
  double row_count = 0;
  for (const KeyRange& range : ranges) row_count += column->EstimateRows(range);
  return row_count;
}

double InputEvaluator::EvaluateNumber(const plan::Expression& value) const {
  Value result;
  return EvaluateIfShort(*value, evaluation_, &result).ok() && !result.is_null()
             ? std::abs(ConvertToDouble(result))
             : 0;
}

void AppendEstimateClasses(const EstimateInputs& inputs,
                           const plan::StatementStatistics& statistics, std::string* key) {
  const auto append_class = [&](double number) {
    key->push_back(
        static_cast<char>(std::min(100.0, std::ceil(std::log2(1 + number) / kClassWidth))));
  };
  const InputEvaluator evaluator(statistics);
  for (const auto& [id, table] : statistics.tables) append_class(table->row_count);
  for (const ColumnConstraint& column : inputs.columns) {
    append_class(evaluator.EstimateRows(column).value_or(0));
  }
  for (const plan::Expression& number : inputs.numbers) {
    append_class(evaluator.EvaluateNumber(number));
  }
}

}  // namespace twinleaf::optimizer

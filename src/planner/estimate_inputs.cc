#include "planner/estimate_inputs.h"

#include <algorithm>
#include <cmath>

#include "plan/value_constraint.h"
#include "types/conversion.h"

namespace twinleaf::planner {
namespace {

// If all tables are smaller, any plan is fast, and a guessed one stays good when they grow.
constexpr double kMinRowCount = 256;
// Estimates run on the thread's event loop.
constexpr size_t kMaxParameterSize = 4096;
// A class of estimates spans a factor of 2 to this power.
constexpr double kClassWidth = 2;

}  // namespace

std::vector<plan::StatisticsPointer> FindUsableStatistics(
    std::span<const catalog::TablePointer> tables, const PlanContext& context) {
  std::vector<plan::StatisticsPointer> statistics;
  double max_row_count = 0;
  for (const catalog::TablePointer& table : tables) {
    if (statistics.emplace_back(context.statistics->FindStatistics(*table)) == nullptr) return {};
    max_row_count = std::max(max_row_count, statistics.back()->row_count);
  }
  const auto is_large = [](const Value& value) { return value.GetHeapSize() > kMaxParameterSize; };
  if (max_row_count < kMinRowCount || std::ranges::any_of(context.parameters, is_large)) return {};
  return statistics;
}

InputEvaluator::InputEvaluator(const PlanContext& context) {
  evaluation_.time_zone = context.time_zone;
  evaluation_.statement_time = context.statistics->GetWallTime();
  evaluation_.parameters = context.parameters;
}

std::optional<double> InputEvaluator::EstimateRows(
    const EstimateInputs::ColumnInput& input, std::span<const plan::StatisticsPointer> statistics) {
  const plan::ColumnStatistics& column = statistics[input.table_index]->columns[input.position];
  if (column.buckets.empty()) return std::nullopt;
  if (input.constraint.terms.empty()) return column.rows_per_value;
  double row_count = 0;
  for (const KeyRange& range : plan::EvaluateConstraint(input.constraint, evaluation_)) {
    row_count += column.EstimateRows(range);
  }
  return row_count;
}

double InputEvaluator::EvaluateNumber(const plan::Expression& value) {
  Value result;
  return value->Evaluate({}, evaluation_, &result).ok() && !result.is_null()
             ? std::abs(ConvertToDouble(result))
             : 0;
}

void AppendEstimateClasses(const EstimateInputs& inputs,
                           std::span<const plan::StatisticsPointer> statistics,
                           const PlanContext& context, std::string* key) {
  key->push_back(statistics.empty() ? 0 : 1);
  if (statistics.empty()) return;
  const auto append_class = [&](double number) {
    key->push_back(
        static_cast<char>(std::min(100.0, std::ceil(std::log2(1 + number) / kClassWidth))));
  };
  InputEvaluator evaluator(context);
  for (const plan::StatisticsPointer& table : statistics) append_class(table->row_count);
  for (const EstimateInputs::ColumnInput& input : inputs.columns)
    append_class(evaluator.EstimateRows(input, statistics).value_or(0));
  for (const plan::Expression& number : inputs.numbers)
    append_class(evaluator.EvaluateNumber(number));
}

}  // namespace twinleaf::planner

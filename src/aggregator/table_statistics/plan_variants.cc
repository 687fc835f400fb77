#include "aggregator/table_statistics/plan_variants.h"

#include <algorithm>
#include <string>
#include <utility>

#include "aggregator/sql_thread.h"

namespace twinleaf::aggregator {
namespace {

// If all tables are smaller, any plan is fast, and a guessed one stays good when they grow.
constexpr double kMinRowCount = 1000;
// Estimates run on the thread's event loop, and a variant doubles the time of planning.
constexpr size_t kMaxParameterSize = 4096;
constexpr size_t kMaxParameterCount = 10'000;

struct StatisticsSearch {
  std::optional<plan::StatementStatistics> statistics;
  bool is_pending = false;
};

StatisticsSearch FindStatistics(const ExecutablePlan& plan, const planner::PlanContext& context,
                                SqlThread& thread) {
  const auto is_large = [](const Value& value) { return value.GetHeapSize() > kMaxParameterSize; };
  if (context.parameter_stage == planner::ParameterStage::kUntyped ||
      context.parameters.size() > kMaxParameterCount ||
      std::ranges::any_of(context.parameters, is_large)) {
    return {};
  }
  plan::StatementStatistics statistics{.parameters = context.parameters,
                                       .partition_count = context.partition_count};
  bool is_pending = false;
  double max_row_count = 0;
  for (const catalog::TablePointer& table : plan.estimated_tables) {
    auto result =
        thread.table_analyzer().FindStatistics(table, TableStatisticsCache::Purpose::kPlanning);
    is_pending |= result.is_pending;
    if (result.statistics == nullptr) continue;
    max_row_count = std::max(max_row_count, result.statistics->row_count);
    statistics.tables.emplace(table->id, std::move(result.statistics));
  }
  if (statistics.tables.size() < plan.estimated_tables.size() || max_row_count < kMinRowCount) {
    return {.is_pending = is_pending};
  }
  statistics.time_zone = context.time_zone;
  statistics.statement_time = thread.environment().clock->GetWallTime();
  return {std::move(statistics)};
}

// No statement's key starts with this control character.
std::string MakeVariantKey(const ExecutablePlan& guessed_plan, std::string_view key,
                           const plan::StatementStatistics& statistics) {
  std::string variant_key = "\x1e";
  ByteWriter(&variant_key).WriteString(key);
  optimizer::AppendEstimateClasses(*guessed_plan.estimate_inputs, statistics, &variant_key);
  return variant_key;
}

}  // namespace

std::optional<plan::StatementStatistics> WaitForStatistics(const ExecutablePlan& plan,
                                                           const planner::PlanContext& context,
                                                           SqlThread& thread) {
  while (true) {
    StatisticsSearch search = FindStatistics(plan, context, thread);
    if (!search.is_pending) return std::move(search.statistics);
    io::SleepFiber(kStatisticsPollInterval);
  }
}

PlanPointer FindCachedVariant(const PlanPointer& plan, std::string_view key,
                              const planner::PlanContext& context, SqlThread& thread) {
  const auto [statistics, is_pending] = FindStatistics(*plan, context, thread);
  if (!statistics) return is_pending ? nullptr : plan;
  if (plan->estimate_inputs == nullptr) return nullptr;
  return thread.statements().plans().Find(MakeVariantKey(*plan, key, *statistics), context);
}

void CacheVariant(const PlanPointer& variant, size_t size, std::string_view key,
                  const planner::PlanContext& context, SqlThread& thread) {
  auto& plans = thread.statements().plans();
  plans.Insert(key, context, variant->guessed_plan, size);
  const PlanPointer guessed_plan = plans.Find(key, context);
  const auto [statistics, is_pending] = FindStatistics(*variant->guessed_plan, context, thread);
  if (guessed_plan == nullptr || !statistics) return;
  // The inputs of the first variant tell all variants apart.
  if (guessed_plan->estimate_inputs == nullptr) {
    guessed_plan->estimate_inputs = variant->estimate_inputs;
  }
  // A variant owns its guessed plan.
  plans.Insert(MakeVariantKey(*guessed_plan, key, *statistics), context, variant, 2 * size);
}

}  // namespace twinleaf::aggregator

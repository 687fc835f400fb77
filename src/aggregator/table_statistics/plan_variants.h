#ifndef TWINLEAF_AGGREGATOR_TABLE_STATISTICS_PLAN_VARIANTS_H_
#define TWINLEAF_AGGREGATOR_TABLE_STATISTICS_PLAN_VARIANTS_H_

#include <optional>
#include <string_view>

#include "aggregator/statements/statement_cache.h"
#include "plan/table_statistics.h"

// A statement is first planned with guesses. If that plan has `estimated_tables`, each execution
// looks up its parameters in their statistics, and uses a variant that was planned for estimates of
// the same magnitudes. New statistics therefore replace a plan only if they differ much.
namespace twinleaf::aggregator {

class SqlThread;

// Returns the statistics for a variant of `plan`, or nothing if its guesses are to be used. Waits
// briefly for tables that are being sampled.
std::optional<plan::StatementStatistics> WaitForStatistics(const ExecutablePlan& plan,
                                                           const planner::PlanContext& context,
                                                           SqlThread& thread);

// Returns `plan`, which the cache has under `key`, or its variant for the parameters of `context`.
// Returns null if the statement must be planned. Never waits.
PlanPointer FindCachedVariant(const PlanPointer& plan, std::string_view key,
                              const planner::PlanContext& context, SqlThread& thread);

// Adds `variant`, of `size` bytes, and its guessed plan to the cache.
void CacheVariant(const PlanPointer& variant, size_t size, std::string_view key,
                  const planner::PlanContext& context, SqlThread& thread);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_TABLE_STATISTICS_PLAN_VARIANTS_H_

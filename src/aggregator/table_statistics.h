#ifndef TWINLEAF_AGGREGATOR_TABLE_STATISTICS_H_
#define TWINLEAF_AGGREGATOR_TABLE_STATISTICS_H_

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>
#include <span>

#include "access/data_session.h"
#include "catalog/table.h"
#include "io/environment.h"
#include "io/fiber.h"
#include "plan/table_statistics.h"
#include "planner/plan_context.h"

// Each aggregator samples the tables whose statistics its plans use, and keeps the results in
// memory. See journal/statistics.md.
namespace twinleaf::aggregator {

// Thread-safe.
class TableStatisticsCache {
 public:
  // Returns null if this version of `table` has no statistics, or if they have expired.
  plan::StatisticsPointer FindStatistics(const catalog::Table& table, MonotonicTime now) const;

  // Returns whether `table` is due for sampling. If so, the next calls return false for a while.
  bool TryStartRefresh(const catalog::Table& table, MonotonicTime now);

  // `cost` is that of the sample, and determines when the next one is due.
  void StoreStatistics(const catalog::Table& table, plan::StatisticsPointer statistics,
                       uint64_t cost, MonotonicTime now);

  // Makes the table due for sampling.
  void ExpediteRefresh(TableId table_id);

 private:
  struct Entry {
    uint64_t table_version = 0;
    plan::StatisticsPointer statistics;
    MonotonicTime refresh_time;
    MonotonicTime expiry_time;
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<TableId, Entry> entries_;
};

// Samples tables for one SQL thread. The arguments of the constructor must outlive it.
class TableAnalyzer final : public planner::StatisticsSource {
 public:
  TableAnalyzer(const io::Environment& environment, access::DataClient* client,
                TableStatisticsCache* cache)
      : environment_(environment), client_(client), cache_(cache), fibers_(environment.loop) {}

  plan::StatisticsPointer FindStatistics(const catalog::Table& table) const override {
    return cache_->FindStatistics(table, environment_.clock->GetMonotonicTime());
  }
  WallTime GetWallTime() const override { return environment_.clock->GetWallTime(); }

  // Samples those of `tables` that are due, later and one at a time.
  void ScheduleRefresh(std::span<const catalog::TablePointer> tables);

  // Samples `table` now. Must be called on a fiber.
  Status AnalyzeTable(const catalog::Table& table);

 private:
  const io::Environment& environment_;
  access::DataClient* client_;
  TableStatisticsCache* cache_;
  std::deque<catalog::TablePointer> queue_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_TABLE_STATISTICS_H_

#ifndef TWINLEAF_AGGREGATOR_TABLE_STATISTICS_TABLE_ANALYZER_H_
#define TWINLEAF_AGGREGATOR_TABLE_STATISTICS_TABLE_ANALYZER_H_

#include <chrono>

#include "access/data_session.h"
#include "aggregator/table_statistics/statistics_cache.h"
#include "io/environment.h"
#include "io/fiber.h"

namespace twinleaf::aggregator {

// Samples tables for one SQL thread. The arguments of the constructor must outlive it.
class TableAnalyzer {
 public:
  TableAnalyzer(const io::Environment& environment, access::DataClient* client,
                TableStatisticsCache* cache)
      : environment_(environment),
        client_(client),
        cache_(cache),
        fibers_(environment.loop, kMaxSampleCount) {}

  // Starts a sample in the background if one is due. Never waits.
  TableStatisticsCache::Result FindStatistics(const catalog::TablePointer& table,
                                              TableStatisticsCache::Purpose purpose);

  // Samples `table` now, and stores the result in the cache. Must be called on a fiber.
  StatusOr<plan::StatisticsPointer> AnalyzeTable(const catalog::Table& table);

 private:
  static constexpr size_t kMaxSampleCount = 4;  // At one time, in the background.

  const io::Environment& environment_;
  access::DataClient* client_;
  TableStatisticsCache* cache_;
  io::FiberGroup fibers_;
};

// Another thread can be the one that samples, so a statement polls for pending statistics.
inline constexpr Duration kStatisticsPollInterval = std::chrono::microseconds(500);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_TABLE_STATISTICS_TABLE_ANALYZER_H_

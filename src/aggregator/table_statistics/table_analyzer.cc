#include "aggregator/table_statistics/table_analyzer.h"

#include <memory>

#include "execution/maintenance/table_sample.h"

namespace twinleaf::aggregator {

TableStatisticsCache::Result TableAnalyzer::FindStatistics(const catalog::TablePointer& table,
                                                           TableStatisticsCache::Purpose purpose) {
  if (table->is_temporary) return {};  // Its id is reused.
  TableStatisticsCache::Result result =
      cache_->FindStatistics(*table, purpose, environment_.clock->GetMonotonicTime());
  // After a failure, plans use guesses until a later statement starts another sample.
  if (result.needs_sample)
    fibers_.StartOrQueue([this, table] { AnalyzeTable(*table).IgnoreError(); });
  return result;
}

StatusOr<plan::StatisticsPointer> TableAnalyzer::AnalyzeTable(const catalog::Table& table) {
  const auto samples = execution::SampleTable(*client_, table);
  plan::StatisticsPointer statistics;
  if (samples.ok()) {
    const uint32_t partition_count = table.IsSharded() ? client_->GetPartitionCount() : 1;
    io::RunOnWorker(*environment_.compute_workers, [&] {
      statistics =
          std::make_shared<plan::TableStatistics>(plan::BuildStatistics(*samples, partition_count));
    });
  }
  if (!table.is_temporary) {
    cache_->StoreStatistics(table, statistics, environment_.clock->GetMonotonicTime());
  }
  TL_RETURN_IF_ERROR(samples.status());
  return statistics;
}

}  // namespace twinleaf::aggregator

#include "aggregator/table_statistics.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "execution/table_sample.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

// So one table costs the cluster at most ten seeks a second for each aggregator.
constexpr Duration kIntervalPerSeek = 100ms;
constexpr Duration kMinRefreshInterval = 10s;
constexpr Duration kRetryInterval = 60s;
// Unused statistics expire after this many refresh intervals, so those of small tables do so soon.
constexpr int kIntervalsUntilExpiry = 100;
// Lets the statement go first, and spreads the samples of a starting aggregator.
constexpr Duration kSampleDelay = 50ms;

}  // namespace

plan::StatisticsPointer TableStatisticsCache::FindStatistics(const catalog::Table& table,
                                                             MonotonicTime now) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(table.id);
  const bool is_valid = found != entries_.end() && found->second.table_version == table.version &&
                        now < found->second.expiry_time;
  return is_valid ? found->second.statistics : nullptr;
}

bool TableStatisticsCache::TryStartRefresh(const catalog::Table& table, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[table.id];
  if (entry.table_version < table.version) entry = {table.version};
  if (entry.table_version > table.version || now < entry.refresh_time) return false;
  entry.refresh_time = now + kRetryInterval;
  return true;
}

void TableStatisticsCache::StoreStatistics(const catalog::Table& table,
                                           plan::StatisticsPointer statistics, uint64_t cost,
                                           MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(entries_, [&](const auto& item) {
    return std::max(item.second.refresh_time, item.second.expiry_time) < now;
  });
  Entry& entry = entries_[table.id];
  if (entry.table_version > table.version) return;
  const Duration interval =
      std::max(kMinRefreshInterval, static_cast<int64_t>(cost) * kIntervalPerSeek);
  entry = {table.version, std::move(statistics), now + interval,
           now + kIntervalsUntilExpiry * interval};
}

void TableStatisticsCache::ExpediteRefresh(TableId table_id) {
  const std::lock_guard lock(mutex_);
  if (const auto found = entries_.find(table_id); found != entries_.end())
    found->second.refresh_time = {};
}

void TableAnalyzer::ScheduleRefresh(std::span<const catalog::TablePointer> tables) {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  for (const catalog::TablePointer& table : tables) {
    if (cache_->TryStartRefresh(*table, now)) queue_.push_back(table);
  }
  if (queue_.empty() || fibers_.size() > 0) return;
  fibers_.Start([this] {
    for (; !queue_.empty(); queue_.pop_front()) {
      io::SleepFiber(kSampleDelay);
      // Plans do without, and a later statement schedules the table again.
      AnalyzeTable(*queue_.front()).IgnoreError();
    }
  });
}

Status TableAnalyzer::AnalyzeTable(const catalog::Table& table) {
  TL_ASSIGN_OR_RETURN(const execution::TableSample sample, execution::SampleTable(*client_, table));
  const uint32_t partition_count = table.is_reference ? 1 : client_->GetPartitionCount();
  plan::StatisticsPointer statistics;
  io::RunOnWorker(*environment_.compute_workers, [&] {
    statistics = std::make_shared<plan::TableStatistics>(
        plan::BuildStatistics(sample.partitions, partition_count));
  });
  cache_->StoreStatistics(table, std::move(statistics), sample.cost,
                          environment_.clock->GetMonotonicTime());
  return OkStatus();
}

}  // namespace twinleaf::aggregator

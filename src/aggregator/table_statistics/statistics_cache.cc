#include "aggregator/table_statistics/statistics_cache.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <memory>
#include <utility>

#include "base/node_memory.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxWait = 500ms;
constexpr Duration kRetryInterval = 30s;
constexpr Duration kMinRefreshInterval = 10s;
constexpr Duration kMinIntrospectionInterval = 5min;
constexpr Duration kMaxRefreshInterval = 1h;
constexpr int kIntervalsUntilExpiry = 3;
constexpr double kChangedFractionUntilRefresh = 0.1;
constexpr double kChangedFractionUntilExpiry = 1;
constexpr size_t kMemoryBudgetDivisor = 32;

// A large table changes slowly in proportion, and its sample reads from the disk.
Duration GetRefreshInterval(const plan::TableStatistics& statistics) {
  const auto interval =
      std::chrono::duration_cast<Duration>(std::min(1e5, std::sqrt(statistics.row_count)) * 250ms);
  return std::clamp(interval, kMinRefreshInterval, kMaxRefreshInterval);
}

}  // namespace

TableStatisticsCache::Result TableStatisticsCache::FindStatistics(const catalog::Table& table,
                                                                  Purpose purpose,
                                                                  MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[table.id];
  if (entry.table_version > table.version) return {};
  if (entry.table_version < table.version) {
    RemoveHistograms(entry);
    entry = {table.version};
  }
  Result result{purpose == Purpose::kPlanning ? entry.statistics : entry.summary};
  if (result.statistics != nullptr) {
    Duration interval = GetRefreshInterval(*result.statistics);
    if (purpose == Purpose::kIntrospection)
      interval = std::max(interval, kMinIntrospectionInterval);
    const Duration age = now - entry.sample_time;
    const double changed_fraction = entry.changed_row_count / (1 + result.statistics->row_count);
    if (age < interval && changed_fraction < kChangedFractionUntilRefresh) return result;
    if (age >= kIntervalsUntilExpiry * interval ||
        changed_fraction >= kChangedFractionUntilExpiry) {
      result.statistics = nullptr;
    }
  }
  result.needs_sample = now >= entry.retry_time;
  if (result.needs_sample) {
    entry.retry_time = now + kRetryInterval;
    entry.wait_deadline = now + kMaxWait;
  }
  result.is_pending = result.statistics == nullptr && now < entry.wait_deadline;
  return result;
}

plan::StatisticsPointer TableStatisticsCache::FindLastSummary(const catalog::Table& table) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(table.id);
  return found != entries_.end() && found->second.table_version == table.version
             ? found->second.summary
             : nullptr;
}

void TableStatisticsCache::StoreStatistics(const catalog::Table& table,
                                           plan::StatisticsPointer statistics, MonotonicTime now) {
  std::shared_ptr<plan::TableStatistics> summary;
  size_t histogram_size = 0;
  if (statistics != nullptr) {
    summary = std::make_shared<plan::TableStatistics>(*statistics);
    for (plan::ColumnStatistics& column : summary->columns) {
      for (const auto& bucket : std::exchange(column.buckets, {})) {
        histogram_size += sizeof(bucket) + bucket.last_key.size();
      }
    }
  }
  const std::lock_guard lock(mutex_);
  if (now >= next_cleanup_time_) RemoveExpiredEntries(now);
  Entry& entry = entries_[table.id];
  if (entry.table_version > table.version) return;
  entry.wait_deadline = {};
  if (statistics == nullptr) return;
  RemoveHistograms(entry);
  entry = {.table_version = table.version, .summary = std::move(summary), .sample_time = now};
  if (histogram_size_ + histogram_size > GetMemoryBudget() / kMemoryBudgetDivisor) {
    entry.retry_time = now + kMinIntrospectionInterval;
    return;
  }
  entry.statistics = std::move(statistics);
  entry.histogram_size = histogram_size;
  histogram_size_ += histogram_size;
}

void TableStatisticsCache::CountChangedRows(TableId table_id, uint64_t row_count) {
  const std::lock_guard lock(mutex_);
  if (const auto found = entries_.find(table_id); found != entries_.end()) {
    found->second.changed_row_count += static_cast<double>(row_count);
  }
}

void TableStatisticsCache::RemoveHistograms(Entry& entry) {
  entry.statistics = nullptr;
  histogram_size_ -= std::exchange(entry.histogram_size, 0);
}

void TableStatisticsCache::RemoveExpiredEntries(MonotonicTime now) {
  next_cleanup_time_ = now + kMinRefreshInterval;
  for (auto& [id, entry] : entries_) {
    if (entry.statistics != nullptr &&
        now - entry.sample_time >= kIntervalsUntilExpiry * GetRefreshInterval(*entry.statistics)) {
      RemoveHistograms(entry);
    }
  }
  absl::erase_if(entries_, [&](const auto& item) {
    return now >= item.second.retry_time &&
           now - item.second.sample_time >= kIntervalsUntilExpiry * kMaxRefreshInterval;
  });
}

}  // namespace twinleaf::aggregator

#ifndef TWINLEAF_AGGREGATOR_TABLE_STATISTICS_STATISTICS_CACHE_H_
#define TWINLEAF_AGGREGATOR_TABLE_STATISTICS_STATISTICS_CACHE_H_

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "base/time.h"
#include "plan/table_statistics.h"

namespace twinleaf::aggregator {

// The statistics of the tables that one aggregator has sampled, and when each is due for a new
// sample. They are kept only in memory. See journal/design/statistics.md. Thread-safe.
class TableStatisticsCache {
 public:
  enum class Purpose : uint8_t {
    kPlanning,
    kIntrospection,  // Accepts older statistics, and needs no histograms.
  };

  struct Result {
    plan::StatisticsPointer statistics;  // Null if there are none, or if they have expired.
    bool needs_sample = false;           // The caller must sample the table.
    bool is_pending = false;             // The missing statistics are expected soon.
  };

  Result FindStatistics(const catalog::Table& table, Purpose purpose, MonotonicTime now);

  // Returns the latest statistics of any age, without histograms, or null.
  plan::StatisticsPointer FindLastSummary(const catalog::Table& table);

  // `statistics` is null if the sample has failed.
  void StoreStatistics(const catalog::Table& table, plan::StatisticsPointer statistics,
                       MonotonicTime now);

  // Makes the statistics due, or expires them, once a large part of the rows has changed.
  void CountChangedRows(TableId table_id, uint64_t row_count);

 private:
  struct Entry {
    uint64_t table_version = 0;
    plan::StatisticsPointer statistics = nullptr;
    plan::StatisticsPointer summary = nullptr;  // Without histograms. It is kept longer.
    size_t histogram_size = 0;
    MonotonicTime sample_time = {};
    MonotonicTime retry_time = {};     // No further sample starts before it.
    MonotonicTime wait_deadline = {};  // Of the running sample.
    double changed_row_count = 0;
  };

  void RemoveHistograms(Entry& entry);
  void RemoveExpiredEntries(MonotonicTime now);

  std::mutex mutex_;
  absl::flat_hash_map<TableId, Entry> entries_;
  size_t histogram_size_ = 0;  // The bytes of all entries.
  MonotonicTime next_cleanup_time_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_TABLE_STATISTICS_STATISTICS_CACHE_H_

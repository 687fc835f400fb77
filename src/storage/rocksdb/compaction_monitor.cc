#include "storage/rocksdb/compaction_monitor.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/rocksdb/rocksdb_reader.h"

namespace twinleaf::storage {

Status CompactionMonitor::GetCompactionError(MonotonicTime now,
                                             absl::FunctionRef<uint64_t()> get_free_size) {
  const std::lock_guard lock(error_mutex_);
  return permanent_error_.ok() ? space_error_.GetError(now, get_free_size) : permanent_error_;
}

void CompactionMonitor::OnBackgroundError(rocksdb::BackgroundErrorReason reason,
                                          rocksdb::Status* error) {
  if (reason == rocksdb::BackgroundErrorReason::kCompaction && error->IsNoSpace()) {
    *error = rocksdb::Status::OK();
  }
}

void CompactionMonitor::OnFlushCompleted(rocksdb::DB* database,
                                         const rocksdb::FlushJobInfo& /*flush*/) {
  MeasureLevel0Depth(*database);
}

void CompactionMonitor::OnCompactionBegin(rocksdb::DB* /*database*/,
                                          const rocksdb::CompactionJobInfo& /*compaction*/) {
  constexpr int kNiceness = 5;
  setpriority(PRIO_PROCESS, gettid(), kNiceness);
}

void CompactionMonitor::OnCompactionCompleted(rocksdb::DB* database,
                                              const rocksdb::CompactionJobInfo& compaction) {
  MeasureLevel0Depth(*database);
  const uint64_t input_size = compaction.stats.total_input_bytes;
  const std::lock_guard lock(error_mutex_);
  if (compaction.status.IsNoSpace()) {
    space_error_.RecordFailure(ConvertStatus(compaction.status), input_size);
  } else if (compaction.status.IsIOError() || compaction.status.IsCorruption()) {
    // RocksDB now refuses writes until it is opened again.
    permanent_error_.Update(ConvertStatus(compaction.status));
  } else if (compaction.status.ok() && compaction.stats.num_input_records > 0) {
    space_error_.RecordSuccess(input_size);
  }
}

void CompactionMonitor::MeasureLevel0Depth(rocksdb::DB& database) {
  const std::lock_guard lock(measurement_mutex_);
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  std::vector<std::pair<std::string_view, bool>> bounds;  // A key, and whether a file ends at it.
  for (const rocksdb::SstFileMetaData& file : metadata.levels[0].files) {
    bounds.emplace_back(file.smallestkey, false);
    bounds.emplace_back(file.largestkey, true);
  }
  std::ranges::sort(bounds);
  size_t depth = 0;
  size_t max_depth = 0;
  for (const auto& [key, is_end] : bounds) {
    depth = is_end ? depth - 1 : depth + 1;
    max_depth = std::max(max_depth, depth);
  }
  level0_depth_.store(max_depth, std::memory_order_relaxed);
}

}  // namespace twinleaf::storage

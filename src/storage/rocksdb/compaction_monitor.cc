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
  constexpr Duration kRecoveryDuration = std::chrono::seconds(2);
  const std::lock_guard lock(error_mutex_);
  if (!lacks_space_ || get_free_size() < failed_input_size_ + headroom_size_) {
    recovery_start_time_.reset();
  } else if (!recovery_start_time_) {
    recovery_start_time_ = now;
  } else if (now - *recovery_start_time_ >= kRecoveryDuration) {
    compaction_error_ = OkStatus();
    lacks_space_ = false;
    failed_input_size_ = 0;
  }
  return compaction_error_;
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
  // After any other error, RocksDB refuses writes until it is opened again.
  if (!compaction_error_.ok() && !lacks_space_) return;
  if (compaction.status.IsIOError() || compaction.status.IsCorruption()) {
    compaction_error_ = ConvertStatus(compaction.status);
    lacks_space_ = compaction.status.IsNoSpace();
    recovery_start_time_.reset();
    failed_input_size_ = std::max(failed_input_size_, input_size);
  } else if (compaction.status.ok() && compaction.stats.num_input_records > 0 &&
             2 * input_size >= failed_input_size_) {
    failed_input_size_ = 0;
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

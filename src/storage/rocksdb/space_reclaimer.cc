#include "storage/rocksdb/space_reclaimer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <utility>

#include "base/errors.h"
#include "storage/disk_reserve.h"
#include "storage/rocksdb/rocksdb_reader.h"

namespace twinleaf::storage {
namespace {

// Less is not worth a flush and the rewriting of the files that it shares with other rows.
constexpr uint64_t kMinReclaimedSize = 1 << 20;
constexpr auto kPollPeriod = std::chrono::milliseconds(200);
// Flushes wait while files are deleted, and writes stall once too many memtables are full.
constexpr auto kMaxPauseDuration = std::chrono::milliseconds(250);

struct DeadFile {
  std::string name;
  KeyRange range;
  // The next file of its level starts with its last key, and may have a row that this one deletes.
  bool shares_last_key = false;
};

// Returns the files that satisfy `is_candidate` and whose key range has no row. Files never change,
// so later readers will not need their rows either.
template <typename Predicate>
StatusOr<std::vector<DeadFile>> FindDeadFiles(rocksdb::DB& database, Predicate is_candidate) {
  // An ingested file can be listed before reads see its sequence number.
  const rocksdb::SequenceNumber visible_sequence = database.GetLatestSequenceNumber();
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  RocksDbReader reader(&database, nullptr);
  std::vector<DeadFile> dead_files;
  for (const rocksdb::LiveFileMetaData& file : files) {
    if (file.largest_seqno > visible_sequence || !is_candidate(file)) continue;
    KeyRange range{file.smallestkey, file.largestkey + '\0'};
    const auto cursor = reader.Scan(range, ScanDirection::kForward, ReadMode::kBlocking);
    if (cursor->Next()) continue;
    TL_RETURN_IF_ERROR(cursor->status());
    const bool shares_last_key =
        std::ranges::any_of(files, [&](const rocksdb::LiveFileMetaData& other) {
          return &other != &file && other.level == file.level &&
                 other.smallestkey == file.largestkey;
        });
    dead_files.push_back({file.name, std::move(range), shares_last_key});
  }
  return dead_files;
}

void LogFailure(const Status& status) {
  if (!status.ok()) spdlog::warn("Cannot free the space of deleted rows: {}", GetMessage(status));
}

}  // namespace

Status SpaceReclaimer::CompactKeyRange(const KeyRange& range) {
  const std::shared_lock lock(file_deletion_mutex_);
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  const rocksdb::Slice begin(range.begin);
  const rocksdb::Slice end(range.end);
  const rocksdb::Status status = database_.CompactRange(options, &begin, &end);
  return status.IsManualCompactionPaused() ? OkStatus() : ConvertStatus(status);
}

SpaceReclaimer::SpaceReclaimer(rocksdb::DB* database) : database_(*database) {
  uint64_t size = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &size);
  if (size < kMinReclaimedSize) return;
  thread_.Submit([this] {
    const auto files =
        FindDeadFiles(database_, [](const rocksdb::LiveFileMetaData&) { return true; });
    if (!files.ok()) return LogFailure(files.status());
    for (const DeadFile& file : *files) ReclaimRange(file.range);
  });
}

SpaceReclaimer::~SpaceReclaimer() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  stop_condition_.notify_all();
  database_.DisableManualCompaction();
  thread_.Stop();
}

void SpaceReclaimer::ReclaimRange(KeyRange range) {
  const std::lock_guard lock(mutex_);
  pending_ranges_.push_back(std::move(range));
  if (pending_ranges_.size() == 1) thread_.Submit([this] { LogFailure(ReclaimPendingRanges()); });
}

void SpaceReclaimer::WaitForPendingRanges(Duration timeout) {
  std::promise<void> promise;
  const std::future<void> future = promise.get_future();
  thread_.Submit([promise = std::move(promise)]() mutable { promise.set_value(); });
  future.wait_for(timeout);
}

Status SpaceReclaimer::ReclaimPendingRanges() {
  std::unique_lock lock(mutex_);
  std::vector<KeyRange> ranges = std::exchange(pending_ranges_, {});
  lock.unlock();
  std::erase_if(ranges, [this](const KeyRange& range) {
    return EstimateRangeSize(database_, range) < kMinReclaimedSize;
  });
  Status status = ranges.empty() ? OkStatus() : FreeFiles(ranges);
  if (!HasErrorCode(status, errors::kIo)) return status;
  if (failed_ranges_.empty()) {
    thread_.Submit(
        [this, size = 2 * GetFreeSize() + kMinReclaimedSize] { RetryFailedRanges(size); });
  }
  failed_ranges_.insert(failed_ranges_.end(), ranges.begin(), ranges.end());
  return status;
}

void SpaceReclaimer::RetryFailedRanges(uint64_t min_free_size) {
  if (GetFreeSize() >= min_free_size) {
    for (KeyRange& range : std::exchange(failed_ranges_, {})) ReclaimRange(std::move(range));
    return;
  }
  std::unique_lock lock(mutex_);
  if (stop_condition_.wait_for(lock, kPollPeriod, [this] { return is_stopped_; })) return;
  thread_.Submit([this, min_free_size] { RetryFailedRanges(min_free_size); });
}

uint64_t SpaceReclaimer::GetFreeSize() const {
  uint64_t size = 0;
  return database_.GetEnv()->GetFreeSpace(database_.GetName(), &size).ok() ? size : 0;
}

Status SpaceReclaimer::FreeFiles(const std::vector<KeyRange>& ranges) {
  const auto is_within_ranges = [&](const rocksdb::LiveFileMetaData& file) {
    return std::ranges::any_of(ranges, [&](const KeyRange& range) {
      return range.Contains(file.smallestkey) && range.Contains(file.largestkey);
    });
  };
  TL_ASSIGN_OR_RETURN(const auto dead_files, FindDeadFiles(database_, is_within_ranges));
  // Deleting a file affects snapshots too, and is durable at once.
  if (!WaitForSnapshots(database_.GetLatestSequenceNumber())) return OkStatus();
  TL_RETURN_IF_ERROR(FlushMemtables(database_));
  // This frees the last level without reading it. RocksDB refuses the files of other levels, whose
  // deletion markers may still hide rows, and those that a compaction has replaced.
  std::vector<std::string> file_names;
  for (const DeadFile& file : dead_files) {
    if (!file.shares_last_key) file_names.push_back(file.name);
  }
  if (!file_names.empty()) TL_RETURN_IF_ERROR(DeleteFiles(file_names));
  for (const KeyRange& range : ranges) {
    Status status = CompactKeyRange(range);
    if (HasErrorCode(status, errors::kIo)) {
      RunWithReducedReserve(*database_.GetEnv(), database_.GetName(),
                            [&] { status = CompactKeyRange(range); });
    }
    TL_RETURN_IF_ERROR(status);
  }
  return OkStatus();
}

// DB::DeleteFile() does not reserve the file while it writes the manifest. A compaction that picks
// the file meanwhile fails with a corruption error (RocksDB issue 8491).
Status SpaceReclaimer::DeleteFiles(const std::vector<std::string>& file_names) {
  const std::lock_guard lock(file_deletion_mutex_);
  for (auto name = file_names.begin(); name != file_names.end();) {
    TL_RETURN_IF_ERROR(ConvertStatus(database_.PauseBackgroundWork()));
    const auto deadline = std::chrono::steady_clock::now() + kMaxPauseDuration;
    // RocksDB does not record a failed write of the manifest here, so no second one may follow.
    Status status;
    do {
      const rocksdb::Status result = database_.DeleteFile(*name);
      if (!result.IsInvalidArgument()) status = ConvertStatus(result);
    } while (status.ok() && ++name != file_names.end() &&
             std::chrono::steady_clock::now() < deadline);
    TL_RETURN_IF_ERROR(ConvertStatus(database_.ContinueBackgroundWork()));
    TL_RETURN_IF_ERROR(status);
  }
  return OkStatus();
}

bool SpaceReclaimer::WaitForSnapshots(rocksdb::SequenceNumber sequence) {
  for (;;) {
    uint64_t oldest_sequence = 0;  // Zero if there is no snapshot.
    database_.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &oldest_sequence);
    uint64_t snapshot_count = 0;
    database_.GetIntProperty(rocksdb::DB::Properties::kNumSnapshots, &snapshot_count);
    if (snapshot_count == 0 || oldest_sequence >= sequence) return true;
    std::unique_lock lock(mutex_);
    if (stop_condition_.wait_for(lock, kPollPeriod, [this] { return is_stopped_; })) {
      return false;
    }
  }
}

}  // namespace twinleaf::storage

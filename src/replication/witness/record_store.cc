#include "replication/witness/record_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "base/errors.h"

namespace twinleaf::replication {
namespace {

constexpr std::string_view kFileSuffix = ".records";
// The replacement of a record file, until it is renamed.
constexpr std::string_view kCompactionFileName = "compaction";
// A recovering leaf applies one run of each partition in a loop iteration.
constexpr size_t kMaxJoinedRunSize = size_t{256} << 10;
constexpr size_t kMaxIdleBufferCapacity = size_t{4} << 20;
// The index of the record files takes at most the memory of this many segments.
constexpr uint64_t kIndexSegmentCount = 4;
constexpr uint64_t kIndexEntrySize = 144;
constexpr int kFailureTickCount = 10;

}  // namespace

RecordStore::RecordStore(const io::Environment& environment, std::string directory,
                         WitnessOptions options, LossHandler loss_handler)
    : environment_(environment),
      directory_(std::move(directory)),
      options_(std::move(options)),
      loss_handler_(std::move(loss_handler)),
      journal_(environment, directory_, options_.max_segment_size),
      buffer_(storage::kFrameHeaderSize, '\0'),
      blocking_tasks_(environment) {}

std::string RecordStore::GetPath(FileNumber number) const {
  return fmt::format("{}/{}{}", directory_, number, kFileSuffix);
}

Status RecordStore::Open() {
  TL_RETURN_IF_ERROR(environment_.disk->CreateDirectories(directory_));
  const auto add_frame = [this](FileNumber number, std::string_view contents) {
    AddFrame(number, contents);
  };
  TL_ASSIGN_OR_RETURN(const std::vector<FileNumber> numbers, journal_.ReadSegments(add_frame));
  for (const FileNumber number : numbers) segments_.try_emplace(number);
  TL_ASSIGN_OR_RETURN(const auto names, environment_.disk->ListDirectory(directory_));
  for (const std::string& name : names) {
    if (name == kCompactionFileName) {
      TL_RETURN_IF_ERROR(environment_.disk->RemoveFile(fmt::format("{}/{}", directory_, name)));
    }
    FileNumber number = 0;
    const auto [suffix, error] = std::from_chars(name.data(), name.data() + name.size(), number);
    if (error == std::errc() && suffix == kFileSuffix) TL_RETURN_IF_ERROR(LoadRecordFile(number));
  }
  free_disk_size_ = options_.get_free_disk_size();
  return OkStatus();
}

Status RecordStore::LoadRecordFile(FileNumber number) {
  io::Disk& disk = *environment_.disk;
  // The file may be incomplete.
  if (segments_.contains(number)) return disk.RemoveFile(GetPath(number));
  const StatusOr<std::vector<RunLocation>> locations = ReadRecordFileIndex(disk, GetPath(number));
  if (HasErrorCode(locations.status(), errors::kUnsupported)) return locations.status();
  if (!locations.ok()) {
    spdlog::error("witness: {}", GetMessage(locations.status()));
    files_.try_emplace(number);
    return OkStatus();
  }
  for (const RunLocation& location : *locations) logs_[location.log_id].ranges.Add(location.range);
  AddRecordFile(number, *locations);
  return OkStatus();
}

bool RecordStore::IsFull() const {
  return stored_size_ >= options_.log_limit ||
         stored_size_ + options_.max_segment_size >= free_disk_size_ / 3 ||
         run_count_ * kIndexEntrySize >= kIndexSegmentCount * options_.max_segment_size ||
         failure_tick_count_ > 0;
}

void RecordStore::AppendRecords(WitnessLogId log_id, const RecordRange& range,
                                std::string_view batches) {
  ByteWriter writer(&buffer_);
  WriteWitnessLogId(log_id, writer);
  WriteRecordRange(range, writer);
  writer.WriteString(batches);
}

void RecordStore::WriteChanges(StatusCallback callback) {
  is_writing_ = true;
  // The primaries wait while the packing lags behind, which bounds the records in memory.
  constexpr size_t kMaxSegmentCount = 3;
  if (is_packing_ && segments_.size() >= kMaxSegmentCount) {
    delayed_write_callback_ = std::move(callback);
    return;
  }
  written_frame_.swap(buffer_);
  buffer_.resize(storage::kFrameHeaderSize);
  const size_t size = written_frame_.size() - storage::kFrameHeaderSize;
  journal_.WriteFrame(&written_frame_, [this, size, callback = std::move(callback)](
                                           const Status& status) mutable {
    is_writing_ = false;
    if (const auto number = journal_.GetCurrentSegment(); number && status.ok()) {
      AddFrame(*number, std::string_view(written_frame_).substr(storage::kFrameHeaderSize, size));
      PackNextSegment();
    } else {
      buffer_.resize(storage::kFrameHeaderSize);
      HandleWriteError(status);
    }
    written_frame_.clear();
    if (written_frame_.capacity() > kMaxIdleBufferCapacity) written_frame_.shrink_to_fit();
    callback(status);
  });
}

void RecordStore::AddFrame(FileNumber number, std::string_view contents) {
  Segment& segment = segments_[number];
  for (ByteReader reader(contents); !reader.empty();) {
    const WitnessLogId log_id = ReadWitnessLogId(reader);
    const RecordRange range = ReadRecordRange(reader);
    const std::string_view batches = reader.ReadString();
    if (!reader.ok()) return;
    logs_[log_id].ranges.Add(range);
    segment.size += batches.size();
    stored_size_ += batches.size();
    std::vector<RecordRun>& runs = segment.runs[log_id];
    if (runs.empty() || runs.back().batches.size() + batches.size() > kMaxJoinedRunSize ||
        runs.back().range.GetLastPosition() != LogPosition{range.epoch, range.first_lsn - 1}) {
      runs.push_back({range});
    }
    RecordRun& run = runs.back();
    run.range.last_lsn = range.last_lsn;
    run.range.committed_lsn = std::max(run.range.committed_lsn, range.committed_lsn);
    run.batches.append(batches);
  }
}

void RecordStore::AddRecordFile(FileNumber number, const std::vector<RunLocation>& locations) {
  RecordFile& file = files_[number];
  ++file_generation_;
  for (const RunLocation& location : locations) {
    file.size += location.size;
    const auto log = logs_.find(location.log_id);
    if (log == logs_.end()) continue;
    log->second.locations.emplace(location.range.GetLastPosition(),
                                  FileLocation{number, location, file_generation_});
    RecordFile::Usage& usage = file.logs[location.log_id];
    usage.size += location.size;
    ++usage.run_count;
  }
  file.run_count = locations.size();
  stored_size_ += file.size;
  run_count_ += file.run_count;
}

void RecordStore::PackNextSegment() {
  const auto segment = std::ranges::find_if(
      segments_, [this](const auto& entry) { return entry.first != journal_.GetCurrentSegment(); });
  if (segment == segments_.end() || failure_tick_count_ > 0 || std::exchange(is_packing_, true)) {
    return;
  }
  auto locations = std::make_shared<std::vector<RunLocation>>();
  blocking_tasks_.Run(
      [this, path = GetPath(segment->first), &runs = segment->second.runs, locations]() -> Status {
        if (runs.empty()) return OkStatus();
        TL_ASSIGN_OR_RETURN(*locations, WriteRecordFile(*environment_.disk, path, runs));
        return OkStatus();
      },
      [this, segment, locations](const Status& status) {
        is_packing_ = false;
        if (status.ok()) {
          if (!locations->empty()) AddRecordFile(segment->first, *locations);
          journal_.ReleaseSegment(segment->first);
          stored_size_ -= segment->second.size;
          segments_.erase(segment);
          PackNextSegment();
        } else {
          HandleWriteError(status);
        }
        if (delayed_write_callback_) WriteChanges(std::exchange(delayed_write_callback_, nullptr));
      });
}

void RecordStore::HandleWriteError(const Status& status) {
  spdlog::error("witness: records are refused for {} s: {}", kFailureTickCount, GetMessage(status));
  failure_tick_count_ = kFailureTickCount;
}

const RecordRangeSet& RecordStore::GetRanges(WitnessLogId log_id) const {
  static const auto* const kEmptySet = new RecordRangeSet;
  const auto log = logs_.find(log_id);
  return log == logs_.end() ? *kEmptySet : log->second.ranges;
}

void RecordStore::ReadRun(WitnessLogId log_id, LogPosition position, RunCallback callback) {
  for (const auto& [number, segment] : segments_) {
    const auto runs = segment.runs.find(log_id);
    if (runs == segment.runs.end()) continue;
    for (const RecordRun& run : runs->second) {
      if (run.range.Contains(position)) return callback(run);
    }
  }
  const FileLocation* location = FindLocation(log_id, position);
  if (location == nullptr) {
    return callback(MakeError(errors::kFileNotFound, "partition {} has no record {} of epoch {}",
                              log_id.partition, position.lsn, position.epoch));
  }
  auto run = std::make_shared<StatusOr<RecordRun>>();
  blocking_tasks_.Run(
      [this, run, source = *location] {
        *run = ReadRecordRun(*environment_.disk, GetPath(source.number), source.run);
        return run->status();
      },
      [this, run, source = *location, position,
       callback = std::move(callback)](const Status& status) mutable {
        status.ok() ? callback(*run)
                    : HandleReadError(source, position, status, std::move(callback));
      });
}

// A worker opens the file by its path, so it can meet the result of a compaction, or a deletion.
void RecordStore::HandleReadError(const FileLocation& source, LogPosition position,
                                  const Status& status, RunCallback callback) {
  const WitnessLogId log_id = source.run.log_id;
  if (compacting_number_ == source.number) {
    delayed_reads_.emplace_back([this, log_id, position, callback = std::move(callback)]() mutable {
      ReadRun(log_id, position, std::move(callback));
    });
    return;
  }
  const auto is_source = [&](const auto& entry) {
    return entry.second.file_generation == source.file_generation &&
           entry.second.run.offset == source.run.offset;
  };
  const auto log = logs_.find(log_id);
  if (log == logs_.end() || std::ranges::none_of(log->second.locations, is_source)) {
    return ReadRun(log_id, position, std::move(callback));
  }
  spdlog::error("witness: {}", GetMessage(status));
  if (HasErrorCode(status, errors::kCorruption) || HasErrorCode(status, errors::kFileNotFound)) {
    std::erase_if(log->second.locations, is_source);
    HandleLoss(log_id);
  }
  callback(status);
}

const RecordStore::FileLocation* RecordStore::FindLocation(WitnessLogId log_id,
                                                           LogPosition position) const {
  const auto log = logs_.find(log_id);
  if (log == logs_.end()) return nullptr;
  const auto& locations = log->second.locations;
  for (auto entry = locations.lower_bound(position); entry != locations.end(); ++entry) {
    if (entry->second.run.range.Contains(position)) return &entry->second;
  }
  return nullptr;
}

void RecordStore::HandleLoss(WitnessLogId log_id) {
  Log& log = logs_.at(log_id);
  log.ranges = {};
  for (const auto& [last, other] : log.locations) log.ranges.Add(other.run.range);
  for (const auto& [number, segment] : segments_) {
    const auto runs = segment.runs.find(log_id);
    if (runs == segment.runs.end()) continue;
    for (const RecordRun& run : runs->second) log.ranges.Add(run.range);
  }
  loss_handler_(log_id);
}

void RecordStore::HandleTick(absl::FunctionRef<bool(WitnessLogId)> is_obsolete) {
  std::erase_if(logs_, [&](const auto& entry) { return is_obsolete(entry.first); });
  const auto is_needed = [this](const auto& entry) { return logs_.contains(entry.first); };
  std::erase_if(files_, [&](const auto& entry) {
    if (entry.first == compacting_number_ || std::ranges::any_of(entry.second.logs, is_needed)) {
      return false;
    }
    stored_size_ -= entry.second.size;
    run_count_ -= entry.second.run_count;
    obsolete_numbers_.push_back(entry.first);
    if (obsolete_numbers_.size() == 1) RemoveNextFile();
    return true;
  });
  if (logs_.empty() && !is_writing_ && !is_packing_) {
    journal_.Close();
    for (auto& [number, segment] : segments_) segment.runs.clear();
  }
  failure_tick_count_ = std::max(failure_tick_count_ - 1, 0);
  for (auto& [number, file] : files_)
    file.retry_tick_count = std::max(file.retry_tick_count - 1, 0);
  free_disk_size_ = options_.get_free_disk_size();
  PackNextSegment();
  CompactNextFile();
}

bool RecordStore::IsMostlyObsolete(const RecordFile& file) const {
  RecordFile::Usage needed;
  for (const auto& [log_id, usage] : file.logs) {
    if (!logs_.contains(log_id)) continue;
    needed.size += usage.size;
    needed.run_count += usage.run_count;
  }
  return needed.run_count != 0 &&
         (2 * needed.size < file.size || 2 * needed.run_count < file.run_count);
}

// A file mixes all partitions, so one that stays solo would keep the records of every other outage.
void RecordStore::CompactNextFile() {
  if (compacting_number_ || failure_tick_count_ > 0) return;
  const auto file = std::ranges::find_if(files_, [this](const auto& entry) {
    return entry.second.retry_tick_count == 0 && IsMostlyObsolete(entry.second);
  });
  if (file == files_.end()) return;
  const FileNumber number = file->first;
  compacting_number_ = number;
  std::set<WitnessLogId> needed_ids;
  for (const auto& [log_id, usage] : file->second.logs) {
    if (logs_.contains(log_id)) needed_ids.insert(log_id);
  }
  auto locations = std::make_shared<std::vector<RunLocation>>();
  blocking_tasks_.Run(
      [this, path = GetPath(number), needed_ids = std::move(needed_ids), locations]() -> Status {
        const std::string temporary_path = fmt::format("{}/{}", directory_, kCompactionFileName);
        TL_ASSIGN_OR_RETURN(
            *locations, CompactRecordFile(*environment_.disk, path, temporary_path, needed_ids));
        return OkStatus();
      },
      [this, number, locations](const Status& status) {
        compacting_number_.reset();
        if (status.ok()) {
          ReplaceRecordFile(number, *locations);
        } else {
          spdlog::warn("witness: {}", GetMessage(status));
          files_.at(number).retry_tick_count = kFailureTickCount;
        }
        for (Task& read : std::exchange(delayed_reads_, {})) read();
        CompactNextFile();
      });
}

void RecordStore::ReplaceRecordFile(FileNumber number, const std::vector<RunLocation>& locations) {
  const RecordFile former = std::move(files_.extract(number).mapped());
  stored_size_ -= former.size;
  run_count_ -= former.run_count;
  for (const auto& [log_id, usage] : former.logs) {
    const auto log = logs_.find(log_id);
    if (log == logs_.end()) continue;
    std::erase_if(log->second.locations,
                  [number](const auto& entry) { return entry.second.number == number; });
  }
  AddRecordFile(number, locations);
  for (const auto& [log_id, usage] : former.logs) {
    const auto kept = files_[number].logs.find(log_id);
    const bool is_intact =
        kept != files_[number].logs.end() && kept->second.run_count == usage.run_count;
    if (!is_intact && logs_.contains(log_id)) HandleLoss(log_id);
  }
}

// Thousands of removals at once would occupy all of the node's workers.
void RecordStore::RemoveNextFile() {
  blocking_tasks_.Run(
      [this, path = GetPath(obsolete_numbers_.front())] {
        return environment_.disk->RemoveFile(path);
      },
      [this](const Status& status) {
        if (!status.ok()) spdlog::warn("witness: {}", GetMessage(status));
        obsolete_numbers_.pop_front();
        if (!obsolete_numbers_.empty()) RemoveNextFile();
      });
}

}  // namespace twinleaf::replication

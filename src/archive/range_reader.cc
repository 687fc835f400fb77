#include "archive/range_reader.h"

#include <algorithm>

#include "base/errors.h"

namespace twinleaf::archive {
namespace {

constexpr size_t kMaxReadAheadCount = 8;
constexpr size_t kReadAheadSize = size_t{4} << 20;

}  // namespace

StatusOr<bool> RangeReader::Next() {
  while (true) {
    while (unread_records_.empty()) {
      TL_ASSIGN_OR_RETURN(const bool has_section, OpenNextSection());
      if (!has_section) return false;
    }
    payload_ = unread_records_.ReadString();
    const Lsn lsn = first_unread_lsn_++;
    if (!unread_records_.ok() || (lsn_ != 0 && lsn > lsn_ + 1)) return ReportMissingObject();
    if (lsn <= lsn_) continue;
    lsn_ = lsn;
    return true;
  }
}

StatusOr<bool> RangeReader::OpenNextSection() {
  while (objects_.empty() || opened_section_count_ == objects_.front().sections.size()) {
    opened_section_count_ = 0;
    if (!objects_.empty()) objects_.pop_front();
    if (!objects_.empty()) continue;
    TL_ASSIGN_OR_RETURN(const bool has_objects, ReadNextObjects());
    if (!has_objects) return false;
  }
  const LogObject::Section& section = objects_.front().sections[opened_section_count_++];
  unread_records_ = ByteReader(section.records);
  epoch_ = section.epoch;
  first_unread_lsn_ = section.first_lsn;
  return true;
}

StatusOr<bool> RangeReader::ReadNextObjects() {
  while (unread_timestamps_.empty()) {
    if (opened_run_count_ == runs_.size()) return false;
    TL_RETURN_IF_ERROR(OpenRun(runs_[opened_run_count_++]));
  }
  const Run& run = runs_[opened_run_count_ - 1];
  Status status = FetchObjects(run);
  if (HasErrorCode(status, errors::kOutOfMemory) && limit_.admit_large_read) {
    objects_.clear();
    TL_RETURN_IF_ERROR(limit_.admit_large_read());
    is_large_read_admitted_ = true;
    read_ahead_count_ = 1;
    status = FetchObjects(run);
  }
  TL_RETURN_IF_ERROR(status);
  size_t size = 1;
  for (LogObject& object : objects_) {
    for (const LogObject::Section& section : object.sections) size += section.records.size();
    if (object.index.previous_timestamp() > max_previous_timestamp_) {
      return ReportMissingObject(object.index.previous_timestamp());
    }
    max_previous_timestamp_ = object.index.timestamp();
    unread_timestamps_.pop_front();
    std::erase_if(object.sections, [&](const LogObject::Section& section) {
      return section.timeline != run.timeline() || section.first_lsn < run.first_lsn() ||
             section.first_lsn > run.last_lsn();
    });
  }
  const size_t mean_size = size / objects_.size() + 1;
  read_ahead_count_ = mean_size > limit_.max_size
                          ? 1
                          : std::clamp<size_t>(kReadAheadSize / mean_size, 1, kMaxReadAheadCount);
  return true;
}

Status RangeReader::FetchObjects(const Run& run) {
  objects_.resize(std::min(unread_timestamps_.size(), read_ahead_count_));
  const size_t max_size =
      is_large_read_admitted_ && objects_.size() == 1 ? SIZE_MAX : limit_.max_size;
  return files_.location().RunOnWorkers(objects_.size(), [&](io::Disk& disk, size_t i) -> Status {
    const uint64_t timestamp = unread_timestamps_[i];
    StatusOr<LogObject> object =
        files_.ReadObject(disk, run.stream(), timestamp, run.partition(), max_size);
    if (IsLostObjectError(object.status())) {
      files_.MarkLostObject(run.stream(), timestamp).IgnoreError();
    }
    TL_ASSIGN_OR_RETURN(objects_[i], std::move(object));
    return OkStatus();
  });
}

Status RangeReader::OpenRun(const Run& run) {
  const uint64_t first =
      std::max(run.first_object_timestamp(), lsn_ == 0 ? start_timestamp_ + 1 : 1);
  const uint64_t last = run.last_object_timestamp();
  if (first > last) return OkStatus();
  max_previous_timestamp_ = first - 1;
  TL_RETURN_IF_ERROR(files_.location().RunOnWorker([&](io::Disk&) -> Status {
    TL_ASSIGN_OR_RETURN(const std::vector<uint64_t> timestamps,
                        files_.ListObjects(run.stream(), first, last));
    unread_timestamps_.assign(timestamps.begin(), timestamps.end());
    return OkStatus();
  }));
  const bool is_complete = !unread_timestamps_.empty() && unread_timestamps_.back() == last;
  return is_complete ? OkStatus() : ReportMissingObject(last);
}

Status RangeReader::ReportMissingObject(uint64_t timestamp) const {
  const Run& run = runs_[opened_run_count_ - 1];
  const auto mark_object = [&](io::Disk&) {
    return files_.MarkLostObject(run.stream(), timestamp).status();
  };
  if (timestamp != 0) files_.location().RunOnWorker(mark_object).IgnoreError();
  return MakeError(errors::kCorruption,
                   "Log archive '{}' lacks an object of {} that partition {} needs",
                   files_.location().name(), run.stream(), run.partition());
}

}  // namespace twinleaf::archive

#include "storage/log/log_writer.h"

#include <algorithm>
#include <bit>
#include <chrono>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "base/node_memory.h"

namespace twinleaf::storage {
namespace {

constexpr uint64_t kInitialSegmentSize = uint64_t{1} << 20;
constexpr uint64_t kSegmentGrowthFactor = 2;
constexpr size_t kMaxIdleBufferCapacity = size_t{4} << 20;
// Between the starts of two writes. A commit can wait for it on the primary and on the replica.
constexpr Duration kMaxGroupCommitWindow = std::chrono::milliseconds(3);
// Bounds the window for a few writers among many readers.
constexpr int kMaxDelaysPerWindow = 6;
// Writing this many bytes costs more than their sync.
constexpr size_t kFullGroupByteCount = size_t{256} << 10;
constexpr Duration kLazyWriteDelay = std::chrono::milliseconds(50);

}  // namespace

LogWriter::LogWriter(const io::Environment& environment, const std::string& path,
                     const LogOptions& options)
    : environment_(environment),
      directory_(environment.disk, path),
      options_(options),
      buffer_(kFrameHeaderSize, '\0'),
      lazy_timer_(environment.loop),
      window_timer_(environment.loop),
      blocking_tasks_(environment) {}

StatusOr<std::unique_ptr<LogWriter>> LogWriter::Open(const io::Environment& environment,
                                                     const std::string& path, BootId boot_id,
                                                     const LogOptions& options,
                                                     RecordVisitor visit) {
  TL_RETURN_IF_ERROR(environment.disk->CreateDirectories(path));
  std::unique_ptr<LogWriter> log(new LogWriter(environment, path, options));
  TL_ASSIGN_OR_RETURN(RecoveredLog recovered,
                      RecoverLog(log->directory_, boot_id, options.must_exist, visit));
  log->manifest_ = std::move(recovered.manifest);
  log->segments_ = std::move(recovered.segments);
  log->open_frame_ = recovered.next_frame;
  log->durable_frame_ = recovered.next_frame - 1;

  // Writing after a torn frame would make it look like damage.
  PreparedSegment segment{recovered.next_segment,
                          std::min(kInitialSegmentSize, options.max_segment_size)};
  TL_ASSIGN_OR_RETURN(segment.file,
                      log->directory_.CreateSegment(segment.number, segment.file_size));
  log->SwitchSegment(std::move(segment));
  log->first_catch_up_segment_ = *log->FindSegment(log->manifest_.first_frame);
  return log;
}

void LogWriter::SetHandlers(Task write_handler, Task durability_handler) {
  write_handler_ = std::move(write_handler);
  durability_handler_ = std::move(durability_handler);
}

FrameNumber LogWriter::Append(const LogRecord& record, Urgency urgency) {
  ByteWriter writer(&buffer_);
  WriteLogRecord(record, writer);
  if (urgency == Urgency::kImmediate) {
    ++awaited_record_count_;
    if (window_timer_.is_pending() && IsGroupFull()) {
      window_timer_.Cancel();
      is_write_requested_ = false;
    }
    ScheduleWrite();
  } else if (!is_write_requested_ && !lazy_timer_.is_pending()) {
    lazy_timer_.Start(kLazyWriteDelay, [this] { ScheduleWrite(); });
  }
  return open_frame_;
}

bool LogWriter::IsGroupFull() const {
  // While a group fills, half of its records wait on average.
  return awaited_record_count_ >= 2 * environment_.loop->GetDelayAllowance().request_count ||
         buffer_.size() >= kFullGroupByteCount;
}

MonotonicTime LogWriter::GetWindowEnd() const {
  const Duration allowed_delay = environment_.loop->GetDelayAllowance().delay;
  const Duration window = std::min(kMaxGroupCommitWindow, kMaxDelaysPerWindow * allowed_delay);
  if (!is_only_copy_) {
    // The timer fires at the next poll, and at most every second poll starts a write.
    const Duration interval = environment_.loop->GetPollInterval();
    return write_start_time_ + std::max(window - interval * 3 / 4, interval * 3 / 2);
  }
  // No replica adds a second window. With powers of two, the windows of all shards end together, so
  // they share the syncs of their witnesses, and the votes of a transaction arrive together.
  const Duration period(std::bit_ceil<uint64_t>(window.count()));
  return write_start_time_ - write_start_time_.time_since_epoch() % period + period;
}

void LogWriter::ScheduleWrite() {
  if (std::exchange(is_write_requested_, true) || is_writing_) return;
  const auto start_write = [this] { environment_.loop->DeferFlush([this] { StartWrite(); }); };
  if (IsGroupFull()) return start_write();
  const Duration delay = GetWindowEnd() - environment_.clock->GetMonotonicTime();
  delay > Duration::zero() ? window_timer_.Start(delay, start_write) : start_write();
}

void LogWriter::StartWrite() {
  is_write_requested_ = false;
  is_writing_ = true;
  awaited_record_count_ = 0;
  write_start_time_ = environment_.clock->GetMonotonicTime();
  lazy_timer_.Cancel();
  // Without a prepared segment the current file grows, which is slower but never waits.
  if (next_segment_ && segments_.back().end_offset + buffer_.size() > segments_.back().file_size) {
    SwitchSegment(*std::exchange(next_segment_, std::nullopt));
  }
  const SegmentInfo& segment = segments_.back();
  SealFrame(ComputeFrameTag(manifest_.salt, {segment.number, segment.end_offset}), open_frame_++,
            &buffer_);
  const uint64_t end_offset = segment.end_offset + buffer_.size();
  file_->WriteDurably(
      segment.end_offset, buffer_, *environment_.loop,
      [this, end_offset](const Status& status) { HandleWritten(status, end_offset); });
  buffer_.resize(kFrameHeaderSize);
  if (buffer_.capacity() > kMaxIdleBufferCapacity) buffer_.shrink_to_fit();
  if (end_offset > segment.file_size / 4) PrepareNextSegment();
  write_handler_();
}

void LogWriter::HandleWritten(const Status& status, uint64_t end_offset) {
  if (!status.ok()) return environment_.runtime->Terminate(status);
  SegmentInfo& segment = segments_.back();
  segment.end_offset = end_offset;
  segment.file_size = std::max(segment.file_size, end_offset);
  durable_frame_ = open_frame_ - 1;
  is_writing_ = false;
  if (std::exchange(is_write_requested_, false)) ScheduleWrite();
  durability_handler_();
}

void LogWriter::SwitchSegment(PreparedSegment segment) {
  for (auto earlier = segments_.rbegin();
       earlier != segments_.rend() && earlier->end_time == WallTime::max(); ++earlier) {
    earlier->end_time = environment_.clock->GetWallTime();
  }
  segments_.push_back({segment.number, open_frame_, 0, segment.file_size});
  file_ = std::move(segment.file);
}

void LogWriter::PrepareNextSegment() {
  if (next_segment_ || std::exchange(is_preparing_segment_, true)) return;
  auto segment = std::make_shared<PreparedSegment>();
  segment->number = segments_.back().number + 1;
  segment->file_size =
      std::min(segments_.back().file_size * kSegmentGrowthFactor, options_.max_segment_size);
  std::optional<SegmentNumber> old_number;
  if (!recyclable_segments_.empty()) {
    old_number = recyclable_segments_.back().number;
    segment->file_size = recyclable_segments_.back().file_size;
    recyclable_segments_.pop_back();
  }
  blocking_tasks_.Run(
      [this, segment, old_number]() -> Status {
        TL_ASSIGN_OR_RETURN(segment->file,
                            old_number
                                ? directory_.RecycleSegment(*old_number, segment->number)
                                : directory_.CreateSegment(segment->number, segment->file_size));
        return OkStatus();
      },
      [this, segment](const Status& status) {
        if (!status.ok()) return environment_.runtime->Terminate(status);
        next_segment_ = std::move(*segment);
        is_preparing_segment_ = false;
      });
}

void LogWriter::DiscardPartition(PartitionId partition, Epoch epoch, Task callback) {
  Tombstone& tombstone = manifest_.tombstones[partition];
  std::vector<RecordAddress>& starts = tombstone.earlier_starts;
  starts.push_back(
      std::exchange(tombstone.start, {open_frame_, buffer_.size() - kFrameHeaderSize}));
  while (starts.size() > 1 && starts[1].frame < segments_.front().first_frame)
    starts.erase(starts.begin());
  tombstone.epoch = std::max(epoch, tombstone.epoch);
  SaveManifest(std::move(callback));
}

Epoch LogWriter::GetDiscardEpoch(PartitionId partition) const {
  const auto tombstone = manifest_.tombstones.find(partition);
  return tombstone == manifest_.tombstones.end() ? 0 : tombstone->second.epoch;
}

RecordAddress LogWriter::GetFirstValidAddress(PartitionId partition) const {
  const auto tombstone = manifest_.tombstones.find(partition);
  return tombstone == manifest_.tombstones.end() ? RecordAddress{} : tombstone->second.start;
}

std::optional<size_t> LogWriter::CountLaterDiscards(PartitionId partition,
                                                    RecordAddress address) const {
  if (address >= GetFirstValidAddress(partition)) return 0;
  const std::vector<RecordAddress>& starts = manifest_.tombstones.at(partition).earlier_starts;
  if (starts.empty() || address < starts.front()) return std::nullopt;
  return starts.end() - std::ranges::upper_bound(starts, address) + 1;
}

void LogWriter::Truncate(FrameNumber frame, uint64_t catch_up_size, Task callback) {
  const SegmentInfo* first = FindSegment(frame);
  TL_CHECK(first != nullptr && frame <= durable_frame_ + 1, "frame is {}", frame);
  manifest_.first_segment = first->number;
  manifest_.first_frame = first->first_frame;
  manifest_.retained_segments.assign(
      segments_.begin(), std::ranges::find(segments_, first->number, &SegmentInfo::number));
  SaveManifest([this, catch_up_size, callback = std::move(callback)]() mutable {
    uint64_t size = SumSizesBefore(manifest_.first_segment);
    auto segment = segments_.begin();
    for (; size > catch_up_size || segment->number < first_catch_up_segment_.number; ++segment) {
      size -= segment->file_size;
    }
    first_catch_up_segment_ = *segment;
    ReleaseSegments();
    callback();
  });
}

void LogWriter::ApplyRetentionPolicy(RetentionPolicy policy) {
  retention_policy_ = std::move(policy);
  ReleaseSegments();
}

uint64_t LogWriter::SumSizesBefore(SegmentNumber number) const {
  uint64_t size = 0;
  for (const SegmentInfo& segment : segments_) {
    if (segment.number < number) size += segment.file_size;
  }
  return size;
}

size_t LogWriter::CountReleasableSegments() const {
  const RetentionPolicy& policy = retention_policy_;
  const WallTime expiry_time = environment_.clock->GetWallTime() - policy.period;
  size_t count = 0;
  uint64_t size = GetRetainedSize();
  while (size > 0 && (size > policy.max_size || segments_[count].end_time <= expiry_time)) {
    size -= segments_[count++].file_size;
  }
  if (count == 0) return 0;
  WallTime hold_time = hold_time_;
  for (const auto& [start, end] : policy.indivisible_periods) {
    if (end >= std::min(hold_time_, segments_[count - 1].end_time))
      hold_time = std::min(hold_time, start);
  }
  while (count > 0 && segments_[count - 1].end_time >= hold_time &&
         size + segments_[count - 1].file_size <= policy.max_extended_size) {
    size += segments_[--count].file_size;
  }
  return count;
}

void LogWriter::ReleaseSegments() {
  for (size_t count = CountReleasableSegments(); count > 0; --count, segments_.pop_front()) {
    const SegmentInfo& segment = segments_.front();
    const uint64_t full_size = options_.max_segment_size;
    if (segment.file_size >= full_size && segment.file_size < 2 * full_size &&
        recyclable_segments_.size() * full_size < options_.max_recycled_size) {
      recyclable_segments_.push_back(segment);
      continue;
    }
    blocking_tasks_.Run(
        [this, number = segment.number] { return directory_.RemoveSegment(number); },
        [this](const Status& status) {
          if (!status.ok()) environment_.runtime->Terminate(status);
        });
  }
}

uint64_t LogWriter::GetReplaySize() const {
  uint64_t size = 0;
  for (auto segment = segments_.rbegin() + 1;
       segment != segments_.rend() && segment->number >= manifest_.first_segment; ++segment) {
    size += segment->file_size;
  }
  return size;
}

const SegmentInfo* LogWriter::FindSegment(FrameNumber frame) const {
  const auto next = std::ranges::upper_bound(segments_, frame, {}, &SegmentInfo::first_frame);
  return next == segments_.begin() ? nullptr : &*std::prev(next);
}

LogOffset LogWriter::GetSegmentStart(FrameNumber frame) const {
  return {FindSegment(std::max(frame, GetFirstCatchUpFrame()))->number, 0};
}

void LogWriter::ReadChunk(LogOffset start, ChunkCallback callback, std::optional<LogOffset> end) {
  auto segment = std::ranges::find(segments_, start.segment, &SegmentInfo::number);
  while (segment != segments_.end() && start.offset >= segment->end_offset) {
    if (++segment != segments_.end()) start = {segment->number, 0};
  }
  if (segment == segments_.end()) {
    environment_.loop->Defer([start, callback = std::move(callback)]() mutable {
      callback(MakeError(errors::kFileNotFound, "the log has no frame at offset {} of segment {}",
                         start.offset, start.segment));
    });
    return;
  }
  auto chunk = std::make_shared<StatusOr<LogChunk>>();
  const uint64_t end_offset =
      end && end->segment == start.segment ? end->offset : segment->end_offset;
  blocking_tasks_.Run(
      [this, chunk, start, salt = manifest_.salt, end_offset] {
        *chunk = directory_.ReadChunk(salt, start, end_offset);
        return OkStatus();
      },
      [chunk, callback = std::move(callback)](const Status&) mutable {
        const size_t size = chunk->ok() ? (*chunk)->records.capacity() : 0;
        callback(std::move(*chunk));
        // Releases make the node purge its allocator. Each worker would keep the freed pages.
        MemoryReservation().ForceResize(size);
      });
}

bool LogWriter::HasLostRecordsOf(BootId boot_id) const {
  const std::vector<BootId>& boots = manifest_.boots_since_loss;
  return !boots.empty() && std::ranges::find(boots, boot_id) == boots.end();
}

void LogWriter::ForgetLoss() {
  if (!std::exchange(manifest_.boots_since_loss, {}).empty()) SaveManifest([] {});
}

void LogWriter::SaveManifest(Task callback) {
  manifest_callbacks_.push_back(std::move(callback));
  StartManifestWrite();
}

void LogWriter::StartManifestWrite() {
  if (is_writing_manifest_ || manifest_callbacks_.empty()) return;
  is_writing_manifest_ = true;
  blocking_tasks_.Run(
      [this, manifest = manifest_] { return directory_.WriteManifest(manifest); },
      [this, callbacks = std::exchange(manifest_callbacks_, {})](const Status& status) mutable {
        if (!status.ok()) return environment_.runtime->Terminate(status);
        is_writing_manifest_ = false;
        StartManifestWrite();
        for (Task& callback : callbacks) callback();
      });
}

}  // namespace twinleaf::storage

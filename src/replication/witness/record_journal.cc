#include "replication/witness/record_journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace twinleaf::replication {
namespace {

using storage::SegmentNumber;

// The first commit without a replica waits for the creation of this segment.
constexpr uint64_t kInitialSegmentSize = uint64_t{64} << 10;
constexpr uint64_t kSegmentGrowthFactor = 4;

uint64_t ComputeTag(SegmentNumber number, uint64_t offset) {
  return storage::ComputeFrameTag(/*salt=*/0, {number, offset});
}

}  // namespace

RecordJournal::RecordJournal(const io::Environment& environment, const std::string& directory,
                             uint64_t max_segment_size)
    : environment_(environment),
      directory_(environment.disk, directory),
      max_segment_size_(max_segment_size),
      blocking_tasks_(environment) {}

StatusOr<std::vector<SegmentNumber>> RecordJournal::ReadSegments(FrameVisitor visit) const {
  TL_ASSIGN_OR_RETURN(std::vector<SegmentNumber> numbers, directory_.ListSegments());
  for (const SegmentNumber number : numbers) {
    TL_ASSIGN_OR_RETURN(const auto file, directory_.OpenSegment(number));
    TL_ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
    TL_ASSIGN_OR_RETURN(const std::string bytes, file->Read(0, file_size));
    // A write of the previous process can be visible without being durable.
    TL_RETURN_IF_ERROR(file->Sync());
    for (uint64_t offset = 0; offset < bytes.size();) {
      const std::optional<storage::Frame> frame =
          storage::ParseFrame(ComputeTag(number, offset), std::string_view(bytes).substr(offset));
      if (frame) visit(number, frame->records);
      offset += frame ? frame->padded_size : io::kBlockSize;
    }
  }
  return numbers;
}

void RecordJournal::WriteFrame(std::string* frame, WriteCallback callback) {
  waiting_frame_ = frame;
  callback_ = std::move(callback);
  StartWrite();
}

void RecordJournal::StartWrite() {
  // Without a prepared segment the current file grows, which is slower but does not wait.
  if (next_ && (!current_ || current_->end_offset + waiting_frame_->size() > current_->file_size)) {
    if (current_ && current_->file_size == max_segment_size_ &&
        current_->end_offset <= max_segment_size_) {
      full_size_numbers_.insert(current_->number);
    }
    current_ = std::exchange(next_, std::nullopt);
  }
  if (!current_) return PrepareNextSegment();
  std::string* frame = std::exchange(waiting_frame_, nullptr);
  const uint64_t offset = current_->end_offset;
  storage::SealFrame(ComputeTag(current_->number, offset), /*number=*/0, frame);
  current_->end_offset += frame->size();
  current_->file->WriteDurably(offset, *frame, *environment_.loop, [this](const Status& status) {
    if (!status.ok()) {
      // The file may be in use until this call returns.
      environment_.loop->Defer([failed = std::exchange(current_, std::nullopt)] {});
    }
    std::exchange(callback_, nullptr)(status);
  });
  if (current_->end_offset > current_->file_size / 2) PrepareNextSegment();
}

void RecordJournal::PrepareNextSegment() {
  if (next_ || std::exchange(is_preparing_, true)) return;
  const std::optional<SegmentNumber> old_number = std::exchange(recyclable_number_, std::nullopt);
  const uint64_t size = current_ ? current_->file_size * kSegmentGrowthFactor : kInitialSegmentSize;
  auto segment = std::make_shared<Segment>();
  segment->number = (*environment_.random)();
  segment->file_size = old_number ? max_segment_size_ : std::min(size, max_segment_size_);
  blocking_tasks_.Run(
      [this, segment, old_number]() -> Status {
        TL_ASSIGN_OR_RETURN(segment->file,
                            old_number
                                ? directory_.RecycleSegment(*old_number, segment->number)
                                : directory_.CreateSegment(segment->number, segment->file_size));
        return OkStatus();
      },
      [this, segment](const Status& status) {
        is_preparing_ = false;
        if (status.ok()) {
          next_ = std::move(*segment);
          if (waiting_frame_ != nullptr) StartWrite();
          return;
        }
        RemoveSegment(segment->number);
        if (std::exchange(waiting_frame_, nullptr) != nullptr) {
          std::exchange(callback_, nullptr)(status);
        }
      });
}

std::optional<SegmentNumber> RecordJournal::GetCurrentSegment() const {
  return current_ ? std::optional(current_->number) : std::nullopt;
}

void RecordJournal::ReleaseSegment(SegmentNumber number) {
  if (full_size_numbers_.erase(number) != 0 && !recyclable_number_) {
    recyclable_number_ = number;
  } else {
    RemoveSegment(number);
  }
}

void RecordJournal::Close() {
  current_.reset();
  if (const auto next = std::exchange(next_, std::nullopt)) RemoveSegment(next->number);
  if (const auto number = std::exchange(recyclable_number_, std::nullopt)) RemoveSegment(*number);
}

void RecordJournal::RemoveSegment(SegmentNumber number) {
  blocking_tasks_.Run([this, number] { return directory_.RemoveSegment(number); },
                      [](const Status& status) {
                        if (!status.ok()) spdlog::warn("witness: {}", GetMessage(status));
                      });
}

}  // namespace twinleaf::replication

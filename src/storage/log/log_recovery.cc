#include "storage/log/log_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "base/errors.h"

namespace twinleaf::storage {
namespace {

class Recovery {
 public:
  Recovery(const LogDirectory& directory, RecordVisitor visit)
      : directory_(directory), visit_(visit) {}

  StatusOr<RecoveredLog> Run(BootId boot_id, bool must_exist) {
    TL_ASSIGN_OR_RETURN(const std::vector<SegmentNumber> numbers, directory_.ListSegments());
    TL_RETURN_IF_ERROR(LoadManifest(boot_id, must_exist || !numbers.empty()));
    log_.next_frame = log_.manifest.first_frame;
    log_.next_segment = log_.manifest.first_segment;
    for (size_t i = 0; i < numbers.size(); ++i) {
      log_.next_segment = std::max(log_.next_segment, numbers[i] + 1);
      if (numbers[i] < log_.manifest.first_segment || is_damaged_) continue;
      std::optional<FrameNumber> end_frame;
      if (i + 1 < numbers.size()) {
        TL_ASSIGN_OR_RETURN(end_frame, ReadFirstFrameNumber(numbers[i + 1]));
      }
      TL_RETURN_IF_ERROR(ReplaySegment(numbers[i], end_frame));
    }

    // The loss must be durable before the evidence of it is removed.
    std::vector<BootId>& boots_since_loss = log_.manifest.boots_since_loss;
    if (is_damaged_ || !boots_since_loss.empty()) {
      if (is_damaged_) boots_since_loss.clear();
      boots_since_loss.push_back(boot_id);
    }
    for (auto& [partition, tombstone] : log_.manifest.tombstones) {
      tombstone.start = std::min(tombstone.start, RecordAddress{log_.next_frame, 0});
      for (RecordAddress& start : tombstone.earlier_starts)
        start = std::min(start, tombstone.start);
    }
    TL_RETURN_IF_ERROR(directory_.WriteManifest(log_.manifest));
    AddRetainedSegments(numbers);
    for (const SegmentNumber number : numbers) {
      if (std::ranges::find(log_.segments, number, &SegmentInfo::number) == log_.segments.end()) {
        TL_RETURN_IF_ERROR(directory_.RemoveSegment(number));
      }
    }
    if (is_damaged_ && !log_.segments.empty()) {
      const SegmentInfo& last = log_.segments.back();
      TL_ASSIGN_OR_RETURN(const auto file, directory_.OpenSegment(last.number));
      TL_RETURN_IF_ERROR(ZeroFileRange(*file, last.end_offset, last.file_size));
    }
    return std::move(log_);
  }

 private:
  Status LoadManifest(BootId boot_id, bool must_exist) {
    StatusOr<LogManifest> manifest = directory_.ReadManifest();
    if (manifest.ok()) {
      log_.manifest = *std::move(manifest);
      return OkStatus();
    }
    const bool is_missing = HasErrorCode(manifest.status(), errors::kFileNotFound);
    if (!is_missing && !HasErrorCode(manifest.status(), errors::kCorruption)) {
      return manifest.status();
    }
    log_.manifest.salt = boot_id;
    if (!is_missing || must_exist) ReportDamage(GetMessage(manifest.status()));
    return OkStatus();
  }

  // Readers verify the frames, so damage in these segments is a gap and no loss.
  void AddRetainedSegments(const std::vector<SegmentNumber>& existing_numbers) {
    const std::vector<SegmentInfo>& retained = log_.manifest.retained_segments;
    for (auto segment = retained.rbegin(); segment != retained.rend(); ++segment) {
      if (!std::ranges::binary_search(existing_numbers, segment->number)) return;
      log_.segments.push_front(*segment);
    }
  }

  // Returns nothing if the segment does not start with a valid frame.
  StatusOr<std::optional<FrameNumber>> ReadFirstFrameNumber(SegmentNumber number) const {
    TL_ASSIGN_OR_RETURN(const auto file, directory_.OpenSegment(number));
    const uint64_t tag = ComputeFrameTag(log_.manifest.salt, {number, 0});
    TL_ASSIGN_OR_RETURN(std::string bytes, file->Read(0, kFrameHeaderSize));
    TL_ASSIGN_OR_RETURN(bytes, file->Read(0, PeekFrameSize(tag, bytes).value_or(0)));
    const std::optional<Frame> frame = ParseFrame(tag, bytes);
    return frame ? std::optional(frame->number) : std::nullopt;
  }

  // `end_frame` is the first frame of the next segment.
  Status ReplaySegment(SegmentNumber number, std::optional<FrameNumber> end_frame) {
    TL_ASSIGN_OR_RETURN(const auto file, directory_.OpenSegment(number));
    TL_ASSIGN_OR_RETURN(const uint64_t file_size, file->GetSize());
    TL_ASSIGN_OR_RETURN(const std::string bytes, file->Read(0, file_size));
    // A write of the previous process can be visible without being durable.
    TL_RETURN_IF_ERROR(file->Sync());

    SegmentInfo segment{number, log_.next_frame, 0, file_size};
    for (uint64_t offset = 0; offset < bytes.size();) {
      const std::optional<Frame> frame =
          ParseFrame(ComputeFrameTag(log_.manifest.salt, {number, offset}),
                     std::string_view(bytes).substr(offset));
      if (!frame) {
        offset += io::kBlockSize;
        continue;
      }
      if (frame->number != log_.next_frame || offset != segment.end_offset) {
        ReportDamage(fmt::format("segment {} has frame {} at offset {}, expected frame {}", number,
                                 frame->number, offset, log_.next_frame));
        break;
      }
      if (frame->number == end_frame) break;
      TL_RETURN_IF_ERROR(ReplayFrame(*frame));
      ++log_.next_frame;
      offset += frame->padded_size;
      segment.end_offset = offset;
    }
    if (segment.end_offset > 0) log_.segments.push_back(segment);
    return OkStatus();
  }

  Status ReplayFrame(const Frame& frame) {
    const auto& tombstones = log_.manifest.tombstones;
    for (ByteReader reader(frame.records); !reader.empty();) {
      const RecordAddress address{frame.number, frame.records.size() - reader.remaining().size()};
      const LogRecord record = ReadLogRecord(reader);
      if (!reader.ok()) {
        return MakeError(errors::kCorruption, "frame {} of the log in {} is malformed",
                         frame.number, directory_.path());
      }
      const auto tombstone = tombstones.find(record.partition);
      if (tombstone == tombstones.end() || address >= tombstone->second.start) {
        TL_RETURN_IF_ERROR(visit_(record, frame.number));
      }
    }
    return OkStatus();
  }

  void ReportDamage(std::string_view detail) {
    spdlog::error("the log in {} is damaged and is cut at the damage: {}", directory_.path(),
                  detail);
    is_damaged_ = true;
  }

  const LogDirectory& directory_;
  RecordVisitor visit_;
  RecoveredLog log_;
  bool is_damaged_ = false;
};

}  // namespace

StatusOr<RecoveredLog> RecoverLog(const LogDirectory& directory, BootId boot_id, bool must_exist,
                                  RecordVisitor visit) {
  return Recovery(directory, visit).Run(boot_id, must_exist);
}

}  // namespace twinleaf::storage

#ifndef TWINLEAF_STORAGE_LOG_LOG_WRITER_H_
#define TWINLEAF_STORAGE_LOG_LOG_WRITER_H_

#include <absl/functional/any_invocable.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "io/blocking_tasks.h"
#include "io/environment.h"
#include "storage/log/log_recovery.h"

namespace twinleaf::storage {

struct LogOptions {
  // Segments start small and grow to this size.
  uint64_t max_segment_size = uint64_t{16} << 20;
  // Obsolete segments are kept for reuse up to this total size.
  uint64_t max_recycled_size = uint64_t{160} << 20;
  // If the directory holds no log, its records count as lost.
  bool must_exist = false;
};

// How long segments that neither recovery nor a catch-up needs are kept for CommittedLogReader.
struct RetentionPolicy {
  Duration period{};
  uint64_t max_size = 0;
  // Starts and ends. While the two limits above keep the end of a period, the segments since its
  // start stay too, up to `max_extended_size`.
  std::vector<std::pair<WallTime, WallTime>> indivisible_periods;
  uint64_t max_extended_size = 0;
};

// The write-ahead log that the partitions of one shard share. Records are collected into a frame
// while the previous frame is written. A failed write or sync terminates the node, because the
// state of the file is unknown afterwards. Used only on the loop, and lives until that stops.
class LogWriter {
 public:
  enum class Urgency {
    // Written at the end of the loop iteration, or after the write in flight. A busy loop first
    // collects as many of these as its io::DelayAllowance permits, for up to about 4 ms.
    kImmediate,
    kLazy,  // Written with the next immediate record, or after 50 ms.
  };
  using ChunkCallback = absl::AnyInvocable<void(StatusOr<LogChunk>)>;

  // Recovers the log in `path` as RecoverLog() does, and starts a new segment. Blocks.
  static StatusOr<std::unique_ptr<LogWriter>> Open(const io::Environment& environment,
                                                   const std::string& path, BootId boot_id,
                                                   const LogOptions& options, RecordVisitor visit);

  // `write_handler` runs when the write of a frame starts, and `durability_handler` after
  // durable_frame() has advanced.
  void SetHandlers(Task write_handler, Task durability_handler);

  // Returns the frame that holds `record`. The records of one task are in the same frame, and so
  // survive a crash together or not at all.
  FrameNumber Append(const LogRecord& record, Urgency urgency);

  // States whether the next records commit through witnesses. That only affects when they are
  // written.
  void set_is_only_copy(bool is_only_copy) { is_only_copy_ = is_only_copy; }

  FrameNumber durable_frame() const { return durable_frame_; }
  // Returns the frame of the most recent record.
  FrameNumber GetLastFrame() const { return HasBufferedRecords() ? open_frame_ : open_frame_ - 1; }

  // Makes recovery ignore the records of `partition` so far, and remembers `epoch` in their
  // stead. `callback` runs once that is durable.
  void DiscardPartition(PartitionId partition, Epoch epoch, Task callback);

  // Returns the highest epoch that was passed to DiscardPartition(), or zero.
  Epoch GetDiscardEpoch(PartitionId partition) const;

  // Makes recovery start at the segment of `frame`, whose predecessors are durable. Of the
  // segments before that one, the last `catch_up_size` bytes are kept for catch-ups, and the others
  // as far as the retention policy allows. Then runs `callback`.
  void Truncate(FrameNumber frame, uint64_t catch_up_size, Task callback);

  // Replaces the policy, which at first retains nothing, and releases the segments that exceed it.
  // Call it periodically.
  void ApplyRetentionPolicy(RetentionPolicy policy);
  // Keeps the segments since `start_time` too, up to the policy's `max_extended_size`. Replaces the
  // previous call.
  void HoldSegments(WallTime start_time) { hold_time_ = start_time; }
  // Returns the bytes of the segments that only the retention policy keeps.
  uint64_t GetRetainedSize() const { return SumSizesBefore(first_catch_up_segment_.number); }

  // Returns the bytes of the segments that a recovery would replay, without the current one.
  uint64_t GetReplaySize() const;

  // Returns the start of the segment of `frame`, or of GetFirstCatchUpFrame() if that is later.
  LogOffset GetSegmentStart(FrameNumber frame) const;
  FrameNumber GetFirstCatchUpFrame() const { return first_catch_up_segment_.first_frame; }

  // All segments that can be read, in order.
  const std::deque<SegmentInfo>& segments() const { return segments_; }
  // Returns the address before which DiscardPartition() has made the records of `partition` void.
  RecordAddress GetFirstValidAddress(PartitionId partition) const;
  // Returns the number of calls of DiscardPartition() since the record at `address`, or nothing if
  // the manifest lacks the start of its copy. Records with the same number belong to the same copy.
  std::optional<size_t> CountLaterDiscards(PartitionId partition, RecordAddress address) const;

  // Reads durable frames from `start`, which is a segment's start or a chunk's end. Fails if they
  // are released or damaged, or there are none. `callback` runs in a later task. The chunk does not
  // extend beyond `end`, which is the end of a frame.
  void ReadChunk(LogOffset start, ChunkCallback callback, std::optional<LogOffset> end = {});

  // Returns whether records that the boot `boot_id` had stored may have been lost to damage.
  bool HasLostRecordsOf(BootId boot_id) const;
  // Call it when nothing depends on the records of a boot before the damage any more.
  void ForgetLoss();

 private:
  struct PreparedSegment {
    SegmentNumber number = 0;
    uint64_t file_size = 0;
    std::unique_ptr<io::File> file;
  };

  LogWriter(const io::Environment& environment, const std::string& path, const LogOptions& options);

  bool HasBufferedRecords() const { return buffer_.size() > kFrameHeaderSize; }
  const SegmentInfo* FindSegment(FrameNumber frame) const;
  bool IsGroupFull() const;
  MonotonicTime GetWindowEnd() const;
  void ScheduleWrite();
  void StartWrite();
  void HandleWritten(const Status& status, uint64_t end_offset);
  void SwitchSegment(PreparedSegment segment);
  void PrepareNextSegment();
  uint64_t SumSizesBefore(SegmentNumber number) const;
  size_t CountReleasableSegments() const;
  void ReleaseSegments();
  void SaveManifest(Task callback);
  void StartManifestWrite();

  const io::Environment environment_;
  const LogDirectory directory_;
  const LogOptions options_;
  Task write_handler_;
  Task durability_handler_;

  LogManifest manifest_;
  std::vector<Task> manifest_callbacks_;  // They wait for the next write of the manifest.
  bool is_writing_manifest_ = false;

  std::deque<SegmentInfo> segments_;  // The last one is the current segment.
  SegmentInfo first_catch_up_segment_;
  RetentionPolicy retention_policy_;
  WallTime hold_time_ = WallTime::max();
  std::unique_ptr<io::File> file_;
  std::optional<PreparedSegment> next_segment_;
  bool is_preparing_segment_ = false;
  std::vector<SegmentInfo> recyclable_segments_;

  std::string buffer_;  // The frame `open_frame_`, which takes new records.
  FrameNumber open_frame_ = 1;
  FrameNumber durable_frame_ = 0;
  bool is_only_copy_ = false;
  bool is_write_requested_ = false;
  bool is_writing_ = false;
  io::Timer lazy_timer_;
  io::Timer window_timer_;        // Pending while a requested write waits for more records.
  int awaited_record_count_ = 0;  // The records of the open frame that are not lazy.
  MonotonicTime write_start_time_;
  io::BlockingTasks blocking_tasks_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LOG_LOG_WRITER_H_

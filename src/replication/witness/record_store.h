#ifndef TWINLEAF_REPLICATION_WITNESS_RECORD_STORE_H_
#define TWINLEAF_REPLICATION_WITNESS_RECORD_STORE_H_

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "replication/witness/record_file.h"
#include "replication/witness/record_journal.h"
#include "replication/witness/witness_options.h"

namespace twinleaf::replication {

// The records that a witness keeps for all its partitions. They are written to the journal, stay
// in memory until their segment ends, and then move to a record file. Records only make recovery
// possible, so a disk error makes the store full for a while, and does not stop the node.
class RecordStore {
 public:
  using RunCallback = absl::AnyInvocable<void(const StatusOr<RecordRun>&)>;
  using LossHandler = absl::AnyInvocable<void(WitnessLogId)>;

  // `loss_handler` runs whenever the store forgets damaged records of a log.
  RecordStore(const io::Environment& environment, std::string directory, WitnessOptions options,
              LossHandler loss_handler);

  // Reads the journal and the index of each record file. Must succeed before any other call.
  // Blocks.
  Status Open();

  bool IsFull() const;

  // Adds records to the next write. They may repeat stored ones.
  void AppendRecords(WitnessLogId log_id, const RecordRange& range, std::string_view batches);
  bool HasChanges() const { return buffer_.size() > storage::kFrameHeaderSize; }

  // Runs `callback` once the appended records are durable. After an error, the store also lacks
  // those that were appended during the write. Calls must not overlap.
  void WriteChanges(StatusCallback callback);

  // Returns the durable records of `log_id`. The reference is valid until the task ends.
  const RecordRangeSet& GetRanges(WitnessLogId log_id) const;

  // Runs `callback`, perhaps within this call, with a run that has the record at `position`. The
  // store forgets a damaged run, and keeps one that it cannot read for another reason.
  void ReadRun(WitnessLogId log_id, LogPosition position, RunCallback callback);

  // Deletes the obsolete logs, rewrites the files that have little else, repeats failed work and
  // measures the disk. Call it each second.
  void HandleTick(absl::FunctionRef<bool(WitnessLogId)> is_obsolete);

 private:
  // A journal segment and its record file have the same number.
  using FileNumber = storage::SegmentNumber;

  struct FileLocation {
    FileNumber number = 0;
    RunLocation run;
    // Differs for each version of a file, since a compaction keeps the number and moves the runs.
    uint64_t file_generation = 0;
  };
  struct Log {
    RecordRangeSet ranges;
    // The runs in record files, by last position.
    std::multimap<LogPosition, FileLocation> locations;
  };
  struct Segment {
    RunsByLog runs;
    uint64_t size = 0;
  };
  struct RecordFile {
    struct Usage {
      uint64_t size = 0;
      size_t run_count = 0;
    };

    std::map<WitnessLogId, Usage> logs;
    uint64_t size = 0;
    size_t run_count = 0;
    int retry_tick_count = 0;  // Until a failed compaction is repeated.
  };

  std::string GetPath(FileNumber number) const;
  Status LoadRecordFile(FileNumber number);
  void AddFrame(FileNumber number, std::string_view contents);
  void AddRecordFile(FileNumber number, const std::vector<RunLocation>& locations);
  void PackNextSegment();
  void RemoveNextFile();
  bool IsMostlyObsolete(const RecordFile& file) const;
  void CompactNextFile();
  void ReplaceRecordFile(FileNumber number, const std::vector<RunLocation>& locations);
  const FileLocation* FindLocation(WitnessLogId log_id, LogPosition position) const;
  void HandleReadError(const FileLocation& source, LogPosition position, const Status& status,
                       RunCallback callback);
  void HandleLoss(WitnessLogId log_id);
  void HandleWriteError(const Status& status);

  const io::Environment environment_;
  const std::string directory_;
  const WitnessOptions options_;
  LossHandler loss_handler_;
  RecordJournal journal_;
  std::string buffer_;
  std::string written_frame_;
  bool is_writing_ = false;
  bool is_packing_ = false;
  std::optional<FileNumber> compacting_number_;
  std::vector<Task> delayed_reads_;        // They are repeated after the running compaction.
  StatusCallback delayed_write_callback_;  // Set while a write waits for the packing.
  int failure_tick_count_ = 0;             // The store is full for this many more ticks.
  std::map<WitnessLogId, Log> logs_;
  std::map<FileNumber, Segment> segments_;  // Only the journal's current one changes.
  std::map<FileNumber, RecordFile> files_;
  std::deque<FileNumber> obsolete_numbers_;  // Of record files. The first is being removed.
  uint64_t stored_size_ = 0;                 // Of `segments_` and `files_`.
  size_t run_count_ = 0;                     // Of `files_`.
  uint64_t file_generation_ = 0;
  uint64_t free_disk_size_ = 0;
  io::BlockingTasks blocking_tasks_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_RECORD_STORE_H_

#ifndef TWINLEAF_STORAGE_LOG_COMMITTED_LOG_READER_H_
#define TWINLEAF_STORAGE_LOG_COMMITTED_LOG_READER_H_

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "storage/log/log_writer.h"

namespace twinleaf::storage {

struct CommittedRecord {
  PartitionId partition = 0;
  LogPosition position;
  std::string_view batch;
  // The reader has not returned the record before this one. That record is before the start time,
  // released or damaged, or the copy was built from a later snapshot.
  bool follows_gap = false;
};

// Reads the committed records of some partitions from the retained and the current segments of a
// log, in one pass. Each partition's records come once and in LSN order, without those that a later
// primary has replaced. A reader keeps no segment from being released; it then reports a gap.
// Used only on a fiber of the log's loop.
class CommittedLogReader {
 public:
  using Visitor = absl::FunctionRef<void(const CommittedRecord&)>;

  // Reads each partition of `end_lsns` up to its LSN, which must be committed. It can skip records
  // that were written before `start_time`. `log` must outlive this object.
  CommittedLogReader(LogWriter* log, const std::map<PartitionId, Lsn>& end_lsns,
                     WallTime start_time);

  // Call these three before the first read. The first also reads the records of discarded
  // copies. The second returns every record that a later one shows to be committed.
  void IncludeDiscardedCopies() { includes_discarded_copies_ = true; }
  void ReadBeyondEndLsns() { reads_beyond_end_lsns_ = true; }
  void SkipSegmentsBefore(WallTime start_time);

  // Continues to the present end of the log, with the committed `end_lsns`. A new partition starts
  // at the current position, and an omitted one keeps its end. No read may be in progress.
  void Extend(const std::map<PartitionId, Lsn>& end_lsns);

  // Passes the records of the next few MiB to `visit`. Returns false if there were no more.
  bool ReadNextRecords(Visitor visit);

  // Returns whether the record at the end LSN of `partition` was read. Once ReadNextRecords() has
  // returned false, the opposite means a gap after the last record.
  bool HasReachedEnd(PartitionId partition) const;

  // Returns the bytes of the records that it has read and not yet passed on.
  size_t SumBufferedSizes() const;

 private:
  struct TailRecord {
    LogPosition position;
    std::string batch;
  };
  struct Cursor {
    Lsn end_lsn = 0;
    RecordAddress copy_start;  // Of the copy that has committed `end_lsn`.
    LogPosition visited_position;
    RecordAddress last_address;  // Of the last record of `tail`.
    // Consecutive records that a later one can still replace.
    std::deque<TailRecord> tail;
  };

  void AddChunk(const LogChunk& chunk, Visitor visit);
  void AddRecord(const LogRecord& record, RecordAddress address, Cursor& cursor,
                 Visitor visit) const;
  void VisitCommittedTails(Visitor visit);
  static void VisitTail(PartitionId partition, Lsn committed_lsn, Cursor& cursor, Visitor visit);

  LogWriter* log_;
  bool includes_discarded_copies_ = false;
  bool reads_beyond_end_lsns_ = false;
  FrameNumber last_frame_ = 0;
  LogOffset end_;
  LogOffset offset_;
  FrameNumber next_frame_ = 0;
  std::map<PartitionId, Cursor> cursors_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LOG_COMMITTED_LOG_READER_H_

#ifndef TWINLEAF_REPLICATION_PARTITION_LOG_H_
#define TWINLEAF_REPLICATION_PARTITION_LOG_H_

#include <deque>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/status.h"
#include "storage/log/log_writer.h"
#include "storage/row_store.h"

namespace twinleaf::replication {

class PrimaryObserver;

// One copy's log of one partition. It keeps the uncommitted records (the tail) in memory, applies
// records to the row store as they commit, and knows where older ones are in the write-ahead log.
//
// Two logs that hold the same position hold the same records up to it.
class PartitionLog {
 public:
  static constexpr Lsn kNoLsn = std::numeric_limits<Lsn>::max();

  // `store` holds the partition up to `applied`.
  PartitionLog(PartitionId id, storage::RowStore* store, LogPosition applied);

  PartitionId id() const { return id_; }
  LogPosition last() const { return last_; }
  LogPosition committed() const { return committed_; }
  Lsn durable_lsn() const { return durable_lsn_; }

  // Adds a record that recovery has read from `frame`.
  Status Replay(const storage::LogRecord& record, storage::FrameNumber frame);

  // Call it after the last Replay(). It reads the rows of those records of the tail that the store
  // may have applied, and blocks.
  void CompareTailWithRows();
  // The rows have no effect of a later record of the tail. A crash can leave such effects, because
  // the store saves rows before the log shows that their record is committed.
  Lsn max_reflected_lsn() const { return max_reflected_lsn_; }

  // Returns whether a received record is well-formed and can follow the record before it.
  bool CanAppend(LogPosition position, std::string_view batch) const;

  // Adds a record in place of any from `position.lsn` on. Asserts that this leaves no gap and
  // replaces nothing committed.
  void Append(LogPosition position, std::string_view batch, storage::LogWriter& writer,
              storage::LogWriter::Urgency urgency);

  // Writes the tail to `writer` again, so that recovery does not need older segments for it.
  void RewriteTail(storage::LogWriter& writer) const;

  // Returns whether durable_lsn() has advanced.
  bool UpdateDurableLsn(storage::FrameNumber durable_frame);

  // Applies the records up to `lsn`, as far as they are durable. It stops at a record that waits
  // for an ingestion; call it again when the store's ingestion listener runs. `observer` may be
  // null.
  Status Commit(Lsn lsn, PrimaryObserver* observer);

  // Forgets all records. The row store holds the partition up to `applied`.
  void Reset(LogPosition applied);

  // Keeps committed records from `lsn` on in memory, up to `max_size` bytes. kNoLsn keeps none.
  void LimitCache(Lsn lsn, size_t max_size);
  Lsn GetFirstCachedLsn() const { return last_.lsn + 1 - records_.size(); }

  // `lsn` is in memory. The batch is valid until the next change.
  storage::LogRecord GetRecord(Lsn lsn) const;

  // Returns the epoch of the record `lsn`, which is in memory or precedes the first that is.
  Epoch GetEpoch(Lsn lsn) const;

  // Returns the last position of each epoch from that of committed() on.
  std::vector<LogPosition> GetEpochEnds() const;

  // Returns the highest LSN up to which this log is known to equal one with `epoch_ends`.
  Lsn FindCommonLsn(std::span<const LogPosition> epoch_ends) const;

  // Returns whether a record at `position`, read from the write-ahead log, has not been replaced.
  bool Contains(LogPosition position) const;

  // Returns whether `position` is certainly not in this log. Epochs before the checkpoint from
  // which the log was recovered are unknown.
  bool IsKnownToLack(LogPosition position) const;

  // Returns a frame that is not after that of `lsn`, if one is known.
  std::optional<storage::FrameNumber> FindFrame(Lsn lsn) const;
  void ForgetFramesBefore(storage::FrameNumber frame);

 private:
  struct Record {
    Epoch epoch = 0;
    storage::FrameNumber frame = 0;
    std::string batch;
  };
  struct IndexEntry {
    Lsn lsn = 0;
    storage::FrameNumber frame = 0;
  };

  void AddRecord(LogPosition position, std::string_view batch, storage::FrameNumber frame);
  void TruncateAfter(Lsn lsn);
  void TrimCache();
  void CheckInvariants() const;

  const PartitionId id_;
  storage::RowStore* store_;
  // Invariant: GetFirstCachedLsn() - 1 <= committed_.lsn <= durable_lsn_ <= last_.lsn.
  LogPosition committed_;
  Lsn durable_lsn_ = 0;
  LogPosition last_;
  Lsn max_reflected_lsn_ = 0;
  LogPosition base_;  // That of the last Reset().
  std::deque<Record> records_;
  Lsn cache_start_ = kNoLsn;
  size_t max_cached_size_ = 0;
  size_t cached_size_ = 0;  // Of the committed records in `records_`.
  // The last LSN of each epoch before that of `last_`, as far back as it is known.
  std::map<Epoch, Lsn> earlier_epoch_ends_;
  std::deque<IndexEntry> frame_index_;  // Sparse.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_PARTITION_LOG_H_

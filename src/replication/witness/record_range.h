#ifndef TWINLEAF_REPLICATION_WITNESS_RECORD_RANGE_H_
#define TWINLEAF_REPLICATION_WITNESS_RECORD_RANGE_H_

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/identifiers.h"

// A position identifies one record and all records before it. So witnesses store runs of records in
// any order and never truncate, and a reader follows them backwards from the position that it
// needs.
namespace twinleaf::replication {

// Consecutive records of one epoch.
struct RecordRange {
  LogPosition GetPreviousPosition() const { return {previous_epoch, first_lsn - 1}; }
  LogPosition GetLastPosition() const { return {epoch, last_lsn}; }
  bool Contains(LogPosition position) const {
    return position.epoch == epoch && position.lsn >= first_lsn && position.lsn <= last_lsn;
  }

  Epoch previous_epoch = 0;  // Of the record before `first_lsn`.
  Epoch epoch = 0;
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
  Lsn committed_lsn = 0;  // The log was committed at least up to here. At most `last_lsn`.
};

void WriteRecordRange(const RecordRange& range, ByteWriter& writer);
// Fails `reader` if the range is empty or its fields contradict each other.
RecordRange ReadRecordRange(ByteReader& reader);

struct RecordRun {
  RecordRange range;
  std::string batches;  // Of each record, as ByteWriter::WriteString() encodes it.
};

// The end of a log, as far back as its records are available without a gap.
struct RecordChain {
  // Returns the position of the record `lsn`, which is from `first_lsn` to the end.
  LogPosition GetPosition(Lsn lsn) const;

  // The last position of each epoch, from that of the record before `first_lsn` on.
  std::vector<LogPosition> epoch_ends;
  Lsn first_lsn = 0;
  Lsn committed_lsn = 0;
};

// A set of records of one partition.
class RecordRangeSet {
 public:
  void Add(RecordRange range);

  // Returns null if the set lacks the record at `position`.
  const RecordRange* Find(LogPosition position) const;

  // Returns the lowest position that `other` has and this set lacks.
  std::optional<LogPosition> FindMissingPosition(const RecordRangeSet& other) const;

  // Returns the part of the log that ends at `end`. It has no record if the set lacks that one.
  RecordChain GetChain(LogPosition end) const;

  // By last position. No two ranges overlap or could be joined.
  const std::map<LogPosition, RecordRange>& ranges() const { return ranges_; }

 private:
  std::map<LogPosition, RecordRange> ranges_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_RECORD_RANGE_H_

#ifndef TWINLEAF_REPLICATION_WITNESS_RECORD_FILE_H_
#define TWINLEAF_REPLICATION_WITNESS_RECORD_FILE_H_

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/disk.h"
#include "replication/witness/witness_protocol.h"

// A record file holds the records of one journal segment without padding and grouped by partition,
// so that a replay reads each byte once. It is immutable. All functions block.
//
// Layout: the format version (32 bits), the size and the XXH3-64 of the index (64 bits each), the
// index, and the batches of each run of the index.
namespace twinleaf::replication {

using RunsByLog = std::map<WitnessLogId, std::vector<RecordRun>>;

// An entry of the index.
struct RunLocation {
  WitnessLogId log_id;
  RecordRange range;
  uint64_t size = 0;
  uint64_t checksum = 0;
  uint64_t offset = 0;
};

void WriteWitnessLogId(WitnessLogId log_id, ByteWriter& writer);
WitnessLogId ReadWitnessLogId(ByteReader& reader);

// Creates the file at `path` durably, and returns its index. A crash can leave a part of it.
StatusOr<std::vector<RunLocation>> WriteRecordFile(io::Disk& disk, const std::string& path,
                                                   const RunsByLog& runs);

// Replaces the file at `path` atomically by one with only the intact runs of `log_ids`, and returns
// the new index. A failure can leave a file at `temporary_path`.
StatusOr<std::vector<RunLocation>> CompactRecordFile(io::Disk& disk, const std::string& path,
                                                     const std::string& temporary_path,
                                                     const std::set<WitnessLogId>& log_ids);

// These return errors::kCorruption for a damaged file. That includes a run that the disk cannot
// read from the open file.
StatusOr<std::vector<RunLocation>> ReadRecordFileIndex(io::Disk& disk, const std::string& path);
StatusOr<RecordRun> ReadRecordRun(io::Disk& disk, const std::string& path,
                                  const RunLocation& location);

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_RECORD_FILE_H_

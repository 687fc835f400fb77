#ifndef TWINLEAF_ARCHIVE_STREAM_WRITER_H_
#define TWINLEAF_ARCHIVE_STREAM_WRITER_H_

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "archive/archive_files.h"
#include "archive/statistics.h"
#include "replication/replicated_log.h"
#include "storage/log/committed_log_reader.h"
#include "storage/row_store.h"
#include "topology/control_client.h"

namespace twinleaf::archive {

// Of an object's records, before compression. A single record can exceed it.
inline constexpr size_t kObjectSize = size_t{8} << 20;

// What one leaf thread lends to its archiver. None of the pointers is owned or null.
struct ShardResources {
  io::Environment environment;
  ShardIndex shard = 0;
  topology::ControlClient* control = nullptr;
  replication::ReplicatedLog* log = nullptr;
  storage::RowStore* store = nullptr;
  StorageOptions storage_options;
  Statistics* statistics = nullptr;
};

// Copies the committed records of one leaf thread's primaries from its log to a new stream. It only
// reads the log, so it delays no write. It needs no fence, because all copies of a committed record
// are equal.
class StreamWriter {
 public:
  // `resources` must outlive this object. `start_wall_time` is that of the archive's activation.
  StreamWriter(const ShardResources& resources, uint64_t start_wall_time)
      : resources_(resources), start_wall_time_(start_wall_time) {}

  // Call it for each version of the map, also while ArchiveNewRecords() waits.
  void UpdatePartitions();

  // Archives all that has committed so far. After an error, the next call continues. Needs a fiber.
  Status ArchiveNewRecords(const ArchiveFiles& files);

  // Returns whether it has stored records after a gap since the last call.
  bool TakeGap() { return std::exchange(has_stored_gap_, false); }

  // Returns the gaps that it has seen since the last call, and that this thread's log may fill.
  std::vector<LogGap> TakeFillableGaps() { return std::exchange(fillable_gaps_, {}); }
  bool HasPrimary() const;
  // Returns whether a former primary still has records to archive.
  bool HasFormerPrimary() const;

  uint64_t stream_id() const { return stream_id_; }
  bool IsPrimary(PartitionId id) const {
    return partitions_.contains(id) && partitions_.at(id).is_primary;
  }
  // Returns the wall time up to which all its partitions are archived, or the maximum without any.
  uint64_t GetArchivedWallTime() const;

 private:
  struct Progress {
    uint64_t timeline = 0;
    // A former primary archives the rest of its records, which its successor may lack.
    bool is_primary = true;
    bool is_resumed = false;
    // Then a successor can have archived later records before this writer has resumed.
    bool was_demoted = false;
    bool has_hint = false;
    Lsn promotion_lsn = 0;  // The last one that was committed when this copy became the primary.
    Lsn read_lsn = 0;
    // The records that the archive had when this writer resumed, and a bound on their timestamps.
    Lsn first_archived_lsn = 0;
    Lsn last_archived_lsn = 0;
    uint64_t max_archived_timestamp = 0;
    // The first is for the lag, and is the time of the promotion until the writer has resumed.
    uint64_t archived_wall_time = 0;
    uint64_t closed_wall_time = 0;
  };

  // Finds where each new partition ends in the archive, and opens a reader from there.
  Status ResumePartitions(const ArchiveFiles& files);
  // Returns an inventory with the last records of `partitions`, or with earlier ones.
  StatusOr<Inventory> ReadInventory(const ArchiveFiles& files,
                                    std::span<const PartitionId> partitions) const;
  void OpenReader();
  void AddRecord(const storage::CommittedRecord& record);
  Status WriteObject(const ArchiveFiles& files);
  Status WriteHints(const ArchiveFiles& files);

  const ShardResources& resources_;
  const uint64_t start_wall_time_;
  const uint64_t stream_id_ = (*resources_.environment.random)();
  std::map<PartitionId, Progress> partitions_;
  std::shared_ptr<storage::CommittedLogReader> reader_;
  std::vector<PartitionId> read_partitions_;
  StreamEncoder encoder_;
  std::string unwritten_object_;
  uint64_t object_count_ = 0;
  std::vector<LogGap> fillable_gaps_;
  bool has_unwritten_gap_ = false;
  bool has_stored_gap_ = false;
  // The archive has another record at the LSN of one in this leaf's log.
  bool has_diverged_ = false;
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_STREAM_WRITER_H_

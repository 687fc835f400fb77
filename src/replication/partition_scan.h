#ifndef TWINLEAF_REPLICATION_PARTITION_SCAN_H_
#define TWINLEAF_REPLICATION_PARTITION_SCAN_H_

#include <memory>
#include <string>
#include <utility>

#include "storage/row_store.h"

namespace twinleaf::replication {

// Returns the present metadata of `partition` as a write batch of puts, in key order.
std::string EncodeMetadata(const storage::RowStore& store, PartitionId partition);

// The committed state of one partition as of the construction, as write batches of puts. Equal
// states give equal chunks.
class PartitionScan {
 public:
  // Must be called on the loop of `store`. `snapshot` has its present rows.
  PartitionScan(const storage::RowStore& store, PartitionId partition,
                std::shared_ptr<storage::RowReader> snapshot);
  PartitionScan(storage::RowStore& store, PartitionId partition)
      : PartitionScan(store, partition, store.CreateSnapshot()) {}

  // Replaces rows() with the next chunk, which can be empty at the end. Blocks; any thread.
  Status ReadChunk();

  // Returns about how many bytes the remaining chunks have, or 0 if that is unknown. Like
  // ReadChunk(), which must have succeeded.
  uint64_t EstimateRemainingSize() const;

  const std::string& metadata() const { return metadata_; }
  const std::string& rows() const { return rows_; }
  // These move rows() or metadata() to the caller.
  std::string TakeRows() { return std::exchange(rows_, {}); }
  std::string TakeMetadata() { return std::exchange(metadata_, {}); }
  // Counts the rows of all chunks so far.
  uint64_t row_count() const { return row_count_; }
  bool is_finished() const { return is_finished_; }

 private:
  const storage::RowStore& store_;
  const PartitionId partition_;
  std::shared_ptr<storage::RowReader> snapshot_;
  std::unique_ptr<Cursor> cursor_;  // Null before the first chunk, and after a large row.
  std::string next_key_;            // The successor of the last key of the chunk.
  std::string metadata_;
  std::string rows_;
  uint64_t row_count_ = 0;
  uint64_t read_size_ = 0;
  bool is_finished_ = false;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_PARTITION_SCAN_H_

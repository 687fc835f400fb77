#ifndef TWINLEAF_STORAGE_LSM_TABLE_WRITER_H_
#define TWINLEAF_STORAGE_LSM_TABLE_WRITER_H_

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/lsm/stored_segment.h"
#include "storage/lsm/table_directory.h"

namespace twinleaf::storage {

// About 1.5% and 9% false positives. The last level has most keys, and the fewest absent ones.
inline constexpr size_t kUpperFilterBitsPerKey = 10;
inline constexpr size_t kLastFilterBitsPerKey = 5;

struct TableOptions {
  size_t filter_bits_per_key = kUpperFilterBitsPerKey;
  // Unless it is zero, a write that would leave fewer unclaimed bytes free on the disk fails with
  // errors::kDiskFull.
  uint64_t reserved_size = 0;
};

// Writes one table file. Its calls block. Destroying it deletes an unfinished file.
class TableWriter {
 public:
  TableWriter(TableDirectory* directory, const TableOptions& options);
  ~TableWriter();

  // Entries ascend by key, and then descend by sequence. Any other order gives errors::kCorruption.
  Status AddEntry(const StoredEntry& entry);
  // Copies the blocks of `segments`, whose entries have sequence 0 and are counted by `statistics`.
  // Their keys must ascend from the last one so far.
  Status AddSegments(std::span<const VerifiedSegment> segments,
                     const Table::Statistics& statistics);

  // Syncs the file, but not its directory. There must be an entry. The table is obsolete until a
  // manifest lists it.
  StatusOr<TablePointer> Finish();

  // Returns the size of the finished blocks.
  uint64_t GetSize() const { return written_size_ + output_.size(); }

 private:
  // Returns whether `entry` should be the first of another segment.
  bool StartsSegment(const StoredEntry& entry, size_t shared_size) const;
  Status FinishBlock();
  Status FinishSegment();
  // Adds the segment that has just been appended to the directory.
  void ListSegment(const SegmentSizes& sizes, std::string_view first_key);
  // Returns the stored size.
  StatusOr<uint32_t> AppendBlock(const HashedBlock& block);
  Status WriteBytes(std::string_view bytes);

  TableDirectory& directory_;
  const TableOptions options_;
  const uint64_t number_;
  const std::string path_;
  std::unique_ptr<io::FileAppender> file_;  // Set while the file is unfinished.
  uint64_t written_size_ = 0;
  std::string output_;
  ByteBuffer compressed_bytes_;

  std::string block_;
  std::string last_key_;
  Sequence last_sequence_ = 0;

  uint64_t segment_offset_ = 0;
  std::string segment_first_key_;
  size_t segment_prefix_size_ = 0;  // The bytes that all keys of the segment share.
  std::vector<BlockIndex::Block> segment_blocks_;
  std::vector<uint64_t> segment_hashes_;

  uint64_t segment_count_ = 0;
  std::string encoded_segments_;
  Table::Statistics statistics_;
  uint64_t deletion_excess_ = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TABLE_WRITER_H_

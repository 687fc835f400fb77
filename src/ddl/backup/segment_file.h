#ifndef TWINLEAF_DDL_BACKUP_SEGMENT_FILE_H_
#define TWINLEAF_DDL_BACKUP_SEGMENT_FILE_H_

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/cursor.h"
#include "base/status.h"
#include "ddl/backup/backup_files.h"
#include "execution/maintenance/backup_scan.h"

// The files of a backup's rows. The classes are used on a fiber, and `files` must outlive them.
namespace twinleaf::ddl {

// Writes the blocks of one or several segments to a file, which the first block creates.
class SegmentWriter {
 public:
  SegmentWriter(const BackupFiles& files, uint64_t job_id, std::string_view name_suffix);

  // Sets everything of `segment` but its checksum seed.
  Status AppendBlock(const execution::BackupBlock& block, Segment& segment);
  // Makes the blocks durable. It is the last call.
  Status Finish();

 private:
  Status WriteBuffer(bool is_last);

  const BackupFiles& files_;
  const uint64_t job_id_;
  const std::string file_name_;
  std::unique_ptr<io::File> file_;
  std::string buffer_;
  uint64_t file_size_ = 0;
};

// Reads the entries of one segment, which must outlive it.
class SegmentReader {
 public:
  SegmentReader(const BackupFiles& files, const Segment& segment)
      : files_(files), segment_(segment) {}

  // Moves to the next entry, or returns false at the end. Fails with errors::kCorruption at a
  // damaged block, and at the end unless the blocks were exactly those of the segment.
  StatusOr<bool> Next();
  // The same, but skips the entries that have been read ahead: about 1 MiB.
  StatusOr<bool> ReadNextBlocks();

  // Valid until the next move.
  std::string_view key() const { return key_; }
  std::string_view value() const { return value_; }

 private:
  // These block.
  Status CheckFormatVersion();
  Status ReadBlock();

  Status MakeChecksumError() const;

  const BackupFiles& files_;
  const Segment& segment_;
  std::unique_ptr<io::File> file_;
  uint64_t file_size_ = 0;
  int extent_index_ = 0;
  uint64_t offset_in_extent_ = 0;
  uint64_t checksum_ = 0;
  std::string entries_;
  ByteReader unread_entries_{{}};
  std::string_view key_;
  std::string_view value_;
};

// Returns the rows that a partition had in the backup's snapshot.
class BackupRowCursor final : public twinleaf::Cursor {
 public:
  BackupRowCursor(const BackupFiles& files, const PartitionContents& contents)
      : rows_(files, contents.rows()), changes_(files, contents.changes()) {}

  bool Next() override;

 private:
  // Moves to the next key, which can be that of a deleted row.
  Status AdvanceReaders();

  SegmentReader rows_;
  SegmentReader changes_;
  bool has_row_ = true;
  bool has_change_ = true;
  int order_ = 0;  // Of the keys of `rows_` and `changes_`.
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_SEGMENT_FILE_H_

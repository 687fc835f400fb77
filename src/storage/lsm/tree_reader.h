#ifndef TWINLEAF_STORAGE_LSM_TREE_READER_H_
#define TWINLEAF_STORAGE_LSM_TREE_READER_H_

#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/cursor.h"
#include "storage/lsm/level_set.h"
#include "storage/lsm/write_layer.h"
#include "storage/row_source.h"

namespace twinleaf::storage {

// The parts of an LSM tree at one time.
struct TreeVersion {
  std::vector<std::shared_ptr<WriteLayer>> layers;  // The newest first.
  std::shared_ptr<const LevelSet> levels;
};

// Reads the rows of a version up to a sequence, by store keys. It keeps their files. Its cursors
// may outlive it. Thread-safe.
class TreeReader final : public RowSource {
 public:
  TreeReader(std::shared_ptr<const TreeVersion> version, Sequence sequence)
      : version_(std::move(version)), sequence_(sequence) {}

  StatusOr<bool> Get(std::string_view key, ReadMode mode, std::string* value) const override;
  bool HasBatchCursors() const override { return true; }

  // Like Scan(), but a blocking cursor bypasses the caches, also that of the operating system.
  std::unique_ptr<Cursor> ScanUncached(const KeyRange& range, ScanDirection direction,
                                       ReadMode mode) const;

  // Returns at least the partitions that have entries in tables, without I/O.
  std::set<PartitionId> ListStoredPartitions() const;

  const std::shared_ptr<const TreeVersion>& version() const { return version_; }
  Sequence sequence() const { return sequence_; }

 private:
  std::unique_ptr<Cursor> CreateCursor(const KeyRange& range, ScanDirection direction,
                                       ReadMode mode, bool is_speculative) const override;

  std::shared_ptr<const TreeVersion> version_;
  Sequence sequence_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TREE_READER_H_

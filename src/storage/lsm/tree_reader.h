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

namespace twinleaf::storage {

// The parts of an LSM tree at one time.
struct TreeVersion {
  std::vector<std::shared_ptr<WriteLayer>> layers;  // The newest first.
  std::shared_ptr<const LevelSet> levels;
};

// Reads the rows of a version up to a sequence, by store keys. It keeps their files. Thread-safe.
class TreeReader {
 public:
  TreeReader(std::shared_ptr<const TreeVersion> version, Sequence sequence)
      : version_(std::move(version)), sequence_(sequence) {}

  // Returns whether `key` exists, and replaces `*value` if it does.
  StatusOr<bool> Get(std::string_view key, ReadMode mode, std::string* value) const;

  // `range` is bounded and lies in one partition. The cursor may outlive this reader. A speculative
  // or cache-only one ends with errors::kCacheMiss at a long run of deleted rows.
  std::unique_ptr<Cursor> Scan(const KeyRange& range, ScanDirection direction, ReadMode mode,
                               bool is_speculative = false) const;

  // Returns at least the partitions that have entries in tables, without I/O.
  std::set<PartitionId> ListStoredPartitions() const;

 private:
  std::shared_ptr<const TreeVersion> version_;
  Sequence sequence_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TREE_READER_H_

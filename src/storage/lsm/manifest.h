#ifndef TWINLEAF_STORAGE_LSM_MANIFEST_H_
#define TWINLEAF_STORAGE_LSM_MANIFEST_H_

#include <set>
#include <string>
#include <vector>

#include "io/disk.h"
#include "storage/lsm/level_set.h"

namespace twinleaf::storage {

// The file that lists the table slices of a store. It decides which tables are obsolete: those that
// no version of the file which can be on the disk lists. Its calls block. Not thread-safe.
class Manifest {
 public:
  static constexpr char kFileName[] = "tables";

  // `directory` must outlive this object.
  explicit Manifest(TableDirectory* directory) : disk_(directory->disk()), directory_(*directory) {}

  // Opens the listed tables and publishes the staged copies, and changes no file. If
  // `damaged_ranges` is not null, it receives the slices of damaged tables, which are left out.
  StatusOr<LevelSet> ReadLevels(std::vector<KeyRange>* damaged_ranges = nullptr);

  // Like ReadLevels(), but makes the result durable, and deletes all other table files.
  StatusOr<LevelSet> LoadLevels();

  // Replaces the file atomically and durably. After an error it may have either version.
  Status StoreLevels(const LevelSet& levels);

 private:
  std::string GetPath() const { return directory_.path() + "/" + kFileName; }

  io::Disk& disk_;
  TableDirectory& directory_;
  std::set<TablePointer> listed_tables_;
  bool had_staged_copies_ = false;  // In the file that ReadLevels() has read.
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_MANIFEST_H_

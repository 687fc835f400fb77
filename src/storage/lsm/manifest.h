#ifndef TWINLEAF_STORAGE_LSM_MANIFEST_H_
#define TWINLEAF_STORAGE_LSM_MANIFEST_H_

#include <set>
#include <string>

#include "io/disk.h"
#include "storage/lsm/level_set.h"

namespace twinleaf::storage {

// The file that lists the table slices of a store. It decides which tables are obsolete: those that
// no version of the file which can be on the disk lists. Its calls block. Not thread-safe.
class Manifest {
 public:
  static constexpr char kFileName[] = "tables";

  // Both arguments must outlive this object.
  Manifest(io::Disk* disk, TableDirectory* directory) : disk_(*disk), directory_(*directory) {}

  // Opens the listed tables, and then deletes all other table files.
  StatusOr<LevelSet> LoadLevels();

  // Replaces the file atomically and durably. After an error it may have either version.
  Status StoreLevels(const LevelSet& levels);

 private:
  std::string GetPath() const { return directory_.path() + "/" + kFileName; }

  io::Disk& disk_;
  TableDirectory& directory_;
  std::set<TablePointer> listed_tables_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_MANIFEST_H_

#ifndef TWINLEAF_ARCHIVE_STORAGE_OPTIONS_H_
#define TWINLEAF_ARCHIVE_STORAGE_OPTIONS_H_

#include <memory>
#include <string>

#include "io/disk.h"

namespace twinleaf::archive {

// Where one node finds backups and log archives.
struct StorageOptions {
  // Holds one subdirectory for each named location. If it is empty, names are refused.
  std::string directory;
  // The result of OpenS3Disk(). If it is null, s3:// locations are refused.
  std::shared_ptr<io::Disk> s3_disk;
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_STORAGE_OPTIONS_H_

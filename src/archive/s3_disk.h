#ifndef TWINLEAF_ARCHIVE_S3_DISK_H_
#define TWINLEAF_ARCHIVE_S3_DISK_H_

#include <memory>

#include "archive/s3_client.h"
#include "base/status.h"
#include "io/disk.h"

namespace twinleaf::archive {

// Returns S3-compatible storage as a disk whose paths are "BUCKET/KEY". It validates `options`,
// and sends no request. It differs from a file system in these ways:
// - OpenMode::kCreateIfMissing opens an empty file whose bytes cannot be rewritten once an append
//   has followed several MiB. Its one Sync() creates or replaces the object atomically.
// - OpenMode::kExisting opens a read-only file.
// - A directory exists while it has entries, and the list of a missing one is empty.
// - RenameFile() copies the object through memory.
// - File::WriteDurably() and File::MeasureReadLatency() fail.
StatusOr<std::shared_ptr<io::Disk>> OpenS3Disk(S3Options options);

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_S3_DISK_H_

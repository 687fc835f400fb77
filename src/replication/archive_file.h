#ifndef TWINLEAF_REPLICATION_ARCHIVE_FILE_H_
#define TWINLEAF_REPLICATION_ARCHIVE_FILE_H_

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/disk.h"

namespace twinleaf::replication {

// Writes the file in which a leaf saves a diverged copy, as a sequence of write batches.
// docs/internals/replication.md specifies the format. All functions block; any one thread at a
// time.
class ArchiveFile {
 public:
  // A compressed file has the suffix ".zst", and is a sequence of Zstandard frames.
  ArchiveFile(io::Disk* disk, std::string directory, std::string_view name,
              bool is_compressed = false);

  // Deletes the files in `directory` that a crash has left unfinished.
  static void RemoveUnfinishedFiles(io::Disk& disk, const std::string& directory);

  Status AppendBatch(std::string_view batch);

  // Makes the file durable under path(). It must have a batch.
  Status Finish();

  // Deletes the unfinished file.
  void Discard();

  const std::string& path() const { return path_; }
  uint64_t size() const { return size_; }

 private:
  io::Disk* disk_;
  const std::string directory_;
  const bool is_compressed_;
  const std::string path_;
  const std::string temporary_path_;
  std::unique_ptr<io::File> file_;
  uint64_t size_ = 0;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_ARCHIVE_FILE_H_

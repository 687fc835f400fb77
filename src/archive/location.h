#ifndef TWINLEAF_ARCHIVE_LOCATION_H_
#define TWINLEAF_ARCHIVE_LOCATION_H_

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "archive/storage_options.h"
#include "base/status.h"
#include "io/environment.h"

namespace twinleaf::archive {

// Returns whether `name` is one component of a path, which cannot lead out of its directory.
bool IsPlainFileName(std::string_view name);

// The directory of one backup or log archive, on a file system or in an S3 bucket. It is used on
// fibers of one loop, and the storage can block them without a limit.
class Location {
 public:
  // `name` is a plain file name or "s3://BUCKET/PREFIX". It performs no I/O.
  static StatusOr<Location> Resolve(const io::Environment& environment,
                                    const StorageOptions& options, std::string_view name);

  const std::string& name() const { return name_; }
  // See archive/s3_disk.h for the restrictions that then apply.
  bool is_s3() const { return s3_disk_ != nullptr; }
  // Returns the path on the disk. An empty `relative_path` is the directory itself.
  std::string GetPath(std::string_view relative_path = {}) const;

  // Suspends the fiber while a worker thread runs `task`.
  Status RunOnWorker(absl::FunctionRef<Status(io::Disk&)> task) const;
  // The same for each index below `task_count`, on a few threads. It stops at an error.
  Status RunOnWorkers(size_t task_count,
                      absl::FunctionRef<Status(io::Disk&, size_t index)> task) const;

  // These block, so they belong in a task. The first returns no names for a missing directory.
  StatusOr<std::vector<std::string>> ListDirectory(std::string_view relative_path) const;
  // Creates or replaces a file atomically and durably, with its directories.
  Status WriteFile(std::string_view relative_path, std::string_view contents) const;
  // The same in two steps, between which the caller appends the contents.
  StatusOr<std::unique_ptr<io::File>> CreatePartialFile(std::string_view relative_path) const;
  Status PublishFile(std::string_view relative_path, io::File& file) const;
  io::Disk& GetDisk() const { return is_s3() ? *s3_disk_ : *environment_.disk; }

 private:
  Location() = default;

  io::Environment environment_;
  std::shared_ptr<io::Disk> s3_disk_;
  std::string name_;
  std::string path_;
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_LOCATION_H_

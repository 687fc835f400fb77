#ifndef TWINLEAF_IO_DISK_H_
#define TWINLEAF_IO_DISK_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "io/event_loop.h"

namespace twinleaf::io {

// The unit of durable writes. A power loss leaves each block of an unfinished write with its old
// contents, its new contents or garbage, and never changes another block.
inline constexpr size_t kBlockSize = 4096;

// An open file. The blocking calls are thread-safe and belong in a WorkerPool or in start-up code.
class File {
 public:
  virtual ~File() = default;

  // Blocks. Returns fewer than `size` bytes only at the end of the file.
  virtual StatusOr<std::string> Read(uint64_t offset, size_t size) = 0;

  // Blocks. The data is durable only after Sync().
  virtual Status Write(uint64_t offset, std::string_view data) = 0;
  virtual Status Sync() = 0;
  virtual StatusOr<uint64_t> GetSize() = 0;

  // Blocks. Reads the first block with direct I/O, and returns the duration.
  virtual StatusOr<Duration> MeasureReadLatency() = 0;

  // Writes `data` without blocking, and runs `callback` on `loop`, the caller's loop, once it is
  // durable. `offset` and the size of `data` are multiples of kBlockSize. `data` is copied. The
  // file must outlive the write. Fastest over blocks that were written and synced before.
  virtual void WriteDurably(uint64_t offset, std::string_view data, EventLoop& loop,
                            StatusCallback callback) = 0;
};

// A file without a name. Its space is freed when it is destroyed, which can block, or when the
// process ends. Thread-safe.
class TemporaryFile {
 public:
  virtual ~TemporaryFile() = default;

  // Blocks. Returns errors::kTemporarySpaceFull rather than use the disk's reserve.
  virtual Status Write(uint64_t offset, std::string_view data) = 0;
  // Blocks. Fills `buffer`.
  virtual Status Read(uint64_t offset, std::span<char> buffer) = 0;
  // Like Read(), but returns false instead of waiting for the disk.
  virtual bool TryRead(uint64_t offset, std::span<char> buffer) = 0;
};

// A file system. Every call blocks and is thread-safe. Changes of directories are durable on
// return. A missing path gives errors::kFileNotFound.
class Disk {
 public:
  enum class OpenMode { kExisting, kCreateIfMissing };

  virtual ~Disk() = default;

  virtual StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) = 0;
  virtual Status CreateDirectories(const std::string& path) = 0;

  // Returns the names of the entries, sorted.
  virtual StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) = 0;

  // Replaces `new_path` atomically if it exists.
  virtual Status RenameFile(const std::string& old_path, const std::string& new_path) = 0;
  // Also removes an empty directory.
  virtual Status RemoveFile(const std::string& path) = 0;
  virtual StatusOr<std::unique_ptr<TemporaryFile>> CreateTemporaryFile() = 0;
};

// Replaces the file at `path` atomically and durably with `contents`, its `format_version` and a
// checksum. Blocks.
Status WriteCheckedFile(Disk& disk, const std::string& path, uint32_t format_version,
                        std::string_view contents);
// The same, for contents that `write_contents` produces in parts.
using PartWriter = absl::FunctionRef<Status(std::string_view)>;
Status WriteCheckedFile(Disk& disk, const std::string& path, uint32_t format_version,
                        absl::FunctionRef<Status(PartWriter)> write_contents);

// Returns what WriteCheckedFile() stored, or errors::kCorruption for a damaged file, or
// errors::kUnsupported for a version that is neither `format_version` nor from `min_format_version`
// up to it. Blocks.
StatusOr<std::string> ReadCheckedFile(Disk& disk, const std::string& path, uint32_t format_version,
                                      uint32_t min_format_version = UINT32_MAX);

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_DISK_H_

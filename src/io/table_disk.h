#ifndef TWINLEAF_IO_TABLE_DISK_H_
#define TWINLEAF_IO_TABLE_DISK_H_

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "io/disk.h"

namespace twinleaf::io {

// Writes a new file from its start. Its calls block. A lack of space gives errors::kDiskFull.
class FileAppender {
 public:
  virtual ~FileAppender() = default;

  virtual Status Append(std::string_view data) = 0;
  // Makes the data durable, but not the name. The data stays in the operating system's cache.
  virtual Status Sync() = 0;
};

// Whether a read may use the operating system's cache.
enum class CacheUse : uint8_t { kBuffered, kDirect };

// Reads a file that no longer changes. Thread-safe.
class ImmutableFile {
 public:
  virtual ~ImmutableFile() = default;

  virtual uint64_t GetSize() const = 0;
  // Blocks, and fills `buffer`. An unreadable sector or an early end gives errors::kCorruption.
  virtual Status Read(uint64_t offset, std::span<char> buffer, CacheUse cache_use) const = 0;
  // Like Read(), but returns false instead of waiting for the disk, and after any error.
  virtual bool TryRead(uint64_t offset, std::span<char> buffer) const = 0;
  // Returns a descriptor for an AsyncFileReader, or -1 if the file keeps none.
  virtual int GetDescriptor(CacheUse cache_use) const = 0;
};

// A Disk that can also hold the table files of a row store, which are written once and read at
// random. The next durable change of a directory makes their creation and removal durable.
class TableDisk : public Disk {
 public:
  // Fails if `path` exists.
  virtual StatusOr<std::unique_ptr<FileAppender>> CreateImmutableFile(const std::string& path) = 0;
  // Any number of files may be open. `path` must exist as long as the result.
  virtual StatusOr<std::unique_ptr<ImmutableFile>> OpenImmutableFile(const std::string& path) = 0;
  virtual Status RemoveImmutableFile(const std::string& path) = 0;

  virtual StatusOr<uint64_t> GetFreeSize(const std::string& directory) = 0;
  // Returns how many calls of ImmutableFile::Read() have met an unreadable sector.
  virtual uint64_t GetReadErrorCount() const = 0;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_TABLE_DISK_H_

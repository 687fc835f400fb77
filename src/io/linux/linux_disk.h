#ifndef TWINLEAF_IO_LINUX_LINUX_DISK_H_
#define TWINLEAF_IO_LINUX_LINUX_DISK_H_

#include <cstdint>
#include <mutex>

#include "io/table_disk.h"

namespace twinleaf::io {

// The machine's file system. Files are private to the user. File::WriteDurably() needs a loop of a
// LinuxRuntime and a file system with direct I/O.
class LinuxDisk final : public TableDisk {
 public:
  // Fails if File::WriteDurably() would fail for files in `directory`. Blocks.
  static Status CheckDirectWrites(const std::string& directory);

  StatusOr<std::unique_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override;
  Status CreateDirectories(const std::string& path) override;
  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override;
  Status RenameFile(const std::string& old_path, const std::string& new_path) override;
  Status RemoveFile(const std::string& path) override;
  StatusOr<std::unique_ptr<TemporaryFile>> CreateTemporaryFile() override;

  // In linux_table_files.cc. Immutable files keep at most half of the process's descriptors.
  StatusOr<std::unique_ptr<FileAppender>> CreateImmutableFile(const std::string& path) override;
  StatusOr<std::unique_ptr<ImmutableFile>> OpenImmutableFile(const std::string& path) override;
  Status RemoveImmutableFile(const std::string& path) override;
  StatusOr<uint64_t> GetFreeSize(const std::string& directory) override;
  uint64_t GetReadErrorCount() const override;

  // Temporary files are created in `directory`, and leave `reserved_size` bytes of its disk free.
  // Call it before any thread starts.
  void ConfigureTemporaryFiles(std::string directory, uint64_t reserved_size);

 private:
  std::string temporary_directory_ = ".";
  uint64_t reserved_size_ = 0;
  std::mutex temporary_name_mutex_;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_LINUX_DISK_H_

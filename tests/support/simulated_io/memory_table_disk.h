#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_MEMORY_TABLE_DISK_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_MEMORY_TABLE_DISK_H_

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "io/table_disk.h"

namespace twinleaf::simulated_io {

// An in-memory file system with faults, for code that runs real threads. Unlike in a SimulatedDisk,
// the names of immutable files are durable only after the next durable change of any directory.
class MemoryTableDisk final : public io::TableDisk {
 public:
  enum class Fault {
    kPowerLoss,  // This change and all later ones fail, until Restart().
    kIoError,    // This change fails.
    kNoSpace,
  };

  explicit MemoryTableDisk(uint64_t seed = 1) : random_(seed) {}

  StatusOr<std::unique_ptr<io::File>> OpenFile(const std::string& path, OpenMode mode) override;
  Status CreateDirectories(const std::string& path) override;
  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override;
  // Renames only files.
  Status RenameFile(const std::string& old_path, const std::string& new_path) override;
  Status RemoveFile(const std::string& path) override;
  StatusOr<std::unique_ptr<io::TemporaryFile>> CreateTemporaryFile() override;
  StatusOr<std::unique_ptr<io::FileAppender>> CreateImmutableFile(const std::string& path) override;
  StatusOr<std::unique_ptr<io::ImmutableFile>> OpenImmutableFile(const std::string& path) override;
  Status RemoveImmutableFile(const std::string& path) override;
  StatusOr<uint64_t> GetFreeSize(const std::string& directory) override;
  uint64_t GetReadErrorCount() const override { return 0; }

  // `fault` occurs after `change_count` more writes, syncs and changes of directories.
  void ScheduleFault(Fault fault, uint64_t change_count);
  // Leaves room for `size` more bytes than the files now have.
  void SetFreeSize(uint64_t size);
  // Ends all faults. With `loses_power`, each name that was not durable is old or new, and the
  // bytes that were not synced are truncated and garbled, at random. No file may be open.
  void Restart(bool loses_power);

 private:
  class MemoryFile;
  struct Inode {
    std::string bytes;
    size_t durable_size = 0;
  };
  using InodesByPath = std::map<std::string, std::shared_ptr<Inode>>;

  // These require the mutex.
  Status CheckFault();
  Status SyncDirectories();
  uint64_t SumFileSizes() const;
  StatusOr<std::unique_ptr<MemoryFile>> OpenInode(const std::string& path);

  std::mutex mutex_;
  std::mt19937_64 random_;
  InodesByPath files_;
  InodesByPath durable_files_;
  std::set<std::string> directories_;
  uint64_t capacity_ = uint64_t{1} << 40;
  Fault fault_ = Fault::kIoError;
  uint64_t remaining_change_count_ = UINT64_MAX;
};

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_MEMORY_TABLE_DISK_H_

#ifndef TWINLEAF_STORAGE_LSM_TABLE_DIRECTORY_H_
#define TWINLEAF_STORAGE_LSM_TABLE_DIRECTORY_H_

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <utility>

#include "io/linux/thread_pool.h"
#include "storage/disk_claim.h"
#include "storage/lsm/table.h"

namespace twinleaf::storage {

// Names and opens the table files of one store, and must outlive the tables. They are closed and
// deleted on its thread, so an event loop may drop the last reference. Thread-safe.
class TableDirectory {
 public:
  // `disk` must outlive this object. See StoreSizes for the two sizes.
  TableDirectory(io::TableDisk* disk, std::string path, std::shared_ptr<IndexCache> cache,
                 uint64_t reserved_size = 0, ClaimedDiskSize claimed_size = MakeClaimedDiskSize())
      : disk_(*disk),
        path_(std::move(path)),
        cache_(std::move(cache)),
        reserved_size_(reserved_size),
        claimed_size_(std::move(claimed_size)) {
    // Starts the thread now, so that it does not inherit the priority of a scan.
    deletion_thread_.Submit([] {});
  }

  static std::string GetTableName(uint64_t number);
  static bool IsTableName(std::string_view name) { return name.starts_with("table-"); }
  std::string GetTablePath(uint64_t number) const { return path_ + "/" + GetTableName(number); }

  // Returns a number above those of all opened tables.
  uint64_t AllocateNumber() { return ++last_number_; }

  // Blocks. The existing tables must be opened before any number is allocated.
  StatusOr<TablePointer> OpenTable(uint64_t number);

  // Returns the free bytes of the disk beyond the reserve and the claims. Blocks.
  StatusOr<uint64_t> GetUnreservedSize() const;

  // The bytes that have been written to tables since the start.
  void AddWrittenSize(uint64_t size) { written_size_ += size; }
  uint64_t written_size() const { return written_size_; }

  io::TableDisk& disk() const { return disk_; }
  uint64_t reserved_size() const { return reserved_size_; }
  const ClaimedDiskSize& claimed_size() const { return claimed_size_; }
  const std::string& path() const { return path_; }

 private:
  io::TableDisk& disk_;
  const std::string path_;
  const std::shared_ptr<IndexCache> cache_;
  const uint64_t reserved_size_;
  const ClaimedDiskSize claimed_size_;
  std::atomic<uint64_t> last_number_ = 0;
  std::atomic<uint64_t> written_size_ = 0;
  io::ThreadPool deletion_thread_{1, "table-deletion"};
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TABLE_DIRECTORY_H_

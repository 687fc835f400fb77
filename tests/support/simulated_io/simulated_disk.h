#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_DISK_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_DISK_H_

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/disk.h"
#include "tests/support/simulated_io/scheduler.h"

namespace twinleaf::simulated_io {

// An in-memory file system that knows which blocks are durable. It outlives the processes that use
// it. Blocking calls take no simulated time.
class SimulatedDisk final : public io::Disk {
 public:
  // A sparse file: blocks that are absent hold zeros. Versions of a file share their blocks.
  struct Contents {
    std::map<uint64_t, std::shared_ptr<const std::string>> blocks;
    uint64_t size = 0;
  };
  // The durable state of a disk. The default value is an empty disk.
  struct Image {
    std::map<std::string, Contents> files;
    std::set<std::string> directories;
  };
  enum class Fault { kNone, kFull, kSyncFails, kTemporaryFilesFail, kOpenFails };

  explicit SimulatedDisk(Scheduler* scheduler) : scheduler_(scheduler) {}

  StatusOr<std::unique_ptr<io::File>> OpenFile(const std::string& path, OpenMode mode) override;
  Status CreateDirectories(const std::string& path) override;
  StatusOr<std::vector<std::string>> ListDirectory(const std::string& path) override;
  Status RenameFile(const std::string& old_path, const std::string& new_path) override;
  Status RemoveFile(const std::string& path) override;
  StatusOr<std::unique_ptr<io::TemporaryFile>> CreateTemporaryFile() override;

  // Return the temporary files that exist, and those that were ever created.
  size_t CountTemporaryFiles() const { return temporary_file_token_.use_count() - 1; }
  size_t created_temporary_file_count() const { return created_temporary_file_count_; }

  // Leaves each block that was not synced old, new or garbled, at random.
  void LosePower();

  // For restarts with an old or empty disk. No process may have a file open during a restore.
  Image CaptureImage() const;
  void RestoreImage(const Image& image);

  // kFull fails writes that extend a file; kSyncFails fails syncs and durable writes;
  // kTemporaryFilesFail fails the reads and writes of temporary files; kOpenFails fails
  // OpenFile() with EMFILE.
  void SetFault(Fault fault) { fault_ = fault; }

  // Durable writes and the process's worker tasks do not finish while the disk is stalled.
  void SetStalled(bool is_stalled) { is_stalled_ = is_stalled; }
  bool is_stalled() const { return is_stalled_; }

  // Adds `latency` to each durable write.
  void SetExtraLatency(Duration latency) { extra_latency_ = latency; }

  // Sets the result of File::MeasureReadLatency().
  void SetReadLatency(Duration latency) { read_latency_ = latency; }

  // Simulated row stores report a write stall while this is set.
  void SetCompactionBlocked(bool is_blocked) { is_compaction_blocked_ = is_blocked; }
  bool is_compaction_blocked() const { return is_compaction_blocked_; }
  void SetNearlyFull(bool is_nearly_full) { is_nearly_full_ = is_nearly_full; }
  bool is_nearly_full() const { return is_nearly_full_; }
  // The row stores report this space beyond their reserve, less the claims. Writes do not lower it.
  void SetUnreservedSize(uint64_t size) { unreserved_size_ = size; }
  uint64_t GetUnreservedSize() const { return is_nearly_full_ ? 0 : unreserved_size_; }
  const std::shared_ptr<std::atomic<uint64_t>>& claimed_size() const { return claimed_size_; }
  void SetReserveLow(bool is_low) { is_reserve_low_ = is_low; }
  bool is_reserve_low() const { return is_reserve_low_; }
  void SetFreeReserveSize(uint64_t size) { free_reserve_size_ = size; }
  uint64_t free_reserve_size() const { return free_reserve_size_; }

  // Simulated row stores finish no stage of a load while this is set.
  void SetIngestionBlocked(bool is_blocked) { is_ingestion_blocked_ = is_blocked; }
  bool is_ingestion_blocked() const { return is_ingestion_blocked_; }

  // What simulated row stores report as their background error, and their loaders return.
  void SetCompactionError(const Status& error) { compaction_error_ = error; }
  const Status& compaction_error() const { return compaction_error_; }

  // What the scans of simulated row stores' new snapshots end with.
  void SetSnapshotError(const Status& error) { snapshot_error_ = error; }
  const Status& snapshot_error() const { return snapshot_error_; }

  // Makes syncs and durable writes report success without making anything durable, to show that a
  // checker notices.
  void SetSyncIgnored(bool is_ignored) { is_sync_ignored_ = is_ignored; }

  // Inverts the byte at `offset`.
  void CorruptByte(const std::string& path, uint64_t offset);

  // Returns the paths of all files.
  std::vector<std::string> ListFiles() const;

 private:
  class SimulatedFile;
  class SimulatedTemporaryFile;
  struct Inode {
    Contents current;
    Contents durable;
    std::set<uint64_t> dirty_blocks;
  };

  Scheduler* scheduler_;
  std::map<std::string, std::shared_ptr<Inode>> files_;
  std::set<std::string> directories_;
  Fault fault_ = Fault::kNone;
  bool is_stalled_ = false;
  Duration extra_latency_{};
  Duration read_latency_{};
  bool is_compaction_blocked_ = false;
  bool is_nearly_full_ = false;
  bool is_reserve_low_ = false;
  uint64_t free_reserve_size_ = UINT64_MAX;
  uint64_t unreserved_size_ = UINT64_MAX;
  const std::shared_ptr<std::atomic<uint64_t>> claimed_size_ =
      std::make_shared<std::atomic<uint64_t>>(0);
  bool is_ingestion_blocked_ = false;
  Status compaction_error_;
  Status snapshot_error_;
  bool is_sync_ignored_ = false;
  std::shared_ptr<int> temporary_file_token_ = std::make_shared<int>();
  size_t created_temporary_file_count_ = 0;
};

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_DISK_H_

#include "storage/store_factory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "base/errors.h"
#include "storage/store_salvage.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kBytesPerMebibyte = size_t{1} << 20;
// The program, its threads and its buffers, which do not shrink with the memory limit.
constexpr size_t kFixedMemorySize = 64 * kBytesPerMebibyte;
// For memory limits under 128 MiB, which the fixed memory and the statements can exceed anyway.
constexpr size_t kMinStoreMemorySize = 20 * kBytesPerMebibyte;
// With one write buffer, the disk space that a shard keeps free: two segments of the log.
constexpr size_t kReservedLogSize = 32 * kBytesPerMebibyte;
constexpr Duration kSpaceCheckPeriod = std::chrono::milliseconds(2);

// Returns what the stores of a leaf may take together. The rest is for statements and messages.
size_t GetStoreMemorySize(size_t memory_limit) {
  const size_t share = memory_limit / 32 * 21;
  return std::max(share - std::min(share, kFixedMemorySize),
                  std::min(kMinStoreMemorySize, memory_limit / 32 * 15));
}

Status RemoveRecursively(io::Disk& disk, const std::string& path) {
  if (const auto names = disk.ListDirectory(path); names.ok()) {
    for (const std::string& name : *names) {
      TL_RETURN_IF_ERROR(RemoveRecursively(disk, fmt::format("{}/{}", path, name)));
    }
  }
  const Status status = disk.RemoveFile(path);
  return HasErrorCode(status, errors::kFileNotFound) ? OkStatus() : status;
}

}  // namespace

StoreSizes::StoreSizes(size_t memory_limit, size_t shard_count, size_t write_buffer_count)
    : store_count(shard_count) {
  const size_t total_size = GetStoreMemorySize(memory_limit);
  // Indexes and filters take about a fiftieth of the files' size. Under a large limit they get
  // the share that the write buffers no longer need.
  block_cache_size = total_size / (total_size < 2048 * kBytesPerMebibyte ? 5 : 3);
  const size_t shard_size = (total_size - block_cache_size) / shard_count;
  write_buffer_size = std::clamp(shard_size / 10, kBytesPerMebibyte, 64 * kBytesPerMebibyte);
  row_cache_size = shard_size - std::min(shard_size, write_buffer_count * write_buffer_size);
  reserved_disk_size = shard_count * (kReservedLogSize + write_buffer_size);
}

StatusOr<std::unique_ptr<RowStore>> StoreFactory::OpenStore(
    const std::string& directory, const io::Environment& environment) const {
  io::Disk& disk = *environment.disk;
  const std::string salvage_directory = directory + kSalvageSuffix;
  const bool is_salvaged =
      HasErrorCode(disk.ListDirectory(directory).status(), errors::kFileNotFound) &&
      disk.ListDirectory(salvage_directory).ok();
  if (!is_salvaged) {
    StatusOr<std::unique_ptr<RowStore>> store = OpenIntactStore(directory, environment);
    if (!HasErrorCode(store.status(), errors::kCorruption)) return store;
    spdlog::error("cannot open the row store in {}: {}", directory, GetMessage(store.status()));
    const uint64_t read_error_count = GetReadErrorCount();
    const Status salvage_status = CreateSalvagedStore(directory, salvage_directory, environment);
    // The disk may recover, and a start does not know whether it has the only copies.
    if (GetReadErrorCount() != read_error_count) {
      RemoveRecursively(disk, salvage_directory).IgnoreError();
      return MakeErrorFromText(errors::kIo, GetMessage(store.status()));
    }
    if (HasErrorCode(salvage_status, errors::kNoSpaceForCopy)) {
      TL_ASSIGN_OR_RETURN(const bool is_repaired, SalvageStoreInPlace(directory));
      if (is_repaired) return OpenIntactStore(directory, environment);
    }
    TL_RETURN_IF_ERROR(salvage_status);
    TL_RETURN_IF_ERROR(QuarantineDirectory(disk, directory));
  }
  TL_RETURN_IF_ERROR(disk.RenameFile(salvage_directory, directory));
  return OpenIntactStore(directory, environment);
}

Status StoreFactory::CreateSalvagedStore(const std::string& source_directory,
                                         const std::string& target_directory,
                                         const io::Environment& environment) const {
  TL_RETURN_IF_ERROR(RemoveRecursively(*environment.disk, target_directory));
  TL_ASSIGN_OR_RETURN(auto target, OpenIntactStore(target_directory, environment));
  Status status = SalvageStore(source_directory, *target, environment);
  target.reset();
  if (!status.ok()) RemoveRecursively(*environment.disk, target_directory).IgnoreError();
  return status;
}

bool FreeSpaceChecker::IsNearlyFull(MonotonicTime now,
                                    absl::FunctionRef<StatusOr<uint64_t>()> get_free_size) {
  if (now < next_check_time_) return false;
  if (const StatusOr<uint64_t> size = get_free_size(); size.ok() && *size == 0) return true;
  next_check_time_ = now + kSpaceCheckPeriod;
  return false;
}

}  // namespace twinleaf::storage

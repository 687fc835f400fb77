#include "storage/disk_reserve.h"

#include <fmt/core.h>
#include <rocksdb/file_system.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <string>
#include <utility>

namespace twinleaf::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

// Counted over all files, because a compaction writes at least one for each partition.
constexpr uint64_t kSizeBetweenChecks = 1 << 20;

class ReserveCheckingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  ReserveCheckingFile(std::unique_ptr<rocksdb::FSWritableFile> file,
                      rocksdb::FileSystem* file_system, std::atomic<uint64_t>* unchecked_size,
                      std::string path)
      : FSWritableFileOwnerWrapper(std::move(file)),
        file_system_(file_system),
        unchecked_size_(*unchecked_size),
        path_(std::move(path)) {}

  using FSWritableFileOwnerWrapper::Append;

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    if (GetIOPriority() == rocksdb::Env::IO_LOW &&
        unchecked_size_.fetch_add(data.size()) + data.size() > kSizeBetweenChecks) {
      unchecked_size_ = 0;
      uint64_t free_size = 0;
      if (IOStatus status = file_system_->GetFreeSpace(path_, options, &free_size, context);
          !status.ok()) {
        return status;
      }
      if (free_size < data.size()) {
        return IOStatus::NoSpace(fmt::format("{} needs space that is reserved for the log", path_));
      }
    }
    return target()->Append(data, options, context);
  }

 private:
  rocksdb::FileSystem* file_system_;
  std::atomic<uint64_t>& unchecked_size_;
  const std::string path_;
};

class ReservingFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ReservingFileSystem(const std::shared_ptr<rocksdb::FileSystem>& base, uint64_t reserved_size,
                      ClaimedDiskSize claimed_size)
      : FileSystemWrapper(base),
        reserved_size_(reserved_size),
        claimed_size_(std::move(claimed_size)) {}

  const char* Name() const override { return "ReservingFileSystem"; }

  void RunWithReducedReserve(const std::string& path, absl::FunctionRef<void()> run) {
    const std::lock_guard lock(reduction_mutex_);
    const uint64_t full_size = reserved_size_;
    uint64_t free_size = 0;
    if (target()->GetFreeSpace(path, {}, &free_size, nullptr).ok()) {
      reserved_size_ = std::min(full_size, free_size / 2);
    }
    run();
    reserved_size_ = full_size;
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* result,
                           IODebugContext* context) override {
    IOStatus status = target()->NewWritableFile(path, options, result, context);
    if (status.ok())
      *result =
          std::make_unique<ReserveCheckingFile>(std::move(*result), this, &unchecked_size_, path);
    return status;
  }

  IOStatus GetFreeSpace(const std::string& path, const IOOptions& options, uint64_t* free_size,
                        IODebugContext* context) override {
    IOStatus status = target()->GetFreeSpace(path, options, free_size, context);
    if (status.ok()) *free_size -= std::min(*free_size, reserved_size_ + *claimed_size_);
    return status;
  }

 private:
  std::mutex reduction_mutex_;
  std::atomic<uint64_t> reserved_size_;
  const ClaimedDiskSize claimed_size_;
  std::atomic<uint64_t> unchecked_size_ = 0;
};

}  // namespace

std::unique_ptr<rocksdb::Env> CreateEnvironmentWithReserve(rocksdb::Env* base,
                                                           uint64_t reserved_size,
                                                           ClaimedDiskSize claimed_size) {
  return rocksdb::NewCompositeEnv(std::make_shared<ReservingFileSystem>(
      base->GetFileSystem(), reserved_size, std::move(claimed_size)));
}

void RunWithReducedReserve(rocksdb::Env& environment, const std::string& path,
                           absl::FunctionRef<void()> run) {
  auto* const file_system = dynamic_cast<ReservingFileSystem*>(environment.GetFileSystem().get());
  file_system != nullptr ? file_system->RunWithReducedReserve(path, run) : run();
}

}  // namespace twinleaf::storage

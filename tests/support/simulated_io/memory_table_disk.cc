#include "tests/support/simulated_io/memory_table_disk.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/check.h"
#include "base/errors.h"

namespace twinleaf::simulated_io {

class MemoryTableDisk::MemoryFile final : public io::File {
 public:
  class Appender final : public io::FileAppender {
   public:
    explicit Appender(std::unique_ptr<MemoryFile> file) : file_(std::move(file)) {}
    Status Append(std::string_view data) override { return file_->Write(*file_->GetSize(), data); }
    Status Sync() override { return file_->Sync(); }

   private:
    const std::unique_ptr<MemoryFile> file_;
  };

  class Reader final : public io::ImmutableFile {
   public:
    explicit Reader(std::unique_ptr<MemoryFile> file) : file_(std::move(file)) {}
    uint64_t GetSize() const override { return *file_->GetSize(); }
    Status Read(uint64_t offset, std::span<char> buffer, io::CacheUse /*use*/) const override {
      return TryRead(offset, buffer) ? OkStatus() : MakeError(errors::kCorruption, "early end");
    }
    bool TryRead(uint64_t offset, std::span<char> buffer) const override {
      return file_->Read(offset, buffer.size())->copy(buffer.data(), buffer.size()) ==
             buffer.size();
    }
    int GetDescriptor(io::CacheUse /*use*/) const override { return -1; }

   private:
    const std::unique_ptr<MemoryFile> file_;
  };

  MemoryFile(MemoryTableDisk* disk, std::shared_ptr<Inode> inode)
      : disk_(*disk), inode_(std::move(inode)) {}

  StatusOr<std::string> Read(uint64_t offset, size_t size) override {
    const std::lock_guard lock(disk_.mutex_);
    return inode_->bytes.substr(std::min(offset, inode_->bytes.size()), size);
  }

  // A write that fails stores half of its data.
  Status Write(uint64_t offset, std::string_view data) override {
    const std::lock_guard lock(disk_.mutex_);
    if (disk_.SumFileSizes() + data.size() > disk_.capacity_)
      return MakeError(errors::kDiskFull, "the disk is full");
    Status status = disk_.CheckFault();
    if (!status.ok()) data.remove_suffix(data.size() / 2);
    inode_->bytes.resize(std::max(inode_->bytes.size(), offset + data.size()));
    inode_->bytes.replace(offset, data.size(), data);
    inode_->durable_size = std::min(inode_->durable_size, offset);
    return status;
  }

  Status Sync() override {
    const std::lock_guard lock(disk_.mutex_);
    TL_RETURN_IF_ERROR(disk_.CheckFault());
    inode_->durable_size = inode_->bytes.size();
    return OkStatus();
  }

  StatusOr<uint64_t> GetSize() override {
    const std::lock_guard lock(disk_.mutex_);
    return inode_->bytes.size();
  }

  StatusOr<Duration> MeasureReadLatency() override { return Duration(); }

  void WriteDurably(uint64_t /*offset*/, std::string_view /*data*/, io::EventLoop& /*loop*/,
                    StatusCallback callback) override {
    callback(MakeError(errors::kUnsupported, "a MemoryTableDisk has no asynchronous writes"));
  }

 private:
  MemoryTableDisk& disk_;
  const std::shared_ptr<Inode> inode_;
};

StatusOr<std::unique_ptr<io::File>> MemoryTableDisk::OpenFile(const std::string& path,
                                                              OpenMode mode) {
  const std::lock_guard lock(mutex_);
  if (mode == OpenMode::kCreateIfMissing) {
    TL_RETURN_IF_ERROR(CheckFault());
    files_.try_emplace(path, std::make_shared<Inode>());
    TL_RETURN_IF_ERROR(SyncDirectories());
  }
  return OpenInode(path);
}

Status MemoryTableDisk::CreateDirectories(const std::string& path) {
  const std::lock_guard lock(mutex_);
  directories_.insert(path);
  return SyncDirectories();
}

StatusOr<std::vector<std::string>> MemoryTableDisk::ListDirectory(const std::string& path) {
  const std::lock_guard lock(mutex_);
  if (!directories_.contains(path)) return MakeSystemError(ENOENT, path);
  std::vector<std::string> names;
  for (const auto& [file_path, inode] : files_) {
    if (file_path.starts_with(path + "/")) names.push_back(file_path.substr(path.size() + 1));
  }
  return names;
}

Status MemoryTableDisk::RenameFile(const std::string& old_path, const std::string& new_path) {
  const std::lock_guard lock(mutex_);
  if (!files_.contains(old_path)) return MakeSystemError(ENOENT, old_path);
  TL_RETURN_IF_ERROR(CheckFault());
  files_[new_path] = files_.extract(old_path).mapped();
  return SyncDirectories();
}

Status MemoryTableDisk::RemoveFile(const std::string& path) {
  TL_RETURN_IF_ERROR(RemoveImmutableFile(path));
  const std::lock_guard lock(mutex_);
  return SyncDirectories();
}

StatusOr<std::unique_ptr<io::TemporaryFile>> MemoryTableDisk::CreateTemporaryFile() {
  return MakeError(errors::kUnsupported, "a MemoryTableDisk has no temporary files");
}

StatusOr<std::unique_ptr<io::FileAppender>> MemoryTableDisk::CreateImmutableFile(
    const std::string& path) {
  const std::lock_guard lock(mutex_);
  TL_RETURN_IF_ERROR(CheckFault());
  const bool is_new = files_.try_emplace(path, std::make_shared<Inode>()).second;
  TL_CHECK(is_new, "{} exists", path);
  return std::make_unique<MemoryFile::Appender>(*OpenInode(path));
}

StatusOr<std::unique_ptr<io::ImmutableFile>> MemoryTableDisk::OpenImmutableFile(
    const std::string& path) {
  const std::lock_guard lock(mutex_);
  TL_ASSIGN_OR_RETURN(auto file, OpenInode(path));
  return std::make_unique<MemoryFile::Reader>(std::move(file));
}

Status MemoryTableDisk::RemoveImmutableFile(const std::string& path) {
  const std::lock_guard lock(mutex_);
  if (!files_.contains(path)) return MakeSystemError(ENOENT, path);
  TL_RETURN_IF_ERROR(CheckFault());
  files_.erase(path);
  return OkStatus();
}

StatusOr<uint64_t> MemoryTableDisk::GetFreeSize(const std::string& /*directory*/) {
  const std::lock_guard lock(mutex_);
  return capacity_ - std::min(capacity_, SumFileSizes());
}

void MemoryTableDisk::ScheduleFault(Fault fault, uint64_t change_count) {
  const std::lock_guard lock(mutex_);
  fault_ = fault;
  remaining_change_count_ = change_count;
}

void MemoryTableDisk::SetFreeSize(uint64_t size) {
  const std::lock_guard lock(mutex_);
  capacity_ = SumFileSizes() + size;
}

void MemoryTableDisk::Restart(bool loses_power) {
  const std::lock_guard lock(mutex_);
  remaining_change_count_ = UINT64_MAX;
  if (!loses_power) return;
  std::erase_if(durable_files_, [&](const auto& file) {
    return !files_.contains(file.first) && random_() % 2 == 0;
  });
  for (const auto& [path, inode] : files_) {
    if (random_() % 2 == 0) durable_files_[path] = inode;
  }
  for (const auto& [path, inode] : durable_files_) {
    const size_t size = random_() % (inode->bytes.size() - inode->durable_size + 1);
    inode->bytes.resize(inode->durable_size + size);
    if (size > 0 && random_() % 2 == 0) inode->bytes[inode->durable_size + random_() % size] ^= 1;
    inode->durable_size += size;
  }
  files_ = durable_files_;
}

Status MemoryTableDisk::CheckFault() {
  if (remaining_change_count_ > 0) {
    --remaining_change_count_;
    return OkStatus();
  }
  if (fault_ != Fault::kPowerLoss) remaining_change_count_ = UINT64_MAX;
  return fault_ == Fault::kNoSpace ? MakeError(errors::kDiskFull, "injected lack of space")
                                   : MakeSystemError(EIO, "injected fault");
}

Status MemoryTableDisk::SyncDirectories() {
  TL_RETURN_IF_ERROR(CheckFault());
  durable_files_ = files_;
  return OkStatus();
}

uint64_t MemoryTableDisk::SumFileSizes() const {
  uint64_t size = 0;
  for (const auto& [path, inode] : files_) size += inode->bytes.size();
  return size;
}

StatusOr<std::unique_ptr<MemoryTableDisk::MemoryFile>> MemoryTableDisk::OpenInode(
    const std::string& path) {
  const auto file = files_.find(path);
  if (file == files_.end()) return MakeSystemError(ENOENT, path);
  return std::make_unique<MemoryFile>(this, file->second);
}

}  // namespace twinleaf::simulated_io

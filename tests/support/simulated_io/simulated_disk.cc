#include "tests/support/simulated_io/simulated_disk.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/check.h"
#include "base/errors.h"

namespace twinleaf::simulated_io {
namespace {

constexpr Duration kMinSyncLatency = std::chrono::microseconds(100);
constexpr Duration kMaxSyncLatency = std::chrono::microseconds(1500);

using io::kBlockSize;

constexpr Duration kDiskStallPollPeriod = std::chrono::milliseconds(10);

std::string ReadBlock(const SimulatedDisk::Contents& contents, uint64_t index) {
  const auto block = contents.blocks.find(index);
  return block == contents.blocks.end() ? std::string(kBlockSize, '\0') : *block->second;
}

void CopyBlock(const SimulatedDisk::Contents& source, uint64_t index,
               SimulatedDisk::Contents& target) {
  if (const auto block = source.blocks.find(index); block != source.blocks.end()) {
    target.blocks[index] = block->second;
  } else {
    target.blocks.erase(index);
  }
}

std::string GetParentPath(const std::string& path) {
  const size_t separator = path.rfind('/');
  return separator == std::string::npos ? "" : path.substr(0, separator);
}

}  // namespace

class SimulatedDisk::SimulatedTemporaryFile final : public io::TemporaryFile {
 public:
  explicit SimulatedTemporaryFile(SimulatedDisk* disk)
      : disk_(disk), token_(disk->temporary_file_token_) {}

  Status Write(uint64_t offset, std::string_view data) override {
    if (disk_->fault_ == Fault::kFull || disk_->is_nearly_full_) {
      return MakeError(errors::kTemporarySpaceFull, "the simulated disk is full");
    }
    if (disk_->fault_ == Fault::kTemporaryFilesFail) return MakeSystemError(EIO, "cannot write");
    contents_.resize(std::max(contents_.size(), offset + data.size()));
    contents_.replace(offset, data.size(), data);
    return OkStatus();
  }

  Status Read(uint64_t offset, std::span<char> buffer) override {
    if (disk_->fault_ == Fault::kTemporaryFilesFail) return MakeSystemError(EIO, "cannot read");
    TL_CHECK(contents_.copy(buffer.data(), buffer.size(), offset) == buffer.size());
    return OkStatus();
  }

  bool TryRead(uint64_t offset, std::span<char> buffer) override {
    return ++read_count_ % kCacheMissPeriod != 0 && Read(offset, buffer).ok();
  }

 private:
  static constexpr uint64_t kCacheMissPeriod = 5;

  SimulatedDisk* disk_;
  std::shared_ptr<int> token_;
  std::string contents_;
  uint64_t read_count_ = 0;
};

StatusOr<std::unique_ptr<io::TemporaryFile>> SimulatedDisk::CreateTemporaryFile() {
  ++created_temporary_file_count_;
  return std::make_unique<SimulatedTemporaryFile>(this);
}

class SimulatedDisk::SimulatedFile final : public io::File {
 public:
  SimulatedFile(SimulatedDisk* disk, std::shared_ptr<Inode> inode)
      : disk_(disk), inode_(std::move(inode)) {}

  StatusOr<std::string> Read(uint64_t offset, size_t size) override {
    const Contents& contents = inode_->current;
    if (offset >= contents.size) return std::string();
    std::string data(std::min<uint64_t>(size, contents.size - offset), '\0');
    for (auto block = contents.blocks.lower_bound(offset / kBlockSize);
         block != contents.blocks.end() && block->first * kBlockSize < offset + data.size();
         ++block) {
      const uint64_t begin = std::max(offset, block->first * kBlockSize);
      block->second->copy(&data[begin - offset], offset + data.size() - begin, begin % kBlockSize);
    }
    return data;
  }

  Status Write(uint64_t offset, std::string_view data) override {
    static const std::string kZeroBlock(kBlockSize, '\0');
    Contents& contents = inode_->current;
    if (disk_->fault_ == Fault::kFull && offset + data.size() > contents.size) {
      return MakeSystemError(ENOSPC, "simulated write");
    }
    contents.size = std::max(contents.size, offset + data.size());
    while (!data.empty()) {
      const uint64_t index = offset / kBlockSize;
      const std::string_view part = data.substr(0, kBlockSize - offset % kBlockSize);
      if (part == kZeroBlock) {
        if (contents.blocks.erase(index) > 0) inode_->dirty_blocks.insert(index);
      } else {
        std::string block = ReadBlock(contents, index);
        block.replace(offset % kBlockSize, part.size(), part);
        contents.blocks[index] = std::make_shared<const std::string>(std::move(block));
        inode_->dirty_blocks.insert(index);
      }
      offset += part.size();
      data.remove_prefix(part.size());
    }
    return OkStatus();
  }

  Status Sync() override { return SyncRange(*disk_, *inode_, 0, inode_->current.size); }
  StatusOr<uint64_t> GetSize() override { return inode_->current.size; }

  StatusOr<Duration> MeasureReadLatency() override { return disk_->read_latency_; }

  void WriteDurably(uint64_t offset, std::string_view data, io::EventLoop& loop,
                    StatusCallback callback) override {
    TL_CHECK(offset % kBlockSize == 0 && data.size() % kBlockSize == 0, "offset {}, size {}",
             offset, data.size());
    Task finish = [disk = disk_, inode = inode_, status = Write(offset, data), offset,
                   end = offset + data.size(), callback = std::move(callback)]() mutable {
      callback(status.ok() ? SyncRange(*disk, *inode, offset, end) : status);
    };
    FinishUnlessStalled(
        disk_, &loop,
        disk_->scheduler_->DrawDuration(kMinSyncLatency, kMaxSyncLatency) + disk_->extra_latency_,
        std::move(finish));
  }

 private:
  static void FinishUnlessStalled(SimulatedDisk* disk, io::EventLoop* loop, Duration delay,
                                  Task finish) {
    loop->StartTimer(delay, [disk, loop, finish = std::move(finish)]() mutable {
      disk->is_stalled_ ? FinishUnlessStalled(disk, loop, kDiskStallPollPeriod, std::move(finish))
                        : finish();
    });
  }

  static Status SyncRange(const SimulatedDisk& disk, Inode& inode, uint64_t begin, uint64_t end) {
    if (disk.fault_ == Fault::kSyncFails) return MakeSystemError(EIO, "simulated sync");
    if (disk.is_sync_ignored_) return OkStatus();
    auto index = inode.dirty_blocks.lower_bound(begin / kBlockSize);
    for (; index != inode.dirty_blocks.end() && *index * kBlockSize < end;
         index = inode.dirty_blocks.erase(index)) {
      CopyBlock(inode.current, *index, inode.durable);
    }
    inode.durable.size = std::max(inode.durable.size, end);
    return OkStatus();
  }

  SimulatedDisk* disk_;
  std::shared_ptr<Inode> inode_;
};

StatusOr<std::unique_ptr<io::File>> SimulatedDisk::OpenFile(const std::string& path,
                                                            OpenMode mode) {
  if (fault_ == Fault::kOpenFails) return MakeSystemError(EMFILE, path);
  if (!files_.contains(path)) {
    const std::string parent = GetParentPath(path);
    if (mode == OpenMode::kExisting || !(parent.empty() || directories_.contains(parent))) {
      return MakeSystemError(ENOENT, path);
    }
    files_[path] = std::make_shared<Inode>();
  }
  return std::make_unique<SimulatedFile>(this, files_[path]);
}

Status SimulatedDisk::CreateDirectories(const std::string& path) {
  for (std::string prefix = path; !prefix.empty(); prefix = GetParentPath(prefix)) {
    directories_.insert(prefix);
  }
  return OkStatus();
}

StatusOr<std::vector<std::string>> SimulatedDisk::ListDirectory(const std::string& path) {
  if (!directories_.contains(path)) return MakeSystemError(ENOENT, path);
  std::vector<std::string> paths = ListFiles();
  paths.insert(paths.end(), directories_.begin(), directories_.end());
  std::vector<std::string> names;
  for (const std::string& entry : paths) {
    if (GetParentPath(entry) == path) names.push_back(entry.substr(path.size() + 1));
  }
  std::sort(names.begin(), names.end());
  return names;
}

Status SimulatedDisk::RenameFile(const std::string& old_path, const std::string& new_path) {
  const auto file = files_.extract(old_path);
  if (!file) return MakeSystemError(ENOENT, old_path);
  files_[new_path] = file.mapped();
  return OkStatus();
}

Status SimulatedDisk::RemoveFile(const std::string& path) {
  return files_.erase(path) > 0 ? OkStatus() : MakeSystemError(ENOENT, path);
}

void SimulatedDisk::LosePower() {
  std::mt19937_64& random = scheduler_->random();
  for (const auto& [path, inode] : files_) {
    if (random() % 2 == 0) inode->durable.size = inode->current.size;
    for (const uint64_t index : std::exchange(inode->dirty_blocks, {})) {
      if (index * kBlockSize >= inode->durable.size) break;
      const uint64_t outcome = random() % 5;
      if (outcome < 2) {
        CopyBlock(inode->current, index, inode->durable);
      } else if (outcome == 2) {
        std::string block = ReadBlock(inode->current, index);
        std::generate(block.begin() + random() % kBlockSize, block.end(), std::ref(random));
        inode->durable.blocks[index] = std::make_shared<const std::string>(std::move(block));
      }
    }
    inode->current = inode->durable;
  }
}

SimulatedDisk::Image SimulatedDisk::CaptureImage() const {
  Image image{.directories = directories_};
  for (const auto& [path, inode] : files_) image.files[path] = inode->durable;
  return image;
}

void SimulatedDisk::RestoreImage(const Image& image) {
  directories_ = image.directories;
  files_.clear();
  for (const auto& [path, contents] : image.files) {
    files_[path] = std::make_shared<Inode>(Inode{contents, contents});
  }
}

void SimulatedDisk::CorruptByte(const std::string& path, uint64_t offset) {
  Inode& inode = *files_.at(path);
  const uint64_t index = offset / kBlockSize;
  std::string block = ReadBlock(inode.current, index);
  block[offset % kBlockSize] = static_cast<char>(~block[offset % kBlockSize]);
  inode.current.blocks[index] = std::make_shared<const std::string>(std::move(block));
  CopyBlock(inode.current, index, inode.durable);
}

std::vector<std::string> SimulatedDisk::ListFiles() const {
  std::vector<std::string> paths;
  paths.reserve(files_.size());
  for (const auto& [path, inode] : files_) paths.push_back(path);
  return paths;
}

}  // namespace twinleaf::simulated_io

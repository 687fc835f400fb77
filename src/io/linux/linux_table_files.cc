#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstring>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "io/linux/cached_read.h"
#include "io/linux/file_descriptor.h"
#include "io/linux/linux_disk.h"
#include "io/linux/table_descriptors.h"

namespace twinleaf::io {
namespace {

std::atomic<uint64_t> read_error_count = 0;

// Describes errno, which the failed call has just set.
Status MakeTableFileError(const char* operation, const std::string& path) {
  const int error_number = errno;
  const Status status = MakeSystemError(error_number, fmt::format("cannot {} {}", operation, path));
  const bool lacks_space = error_number == ENOSPC || error_number == EDQUOT;
  return lacks_space ? MakeErrorFromText(errors::kDiskFull, GetMessage(status)) : status;
}

FileDescriptor OpenForReading(const std::string& path, CacheUse cache_use) {
  const int flags = O_RDONLY | O_CLOEXEC | (cache_use == CacheUse::kDirect ? O_DIRECT : 0);
  return FileDescriptor(open(path.c_str(), flags));
}

class LinuxFileAppender final : public FileAppender {
 public:
  LinuxFileAppender(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Status Append(std::string_view data) override {
    const uint64_t offset = size_;
    while (!data.empty()) {
      const ssize_t count = pwrite(descriptor_.get(), data.data(), data.size(), size_);
      if (count < 0) return MakeTableFileError("write", path_);
      data.remove_prefix(count);
      size_ += count;
    }
    // This only starts the write, so fdatasync() still reports its error.
    sync_file_range(descriptor_.get(), offset, size_ - offset, SYNC_FILE_RANGE_WRITE);
    return size_ > kMaxUnwrittenSize ? WaitForWrites(size_ - kMaxUnwrittenSize) : OkStatus();
  }

  Status Sync() override {
    return fdatasync(descriptor_.get()) == 0 ? OkStatus() : MakeTableFileError("sync", path_);
  }

 private:
  // A copy can arrive faster than the disk writes. A write of the log then queues behind no more.
  static constexpr uint64_t kMaxUnwrittenSize = uint64_t{2} << 20;

  // Waits for the started writes before `end_offset`. fdatasync() no longer reports their error.
  Status WaitForWrites(uint64_t end_offset) const {
    const bool has_failed =
        sync_file_range(descriptor_.get(), 0, end_offset, SYNC_FILE_RANGE_WAIT_BEFORE) != 0 &&
        errno != ENOSYS && errno != EPERM;  // A sandbox may lack the call.
    return has_failed ? MakeTableFileError("write", path_) : OkStatus();
  }

  const FileDescriptor descriptor_;
  const std::string path_;
  uint64_t size_ = 0;
};

class LinuxImmutableFile final : public ImmutableFile {
 public:
  LinuxImmutableFile(FileDescriptor descriptor, std::string path, uint64_t size)
      : path_(std::move(path)), size_(size) {
    if (!TryKeepTableDescriptor(descriptor.get())) return;
    PrepareCachedReads(descriptor.get());
    descriptor_ = std::move(descriptor);
    FileDescriptor direct_descriptor = OpenForReading(path_, CacheUse::kDirect);
    if (TryKeepTableDescriptor(direct_descriptor.get(), /*is_second=*/true)) {
      direct_descriptor_ = std::move(direct_descriptor);
    }
  }

  ~LinuxImmutableFile() override { ReleaseTableDescriptors(CountDescriptors()); }

  uint64_t GetSize() const override { return size_; }

  Status Read(uint64_t offset, std::span<char> buffer, CacheUse cache_use) const override {
    if (cache_use == CacheUse::kBuffered)
      return ReadAtLeast(offset, buffer, buffer.size(), cache_use);
    struct alignas(kBlockSize) Block {
      char bytes[kBlockSize];
    };
    const size_t padding_size = offset % kBlockSize;
    const size_t min_size = padding_size + buffer.size();
    const size_t block_count = (min_size + kBlockSize - 1) / kBlockSize;
    const auto blocks = std::make_unique_for_overwrite<Block[]>(block_count);
    const std::span bytes(reinterpret_cast<char*>(blocks.get()), block_count * kBlockSize);
    TL_RETURN_IF_ERROR(ReadAtLeast(offset - padding_size, bytes, min_size, cache_use));
    std::memcpy(buffer.data(), bytes.data() + padding_size, buffer.size());
    return OkStatus();
  }

  bool TryRead(uint64_t offset, std::span<char> buffer) const override {
    return descriptor_.is_valid() &&
           ReadCachedBytes(descriptor_.get(), offset, buffer) == std::ssize(buffer);
  }

  int GetDescriptor(CacheUse cache_use) const override {
    return (cache_use == CacheUse::kDirect ? direct_descriptor_ : descriptor_).get();
  }

 private:
  size_t CountDescriptors() const {
    return (descriptor_.is_valid() ? 1 : 0) + (direct_descriptor_.is_valid() ? 1 : 0);
  }

  Status ReadAtLeast(uint64_t offset, std::span<char> buffer, size_t min_size,
                     CacheUse cache_use) const {
    int descriptor = GetDescriptor(cache_use);
    FileDescriptor temporary_descriptor;
    if (descriptor < 0) {
      temporary_descriptor = OpenForReading(path_, cache_use);
      if (!temporary_descriptor.is_valid()) return MakeTableFileError("open", path_);
      descriptor = temporary_descriptor.get();
    }
    for (size_t read_size = 0; read_size < min_size;) {
      const iovec part{buffer.data() + read_size, buffer.size() - read_size};
      const ssize_t count = preadv2(descriptor, &part, 1, offset + read_size, /*flags=*/0);
      if (count < 0) {
        if (errno != EIO) return MakeTableFileError("read", path_);
        // An unreadable sector needs the same repair as one with a wrong checksum.
        ++read_error_count;
        return MakeErrorFromText(errors::kCorruption,
                                 GetMessage(MakeTableFileError("read", path_)));
      }
      read_size += count;
      // A direct read ends within a block only at the end of the file, and cannot continue there.
      const bool is_at_end =
          count == 0 || (cache_use == CacheUse::kDirect && read_size % kBlockSize != 0);
      if (is_at_end && read_size < min_size) {
        return MakeError(errors::kCorruption, "{} ends before offset {}", path_, offset + min_size);
      }
    }
    return OkStatus();
  }

  // Invalid if too many files are open. Each blocking read then opens the file.
  FileDescriptor descriptor_;
  FileDescriptor direct_descriptor_;
  const std::string path_;
  const uint64_t size_;
};

}  // namespace

StatusOr<std::unique_ptr<FileAppender>> LinuxDisk::CreateImmutableFile(const std::string& path) {
  FileDescriptor file(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_valid()) return MakeTableFileError("create", path);
  return std::make_unique<LinuxFileAppender>(std::move(file), path);
}

StatusOr<std::unique_ptr<ImmutableFile>> LinuxDisk::OpenImmutableFile(const std::string& path) {
  FileDescriptor file = OpenForReading(path, CacheUse::kBuffered);
  struct stat attributes {};
  if (!file.is_valid() || fstat(file.get(), &attributes) != 0) {
    return MakeTableFileError("open", path);
  }
  return std::make_unique<LinuxImmutableFile>(std::move(file), path, attributes.st_size);
}

Status LinuxDisk::RemoveImmutableFile(const std::string& path) {
  return unlink(path.c_str()) == 0 ? OkStatus() : MakeTableFileError("remove", path);
}

StatusOr<uint64_t> LinuxDisk::GetFreeSize(const std::string& directory) {
  struct statvfs space {};
  if (statvfs(directory.c_str(), &space) != 0) return MakeTableFileError("stat", directory);
  return space.f_bavail * space.f_frsize;
}

uint64_t LinuxDisk::GetReadErrorCount() const { return read_error_count; }

}  // namespace twinleaf::io

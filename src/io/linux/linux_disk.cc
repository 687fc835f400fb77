#include "io/linux/linux_disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <filesystem>

#include "base/errors.h"
#include "io/linux/durable_writer.h"
#include "io/linux/epoll_loop.h"
#include "io/linux/file_descriptor.h"
#include "io/linux/process_limits.h"

namespace twinleaf::io {
namespace {

namespace filesystem = std::filesystem;

// Describes errno, which the failed call has just set.
Status MakeFileError(const char* operation, const std::string& path) {
  const int error_number = errno;
  return MakeSystemError(error_number, fmt::format("cannot {} {}", operation, path));
}

bool IsOutOfSpace() { return errno == ENOSPC || errno == EDQUOT; }

Status MakeTemporarySpaceError(const std::string& path, uint64_t reserved_size) {
  return MakeError(errors::kTemporarySpaceFull,
                   "The disk of {} has no space for the statement's temporary files, which must "
                   "leave {} bytes free",
                   path, reserved_size);
}

Status SyncDirectory(const std::string& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid() || fsync(directory.get()) != 0) return MakeFileError("sync", path);
  return OkStatus();
}

Status SyncParentDirectory(const std::string& path) {
  return SyncDirectory(filesystem::absolute(path).parent_path());
}

// The file may have been renamed since it was opened.
FileDescriptor ReopenForDirectIo(const FileDescriptor& file, int flags) {
  const std::string link = fmt::format("/proc/self/fd/{}", file.get());
  return FileDescriptor(open(link.c_str(), flags | O_DIRECT | O_CLOEXEC));
}

class LinuxFile final : public File {
 public:
  LinuxFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  StatusOr<std::string> Read(uint64_t offset, size_t size) override {
    std::string data(size, '\0');
    size_t filled_size = 0;
    while (filled_size < size) {
      const ssize_t result = pread(descriptor_.get(), data.data() + filled_size, size - filled_size,
                                   offset + filled_size);
      if (result < 0) return MakeFileError("read", path_);
      if (result == 0) break;
      filled_size += result;
    }
    data.resize(filled_size);
    return data;
  }

  Status Write(uint64_t offset, std::string_view data) override {
    while (!data.empty()) {
      const ssize_t result = pwrite(descriptor_.get(), data.data(), data.size(), offset);
      if (result < 0) return MakeFileError("write", path_);
      data.remove_prefix(result);
      offset += result;
    }
    return OkStatus();
  }

  Status Sync() override {
    if (fdatasync(descriptor_.get()) != 0) return MakeFileError("sync", path_);
    // Cached pages would make a later direct write invalidate them on a kernel worker.
    posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
    return OkStatus();
  }

  StatusOr<uint64_t> GetSize() override {
    struct stat attributes {};
    if (fstat(descriptor_.get(), &attributes) != 0) return MakeFileError("stat", path_);
    return attributes.st_size;
  }

  StatusOr<Duration> MeasureReadLatency() override {
    const FileDescriptor file = ReopenForDirectIo(descriptor_, O_RDONLY);
    alignas(kBlockSize) std::array<char, kBlockSize> block{};
    const auto start_time = std::chrono::steady_clock::now();
    if (!file.is_valid() || pread(file.get(), block.data(), block.size(), 0) < 0) {
      return MakeFileError("read", path_);
    }
    return std::chrono::steady_clock::now() - start_time;
  }

  void WriteDurably(uint64_t offset, std::string_view data, EventLoop& loop,
                    StatusCallback callback) override {
    if (!direct_descriptor_.is_valid())
      direct_descriptor_ = ReopenForDirectIo(descriptor_, O_WRONLY | O_DSYNC);
    if (!direct_descriptor_.is_valid()) {
      loop.Defer([status = MakeFileError("use direct I/O on", path_),
                  callback = std::move(callback)]() mutable { callback(status); });
      return;
    }
    static_cast<EpollLoop&>(loop).GetDurableWriter().Submit(direct_descriptor_.get(), offset, data,
                                                            std::move(callback));
  }

 private:
  FileDescriptor descriptor_;
  FileDescriptor direct_descriptor_;
  std::string path_;
};

class LinuxTemporaryFile final : public TemporaryFile {
 public:
  LinuxTemporaryFile(FileDescriptor descriptor, std::string path, uint64_t reserved_size)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), reserved_size_(reserved_size) {}

  Status Write(uint64_t offset, std::string_view data) override {
    struct statvfs space {};
    if (fstatvfs(descriptor_.get(), &space) != 0) return MakeFileError("stat", path_);
    if (space.f_bavail * space.f_frsize < reserved_size_ + data.size()) {
      return MakeTemporarySpaceError(path_, reserved_size_);
    }
    while (!data.empty()) {
      const ssize_t result = pwrite(descriptor_.get(), data.data(), data.size(), offset);
      if (result < 0) {
        return IsOutOfSpace() ? MakeTemporarySpaceError(path_, reserved_size_)
                              : MakeFileError("write", path_);
      }
      data.remove_prefix(result);
      offset += result;
    }
    return OkStatus();
  }

  Status Read(uint64_t offset, std::span<char> buffer) override {
    while (!buffer.empty()) {
      const ssize_t result = pread(descriptor_.get(), buffer.data(), buffer.size(), offset);
      if (result == 0) errno = EIO;
      if (result <= 0) return MakeFileError("read", path_);
      buffer = buffer.subspan(result);
      offset += result;
    }
    return OkStatus();
  }

  bool TryRead(uint64_t offset, std::span<char> buffer) override {
    const iovec part{buffer.data(), buffer.size()};
    return preadv2(descriptor_.get(), &part, 1, offset, RWF_NOWAIT) == std::ssize(buffer);
  }

 private:
  FileDescriptor descriptor_;
  std::string path_;
  uint64_t reserved_size_;
};

}  // namespace

void LinuxDisk::ConfigureTemporaryFiles(std::string directory, uint64_t reserved_size) {
  temporary_directory_ = std::move(directory);
  reserved_size_ = reserved_size;
}

// Not every file system has O_TMPFILE. A crash before the unlink leaves an empty file, which the
// next call uses.
StatusOr<std::unique_ptr<TemporaryFile>> LinuxDisk::CreateTemporaryFile() {
  const std::string path = temporary_directory_ + "/spill";
  const std::lock_guard lock(temporary_name_mutex_);
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_valid() || unlink(path.c_str()) != 0) {
    return IsOutOfSpace() ? MakeTemporarySpaceError(path, reserved_size_)
                          : MakeFileError("create", path);
  }
  TL_RETURN_IF_ERROR(CheckSocketDescriptor(file.get(), "a spill file"));
  return std::make_unique<LinuxTemporaryFile>(std::move(file), path, reserved_size_);
}

Status LinuxDisk::CheckDirectWrites(const std::string& directory) {
  const std::string path = directory + "/direct-write-check";
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_valid() || unlink(path.c_str()) != 0) return MakeFileError("create", path);
  const FileDescriptor direct_file = ReopenForDirectIo(file, O_WRONLY | O_DSYNC);
  alignas(kBlockSize) const std::array<char, kBlockSize> block{};
  if (!direct_file.is_valid() || pwrite(direct_file.get(), block.data(), block.size(), 0) < 0) {
    return MakeFileError("use direct I/O in", directory);
  }
  return OkStatus();
}

StatusOr<std::unique_ptr<File>> LinuxDisk::OpenFile(const std::string& path, OpenMode mode) {
  const bool may_create = mode == OpenMode::kCreateIfMissing;
  FileDescriptor descriptor(
      open(path.c_str(), O_RDWR | O_CLOEXEC | (may_create ? O_CREAT : 0), S_IRUSR | S_IWUSR));
  // A finished backup may be read-only. An immutable or append-only file gives EPERM.
  if (!descriptor.is_valid() && !may_create &&
      (errno == EROFS || errno == EACCES || errno == EPERM)) {
    descriptor = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
  if (!descriptor.is_valid()) return MakeFileError("open", path);
  if (may_create) TL_RETURN_IF_ERROR(SyncParentDirectory(path));
  return std::make_unique<LinuxFile>(std::move(descriptor), path);
}

Status LinuxDisk::CreateDirectories(const std::string& path) {
  filesystem::path prefix;
  for (const filesystem::path& component : filesystem::path(path)) {
    prefix /= component;
    if (mkdir(prefix.c_str(), S_IRWXU) == 0) {
      TL_RETURN_IF_ERROR(SyncParentDirectory(prefix));
    } else if (errno != EEXIST) {
      return MakeFileError("create", prefix.native());
    }
  }
  // A process that was killed before its sync leaves entries that are visible but not durable.
  return SyncDirectory(path);
}

StatusOr<std::vector<std::string>> LinuxDisk::ListDirectory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (filesystem::directory_iterator entry(path, error); !error && entry != end(entry);
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return MakeSystemError(error.value(), fmt::format("cannot list {}", path));
  std::sort(names.begin(), names.end());
  return names;
}

Status LinuxDisk::RenameFile(const std::string& old_path, const std::string& new_path) {
  if (rename(old_path.c_str(), new_path.c_str()) != 0) return MakeFileError("rename", old_path);
  return SyncParentDirectory(new_path);
}

Status LinuxDisk::RemoveFile(const std::string& path) {
  if (std::remove(path.c_str()) != 0) return MakeFileError("remove", path);
  return SyncParentDirectory(path);
}

}  // namespace twinleaf::io

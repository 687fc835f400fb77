#include "storage/rocksdb/table_files.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>

#include <atomic>
#include <cerrno>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "io/disk.h"
#include "io/linux/cached_read.h"
#include "io/linux/file_descriptor.h"
#include "io/linux/table_descriptors.h"
#include "storage/rocksdb/block_load_monitor.h"

namespace twinleaf::storage {
namespace {

using rocksdb::IOStatus;

struct NonBlockingState {
  int64_t remaining_size = 256 << 10;
  std::optional<MissingBlock> missing_block;
};

// What a read costs beside its bytes.
constexpr int64_t kBlockReadOverheadSize = 2 << 10;

thread_local NonBlockingState* non_blocking_state = nullptr;
thread_local bool is_reading_from_disk = false;
std::atomic<uint64_t> disk_read_error_count = 0;

IOStatus MakeReadError(int error_number, const std::string& path) {
  const std::string message(GetMessage(MakeSystemError(error_number, "cannot read " + path)));
  if (error_number != EIO) return IOStatus::IOError(message);
  // An unreadable sector needs the same repair as one with a wrong checksum.
  RecordUnreadableBlock();
  ++disk_read_error_count;
  return IOStatus::Corruption(message);
}

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(io::FileDescriptor descriptor, std::string path) : path_(std::move(path)) {
    if (!io::TryKeepTableDescriptor(descriptor.get())) return;
    io::PrepareCachedReads(descriptor.get());
    descriptor_ = std::make_shared<io::FileDescriptor>(std::move(descriptor));
  }

  ~TableFile() override {
    if (descriptor_ != nullptr) io::ReleaseTableDescriptors(1);
  }

  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& /*options*/,
                rocksdb::Slice* result, char* buffer,
                rocksdb::IODebugContext* /*context*/) const override {
    *result = {buffer, 0};
    if (NonBlockingState* const state = non_blocking_state) {
      state->remaining_size -= kBlockReadOverheadSize + static_cast<int64_t>(size);
      if (state->remaining_size < 0 || descriptor_ == nullptr) return IOStatus::IOError();
    }
    if (is_reading_from_disk) return ReadDirectly(offset, {buffer, size}, result);
    if (descriptor_ != nullptr) return ReadRange(*descriptor_, offset, {buffer, size}, result);
    return OpenAndRead(/*flags=*/0, offset, {buffer, size}, result);
  }

 private:
  IOStatus ReadDirectly(uint64_t offset, std::span<char> buffer, rocksdb::Slice* result) const {
    struct alignas(io::kBlockSize) Block {
      char bytes[io::kBlockSize];
    };
    const size_t padding_size = offset % io::kBlockSize;
    std::vector<Block> blocks((padding_size + buffer.size() + io::kBlockSize - 1) / io::kBlockSize);
    rocksdb::Slice bytes;
    IOStatus status = OpenAndRead(
        O_DIRECT, offset - padding_size,
        {reinterpret_cast<char*>(blocks.data()), blocks.size() * io::kBlockSize}, &bytes);
    if (status.ok() && bytes.size() > padding_size) {
      *result = {buffer.data(),
                 bytes.ToStringView().copy(buffer.data(), buffer.size(), padding_size)};
    }
    return status;
  }

  IOStatus OpenAndRead(int flags, uint64_t offset, std::span<char> buffer,
                       rocksdb::Slice* result) const {
    const io::FileDescriptor descriptor(open(path_.c_str(), O_RDONLY | O_CLOEXEC | flags));
    return descriptor.is_valid() ? ReadRange(descriptor, offset, buffer, result)
                                 : MakeReadError(errno, path_);
  }

  IOStatus ReadRange(const io::FileDescriptor& descriptor, uint64_t offset, std::span<char> buffer,
                     rocksdb::Slice* result) const {
    NonBlockingState* const state = non_blocking_state;
    size_t read_size = 0;
    while (read_size < buffer.size()) {
      const iovec part{buffer.data() + read_size, buffer.size() - read_size};
      const ssize_t count =
          state != nullptr
              ? io::ReadCachedBytes(descriptor.get(), offset + read_size, buffer.subspan(read_size))
              : preadv2(descriptor.get(), &part, 1, offset + read_size, /*flags=*/0);
      if (count > 0) {
        read_size += count;
        // A direct read ends within a block only at the end of the file, and cannot continue there.
        if (is_reading_from_disk && read_size % io::kBlockSize != 0) break;
      } else if (count == 0) {
        break;
      } else if (state != nullptr) {
        if (errno == EAGAIN && !state->missing_block) {
          state->missing_block = {descriptor_, offset, buffer.size()};
        }
        return IOStatus::IOError();
      } else if (errno != EINTR) {
        return MakeReadError(errno, path_);
      }
    }
    *result = {buffer.data(), read_size};
    return IOStatus::OK();
  }

  std::shared_ptr<const io::FileDescriptor> descriptor_;  // Null if too many files are open.
  const std::string path_;
};

class TableFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  TableFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "TableFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               rocksdb::IODebugContext* context) override {
    io::FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    // RocksDB tells errors apart by the codes that its own file system gives them.
    if (!descriptor.is_valid())
      return target()->NewRandomAccessFile(path, options, result, context);
    *result = std::make_unique<TableFile>(std::move(descriptor), path);
    return IOStatus::OK();
  }
};

}  // namespace

rocksdb::Env* GetTableFileEnvironment() {
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(std::make_shared<TableFileSystem>()).release();
  return environment;
}

uint64_t GetDiskReadErrorCount() { return disk_read_error_count; }

std::optional<MissingBlock> ReadWithoutWaiting(absl::FunctionRef<void()> read) {
  NonBlockingState state;
  TL_CHECK(non_blocking_state == nullptr, "a read without waiting has suspended its fiber");
  non_blocking_state = &state;
  read();
  non_blocking_state = nullptr;
  return std::move(state.missing_block);
}

bool IsReadingWithoutWaiting() { return non_blocking_state != nullptr; }

void ReadFromDisk(absl::FunctionRef<void()> read) {
  is_reading_from_disk = true;
  read();
  is_reading_from_disk = false;
}

bool IsReadingFromDisk() { return is_reading_from_disk; }

}  // namespace twinleaf::storage

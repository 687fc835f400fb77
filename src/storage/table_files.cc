#include "storage/table_files.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>

#include <cerrno>
#include <memory>
#include <string>
#include <utility>

#include "base/check.h"
#include "io/linux/file_descriptor.h"

namespace twinleaf::storage {
namespace {

using rocksdb::IOStatus;

struct NonBlockingState {
  int64_t remaining_size = 256 << 10;
  std::optional<MissingBlock> missing_block;
};

// What a read costs beside its bytes.
constexpr int64_t kReadOverheadSize = 2 << 10;

thread_local NonBlockingState* non_blocking_state = nullptr;

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(io::FileDescriptor descriptor, std::string path)
      : descriptor_(std::make_shared<io::FileDescriptor>(std::move(descriptor))),
        path_(std::move(path)) {
    // Scans and compactions read ahead into buffers of their own.
    posix_fadvise(descriptor_->get(), 0, 0, POSIX_FADV_RANDOM);
  }

  IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& /*options*/,
                rocksdb::Slice* result, char* buffer,
                rocksdb::IODebugContext* /*context*/) const override {
    *result = {buffer, 0};
    NonBlockingState* const state = non_blocking_state;
    if (state != nullptr) {
      state->remaining_size -= kReadOverheadSize + static_cast<int64_t>(size);
      if (state->remaining_size < 0) return IOStatus::IOError();
    }
    size_t read_size = 0;
    while (read_size < size) {
      const iovec part{buffer + read_size, size - read_size};
      const ssize_t count = preadv2(descriptor_->get(), &part, 1, offset + read_size,
                                    state != nullptr ? RWF_NOWAIT : 0);
      if (count > 0) {
        read_size += count;
      } else if (count == 0) {
        break;
      } else if (state != nullptr) {
        if (errno == EAGAIN && !state->missing_block) {
          state->missing_block = {descriptor_, offset, size};
        }
        return IOStatus::IOError();
      } else if (errno != EINTR) {
        return IOStatus::IOError(
            std::string(GetMessage(MakeSystemError(errno, "cannot read " + path_))));
      }
    }
    *result = {buffer, read_size};
    return IOStatus::OK();
  }

 private:
  const std::shared_ptr<const io::FileDescriptor> descriptor_;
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

std::optional<MissingBlock> ReadWithoutWaiting(absl::FunctionRef<void()> read) {
  NonBlockingState state;
  TL_CHECK(non_blocking_state == nullptr, "a read without waiting has suspended its fiber");
  non_blocking_state = &state;
  read();
  non_blocking_state = nullptr;
  return std::move(state.missing_block);
}

bool IsReadingWithoutWaiting() { return non_blocking_state != nullptr; }

}  // namespace twinleaf::storage

#include "spill/spill_file.h"

#include <xxhash.h>

#include <utility>

#include "absl/functional/function_ref.h"
#include "base/errors.h"
#include "io/fiber.h"

namespace twinleaf::spill {
namespace {

constexpr size_t kWriteSize = size_t{256} << 10;

Status RunBlockingCall(io::WorkerPool& workers, IoMode mode, absl::FunctionRef<Status()> call) {
  if (mode == IoMode::kBlocking) return call();
  if (mode == IoMode::kNonBlocking) return MakeErrorFromText(errors::kCacheMiss, "");
  Status status;
  io::RunOnWorker(workers, [&] { status = call(); });
  return status;
}

uint64_t ComputeChecksum(std::string_view block) { return XXH3_64bits(block.data(), block.size()); }

}  // namespace

SpillFile::~SpillFile() {
  if (file_ != nullptr) workers_.Submit([file = std::move(file_)]() mutable { file = nullptr; });
}

StatusOr<BlockHandle> SpillFile::AppendBlock(std::string_view block, IoMode mode) {
  if (unwritten_blocks_.size() + block.size() > kWriteSize) TL_RETURN_IF_ERROR(Flush(mode));
  const BlockHandle handle{written_size_ + unwritten_blocks_.size(), block.size(),
                           ComputeChecksum(block)};
  if (block.size() > kWriteSize) {
    TL_RETURN_IF_ERROR(WriteAtEnd(block, mode));
  } else {
    unwritten_blocks_.append(block);
  }
  return handle;
}

Status SpillFile::Flush(IoMode mode) {
  return unwritten_blocks_.empty() ? OkStatus()
                                   : WriteAtEnd(std::exchange(unwritten_blocks_, {}), mode);
}

Status SpillFile::WriteAtEnd(std::string_view bytes, IoMode mode) {
  TL_RETURN_IF_ERROR(RunBlockingCall(workers_, mode, [&]() -> Status {
    if (file_ == nullptr) {
      TL_ASSIGN_OR_RETURN(file_, disk_.CreateTemporaryFile());
    }
    return file_->Write(written_size_, bytes);
  }));
  written_size_ += bytes.size();
  return OkStatus();
}

StatusOr<std::string> SpillFile::ReadBlock(const BlockHandle& handle, IoMode mode) const {
  std::string block(handle.size, '\0');
  if (!block.empty() && !file_->TryRead(handle.offset, block)) {
    TL_RETURN_IF_ERROR(RunBlockingCall(workers_, mode, [&] {
      const Status status = file_->Read(handle.offset, block);
      // errors::kCorruption would mean that a copy of a partition is damaged.
      return status.ok() ? status : MakeErrorFromText(errors::kIo, GetMessage(status));
    }));
  }
  if (ComputeChecksum(block) != handle.checksum) {
    return MakeError(errors::kIo, "a spill file has a wrong checksum at offset {}", handle.offset);
  }
  return block;
}

}  // namespace twinleaf::spill

#include "spill/chunk_buffer.h"

#include <utility>

namespace twinleaf::spill {
namespace {

// Without a limit, buffers with overlapping lifetimes would keep one file growing forever.
constexpr uint64_t kMaxFileSize = uint64_t{1} << 30;

}  // namespace

StatusOr<std::string_view> ChunkBuffer::ReadChunk(size_t index, std::string* storage) const {
  if (index == spilled_chunks_.size()) return std::string_view(last_chunk_);
  const auto& [file, handle] = spilled_chunks_[index];
  TL_RETURN_IF_ERROR(file->Flush(IoMode::kSuspending));
  TL_ASSIGN_OR_RETURN(*storage, file->ReadBlock(handle, IoMode::kSuspending));
  return std::string_view(*storage);
}

Status ChunkSpiller::SpillChunk(ChunkBuffer& buffer) {
  if (buffer.last_chunk_.empty()) return OkStatus();
  std::shared_ptr<SpillFile> file = file_.lock();
  if (file == nullptr) file_ = file = std::make_shared<SpillFile>(*environment_);
  const std::string chunk = std::exchange(buffer.last_chunk_, {});
  TL_ASSIGN_OR_RETURN(const BlockHandle handle, file->AppendBlock(chunk, IoMode::kSuspending));
  if (handle.offset >= kMaxFileSize) file_.reset();
  buffer.spilled_chunks_.push_back({std::move(file), handle});
  return OkStatus();
}

}  // namespace twinleaf::spill

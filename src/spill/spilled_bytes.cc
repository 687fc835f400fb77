#include "spill/spilled_bytes.h"

#include <algorithm>

namespace twinleaf::spill {

Status SpilledBytes::Append(std::string_view bytes, ChunkSpiller& spiller) {
  constexpr size_t kMaxChunkSize = size_t{1} << 20;
  while (!bytes.empty()) {
    const std::string_view chunk = bytes.substr(0, kMaxChunkSize);
    chunks_.last_chunk() = chunk;
    TL_RETURN_IF_ERROR(spiller.SpillChunk(chunks_));
    offsets_.push_back(size() + chunk.size());
    bytes.remove_prefix(chunk.size());
  }
  return OkStatus();
}

Status SpilledBytes::Reader::VisitRange(uint64_t offset, uint64_t size, PieceVisitor visit) {
  const std::vector<uint64_t>& offsets = bytes_->offsets_;
  while (size > 0 && offset < bytes_->size()) {
    const size_t index = std::ranges::upper_bound(offsets, offset) - offsets.begin() - 1;
    if (chunk_index_ != index) {
      TL_RETURN_IF_ERROR(bytes_->chunks_.ReadChunk(index, &chunk_).status());
      chunk_index_ = index;
    }
    const std::string_view chunk = chunk_;
    const std::string_view piece = chunk.substr(offset - offsets[index], size);
    TL_RETURN_IF_ERROR(visit(piece));
    offset += piece.size();
    size -= piece.size();
  }
  return OkStatus();
}

Status SpilledBytes::Reader::AppendRange(uint64_t offset, uint64_t size, std::string* output) {
  return VisitRange(offset, size, [output](std::string_view piece) {
    output->append(piece);
    return OkStatus();
  });
}

}  // namespace twinleaf::spill

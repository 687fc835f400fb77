#include "transaction/participant/spill/spilled_output.h"

#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

Status SpilledOutput::AddChunk(std::string_view chunk) {
  std::vector<Part> parts;
  for (size_t offset = 0; offset < chunk.size(); offset += kMaxUnsplitChunkSize) {
    TL_ASSIGN_OR_RETURN(
        const spill::BlockHandle handle,
        file_.AppendBlock(chunk.substr(offset, kMaxUnsplitChunkSize), spill::IoMode::kSuspending));
    parts.push_back({handle, offset + kMaxUnsplitChunkSize >= chunk.size()});
  }
  TL_RETURN_IF_ERROR(file_.Flush(spill::IoMode::kSuspending));
  parts_.insert(parts_.end(), parts.begin(), parts.end());
  return OkStatus();
}

StatusOr<std::string> SpilledOutput::ReadPart(uint64_t part_index) const {
  const Part part = parts_[part_index];
  TL_ASSIGN_OR_RETURN(std::string bytes, file_.ReadBlock(part.handle, spill::IoMode::kSuspending));
  bytes.push_back(static_cast<char>(part.ends_chunk));
  return bytes;
}

}  // namespace twinleaf::transaction

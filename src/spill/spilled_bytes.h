#ifndef TWINLEAF_SPILL_SPILLED_BYTES_H_
#define TWINLEAF_SPILL_SPILLED_BYTES_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "spill/chunk_buffer.h"

namespace twinleaf::spill {

// An append-only byte string in spill files. Its calls suspend the fiber.
class SpilledBytes {
 public:
  using PieceVisitor = absl::FunctionRef<Status(std::string_view)>;

  // Keeps the last chunk that it has read, which has at most 1 MiB.
  class Reader {
   public:
    // `bytes` must outlive this object.
    explicit Reader(const SpilledBytes* bytes) : bytes_(bytes) {}

    // Both ignore the part of the range that is beyond the end.
    Status VisitRange(uint64_t offset, uint64_t size, PieceVisitor visit);
    Status AppendRange(uint64_t offset, uint64_t size, std::string* output);

   private:
    const SpilledBytes* bytes_;
    std::optional<size_t> chunk_index_;
    std::string chunk_;
  };

  Status Append(std::string_view bytes, ChunkSpiller& spiller);
  uint64_t size() const { return offsets_.back(); }

 private:
  ChunkBuffer chunks_;
  std::vector<uint64_t> offsets_ = {0};  // Of each chunk, and of the end.
};

}  // namespace twinleaf::spill

#endif  // TWINLEAF_SPILL_SPILLED_BYTES_H_

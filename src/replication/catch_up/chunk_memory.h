#ifndef TWINLEAF_REPLICATION_CATCH_UP_CHUNK_MEMORY_H_
#define TWINLEAF_REPLICATION_CATCH_UP_CHUNK_MEMORY_H_

#include <cstddef>

#include "base/node_memory.h"

namespace twinleaf::replication {

// Charges a stream of chunks to the node's memory budget. The charge does not fall with each chunk,
// because a node returns its free pages to the system whenever much of the budget has been
// released, after which all its threads fault them in again. Not thread-safe.
class ChunkMemory {
 public:
  void AddChunk(size_t size) {
    size_ += size;
    if (size_ > reservation_.size()) reservation_.ForceResize(size_);
  }

  void RemoveChunk(size_t size) {
    size_ -= size;
    if (reservation_.size() > size_ + kMaxSurplusSize) ReleaseSurplus();
  }

  // Call it when the stream has ended.
  void ReleaseSurplus() { reservation_.ForceResize(size_); }

  // Returns the bytes of the present chunks.
  size_t size() const { return size_; }

 private:
  static constexpr size_t kMaxSurplusSize = size_t{8} << 20;

  size_t size_ = 0;
  MemoryReservation reservation_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_CHUNK_MEMORY_H_

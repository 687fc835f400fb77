#ifndef TWINLEAF_SPILL_CHUNK_BUFFER_H_
#define TWINLEAF_SPILL_CHUNK_BUFFER_H_

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "spill/spill_file.h"

namespace twinleaf::spill {

// An append-only sequence of byte strings. The last chunk is in memory, and a ChunkSpiller has
// moved the others to files. Calls that use files suspend the fiber.
class ChunkBuffer {
 public:
  ChunkBuffer() = default;
  explicit ChunkBuffer(std::string_view chunk) : last_chunk_(chunk) {}

  size_t GetChunkCount() const { return spilled_chunks_.size() + 1; }
  // The result is valid until this buffer or `*storage` changes.
  StatusOr<std::string_view> ReadChunk(size_t index, std::string* storage) const;

  std::string& last_chunk() { return last_chunk_; }
  const std::string& last_chunk() const { return last_chunk_; }

 private:
  friend class ChunkSpiller;

  struct SpilledChunk {
    std::shared_ptr<SpillFile> file;
    BlockHandle handle;
  };

  std::vector<SpilledChunk> spilled_chunks_;
  std::string last_chunk_;
};

// Lets many buffers share few files. A file is deleted with its last chunk.
class ChunkSpiller {
 public:
  // `environment` must outlive this object. `threshold` is the memory size in bytes above which an
  // owner of buffers should spill them.
  ChunkSpiller(const io::Environment* environment, size_t threshold)
      : environment_(environment), threshold_(threshold) {}

  // Moves the last chunk of `buffer` to a file, unless it is empty, and starts an empty one. After
  // an error, no buffer of this spiller may be read.
  Status SpillChunk(ChunkBuffer& buffer);

  size_t threshold() const { return threshold_; }

 private:
  const io::Environment* environment_;
  size_t threshold_;
  std::weak_ptr<SpillFile> file_;
};

}  // namespace twinleaf::spill

#endif  // TWINLEAF_SPILL_CHUNK_BUFFER_H_

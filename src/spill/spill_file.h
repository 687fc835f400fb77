#ifndef TWINLEAF_SPILL_SPILL_FILE_H_
#define TWINLEAF_SPILL_SPILL_FILE_H_

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/environment.h"

// Temporary storage for what exceeds the memory of a statement or a transaction. See
// docs/internals/spilling.md.
namespace twinleaf::spill {

// How a call waits for the disk.
enum class IoMode : uint8_t {
  kSuspending,   // It suspends the fiber while a worker waits.
  kBlocking,     // It blocks the thread.
  kNonBlocking,  // Only for reads, which fail with errors::kCacheMiss instead.
};

struct BlockHandle {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;
};

// An append-only temporary file of blocks. It has no name, so no crash can leave it behind, and no
// other process ever reads its format. One thread appends at a time, while any threads read.
class SpillFile {
 public:
  explicit SpillFile(const io::Environment& environment)
      : disk_(*environment.disk), workers_(*environment.workers) {}
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  // Leaves the release of the space to a worker.
  ~SpillFile();

  // The block is readable after Flush(). An error of either discards the blocks that are not.
  StatusOr<BlockHandle> AppendBlock(std::string_view block, IoMode mode);
  Status Flush(IoMode mode);

  // A failure is errors::kInternal, so that it is never taken for damage of stored data.
  StatusOr<std::string> ReadBlock(const BlockHandle& handle, IoMode mode) const;

 private:
  Status WriteAtEnd(std::string_view bytes, IoMode mode);

  io::Disk& disk_;
  io::WorkerPool& workers_;
  std::unique_ptr<io::TemporaryFile> file_;  // Created by the first write.
  uint64_t written_size_ = 0;
  std::string unwritten_blocks_;
};

}  // namespace twinleaf::spill

#endif  // TWINLEAF_SPILL_SPILL_FILE_H_

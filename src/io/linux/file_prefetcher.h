#ifndef TWINLEAF_IO_LINUX_FILE_PREFETCHER_H_
#define TWINLEAF_IO_LINUX_FILE_PREFETCHER_H_

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/task.h"
#include "io/event_loop.h"

namespace twinleaf::io {

// Brings parts of files into the operating system's cache through io_uring, without blocking a loop
// or waking another thread. Used on that loop.
class FilePrefetcher {
 public:
  // Returns null if io_uring is unavailable, or if `loop` is not an EpollLoop.
  static std::unique_ptr<FilePrefetcher> Create(EventLoop* loop);

  virtual ~FilePrefetcher() = default;

  // Runs `callback` once the read has finished or failed; `descriptor` stays open until then.
  // Returns false instead if the read is too large, or if too many are in flight.
  virtual bool Prefetch(int descriptor, uint64_t offset, size_t size, Task callback) = 0;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_FILE_PREFETCHER_H_

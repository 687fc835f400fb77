#ifndef TWINLEAF_IO_LINUX_ASYNC_FILE_READER_H_
#define TWINLEAF_IO_LINUX_ASYNC_FILE_READER_H_

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/task.h"
#include "io/event_loop.h"

namespace twinleaf::io {

// Reads files through io_uring, without blocking a loop. A submission waits while the queue of the
// disk is full, so a thread of the reader submits the reads of each iteration. Used on that loop.
class AsyncFileReader {
 public:
  // Receives the number of bytes that were read, which is 0 after an error.
  using Callback = absl::AnyInvocable<void(size_t)>;

  // Returns null if io_uring is unavailable, or if `loop` is not an EpollLoop.
  static std::unique_ptr<AsyncFileReader> Create(EventLoop* loop);

  virtual ~AsyncFileReader() = default;

  // `descriptor` and `buffer` stay valid until `callback` runs or is destroyed. Returns false, and
  // does nothing, if too many reads are in flight.
  virtual bool StartRead(int descriptor, uint64_t offset, std::span<char> buffer,
                         Callback callback) = 0;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_ASYNC_FILE_READER_H_

#ifndef TWINLEAF_IO_LINUX_DURABLE_WRITER_H_
#define TWINLEAF_IO_LINUX_DURABLE_WRITER_H_

#include <cstdint>
#include <memory>
#include <string_view>

#include "base/task.h"

namespace twinleaf::io {

class EpollLoop;

// Performs one loop's direct, synchronous writes without blocking it. Destruction waits for the
// writes in flight.
class DurableWriter {
 public:
  // The writer uses io_uring, which saves a thread wake-up for each write. Where that is
  // unavailable, as under Docker's default seccomp profile, it uses a thread of its own.
  static std::unique_ptr<DurableWriter> Create(EpollLoop* loop);

  virtual ~DurableWriter() = default;

  // `descriptor` was opened with O_DIRECT and O_DSYNC.
  virtual void Submit(int descriptor, uint64_t offset, std::string_view data,
                      StatusCallback callback) = 0;

  // Call it in each iteration of the loop. Makes no system call.
  virtual void RunCompletions() {}
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_DURABLE_WRITER_H_

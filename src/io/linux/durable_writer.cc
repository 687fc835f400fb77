#include "io/linux/durable_writer.h"

#include <liburing.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <thread>
#include <utility>

#include "base/check.h"
#include "io/disk.h"
#include "io/linux/epoll_loop.h"
#include "io/linux/thread_pool.h"

namespace twinleaf::io {
namespace {

constexpr unsigned kRingSize = 32;
constexpr auto kSubmitRetryDelay = std::chrono::milliseconds(1);

struct PendingWrite {
  PendingWrite(uint64_t offset, std::string_view data, StatusCallback finished)
      : buffer(std::aligned_alloc(kBlockSize, data.size()), std::free),
        size(data.size()),
        callback(std::move(finished)) {
    TL_CHECK(offset % kBlockSize == 0 && size % kBlockSize == 0, "offset {}, size {}", offset,
             size);
    std::memcpy(buffer.get(), data.data(), size);
  }

  // `result` is the written size or a negated error number.
  void Finish(ssize_t result) {
    callback(std::cmp_equal(result, size)
                 ? OkStatus()
                 : MakeSystemError(result < 0 ? -result : ENOSPC, "durable write"));
  }

  std::unique_ptr<void, decltype(&std::free)> buffer;
  size_t size;
  StatusCallback callback;
};

class IoUringWriter final : public DurableWriter {
 public:
  explicit IoUringWriter(const io_uring& ring) : ring_(ring) {
    // Kernel workers do not inherit the affinity of the process.
    if (cpu_set_t cores; sched_getaffinity(getpid(), sizeof(cores), &cores) == 0) {
      io_uring_register_iowq_aff(&ring_, sizeof(cores), &cores);
    }
  }

  ~IoUringWriter() override {
    while (in_flight_count_ > 0) {
      io_uring_cqe* completion = nullptr;
      if (io_uring_wait_cqe(&ring_, &completion) == 0) TakeWrite(completion);
    }
    io_uring_queue_exit(&ring_);
  }

  void Submit(int descriptor, uint64_t offset, std::string_view data,
              StatusCallback callback) override {
    auto* write = new PendingWrite(offset, data, std::move(callback));
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_write(entry, descriptor, write->buffer.get(), data.size(), offset);
    io_uring_sqe_set_data(entry, write);
    // A kernel worker starts the write. This thread could wait for the file system's journal, to
    // log the modification time, and for room in the queue of the disk.
    io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
    int result = io_uring_submit(&ring_);
    // The kernel lacks memory for the request, which stays in the submission queue.
    for (; result == -EAGAIN; result = io_uring_submit(&ring_)) {
      std::this_thread::sleep_for(kSubmitRetryDelay);
    }
    TL_CHECK(result == 1, "io_uring_submit returned {}", result);
    ++in_flight_count_;
  }

  void RunCompletions() override {
    io_uring_cqe* completion = nullptr;
    while (in_flight_count_ > 0 && io_uring_peek_cqe(&ring_, &completion) == 0) {
      const int result = completion->res;
      TakeWrite(completion)->Finish(result);
    }
  }

 private:
  std::unique_ptr<PendingWrite> TakeWrite(io_uring_cqe* completion) {
    std::unique_ptr<PendingWrite> write(
        static_cast<PendingWrite*>(io_uring_cqe_get_data(completion)));
    io_uring_cqe_seen(&ring_, completion);
    --in_flight_count_;
    return write;
  }

  io_uring ring_;
  size_t in_flight_count_ = 0;
};

// The shared workers can all be busy with cache misses, so they do not take these writes.
class ThreadWriter final : public DurableWriter {
 public:
  explicit ThreadWriter(EventLoop* loop) : loop_(loop) {}

  void Submit(int descriptor, uint64_t offset, std::string_view data,
              StatusCallback callback) override {
    thread_.Submit([loop = loop_, descriptor, offset,
                    write = PendingWrite(offset, data, std::move(callback))]() mutable {
      const ssize_t size = pwrite(descriptor, write.buffer.get(), write.size, offset);
      loop->Post([result = size < 0 ? -errno : size, write = std::move(write)]() mutable {
        write.Finish(result);
      });
    });
  }

 private:
  EventLoop* loop_;
  ThreadPool thread_{1, "log-writer"};
};

}  // namespace

std::unique_ptr<DurableWriter> DurableWriter::Create(EpollLoop* loop) {
  io_uring ring{};
  const int result = io_uring_queue_init(kRingSize, &ring, 0);
  const Status status = result == 0 ? loop->TryWatch(ring.ring_fd, nullptr)
                                    : MakeSystemError(-result, "io_uring is unavailable");
  if (status.ok()) return std::make_unique<IoUringWriter>(ring);
  if (result == 0) io_uring_queue_exit(&ring);
  spdlog::info("{}; a thread performs durable writes instead", GetMessage(status));
  return std::make_unique<ThreadWriter>(loop);
}

}  // namespace twinleaf::io

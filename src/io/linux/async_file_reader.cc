#include "io/linux/async_file_reader.h"

#include <absl/container/flat_hash_map.h>
#include <liburing.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"
#include "io/linux/epoll_loop.h"
#include "io/linux/thread_pool.h"

namespace twinleaf::io {
namespace {

constexpr unsigned kReadRingSize = 1024;
constexpr auto kReadSubmitRetryDelay = std::chrono::milliseconds(1);

class IoUringFileReader final : public AsyncFileReader, private EpollLoop::Watcher {
 public:
  IoUringFileReader(const io_uring& ring, EpollLoop* loop) : ring_(ring), loop_(*loop) {}

  Status WatchRing() { return loop_.TryWatch(ring_.ring_fd, this); }

  ~IoUringFileReader() override {
    loop_.Unwatch(ring_.ring_fd);
    // The kernel may write to the buffers until the reads have finished. A signal ends a wait
    // early.
    const auto submitted_count = static_cast<unsigned>(callbacks_.size() - new_reads_.size());
    while (io_uring_cq_ready(&ring_) < submitted_count) {
      const int result =
          io_uring_enter(ring_.ring_fd, 0, submitted_count, IORING_ENTER_GETEVENTS, nullptr);
      TL_CHECK(result >= 0 || result == -EINTR, "io_uring_enter returned {}", result);
    }
    submission_thread_.Stop();
    io_uring_queue_exit(&ring_);
  }

  bool StartRead(int descriptor, uint64_t offset, std::span<char> buffer,
                 Callback callback) override {
    if (callbacks_.size() == kReadRingSize) return false;
    if (new_reads_.empty()) {
      loop_.DeferFlush([this] {
        submission_thread_.Submit(
            [this, reads = std::exchange(new_reads_, {})] { SubmitReads(reads); });
      });
    }
    new_reads_.push_back({++last_read_id_, descriptor, offset, buffer});
    callbacks_.emplace(last_read_id_, std::move(callback));
    return true;
  }

 private:
  struct Read {
    uint64_t id;
    int descriptor;
    uint64_t offset;
    std::span<char> buffer;
  };

  // Runs on `submission_thread_`, which alone uses the submission queue.
  void SubmitReads(const std::vector<Read>& reads) {
    for (const Read& read : reads) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_read(entry, read.descriptor, read.buffer.data(), read.buffer.size(),
                         read.offset);
      entry->user_data = read.id;
    }
    for (;;) {
      const int result = io_uring_submit(&ring_);
      TL_CHECK(result >= 0 || result == -EAGAIN, "io_uring_submit returned {}", result);
      if (io_uring_sq_ready(&ring_) == 0) return;
      // The kernel lacked memory for the rest.
      std::this_thread::sleep_for(kReadSubmitRetryDelay);
    }
  }

  void HandleEvents(uint32_t /*events*/) override {
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) == 0) {
      auto callback = callbacks_.extract(completion->user_data);
      const size_t size = std::max(completion->res, 0);
      io_uring_cqe_seen(&ring_, completion);
      callback.mapped()(size);
    }
  }

  io_uring ring_;
  EpollLoop& loop_;
  uint64_t last_read_id_ = 0;
  absl::flat_hash_map<uint64_t, Callback> callbacks_;
  std::vector<Read> new_reads_;  // Of this iteration.
  ThreadPool submission_thread_{1, "disk-reads"};
};

}  // namespace

std::unique_ptr<AsyncFileReader> AsyncFileReader::Create(EventLoop* loop) {
  auto* epoll_loop = dynamic_cast<EpollLoop*>(loop);
  io_uring ring{};
  if (epoll_loop == nullptr || io_uring_queue_init(kReadRingSize, &ring, 0) != 0) return nullptr;
  auto reader = std::make_unique<IoUringFileReader>(ring, epoll_loop);
  if (!reader->WatchRing().ok()) return nullptr;
  return reader;
}

}  // namespace twinleaf::io

#ifndef TWINLEAF_IO_FIBER_BUFFERS_H_
#define TWINLEAF_IO_FIBER_BUFFERS_H_

#include <atomic>
#include <cstddef>
#include <memory>

// Tells a fiber that is about to wait how much memory its cursors keep meanwhile.
namespace twinleaf::io {

// The size of one cursor's buffers. It counts for the fiber on which it first becomes large. Any
// thread may destroy it.
class FiberBufferSize {
 public:
  FiberBufferSize() = default;
  FiberBufferSize(const FiberBufferSize&) = delete;
  FiberBufferSize& operator=(const FiberBufferSize&) = delete;
  ~FiberBufferSize() {
    if (total_ != nullptr) *total_ -= size_;
  }

  void GrowTo(size_t size);

 private:
  std::shared_ptr<std::atomic<size_t>> total_;
  size_t size_ = 0;
};

// Returns the sum of the sizes that count for the current fiber.
size_t SumFiberBufferSizes();

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_FIBER_BUFFERS_H_

#include "io/linux/cached_read.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

namespace twinleaf::io {
namespace {

// Returns false if a page of the range is known not to be in the cache.
bool MayBeCached(int descriptor, uint64_t offset, uint64_t size) {
  // The interface of cachestat(2) in Linux 6.5, which Debian 12's headers lack.
  constexpr int kCachestatNumber = 451;
  const uint64_t range[] = {offset, size};
  struct {
    uint64_t cached_count;
    uint64_t other_counts[4];
  } pages{};
  static const uint64_t page_size = sysconf(_SC_PAGESIZE);
  static std::atomic<bool> is_available = true;
  if (size == 0 || !is_available.load(std::memory_order_relaxed)) return true;
  if (syscall(kCachestatNumber, descriptor, range, &pages, /*flags=*/0) != 0) {
    is_available = false;
    return true;
  }
  return pages.cached_count > (offset + size - 1) / page_size - offset / page_size;
}

}  // namespace

void PrepareCachedReads(int descriptor) {
  // Scans and compactions read ahead into buffers of their own.
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  // Unlike the flag of open(), this leaves a file of another owner readable.
  fcntl(descriptor, F_SETFL, fcntl(descriptor, F_GETFL) | O_NOATIME);
}

ssize_t ReadCachedBytes(int descriptor, uint64_t offset, std::span<char> buffer) {
  // In recent kernels, RWF_NOWAIT starts the read of missing pages, and that waits while the queue
  // of the disk is full.
  if (!MayBeCached(descriptor, offset, buffer.size())) {
    errno = EAGAIN;
    return -1;
  }
  const iovec part{buffer.data(), buffer.size()};
  return preadv2(descriptor, &part, 1, static_cast<off_t>(offset), RWF_NOWAIT);
}

}  // namespace twinleaf::io

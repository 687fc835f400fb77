#ifndef TWINLEAF_IO_LINUX_CACHED_READ_H_
#define TWINLEAF_IO_LINUX_CACHED_READ_H_

#include <sys/types.h>

#include <cstdint>
#include <span>

// Reads from the operating system's cache that an event loop can make, however slow the disk is.
namespace twinleaf::io {

// Turns off read-ahead and access times, both of which can wait for the disk.
void PrepareCachedReads(int descriptor);

// Like pread(), but fails with EAGAIN if the bytes are not cached.
ssize_t ReadCachedBytes(int descriptor, uint64_t offset, std::span<char> buffer);

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_CACHED_READ_H_

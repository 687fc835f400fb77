#ifndef TWINLEAF_ARCHIVE_STATISTICS_H_
#define TWINLEAF_ARCHIVE_STATISTICS_H_

#include <atomic>
#include <cstdint>

namespace twinleaf::archive {

// Of one leaf thread's archiver. Any thread may read them.
struct Statistics {
  // The age of the oldest of the last close records that it has archived for its partitions.
  std::atomic<uint64_t> lag_microseconds = 0;
  std::atomic<uint64_t> written_byte_count = 0;
  std::atomic<uint64_t> failure_count = 0;
  // In the whole archive. Only the thread that maintains the archive counts them.
  std::atomic<uint64_t> gap_count = 0;
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_STATISTICS_H_

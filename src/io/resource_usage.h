#ifndef TWINLEAF_IO_RESOURCE_USAGE_H_
#define TWINLEAF_IO_RESOURCE_USAGE_H_

#include <cstdint>
#include <functional>

#include "base/time.h"

namespace twinleaf::io {

// What all threads of a process have used since its start.
struct ResourceUsage {
  Duration cpu_time{};
  uint64_t disk_bytes = 0;  // Read and written.
  // For how long the calling thread alone has been running or in a run queue. Zero if unknown.
  Duration thread_runnable_time{};
};

using ResourceUsageReader = std::function<ResourceUsage()>;

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_RESOURCE_USAGE_H_

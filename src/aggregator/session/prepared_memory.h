#ifndef TWINLEAF_AGGREGATOR_SESSION_PREPARED_MEMORY_H_
#define TWINLEAF_AGGREGATOR_SESSION_PREPARED_MEMORY_H_

#include <cstddef>

#include "base/node_memory.h"
#include "base/status.h"

namespace twinleaf::aggregator {

// Counts memory of prepared statements against the node's budget. Drivers prepare short reads too,
// so a connection with few statements is not refused while other clients use up the budget.
class PreparedMemory {
 public:
  PreparedMemory() = default;
  PreparedMemory(const PreparedMemory&) = delete;
  PreparedMemory& operator=(const PreparedMemory&) = delete;
  ~PreparedMemory() { Resize(0, 0).IgnoreError(); }

  // `connection_size` is the size of all statements of the requesting connection, with their shared
  // texts. Fails with errors::kOutOfMemory and changes nothing if an increase exceeds a limit.
  Status Resize(size_t size, size_t connection_size);

 private:
  MemoryReservation reservation_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_PREPARED_MEMORY_H_

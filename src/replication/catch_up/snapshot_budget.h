#ifndef TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_BUDGET_H_
#define TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_BUDGET_H_

#include <cstddef>
#include <list>
#include <memory>
#include <mutex>

#include "base/task.h"
#include "io/event_loop.h"
#include "replication/catch_up/chunk_memory.h"

namespace twinleaf::replication {

// Limits the memory of the outgoing snapshots of all shards of a leaf. The size of a chunk is known
// only after its read, and can be that of the largest row. So it limits the number of concurrent
// reads, and admits none while too many bytes are unacknowledged. Thread-safe.
class SnapshotBudget {
 public:
  // The share of one chunk, from the wait for its read until its destruction.
  class Reservation {
   public:
    // Posts `start_read` to `loop` once the read is admitted, in the order of construction.
    Reservation(std::shared_ptr<SnapshotBudget> budget, io::EventLoop* loop, Task start_read);
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // Ends the admitted read, and counts its `chunk_size` bytes instead.
    void FinishRead(size_t chunk_size);

   private:
    friend class SnapshotBudget;

    const std::shared_ptr<SnapshotBudget> budget_;
    io::EventLoop* const loop_;
    Task start_read_;
    bool is_reading_ = false;
    size_t chunk_size_ = 0;
  };

  // `memory_limit` is that of the leaf.
  explicit SnapshotBudget(size_t memory_limit);

 private:
  // Requires `mutex_`.
  void AdmitReads();

  const size_t max_read_count_;
  const size_t max_unacknowledged_size_;
  std::mutex mutex_;
  std::list<Reservation*> waiters_;
  size_t read_count_ = 0;
  ChunkMemory unacknowledged_memory_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_SNAPSHOT_BUDGET_H_

#ifndef TWINLEAF_AGGREGATOR_SESSION_TEMPORARY_STORAGE_H_
#define TWINLEAF_AGGREGATOR_SESSION_TEMPORARY_STORAGE_H_

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "base/weak_pointer.h"
#include "catalog/table.h"
#include "io/fiber.h"

namespace twinleaf::aggregator {

class SqlThread;

// Gives the temporary tables of one SQL thread their storage ids, and deletes their rows in the
// background. The catalog records only which process owns a block of ids, so that the master can
// delete the block's rows after that process. See journal/design/temporary-tables.md.
class TemporaryStorage {
 public:
  // One thread of each aggregator sets `reclaims_blocks`.
  TemporaryStorage(SqlThread* thread, bool reclaims_blocks);

  // Gives `table` an id and empty storage. A snapshot from `snapshot_time` or later sees no former
  // rows there. Only the thread's first call needs a master. Must be called on a fiber.
  Status AssignStorage(catalog::Table& table, MonotonicTime snapshot_time);
  // No transaction may still write to `ids`. Unless `is_reusable`, one of unknown outcome may.
  void ReleaseStorage(std::span<const catalog::StorageId> ids, bool is_reusable);
  // Call it when partitions may have lost the deletions so far.
  void PreventReuseOfReleasedIds();

 private:
  struct FreeId {
    catalog::StorageId id = 0;
    MonotonicTime deletion_time;
  };
  struct ReleasedId {
    catalog::StorageId id = 0;
    bool is_reusable = false;
  };

  StatusOr<catalog::StorageId> AllocateId(MonotonicTime snapshot_time);
  Status AcquireBlock();
  void DeleteReleasedRows();
  // Returns the first ids of the blocks whose processes have ended, if this node is the master.
  std::vector<catalog::StorageId> ListAbandonedBlocks() const;
  void ReclaimBlocks();

  SqlThread& thread_;
  // The unused ids of the current block.
  catalog::StorageId next_id_ = 0;
  catalog::StorageId end_id_ = 0;
  std::deque<FreeId> free_ids_;  // Oldest first.
  std::vector<ReleasedId> released_ids_;
  uint64_t next_table_version_ = 1;
  bool is_reclaiming_ = false;
  WeakPointerFactory<TemporaryStorage> weak_factory_{this};
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_TEMPORARY_STORAGE_H_

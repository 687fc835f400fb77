#ifndef TWINLEAF_STORAGE_LSM_LOAD_INGESTER_H_
#define TWINLEAF_STORAGE_LSM_LOAD_INGESTER_H_

#include <map>
#include <memory>
#include <utility>

#include "access/sorted_run.h"
#include "io/event_loop.h"
#include "io/linux/thread_pool.h"
#include "storage/lsm/lsm_tree.h"

namespace twinleaf::storage {

// Merges the runs of loads into tables and ingests those, on threads of its own. Its state is only
// a cache: a stage can be repeated from the runs. Used on the loop that writes the tree.
class LoadIngester {
 public:
  // `tree` must outlive this object, and be stopped before its destruction.
  LoadIngester(LsmTree* tree, io::EventLoop* loop);
  ~LoadIngester();

  // Brings the load to `stage` from the present runs, and then runs `callback` on the loop. An
  // ingestion waits until the caller has sealed the tree's present layer. Fails with
  // errors::kRetryable if the load is cancelled, or if `needs_marker` is set and the tree lacks the
  // marker of `stage`.
  void AdvanceLoad(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                   bool needs_marker, LoadCallback callback);

  bool IsIngested(PartitionId partition, access::LoadId load_id) const;

  // Forgets the loads of `partition` whose range starts in `range`, and deletes their files. An
  // ingestion that is committing just then takes effect before all later writes.
  void CancelLoads(PartitionId partition, const KeyRange& range);

 private:
  class Load;

  LsmTree& tree_;
  io::EventLoop* loop_;
  std::map<std::pair<PartitionId, access::LoadId>, std::shared_ptr<Load>> loads_;
  io::ThreadPool build_threads_;
  // Statements wait for an ingestion, so it does not queue behind the builds of other loads.
  io::ThreadPool ingestion_threads_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_LOAD_INGESTER_H_

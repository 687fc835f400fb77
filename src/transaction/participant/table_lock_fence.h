#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_TABLE_LOCK_FENCE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_TABLE_LOCK_FENCE_H_

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "locking/expiry_arbiter.h"
#include "locking/lock_registry.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

// Replaces the entries before `min_time` by one for each coordinator, which counts for every lock.
void MergeOldWriteTimes(MonotonicTime min_time, TableWriteTimes& times);

// A leaf shard's part in table locks (docs/internals/table-locks.md). SQL threads enforce the
// locks. This class refuses the programs of those that the holder cannot reach, and the late writes
// of a holder whose lock may have expired. It handles rpc::Service::kTableLock.
class TableLockFence {
 public:
  explicit TableLockFence(ShardState* shard);

  // Returns whether `peer` may start `program`. Otherwise it answers the request, whose first
  // target is `partition`.
  bool AdmitProgram(Peer& peer, uint64_t request_id, PartitionId partition,
                    const CachedProgram& program) {
    return holders_.empty() || CheckLocks(peer, request_id, partition, program);
  }

  // Call the first when `partition` has committed up to `lsn`, and the second before `peer` is
  // destroyed.
  void NoteCommit(Partition& partition, Lsn lsn);
  void HandlePeerLost(const Peer& peer);

 private:
  // What the shard keeps of a lock beside its entry in the registry.
  struct Holder {
    rpc::Endpoint endpoint;
    BootId boot_id = 0;
    locking::ResourceSet resources;
    // From this time on, other aggregators may have forgotten the lock.
    MonotonicTime write_deadline = MonotonicTime::min();
    // The end of each log at the time when the last fenced transaction had ended.
    std::optional<std::vector<std::pair<std::weak_ptr<Partition>, Lsn>>> log_tails;
  };

  MonotonicTime GetTime() const { return shard_->environment.clock->GetMonotonicTime(); }
  bool CheckLocks(Peer& peer, uint64_t request_id, PartitionId partition,
                  const CachedProgram& program);
  void HandleMessage(const rpc::Message& message);
  std::optional<locking::LockReply> HandleRequest(const rpc::Message& message, locking::LockId id,
                                                  const locking::LockRequest& request);
  // Returns whether the fenced coordinators can no longer change what the holder of `lock` reads.
  bool IsDrained(const locking::LockRegistry::Entry& lock, Holder& holder) const;
  // Returns the last time at which the coordinator may have changed a table of `locked`, if any.
  std::optional<MonotonicTime> FindConflictTime(uint64_t coordinator_id,
                                                const locking::ResourceSet& locked) const;
  locking::WriteReport MakeWriteReport(const locking::ResourceSet& locked) const;
  void RemoveExpiredLocks();

  ShardState* shard_;
  const MonotonicTime start_time_ = GetTime();
  locking::LockRegistry registry_;
  locking::ExpiryArbiter arbiter_{shard_->environment, shard_->transport, shard_->control,
                                  &registry_, [this](locking::LockId id) { registry_.Remove(id); }};
  // The holder of a write lock stays after the expiry, until it confirms that it sends no more.
  std::map<locking::LockId, Holder> holders_;
  // Peer::last_write_time of the destroyed peers, by coordinator id.
  std::map<uint64_t, MonotonicTime> former_write_times_;
  MonotonicTime next_merge_time_;  // Of MergeOldWriteTimes().
  io::Timer expiry_timer_{shard_->environment.loop};
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_TABLE_LOCK_FENCE_H_

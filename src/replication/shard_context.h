#ifndef TWINLEAF_REPLICATION_SHARD_CONTEXT_H_
#define TWINLEAF_REPLICATION_SHARD_CONTEXT_H_

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/blocking_tasks.h"
#include "io/environment.h"
#include "replication/catch_up/catch_up_monitor.h"
#include "replication/catch_up/snapshot_budget.h"
#include "replication/catch_up/snapshot_pacer.h"
#include "replication/migrations/upgrade_verification.h"
#include "replication/options.h"
#include "replication/pair/peer.h"
#include "replication/partition_log.h"
#include "replication/replicated_log.h"
#include "replication/request_rate.h"
#include "replication/restart/aggregator_poller.h"
#include "replication/witness/witness_client.h"
#include "storage/log/log_writer.h"
#include "topology/control_client.h"

namespace twinleaf::replication {

using Urgency = storage::LogWriter::Urgency;

// What the copies of one leaf shard share. All of it outlives them.
struct ShardContext {
  MonotonicTime GetTime() const { return environment.clock->GetMonotonicTime(); }

  const topology::Partition& GetPartition(PartitionId id) const {
    return control->GetMap()->GetPartition(id);
  }

  bool IsNodeDown(NodeId id) const;

  // Returns whether the disk remembers a later epoch than the map has. A restart can bring back an
  // old map, and acting on it could revive a replaced primary.
  bool IsMapOlderThan(const PartitionLog& log) const;

  // Returns whether the map names this boot, and so holds every change from before it.
  bool IsBootRegistered() const { return control->GetMap()->HasBoot(local.node_id, boot_id); }

  // Returns whether the map is known to have every epoch of the partition that began before this
  // boot. Until then the copy takes part in nothing: an old disk agrees with its old map, and so
  // may a partner that was dropped since.
  bool IsEpochCurrent(const PartitionLog& log) const;

  // Empties `log`. `callback` runs once a restart would remember only the epoch, and may then
  // delete the rows.
  void DiscardLog(PartitionLog& log, Task callback) const;

  // Removes the partition `id` from the row store.
  Status DropRows(PartitionId id) const {
    Status status = store->DropPartition(id);
    if (observer != nullptr) observer->HandleCopyDropped(id);
    return status;
  }

  // Returns whether damage of the log may have removed records that the map counts on.
  bool HasLostRecords(PartitionId id) const;

  // Returns whether a leaf other than this one has an in-sync copy.
  bool HasOtherInSyncCopy(const topology::Partition& partition) const;

  // Returns whether `status`, of a write to the row store, is OK. Terminates the node if it is not.
  bool RequireSuccess(const Status& status) const {
    if (!status.ok()) Terminate(status);
    return status.ok();
  }
  void Terminate(const Status& reason) const;
  // Returns whether `error` is damage of the row store, and other leaves can replace all its
  // copies.
  bool CanRebuildStore(const Status& error) const;

  // Returns the format in which this shard sends and accepts stored segments, or 0 if it does not.
  uint32_t GetSegmentFormat() const;

  // Follows the start of a primary that began at `start_time`, and sets `next_start_time`.
  void RecordStart(MonotonicTime start_time);

  io::Environment environment;
  Options options;
  rpc::Endpoint local;
  BootId boot_id = 0;
  MonotonicTime boot_time;
  const rpc::Transport* transport = nullptr;
  topology::ControlClient* control = nullptr;
  storage::RowStore* store = nullptr;
  storage::LogWriter* log_writer = nullptr;
  io::BlockingTasks* blocking_tasks = nullptr;
  PeerTable* peers = nullptr;
  AggregatorPoller* aggregators = nullptr;
  WitnessClient* witnesses = nullptr;
  PrimaryObserver* observer = nullptr;
  // Holds the files of diverged copies.
  std::string archive_directory;
  // The result of ControlClient::QueryEpochs(), once there is one.
  std::vector<Epoch> epochs_at_boot;
  DiskContents disk_at_boot;

  // Makes the shard advance all copies in a later task, and submit their requests to the master.
  Task schedule_advance;
  // Some HasLease() has returned false, and the observer has not heard of its restoration.
  bool is_lease_awaited = false;
  size_t max_cached_size_per_copy = 0;
  int outgoing_snapshot_count = 0;
  std::shared_ptr<SnapshotBudget> snapshot_budget =
      options.snapshot_budget != nullptr
          ? options.snapshot_budget
          : std::make_shared<SnapshotBudget>(options.leaf_memory_size);
  SnapshotPacer snapshot_pacer;
  // The partitions whose WitnessReplay may read more of a large commit, and when each last did.
  std::map<PartitionId, MonotonicTime> large_replay_times;
  CatchUpMonitor catch_up_monitor;
  // A start reads back the partition's large commits. Many in a row would look like a stalled loop.
  MonotonicTime next_start_time = MonotonicTime::min();
  Duration start_duration{};  // Since the last pause.
};

// The state of a copy that outlasts its roles as primary and replica.
struct CopyState {
  CopyState(PartitionId id, storage::RowStore* store, LogPosition applied)
      : log(id, store, applied) {}

  PartitionLog log;
  // When the leases end that this boot has granted in closed sessions, by holder.
  std::map<NodeId, MonotonicTime> grant_expiries;
  // A read of the rows has found a damaged block.
  bool is_corrupt = false;
  // The last snapshot consisted of segments, which were damaged or did not fit on the disk. Rows
  // take less space if the segments have many overwritten or deleted ones.
  bool prefers_row_snapshot = false;
  RequestRate request_rate;  // Of PrimaryObserver::GetRequestCount().
};

inline rpc::Endpoint GetEndpoint(const topology::Copy& copy) {
  return {copy.node_id(), static_cast<ShardIndex>(copy.shard())};
}

topology::RestartPoint MakeRestartPoint(Epoch new_epoch, LogPosition last);

// Adds a request for the present epoch of the partition `id` to `request`.
topology::PartitionChange* AddChange(const ShardContext& context, PartitionId id,
                                     topology::PartitionChange::Kind kind, NodeId node_id,
                                     topology::PartitionChanges* request);

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_SHARD_CONTEXT_H_

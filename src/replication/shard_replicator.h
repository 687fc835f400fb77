#ifndef TWINLEAF_REPLICATION_SHARD_REPLICATOR_H_
#define TWINLEAF_REPLICATION_SHARD_REPLICATOR_H_

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "replication/catch_up/log_catch_up.h"
#include "replication/checksum_service.h"
#include "replication/pair/primary.h"
#include "replication/pair/replica.h"
#include "replication/restart/archive_replay.h"
#include "replication/restart/candidate.h"
#include "replication/shard_context.h"
#include "topology/partition_filter.h"

namespace twinleaf::replication {

// The copies of one leaf shard. It gives each the role that the map names, routes events to those
// roles, submits their requests to the master, and checkpoints the row store.
class ShardReplicator final : public ReplicatedLog {
 public:
  ShardReplicator(const io::Environment& environment, rpc::Transport* transport,
                  topology::ControlClient* control, storage::RowStore* store,
                  const Options& options);

  // Recovers the log in `directory` and registers the handlers. Blocks.
  Status Open(const std::string& directory);

  void SetObserver(PrimaryObserver* observer) override { context_.observer = observer; }
  void SetArchive(LogArchive* archive) override { archive_ = archive; }
  Lsn Append(PartitionId partition, std::string_view batch) override;
  Lsn AppendLazily(PartitionId partition, std::string_view batch) override;
  bool HasLease(PartitionId partition) override;
  LogPosition GetCommittedPosition(PartitionId partition) const override;
  void RunWhenWitnessed(PartitionId partition, Task task) override;
  void HoldHistory(WallTime start_time) override { log_writer_->HoldSegments(start_time); }
  std::shared_ptr<storage::CommittedLogReader> CreateHistoryReader(
      std::span<const PartitionId> partitions, WallTime start_time) override;
  bool ExtendReader(storage::CommittedLogReader& reader,
                    std::span<const PartitionId> partitions) override;
  std::shared_ptr<storage::CommittedLogReader> CreateReader(std::span<const PartitionId> partitions,
                                                            WallTime start_time) override;
  bool IsCatchUpTooSlow() const override { return context_.catch_up_monitor.IsTooSlow(); }
  bool IsReplicaWriteStalled() const override { return peers_.IsAnyWriteStalled(); }
  void ReportCorruption(PartitionId partition) override;

 private:
  // Has at most one role.
  struct LocalCopy {
    LocalCopy(PartitionId id, storage::RowStore* store, LogPosition applied)
        : state(id, store, applied) {}

    bool IsReplayingArchive() const { return archive_replay && !archive_replay->has_ended(); }

    CopyState state;
    std::optional<ArchiveReplay> archive_replay;  // The last one.
    std::optional<Primary> primary;
    std::optional<Replica> replica;
    std::optional<Candidate> candidate;  // Only beside `replica`.
    bool is_being_deleted = false;
    MonotonicTime next_save_time = MonotonicTime::min();  // After a failure of ArchiveCopy().
    // The last one that was forwarded to the replicas.
    std::optional<topology::ChecksumRequest> checksum_request;
  };

  struct Checkpoint {
    storage::FrameNumber first_frame = 0;  // Recovery will not need the frames before it.
    storage::FrameNumber tail_frame = 0;   // Holds the rewritten tails.
    bool is_store_durable = false;
    bool is_truncating = false;
  };

  LocalCopy* FindCopy(PartitionId id) const;
  LocalCopy& GetOrCreateCopy(PartitionId id, LogPosition applied = {});
  Primary& GetStartedPrimary(PartitionId id);
  // Returns the map's entry for this shard's copy of `id`, or null.
  const topology::Copy* FindAssignedCopy(PartitionId id) const;

  void HandleMapChanged();
  void HandleMessage(const rpc::Message& message);
  void HandlePartitionMessage(Peer& peer, const PartitionMessage& section);
  void HandleChecksumRequest(const rpc::Message& message);
  void HandleForwardedChecksumRequest(const PartitionMessage& section);
  void HandleLinkFailure(rpc::Endpoint endpoint);
  void HandleLogWriteStarted();
  void HandleWitnessEvent(PartitionId id, WitnessClient::Event event);
  void HandleLogSynced();
  void HandleTick();

  void ScheduleAdvance();
  void Advance();
  void AssignRole(LocalCopy& copy);
  void AdvanceCopy(LocalCopy& copy, topology::PartitionChanges* request);
  void AdvanceCandidate(LocalCopy& copy, topology::PartitionChanges* request);
  void DeleteIfRemoved(LocalCopy& copy, topology::PartitionChanges* request);
  void DeleteCopy(LocalCopy& copy);
  void SubmitChanges(topology::PartitionChanges request);
  void ForgetRepairedLoss();
  void EnableReflectedLsns();

  bool IsCheckpointDue() const;
  void StartCheckpoint();
  void FinishCheckpoint();
  uint64_t GetCatchUpLogSize() const;
  void ApplyRetentionPolicy();
  std::vector<ReplicaStream*> ListReadingStreams() const;
  void FillStatus(topology::NodeStatus& status) const;

  rpc::Transport* transport_;
  LogArchive* archive_ = nullptr;
  ShardContext context_;
  std::unique_ptr<storage::LogWriter> log_writer_;
  io::BlockingTasks blocking_tasks_;
  PeerTable peers_;
  AggregatorPoller aggregators_;
  WitnessClient witnesses_;
  LogCatchUp log_catch_up_;
  ChecksumService checksums_;
  std::map<PartitionId, LocalCopy> copies_;
  absl::flat_hash_map<PartitionId, LocalCopy*> copy_index_;  // For look-ups only.
  topology::PartitionFilter assigned_partitions_;

  io::Timer tick_timer_;
  storage::FrameNumber last_frame_at_tick_ = 0;
  storage::FrameNumber durable_frame_at_tick_ = 0;
  topology::ShardProgress progress_;
  MonotonicTime sync_start_time_;
  bool is_advance_scheduled_ = false;
  bool is_submitting_ = false;
  // A request that the master has ignored or missed is repeated only at the next tick.
  std::string last_request_;
  std::optional<Checkpoint> checkpoint_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_SHARD_REPLICATOR_H_

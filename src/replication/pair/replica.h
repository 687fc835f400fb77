#ifndef TWINLEAF_REPLICATION_PAIR_REPLICA_H_
#define TWINLEAF_REPLICATION_PAIR_REPLICA_H_

#include <memory>
#include <optional>

#include "replication/catch_up/snapshot_receiver.h"
#include "replication/restart/witness_replay.h"
#include "replication/shard_context.h"

namespace twinleaf::replication {

// The role of a copy that follows one primary, whether or not it is in sync. It stores and
// acknowledges that primary's records, and its open session grants the lease.
class Replica {
 public:
  // Follows the primary that the map names now.
  Replica(ShardContext* context, CopyState* copy);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  Epoch primary_epoch() const { return primary_epoch_; }
  bool is_stopped() const { return is_stopped_; }
  bool IsReplayingWitnessLog() const { return witness_replay_.has_value(); }

  // Refuses the primary from now on. Returns whether this object may be destroyed; if not, the
  // shard is advanced when it may.
  bool Stop();

  void HandlePartitionMessage(const Peer& sender, const PartitionMessage& section);
  void HandleLinkFailure(rpc::Endpoint endpoint);

  // Acknowledges and applies the records that have become durable.
  void AdvanceCommit();

  // Returns whether a Candidate may write the log. Ends the session of a primary that is
  // unresponsive or that this copy is nominated to replace.
  bool ReleaseLog();

  // Acts on the present map and time.
  void Advance();

  void FillStatus(topology::CopyStatus* status) const;

 private:
  const topology::Copy& GetOwnCopy() const;
  bool IsUnverified() const;
  bool IsNominated() const;
  bool CanOpenSession();
  bool CanReplayWitnessLog() const;
  void AdvanceWitnessReplay();
  void HandleProbe(const PartitionMessage& section);
  void SendProbeReply(const wire::Probe& probe);
  // Adds the first of the records that a restarted primary lacks.
  void AddTail(const wire::Probe& probe, wire::ProbeReply* reply) const;
  bool HandleRecord(const PartitionMessage& section);
  bool HandleSnapshotMessage(const PartitionMessage& section);
  void HandleSnapshotEnded(bool is_installed);
  uint64_t GetReceivedSize() const;
  void CloseSession();

  ShardContext* context_;
  CopyState* copy_;
  PartitionLog& log_;
  const Epoch primary_epoch_;
  const std::shared_ptr<Peer> peer_;
  bool is_stopped_ = false;
  bool needs_probe_ = true;  // A probe may have been ignored, so ask for one.

  SessionId session_ = 0;  // Zero if none is open.
  // The log equals the primary's up to here. Records beyond it may be left from another primary.
  Lsn matched_lsn_ = 0;
  Lsn primary_committed_lsn_ = 0;
  Lsn acknowledged_lsn_ = 0;
  Lsn awaited_lsn_ = 0;  // The records after it are lazy.
  bool has_requested_snapshot_ = false;
  bool has_reported_ingestion_ = false;
  uint64_t received_size_ = 0;  // Without the segments of `snapshot_receiver_`.
  uint64_t total_size_ = 0;  // What the catch-up is expected to take, or zero if that is unknown.
  std::unique_ptr<SnapshotReceiver> snapshot_receiver_;
  // Shortens the backlog that a primary with damaged rows must send. No session is open meanwhile.
  std::optional<WitnessReplay> witness_replay_;
  bool has_replayed_witness_log_ = false;  // Since the last session.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_PAIR_REPLICA_H_

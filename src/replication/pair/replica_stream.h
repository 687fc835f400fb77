#ifndef TWINLEAF_REPLICATION_PAIR_REPLICA_STREAM_H_
#define TWINLEAF_REPLICATION_PAIR_REPLICA_STREAM_H_

#include <memory>
#include <optional>

#include "replication/catch_up/snapshot_sender.h"
#include "replication/shard_context.h"

namespace twinleaf::replication {

// A primary's end of the sessions with one other copy. It finds where the two logs agree and sends
// the rest: from memory, from the write-ahead log, or as a snapshot.
//
// A stream is required if commits and leases wait for it. A required stream gets every record at
// once. Any other gets bursts of limited size, and acknowledges each before the next.
class ReplicaStream {
 public:
  ReplicaStream(ShardContext* context, CopyState* copy, rpc::Endpoint endpoint);
  ReplicaStream(const ReplicaStream&) = delete;
  ReplicaStream& operator=(const ReplicaStream&) = delete;

  const Peer& peer() const { return *peer_; }
  NodeId node_id() const { return peer_->endpoint().node_id; }
  PartitionId partition() const { return log_.id(); }

  bool is_required() const { return is_required_; }
  void SetRequired(bool is_required) { is_required_ = is_required; }

  // The primary will ask for the copy's admission after one of its next acknowledgements.
  bool is_admission_due() const { return is_admission_due_; }
  void SetAdmissionDue(bool is_due) { is_admission_due_ = is_due; }

  // Call it with each request to drop the in-sync `copy`, which is that of this stream.
  void RecordDrop(const topology::Copy& copy);
  // Returns whether the copy has to stay out of the in-sync set, because it has failed repeatedly.
  bool IsAdmissionDelayed() const;

  // The copy has the primary's records up to here durably.
  Lsn acknowledged_lsn() const { return acknowledged_lsn_; }
  MonotonicTime GetLeaseExpiry() const;

  // Returns the first record that the stream will need from memory, or PartitionLog::kNoLsn.
  Lsn GetNeededLsn() const { return HasSession() ? next_lsn_ : PartitionLog::kNoLsn; }

  bool IsStreaming() const { return state_ == State::kStreaming; }
  // Returns whether the copy is receiving a snapshot or old records.
  bool IsCatchingUp() const { return HasSession() && !is_required_ && !peer_->IsUnresponsive(); }
  // Returns whether the copy is so close that requiring it delays commits only briefly.
  bool IsNearlyCaughtUp() const { return IsStreaming() && is_nearly_caught_up_; }
  // Whether the copy must merge a load before it applies later records, and could serve.
  bool is_ingesting() const { return is_ingesting_; }
  // Returns whether commits would wait long for the copy, or have already.
  bool IsObstructing() const;

  // Opens a session unless one is open. With `unverified_end` the copy also returns its tail, if
  // that ends later.
  void Probe(Epoch primary_epoch, std::optional<LogPosition> unverified_end);
  void CloseSession();
  // Discards the reply that HandlePartitionMessage() has returned, and probes at the next tick.
  void DeferComparison();

  // Handles a section from the copy. Returns the reply to a probe, which the caller passes to
  // StartStreaming() unless it only compares logs.
  std::optional<wire::ProbeReply> HandlePartitionMessage(const PartitionMessage& section);
  // Returns false, and leaves the copy as it is, if it has records that must not be overwritten.
  [[nodiscard]] bool StartStreaming(const wire::ProbeReply& reply);

  // Queues the record that was just appended, if the stream is required and has all before it. It
  // is sent when the local write starts, so both copies sync the same batch at the same time.
  void QueueNewRecord(const storage::LogRecord& record, Urgency urgency);

  // Sends what the copy lacks, as far as flow control allows and it is not only on disk.
  void SendBacklog();

  // Makes the copy, which has acknowledged all committed records, answer the encoded `request`.
  void RequestChecksum(std::string_view request);

  void HandleTick();

  // Returns where the next record is to be searched, if it is only in the write-ahead log.
  std::optional<storage::LogOffset> GetReadOffset() const { return read_offset_; }
  // The bytes that were sent since the copy last had acknowledged everything.
  size_t burst_size() const { return burst_size_; }
  bool IsStalled() const;
  // Takes any record of the partition from the chunk that covers GetReadOffset().
  void HandleStoredRecord(const storage::LogRecord& record);
  // Ends that chunk. Without `next_offset` the read has failed, and a snapshot is needed.
  void FinishChunk(std::optional<storage::LogOffset> next_offset);

 private:
  enum class State {
    kClosed,
    kProbing,
    kComparing,
    kAwaitingSnapshot,
    kSendingSnapshot,
    kStreaming
  };

  bool HasSession() const { return state_ > State::kProbing; }
  bool HasUnacknowledgedRecords() const { return acknowledged_lsn_ + 1 < next_lsn_; }
  // Advances the stream past `record`.
  PartitionMessage TakeRecord(const storage::LogRecord& record);
  void SendCommit();
  void LocateStoredRecords();
  bool IsSnapshotFaster();
  void RequireSnapshot();
  bool CanSendSegments() const;
  void StartSnapshot();
  void DelayNextSnapshot();
  uint64_t EstimateRemainingSize() const;

  ShardContext* context_;
  CopyState* copy_;
  const PartitionLog& log_;
  const std::shared_ptr<Peer> peer_;
  bool is_required_ = false;
  bool is_admission_due_ = false;

  State state_ = State::kClosed;
  SessionId session_ = 0;
  bool may_probe_ = true;  // Limits probes to one per tick, unless the copy asks for one.
  MonotonicTime closed_session_lease_expiry_ = MonotonicTime::min();

  Lsn next_lsn_ = 1;
  Lsn acknowledged_lsn_ = 0;
  Lsn sent_committed_lsn_ = 0;
  int stalled_tick_count_ = 0;  // Ticks for which the copy has owed an answer.
  size_t burst_size_ = 0;
  int catch_up_count_ = 0;  // How often a backlog was sent to the end of the log.
  bool is_nearly_caught_up_ = false;
  bool is_ingesting_ = false;
  // What this session has sent from the write-ahead log.
  uint64_t stored_record_count_ = 0;
  uint64_t stored_record_size_ = 0;
  bool has_sent_snapshot_ = false;  // In this session.
  // After a failed snapshot, the next one waits twice as long as after the previous failure.
  Duration snapshot_retry_delay_{};
  MonotonicTime next_snapshot_time_ = MonotonicTime::min();
  bool needs_archive_ = false;  // The copy must save its records before a snapshot replaces them.
  // In the row store. Estimated once per session, because that can read an index block.
  std::optional<uint64_t> partition_size_;
  std::optional<storage::LogOffset> read_offset_;
  uint32_t accepted_segment_format_ = 0;
  std::unique_ptr<SegmentUploader::Upload> queued_upload_;  // Only in kAwaitingSnapshot.
  std::unique_ptr<SnapshotSender> snapshot_sender_;
};

// Returns the positions of `reply.epoch_ends()`.
std::vector<LogPosition> DecodeEpochEnds(const wire::ProbeReply& reply);

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_PAIR_REPLICA_STREAM_H_

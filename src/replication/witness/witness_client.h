#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_CLIENT_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_CLIENT_H_

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "io/environment.h"
#include "replication/partition_log.h"
#include "replication/witness/witness_protocol.h"
#include "replication/witness/witness_reader.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::replication {

// One leaf shard's links to witnesses. The updates of a loop iteration go to each witness in one
// message, and a few messages and megabytes can be in flight.
class WitnessClient {
 public:
  enum class Event {
    kAnswer,
    kFirstAnswer,  // FindAnswer() returned null for that witness before.
    kWritable,     // The witness takes records that SendUpdate() had to hold back.
  };
  using EventHandler = absl::AnyInvocable<void(PartitionId, Event)>;

  enum class Delivery {
    kImmediate,  // At the end of the loop iteration.
    kDelayed,    // Within a few milliseconds, merged with later updates.
  };

  struct Lease {
    MonotonicTime request_time = MonotonicTime::min();  // Its start.
    bool is_epoch_current = false;                      // As in WitnessAnswer.
  };

  // Handles the service kWitness of `transport`.
  WitnessClient(const io::Environment& environment, rpc::Transport* transport,
                topology::ControlClient* control, EventHandler handler);
  WitnessClient(const WitnessClient&) = delete;
  WitnessClient& operator=(const WitnessClient&) = delete;

  WitnessReader& reader() { return reader_; }

  // Sends `update`, which has no records, to `witness_id`, unless that has been done. If `log` is
  // not null, its new records are added; a witness that lags behind misses committed ones. Repeat
  // the call each tick: requests can be lost, leases expire, and a witness can return with a stale
  // disk.
  void SendUpdate(NodeId witness_id, const WitnessUpdate& update, const PartitionLog* log,
                  Delivery delivery = Delivery::kImmediate);

  // Asks the witness or voter `node_id` only for a lease, at most once per tick. Unlike the answer
  // to an update, that does not wait for the node's disk.
  void RequestLease(NodeId node_id, PartitionId partition, Epoch epoch);

  // Returns whether `witness_id` has failed recently.
  bool IsSuspected(NodeId witness_id) const { return suspicion_end_ticks_.contains(witness_id); }
  // Returns whether it is suspected or owes several answers.
  bool IsLagging(NodeId witness_id) const;

  // Returns the latest answer on the present link, with the link's highest `record_end`, or null.
  // The pointer is valid until the next call of a function that is not const.
  const WitnessAnswer* FindAnswer(NodeId witness_id, PartitionId partition) const;
  // Returns the latest lease that `node_id` has granted on any link, or null. Equally short-lived.
  const Lease* FindLease(NodeId node_id, PartitionId partition) const;

  // Discards the requests and answers of `partition`.
  void ForgetPartition(PartitionId partition);

  // Returns the nodes that should be the witnesses of this shard's partitions, sorted. Nodes that
  // have failed to answer are left out for a while or, if too few remain, until they answer again.
  const std::vector<NodeId>& GetPreferredWitnesses();

  // Returns whether partitions with a replica should send their positions in this tick.
  bool IsRefreshTick() const;

  void HandleTick();

 private:
  struct Progress {
    WitnessUpdate requested;  // Its range is that of `queued_batches`.
    std::string queued_batches;
    Lsn next_lsn = 0;  // Zero stands for the first uncommitted record.
    bool is_requested = false;
    bool is_queued = false;
    bool is_congested = false;
    bool is_lease_requested = false;  // In this tick.
    std::optional<WitnessAnswer> answer;
  };
  struct Link {
    absl::flat_hash_map<PartitionId, Progress> partitions;
    std::vector<PartitionId> queued_partitions;
    std::vector<PartitionId> congested_partitions;
    size_t queued_size = 0;
    size_t unanswered_size = 0;
    bool is_flush_due = false;
    int unanswered_count = 0;
    int silent_tick_count = 0;
    std::string queued_lease_requests;
    std::optional<int64_t> lease_request_tick;  // Of the first request since the last reply.
    bool is_failed = false;                     // Limits attempts to connect to one per tick.
  };

  static void QueuePartition(Link& link, Progress& progress);
  static void RewindRecords(Link& link, Progress& progress, const PartitionLog& log);
  void QueueRecords(NodeId witness_id, Link& link, Progress& progress, const PartitionLog& log);
  void ScheduleFlush(Link& link);
  void SendQueuedUpdates(NodeId witness_id, Link& link);
  void SendLeaseRequests(NodeId node_id);
  void WriteRequestHeader(WitnessMessageKind kind, ByteWriter& writer) const;
  void HandleMessage(const rpc::Message& message);
  void HandleUpdateReply(NodeId witness_id, MonotonicTime request_time, ByteReader& reader);
  void HandleLeaseReply(NodeId node_id, MonotonicTime request_time, ByteReader& reader);
  void RecordLease(NodeId node_id, PartitionId partition, Lease lease);
  void HandleLinkFailure(NodeId witness_id);
  void SuspectWitness(NodeId witness_id);
  bool LacksWitnesses() const;

  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  EventHandler handler_;
  WitnessReader reader_;
  std::map<NodeId, Link> links_;
  absl::flat_hash_map<std::pair<NodeId, PartitionId>, Lease> leases_;
  bool is_flush_scheduled_ = false;
  io::Timer delay_timer_;
  int64_t tick_count_ = 0;
  std::map<NodeId, int64_t> suspicion_end_ticks_;
  std::vector<NodeId> preferred_ids_;
  std::optional<uint64_t> preferred_map_version_;  // Absent if `preferred_ids_` is outdated.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_CLIENT_H_

#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_CLIENT_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_CLIENT_H_

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <map>
#include <optional>
#include <vector>

#include "io/environment.h"
#include "replication/witness/witness_protocol.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::replication {

// One leaf shard's links to witnesses. The entries of a loop iteration go to each witness in one
// message, and a few messages can be in flight.
class WitnessClient {
 public:
  // `is_first_answer` is true if FindStoredState() returned null for that witness before.
  using AnswerHandler = absl::AnyInvocable<void(PartitionId, bool is_first_answer)>;

  enum class Delivery {
    kImmediate,  // At the end of the loop iteration.
    kDelayed,    // Within a few milliseconds, merged with later entries.
  };

  // Handles the service kWitness of `transport`.
  WitnessClient(const io::Environment& environment, rpc::Transport* transport,
                topology::ControlClient* control, AnswerHandler handler);
  WitnessClient(const WitnessClient&) = delete;
  WitnessClient& operator=(const WitnessClient&) = delete;

  // Asks `witness_id` to store `entry`, unless that has been asked. An empty state is a query.
  // Repeat the call each tick: requests can be lost, and a witness can return with an old disk.
  void SendEntry(NodeId witness_id, const WitnessEntry& entry,
                 Delivery delivery = Delivery::kImmediate);

  // Returns whether `witness_id` has failed recently or owes several answers.
  bool IsLagging(NodeId witness_id) const;

  // Returns what `witness_id` has durably, or null if it has not answered on the present link. The
  // pointer is valid until the next call of another function.
  const WitnessState* FindStoredState(NodeId witness_id, PartitionId partition) const;

  // Discards the requests and answers of `partition`.
  void ForgetPartition(PartitionId partition);

  // Returns the nodes that should be the witnesses of this shard's partitions, sorted. Nodes that
  // have failed to answer are left out for a while.
  const std::vector<NodeId>& GetPreferredWitnesses();

  // Returns whether partitions with a replica should send their positions in this tick.
  bool IsRefreshTick() const;

  void HandleTick();

 private:
  struct Progress {
    WitnessState requested;
    bool is_requested = false;
    bool is_queued = false;
    std::optional<WitnessState> stored;
  };
  struct Link {
    absl::flat_hash_map<PartitionId, Progress> partitions;
    std::vector<PartitionId> queued_partitions;
    bool is_flush_due = false;
    int unanswered_count = 0;
    int silent_tick_count = 0;
    bool is_failed = false;  // Limits attempts to connect to one per tick.
  };

  void ScheduleFlush(Link& link);
  void FlushLink(NodeId witness_id, Link& link);
  void HandleReply(const rpc::Message& message);
  void HandleLinkFailure(NodeId witness_id);
  void SuspectWitness(NodeId witness_id);

  io::EventLoop* loop_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  AnswerHandler handler_;
  std::map<NodeId, Link> links_;
  bool is_flush_scheduled_ = false;
  io::Timer delay_timer_;
  int64_t tick_count_ = 0;
  std::map<NodeId, int64_t> suspicion_end_ticks_;
  std::vector<NodeId> preferred_ids_;
  std::optional<uint64_t> preferred_map_version_;  // Absent if `preferred_ids_` is outdated.
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_CLIENT_H_

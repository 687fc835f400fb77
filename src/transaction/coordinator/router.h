#ifndef TWINLEAF_TRANSACTION_COORDINATOR_ROUTER_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_ROUTER_H_

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "access/program.h"
#include "base/errors.h"
#include "base/node_memory.h"
#include "io/environment.h"
#include "io/fiber.h"
#include "replication/pair/acknowledgement_tracker.h"
#include "topology/control_client.h"
#include "topology/partition_filter.h"
#include "transaction/clock/clock_client.h"
#include "transaction/coordinator/call_admission.h"
#include "transaction/coordinator/read_merger.h"
#include "transaction/coordinator/round_trip.h"
#include "transaction/coordinator/scan_admission.h"
#include "transaction/protocol/channel.h"
#include "transaction/recovery/recovery_client.h"
#include "transaction/resolver.h"

namespace twinleaf::transaction {

// A coordinator's connection to one leaf shard. It lives as long as the coordinator.
struct Link {
  Channel channel;
  // Counts the failures. The shard's open branches and snapshots belong to one generation.
  uint64_t generation = 0;
  uint32_t request_count = 0;     // In flight.
  uint32_t scan_parallelism = 1;  // See Reply::scan_parallelism.
  bool is_low_on_space = false;   // See Reply::is_low_on_space.
  uint32_t primary_count = 0;
  uint32_t prepare_count = 0;  // The sum of Request::prepare_count in flight.
  int silent_tick_count = 0;
  // The link has failed or is silent. New statements are refused until the shard answers.
  bool is_suspected = false;
  // The shard has answered since the link last failed or took over from a failed one.
  bool has_answered = false;
  bool needs_ping = false;
  bool is_down_in_map = false;
  MonotonicTime suspicion_time;
  MonotonicTime reply_time = MonotonicTime::min();  // Of the latest Reply.
  MonotonicTime stall_time = MonotonicTime::min();  // See Router::NoteStalledLeaf().
  LinkWindows windows;
  uint64_t unreported_shed_count =
      0;  // The refused statements that the shard has not been told of.
  // By slot, the version of the slot that the shard has.
  std::vector<uint32_t> program_versions;
  RoundTripMeter meter;
  // Scratch space of RequestBatch.
  size_t batch_index = 0;
};

// One message to a shard and its replies. It must not move while it is in flight.
struct Request {
  bool is_in_flight() const { return id != 0; }

  Link* link = nullptr;
  // Its targets, as indexes into the sender's list of the whole round.
  List<uint32_t> target_indexes;
  uint64_t id = 0;
  uint64_t fencing_token = 0;
  FlowWindow* window = nullptr;     // Set while the request counts in that window.
  uint32_t prepare_count = 0;       // The branches that it asks to log a vote.
  io::FiberEvent* event = nullptr;  // Notified of each reply, and when the link is suspected.
  // Nonzero only for an autocommit write. The shard raises it while the write waits, so that the
  // expiry of older outcomes does not make this one's unknown.
  Timestamp min_commit_timestamp = 0;

  bool has_reply = false;
  Status status;  // errors::kInDoubt after a link failure.
  Timestamp timestamp = 0;
  ClusterTime revealed_time;  // See Reply.
  bool has_writes = false;
  bool has_increments = false;
  bool has_commit_dependency = false;
  bool needs_staging = false;
  std::string write_conflicts;
  std::vector<uint64_t> output_part_counts;
  List<PartitionId> partitions;
  // The unread chunks of a read, or the outputs of a write by index in `partitions`.
  List<std::string> outputs;
  std::string current_chunk;      // For the sender's use.
  uint64_t split_chunk_size = 0;  // See Reply. It applies to the first of `outputs`.
  // Accounts for the OutputPart messages of a call.
  MemoryReservation* output_memory = nullptr;
  Status output_status;
  uint32_t call_part_credit = 1;  // See CallPart.
  RoundTrip round_trip;
};

// The progress of one statement's retries.
struct RetryState {
  int attempt_count = 0;
  MonotonicTime start_time;
};

// Knows where the partitions are, matches replies to requests, and watches the links that have
// requests in flight. The others carry no traffic at all.
class Router {
 public:
  Router(const io::Environment& environment, rpc::Transport* transport,
         topology::ControlClient* control);
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;

  // Returns null if the partition has no primary. `partition` is below partition_count().
  Link* FindLink(PartitionId partition) const { return routes_[partition].link; }
  Link& FindOrCreateLink(rpc::Endpoint endpoint);
  PartitionEpoch GetEpoch(PartitionId partition) const {
    return {partition, routes_[partition].epoch};
  }

  // Sleeps briefly and returns OK if a statement that `partition` did not accept should try again.
  // Otherwise returns errors::kRetryable: soon during a failover, and only after seconds during a
  // planned move.
  Status WaitBeforeRetry(PartitionId partition, RetryState& retry);

  // Returns OK once the link of `partition` has room for a call of `request`, or is not usable.
  // Otherwise returns an overload error, or the statement's interruption.
  Status WaitForAdmission(PartitionId partition, AdmissionRequest& request);

  // Waits, for a limited time, while `link` has so many prepares in flight that further ones would
  // keep its shard from answering pings.
  void WaitForPrepareCapacity(const Link& link) const;

  // Sleeps for `minimum` to twice that.
  void SleepWithJitter(Duration minimum) const;

  // Returns whether nothing suggests that `partition` would refuse a statement.
  bool IsAvailable(PartitionId partition) const;

  // Returns whether a write that commits at once may be sent on `link` without a ping before it.
  // Its outcome could stay unknown if the shard has long been dead, or if its clock has jumped.
  bool IsConfirmed(const Link& link) const;

  // Notes that a leaf has failed a read because it cannot reach its replica or its disk. Without a
  // master, no map says so.
  void NoteStalledLeaf(NodeId leaf_id);
  // Returns whether that has recently happened to the primary of `partition`.
  bool HasStalledLeaf(PartitionId partition) const;

  // Notes that `partition` serves.
  void NoteSuccess(PartitionId partition) {
    routes_[partition].failure_time = kNever;
    routes_[partition].last_refusal_time = kNever;
  }

  // Assigns `request.id`, which the caller sends next. Deadlock probes for `transaction` follow it.
  void StartRequest(Request& request, Timestamp transaction = 0);

  // Cancels a request in flight and ignores its further replies.
  void AbandonRequest(Request& request);

  // Returns whether `program` has recently been sent to any shard, and is small enough for a slot.
  bool HasSentProgram(const access::Program& program) const;

  // Returns the slot of `program`, and defines it on `link` if necessary. A Call must follow.
  uint32_t DefineProgramOnLink(Link& link, const access::Program& program);

  template <typename Message>
  void DeferMessage(Link& link, const Message& message) {
    link.channel.DeferMessage(message);
    ScheduleTick();
  }

  const io::Environment& environment() const { return environment_; }
  uint32_t partition_count() const { return routes_.size(); }
  const topology::ClusterMapPointer& map() const { return control_->GetMap(); }
  uint64_t catalog_version() const { return control_->GetMap()->state().catalog().version(); }
  // The map, if it has partitions that are closed until their repair has ended, or else null.
  const topology::ClusterMapPointer& repair_map() const { return repair_map_; }
  NodeId GetNodeId() const { return control_->GetNodeId(); }
  uint64_t coordinator_id() const { return coordinator_id_; }
  rpc::Transport& transport() const { return *transport_; }
  HybridClock& clock() { return clock_; }
  replication::AcknowledgementTracker& acknowledgements() { return acknowledgements_; }
  ClockClient& cluster_clock() { return cluster_clock_; }
  Resolver& resolver() { return resolver_; }
  recovery::RecoveryClient& recovery_client() { return recovery_client_; }
  ScanAdmission& scan_admission() { return scan_admission_; }
  const std::vector<std::unique_ptr<Link>>& links() const { return links_; }
  CallAdmission& call_admission() { return call_admission_; }
  ReadMerger& read_merger() { return read_merger_; }
  size_t link_count() const { return links_.size(); }

 private:
  static constexpr MonotonicTime kNever = MonotonicTime::min();

  struct Route {
    Link* link = nullptr;
    Epoch epoch = 0;
    // The map says that the primary is running, but does not serve.
    bool is_refused = false;
    // When the partition was last known to be failing over, unless it has served since.
    MonotonicTime failure_time = kNever;
    // When a planned move was last requested, seen in progress or completed.
    MonotonicTime move_time = kNever;
    NodeId move_target_id = 0;
    // Of the present series of refusals.
    MonotonicTime first_refusal_time = kNever;
    MonotonicTime last_refusal_time = kNever;
  };

  // A request id is a slot's index plus a multiple of kRequestSlotCount.
  struct RequestSlot {
    Request* request = nullptr;
    Timestamp transaction = 0;
    uint64_t last_id = 0;
  };

  struct ProgramSlot {
    access::Program::Id id;
    uint32_t version = 0;
  };

  void HandleMessages(const rpc::Message& message);
  // Returns null unless the request is in flight on `link`.
  Request* FindRequest(const Link& link, uint64_t request_id) const;
  void HandleAcknowledgeCallPart(Link& link, const AcknowledgeCallPart& acknowledgement);
  void HandleCallStarted(Link& link, const CallStarted& message);
  void HandleOutputPart(Link& link, const OutputPart& part);
  void HandleReply(Link& link, const Reply& reply);
  void HandleResolveReply(Link& link, const ResolveReply& reply);
  void HandlePing(Link& link, const Ping& ping);
  void HandleDeadlockProbe(Link& link, const DeadlockProbe& probe);
  void RecordPosition(const Reply::Partition& partition);
  void FinishRequest(Request& request);
  // See CallAdmission::RemoveCall(). Does nothing if `request` counts in no window.
  void RemoveFromWindow(Request& request, const CallWindow* permission, MonotonicTime now);

  bool MayRouteBy(const topology::ClusterMap& map) const;
  void HandleMapChanged();
  void HandleLinkFailure(rpc::Endpoint endpoint);
  void SuspectLink(Link& link);
  void SendPing(Link& link);
  // Tells all shards of timestamps that are ahead of the wall clocks, so that none commits below
  // them.
  void AnnounceClock();
  void ScheduleTick();
  void Tick();
  bool TickLink(Link& link);

  io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  const uint64_t coordinator_id_;
  HybridClock clock_;
  ClockClient cluster_clock_{environment_, transport_, control_, &clock_,
                             [this](rpc::Endpoint shard) { SendPing(FindOrCreateLink(shard)); }};
  MonotonicTime clock_announcement_time_ = kNever;
  Timestamp announced_timestamp_ = 0;
  replication::AcknowledgementTracker acknowledgements_;
  Resolver resolver_;
  recovery::RecoveryClient recovery_client_{environment_, transport_, control_};
  ScanAdmission scan_admission_;
  ReadMerger read_merger_{environment_.loop};
  CallAdmission call_admission_{environment_, transport_};

  topology::ClusterMapPointer repair_map_;
  std::vector<Route> routes_;  // By partition.
  // The partitions from which `routes_` was computed, and the result of MayRouteBy() at that time.
  topology::PartitionTable routed_partitions_;
  bool may_route_ = false;
  // Those that are moving or unrepaired.
  topology::PartitionFilter unsettled_partitions_;
  std::vector<std::unique_ptr<Link>> links_;
  absl::flat_hash_map<rpc::Endpoint, Link*> links_by_endpoint_;

  std::vector<RequestSlot> request_slots_;
  std::vector<uint32_t> free_request_slots_;

  absl::flat_hash_map<access::Program::Id, uint32_t> program_slots_by_id_;
  std::vector<ProgramSlot> program_slots_;
  uint32_t next_program_slot_ = 1;

  // The probes that were forwarded since `probe_window_start_`.
  absl::btree_set<std::tuple<TransactionId, TransactionId, TransactionId>> recent_probes_;
  MonotonicTime probe_window_start_;

  uint64_t tick_count_ = 0;
  io::Timer tick_timer_;
  // No lease from before this router's start is still valid.
  bool has_outlived_leases_ = false;
  io::Timer start_timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_ROUTER_H_

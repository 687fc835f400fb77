#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_SHARD_STATE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_SHARD_STATE_H_

#include <absl/container/btree_map.h>

#include <chrono>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "base/errors.h"
#include "io/environment.h"
#include "io/phase_timer.h"
#include "replication/replicated_log.h"
#include "topology/control_client.h"
#include "topology/lock_report.pb.h"
#include "transaction/participant/admission/refusal_log.h"
#include "transaction/participant/admission/write_backlog.h"
#include "transaction/participant/admission/write_throttle.h"
#include "transaction/participant/branch.h"
#include "transaction/participant/commit/before_images.h"
#include "transaction/participant/options.h"
#include "transaction/participant/partition/partition.h"
#include "transaction/participant/program_cache.h"
#include "transaction/participant/versions/shard_history.h"
#include "transaction/participant/versions/snapshot.h"
#include "transaction/protocol/channel.h"

namespace twinleaf::transaction {

class CallQueue;
class Operation;
struct ShardState;

// How long a statement waits for the outcome of a prepared row. It covers a failover.
inline constexpr Duration kOutcomeTimeout = std::chrono::seconds(5);

// What a shard holds for one coordinator. A link failure discards all of it.
struct Peer {
  // Returns zero if the request has none. Valid while the request's message is handled.
  uint64_t GetFencingToken(uint64_t request_id) const {
    return last_token.request_id == request_id ? last_token.map_version : 0;
  }

  // Returns the default window unless the request is just leaving the shard's CallQueue.
  CallWindow GetWindow(uint64_t request_id) const {
    return starting_call.request_id == request_id ? starting_call.window : CallWindow();
  }

  bool HasRequests() const { return !operations.empty() || queued_call_count != 0; }

  void SetProgram(uint32_t slot, CachedProgramPointer program) {
    if (slot >= programs.size()) programs.resize(slot + 1);
    programs[slot] = std::move(program);
  }

  PeerId id = 0;
  uint64_t coordinator_id = 0;
  Channel channel;
  std::vector<CachedProgramPointer> programs;                      // By slot.
  absl::btree_map<uint64_t, Operation*> operations;                // By request id.
  absl::btree_map<uint64_t, std::shared_ptr<Snapshot>> snapshots;  // By snapshot id.
  FencingToken last_token;
  CallStarted starting_call;
  size_t queued_call_count = 0;  // See CallQueue.
  // Its node was removed. Account statements no longer wait for that node, so it starts no call.
  bool is_removed = false;
  // The latest Ping::clock_query that was sent, and the latest that was answered.
  Timestamp last_clock_query = 0;
  Timestamp answered_clock_query = 0;
  // A snapshot has waited for such an answer in vain, so the next ones do not.
  bool is_clock_overdue = false;
  // When it last started a write or a commit, or had a write committed.
  std::optional<MonotonicTime> last_write_time;
  int silent_tick_count = 0;
  int progress_tick_count = 0;  // Since the last Operation::ReportProgress().
};

// When a request has reached a shard, and when the shard has begun to execute it.
struct RequestArrival {
  // Returns a timer that has the wait in the leaf's queue, and continues with the execution.
  io::PhaseTimer StartTimer(const io::Clock* clock, MonotonicTime now) const;

  io::PollWindow poll_window;
  // Set only if that was before the request got an Operation.
  MonotonicTime execution_start_time = MonotonicTime::max();
};

// A request that is answered after its message handler has returned. While it exists, its
// coordinator can cancel it and is expected to answer pings.
class Operation {
 public:
  Operation(ShardState* shard, Peer& peer, uint64_t request_id);
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;
  virtual ~Operation();

  virtual void Cancel() { is_cancelled_ = true; }
  // Called every few seconds.
  virtual void ReportProgress() {}
  virtual void HandleChunkAcknowledged() {}
  virtual void HandleCallPart(std::string_view /*bytes*/) {}

  // Does nothing if the link has failed since the request.
  void SendReply(Reply& reply) const;
  void SendStatus(Status status) const;
  // See ShardState::RefuseRequest().
  void RefuseRequest(PartitionId partition) const;

  // Returns null if the link has failed since the request.
  Peer* FindPeer() const;

  // Returns errors::kRetryable if the request has a fencing token that is no longer valid.
  Status CheckFencingToken() const;

  // Returns the id of the requesting coordinator's transaction with `start_timestamp`.
  TransactionId GetTransactionId(Timestamp start_timestamp) const {
    return {coordinator_id_, start_timestamp};
  }

  bool is_cancelled() const { return is_cancelled_; }
  const CallWindow& window() const { return window_; }

  Duration poll_window_length() const { return poll_window_length_; }

  MemoryReservation memory;  // Of a large request.
  // Each reply reports it. The fiber that executes the request makes it its own.
  mutable io::PhaseTimer timer;

 private:
  ShardState* shard_;
  PeerId peer_id_;
  uint64_t coordinator_id_;
  uint64_t request_id_;
  uint64_t fencing_token_;
  CallWindow window_;  // For its replies.
  Duration poll_window_length_;
  bool is_cancelled_ = false;
};

// The collaborators of an engine. Everything that is pointed to must outlive it.
struct EngineDependencies {
  io::Environment environment;
  std::vector<io::Environment> scan_environments;  // At least one.
  rpc::Transport* transport = nullptr;
  topology::ControlClient* control = nullptr;
  storage::RowStore* store = nullptr;
  replication::ReplicatedLog* log = nullptr;
  access::ProgramLoader program_loader = nullptr;
  access::FieldCodec field_codec;
};

// The state that the parts of an engine share. Used only on the shard's loop.
struct ShardState : EngineDependencies {
  ShardState(EngineDependencies dependencies, const EngineOptions& engine_options)
      : EngineDependencies(std::move(dependencies)), options(engine_options) {}

  // Return null if there is none.
  Peer* FindPeer(PeerId id) const;
  const std::shared_ptr<Partition>& FindPartition(PartitionId id) const;

  // Returns null if the partition is not served here, or not for that epoch.
  const std::shared_ptr<Partition>& FindServingPartition(PartitionEpoch target) const;

  // Returns whether `peer` may be the coordinator of a leaf's job thread. A restarted leaf asks
  // only aggregators and witnesses for log positions, so a position that such a peer acts on in
  // other partitions must be witnessed first.
  bool IsJobThread(const Peer& peer) const;

  void NoteArrival() { arrival = {environment.loop->GetPollWindow(*environment.clock)}; }

  // Completes the fields that every reply has.
  void SendReply(Peer& peer, Reply& reply) const;
  void SendStatus(Peer& peer, uint64_t request_id, Status status) const;

  // Sends Resolve or ResolveReply to another leaf shard.
  template <typename Message>
  void SendToLeaf(rpc::Endpoint receiver, const Message& message) const {
    transport->Send(receiver, rpc::Service::kResolution,
                    [&](ByteWriter& writer) { EncodeMessage(message, writer); });
  }

  // Answers errors::kNotServing, and tells the coordinator which map this shard has.
  void RefuseRequest(Peer& peer, uint64_t request_id, PartitionId partition) const;

  // Forgets the previous writer of `branch`, whose state is final. After an abort, the branch's
  // fallback writes take effect. Returns errors::kRetryable and ends the branch if that has built
  // on writes whose partition has stopped.
  Status ResolveCommitDependency(Branch& branch);

  // Brings the clock to the ceiling that `partition` has inherited, which must precede its first
  // write or pin. Waits for the wall clock to get there, at most for the first kMaxCeilingLead of
  // the term: a clock that ran ahead would order commits after later ones on other leaves.
  void WaitForClock(const Partition& partition) {
    if (!HasClockReached(partition)) AdvanceClock(partition);
  }
  bool HasClockReached(const Partition& partition) const {
    return clock.latest() >= partition.limits().inherited_ceiling() ||
           !options.safeguards.restores_timestamp_ceiling;
  }

  Visibility MakeVisibility(Visibility::Kind kind, Timestamp timestamp = 0) const {
    return {kind, timestamp, options.safeguards.waits_for_prepared_rows};
  }

  const EngineOptions options;
  HybridClock clock{environment.clock};
  absl::btree_map<PartitionId, std::shared_ptr<Partition>> partitions;
  ClockGeneration clock_generation = 0;  // In which the shard is enrolled. See ClockFence.
  io::LongWorkScheduler long_work{environment};
  BranchTable branches{&options, &long_work};
  ShardHistory history{this, environment.loop};
  ChangeLogPolicy change_log;
  // The disk has no room to spare for key change records, unless a copy is stale.
  bool is_low_on_space = false;
  MonotonicTime next_space_check_time;
  // The tables with rows so large that only a few threads at a time should read them.
  absl::flat_hash_set<TableId> large_row_tables;
  absl::btree_map<PeerId, std::unique_ptr<Peer>> peers;
  CallQueue* call_queue = nullptr;  // It sets this itself.
  WriteBacklog write_backlog{environment.clock};
  WriteThrottle write_throttle{environment.clock};
  RefusalLog refusals;
  mutable PhaseTotals served_requests;  // Since the start of the shard. See topology::RequestLoad.
  RequestArrival arrival;               // Of the request whose message is being handled.
  std::optional<MonotonicTime> last_commit_time;  // Of a record of any primary.
  TableWriteTimes table_write_times;
  // The waits of the latest victims, with the time of their end.
  std::deque<std::pair<MonotonicTime, topology::BranchReport>> recent_deadlocks;
  // Since when the map says that this leaf is stopping.
  std::optional<MonotonicTime> stop_time;

 private:
  void AdvanceClock(const Partition& partition);
};

// Returns whether a request that ends with `status` has to be repeated, and so was not served.
bool IsRefusal(const Status& status);

// The error of a statement whose branch has been lost with its primary or its link.
Status MakeLostBranchError(PartitionId partition);

// The error of a statement that has waited for kOutcomeTimeout.
Status MakeUndecidedRowError();

Status MakeCancelledError();

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_SHARD_STATE_H_

#ifndef TWINLEAF_TRANSACTION_CLOCK_CLOCK_CLIENT_H_
#define TWINLEAF_TRANSACTION_CLOCK_CLOCK_CLIENT_H_

#include <absl/functional/any_invocable.h>

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "io/environment.h"
#include "io/fiber.h"
#include "topology/control_client.h"
#include "transaction/clock/clock_bounds.h"
#include "transaction/clock/clock_protocol.h"
#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

// A coordinator's access to the cluster clock. It joins a generation when a leaf shard invites it,
// and leaves when the server fails or ends the generation. Outside a generation, no call waits or
// sends a poll. Used only on the coordinator's loop.
class ClockClient {
 public:
  // Sends any message on the request link to a leaf shard, so that the shard gets payload_header().
  using LinkPinger = absl::AnyInvocable<void(rpc::Endpoint)>;

  // The objects that are pointed to must outlive the client.
  ClockClient(const io::Environment& environment, rpc::Transport* transport,
              topology::ControlClient* control, HybridClock* clock, LinkPinger ping_link);

  // Precedes the choice of a commit's minimum timestamp. Raises the hybrid clock above every
  // snapshot whose first read has returned. Suspends the fiber if there is no recent sample.
  void RaiseClockAboveSnapshots() {
    if (is_joined()) WaitForUpperBound();
  }

  // Returns the time for a snapshot that starts now, or nothing if the snapshot must be pinned,
  // which takes `pin_count` messages. WaitUntilPassed() must precede the first result.
  std::optional<ClusterTime> ChooseSnapshotTime(size_t pin_count);

  // Suspends the fiber until every snapshot of `time.generation` that starts later includes
  // `time.timestamp`, and every commit that starts later is above it.
  void WaitUntilPassed(ClusterTime time) {
    if (time.generation != 0) WaitForLowerBound(time);
  }
  // The same for a commit of the transaction with `start_timestamp` whose generation is unknown.
  void WaitUntilCommitHasPassed(Timestamp start_timestamp, Timestamp commit_timestamp);

  // Asks the server to end `generation`, because a leaf shard does not serve its snapshots.
  void ReportRefusedSnapshot(ClockGeneration generation);

  // What precedes every payload to a leaf shard: a ClockHeader, or nothing outside a generation.
  const std::string& payload_header() const { return payload_header_; }

 private:
  // A generation that can still have new snapshots, as far as this client knows.
  struct Generation {
    rpc::Endpoint server;
    ClockLowerBound lower_bound;
    // Once this client has left: its clock then, or zero if it had not joined, and the leaf shards
    // that have sent ClockEnd.
    Timestamp leave_timestamp = kMaxTimestamp;
    std::set<rpc::Endpoint> closed_shards;
  };

  bool is_joined() const { return !payload_header_.empty(); }

  void HandleSample(const rpc::Endpoint& sender, const ClockSample& sample);
  void HandleHeartbeat(const rpc::Endpoint& sender, const ClockHeartbeat& heartbeat);
  void HandleInvitation(const rpc::Endpoint& sender, const ClockInvitation& invitation);
  void HandleEnd(const rpc::Endpoint& sender, const ClockEnd& end);

  // Returns false if the client has left its generation during the wait.
  bool WaitForUpperBound();
  void WaitForLowerBound(ClusterTime time);
  // Suspends the fiber until the next sample or change of a generation, or for `timeout`.
  void WaitForChange(Duration timeout);
  void NotifyWaiters();

  void ReportDemand(size_t pin_count);
  // Sends a poll unless the last one is younger than `min_interval`.
  void SendPoll(Duration min_interval);
  void CheckPollTimeout();
  void AddLowerBound(Timestamp timestamp);
  // Makes later requests those of no generation.
  void ResetCurrentGeneration();
  // Also asks the server and all leaf shards to end the generation.
  void LeaveGeneration();
  // Returns false if no leaf shard is left to ask.
  bool SendStopRequests(ClockGeneration id, const Generation& generation);
  void Tick();

  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  HybridClock* clock_;
  LinkPinger ping_link_;

  std::map<ClockGeneration, Generation> generations_;
  // The member of `generations_` that this client has joined or is joining, or zero.
  ClockGeneration current_id_ = 0;
  std::string payload_header_;
  std::set<rpc::Endpoint> inviting_shards_;  // They wait for the end of the join.
  ClockUpperBound upper_bound_;
  bool permits_snapshots_ = false;  // Of the sample of `upper_bound_`.
  MonotonicTime last_poll_time_ = MonotonicTime::min();
  int unanswered_check_count_ = 0;
  int silent_tick_count_ = 0;
  std::list<io::FiberEvent*> waiters_;

  uint64_t unreported_pin_count_ = 0;
  MonotonicTime last_report_time_ = MonotonicTime::min();

  io::Timer poll_timer_{environment_.loop};
  io::Timer tick_timer_{environment_.loop};
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLOCK_CLOCK_CLIENT_H_

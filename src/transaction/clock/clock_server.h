#ifndef TWINLEAF_TRANSACTION_CLOCK_CLOCK_SERVER_H_
#define TWINLEAF_TRANSACTION_CLOCK_CLOCK_SERVER_H_

#include <cstdint>
#include <map>
#include <set>
#include <string_view>

#include "io/environment.h"
#include "io/event_loop.h"
#include "topology/control_client.h"
#include "transaction/clock/clock_protocol.h"

namespace twinleaf::transaction {

struct ClockServerOptions {
  // A generation starts once the snapshots of transactions need this many PinSnapshot messages in
  // a second. At that rate they cost about as much as the clock's polls and heartbeats.
  uint64_t min_pin_rate = 1000;
};

// The source of the cluster time. It starts a generation when snapshots are frequent, and ends it
// when they are rare or when any node asks for that. It keeps nothing on disk. Used only on its
// loop.
class ClockServer {
 public:
  // `transport` is that of kClockShard. It and `control` must outlive the server.
  ClockServer(const io::Environment& environment, rpc::Transport* transport,
              topology::ControlClient* control, const ClockServerOptions& options = {});

  bool permits_snapshots() const { return state_ == State::kServing; }

 private:
  enum class State : uint8_t {
    kIdle,
    kEnrolling,  // The cluster time steps to the clock of each node that reports one.
    kSettling,   // The samples from before the last step expire.
    kServing,
    kStopping,  // The samples that permit snapshots expire.
  };

  struct LeafShard {
    BootId boot_id = 0;
    uint64_t enrollment_id = 0;
    bool serves_snapshots = false;
  };

  void HandleDemand(const rpc::Endpoint& sender, const ClockDemand& demand);
  void HandlePoll(const rpc::Endpoint& sender, const ClockPoll& poll);
  void HandleEnrollment(const rpc::Endpoint& sender, const ClockEnrollment& enrollment);
  void HandleStop(const rpc::Endpoint& sender, const ClockStop& stop);
  void HandleMapChanged();

  // Returns whether `generation` has not ended. Otherwise tells `sender` that it has.
  bool CheckGeneration(rpc::Endpoint sender, ClockGeneration generation);
  bool IsDesignated() const;
  void StartGeneration(Timestamp min_timestamp);
  void FinishEnrollmentIfComplete();
  void StopGeneration(std::string_view reason);
  void EndGeneration();
  // Runs `task` once every sample so far has expired.
  void RunAfterSamplesExpire(Task task);
  void Tick();
  void SendHeartbeat(rpc::Endpoint receiver, const LeafShard& shard);

  Timestamp GetClusterTime() const;
  void StepIfEnrolling(Timestamp min_timestamp);

  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  const ClockServerOptions options_;

  State state_ = State::kIdle;
  ClockGeneration generation_ = 0;  // In kIdle, the last one.
  Timestamp end_timestamp_ = 0;     // Of `generation_`, in kIdle.
  // The cluster time was `base_timestamp_` at `base_time_`.
  Timestamp base_timestamp_ = 0;
  MonotonicTime base_time_;
  std::map<rpc::Endpoint, LeafShard> leaf_shards_;
  std::set<rpc::Endpoint> coordinators_;

  MonotonicTime window_start_time_ = MonotonicTime::min();
  uint64_t window_pin_count_ = 0;
  int tick_count_ = 0;       // Since the start of the generation.
  int idle_tick_count_ = 0;  // Since the demand last reached `min_pin_rate`.
  MonotonicTime next_start_time_ = MonotonicTime::min();
  Duration restart_delay_{};

  io::Timer heartbeat_timer_{environment_.loop};
  io::Timer transition_timer_{environment_.loop};
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLOCK_CLOCK_SERVER_H_

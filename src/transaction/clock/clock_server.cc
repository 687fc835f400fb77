#include "transaction/clock/clock_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "transaction/protocol/hybrid_clock.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// Longer than a leaf takes to drop a silent coordinator.
constexpr int kMaxEnrollmentTickCount = 3s / kClockHeartbeatPeriod;
constexpr int kMaxIdleTickCount = 10s / kClockHeartbeatPeriod;
// The delay doubles with each generation that ends within kMaxIdleTickCount.
constexpr Duration kMinRestartDelay = 500ms;
constexpr Duration kMaxRestartDelay = 64s;
// The cluster time never steps while it serves, so it follows a wall clock by a new generation.
constexpr Duration kMaxWallClockLead = 1s;

}  // namespace

ClockServer::ClockServer(const io::Environment& environment, rpc::Transport* transport,
                         topology::ControlClient* control, const ClockServerOptions& options)
    : environment_(environment), transport_(transport), control_(control), options_(options) {
  SetClockHandlers<&ClockServer::HandlePoll, &ClockServer::HandleDemand,
                   &ClockServer::HandleEnrollment, &ClockServer::HandleStop>(transport, this);
  transport->AddLinkFailureHandler([this](rpc::Endpoint peer) { coordinators_.erase(peer); });
  control->AddMapListener([this] { HandleMapChanged(); });
}

void ClockServer::HandleDemand(const rpc::Endpoint&, const ClockDemand& demand) {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  if (window_start_time_ < now - 1s) {
    window_start_time_ = now;
    window_pin_count_ = 0;
  }
  window_pin_count_ += demand.pin_count;
  if (window_pin_count_ < options_.min_pin_rate) return;
  idle_tick_count_ = 0;
  if (state_ == State::kIdle && now >= next_start_time_ && IsDesignated()) {
    StartGeneration(demand.clock);
  }
}

void ClockServer::HandlePoll(const rpc::Endpoint& sender, const ClockPoll& poll) {
  if (!CheckGeneration(sender, poll.generation)) return;
  coordinators_.insert(sender);
  StepIfEnrolling(poll.clock);
  SendClockMessage(*transport_, sender,
                   ClockSample{generation_, poll.boot_id, poll.send_time, GetClusterTime(),
                               permits_snapshots()});
}

void ClockServer::HandleEnrollment(const rpc::Endpoint& sender, const ClockEnrollment& enrollment) {
  const auto shard = leaf_shards_.find(sender);
  if (!CheckGeneration(sender, enrollment.generation) || shard == leaf_shards_.end()) return;
  StepIfEnrolling(enrollment.clock);
  shard->second.enrollment_id = enrollment.enrollment_id;
  shard->second.serves_snapshots = enrollment.serves_snapshots;
  enrollment.serves_snapshots ? FinishEnrollmentIfComplete() : SendHeartbeat(sender, shard->second);
}

void ClockServer::HandleStop(const rpc::Endpoint& sender, const ClockStop& stop) {
  if (!CheckGeneration(sender, stop.generation)) return;
  if (!leaf_shards_.contains(sender)) coordinators_.insert(sender);
  const topology::Node* node = control_->GetMap()->FindNode(sender.node_id);
  StopGeneration(fmt::format("{} cannot use it", node != nullptr ? node->name() : "a node"));
}

void ClockServer::HandleMapChanged() {
  if (state_ == State::kIdle || state_ == State::kStopping) return;
  if (!IsDesignated()) return StopGeneration("another aggregator takes over");
  const topology::ClusterMap& map = *control_->GetMap();
  auto previous_shards = std::exchange(leaf_shards_, {});
  for (const rpc::Endpoint endpoint : ListLeafShards(map)) {
    LeafShard& shard = leaf_shards_[endpoint] = previous_shards[endpoint];
    const BootId boot_id = map.FindNode(endpoint.node_id)->boot_id();
    if (shard.boot_id == boot_id) continue;
    shard = {boot_id};
    SendHeartbeat(endpoint, shard);
  }
  FinishEnrollmentIfComplete();
}

bool ClockServer::CheckGeneration(rpc::Endpoint sender, ClockGeneration generation) {
  if (generation == generation_ && state_ != State::kIdle) return true;
  SendClockMessage(*transport_, sender,
                   ClockEnd{generation, generation == generation_ ? end_timestamp_ : 0});
  return false;
}

bool ClockServer::IsDesignated() const {
  return FindClockServer(*control_->GetMap()) == transport_->GetLocalEndpoint();
}

void ClockServer::StartGeneration(Timestamp min_timestamp) {
  state_ = State::kEnrolling;
  generation_ = (*environment_.random)() | 1;
  base_timestamp_ = std::max(min_timestamp, HybridClock(environment_.clock).GetWallTimestamp());
  base_time_ = environment_.clock->GetMonotonicTime();
  tick_count_ = 0;
  heartbeat_timer_.StartPeriodic(kClockHeartbeatPeriod, [this] { Tick(); });
  HandleMapChanged();
}

void ClockServer::FinishEnrollmentIfComplete() {
  if (state_ != State::kEnrolling || !std::ranges::all_of(leaf_shards_, [](const auto& entry) {
        return entry.second.serves_snapshots;
      })) {
    return;
  }
  state_ = State::kSettling;
  RunAfterSamplesExpire([this] {
    state_ = State::kServing;
    spdlog::info("the cluster clock has started, for {} leaf threads", leaf_shards_.size());
  });
}

void ClockServer::StopGeneration(std::string_view reason) {
  if (state_ == State::kStopping) return;
  spdlog::info("the cluster clock stops: {}", reason);
  state_ = State::kStopping;
  RunAfterSamplesExpire([this] { EndGeneration(); });
}

void ClockServer::EndGeneration() {
  state_ = State::kIdle;
  heartbeat_timer_.Cancel();
  end_timestamp_ = GetClusterTime();
  const ClockEnd end{generation_, end_timestamp_};
  for (const auto& [endpoint, shard] : std::exchange(leaf_shards_, {})) {
    SendClockMessage(*transport_, endpoint, end);
  }
  for (const rpc::Endpoint endpoint : std::exchange(coordinators_, {})) {
    SendClockMessage(*transport_, endpoint, end);
  }
  restart_delay_ = tick_count_ >= kMaxIdleTickCount
                       ? kMinRestartDelay
                       : std::clamp(2 * restart_delay_, kMinRestartDelay, kMaxRestartDelay);
  next_start_time_ = environment_.clock->GetMonotonicTime() + restart_delay_;
}

void ClockServer::RunAfterSamplesExpire(Task task) {
  transition_timer_.Start(kClockSampleLifetime * 3 / 2, std::move(task));
}

void ClockServer::Tick() {
  if (++tick_count_ > kMaxEnrollmentTickCount && state_ == State::kEnrolling) {
    return StopGeneration("a leaf thread has not enrolled");
  }
  if (++idle_tick_count_ > kMaxIdleTickCount) return StopGeneration("snapshots are rare");
  if (HybridClock(environment_.clock).GetWallTimestamp() >
      GetClusterTime() + kMaxWallClockLead / 1us) {
    return StopGeneration("the wall clock is ahead of it");
  }
  for (const auto& [endpoint, shard] : leaf_shards_) SendHeartbeat(endpoint, shard);
  for (const rpc::Endpoint endpoint : coordinators_) {
    SendClockMessage(*transport_, endpoint, ClockHeartbeat{generation_, GetClusterTime()});
  }
}

void ClockServer::SendHeartbeat(rpc::Endpoint receiver, const LeafShard& shard) {
  SendClockMessage(
      *transport_, receiver,
      ClockHeartbeat{generation_, GetClusterTime(), shard.enrollment_id, !shard.serves_snapshots});
}

Timestamp ClockServer::GetClusterTime() const {
  return base_timestamp_ + (environment_.clock->GetMonotonicTime() - base_time_) / 1us;
}

void ClockServer::StepIfEnrolling(Timestamp min_timestamp) {
  if (state_ != State::kEnrolling) return;
  const Timestamp timestamp = GetClusterTime();
  if (min_timestamp > timestamp) base_timestamp_ += min_timestamp - timestamp;
}

}  // namespace twinleaf::transaction

#include "transaction/coordinator/router.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/overload_error.h"
#include "io/phase_timer.h"
#include "replication/timing.h"
#include "transaction/protocol/timestamp_validation.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

// The silence of a shard with requests in flight, after which it is pinged, after which new
// statements are refused, and after which the link is closed.
constexpr int kPingTickCount = CountTicks(150ms);
constexpr int kSuspicionTickCount = CountTicks(500ms);
constexpr int kLinkTimeoutTickCount = CountTicks(1200ms);
// The silence after which the control thread probes the leaf. That alone fails nothing over.
constexpr int kProbeTickCount = CountTicks(250ms);
constexpr int kReportTickCount = CountTicks(200ms);

// How long after a partition's first refusal statements retry during a failover, and during
// anything else.
constexpr Duration kFailoverRetryTimeout = 30ms;
constexpr Duration kMaxFailoverRetryDelay = 2ms;
constexpr Duration kMoveRetryTimeout = 5s;
// Refusals that are further apart belong to different events.
constexpr Duration kMaxRefusalGap = 1s;
constexpr Duration kMaxFailoverDuration = 10s;

// Below the retention of outcomes, so the clock of such a reply is above all that have expired.
constexpr Duration kMaxReplyAge = 30s;
// Some tens of milliseconds of a shard's work.
constexpr uint32_t kMaxPrepareCount = 2048;
constexpr Duration kPreparePollPeriod = 10ms;
constexpr Duration kMaxPrepareDelay = 20s;

constexpr uint64_t kRequestSlotCount = uint64_t{1} << 24;
// Larger programs are sent with each call, so that the slots pin a bounded amount of memory.
constexpr size_t kMaxCachedProgramSize = 16 << 10;
// Shorter than the first interval between two probes of one waiter.
constexpr Duration kProbeWindow = 3ms;
constexpr Duration kMaxUnannouncedLead = 5ms;
constexpr Duration kClockAnnouncementPeriod = 1s;

// Returns whether the primary is about to hand over, or has just done so and stays in sync.
bool IsPlannedMove(const topology::Partition& partition, bool has_new_primary) {
  return (partition.move_target_node_id() != 0 || has_new_primary) &&
         std::ranges::count_if(partition.copies(), &topology::Copy::in_sync) > 1;
}

bool IsMovingOrUnrepaired(const topology::Partition& partition) {
  return partition.move_target_node_id() != 0 || partition.unrepaired_epoch() != 0;
}

// Such a leaf is marked as down, but it usually still runs and has snapshots.
bool HasHandedOver(const topology::ClusterMap& map, const topology::Node& node) {
  return (node.is_stopping() || node.assignment() == topology::Node::DETACHED) &&
         std::ranges::count(map.state().partitions(), node.id(),
                            &topology::Partition::primary_node_id) == 0;
}

}  // namespace

Router::Router(const io::Environment& environment, rpc::Transport* transport,
               topology::ControlClient* control)
    : environment_(environment),
      transport_(transport),
      control_(control),
      coordinator_id_(
          MakeCoordinatorId(transport->GetBootId(), transport->GetLocalEndpoint().shard)),
      clock_(environment.clock),
      acknowledgements_(transport, control),
      resolver_(environment, control,
                [this](rpc::Endpoint receiver, const Resolve& message) {
                  FindOrCreateLink(receiver).channel.Send(message);
                }),
      program_slots_(1),
      tick_timer_(environment.loop),
      start_timer_(environment.loop) {
  transport->SetHandler(rpc::Service::kReply,
                        [this](const rpc::Message& message) { HandleMessages(message); });
  transport->AddLinkFailureHandler([this](rpc::Endpoint endpoint) { HandleLinkFailure(endpoint); });
  control->AddMapListener([this] { HandleMapChanged(); });
  start_timer_.Start(replication::kGrantDuration, [this] {
    has_outlived_leases_ = true;
    HandleMapChanged();
  });
  HandleMapChanged();
}

// A promoted leaf serves before its predecessor's lease has ended if all aggregators of its map
// have learned of the promotion. An earlier boot may have said so, and then saved an older map.
bool Router::MayRouteBy(const topology::ClusterMap& map) const {
  const topology::Node* node = map.FindNode(transport_->GetLocalEndpoint().node_id);
  return node != nullptr && (has_outlived_leases_ || node->boot_id() == transport_->GetBootId());
}

Status Router::WaitBeforeRetry(PartitionId partition, RetryState& retry) {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  if (retry.attempt_count == 0) retry.start_time = now;
  Route& route = routes_[partition];
  if (route.last_refusal_time < now - kMaxRefusalGap) route.first_refusal_time = now;
  route.last_refusal_time = now;
  const MonotonicTime refusal_time = std::min(route.first_refusal_time, retry.start_time);
  const char* cause = nullptr;
  Duration delay = 1ms * (1 << std::min(retry.attempt_count++, 3));
  if (route.link == nullptr) {
    if (MayRouteBy(*control_->GetMap())) {
      cause = "it has not been placed on a leaf";
    } else if (has_outlived_leases_) {
      cause = "the master has not admitted this aggregator";
    }
  } else if (route.link->is_suspected) {
    if (now - route.link->suspicion_time >= kFailoverRetryTimeout)
      cause = "its leaf does not answer";
    delay = std::min(delay, kMaxFailoverRetryDelay);
  } else if (route.is_refused || route.failure_time > now - kMaxFailoverDuration) {
    if (now - refusal_time >= kFailoverRetryTimeout) {
      cause = route.is_refused ? "its primary is not serving" : "a failover is in progress";
    }
    delay = std::min(delay, kMaxFailoverRetryDelay);
  }
  // A statement of many partitions can meet one move after another. Each has its own timeout.
  if (cause == nullptr && now - std::max(refusal_time, route.move_time) >= kMoveRetryTimeout) {
    cause = "its primary is not serving";
  }
  if (cause != nullptr) {
    route.failure_time = now;
    return MakeError(errors::kRetryable, "partition {} is unavailable: {}; try again", partition,
                     cause);
  }
  const io::PhaseScope phase(Phase::kClusterWait);
  SleepWithJitter(delay);
  return OkStatus();
}

Status Router::WaitForAdmission(PartitionId partition, AdmissionRequest& request) {
  for (;;) {
    Link* link = FindLink(partition);
    if (link == nullptr || link->is_suspected) return OkStatus();
    const AdmissionResult result = call_admission_.WaitForRoom(link->windows, request);
    if (result == AdmissionResult::kAdmitted && link == FindLink(partition)) return OkStatus();
    TL_RETURN_IF_ERROR(*request.interruption);
    if (result != AdmissionResult::kRefused) continue;
    ++link->unreported_shed_count;
    ScheduleTick();
    return MakeOverloadError("the leaf of partition {} gets more requests than it can serve",
                             partition);
  }
}

void Router::WaitForPrepareCapacity(const Link& link) const {
  const MonotonicTime deadline = clock_.GetMonotonicTime() + kMaxPrepareDelay;
  while (link.prepare_count >= kMaxPrepareCount && !link.is_suspected &&
         clock_.GetMonotonicTime() < deadline) {
    const io::PhaseScope phase(Phase::kAggregatorQueue);
    SleepWithJitter(kPreparePollPeriod);
  }
}

void Router::SleepWithJitter(Duration minimum) const {
  io::SleepFiber(minimum + Duration((*environment_.random)() % minimum.count()));
}

bool Router::IsAvailable(PartitionId partition) const {
  const Route& route = routes_[partition];
  return route.link != nullptr && !route.link->is_suspected && !route.link->is_down_in_map &&
         !route.is_refused &&
         route.failure_time < environment_.clock->GetMonotonicTime() - kMaxFailoverDuration;
}

bool Router::IsConfirmed(const Link& link) const {
  return link.has_answered && link.reply_time > clock_.GetMonotonicTime() - kMaxReplyAge;
}

void Router::NoteStalledLeaf(NodeId leaf_id) {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  for (const auto& link : links_) {
    if (link->channel.endpoint().node_id == leaf_id) link->stall_time = now;
  }
}

bool Router::HasStalledLeaf(PartitionId partition) const {
  const Link* link = FindLink(partition);
  return link != nullptr &&
         link->stall_time > environment_.clock->GetMonotonicTime() - kMaxFailoverDuration;
}

void Router::StartRequest(Request& request, Timestamp transaction) {
  if (free_request_slots_.empty()) {
    TL_CHECK(request_slots_.size() < kRequestSlotCount);
    free_request_slots_.push_back(request_slots_.size());
    request_slots_.push_back({.last_id = request_slots_.size()});
  }
  RequestSlot& slot = request_slots_[free_request_slots_.back()];
  free_request_slots_.pop_back();
  slot = {&request, transaction, slot.last_id + kRequestSlotCount};
  request.id = slot.last_id;
  request.round_trip = {.start_time = clock_.GetMonotonicTime()};
  ++request.link->request_count;
  request.link->prepare_count += request.prepare_count;
  if (request.fencing_token != 0) {
    request.link->channel.DeferMessage(FencingToken{request.id, request.fencing_token});
  }
  ScheduleTick();
}

void Router::FinishRequest(Request& request) {
  const uint32_t index = std::exchange(request.id, 0) % kRequestSlotCount;
  request_slots_[index].request = nullptr;
  request_slots_[index].transaction = 0;
  free_request_slots_.push_back(index);
  --request.link->request_count;
  request.link->prepare_count -= request.prepare_count;
  RemoveFromWindow(request, /*permission=*/nullptr, {});
}

void Router::RemoveFromWindow(Request& request, const CallWindow* permission, MonotonicTime now) {
  if (FlowWindow* window = std::exchange(request.window, nullptr))
    call_admission_.RemoveCall(*window, permission, now);
}

void Router::AbandonRequest(Request& request) {
  request.link->channel.Send(Cancel{request.id});
  FinishRequest(request);
}

bool Router::HasSentProgram(const access::Program& program) const {
  return program_slots_by_id_.contains(program.id);
}

uint32_t Router::DefineProgramOnLink(Link& link, const access::Program& program) {
  uint32_t slot = 0;
  if (const auto entry = program_slots_by_id_.find(program.id);
      entry != program_slots_by_id_.end()) {
    slot = entry->second;
  } else if (program.code.size() <= kMaxCachedProgramSize) {
    slot = next_program_slot_;
    next_program_slot_ = slot + 1 == kProgramSlotCount ? 1 : slot + 1;
    if (slot == program_slots_.size()) program_slots_.emplace_back();
    program_slots_by_id_.erase(std::exchange(program_slots_[slot].id, program.id));
    program_slots_by_id_[program.id] = slot;
    ++program_slots_[slot].version;
  }
  if (slot >= link.program_versions.size()) link.program_versions.resize(slot + 1);
  const uint32_t version = program_slots_[slot].version;
  if (slot == 0 || std::exchange(link.program_versions[slot], version) != version) {
    link.channel.DeferMessage(DefineProgram::Describe(slot, program));
  }
  return slot;
}

Link& Router::FindOrCreateLink(rpc::Endpoint endpoint) {
  Link*& link = links_by_endpoint_[endpoint];
  if (link == nullptr) {
    link =
        links_
            .emplace_back(std::make_unique<Link>(Link{Channel(
                transport_, endpoint, rpc::Service::kRequest, &cluster_clock_.payload_header())}))
            .get();
  }
  return *link;
}

void Router::HandleMessages(const rpc::Message& message) {
  Link& link = FindOrCreateLink(message.sender);
  link.silent_tick_count = 0;
  link.is_suspected = false;
  link.has_answered = true;
  using Handlers =
      MessageHandlers<&Router::HandleReply, &Router::HandleResolveReply, &Router::HandlePing,
                      &Router::HandleDeadlockProbe, &Router::HandleAcknowledgeCallPart,
                      &Router::HandleOutputPart, &Router::HandleCallStarted>;
  bool is_in_range = true;
  const bool is_valid =
      Handlers::DispatchPayload(message.payload, [&](auto handler, const auto& decoded) {
        is_in_range = is_in_range && HasValidTimestamps(decoded);
        if (is_in_range) (this->*handler)(link, decoded);
      });
  if (!is_valid || !is_in_range) transport_->CloseLink(message.sender);
}

void Router::RecordPosition(const Reply::Partition& partition) {
  if (partition.id >= routes_.size()) return;
  acknowledgements_.RecordPosition(partition.id, {partition.epoch, partition.lsn});
}

Request* Router::FindRequest(const Link& link, uint64_t request_id) const {
  const uint64_t index = request_id % kRequestSlotCount;
  Request* request = index < request_slots_.size() ? request_slots_[index].request : nullptr;
  return request != nullptr && request->id == request_id && request->link == &link ? request
                                                                                   : nullptr;
}

void Router::HandleAcknowledgeCallPart(Link& link, const AcknowledgeCallPart& acknowledgement) {
  if (Request* request = FindRequest(link, acknowledgement.request_id)) {
    request->call_part_credit += acknowledgement.credit;
    request->event->Notify();
  }
}

void Router::HandleCallStarted(Link& link, const CallStarted& message) {
  if (Request* request = FindRequest(link, message.request_id))
    RemoveFromWindow(*request, &message.window, clock_.GetMonotonicTime());
}

void Router::HandleOutputPart(Link& link, const OutputPart& part) {
  Request* request = FindRequest(link, part.request_id);
  if (request == nullptr || request->output_memory == nullptr || !request->output_status.ok() ||
      part.target_index >= request->target_indexes.size())
    return;
  if (part.target_index >= request->outputs.size()) {
    const size_t size = request->output_memory->size() + part.total_size;
    if (!request->output_memory->TryResize(size)) {
      request->output_status = MakeMemoryError("The result of a locking read", size);
      return;
    }
    request->outputs.resize(part.target_index + 1);
    request->outputs.back().reserve(part.total_size);
  }
  request->outputs[part.target_index].append(part.bytes);
}

void Router::HandleReply(Link& link, const Reply& reply) {
  clock_.ObserveTimestamp(reply.timestamp);
  if (clock_.LeadsWallClockBy(kMaxUnannouncedLead)) [[unlikely]] {
    AnnounceClock();
  }
  link.reply_time = clock_.GetMonotonicTime();
  link.scan_parallelism = reply.scan_parallelism;
  link.is_low_on_space = reply.is_low_on_space;
  Request* request = FindRequest(link, reply.request_id);
  if (request == nullptr) return;
  const CallWindow window =
      reply.request_limit != 0 ? CallWindow{reply.request_limit} : reply.window;
  RemoveFromWindow(*request, &window, link.reply_time);
  if (request->min_commit_timestamp != 0 && reply.has_more_chunks) {
    request->min_commit_timestamp = reply.timestamp;
    return;
  }
  link.meter.RecordReply(reply, environment_.loop->GetPollWindow(*environment_.clock),
                         link.reply_time, request->round_trip);
  request->has_reply = true;
  request->status = reply.status.ok() ? request->output_status : reply.status;
  request->timestamp = reply.timestamp;
  request->revealed_time = reply.revealed_time;
  request->has_writes = reply.has_writes;
  request->has_increments = reply.has_increments;
  request->has_commit_dependency = reply.has_commit_dependency;
  request->needs_staging = reply.needs_staging;
  request->output_part_counts.assign(reply.output_part_counts.begin(),
                                     reply.output_part_counts.end());
  if (!reply.write_conflicts.empty()) request->write_conflicts = reply.write_conflicts;
  if (!reply.chunk.empty()) request->outputs.emplace_back(reply.chunk);
  request->split_chunk_size += reply.split_chunk_size;
  for (const Reply::Partition& partition : reply.read_positions) RecordPosition(partition);
  for (const Reply::Partition& partition : reply.partitions) {
    if (partition.id >= routes_.size()) continue;
    RecordPosition(partition);
    if (reply.is_draining) routes_[partition.id].move_time = clock_.GetMonotonicTime();
    request->partitions.push_back(partition.id);
    if (request->outputs.size() < request->partitions.size()) {
      request->outputs.emplace_back(partition.output);
    }
  }
  if (!reply.has_more_chunks) FinishRequest(*request);
  request->event->Notify();
}

void Router::HandleResolveReply(Link&, const ResolveReply& reply) {
  clock_.ObserveTimestamp(reply.timestamp);
  RecordPosition(reply.partition);
  resolver_.HandleReply(reply);
}

void Router::HandlePing(Link& link, const Ping& ping) {
  const uint64_t map_version = control_->GetMap()->version();
  if (ping.map_version > map_version) {
    control_->ReportNewerMap(link.channel.endpoint().node_id, ping.map_version);
  }
  // A shard that refuses a request reports its version, and may be the one that is behind.
  if (ping.is_answer && ping.map_version >= map_version) return;
  link.channel.Send(Ping{.is_answer = true,
                         .map_version = map_version,
                         .clock = ping.clock_query == 0 ? 0 : clock_.latest(),
                         .clock_query = ping.clock_query});
}

void Router::HandleDeadlockProbe(Link&, const DeadlockProbe& probe) {
  if (probe.target.coordinator_id != coordinator_id_ || probe.target.start_timestamp == 0) return;
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  if (now - probe_window_start_ > kProbeWindow) {
    probe_window_start_ = now;
    recent_probes_.clear();
  }
  // A transaction that waits on many shards sends the same probe from each of them.
  if (!recent_probes_.emplace(probe.target, probe.initiator, probe.youngest).second) return;
  for (const RequestSlot& slot : request_slots_) {
    if (slot.transaction == probe.target.start_timestamp) slot.request->link->channel.Send(probe);
  }
}

void Router::HandleMapChanged() {
  const topology::ClusterMap& map = *control_->GetMap();
  absl::flat_hash_set<NodeId> down_node_ids;
  for (const topology::Node& node : map.state().nodes()) {
    if (node.is_down() && !HasHandedOver(map, node)) down_node_ids.insert(node.id());
  }
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  routes_.resize(std::max<size_t>(routes_.size(), map.partition_count()));
  repair_map_ = nullptr;
  for (const PartitionId id : unsettled_partitions_.SelectPartitions(map, IsMovingOrUnrepaired)) {
    const topology::Partition& partition = map.GetPartition(id);
    if (partition.unrepaired_epoch() != 0) repair_map_ = control_->GetMap();
    if (IsPlannedMove(partition, /*has_new_primary=*/false)) routes_[id].failure_time = kNever;
  }
  const bool may_route = MayRouteBy(map);
  if (std::exchange(may_route_, may_route) != may_route) routed_partitions_ = {};
  const std::vector<PartitionId> changed_ids =
      map.partition_table().ListUnsharedIds(routed_partitions_);
  routed_partitions_ = map.partition_table();
  if (!changed_ids.empty()) call_admission_.ReleaseWaiters();
  for (const PartitionId id : changed_ids) {
    Route& route = routes_[id];
    const std::optional<rpc::Endpoint> primary = map.FindPrimary(id);
    Link* link = primary && may_route ? &FindOrCreateLink(*primary) : nullptr;
    if (route.link != nullptr && route.link != link &&
        (route.link->is_suspected ||
         down_node_ids.contains(route.link->channel.endpoint().node_id))) {
      route.failure_time = now;
      // The partner may have failed too. A write to it would then wait for one of them to return.
      if (link != nullptr) link->has_answered = false;
    } else if (IsPlannedMove(map.GetPartition(id), /*has_new_primary=*/route.link != link)) {
      // An earlier failover has ended, also if no statement of this thread has seen that.
      route.failure_time = kNever;
    }
    const NodeId move_target_id = map.GetPartition(id).move_target_node_id();
    if (std::exchange(route.move_target_id, move_target_id) != move_target_id ||
        route.link != link) {
      route.move_time = now;
    }
    if (route.link != nullptr) --route.link->primary_count;
    route.link = link;
    route.epoch = map.GetPartition(id).epoch();
    route.is_refused = map.GetPartition(id).refusal() != topology::Partition::NO_REFUSAL;
    if (link != nullptr) ++link->primary_count;
  }
  for (const auto& link : links_) {
    const bool is_down = down_node_ids.contains(link->channel.endpoint().node_id);
    const bool was_down = std::exchange(link->is_down_in_map, is_down);
    // A write to the last copy of a lost pair would wait, and end with an unknown outcome.
    if (is_down && !was_down && link->primary_count > 0 && !link->is_suspected) {
      SuspectLink(*link);
      link->needs_ping = true;
      ScheduleTick();
    }
    if (link->request_count == 0) continue;
    // A demoted primary answers its requests once it has this map.
    is_down && !was_down ? transport_->CloseLink(link->channel.endpoint()) : SendPing(*link);
  }
  resolver_.HandleMapChanged();
}

void Router::HandleLinkFailure(rpc::Endpoint endpoint) {
  const auto entry = links_by_endpoint_.find(endpoint);
  if (entry == links_by_endpoint_.end()) return;
  Link& link = *entry->second;
  ++link.generation;
  link.has_answered = false;
  link.program_versions.clear();
  link.silent_tick_count = 0;
  link.channel.Restart();
  if (link.request_count > 0) {
    const Status status = MakeError(errors::kInDoubt, "the connection to its leaf has failed");
    for (const RequestSlot& slot : request_slots_) {
      Request* request = slot.request;
      if (request == nullptr || request->link != &link) continue;
      request->has_reply = true;
      request->status = status;
      request->round_trip = {.reply_time = clock_.GetMonotonicTime()};
      FinishRequest(*request);
      request->event->Notify();
    }
  }
  if (link.primary_count == 0) {
    link.is_suspected = false;
    return;
  }
  link.needs_ping = link.is_suspected;
  if (!link.is_suspected) {
    SuspectLink(link);
    SendPing(link);
  }
  ScheduleTick();
}

void Router::SuspectLink(Link& link) {
  link.is_suspected = true;
  call_admission_.ReleaseWaiters();
  link.suspicion_time = environment_.clock->GetMonotonicTime();
  for (Route& route : routes_) {
    if (route.link == &link) route.failure_time = link.suspicion_time;
  }
  for (const RequestSlot& slot : request_slots_) {
    if (slot.request != nullptr && slot.request->link == &link) slot.request->event->Notify();
  }
}

void Router::AnnounceClock() {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  // Restarted leaves continue from different timestamps, so the clock can jump again at once.
  if (clock_announcement_time_ > now - kClockAnnouncementPeriod &&
      SubtractTimestamps(clock_.latest(), announced_timestamp_) <=
          std::chrono::ceil<std::chrono::microseconds>((now - clock_announcement_time_) * 9 / 8 +
                                                       kMaxUnannouncedLead)) {
    return;
  }
  clock_announcement_time_ = now;
  announced_timestamp_ = clock_.CreateTimestamp();
  // As an answer, it gets none.
  const Ping ping{.is_answer = true,
                  .map_version = control_->GetMap()->version(),
                  .clock = announced_timestamp_};
  for (const auto& link : links_) {
    if (link->primary_count > 0 && !link->is_suspected) link->channel.Send(ping);
  }
}

void Router::SendPing(Link& link) { link.channel.Send(Ping{false, control_->GetMap()->version()}); }

void Router::ScheduleTick() {
  if (!tick_timer_.is_pending()) tick_timer_.Start(kTickPeriod, [this] { Tick(); });
}

void Router::Tick() {
  ++tick_count_;
  bool is_busy = false;
  for (const auto& link : links_) is_busy |= TickLink(*link);
  if (is_busy) ScheduleTick();
}

bool Router::TickLink(Link& link) {
  if (link.unreported_shed_count > 0) {
    link.channel.DeferMessage(ReportShedding{std::exchange(link.unreported_shed_count, 0)});
  }
  if (link.request_count == 0 && (!link.is_suspected || link.primary_count == 0)) {
    link.silent_tick_count = 0;
    link.is_suspected = false;
    return link.channel.Tick();
  }
  link.channel.Tick();
  const int tick_count = ++link.silent_tick_count;
  if (std::exchange(link.needs_ping, false) || tick_count == kPingTickCount) SendPing(link);
  if (tick_count == kSuspicionTickCount && !link.is_suspected) SuspectLink(link);
  if (tick_count >= kLinkTimeoutTickCount) transport_->CloseLink(link.channel.endpoint());
  if (tick_count == kProbeTickCount || (link.is_suspected && tick_count_ % kReportTickCount == 0)) {
    control_->ReportUnresponsiveNode(link.channel.endpoint().node_id);
  }
  return true;
}

}  // namespace twinleaf::transaction

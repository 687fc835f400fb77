#include "aggregator/connection/connection_set.h"

#include <algorithm>
#include <utility>

#include "aggregator/connection/connection_id.h"
#include "base/errors.h"

namespace twinleaf::aggregator {
namespace {

// How long interrupted statements may take to end. A commit that is in doubt takes up to 20 s.
constexpr Duration kInterruptionTimeout = std::chrono::seconds(25);

// Returns whether an aggregator that its map does not list may have to be made the master.
bool NeedsOperatorToJoin(const topology::ControlClient& control) {
  const topology::ClusterState& state = control.GetMap()->state();
  return state.version() != 0 && !control.HasMaster() && !WasRemoved(state, control.GetNodeId());
}

}  // namespace

ConnectionSet::ConnectionSet(ServerState* server, size_t index, const SqlThreadResources& resources)
    : index_(index),
      thread_(server, index, resources,
              [this](const PeerRequest& request) { return HandlePeerRequest(request); }),
      tick_timer_(resources.environment.loop),
      drain_timer_(resources.environment.loop),
      fibers_(resources.environment.loop, resources.environment.clock) {
  tick_timer_.StartPeriodic(std::chrono::seconds(1), [this] {
    for (const auto& [id, connection] : connections_) connection->HandleTick();
    thread_.connection_memory().UpdateReservation(fibers_.size());
    thread_.user_locks().CompletePendingReleases(thread_.control());
    LatencyHistory& history = thread_.server().latency_history;
    history.AddLeafRoundTrips(thread_.data_client().TakeLeafRoundTrips());
    if (index_ != 0) return;
    history.EndInterval(*thread_.server().SumPhaseHistograms(), *thread_.control().GetMap(),
                        thread_.GetTime());
  });
  thread_.control().AddMapListener([connections = weak_factory_.GetPointer()] {
    if (!connections) return;
    connections->CloseHoldersOfLostLocks();
    connections->DiscardTemporaryTablesAfterForce();
    connections->CloseProvisionalConnections();
  });
}

void ConnectionSet::Accept(std::unique_ptr<io::Socket> socket, bool exceeds_limit) {
  if (fibers_.handshakes.empty()) return StartConnection(std::move(socket), exceeds_limit);
  // Before its greeting, a connection has no TLS state, and connect_timeout does not run.
  fibers_.handshakes.Push(io::HandshakeQueue::Step::kGreeting,
                          [this, exceeds_limit, socket = std::move(socket)]() mutable {
                            StartConnection(std::move(socket), exceeds_limit);
                          });
}

void ConnectionSet::StartConnection(std::unique_ptr<io::Socket> socket, bool exceeds_limit) {
  std::unique_ptr<io::Stream> stream = thread_.environment().network->Attach(std::move(socket));
  const topology::Node* node = thread_.FindLocalNode();
  Status refusal = thread_.connection_memory().CheckConnections();
  if (exceeds_limit) {
    refusal = MakeError(errors::kTooManyConnections, "Too many connections: max_connections is {}",
                        thread_.options().max_connections);
  } else if (is_draining_) {
    refusal = MakeError(errors::kServerShutdown, "Server shutdown in progress");
  } else if (node == nullptr && !NeedsOperatorToJoin(thread_.control())) {
    refusal = MakeError(errors::kRetryable, "The aggregator has not joined its cluster");
  }
  if (!refusal.ok()) {
    uint8_t sequence = 0;
    mysql::MessageWriter writer(&stream->GetOutputBuffer(), &sequence);
    mysql::WriteError(refusal, writer);
    thread_.statistics().refused_connection_count.Add();
    --thread_.server().threads[index_].assigned_connection_count;
    return;
  }
  const uint32_t id =
      AllocateId(node != nullptr ? node->ordinal() : GetAggregatorOrdinal(UINT32_MAX));
  has_provisional_ids_ |= node == nullptr;
  connections_[id] = std::make_unique<ClientConnection>(&thread_, &fibers_, std::move(stream), id,
                                                        [this, id] { Remove(id); });
  thread_.statistics().accepted_connection_count.Add();
  thread_.statistics().open_connection_count.Add();
}

void ConnectionSet::Drain(Task callback) {
  is_draining_ = true;
  drain_callback_ = std::move(callback);
  if (connections_.empty()) return FinishDrain();
  for (const auto& [id, connection] : connections_) connection->CloseAfterTransaction();
  drain_timer_.Start(std::chrono::seconds(thread_.options().drain_timeout_seconds), [this] {
    for (const auto& [id, connection] : connections_) connection->CloseAfterInterruption();
    drain_timer_.Start(kInterruptionTimeout, [this] { FinishDrain(); });
  });
}

// The callback runs in a later iteration, so that the last rollbacks are sent first.
void ConnectionSet::FinishDrain() {
  drain_timer_.Start(Duration::zero(), std::exchange(drain_callback_, nullptr));
}

// Each thread uses the serial numbers with its own remainder.
uint32_t ConnectionSet::AllocateId(uint32_t ordinal) {
  const size_t thread_count = thread_.server().threads.size();
  while (true) {
    const uint32_t round = accepted_count_++ % (kSerialNumberCount / thread_count - 1);
    const uint32_t id = MakeConnectionId(ordinal, round * thread_count + index_ + 1);
    if (!connections_.contains(id)) return id;
  }
}

void ConnectionSet::Remove(uint32_t id) {
  thread_.server().connection_limiter.UnregisterConnection(id);
  connections_.erase(id);
  thread_.statistics().open_connection_count.Add(-1);
  --thread_.server().threads[index_].assigned_connection_count;
  if (drain_callback_ && connections_.empty()) FinishDrain();
}

void ConnectionSet::CloseHoldersOfLostLocks() {
  for (const auto& [name, claim] : thread_.user_locks().claims) {
    if (!claim.is_granted()) continue;
    const Status status = CheckUserLockGrant(thread_.FindLocalNode(), claim.map_version());
    if (!status.ok()) connections_.at(claim.connection_id())->Abort(status);
  }
}

void ConnectionSet::DiscardTemporaryTablesAfterForce() {
  const uint64_t sum = topology::SumLossEpochs(thread_.control().GetMap()->state());
  if (std::exchange(loss_epoch_sum_, sum) == sum) return;
  thread_.temporary_storage().PreventReuseOfReleasedIds();
  const Status reason = MakeError(errors::kConnectionAborted,
                                  "The session has lost its temporary tables in a forced recovery");
  for (const auto& [id, connection] : connections_) {
    if (connection->HasTemporaryTables()) connection->Abort(reason);
  }
}

void ConnectionSet::CloseProvisionalConnections() {
  if (!has_provisional_ids_ || thread_.FindLocalNode() == nullptr) return;
  has_provisional_ids_ = false;
  for (const auto& [id, connection] : connections_) connection->CloseAfterTransaction();
}

PeerReply ConnectionSet::HandlePeerRequest(const PeerRequest& request) {
  const auto is_covered = [&](const ClientConnection& connection) {
    return !request.has_user() ||
           (!request.user().empty() && request.user() == connection.GetUser());
  };
  PeerReply reply;
  if (request.kind() == PeerRequest::LIST_STATEMENT_SHAPES) {
    thread_.statement_statistics().ListShapes(thread_.GetTime(), reply);
  } else if (request.kind() == PeerRequest::RESET_STATEMENT_SHAPES) {
    thread_.statement_statistics().Reset();
  } else if (request.kind() == PeerRequest::LIST_DEADLOCK_VICTIMS) {
    thread_.statement_statistics().ListVictims(reply);
  } else if (request.kind() == PeerRequest::FIND_USER_LOCK) {
    UserLockTable& table = thread_.user_locks();
    table.min_map_version = std::max(table.min_map_version, request.map_version());
    if (const auto id = thread_.schema_service().FindConnectionWithJob(request.lock_name())) {
      reply.mutable_lock_claim()->set_connection_id(*id);
      reply.mutable_lock_claim()->set_is_granted(true);
    } else if (const UserLockClaim* claim = table.FindClaim(request.lock_name())) {
      *reply.mutable_lock_claim() = *claim;
    }
  } else if (request.kind() == PeerRequest::LIST_TRANSACTIONS) {
    for (const auto& [id, connection] : connections_) {
      Process process;
      connection->Describe(&process);
      if (process.is_running() || process.is_in_transaction())
        *reply.add_processes() = std::move(process);
    }
  } else if (request.kind() == PeerRequest::LIST_PROCESSES) {
    for (const auto& [id, connection] : connections_) {
      if (is_covered(*connection)) connection->Describe(reply.add_processes());
    }
  } else if (const auto found = connections_.find(request.connection_id());
             found != connections_.end()) {
    reply.set_has_connection(true);
    reply.set_is_killed(is_covered(*found->second));
    if (reply.is_killed() && request.kind() == PeerRequest::KILL_QUERY) found->second->Interrupt();
    if (reply.is_killed() && request.kind() == PeerRequest::KILL_CONNECTION) found->second->Close();
  }
  return reply;
}

}  // namespace twinleaf::aggregator

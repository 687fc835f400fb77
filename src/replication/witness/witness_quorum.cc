#include "replication/witness/witness_quorum.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "replication/timing.h"
#include "topology/witness_selection.h"

namespace twinleaf::replication {

void WitnessQuorum::FollowMap(const topology::Partition& partition) {
  if (partition.epoch() == epoch_ && partition.witness_version() == witness_version_) return;
  epoch_ = partition.epoch();
  witness_version_ = partition.witness_version();
  witness_ids_.assign(partition.witness_ids().begin(), partition.witness_ids().end());
  candidate_ids_.clear();
  is_proposed_ = false;
}

void WitnessQuorum::PublishState(const WitnessState& state) {
  TL_CHECK(state.position.epoch <= epoch_, "partition {}: the position has epoch {}, the map {}",
           id_, state.position.epoch, epoch_);
  if (published_state_.Covers(state)) return;
  published_state_.Merge(state);
  SendPublishedState();
}

LogPosition WitnessQuorum::GetWitnessedPosition() const {
  const LogPosition position = GetQuorumPosition(witness_ids_);
  return is_proposed_ ? std::min(position, GetQuorumPosition(candidate_ids_)) : position;
}

void WitnessQuorum::RunWhenWitnessed(LogPosition position, Task task) {
  waiting_tasks_.emplace_back(position, std::move(task));
  RunWitnessedTasks();
}

void WitnessQuorum::RunWitnessedTasks() {
  while (!waiting_tasks_.empty() && waiting_tasks_.front().first <= GetWitnessedPosition()) {
    Task task = std::move(waiting_tasks_.front().second);
    waiting_tasks_.pop_front();
    task();
  }
}

void WitnessQuorum::HandleTick() {
  RunWitnessedTasks();
  if (GetWitnessedPosition() >= awaited_position_) {
    awaited_position_ = published_state_.position;
    stalled_tick_count_ = 0;
  } else if (IsStalled()) {
    waiting_tasks_.clear();
  } else {
    ++stalled_tick_count_;
  }
}

bool WitnessQuorum::IsStalled() const { return stalled_tick_count_ >= kWitnessTimeoutTickCount; }

void WitnessQuorum::RenewRequests() {
  if (!is_proposed_) {
    candidate_ids_ = client_->GetPreferredWitnesses();
    if (candidate_ids_ == witness_ids_) candidate_ids_.clear();
  }
  SendPublishedState();
}

std::span<const NodeId> WitnessQuorum::ProposeWitnesses(LogPosition position) {
  const auto has_answered = [this](NodeId witness_id) {
    return client_->FindStoredState(witness_id, id_) != nullptr;
  };
  is_proposed_ |= !candidate_ids_.empty() && std::ranges::all_of(candidate_ids_, has_answered) &&
                  GetQuorumPosition(candidate_ids_) >= position;
  return is_proposed_ ? candidate_ids_ : std::span<const NodeId>();
}

void WitnessQuorum::SendPublishedState() {
  // A commit needs only a quorum. The other witness is a standby, and syncs less often.
  size_t missing_count = GetWriteQuorumSize(witness_ids_.size());
  size_t standby_count = witness_ids_.size() / 2;
  for (const NodeId node_id : witness_ids_) {
    const bool is_standby =
        standby_count > 0 && (missing_count == 0 || client_->IsLagging(node_id));
    --(is_standby ? standby_count : missing_count);
    client_->SendEntry(
        node_id, {id_, published_state_},
        is_standby ? WitnessClient::Delivery::kDelayed : WitnessClient::Delivery::kImmediate);
  }
  for (const NodeId node_id : candidate_ids_) client_->SendEntry(node_id, {id_, published_state_});
}

LogPosition WitnessQuorum::GetQuorumPosition(std::span<const NodeId> witness_ids) const {
  absl::InlinedVector<LogPosition, topology::kWitnessCount> positions;
  for (const NodeId witness_id : witness_ids) {
    const WitnessState* state = client_->FindStoredState(witness_id, id_);
    if (state != nullptr) positions.push_back(state->position);
  }
  const size_t quorum_size = GetWriteQuorumSize(witness_ids.size());
  if (positions.size() < quorum_size) return {};
  std::ranges::sort(positions, std::greater());
  return positions[quorum_size - 1];
}

}  // namespace twinleaf::replication

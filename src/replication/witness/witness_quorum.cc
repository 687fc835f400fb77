#include "replication/witness/witness_quorum.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <optional>

#include "base/check.h"
#include "replication/timing.h"
#include "topology/witness_selection.h"

namespace twinleaf::replication {
namespace {

// The lease is requested by itself, also from the voters, once the updates have missed a renewal.
constexpr Duration kLeaseRequestThreshold = kLeaseDuration - kTickPeriod * 3 / 2;

LogPosition GetStatePosition(const WitnessAnswer& answer) { return answer.entry.state.position; }

// The value of each node that has answered, and whether the node counts fully. A quorum with a node
// that does not, because it may have lost a fence, needs one more member.
template <typename Value>
using Votes = absl::InlinedVector<std::pair<Value, bool>, 2 * topology::kWitnessCount>;

// Returns the highest value that a quorum of `votes` reaches.
template <typename Value>
std::optional<Value> GetQuorumValue(Votes<Value> votes, size_t quorum_size) {
  std::ranges::sort(votes, std::greater());
  size_t vote_count = 0;
  size_t full_vote_count = 0;
  for (const auto& [value, counts_fully] : votes) {
    ++vote_count;
    if (counts_fully) ++full_vote_count;
    if (vote_count > quorum_size || full_vote_count == quorum_size) return value;
  }
  return std::nullopt;
}

}  // namespace

template <typename Getter>
LogPosition WitnessQuorum::GetQuorumPosition(const Members& members, Getter get_position) const {
  const std::vector<NodeId>& ids = members.witness_ids;
  const bool needs_current_epoch = HasWitnessLog() && NeedsCurrentEpoch(ids.size());
  Votes<LogPosition> votes;
  for (const NodeId witness_id : ids) {
    if (const WitnessAnswer* answer = client_->FindAnswer(witness_id, log_->id())) {
      votes.emplace_back(std::invoke(get_position, *answer),
                         answer->is_epoch_current || !needs_current_epoch);
    }
  }
  return GetQuorumValue(std::move(votes), GetWriteQuorumSize(ids.size())).value_or(LogPosition{});
}

template <typename Getter>
LogPosition WitnessQuorum::GetJointPosition(Getter get_position) const {
  const LogPosition position = GetQuorumPosition(members_, get_position);
  return is_proposed_ ? std::min(position, GetQuorumPosition(next_members_, get_position))
                      : position;
}

void WitnessQuorum::FollowMap(const topology::Partition& partition) {
  const Epoch old_log_epoch = std::exchange(log_epoch_, partition.witness_log_epoch());
  if (HasWitnessLog() && log_epoch_ != old_log_epoch) {
    client_->ForgetPartition(log_->id());
    lease_expiry_ = MonotonicTime::min();
  }
  if (partition.epoch() == epoch_ && partition.witness_version() == witness_version_) return;
  epoch_ = partition.epoch();
  witness_version_ = partition.witness_version();
  members_ = {{partition.witness_ids().begin(), partition.witness_ids().end()},
              {partition.lease_voter_ids().begin(), partition.lease_voter_ids().end()}};
  next_members_ = {};
  is_proposed_ = false;
}

void WitnessQuorum::PublishState(const WitnessState& state) {
  TL_CHECK(state.position.epoch <= epoch_, "partition {}: the position has epoch {}, the map {}",
           log_->id(), state.position.epoch, epoch_);
  if (published_state_.Covers(state)) return;
  published_state_.Merge(state);
  SendUpdates();
}

WitnessUpdate WitnessQuorum::GetUpdate() const {
  return {{log_->id(), published_state_}, epoch_, log_epoch_, log_->last()};
}

void WitnessQuorum::SendUpdates() {
  const WitnessUpdate update = GetUpdate();
  const PartitionLog* log = HasWitnessLog() ? log_ : nullptr;
  // A commit needs only a quorum. The other witness is a standby, and syncs less often.
  size_t missing_count = GetWriteQuorumSize(members_.witness_ids.size());
  size_t standby_count = members_.witness_ids.size() / 2;
  for (const NodeId node_id : members_.witness_ids) {
    const bool is_standby =
        standby_count > 0 && (missing_count == 0 || client_->IsLagging(node_id) ||
                              (RefusesRecords(node_id) && !NeedsPositions()));
    --(is_standby ? standby_count : missing_count);
    client_->SendUpdate(
        node_id, update, log,
        is_standby ? WitnessClient::Delivery::kDelayed : WitnessClient::Delivery::kImmediate);
  }
  for (const NodeId node_id : next_members_.witness_ids) client_->SendUpdate(node_id, update, log);
}

bool WitnessQuorum::RefusesRecords(NodeId witness_id) const {
  const WitnessAnswer* answer = client_->FindAnswer(witness_id, log_->id());
  return answer != nullptr && answer->refuses_records;
}

bool WitnessQuorum::NeedsPositions() const {
  return !HasWitnessLog() || NeedsPositions(members_.witness_ids) ||
         NeedsPositions(next_members_.witness_ids);
}

bool WitnessQuorum::NeedsPositions(std::span<const NodeId> witness_ids) const {
  bool is_refused = false;
  size_t usable_count = 0;
  for (const NodeId witness_id : witness_ids) {
    const WitnessAnswer* answer = client_->FindAnswer(witness_id, log_->id());
    if (answer != nullptr && answer->refuses_records) {
      is_refused = true;
    } else if ((answer == nullptr || answer->is_epoch_current ||
                !NeedsCurrentEpoch(witness_ids.size())) &&
               !client_->IsSuspected(witness_id)) {
      ++usable_count;
    }
  }
  return is_refused && usable_count < GetWriteQuorumSize(witness_ids.size());
}

LogPosition WitnessQuorum::GetRecordEnd() const {
  return GetJointPosition(&WitnessAnswer::record_end);
}

LogPosition WitnessQuorum::GetWitnessedPosition() const {
  return GetJointPosition(&WitnessAnswer::GetHighestPosition);
}

MonotonicTime WitnessQuorum::GetLeaseExpiry(std::span<const NodeId> node_ids, size_t quorum_size,
                                            bool needs_current_epoch) const {
  Votes<MonotonicTime> votes;
  for (const NodeId node_id : node_ids) {
    if (const WitnessClient::Lease* lease = client_->FindLease(node_id, log_->id())) {
      votes.emplace_back(lease->request_time + kLeaseDuration,
                         lease->is_epoch_current || !needs_current_epoch);
    }
  }
  return GetQuorumValue(std::move(votes), quorum_size).value_or(MonotonicTime::min());
}

MonotonicTime WitnessQuorum::GetWitnessLeaseExpiry(const Members& members) const {
  const std::vector<NodeId>& ids = members.witness_ids;
  return GetLeaseExpiry(ids, GetWriteQuorumSize(ids.size()), NeedsCurrentEpoch(ids.size()));
}

// A candidate fences only one member of each majority of the voters.
MonotonicTime WitnessQuorum::GetLeaseExpiry(const Members& members) const {
  const std::vector<NodeId>& ids = members.lease_voter_ids;
  return std::max(GetWitnessLeaseExpiry(members),
                  GetLeaseExpiry(ids, GetMajoritySize(ids.size()), /*needs_current_epoch=*/true));
}

bool WitnessQuorum::HasLease(MonotonicTime now) const {
  if (now < lease_expiry_) return true;
  lease_expiry_ = GetLeaseExpiry(members_);
  if (is_proposed_) lease_expiry_ = std::min(lease_expiry_, GetLeaseExpiry(next_members_));
  return now < lease_expiry_;
}

void WitnessQuorum::RunWhenWitnessed(LogPosition position, Task task) {
  waiting_tasks_.emplace_back(position, std::move(task));
  RunWitnessedTasks();
}

// Records do not count, because the witnesses delete them when a replica is admitted.
void WitnessQuorum::RunWitnessedTasks() {
  while (!waiting_tasks_.empty() &&
         waiting_tasks_.front().first <= GetJointPosition(&GetStatePosition)) {
    Task task = std::move(waiting_tasks_.front().second);
    waiting_tasks_.pop_front();
    task();
  }
}

void WitnessQuorum::HandleTick() {
  RunWitnessedTasks();
  if (GetWitnessedPosition() >= awaited_position_) {
    awaited_position_ = NeedsPositions() ? published_state_.position : log_->last();
    stalled_tick_count_ = 0;
  } else if (IsStalled()) {
    waiting_tasks_.clear();
  } else {
    ++stalled_tick_count_;
  }
}

bool WitnessQuorum::IsStalled() const { return stalled_tick_count_ >= kWitnessTimeoutTickCount; }

void WitnessQuorum::RenewRequests(const topology::ClusterState& state, MonotonicTime now) {
  if (!is_proposed_) {
    next_members_.witness_ids = client_->GetPreferredWitnesses();
    next_members_.lease_voter_ids = members_.lease_voter_ids;
    if (HasWitnessLog()) {
      next_members_.lease_voter_ids.assign(state.voter_ids().begin(), state.voter_ids().end());
    }
    if (next_members_ == members_) next_members_.witness_ids.clear();
  }
  SendUpdates();
  if (!HasWitnessLog()) return;
  const auto renew_lease = [&](const Members& members) {
    if (GetWitnessLeaseExpiry(members) > now + kLeaseRequestThreshold) return;
    for (const NodeId id : members.witness_ids) client_->RequestLease(id, log_->id(), epoch_);
    for (const NodeId id : members.lease_voter_ids) client_->RequestLease(id, log_->id(), epoch_);
  };
  renew_lease(members_);
  if (is_proposed_) renew_lease(next_members_);
}

const WitnessQuorum::Members* WitnessQuorum::ProposeMembers(LogPosition position) {
  if (is_proposed_) return &next_members_;
  const auto has_answered = [this](NodeId witness_id) {
    return client_->FindAnswer(witness_id, log_->id()) != nullptr;
  };
  if (next_members_.witness_ids.empty() ||
      !std::ranges::all_of(next_members_.witness_ids, has_answered) ||
      GetQuorumPosition(next_members_, &WitnessAnswer::GetHighestPosition) < position) {
    return nullptr;
  }
  is_proposed_ = true;
  lease_expiry_ = MonotonicTime::min();
  return &next_members_;
}

}  // namespace twinleaf::replication

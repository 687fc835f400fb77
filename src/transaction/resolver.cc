#include "transaction/resolver.h"

#include <algorithm>
#include <limits>
#include <set>
#include <utility>
#include <vector>

#include "base/check.h"

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

constexpr Epoch kAnswered = std::numeric_limits<Epoch>::max();

bool IsQuery(Resolve::Action action) {
  return action != Resolve::Action::kCommit && action != Resolve::Action::kAbort;
}

}  // namespace

Resolver::Resolver(const io::Environment& environment, topology::ControlClient* control,
                   Sender send, LinkCloser close_link)
    : control_(control),
      send_(std::move(send)),
      close_link_(std::move(close_link)),
      next_operation_id_((*environment.random)() >> 16),
      timer_(environment.loop) {}

void Resolver::Start(Resolve::Action action, TransactionId transaction, Timestamp timestamp,
                     std::span<const PartitionId> partitions, Duration timeout, Callback callback) {
  const uint64_t id = next_operation_id_++;
  Operation& operation = operations_[id];
  operation.action = action;
  operation.transaction = transaction;
  operation.timestamp = timestamp;
  operation.partitions.assign(partitions.begin(), partitions.end());
  std::ranges::sort(operation.partitions);
  operation.sent_epochs.resize(partitions.size());
  operation.unanswered_count = partitions.size();
  operation.ticks_until_timeout = CountTicks(timeout);
  operation.callback = std::move(callback);
  SendMessages(id, operation, false);
  if (!timer_.is_pending()) timer_.Start(kTickPeriod, [this] { Tick(); });
}

void Resolver::SendMessages(uint64_t id, Operation& operation, bool only_new_epochs) {
  // Shards defer their answers to decisions.
  if (!only_new_epochs) {
    operation.ticks_until_retry = CountTicks(IsQuery(operation.action) ? 200ms : 1000ms);
  }
  const topology::ClusterMap& map = *control_->GetMap();
  absl::InlinedVector<std::pair<rpc::Endpoint, PartitionId>, 4> targets;
  for (size_t i = 0; i < operation.partitions.size(); ++i) {
    const PartitionId partition = operation.partitions[i];
    Epoch& sent_epoch = operation.sent_epochs[i];
    if (sent_epoch == kAnswered || partition >= map.partition_count()) continue;
    const Epoch epoch = map.GetPartition(partition).epoch();
    if (std::exchange(sent_epoch, epoch) == epoch && only_new_epochs) continue;
    if (const auto primary = map.FindPrimary(partition)) targets.emplace_back(*primary, partition);
  }
  std::ranges::sort(targets);
  Resolve message{id, operation.action, operation.transaction, operation.timestamp};
  for (size_t i = 0; i < targets.size(); ++i) {
    const auto [endpoint, partition] = targets[i];
    message.partitions.push_back({partition, map.GetPartition(partition).epoch()});
    if (i + 1 == targets.size() || targets[i + 1].first != endpoint) {
      send_(endpoint, message);
      message.partitions.clear();
    }
  }
}

void Resolver::HandleReply(const ResolveReply& reply) {
  const auto entry = operations_.find(reply.operation_id);
  if (entry == operations_.end()) return;
  Operation& operation = entry->second;
  const auto partition = std::ranges::lower_bound(operation.partitions, reply.partition.id);
  if (partition == operation.partitions.end() || *partition != reply.partition.id) return;
  operation.is_silent = false;
  operation.is_outcome_needed |= reply.is_outcome_needed;
  if (reply.state == TransactionState::kUnavailable) {
    operation.ticks_until_retry = 1;
    return;
  }
  if (IsQuery(operation.action) && reply.state != TransactionState::kPrepared) {
    Finish(entry, {reply.state, reply.timestamp, std::string(reply.partition.output)});
    return;
  }
  Epoch& sent_epoch = operation.sent_epochs[partition - operation.partitions.begin()];
  if (std::exchange(sent_epoch, kAnswered) == kAnswered) return;
  TL_CHECK(operation.unanswered_count > 0);
  operation.highest_timestamp = std::max(operation.highest_timestamp, reply.timestamp);
  if (--operation.unanswered_count == 0) Finish(entry, {reply.state, operation.highest_timestamp});
}

void Resolver::HandleMapChanged() {
  for (auto& [id, operation] : operations_) SendMessages(id, operation, true);
}

void Resolver::Finish(Operations::iterator entry, Resolution resolution) {
  Operation operation = std::move(entry->second);
  operations_.erase(entry);
  resolution.is_outcome_needed = operation.is_outcome_needed;
  operation.callback(std::move(resolution), operation.partitions);
}

void Resolver::CloseSilentLinks() {
  ticks_until_link_check_ = CountTicks(2s);
  const topology::ClusterMap& map = *control_->GetMap();
  std::set<rpc::Endpoint> endpoints;
  for (auto& [id, operation] : operations_) {
    if (!IsQuery(operation.action) || !std::exchange(operation.is_silent, true)) continue;
    for (size_t i = 0; i < operation.partitions.size(); ++i) {
      const PartitionId partition = operation.partitions[i];
      if (operation.sent_epochs[i] == kAnswered || partition >= map.partition_count()) continue;
      if (const auto primary = map.FindPrimary(partition)) endpoints.insert(*primary);
    }
  }
  for (const rpc::Endpoint endpoint : endpoints) close_link_(endpoint);
}

void Resolver::Tick() {
  if (close_link_ && --ticks_until_link_check_ <= 0) CloseSilentLinks();
  std::vector<uint64_t> expired_ids;
  for (auto& [id, operation] : operations_) {
    if (--operation.ticks_until_timeout <= 0) {
      expired_ids.push_back(id);
    } else if (--operation.ticks_until_retry <= 0) {
      SendMessages(id, operation, false);
    }
  }
  for (const uint64_t id : expired_ids) Finish(operations_.find(id), {});
  if (!operations_.empty()) timer_.Start(kTickPeriod, [this] { Tick(); });
}

}  // namespace twinleaf::transaction

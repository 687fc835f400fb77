#include "transaction/participant/table_lock_fence.h"

#include <algorithm>
#include <array>

#include "base/errors.h"

namespace twinleaf::transaction {
namespace {

using locking::LockMessage;
using locking::Mode;

constexpr Duration kExpiryCheckPeriod = std::chrono::seconds(1);
// After this time, a write no longer names its table, which may have been dropped.
constexpr Duration kTableWriteLifetime = std::chrono::minutes(10);

bool HasConflict(const locking::ResourceSet& locked, const auto& tables, Mode mode) {
  return std::ranges::any_of(tables, [&](const access::TableVersion& table) {
    // Zero stands for the versions of views.
    return table.table_id != 0 && locked.ConflictsWith(table.table_id, mode);
  });
}

}  // namespace

void MergeOldWriteTimes(MonotonicTime min_time, TableWriteTimes& times) {
  std::map<uint64_t, MonotonicTime> merged_times;
  absl::erase_if(times, [&](const auto& entry) {
    if (entry.second >= min_time) return false;
    MonotonicTime& time = merged_times[entry.first.coordinator_id];
    time = std::max(time, entry.second);
    return true;
  });
  for (const auto& [coordinator_id, time] : merged_times)
    times.try_emplace({coordinator_id, TableWriter::kUnknownTableId}, time);
}

TableLockFence::TableLockFence(ShardState* shard) : shard_(shard) {
  shard->transport->SetHandler(rpc::Service::kTableLock,
                               [this](const rpc::Message& message) { HandleMessage(message); });
}

void TableLockFence::NoteCommit(Partition& partition, Lsn lsn) {
  const MonotonicTime now = GetTime();
  shard_->last_commit_time = now;
  PendingTableWrites& writes = partition.pending_table_writes();
  for (; !writes.empty() && writes.front().first <= lsn; writes.pop_front()) {
    shard_->table_write_times[writes.front().second] = now;
  }
  if (now >= next_merge_time_) [[unlikely]] {
    next_merge_time_ = now + kTableWriteLifetime;
    MergeOldWriteTimes(now - kTableWriteLifetime, shard_->table_write_times);
  }
}

void TableLockFence::HandlePeerLost(const Peer& peer) {
  if (peer.last_write_time) former_write_times_[peer.coordinator_id] = *peer.last_write_time;
}

bool TableLockFence::CheckLocks(Peer& peer, uint64_t request_id, PartitionId partition,
                                const CachedProgram& program) {
  const Safeguards& safeguards = shard_->options.safeguards;
  const MonotonicTime now = GetTime();
  // A program does not say which of its tables it only reads.
  const Mode mode = program.kind == access::Program::Kind::kWrite ? Mode::kWrite : Mode::kRead;
  for (const auto& [id, lock] : registry_.entries()) {
    if (!lock.HasEnded(now) && HasConflict(lock.resources, program.tables, mode) &&
        !lock.IsEnforcedBy(peer.coordinator_id) && safeguards.fences_unreachable_aggregators) {
      shard_->SendStatus(
          peer, request_id,
          MakeError(errors::kRetryable,
                    "a table is locked by a session whose aggregator has not reached "
                    "this one; try again"));
      return false;
    }
  }
  for (const auto& [id, holder] : holders_) {
    if (mode == Mode::kWrite && now >= holder.write_deadline &&
        peer.coordinator_id == MakeCoordinatorId(holder.boot_id, holder.endpoint.shard) &&
        HasConflict(holder.resources, program.tables, Mode::kRead) &&
        safeguards.fences_expired_lock_holders) {
      locking::SendReleaseQuery(*shard_->transport, holder.endpoint, id);
      shard_->RefuseRequest(peer, request_id, partition);
      return false;
    }
  }
  return true;
}

void TableLockFence::HandleMessage(const rpc::Message& message) {
  LockMessage body;
  if (!rpc::ParseProtobuf(message, body)) return;
  registry_.RemoveExpired(GetTime());
  if (body.has_release()) {
    registry_.Remove(body.id());
    holders_.erase(body.id());
  } else if (body.has_conflict_query()) {
    *body.mutable_conflict_reply() = registry_.HandleQuery(
        body.conflict_query(), MakeCoordinatorId(message.sender_boot_id, message.sender.shard));
    shard_->transport->SendProtobuf(message.sender, rpc::Service::kTableLock, body);
  } else if (body.has_request()) {
    std::optional<locking::LockReply> reply = HandleRequest(message, body.id(), body.request());
    if (!reply) return;
    *body.mutable_reply() = *std::move(reply);
    shard_->transport->SendProtobuf(message.sender, rpc::Service::kTableLock, body);
  } else {
    arbiter_.HandleMessage(message.sender, body);
  }
}

std::optional<locking::LockReply> TableLockFence::HandleRequest(
    const rpc::Message& message, locking::LockId id, const locking::LockRequest& request) {
  const MonotonicTime now = GetTime();
  const auto [found, is_new] =
      holders_.try_emplace(id, Holder{message.sender, message.sender_boot_id});
  Holder& holder = found->second;
  // A thread that the holder removes from an expired list can have begun a transaction.
  if (const auto* known = registry_.FindEntry(id);
      known != nullptr && now >= holder.write_deadline &&
      request.send_time() > known->request.send_time() &&
      !std::ranges::includes(request.enforcing_thread_ids(),
                             known->request.enforcing_thread_ids())) {
    registry_.Remove(id);
  }
  // The request can have been delayed, but it was sent after the reply that it names.
  if (request.last_reply_boot_id() == shard_->transport->GetBootId()) {
    holder.write_deadline = std::min(now, locking::DecodeTime(request.last_reply_time())) +
                            locking::kThreadListLifetime;
  }
  if (registry_.FindEntry(id) == nullptr) holder.log_tails.reset();
  std::optional<locking::LockReply> reply = registry_.HandleRequest(
      id, request, now, [&](const auto& lock) { return IsDrained(lock, holder); });
  if (is_new) holder.resources = registry_.entries().at(id).resources;
  if (!expiry_timer_.is_pending()) {
    expiry_timer_.Start(kExpiryCheckPeriod, [this] { RemoveExpiredLocks(); });
  }
  if (!reply) return reply;
  arbiter_.HandleRenewal(id, message.sender, *reply);
  reply->set_map_version(shard_->control->GetMap()->version());
  if (request.needs_write_report()) {
    *reply->mutable_write_report() = MakeWriteReport(holder.resources);
  }
  return reply;
}

bool TableLockFence::IsDrained(const locking::LockRegistry::Entry& lock, Holder& holder) const {
  if (!shard_->options.safeguards.drains_fenced_transactions) return true;
  // Readers wait for the outcome of a prepared branch.
  const auto is_open_conflict = [&](const BranchPointer& branch) {
    return !branch->is_prepared() && HasConflict(lock.resources, branch->tables, Mode::kWrite);
  };
  for (const auto& [id, peer] : shard_->peers) {
    if (!lock.IsEnforcedBy(peer->coordinator_id) &&
        std::ranges::any_of(shard_->branches.ListCoordinator(peer->coordinator_id),
                            is_open_conflict)) {
      return false;
    }
  }
  if (!holder.log_tails) {
    holder.log_tails.emplace();
    for (const auto& [id, partition] : shard_->partitions) {
      holder.log_tails->emplace_back(partition, partition->pipeline().last_lsn());
      partition->pipeline().ExpediteRecord(partition->pipeline().last_lsn());
    }
  }
  // A stalled partition answers no read, and the lock must not depend on its pair.
  std::erase_if(*holder.log_tails, [](const auto& tail) {
    const std::shared_ptr<Partition> partition = tail.first.lock();
    return partition == nullptr || partition->is_stopped() || partition->pipeline().IsStalled() ||
           partition->pipeline().committed_lsn() >= tail.second;
  });
  if (!holder.log_tails->empty()) return false;
  holder.log_tails.reset();
  return true;
}

std::optional<MonotonicTime> TableLockFence::FindConflictTime(
    uint64_t coordinator_id, const locking::ResourceSet& locked) const {
  const auto has_conflict = [&](const BranchPointer& branch) {
    return branch->may_change_visible_rows && HasConflict(locked, branch->tables, Mode::kWrite);
  };
  if (std::ranges::any_of(shard_->branches.ListCoordinator(coordinator_id), has_conflict)) {
    return GetTime();
  }
  std::optional<MonotonicTime> conflict_time;
  const TableWriteTimes& times = shard_->table_write_times;
  for (auto entry = times.lower_bound({coordinator_id, 0});
       entry != times.end() && entry->first.coordinator_id == coordinator_id; ++entry) {
    const TableId table_id = entry->first.table_id;
    if (conflict_time < entry->second &&
        (table_id == TableWriter::kUnknownTableId ||
         HasConflict(locked, std::array{access::TableVersion{table_id}}, Mode::kWrite))) {
      conflict_time = entry->second;
    }
  }
  return conflict_time;
}

locking::WriteReport TableLockFence::MakeWriteReport(const locking::ResourceSet& locked) const {
  const MonotonicTime now = GetTime();
  locking::WriteReport report;
  report.set_uptime_nanoseconds((now - start_time_).count());
  if (!shard_->options.safeguards.reports_unfenced_writes || !shard_->last_commit_time) {
    return report;
  }
  const auto add_writer = [&](uint64_t coordinator_id, MonotonicTime write_time) {
    const std::optional<MonotonicTime> conflict_time = FindConflictTime(coordinator_id, locked);
    if (!conflict_time) return;
    locking::WriteReport::Writer& writer = *report.add_writers();
    writer.set_thread_id(coordinator_id);
    writer.set_idle_nanoseconds(
        (now - std::min({write_time, *conflict_time, *shard_->last_commit_time})).count());
  };
  for (const auto& [id, write_time] : former_write_times_) add_writer(id, write_time);
  for (const auto& [id, peer] : shard_->peers) {
    if (peer->last_write_time) add_writer(peer->coordinator_id, *peer->last_write_time);
  }
  return report;
}

void TableLockFence::RemoveExpiredLocks() {
  registry_.RemoveExpired(GetTime());
  const topology::ClusterMap& map = *shard_->control->GetMap();
  std::erase_if(holders_, [&](const auto& item) {
    const auto& [id, holder] = item;
    if (registry_.FindEntry(id) != nullptr) return false;
    if (!holder.resources.HasWrites() || WasRemoved(map.state(), holder.endpoint.node_id)) {
      return true;
    }
    locking::SendReleaseQuery(*shard_->transport, holder.endpoint, id);
    return false;
  });
  if (!holders_.empty()) expiry_timer_.Start(kExpiryCheckPeriod, [this] { RemoveExpiredLocks(); });
}

}  // namespace twinleaf::transaction

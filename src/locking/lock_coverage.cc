#include "locking/lock_coverage.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace twinleaf::locking {
namespace {

// The limit keeps a received value from overflowing a time.
Duration DecodeDuration(uint64_t nanoseconds) {
  return Duration(std::min<uint64_t>(nanoseconds, INT64_MAX / 4));
}

// Returns the latest time that at least half of `times` reach, if any.
std::optional<MonotonicTime> FindMedianTime(std::vector<std::optional<MonotonicTime>> times) {
  if (times.empty()) return std::nullopt;
  const auto median = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, median, std::greater());
  return *median;
}

}  // namespace

MonotonicTime GetReportStartTime(const LockReply& reply) {
  return DecodeTime(reply.send_time()) - DecodeDuration(reply.write_report().uptime_nanoseconds());
}

void LockCoverage::AddConfirmation(rpc::Endpoint participant, BootId boot_id,
                                   const LockReply& reply, MonotonicTime now) {
  const MonotonicTime send_time = DecodeTime(reply.send_time());
  Confirmation& confirmation = confirmations_[participant];
  if (confirmation.boot_id != boot_id) {
    confirmation = {boot_id, reply.enforcement_time(), now, send_time};
  } else if (confirmation.enforcement_time != reply.enforcement_time()) {
    confirmation.enforcement_time = reply.enforcement_time();
    confirmation.first_reply_time = now;
  }
  confirmation.lease_start_time = std::max(confirmation.lease_start_time, send_time);
  if (!reply.has_voted_for_expiry() && confirmation.arbiter_lease_start_time < send_time) {
    confirmation.arbiter_lease_start_time = send_time;
  }
  confirmation.reply_time = reply.reply_time();
}

void LockCoverage::SetArbiters(std::vector<NodeId> arbiter_ids, MonotonicTime send_time) {
  arbiter_ids_ = std::move(arbiter_ids);
  arbiter_send_time_ = send_time;
}

bool LockCoverage::RetainsLock(rpc::Endpoint participant, BootId boot_id) const {
  const Confirmation* last = FindConfirmation(participant);
  return last != nullptr && last->boot_id == boot_id &&
         last->lease_start_time >= arbiter_send_time_;
}

bool LockCoverage::HasLease(rpc::Endpoint participant, MonotonicTime now) const {
  const Confirmation* last = FindConfirmation(participant);
  return last != nullptr && last->lease_start_time >= arbiter_send_time_ &&
         now < last->lease_start_time + kHolderLeaseDuration;
}

bool LockCoverage::HasPublishedUninformedThread(MonotonicTime send_time) const {
  return std::ranges::any_of(confirmations_, [&](const auto& item) {
    return item.second.publication_time >= send_time &&
           item.second.lease_start_time < arbiter_send_time_;
  });
}

void LockCoverage::FillLastReply(rpc::Endpoint participant, LockRequest& request) const {
  const Confirmation* last = FindConfirmation(participant);
  request.set_last_reply_boot_id(last == nullptr ? 0 : last->boot_id);
  request.set_last_reply_time(last == nullptr ? 0 : last->reply_time);
}

std::vector<ThreadId> LockCoverage::PublishEnforcingThreads(const topology::ClusterMap& map,
                                                            MonotonicTime now) {
  std::vector<ThreadId> thread_ids;
  for (auto& [participant, confirmation] : confirmations_) {
    const topology::Node* node = map.FindNode(participant.node_id);
    if (node == nullptr || node->role() != topology::Node::AGGREGATOR ||
        now - confirmation.lease_start_time > kReplyTimeout) {
      continue;
    }
    confirmation.publication_time = now;
    thread_ids.push_back(MakeThreadId(confirmation.boot_id, participant.shard));
  }
  std::ranges::sort(thread_ids);
  return thread_ids;
}

MonotonicTime LockCoverage::ComputeExpiryTime(const topology::ClusterMap& map) const {
  const std::optional<MonotonicTime> fence_time = FindFenceTime(map);
  const std::optional<MonotonicTime> quorum_time = FindQuorumTime();
  std::optional<MonotonicTime> oldest_time;
  for (const topology::Node& node : map.state().nodes()) {
    if (node.role() != topology::Node::AGGREGATOR) continue;
    for (uint32_t shard = 0; shard < node.shard_count(); ++shard) {
      const Confirmation* thread = FindConfirmation({node.id(), static_cast<ShardIndex>(shard)});
      std::optional<MonotonicTime> start_time;
      if (thread != nullptr) start_time = thread->lease_start_time;
      // A leaf may have any of the requests since the one that it has confirmed.
      if (thread == nullptr || thread->publication_time < fence_time) {
        start_time = std::max(start_time, std::min(fence_time, quorum_time));
      }
      if (!start_time) return MonotonicTime::min();
      oldest_time = std::min(*start_time, oldest_time.value_or(*start_time));
    }
  }
  return oldest_time ? *oldest_time + kHolderLeaseDuration : MonotonicTime::min();
}

bool LockCoverage::HasGap(rpc::Endpoint leaf, BootId boot_id, const LockReply& reply,
                          MonotonicTime now) const {
  const Confirmation* last = FindConfirmation(leaf);
  return last == nullptr || last->boot_id != boot_id || reply.state() != LockReply::ENFORCING ||
         last->enforcement_time != reply.enforcement_time() ||
         now - last->lease_start_time > kThreadListLifetime;
}

bool LockCoverage::HasUncoveredWrite(rpc::Endpoint leaf, const LockReply& reply,
                                     MonotonicTime grant_time, MonotonicTime now) const {
  const WriteReport& report = reply.write_report();
  MonotonicTime gap_start_time = std::max(grant_time, GetReportStartTime(reply));
  if (const Confirmation* last = FindConfirmation(leaf)) {
    gap_start_time = std::max(gap_start_time, last->lease_start_time);
  }
  return std::ranges::any_of(report.writers(), [&](const WriteReport::Writer& writer) {
    const MonotonicTime write_time = now - DecodeDuration(writer.idle_nanoseconds());
    const auto covers_write = [&](const auto& item) {
      const auto& [participant, thread] = item;
      return MakeThreadId(thread.boot_id, participant.shard) == writer.thread_id() &&
             thread.first_reply_time <= gap_start_time &&
             write_time <= thread.lease_start_time + kHolderLeaseDuration;
    };
    return write_time > gap_start_time && std::ranges::none_of(confirmations_, covers_write);
  });
}

const LockCoverage::Confirmation* LockCoverage::FindConfirmation(rpc::Endpoint participant) const {
  const auto found = confirmations_.find(participant);
  return found == confirmations_.end() ? nullptr : &found->second;
}

std::optional<MonotonicTime> LockCoverage::FindFenceTime(const topology::ClusterMap& map) const {
  std::vector<std::optional<MonotonicTime>> times;
  times.reserve(map.partition_count());
  for (const topology::Partition& partition : map.state().partitions()) {
    std::optional<MonotonicTime>& time = times.emplace_back();
    for (const topology::Copy& copy : partition.copies()) {
      const Confirmation* leaf =
          FindConfirmation({copy.node_id(), static_cast<ShardIndex>(copy.shard())});
      if (copy.in_sync() && leaf != nullptr && time < leaf->lease_start_time) {
        time = leaf->lease_start_time;
      }
    }
  }
  return FindMedianTime(std::move(times));
}

std::optional<MonotonicTime> LockCoverage::FindQuorumTime() const {
  std::vector<std::optional<MonotonicTime>> times;
  for (const NodeId id : arbiter_ids_) {
    const Confirmation* arbiter = FindConfirmation({id, kArbiterShard});
    times.push_back(arbiter == nullptr ? std::nullopt : arbiter->arbiter_lease_start_time);
  }
  return FindMedianTime(std::move(times));
}

}  // namespace twinleaf::locking

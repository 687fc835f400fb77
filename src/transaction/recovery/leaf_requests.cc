#include "transaction/recovery/leaf_requests.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "topology/partition_rules.h"

namespace twinleaf::transaction::recovery {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(20);
constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
constexpr int kMaxAttemptCount = 20;
// Bounds the memory of their pages.
constexpr size_t kMaxConcurrentScanCount = 16;

Request MakeRequest(Request::Kind kind, std::span<const std::string> key_prefixes) {
  Request request;
  request.set_kind(kind);
  request.mutable_key_prefixes()->Add(key_prefixes.begin(), key_prefixes.end());
  return request;
}

StatusOr<Replies> SendToLeaves(RecoveryClient& client, Requests requests) {
  const size_t shard_count = requests.size();
  Replies replies =
      client.SendRequests(rpc::Service::kRecovery, std::move(requests), kRequestTimeout);
  if (replies.size() == shard_count) return replies;
  return MakeError(errors::kRetryable, "{} of {} leaf threads have answered the recovery",
                   replies.size(), shard_count);
}

Status ReadAllPages(RecoveryClient& client, Requests waiting_requests,
                    absl::FunctionRef<Status(const Reply&)> visit) {
  Request continuation = MakeRequest(Request::CONTINUE_LOG_SCAN, {});
  continuation.set_scan_id(client.CreateRandomId());
  for (auto& [endpoint, request] : waiting_requests) request.set_scan_id(continuation.scan_id());
  for (Requests requests; !requests.empty() || !waiting_requests.empty();) {
    while (requests.size() < kMaxConcurrentScanCount && !waiting_requests.empty()) {
      requests.insert(waiting_requests.extract(waiting_requests.begin()));
    }
    TL_ASSIGN_OR_RETURN(const Replies pages, SendToLeaves(client, std::exchange(requests, {})));
    for (const auto& [endpoint, page] : pages) {
      TL_RETURN_IF_ERROR(visit(page));
      if (page.has_more_pages()) requests[endpoint] = continuation;
    }
  }
  return OkStatus();
}

Requests RouteToPrimaries(const topology::ClusterMap& map, const Request& prototype,
                          const PartitionEntries& entries) {
  Requests requests;
  for (const auto& [id, entry] : entries) {
    const auto primary = id < map.partition_count() ? map.FindPrimary(id) : std::nullopt;
    if (!primary) continue;
    PartitionEntry& sent =
        *requests.try_emplace(*primary, prototype).first->second.add_partitions();
    sent = entry;
    sent.set_id(id);
    sent.set_epoch(map.GetPartition(id).epoch());
  }
  return requests;
}

}  // namespace

StatusOr<Reply> AskPrimaries(RecoveryClient& client, Request::Kind kind, PartitionEntries entries,
                             std::span<const std::string> key_prefixes) {
  const Request prototype = MakeRequest(kind, key_prefixes);
  Reply merged;
  // In a large cluster, some partition is nearly always changing its primary after FORCE.
  for (int attempt_count = 0; !entries.empty(); ++attempt_count) {
    if (attempt_count == kMaxAttemptCount) {
      return MakeError(errors::kRetryable, "partition {} does not answer the recovery",
                       entries.begin()->first);
    }
    if (attempt_count > 0) io::SleepFiber(kRetryDelay);
    Requests requests = RouteToPrimaries(*client.control().GetMap(), prototype, entries);
    for (const auto& [endpoint, reply] :
         client.SendRequests(rpc::Service::kRecovery, std::move(requests), kRequestTimeout)) {
      if (reply.clock() > kMaxTimestamp) continue;
      merged.set_clock(std::max(merged.clock(), reply.clock()));
      for (const PartitionEntry& entry : reply.partitions()) {
        if (entries.erase(entry.id()) != 0) *merged.add_partitions() = entry;
      }
    }
  }
  return merged;
}

StatusOr<std::map<PartitionId, Timestamp>> ScanLogs(RecoveryClient& client,
                                                    std::span<const PartitionId> partition_ids,
                                                    const LogFilter& filter,
                                                    std::span<const std::string> key_prefixes,
                                                    absl::FunctionRef<Status(const Reply&)> visit,
                                                    const std::string& key_change_prefix) {
  Request prototype = MakeRequest(Request::START_LOG_SCAN, key_prefixes);
  prototype.set_key_change_prefix(key_change_prefix);
  *prototype.mutable_filter() = filter;
  std::map<PartitionId, Timestamp> gaps;
  for (const PartitionId id : partition_ids) gaps[id] = kMaxTimestamp;
  const auto add_page = [&](const Reply& page) {
    for (const PartitionEntry& entry : page.partitions()) {
      const auto gap = gaps.find(entry.id());
      if (page.has_more_pages() || gap == gaps.end()) continue;
      gap->second = std::min(gap->second, entry.gap_timestamp());
      if (gap->second <= filter.start_timestamp()) gaps.erase(gap);
    }
    return visit(page);
  };
  const topology::ClusterMapPointer map = client.control().GetMap();
  for (const bool reads_primaries : {true, false}) {
    Requests requests;
    for (const auto& [id, timestamp] : gaps) {
      const topology::Partition& partition = map->GetPartition(id);
      for (const topology::Copy& copy : partition.copies()) {
        if ((copy.node_id() == partition.primary_node_id()) != reads_primaries) continue;
        // Any other copy can lack records at the end of its log, and would not report that gap.
        if (IsCopyAvailable(copy, MakeLeafLookup(map->state()))) {
          const rpc::Endpoint endpoint{copy.node_id(), static_cast<ShardIndex>(copy.shard())};
          requests.try_emplace(endpoint, prototype).first->second.add_partitions()->set_id(id);
        } else if (reads_primaries) {
          return MakeError(errors::kRetryable, "the primary of partition {} has failed", id);
        }
      }
    }
    TL_RETURN_IF_ERROR(ReadAllPages(client, std::move(requests), add_page));
  }
  return gaps;
}

}  // namespace twinleaf::transaction::recovery

#include "topology/copy_checker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <numeric>

#include "topology/partition_rules.h"

namespace twinleaf::topology {
namespace {

// Ends the wait for a request that was lost between two leaves. A busy leaf paces its reads, and
// can take a quarter of this time for a partition of 5 GB.
constexpr Duration kRequestTimeout = std::chrono::hours(1);
constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
constexpr Duration kRetryTimeout = std::chrono::seconds(30);

int64_t CountCopiesOnRunningLeaves(const ClusterMap& map, PartitionId id) {
  return std::ranges::count_if(map.GetPartition(id).copies(), [&](const Copy& copy) {
    return !MakeLeafLookup(map.state())(copy.node_id()).is_down;
  });
}

bool IsRebuildingSecondCopy(const ClusterMap& map, PartitionId id) {
  return std::ranges::count_if(map.GetPartition(id).copies(), &Copy::in_sync) < 2 &&
         CountCopiesOnRunningLeaves(map, id) >= 2;
}

}  // namespace

CopyChecker::CopyChecker(const io::Environment& environment, rpc::Transport* transport,
                         ControlClient* control)
    : environment_(environment), transport_(transport), control_(control) {
  transport->SetHandler(rpc::Service::kCopyCheck,
                        [this](const rpc::Message& message) { HandleReport(message); });
  transport->AddLinkFailureHandler([this](rpc::Endpoint peer) { HandleLinkFailure(peer); });
}

StatusOr<std::vector<CopyComparison>> CopyChecker::CompareCopies(absl::FunctionRef<Status()> wait) {
  const io::Clock& clock = *environment_.clock;
  std::vector<CopyComparison> comparisons(control_->GetMap()->partition_count(),
                                          {.error = "the partition has no copy"});
  std::vector<PartitionId> pending_ids(comparisons.size());
  std::iota(pending_ids.begin(), pending_ids.end(), 0);
  std::optional<MonotonicTime> deadline;
  while (true) {
    TL_ASSIGN_OR_RETURN(std::vector<Attempt> attempts,
                        RunAttempts(pending_ids, /*archives_copies=*/false, wait));
    pending_ids.clear();
    for (Attempt& attempt : attempts) {
      if (attempt.is_retryable) pending_ids.push_back(attempt.partition_id);
      comparisons[attempt.partition_id] = std::move(attempt.comparison);
    }
    const MonotonicTime end_time = clock.GetMonotonicTime();
    if (!deadline || pending_ids.size() < attempts.size()) deadline = end_time + kRetryTimeout;
    if (pending_ids.empty() || end_time > *deadline) break;
    while (clock.GetMonotonicTime() < end_time + kRetryDelay) TL_RETURN_IF_ERROR(wait());
    // A scan of the only copy would compete with the rebuild of the second one.
    while (clock.GetMonotonicTime() < *deadline &&
           std::ranges::all_of(pending_ids, [this](PartitionId id) {
             return IsRebuildingSecondCopy(*control_->GetMap(), id);
           })) {
      TL_RETURN_IF_ERROR(wait());
    }
  }
  TL_RETURN_IF_ERROR(ArchiveDifferentCopies(comparisons, wait));
  return comparisons;
}

// A write can replace the differing row before the second attempt, so the first result stays.
Status CopyChecker::ArchiveDifferentCopies(std::vector<CopyComparison>& comparisons,
                                           absl::FunctionRef<Status()> wait) {
  std::vector<PartitionId> partition_ids;
  for (PartitionId id = 0; id < comparisons.size(); ++id) {
    if (comparisons[id].result != CopyComparison::Result::kDifferent) continue;
    spdlog::error("partition {}: the copies differ at LSN {}", id,
                  comparisons[id].reports.begin()->second.lsn());
    partition_ids.push_back(id);
  }
  TL_ASSIGN_OR_RETURN(std::vector<Attempt> attempts,
                      RunAttempts(partition_ids, /*archives_copies=*/true, wait));
  for (Attempt& attempt : attempts) {
    for (auto& [node_id, report] : comparisons[attempt.partition_id].reports) {
      const std::string& result = attempt.comparison.reports[node_id].archive_result();
      report.set_archive_result(result.empty() ? "not saved: " + attempt.comparison.error : result);
    }
  }
  return OkStatus();
}

StatusOr<std::vector<CopyChecker::Attempt>> CopyChecker::RunAttempts(
    const std::vector<PartitionId>& partition_ids, bool archives_copies,
    absl::FunctionRef<Status()> wait) {
  struct Queue {
    std::deque<PartitionId> partition_ids;
    uint64_t request_id = 0;  // For the first of them.
  };
  std::map<rpc::Endpoint, Queue> queues;
  for (const PartitionId id : partition_ids) {
    if (const auto primary = control_->GetMap()->FindPrimary(id)) {
      queues[*primary].partition_ids.push_back(id);
    }
  }
  std::vector<Attempt> finished_attempts;
  while (!queues.empty()) {
    for (auto& [primary, queue] : queues) {
      if (queue.request_id != 0) continue;
      queue.request_id = SendRequest(queue.partition_ids.front(), archives_copies);
    }
    const Status status = wait();
    for (auto& [primary, queue] : queues) {
      Attempt& attempt = attempts_.at(queue.request_id);
      if (status.ok() && !FinishAttempt(attempt)) continue;
      finished_attempts.push_back(std::move(attempt));
      attempts_.erase(std::exchange(queue.request_id, 0));
      queue.partition_ids.pop_front();
    }
    TL_RETURN_IF_ERROR(status);
    std::erase_if(queues, [](const auto& entry) { return entry.second.partition_ids.empty(); });
  }
  return finished_attempts;
}

uint64_t CopyChecker::SendRequest(PartitionId id, bool archives_copies) {
  const ClusterMap& map = *control_->GetMap();
  ChecksumRequest request;
  request.set_id((*environment_.random)() | 1);
  request.set_partition_id(id);
  request.set_requester_node_id(transport_->GetLocalEndpoint().node_id);
  request.set_requester_shard(transport_->GetLocalEndpoint().shard);
  request.set_archives_copy(archives_copies);
  attempts_[request.id()] = {id, map.GetPartition(id),
                             environment_.clock->GetMonotonicTime() + kRequestTimeout};
  if (const auto primary = map.FindPrimary(id)) {
    transport_->SendProtobuf(*primary, rpc::Service::kCopyCheck, request);
  }
  return request.id();
}

bool CopyChecker::FinishAttempt(Attempt& attempt) const {
  CopyComparison& comparison = attempt.comparison;
  if (!comparison.error.empty()) return true;
  const ClusterMap& map = *control_->GetMap();
  for (const Copy& copy : attempt.partition.copies()) {
    if (!copy.in_sync() || comparison.reports.contains(copy.node_id())) continue;
    const Node* node = map.FindNode(copy.node_id());
    if (node == nullptr || node->is_down()) {
      comparison.error = "a leaf is down";
    } else if (map.GetPartition(attempt.partition_id).epoch() != attempt.partition.epoch()) {
      comparison.error = "the partition's copies have changed";
      attempt.is_retryable = true;
    } else if (environment_.clock->GetMonotonicTime() > attempt.deadline) {
      comparison.error = "a leaf did not answer in time";
    }
    return !comparison.error.empty();
  }
  const auto differs_in = [&](uint64_t (ChecksumReport::*get_field)() const) {
    return std::ranges::any_of(comparison.reports, [&](const auto& entry) {
      return (entry.second.*get_field)() != (comparison.reports.begin()->second.*get_field)();
    });
  };
  if (comparison.reports.size() < 2) {
    comparison.result = CopyComparison::Result::kSingleCopy;
    attempt.is_retryable = CountCopiesOnRunningLeaves(map, attempt.partition_id) >= 2;
    comparison.error = attempt.is_retryable ? "the second copy is catching up"
                                            : "no other leaf that is up has a copy";
  } else if (differs_in(&ChecksumReport::lsn)) {
    comparison.error = "the copies have reported different LSNs";
  } else {
    comparison.result = differs_in(&ChecksumReport::checksum) ? CopyComparison::Result::kDifferent
                                                              : CopyComparison::Result::kEqual;
  }
  return true;
}

void CopyChecker::FailAttempt(Attempt& attempt, std::string_view error, bool is_transient) const {
  if (!attempt.comparison.error.empty() && is_transient) return;
  const ClusterMap& map = *control_->GetMap();
  const Partition& partition = map.GetPartition(attempt.partition_id);
  attempt.comparison.error = error;
  attempt.is_retryable = is_transient && partition.refusal() == Partition::NO_REFUSAL &&
                         !MakeLeafLookup(map.state())(partition.primary_node_id()).is_down;
}

void CopyChecker::HandleReport(const rpc::Message& message) {
  ChecksumReport report;
  if (!rpc::ParseProtobuf(message, report)) return;
  const auto entry = attempts_.find(report.request_id());
  if (entry == attempts_.end()) return;
  if (report.error().empty()) {
    entry->second.comparison.reports[message.sender.node_id] = std::move(report);
  } else {
    FailAttempt(entry->second, report.error(), !report.is_read_error());
  }
}

void CopyChecker::HandleLinkFailure(rpc::Endpoint endpoint) {
  for (auto& [id, attempt] : attempts_) {
    const Copy* copy = FindCopy(attempt.partition, endpoint.node_id);
    if (copy != nullptr && copy->in_sync() && copy->shard() == endpoint.shard) {
      FailAttempt(attempt, "the connection to a leaf has failed", /*is_transient=*/true);
    }
  }
}

}  // namespace twinleaf::topology

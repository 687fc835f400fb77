#include "master/degradation_detector.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "master/messages.h"
#include "master/pairing.h"

namespace twinleaf::master {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using topology::ClusterState;
using topology::Node;
using topology::NodeHealth;
using topology::Partition;

// A latency is an outlier if it reaches its minimum and this multiple of the baseline.
constexpr uint64_t kOutlierFactor = 4;
// Two pauses of a second within a few seconds reach this.
constexpr uint64_t kMinLeafDelayMicroseconds = 25'000;
// The master's own work delays its control thread.
constexpr uint64_t kMinAggregatorDelayMicroseconds = 100'000;
constexpr uint64_t kMinDiskLatencyMicroseconds = 4000;
// A node that uses this much, and at least as much as its baseline, is overloaded and not degraded.
constexpr uint64_t kMinOverloadCpuPercent = 25;
constexpr uint64_t kMinOverloadDiskBytesPerSecond = 8'000'000;
// A host with an idle core wakes a thread sooner than this.
constexpr uint64_t kMinOversubscribedDelayMicroseconds = 500;

// For how long each symptom must last. The scheduling delay is a mean over several seconds itself.
constexpr Duration kStarvationTimeout = milliseconds(500);
constexpr Duration kSlowLogTimeout = milliseconds(500);
constexpr Duration kSlowDiskTimeout = seconds(2);
constexpr Duration kSlowReadTimeout = milliseconds(2500);
constexpr Duration kSlowLinkTimeout = milliseconds(2500);
constexpr Duration kStorageFaultTimeout = seconds(3);
// Both leaves of a pair apply the same writes, so too many writes stall both, but not in step.
constexpr Duration kPartnerStorageFaultLifetime = seconds(10);
constexpr Duration kDegradationReportLifetime = milliseconds(500);

// For how long a degraded node must be healthy. It doubles with each further degradation.
constexpr Duration kInitialRecoveryBackoff = seconds(2);
constexpr int kMaxRecoveryBackoffExponent = 7;
constexpr Duration kBackoffResetTime = std::chrono::minutes(5);

bool IsOutlier(uint64_t latency, uint64_t minimum, uint64_t baseline) {
  return latency >= std::max(minimum, kOutlierFactor * baseline);
}

// Where even nodes with little work wait for cores, a burst of work causes run queue delays of any
// length. Only the time in which a node was not runnable is then evidence against it.
bool IsDelayedByOversubscription(const NodeHealth& health, const NodeHealth& baseline) {
  return baseline.scheduling_delay_microseconds() >= kMinOversubscribedDelayMicroseconds &&
         baseline.cpu_percent() < kMinOverloadCpuPercent &&
         2 * health.runnable_delay_microseconds() > health.scheduling_delay_microseconds();
}

bool IsCpuOverloaded(const NodeHealth& health, const NodeHealth& baseline) {
  return health.cpu_percent() >= std::max(kMinOverloadCpuPercent, baseline.cpu_percent());
}

bool IsStarved(const Node& node, const NodeHealth& health, const NodeHealth& baseline) {
  if (IsDelayedByOversubscription(health, baseline)) return false;
  // On an oversubscribed host, a node with more work, such as the master, waits that much longer.
  const uint64_t baseline_cpu_percent = std::max<uint64_t>(baseline.cpu_percent(), 1);
  const uint64_t expected_delay = baseline.scheduling_delay_microseconds() *
                                  std::max(health.cpu_percent(), baseline_cpu_percent) /
                                  baseline_cpu_percent;
  return IsOutlier(health.scheduling_delay_microseconds(),
                   node.role() == Node::LEAF ? kMinLeafDelayMicroseconds
                                             : kMinAggregatorDelayMicroseconds,
                   expected_delay) &&
         !IsCpuOverloaded(health, baseline);
}

// `latency` includes a few thread wake-ups, which are not the disk's fault.
bool IsDiskOutlier(uint64_t latency, uint64_t baseline_latency, const NodeHealth& health,
                   const NodeHealth& baseline) {
  return IsOutlier(latency, kMinDiskLatencyMicroseconds,
                   baseline_latency + health.scheduling_delay_microseconds()) &&
         health.disk_bytes_per_second() <
             std::max(kMinOverloadDiskBytesPerSecond, baseline.disk_bytes_per_second());
}

bool IsDiskSlow(uint64_t latency, const NodeHealth& health, const NodeHealth& baseline) {
  return IsDiskOutlier(
      latency, std::max(baseline.log_sync_microseconds(), baseline.disk_probe_microseconds()),
      health, baseline);
}

bool HasSlowReads(const NodeHealth& health, const NodeHealth& baseline) {
  return IsDiskOutlier(health.disk_read_microseconds(), baseline.disk_read_microseconds(), health,
                       baseline);
}

bool HasStorageFault(const NodeHealth& health) {
  return health.is_write_stalled() || !health.storage_error().empty();
}

bool IsCatchingUp(CopyIndex& copies, const Node& leaf) {
  return std::ranges::any_of(copies.GetPartitions(leaf.id()), [&](const Partition& partition) {
    return !FindCopy(partition, leaf.id())->in_sync();
  });
}

// Returns whether `leaf` may be the source or the target of a catch-up.
bool IsTransferringCopy(CopyIndex& copies, const Node& leaf) {
  return std::ranges::any_of(copies.GetPartitions(leaf.id()), [&](const Partition& partition) {
    return !std::ranges::all_of(partition.copies(), &topology::Copy::in_sync);
  });
}

// Returns whether a partition would refuse service without `node`, now or once the partner stops.
bool IsNeeded(const ClusterState& state, CopyIndex& copies, const Node& node) {
  if (const Node* partner = FindNode(state, node.partner_id());
      partner != nullptr && (partner->is_down() || partner->is_degraded() ||
                             partner->is_stopping() || partner->assignment() != Node::MEMBER)) {
    return true;
  }
  return std::ranges::any_of(copies.GetPartitions(node.id()), [&](const Partition& partition) {
    const auto can_take_over = [&](const topology::Copy& other) {
      return other.node_id() != node.id() && IsCopyAvailable(other, MakeLeafLookup(state));
    };
    const topology::Copy* copy = FindCopy(partition, node.id());
    // A stale copy that was complete can continue from the witness log, or by FORCE.
    return copy->in_sync()
               ? std::ranges::none_of(partition.copies(), can_take_over)
               : copy->boot_id() != 0 && NeedsCandidate(partition, MakeLeafLookup(state));
  });
}

}  // namespace

void DegradationDetector::RecordHealth(NodeId node_id, BootId boot_id, const NodeHealth& health,
                                       Duration now) {
  NodeRecord& record = records_[node_id];
  if (record.boot_id != boot_id) record = {.boot_id = boot_id};
  record.health = health;
  record.report_time = now;
  if (HasStorageFault(health)) record.storage_fault_time = now;
}

void DegradationDetector::UpdateNodes(MapEditor& editor, Duration now) {
  now_ = now;
  ClusterState& state = editor.state();
  absl::erase_if(records_, [&](const auto& entry) { return !FindNode(state, entry.first); });
  for (auto& [node_id, record] : records_) record.needs_disk_probe = false;
  const NodeHealth leaf_medians = ComputeMedians(state, Node::LEAF);
  const NodeHealth aggregator_medians = ComputeMedians(state, Node::AGGREGATOR);
  copies_.emplace(state);
  for (Node& node : *state.mutable_nodes()) {
    const bool is_leaf = node.role() == Node::LEAF;
    const Baseline baseline = GetBaseline(FindActingPartner(state, *copies_, node),
                                          is_leaf ? leaf_medians : aggregator_medians);
    const std::string reason = node.is_degraded() ? CheckRecovery(state, node, baseline)
                                                  : DiagnoseNode(state, node, baseline);
    if (reason.empty()) continue;
    node.set_is_degraded(!node.is_degraded());
    NodeRecord& record = records_[node.id()];
    record.timers = {};
    if (node.is_degraded()) {
      if (now - record.readmission_time >= kBackoffResetTime) record.degradation_count = 0;
      ++record.degradation_count;
      editor.AddEvent(is_leaf ? "leaf_degraded" : "aggregator_degraded", node.name(), reason);
    } else {
      record.readmission_time = now;
      editor.AddEvent("node_readmitted", node.name(), reason);
    }
  }
  copies_.reset();
}

bool DegradationDetector::NeedsDiskProbe(NodeId node_id) const {
  const auto record = records_.find(node_id);
  return record != records_.end() && record->second.needs_disk_probe;
}

NodeHealth DegradationDetector::ComputeMedians(const ClusterState& state, Node::Role role) {
  std::vector<const NodeHealth*> reports;
  for (const Node& node : state.nodes()) {
    if (node.role() == role && (!node.is_down() || node.is_degraded())) {
      reports.push_back(&records_[node.id()].health);
    }
  }
  NodeHealth medians;
  if (reports.empty()) return medians;
  const auto compute_median = [&](uint64_t (NodeHealth::*field)() const) {
    const auto median = reports.begin() + (std::ssize(reports) - 1) / 2;
    std::ranges::nth_element(reports, median, {}, field);
    return ((*median)->*field)();
  };
  medians.set_scheduling_delay_microseconds(
      compute_median(&NodeHealth::scheduling_delay_microseconds));
  medians.set_log_sync_microseconds(compute_median(&NodeHealth::log_sync_microseconds));
  medians.set_disk_read_microseconds(compute_median(&NodeHealth::disk_read_microseconds));
  medians.set_link_delay_microseconds(compute_median(&NodeHealth::link_delay_microseconds));
  medians.set_cpu_percent(compute_median(&NodeHealth::cpu_percent));
  return medians;
}

// A latency that most nodes have is that of a shared host or disk, even if the partner is spared.
DegradationDetector::Baseline DegradationDetector::GetBaseline(NodeId partner_id,
                                                               const NodeHealth& medians) {
  if (partner_id == 0) return {medians};
  NodeRecord& partner = records_[partner_id];
  NodeHealth health = partner.health;
  health.set_scheduling_delay_microseconds(
      std::max(health.scheduling_delay_microseconds(), medians.scheduling_delay_microseconds()));
  health.set_log_sync_microseconds(
      std::max(health.log_sync_microseconds(), medians.log_sync_microseconds()));
  health.set_disk_read_microseconds(
      std::max(health.disk_read_microseconds(), medians.disk_read_microseconds()));
  health.set_link_delay_microseconds(
      std::max(health.link_delay_microseconds(), medians.link_delay_microseconds()));
  return {health, &partner};
}

bool DegradationDetector::HasRecentReport(const NodeRecord& record) const {
  return record.report_time > now_ - kDegradationReportLifetime;
}

// A delay that several nodes have is that of a shared link, such as one between two sites.
bool DegradationDetector::HasSlowLink(const NodeHealth& health, const NodeHealth& baseline) const {
  const uint64_t delay = health.link_delay_microseconds();
  const auto has_similar_delay = [&](const auto& entry) {
    return HasRecentReport(entry.second) &&
           2 * entry.second.health.link_delay_microseconds() > delay;
  };
  return IsOutlier(delay, kMinLinkDelayMicroseconds,
                   baseline.link_delay_microseconds() + health.scheduling_delay_microseconds()) &&
         !IsCpuOverloaded(health, baseline) &&
         std::ranges::count_if(records_, has_similar_delay) <= 1 + std::ssize(records_) / 50;
}

std::string DegradationDetector::DiagnoseNode(const ClusterState& state, const Node& node,
                                              const Baseline& baseline) {
  NodeRecord& record = records_[node.id()];
  std::string reason = DiagnoseStore(node, baseline);
  if (reason.empty()) reason = DiagnoseDisk(state, node, baseline);
  if (reason.empty()) reason = DiagnoseReads(node, baseline);
  if (reason.empty()) reason = DiagnoseLink(node, baseline);
  if (record.timers.starvation.Update(IsStarved(node, record.health, baseline.health), now_) >=
      kStarvationTimeout) {
    reason = fmt::format(
        "has a starved CPU: its scheduling delay is {:.1f} ms at {}% CPU, against {:.1f} ms at {}% "
        "elsewhere, and it was runnable for {:.1f} ms of that delay",
        record.health.scheduling_delay_microseconds() / 1e3, record.health.cpu_percent(),
        baseline.health.scheduling_delay_microseconds() / 1e3, baseline.health.cpu_percent(),
        record.health.runnable_delay_microseconds() / 1e3);
  }
  const bool are_reports_recent = HasRecentReport(record) && (baseline.partner == nullptr ||
                                                              HasRecentReport(*baseline.partner));
  return reason.empty() || !are_reports_recent || IsNeeded(state, *copies_, node) ? "" : reason;
}

// The log's latency only triggers probes on both leaves, since it includes the shard's queueing
// delay. A catch-up may saturate a healthy disk.
std::string DegradationDetector::DiagnoseDisk(const ClusterState& state, const Node& leaf,
                                              const Baseline& baseline) {
  NodeRecord& record = records_[leaf.id()];
  const NodeHealth& health = record.health;
  const bool is_log_slow = baseline.partner != nullptr && !leaf.is_down() &&
                           IsDiskSlow(health.log_sync_microseconds(), health, baseline.health) &&
                           !IsCatchingUp(*copies_, leaf) && !IsNeeded(state, *copies_, leaf);
  if (record.timers.slow_log.Update(is_log_slow, now_) >= kSlowLogTimeout) {
    record.needs_disk_probe = baseline.partner->needs_disk_probe = true;
  }
  const bool is_disk_slow = is_log_slow && baseline.health.disk_probe_microseconds() != 0 &&
                            IsDiskSlow(health.disk_probe_microseconds(), health, baseline.health);
  if (record.timers.slow_disk.Update(is_disk_slow, now_) < kSlowDiskTimeout) return "";
  return fmt::format("has a slow disk: a sync takes {:.1f} ms, against {:.1f} ms on its partner",
                     health.disk_probe_microseconds() / 1e3,
                     baseline.health.disk_probe_microseconds() / 1e3);
}

std::string DegradationDetector::DiagnoseReads(const Node& leaf, const Baseline& baseline) {
  NodeRecord& record = records_[leaf.id()];
  const bool is_slow = baseline.partner != nullptr && !leaf.is_down() &&
                       HasSlowReads(record.health, baseline.health) &&
                       !IsTransferringCopy(*copies_, leaf);
  if (is_slow) record.needs_disk_probe = baseline.partner->needs_disk_probe = true;
  if (record.timers.slow_reads.Update(is_slow, now_) < kSlowReadTimeout) return "";
  return fmt::format("has a slow disk: a read takes {:.1f} ms, against {:.1f} ms elsewhere",
                     record.health.disk_read_microseconds() / 1e3,
                     baseline.health.disk_read_microseconds() / 1e3);
}

std::string DegradationDetector::DiagnoseLink(const Node& leaf, const Baseline& baseline) {
  NodeRecord& record = records_[leaf.id()];
  // A copy can saturate a healthy link. But a lossy link causes small catch-ups all the time.
  const bool is_disk_busy =
      std::max(record.health.disk_bytes_per_second(), baseline.health.disk_bytes_per_second()) >=
      kMinOverloadDiskBytesPerSecond;
  const bool is_slow = baseline.partner != nullptr && HasSlowLink(record.health, baseline.health) &&
                       !(is_disk_busy && IsTransferringCopy(*copies_, leaf));
  if (record.timers.slow_link.Update(is_slow, now_) < kSlowLinkTimeout) return "";
  return fmt::format(
      "has a slow link: its round trips have grown by {:.1f} ms, against {:.1f} ms elsewhere",
      record.health.link_delay_microseconds() / 1e3,
      baseline.health.link_delay_microseconds() / 1e3);
}

// Only a primary refuses writes during a stall.
std::string DegradationDetector::DiagnoseStore(const Node& leaf, const Baseline& baseline) {
  NodeRecord& record = records_[leaf.id()];
  const std::string& error = record.health.storage_error();
  const bool is_refusing_writes = record.health.is_write_stalled() &&
                                  std::ranges::count(copies_->GetPartitions(leaf.id()), leaf.id(),
                                                     &Partition::primary_node_id) != 0;
  if (record.timers.storage_fault.Update(is_refusing_writes || !error.empty(), now_) <
          kStorageFaultTimeout ||
      (baseline.partner != nullptr &&
       baseline.partner->storage_fault_time > now_ - kPartnerStorageFaultLifetime)) {
    return "";
  }
  // The error can hold a path, and an event must be valid UTF-8.
  return error.empty() ? "refuses writes, because its compaction is behind"
                       : "has a storage error: " + absl::CHexEscape(error);
}

std::string DegradationDetector::CheckRecovery(const ClusterState& state, const Node& node,
                                               const Baseline& baseline) {
  if (IsNeeded(state, *copies_, node)) return "is needed, because its partner cannot serve alone";
  NodeRecord& record = records_[node.id()];
  const NodeHealth& health = record.health;
  bool is_healthy = HasRecentReport(record) && !IsStarved(node, health, baseline.health) &&
                    !HasStorageFault(health);
  if (is_healthy && node.role() == Node::LEAF) {
    record.needs_disk_probe = true;
    if (baseline.partner != nullptr && baseline.health.log_sync_microseconds() == 0) {
      baseline.partner->needs_disk_probe = true;
    }
    is_healthy = health.disk_probe_microseconds() != 0 &&
                 !IsDiskSlow(health.disk_probe_microseconds(), health, baseline.health) &&
                 !HasSlowReads(health, baseline.health) && !HasSlowLink(health, baseline.health);
  }
  const Duration backoff =
      kInitialRecoveryBackoff *
      (1 << std::clamp(record.degradation_count - 1, 0, kMaxRecoveryBackoffExponent));
  if (record.timers.recovery.Update(is_healthy, now_) < backoff) return "";
  return fmt::format("has been healthy for {} s", backoff / seconds(1));
}

}  // namespace twinleaf::master

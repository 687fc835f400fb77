#ifndef TWINLEAF_MASTER_DEGRADATION_DETECTOR_H_
#define TWINLEAF_MASTER_DEGRADATION_DETECTOR_H_

#include <absl/container/node_hash_map.h>

#include <optional>
#include <string>

#include "base/identifiers.h"
#include "base/time.h"
#include "master/copy_index.h"
#include "master/map_editor.h"
#include "topology/cluster_status.pb.h"

namespace twinleaf::master {

// Detects gray failures: nodes that send heartbeats, but whose CPU, disk, link or row store is far
// worse than that of their peers, although they do no more work. Performs no I/O and reads no
// clock. docs/internals/control-plane.md lists the rules.
class DegradationDetector {
 public:
  void RecordHealth(NodeId node_id, BootId boot_id, const topology::NodeHealth& health,
                    Duration now);

  // Sets and clears `is_degraded` of the nodes, each time with an event. Never degrades a leaf that
  // its pair needs. Call it several times per second.
  void UpdateNodes(MapEditor& editor, Duration now);

  // Returns whether the node's reports should include a disk probe.
  bool NeedsDiskProbe(NodeId node_id) const;

 private:
  // Measures for how long a condition has held at every update.
  class ConditionTimer {
   public:
    Duration Update(bool is_true, Duration now) {
      start_time_ = is_true ? std::optional(start_time_.value_or(now)) : std::nullopt;
      return now - start_time_.value_or(now);
    }

   private:
    std::optional<Duration> start_time_;
  };

  struct Timers {
    ConditionTimer starvation;
    ConditionTimer slow_log;
    ConditionTimer slow_disk;
    ConditionTimer slow_reads;
    ConditionTimer slow_link;
    ConditionTimer storage_fault;
    ConditionTimer recovery;
  };

  struct NodeRecord {
    BootId boot_id = 0;
    topology::NodeHealth health;
    Duration report_time = Duration::min();
    Duration storage_fault_time = Duration::min();
    Timers timers;
    // Since the node restarted or was healthy for long.
    int degradation_count = 0;
    Duration readmission_time{};
    bool needs_disk_probe = false;
  };

  // What a node is compared with.
  struct Baseline {
    topology::NodeHealth health;
    NodeRecord* partner = nullptr;
  };

  topology::NodeHealth ComputeMedians(const topology::ClusterState& state,
                                      topology::Node::Role role);
  Baseline GetBaseline(NodeId partner_id, const topology::NodeHealth& medians);
  bool HasRecentReport(const NodeRecord& record) const;
  bool HasSlowLink(const topology::NodeHealth& health, const topology::NodeHealth& baseline) const;

  // These return the reason for a change of the node's state, or "".
  std::string DiagnoseNode(const topology::ClusterState& state, const topology::Node& node,
                           const Baseline& baseline);
  std::string DiagnoseDisk(const topology::ClusterState& state, const topology::Node& leaf,
                           const Baseline& baseline);
  std::string DiagnoseReads(const topology::Node& leaf, const Baseline& baseline);
  std::string DiagnoseLink(const topology::Node& leaf, const Baseline& baseline);
  std::string DiagnoseStore(const topology::Node& leaf, const Baseline& baseline);
  std::string CheckRecovery(const topology::ClusterState& state, const topology::Node& node,
                            const Baseline& baseline);

  Duration now_{};
  absl::node_hash_map<NodeId, NodeRecord> records_;
  std::optional<CopyIndex> copies_;  // Set during UpdateNodes().
};

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_DEGRADATION_DETECTOR_H_

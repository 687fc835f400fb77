#ifndef TWINLEAF_MASTER_PROBE_PLAN_H_
#define TWINLEAF_MASTER_PROBE_PLAN_H_

#include <cstddef>
#include <map>
#include <set>
#include <vector>

#include "base/identifiers.h"
#include "topology/cluster_map.h"

namespace twinleaf::master {

// By observer, the nodes that it should probe.
using ProbeRequests = std::map<NodeId, std::vector<NodeId>>;

// Assigns observers to silent nodes. However many nodes are silent, no observer gets more than
// kMaxTargetCount of them, besides its partner.
class ProbePlan {
 public:
  static constexpr size_t kMaxTargetCount = 16;

  explicit ProbePlan(NodeId master_id) : master_id_(master_id) {}

  // Makes `node`, which the master hears, available as an observer.
  void AddObserver(const topology::Node& node);

  // Assigns up to four observers to `node`. `partner_id` is that of its responsive partner, or
  // zero. Returns false, and assigns only the partner, if the limit leaves fewer than two.
  bool AssignObservers(const topology::Node& node, NodeId partner_id);

  ProbeRequests& requests() { return requests_; }

 private:
  NodeId master_id_;
  // The observers that are below their limit, and the leaves among them.
  std::set<NodeId> available_ids_;
  std::set<NodeId> available_leaf_ids_;
  bool has_reached_limit_ = false;
  ProbeRequests requests_;
};

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_PROBE_PLAN_H_

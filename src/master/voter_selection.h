#ifndef TWINLEAF_MASTER_VOTER_SELECTION_H_
#define TWINLEAF_MASTER_VOTER_SELECTION_H_

#include <set>

#include "base/identifiers.h"
#include "topology/cluster_map.h"

namespace twinleaf::master {

// Returns the next voter set after `voter_ids`, or `voter_ids` if they are the best. There are five
// voters, or three or one in a cluster with fewer nodes, or two if only two nodes remain of more.
// They are in different failure domains, are not partners and are aggregators, in this order of
// priority. A step replaces one voter, or adds or removes up to two. `lost_ids` have been down for
// long enough to lose their vote.
std::set<NodeId> ChooseVoters(const topology::ClusterState& state,
                              const std::set<NodeId>& voter_ids, const std::set<NodeId>& lost_ids);

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_VOTER_SELECTION_H_

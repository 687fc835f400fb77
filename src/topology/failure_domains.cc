#include "topology/failure_domains.h"

#include <algorithm>
#include <set>

namespace twinleaf::topology {

std::map<std::string, FailureDomain> AnalyzeFailureDomains(const ClusterStatus& status) {
  const ClusterState& state = status.map->state();
  std::map<std::string, FailureDomain> domains;
  std::map<NodeId, FailureDomain*> domains_by_node;
  FailureDomain total;
  for (const Node& node : state.nodes()) {
    FailureDomain& domain = domains[node.failure_domain()];
    // Without a master, nobody declares a node down.
    if (node.is_down() || !status.map_versions.contains(node.id())) continue;
    domains_by_node[node.id()] = &domain;
    for (FailureDomain* counts : {&domain, &total}) {
      ++(node.role() == Node::LEAF ? counts->leaf_count : counts->aggregator_count);
      counts->voter_count += std::ranges::count(state.voter_ids(), node.id());
    }
  }
  bool has_lost_partition = false;
  for (const Partition& partition : state.partitions()) {
    std::set<FailureDomain*> holders;
    for (const Copy& copy : partition.copies()) {
      const auto domain = domains_by_node.find(copy.node_id());
      if (copy.in_sync() && domain != domains_by_node.end()) holders.insert(domain->second);
    }
    has_lost_partition |= holders.empty();
    if (holders.size() == 1) ++(*holders.begin())->sole_partition_count;
  }
  for (auto& [name, domain] : domains) {
    if (has_lost_partition || domain.sole_partition_count != 0) {
      domain.outage_cause = "some partitions have no in-sync copy elsewhere";
    } else if (domain.aggregator_count == total.aggregator_count) {
      domain.outage_cause = "no aggregator runs elsewhere";
    } else if (2 * static_cast<int>(total.voter_count - domain.voter_count) <=
               state.voter_ids_size()) {
      domain.outage_cause = "no majority of the voters runs elsewhere";
    } else if (state.settings().is_election_manual() &&
               domains_by_node[state.master_id()] == &domain) {
      domain.outage_cause = "it has the master, and auto_master_election is off";
    }
  }
  return domains;
}

}  // namespace twinleaf::topology

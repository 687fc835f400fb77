#include "master/upgrade.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::master {

using topology::Node;

Status FinalizeUpgrade(MapEditor& editor) {
  topology::ClusterState& state = editor.state();
  const ClusterVersion current_version = DecodeClusterVersion(state.cluster_version());
  ClusterVersion new_version = current_version;
  for (const Node& node : state.nodes()) {
    new_version = std::max(new_version, node.max_cluster_version());
  }
  if (new_version == current_version) return OkStatus();

  std::vector<std::string> causes;
  for (const Node& node : state.nodes()) {
    if (node.max_cluster_version() < new_version) {
      causes.push_back(fmt::format("'{}' runs release {}", node.name(),
                                   node.release().empty() ? "0.3.0 or earlier" : node.release()));
    } else if (node.is_down() || node.is_stopping()) {
      // The map has the release of its last boot, but it may be stopped for a rollback.
      causes.push_back(fmt::format("'{}' is not online", node.name()));
    }
  }
  if (!causes.empty()) {
    std::ranges::sort(causes);
    return MakeError(errors::kInvalidArgument,
                     "cluster version {} needs every node online with a release that supports it, "
                     "but {}",
                     new_version, fmt::join(causes, ", "));
  }
  state.set_cluster_version(new_version);
  editor.AddEvent("upgrade_finalized", "",
                  fmt::format("cluster version {}, previously {}", new_version, current_version));
  return OkStatus();
}

}  // namespace twinleaf::master

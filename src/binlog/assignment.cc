#include "binlog/assignment.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace twinleaf::binlog {

bool IsAssignedToThread(const ddl::Resources& resources, uint64_t task_id) {
  std::vector<const topology::Node*> nodes;
  for (const topology::Node& node : resources.control_client->GetMap()->state().nodes()) {
    if (node.role() == topology::Node::AGGREGATOR && !node.is_down()) nodes.push_back(&node);
  }
  if (nodes.empty()) return false;
  const topology::Node& node = *nodes[task_id % nodes.size()];
  // Thread 0 runs the schema jobs, so it is the last choice.
  const auto thread =
      static_cast<ShardIndex>((task_id / nodes.size() + 1) % std::max(node.shard_count(), 1U));
  return resources.transport->GetLocalEndpoint() == rpc::Endpoint{node.id(), thread};
}

void RunAfterMapChanges(topology::ControlClient& control, io::Timer& timer,
                        std::function<void()> task) {
  const auto schedule_task = [&timer, task = std::move(task)] {
    if (!timer.is_pending()) timer.Start(Duration::zero(), task);
  };
  schedule_task();
  control.AddMapListener(schedule_task);
}

}  // namespace twinleaf::binlog

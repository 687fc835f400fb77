#ifndef TWINLEAF_JOBS_JOB_THREADS_H_
#define TWINLEAF_JOBS_JOB_THREADS_H_

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/identifiers.h"
#include "rpc/transport.h"
#include "topology/cluster_map.h"

// The addresses of the threads on which leaves run the tasks of jobs.
namespace twinleaf::jobs {

inline constexpr ShardIndex kFirstJobShard = 0x8000;

// Each job thread can have a link to every leaf thread of the cluster, so they are few.
inline uint32_t CountJobThreads(uint32_t shard_count) { return std::max(shard_count / 4, 1U); }

// Returns the job thread beside the primary of `partition`, or nothing if that leaf is down.
inline std::optional<rpc::Endpoint> FindJobThread(const topology::ClusterMap& map,
                                                  PartitionId partition) {
  const std::optional<rpc::Endpoint> primary = map.FindPrimary(partition);
  if (!primary) return std::nullopt;
  const topology::Node* leaf = map.FindNode(primary->node_id);
  if (leaf == nullptr || leaf->is_down()) return std::nullopt;
  const uint32_t index = primary->shard % CountJobThreads(leaf->shard_count());
  return rpc::Endpoint{leaf->id(), static_cast<ShardIndex>(kFirstJobShard + index)};
}

}  // namespace twinleaf::jobs

#endif  // TWINLEAF_JOBS_JOB_THREADS_H_

#include "ddl/parallel.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "base/errors.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

Status RunInParallel(io::EventLoop* loop, size_t task_count, size_t fiber_count,
                     absl::FunctionRef<Status(size_t index)> run) {
  Status status;
  size_t next_index = 0;
  size_t running_count = std::min(task_count, fiber_count);
  io::FiberEvent completion;
  io::FiberGroup fibers(loop);
  for (size_t i = running_count; i > 0; --i) {
    fibers.Start([&] {
      while (status.ok() && next_index < task_count) status.Update(run(next_index++));
      if (--running_count == 0) completion.Notify();
    });
  }
  if (running_count > 0) completion.Wait();
  return status;
}

Status RunInPartitions(io::EventLoop* loop, const topology::ClusterMap& map, size_t fiber_count,
                       absl::FunctionRef<Status(PartitionId)> run) {
  constexpr size_t kMinBusyShardCount = 32;
  std::vector<std::vector<PartitionId>> groups;
  absl::flat_hash_map<rpc::Endpoint, size_t> open_group_indexes;
  for (PartitionId id = 0; id < map.partition_count(); ++id) {
    const auto [entry, is_new] = open_group_indexes.try_emplace(
        map.FindPrimary(id).value_or(rpc::Endpoint()), groups.size());
    std::vector<PartitionId>& group = is_new ? groups.emplace_back() : groups[entry->second];
    group.push_back(id);
    if (group.size() >= fiber_count / kMinBusyShardCount) open_group_indexes.erase(entry);
  }
  std::vector<PartitionId> partitions;
  for (const auto& group : groups) partitions.insert(partitions.end(), group.begin(), group.end());
  return RunInParallel(loop, partitions.size(), fiber_count,
                       [&](size_t index) { return run(partitions[index]); });
}

bool IsTransient(const Status& status) {
  return std::ranges::any_of(
      std::initializer_list<ErrorCode>{errors::kRetryable, errors::kOutcomeUnknown,
                                       errors::kLockWaitTimeout, errors::kStatementTimeout,
                                       errors::kStaleSchema, errors::kRestartStatement},
      [&](ErrorCode code) { return HasErrorCode(status, code); });
}

Status RetryUntilCancelled(absl::FunctionRef<Status()> check_cancellation,
                           absl::FunctionRef<Status()> run) {
  while (true) {
    TL_RETURN_IF_ERROR(check_cancellation());
    if (Status status = run(); !IsTransient(status)) return status;
    io::SleepFiber(kRetryDelay);
  }
}

}  // namespace twinleaf::ddl

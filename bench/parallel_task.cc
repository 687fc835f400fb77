#include "bench/parallel_task.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

#include "bench/dataset.h"
#include "bench/fibers.h"

namespace twinleaf::bench {
namespace {

Status OpenAnyHost(const Options& options, size_t first_index, SqlConnection& connection) {
  Status status;
  for (size_t i = 0; i < options.hosts.size() && !connection.IsOpen(); ++i) {
    status =
        connection.Open(options.hosts[(first_index + i) % options.hosts.size()], options.database);
  }
  return status;
}

}  // namespace

Status RepeatOnConnections(const Options& options,
                           absl::FunctionRef<StatusOr<bool>(SqlConnection&)> task) {
  std::atomic<size_t> next_host_index = 0;
  std::atomic<bool> has_failed = false;
  const auto run_connection = [&](io::EventLoop* loop) {
    const auto connection = CreateConnection(options, loop);
    TL_RETURN_IF_ERROR(OpenAnyHost(options, next_host_index++, *connection));
    StatusOr<bool> has_more = true;
    while (has_more.ok() && *has_more && !has_failed) has_more = task(*connection);
    if (!has_more.ok()) has_failed = true;
    return has_more.status();
  };
  const auto run_thread = [&](size_t connection_count) {
    return RunOnFiber([&](const io::Environment& environment) {
      return RunConcurrently(environment.loop, connection_count,
                             [&](size_t) { return run_connection(environment.loop); });
    });
  };

  const uint32_t thread_count =
      std::min(options.connection_count, options.process_count > 0
                                             ? options.process_count
                                             : 1 + std::thread::hardware_concurrency() / 4);
  std::vector<std::future<Status>> threads(thread_count);
  for (uint32_t index = 0; index < thread_count; ++index) {
    threads[index] = std::async(std::launch::async, run_thread,
                                (options.connection_count + index) / thread_count);
  }
  Status status;
  for (auto& thread : threads) status.Update(thread.get());
  return status;
}

Status ForEachIdRange(const Options& options, int64_t range_size,
                      absl::FunctionRef<Status(SqlConnection&, IdRange)> task) {
  const int64_t max_id = Dataset(options.scale).customer_count();
  std::atomic<int64_t> next_range_index = options.instance % options.instance_count;
  return RepeatOnConnections(options, [&](SqlConnection& connection) -> StatusOr<bool> {
    const int64_t offset = next_range_index.fetch_add(options.instance_count) * range_size;
    if (offset >= max_id) return false;
    TL_RETURN_IF_ERROR(task(connection, {offset + 1, std::min(offset + range_size, max_id)}));
    return true;
  });
}

}  // namespace twinleaf::bench

#ifndef TWINLEAF_IO_LINUX_LINUX_RUNTIME_H_
#define TWINLEAF_IO_LINUX_LINUX_RUNTIME_H_

#include <memory>
#include <vector>

#include "io/core_budget.h"
#include "io/environment.h"
#include "io/linux/core_monitor.h"
#include "io/linux/linux_disk.h"
#include "io/linux/name_resolver.h"
#include "io/linux/thread_pool.h"

namespace twinleaf::io {

struct NetworkOptions {
  // A connection is closed once its peer's machine has answered nothing for about this long.
  Duration peer_timeout = std::chrono::seconds(30);
  NameResolver::LookupFunction look_up = &SocketAddress::LookUp;
};

// The production runtime: CLOCK_BOOTTIME, epoll, TCP and the machine's file system.
class LinuxRuntime final : public Runtime, private Clock {
 public:
  explicit LinuxRuntime(NetworkOptions options = {});
  ~LinuxRuntime() override;

  Environment CreateLoop(std::string_view name, Priority priority) override;
  void Terminate(const Status& reason) override;

  // Starts the threads of all loops and returns.
  void Start();

  // Joins all threads and drops the pending tasks. Must not be called from a loop or a worker.
  void Stop();

  LinuxDisk& disk() { return disk_; }

 private:
  struct LoopThread;

  // Lets the first background loop, if there is one, control the cores of background threads.
  void StartAffinityControl();

  MonotonicTime GetMonotonicTime() const override;
  WallTime GetWallTime() const override;

  LinuxDisk disk_;
  ThreadPool workers_;
  ThreadPool compute_workers_;
  ThreadPool backup_workers_;
  NameResolver resolver_;
  const Duration peer_timeout_;
  CoreBudget core_budget_;
  CoreMonitor core_monitor_{&workers_};
  std::vector<std::unique_ptr<LoopThread>> loops_;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_LINUX_RUNTIME_H_

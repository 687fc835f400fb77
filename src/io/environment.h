#ifndef TWINLEAF_IO_ENVIRONMENT_H_
#define TWINLEAF_IO_ENVIRONMENT_H_

#include <random>
#include <string_view>
#include <vector>

#include "io/clock.h"
#include "io/disk.h"
#include "io/event_loop.h"
#include "io/network.h"

namespace twinleaf::io {

class CoreBudget;
class Runtime;

// Everything outside the process that the code of one loop may use. All of it outlives that code.
struct Environment {
  Runtime* runtime = nullptr;
  Clock* clock = nullptr;
  EventLoop* loop = nullptr;
  Network* network = nullptr;
  Disk* disk = nullptr;
  WorkerPool* workers = nullptr;
  // For this loop only. Seeded by the operating system, or by the simulator. Not for secrets.
  std::mt19937_64* random = nullptr;
  // For long computations. They have a low priority, and cannot delay the tasks of `workers`.
  WorkerPool* compute_workers = nullptr;
  // For the backup directory, whose network file system can block all of them without a limit.
  WorkerPool* backup_workers = nullptr;
  // Limits the loops with Priority::kBackground. Null in the simulator.
  CoreBudget* core_budget = nullptr;
};

// The threads of one node: LinuxRuntime in production, a simulated process in the simulator.
// The owner stops the runtime first, then destroys the objects that used it, then the runtime.
class Runtime {
 public:
  enum class Priority { kNormal, kBackground };

  virtual ~Runtime() = default;

  // Adds a loop with a thread of its own. No loop runs before the runtime is started, so start-up
  // code constructs the objects of all loops on one thread. Must not be called after the start.
  virtual Environment CreateLoop(std::string_view name, Priority priority) = 0;

  // Logs `reason` and ends the node as a crash would, after a failed sync for example. In the
  // simulator it returns, and the node runs no further task and sends nothing more. Thread-safe.
  virtual void Terminate(const Status& reason) = 0;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_ENVIRONMENT_H_

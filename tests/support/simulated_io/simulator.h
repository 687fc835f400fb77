#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATOR_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATOR_H_

#include <cstdint>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "io/environment.h"
#include "tests/support/simulated_io/scheduler.h"
#include "tests/support/simulated_io/simulated_disk.h"
#include "tests/support/simulated_io/simulated_loop.h"
#include "tests/support/simulated_io/simulated_network.h"

// Deterministic implementations of the io interfaces: any number of hosts on one thread.
//
//   Simulator simulator(seed);
//   Host& host = simulator.GetHost("leaf-0");             // Listens on "leaf-0:PORT".
//   auto process = std::make_unique<Process>(&host);
//   auto node = std::make_unique<Node>(process->CreateLoop("main", Priority::kNormal));
//   simulator.RunFor(1s);
//   process->Kill();  // Or LosePower(). Then destroy `node`, then `process`.
namespace twinleaf::simulated_io {

// A machine: its disk and clocks outlive its processes.
class Host final : public io::Clock {
 public:
  Host(Scheduler* scheduler, Fabric* fabric, std::string name);

  MonotonicTime GetMonotonicTime() const override;
  WallTime GetWallTime() const override;

  // From now on the clocks advance by `rate` seconds per true second. Timers keep true time.
  void SetClockRate(double rate);
  void ShiftWallClock(Duration offset) { wall_clock_offset_ += offset; }

  // Applies to all threads of the host, from their next iteration on. By default work takes no
  // time.
  void SetServiceTimes(const ServiceTimes& service_times) { service_times_ = service_times; }

  const std::string& name() const { return name_; }
  SimulatedDisk& disk() { return disk_; }

 private:
  friend class Process;

  Scheduler* scheduler_;
  Fabric* fabric_;
  std::string name_;
  SimulatedDisk disk_;
  ServiceTimes service_times_;
  // The boot clock read `clock_base_` at the true time `rate_change_time_`.
  MonotonicTime clock_base_;
  Duration rate_change_time_{};
  double clock_rate_ = 1;
  Duration wall_clock_offset_;
};

// One run of a node. Its loops run whenever the simulator does, and a test may call the node's
// objects directly between events. Creating a process restores its host's power.
class Process final : public io::Runtime, private io::WorkerPool {
 public:
  explicit Process(Host* host);
  ~Process() override;

  io::Environment CreateLoop(std::string_view name, Priority priority) override;
  void Terminate(const Status& reason) override;

  // Freezes or wakes all loops and workers, like SIGSTOP and SIGCONT.
  void SetPaused(bool is_paused);

  // Stops the runtime and drops its tasks. Peers see the connections close once the node's objects
  // are destroyed. Unsynced writes survive. Must not be called from a task of this process.
  void Kill();

  // Like Kill(), but unsynced writes may be lost and peers notice nothing until the next process.
  void LosePower();

  // Returns the service time that all threads have used.
  Duration GetCpuTime() const;

  // Not OK after Terminate(). The owner then calls Kill() and destroys the node.
  const Status& termination_reason() const { return termination_reason_; }

 private:
  struct Loop;

  void Submit(Task task) override;
  void Halt();

  Host* host_;
  // The first loop stands for the worker threads.
  std::vector<std::unique_ptr<Loop>> loops_;
  Status termination_reason_;
};

// Must outlive its processes.
class Simulator : public Scheduler {
 public:
  explicit Simulator(uint64_t seed) : Scheduler(seed) {}

  // Creates the host at its first use.
  Host& GetHost(const std::string& name) {
    return hosts_.try_emplace(name, this, &fabric_, name).first->second;
  }

  Fabric& fabric() { return fabric_; }

 private:
  Fabric fabric_{this};
  std::map<std::string, Host> hosts_;
};

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATOR_H_

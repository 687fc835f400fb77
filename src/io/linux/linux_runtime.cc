#include "io/linux/linux_runtime.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <ctime>
#include <string>
#include <thread>
#include <tuple>
#include <utility>

#include "io/linux/background_affinity.h"
#include "io/linux/epoll_loop.h"
#include "io/linux/process_limits.h"
#include "io/linux/tcp_network.h"

namespace twinleaf::io {
namespace {

constexpr size_t kMaxWorkerCount = 16;
constexpr size_t kMaxComputeWorkerCount = 8;
constexpr size_t kMaxLongComputeTaskCount = 120;
constexpr size_t kMaxThreadNameSize = 15;
constexpr int kBackgroundNiceness = 10;
constexpr Duration kAffinityControlPeriod = std::chrono::milliseconds(250);

Duration ReadCpuTime(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

CoreBudget::CoreTimes ReadCoreTimes() {
  return {ReadCoreStatistics().idle_time, ReadCpuTime(CLOCK_PROCESS_CPUTIME_ID)};
}

std::mt19937_64 CreateRandomGenerator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

struct LinuxRuntime::LoopThread {
  LoopThread(const Clock* clock, CoreMonitor* core_monitor, NameResolver* resolver,
             Duration peer_timeout)
      : loop(clock, core_monitor), network(&loop, resolver, peer_timeout) {}

  std::string name;
  Priority priority = Priority::kNormal;
  EpollLoop loop;
  TcpNetwork network;
  std::mt19937_64 random = CreateRandomGenerator();
  Timer affinity_timer{&loop};
  std::atomic<pid_t> thread_id = 0;
  std::thread thread;
};

LinuxRuntime::LinuxRuntime(NetworkOptions options)
    : workers_(kMaxWorkerCount),
      compute_workers_(kMaxComputeWorkerCount, "compute", kBackgroundNiceness,
                       kMaxLongComputeTaskCount),
      backup_workers_(kMaxWorkerCount, "backup"),
      resolver_(this, std::move(options.look_up)),
      peer_timeout_(options.peer_timeout),
      core_budget_(GetAvailableCoreCount(), ReadCoreTimes) {}

LinuxRuntime::~LinuxRuntime() { Stop(); }

Environment LinuxRuntime::CreateLoop(std::string_view name, Priority priority) {
  Clock* clock = this;
  LoopThread& created = *loops_.emplace_back(
      std::make_unique<LoopThread>(clock, &core_monitor_, &resolver_, peer_timeout_));
  created.name = name.substr(0, kMaxThreadNameSize);
  created.priority = priority;
  if (priority == Priority::kBackground) {
    // A unit's duration includes its waits for the disk and for a core.
    created.loop.GetScheduler().set_throttle(
        [this, last_cpu_time = Duration()](WorkClass work_class, MonotonicTime now,
                                           Duration duration) mutable {
          const Duration cpu_time = ReadCpuTime(CLOCK_THREAD_CPUTIME_ID);
          const Duration cost = cpu_time - std::exchange(last_cpu_time, cpu_time);
          return core_budget_.ChargeTime(work_class, now, std::min(cost, duration));
        });
  }
  return {this,      clock,           &created.loop,     &created.network, &disk_,
          &workers_, &created.random, &compute_workers_, &backup_workers_, &core_budget_};
}

void LinuxRuntime::Terminate(const Status& reason) {
  spdlog::critical("the node stops: {}", GetMessage(reason));
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

void LinuxRuntime::StartAffinityControl() {
  const auto background = std::ranges::find(loops_, Priority::kBackground, &LoopThread::priority);
  if (background == loops_.end()) return;
  auto update_affinity = [this, controller = BackgroundAffinityController(GetAvailableCoreCount()),
                          was_restricted = false]() mutable {
    std::vector<ThreadTimes> times;
    for (const auto& entry : loops_) {
      if (entry->priority == Priority::kNormal) times.push_back(ReadThreadTimes(entry->thread_id));
    }
    const bool is_restricted = controller.ShouldRestrict(std::move(times), GetMonotonicTime());
    // A restriction is repeated for new threads.
    if (std::exchange(was_restricted, is_restricted) || is_restricted) {
      SetBackgroundAffinity(is_restricted);
    }
  };
  (*background)->affinity_timer.StartPeriodic(kAffinityControlPeriod, std::move(update_affinity));
}

void LinuxRuntime::Start() {
  StartAffinityControl();
  for (const auto& entry : loops_) {
    entry->thread = std::thread([&self = *entry] {
      pthread_setname_np(pthread_self(), self.name.c_str());
      self.thread_id = gettid();
      // On Linux the niceness belongs to the thread.
      if (self.priority == Priority::kBackground) std::ignore = nice(kBackgroundNiceness);
      self.loop.Run();
    });
  }
}

void LinuxRuntime::Stop() {
  for (const auto& entry : loops_) {
    if (!entry->thread.joinable()) continue;
    entry->loop.RequestStop();
    entry->thread.join();
  }
  workers_.Stop();
  compute_workers_.Stop();
  backup_workers_.Stop();
  resolver_.Stop();
  for (const auto& entry : loops_) entry->loop.DropTasks();
}

MonotonicTime LinuxRuntime::GetMonotonicTime() const {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return MonotonicTime(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

WallTime LinuxRuntime::GetWallTime() const { return std::chrono::system_clock::now(); }

}  // namespace twinleaf::io

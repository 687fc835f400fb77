#include "tests/support/simulated_io/simulator.h"

#include <utility>

namespace twinleaf::simulated_io {
namespace {

using std::chrono::hours;
using std::chrono::microseconds;

constexpr Duration kMaxWorkerDelay = microseconds(1000);
constexpr Duration kStallPollPeriod = std::chrono::milliseconds(10);
// 2027-01-01 00:00:00 UTC.
constexpr Duration kInitialWallTime = std::chrono::seconds(1798761600);

}  // namespace

Host::Host(Scheduler* scheduler, Fabric* fabric, std::string name)
    : scheduler_(scheduler),
      fabric_(fabric),
      name_(std::move(name)),
      disk_(scheduler),
      clock_base_(scheduler->DrawDuration(hours(1), hours(1000))),
      wall_clock_offset_(kInitialWallTime - clock_base_.time_since_epoch()) {}

MonotonicTime Host::GetMonotonicTime() const {
  scheduler_->RecordClockRead();
  return clock_base_ +
         duration_cast<Duration>((scheduler_->now() - rate_change_time_) * clock_rate_);
}

WallTime Host::GetWallTime() const {
  return WallTime(GetMonotonicTime().time_since_epoch() + wall_clock_offset_);
}

void Host::SetClockRate(double rate) {
  clock_base_ = GetMonotonicTime();
  rate_change_time_ = scheduler_->now();
  clock_rate_ = rate;
}

struct Process::Loop {
  explicit Loop(Host& host, bool has_bounded_turns = false)
      : loop(host.scheduler_, &host, has_bounded_turns, &host.service_times_),
        network(host.fabric_->CreateNetwork(host.name_, &loop)),
        random(host.scheduler_->random()()) {}

  SimulatedLoop loop;
  std::unique_ptr<io::Network> network;
  std::mt19937_64 random;
};

Process::Process(Host* host) : host_(host) {
  host_->fabric_->SetPowered(host_->name_, true);
  loops_.push_back(std::make_unique<Loop>(*host_));
}

Process::~Process() { Kill(); }

io::Environment Process::CreateLoop(std::string_view name, Priority) {
  Loop& created = *loops_.emplace_back(
      std::make_unique<Loop>(*host_, /*has_bounded_turns=*/name.starts_with("shard-")));
  return {this, host_, &created.loop, created.network.get(), &host_->disk_, this, &created.random,
          this, this};
}

void Process::Terminate(const Status& reason) {
  termination_reason_.Update(reason);
  Halt();
}

void Process::SetPaused(bool is_paused) {
  for (const auto& entry : loops_) entry->loop.SetPaused(is_paused);
}

void Process::Kill() {
  Halt();
  for (const auto& entry : loops_) entry->loop.DropTasks();
}

void Process::LosePower() {
  Kill();
  host_->fabric_->SetPowered(host_->name_, false);
  host_->disk_.LosePower();
}

Duration Process::GetCpuTime() const {
  Duration cpu_time{};
  for (const auto& entry : loops_) cpu_time += entry->loop.cpu_time();
  return cpu_time;
}

void Process::Submit(Task task) {
  const Duration delay = host_->disk_.is_stalled()
                             ? kStallPollPeriod
                             : host_->scheduler_->DrawDuration(microseconds(1), kMaxWorkerDelay);
  loops_.front()->loop.StartTimer(delay, [this, task = std::move(task)]() mutable {
    host_->disk_.is_stalled() ? Submit(std::move(task)) : task();
  });
}

void Process::Halt() {
  for (const auto& entry : loops_) entry->loop.Halt();
}

}  // namespace twinleaf::simulated_io

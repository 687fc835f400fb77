#include "membership/health_monitor.h"

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>

#include "base/node_memory.h"

namespace twinleaf::membership {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kMeanSamplePeriod = milliseconds(100);
// Holds several pauses of a node that is paused repeatedly.
constexpr Duration kSampleLifetime = seconds(5);
constexpr Duration kUsageInterval = seconds(2);
constexpr Duration kProbeRequestLifetime = seconds(1);
// The log's latency is the mean over this many of the samples that have writes.
constexpr int kSyncSampleCount = 5;

uint64_t ToMicroseconds(Duration duration) {
  return std::chrono::ceil<microseconds>(duration).count();
}

}  // namespace

HealthMonitor::HealthMonitor(const io::Environment& environment, io::ResourceUsageReader read_usage,
                             const LinkMonitor* link_monitor)
    : environment_(environment),
      read_usage_(std::move(read_usage)),
      link_monitor_(link_monitor),
      disk_probe_(environment),
      read_probe_(environment),
      sample_timer_(environment.loop) {}

// A fixed period would lock to the period of a CPU quota, and never see the throttling.
void HealthMonitor::StartSampling() {
  const Duration delay =
      kMeanSamplePeriod / 2 + Duration((*environment_.random)() % kMeanSamplePeriod.count());
  const MonotonicTime due_time = environment_.clock->GetMonotonicTime() + delay;
  sample_timer_.Start(delay, [this, due_time] {
    TakeSample(due_time);
    read_probe_.Start(/*is_series=*/due_time < probe_request_time_ + kProbeRequestLifetime);
    StartSampling();
  });
}

void HealthMonitor::AddShardProgress(std::span<const topology::ShardProgress> shards) {
  is_write_stalled_ = false;
  store_error_ = OkStatus();
  for (const topology::ShardProgress& shard : shards) {
    next_sample_.sync_count += shard.sync_count;
    next_sample_.sync_duration += shard.sync_duration;
    is_write_stalled_ |= shard.is_write_stalled;
    store_error_.Update(shard.store_error);
  }
}

Status HealthMonitor::OpenProbeFile(const std::string& path) {
  TL_RETURN_IF_ERROR(read_probe_.OpenFile(path));
  return disk_probe_.OpenFile(path);
}

void HealthMonitor::RequestDiskProbe() {
  probe_request_time_ = environment_.clock->GetMonotonicTime();
  disk_probe_.Start();
}

topology::NodeHealth HealthMonitor::GetHealth() const {
  const StatusOr<Duration> disk_latency = disk_probe_.GetLatency();
  topology::NodeHealth health;
  health.set_disk_probe_microseconds(ToMicroseconds(disk_latency.value_or(Duration::zero())));
  health.set_disk_read_microseconds(ToMicroseconds(read_probe_.GetLatency()));
  health.set_link_delay_microseconds(ToMicroseconds(link_monitor_->GetDelay()));
  health.set_memory_budget(GetMemoryBudget());
  health.set_is_write_stalled(is_write_stalled_);
  if (const Status& error = store_error_.ok() ? disk_latency.status() : store_error_; !error.ok()) {
    health.set_storage_error(std::string(GetMessage(error)));
  }
  if (samples_.size() < 2) return health;
  FillSchedulingDelay(health);
  health.set_log_sync_microseconds(ToMicroseconds(GetLogSyncDuration()));
  FillResourceUsage(health);
  return health;
}

void HealthMonitor::TakeSample(MonotonicTime due_time) {
  const MonotonicTime now = environment_.clock->GetMonotonicTime();
  next_sample_.time = now;
  next_sample_.scheduling_delay = std::max(now - due_time, Duration::zero());
  next_sample_.usage = read_usage_();
  if (!samples_.empty()) {
    next_sample_.runnable_delay = std::clamp(
        next_sample_.usage.thread_runnable_time - samples_.front().usage.thread_runnable_time,
        Duration::zero(), next_sample_.scheduling_delay);
  }
  samples_.push_front(std::exchange(next_sample_, {}));
  while (now - samples_.back().time > kSampleLifetime) samples_.pop_back();
}

// A single pause predicts no further ones, so the longest delay does not count.
void HealthMonitor::FillSchedulingDelay(topology::NodeHealth& health) const {
  const Sample& longest = *std::ranges::max_element(samples_, {}, &Sample::scheduling_delay);
  const auto compute_mean = [&](Duration Sample::*field) {
    Duration total{};
    for (const Sample& sample : samples_) total += sample.*field;
    return ToMicroseconds((total - longest.*field) / (std::ssize(samples_) - 1));
  };
  health.set_scheduling_delay_microseconds(compute_mean(&Sample::scheduling_delay));
  health.set_runnable_delay_microseconds(compute_mean(&Sample::runnable_delay));
}

Duration HealthMonitor::GetLogSyncDuration() const {
  Duration total{};
  int sync_count = 0;
  int sample_count = 0;
  for (const Sample& sample : samples_) {
    total += sample.sync_duration;
    sync_count += sample.sync_count;
    if (sample.sync_count != 0 && ++sample_count == kSyncSampleCount) break;
  }
  return total / std::max(sync_count, 1);
}

void HealthMonitor::FillResourceUsage(topology::NodeHealth& health) const {
  const Sample& last = samples_.front();
  const Sample& first = *std::find_if(
      samples_.begin(), samples_.end() - 1,
      [&](const Sample& sample) { return last.time - sample.time >= kUsageInterval; });
  const std::chrono::duration<double> interval = last.time - first.time;
  health.set_cpu_percent(100 * (last.usage.cpu_time - first.usage.cpu_time) / interval);
  health.set_disk_bytes_per_second((last.usage.disk_bytes - first.usage.disk_bytes) /
                                   interval.count());
}

}  // namespace twinleaf::membership

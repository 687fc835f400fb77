#ifndef TWINLEAF_MEMBERSHIP_HEALTH_MONITOR_H_
#define TWINLEAF_MEMBERSHIP_HEALTH_MONITOR_H_

#include <deque>
#include <span>

#include "io/environment.h"
#include "io/resource_usage.h"
#include "membership/disk_probe.h"
#include "topology/control_client.h"

namespace twinleaf::membership {

// Measures this node's machine for master::DegradationDetector, and judges nothing itself. Used
// only on the control loop.
class HealthMonitor {
 public:
  HealthMonitor(const io::Environment& environment, io::ResourceUsageReader read_usage);

  // Call it once the loop runs.
  void StartSampling();

  // Call it once per heartbeat period, with what each shard has reported since the last call.
  void AddShardProgress(std::span<const topology::ShardProgress> shards);

  topology::NodeHealth GetHealth() const;

  DiskProbe& disk_probe() { return disk_probe_; }

 private:
  struct Sample {
    MonotonicTime time;
    Duration scheduling_delay{};
    Duration runnable_delay{};  // Part of `scheduling_delay`.
    io::ResourceUsage usage;
    // The log writes since the previous sample.
    int sync_count = 0;
    Duration sync_duration{};
  };

  void TakeSample(MonotonicTime due_time);
  void FillSchedulingDelay(topology::NodeHealth& health) const;
  Duration GetLogSyncDuration() const;
  void FillResourceUsage(topology::NodeHealth& health) const;

  io::Environment environment_;
  io::ResourceUsageReader read_usage_;
  DiskProbe disk_probe_;
  std::deque<Sample> samples_;  // Newest first.
  Sample next_sample_;
  bool is_write_stalled_ = false;
  Status store_error_;
  io::Timer sample_timer_;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_HEALTH_MONITOR_H_

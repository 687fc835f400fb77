#ifndef TWINLEAF_MEMBERSHIP_HEALTH_MONITOR_H_
#define TWINLEAF_MEMBERSHIP_HEALTH_MONITOR_H_

#include <deque>
#include <span>

#include "io/environment.h"
#include "io/resource_usage.h"
#include "membership/disk_probe.h"
#include "membership/link_monitor.h"
#include "membership/read_probe.h"
#include "topology/control_client.h"

namespace twinleaf::membership {

// Measures this node's machine for master::DegradationDetector, and judges nothing itself. Used
// only on the control loop.
class HealthMonitor {
 public:
  // `link_monitor` must outlive it.
  HealthMonitor(const io::Environment& environment, io::ResourceUsageReader read_usage,
                const LinkMonitor* link_monitor);

  // Call it once the loop runs.
  void StartSampling();

  // Call it once per heartbeat period, with what each shard has reported since the last call.
  void AddShardProgress(std::span<const topology::ShardProgress> shards);

  // Enables the disk probes, which use the file at `path`. Blocks.
  Status OpenProbeFile(const std::string& path);
  // Measures the disk with series of writes and reads, for as long as the calls are repeated.
  void RequestDiskProbe();

  topology::NodeHealth GetHealth() const;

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
  const LinkMonitor* link_monitor_;
  DiskProbe disk_probe_;
  ReadProbe read_probe_;
  MonotonicTime probe_request_time_ = MonotonicTime::min();
  std::deque<Sample> samples_;  // Newest first.
  Sample next_sample_;
  bool is_write_stalled_ = false;
  Status store_error_;
  io::Timer sample_timer_;
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_HEALTH_MONITOR_H_

#ifndef TWINLEAF_MEMBERSHIP_DISK_PROBE_H_
#define TWINLEAF_MEMBERSHIP_DISK_PROBE_H_

#include <memory>
#include <string>

#include "base/status.h"
#include "io/environment.h"

namespace twinleaf::membership {

// Measures the latency of durable writes from the control loop, so that the result does not include
// the queueing delay of an overloaded shard. A probe is a series of writes, because a disk with an
// IOPS limit completes single writes quickly.
class DiskProbe {
 public:
  explicit DiskProbe(const io::Environment& environment) : environment_(environment) {}

  // Opens the file that probes overwrite. Without it, Start() does nothing. Blocks.
  Status OpenFile(const std::string& path);

  // Starts a probe, unless one is running or has started within the probe period.
  void Start();

  // Returns the mean duration of the last probe's writes, or zero if no probe has run recently.
  StatusOr<Duration> GetLatency() const;

 private:
  void StartWrite();
  MonotonicTime GetTime() const { return environment_.clock->GetMonotonicTime(); }

  io::Environment environment_;
  std::unique_ptr<io::File> file_;
  MonotonicTime start_time_ = MonotonicTime::min();
  int write_count_ = 0;  // Nonzero while a probe runs.
  StatusOr<Duration> result_;
  MonotonicTime result_expiry_time_ = MonotonicTime::min();
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_DISK_PROBE_H_

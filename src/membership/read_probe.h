#ifndef TWINLEAF_MEMBERSHIP_READ_PROBE_H_
#define TWINLEAF_MEMBERSHIP_READ_PROBE_H_

#include <atomic>
#include <memory>
#include <string>

#include "base/status.h"
#include "io/environment.h"

namespace twinleaf::membership {

// Measures the latency of reads from the device. They are timed on a worker, so that the result
// includes no queueing delay of this process. Used only on the control loop.
class ReadProbe {
 public:
  explicit ReadProbe(const io::Environment& environment) : environment_(environment) {}

  // Creates the block that probes read. Without it, Start() does nothing. Blocks.
  Status OpenFile(const std::string& path);

  // Starts a probe, unless one is running or has started within the probe period. Only a series of
  // reads reveals the IOPS limit of an idle disk.
  void Start(bool is_series);

  // Returns the mean duration of the last probe's reads, or that of a read that hangs.
  Duration GetLatency() const;

 private:
  // Shared with the worker.
  struct State {
    std::unique_ptr<io::File> file;
    std::atomic<bool> is_running = false;
    std::atomic<MonotonicTime> read_start_time = MonotonicTime::max();
    std::atomic<Duration> latency{};
  };

  static void RunReads(const io::Clock& clock, int max_read_count, State& state);

  io::Environment environment_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
  MonotonicTime start_time_ = MonotonicTime::min();
};

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_READ_PROBE_H_

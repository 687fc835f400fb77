#ifndef TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_NETWORK_H_
#define TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_NETWORK_H_

#include <absl/functional/any_invocable.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "io/network.h"
#include "tests/support/simulated_io/scheduler.h"
#include "tests/support/simulated_io/simulated_loop.h"

namespace twinleaf::simulated_io {

// The connections between all simulated hosts. As with TCP, a connection delays data but never
// loses or reorders it, unless the connection breaks.
class Fabric {
 public:
  explicit Fabric(Scheduler* scheduler) : scheduler_(scheduler) {}

  // Holds back what `source_host` sends to `target_host` until it is unblocked.
  void SetBlocked(const std::string& source_host, const std::string& target_host, bool is_blocked);
  // Holds back all traffic between `host` and other hosts.
  void SetIsolated(const std::string& host, bool is_isolated);
  // From now on, a connection of `host` stalls for good at its first transmission of over 1,500
  // bytes.
  void DropLargePackets(const std::string& host) { small_packet_hosts_.insert(host); }
  // Ends all blocks and isolations.
  void Heal();

  // Returns the bytes from `host` that have arrived.
  size_t GetTransmittedSize(const std::string& host) { return transmitted_sizes_[host]; }

  // Resets the connections between two hosts; data in flight is lost.
  void BreakConnections(const std::string& first_host, const std::string& second_host);
  // The present connections deliver nothing more to `target_host`, as in TCP's backoff after a long
  // cut.
  void StallConnections(const std::string& source_host, const std::string& target_host);

  // `filter`, unless it is null, can change the bytes of each send call.
  using SendFilter = absl::AnyInvocable<void(std::string& bytes)>;
  void SetSendFilter(SendFilter filter) { send_filter_ = std::move(filter); }

  // Each transmission takes a random time in this range.
  void SetLatency(Duration minimum, Duration maximum);

  // A host without power sends nothing, not even resets, until it has power again.
  void SetPowered(const std::string& host, bool is_powered);

  // Returns the network of one loop on `host`.
  std::unique_ptr<io::Network> CreateNetwork(const std::string& host, SimulatedLoop* loop);

 private:
  struct Pipe;
  class PipeSocket;
  class PipeStream;
  class PipeListener;
  class LoopNetwork;

  bool IsReachable(const std::string& source_host, const std::string& target_host) const;
  void ScheduleTransmission(const std::shared_ptr<Pipe>& pipe);
  void Transmit(const std::shared_ptr<Pipe>& pipe);
  void Establish(const std::shared_ptr<Pipe>& pipe);
  void RetryHeldPipes();

  Scheduler* scheduler_;
  SendFilter send_filter_;
  std::map<std::string, PipeListener*> listeners_;
  std::set<std::pair<std::string, std::string>> blocked_directions_;
  std::set<std::string> isolated_hosts_;
  std::set<std::string> small_packet_hosts_;
  std::set<std::string> unpowered_hosts_;
  std::vector<std::shared_ptr<Pipe>> held_pipes_;
  std::map<std::string, size_t> transmitted_sizes_;
  std::map<std::pair<std::string, std::string>, std::vector<std::weak_ptr<Pipe>>> pipes_;
  Duration min_latency_ = std::chrono::microseconds(50);
  Duration max_latency_ = std::chrono::microseconds(500);
};

}  // namespace twinleaf::simulated_io

#endif  // TWINLEAF_TESTS_SUPPORT_SIMULATED_IO_SIMULATED_NETWORK_H_

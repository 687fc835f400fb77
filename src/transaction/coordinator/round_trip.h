#ifndef TWINLEAF_TRANSACTION_COORDINATOR_ROUND_TRIP_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_ROUND_TRIP_H_

#include <optional>
#include <span>
#include <utility>

#include "base/phase_times.h"
#include "io/event_loop.h"
#include "io/phase_timer.h"
#include "transaction/protocol/protocol.h"

// Divides a statement's waits for leaves into phases. It uses only durations, each measured on one
// node, so no two clocks are compared.
namespace twinleaf::transaction {

struct Request;

// One request, from its start to its latest reply.
struct RoundTrip {
  MonotonicTime start_time;
  MonotonicTime reply_time = MonotonicTime::min();
  PhaseTimes times;  // They add up to the difference of the two.
  // The request's only target, or the last one to finish. Unknown for a read of several.
  std::optional<PartitionId> partition;
};

// The round trips of one link.
//
// A leaf reports its phases from the poll that found the request. The rest of a round trip was
// spent in the network, or in a socket while the receiver's loop did not poll. The part above the
// link's shortest recent transit time counts for the queues of the two nodes, as far as their poll
// windows can explain it.
class RoundTripMeter {
 public:
  // Completes `round_trip` with `reply`, which the poll of `window` has found.
  void RecordReply(const Reply& reply, io::PollWindow window, MonotonicTime now,
                   RoundTrip& round_trip);

  // Returns the requests that have ended with a reply since the last call.
  PhaseTotals TakeTotals() { return std::exchange(totals_, {}); }

 private:
  Duration min_transit_time_{};
  PhaseTotals totals_;
};

// Surrounds a wait for `requests`, which must outlive it. Gives its lifetime, in the timer of the
// current fiber, the phases of the request that was answered last. The time of a request without a
// reply counts for the network.
class LeafWaitScope {
 public:
  explicit LeafWaitScope(std::span<const Request> requests);
  LeafWaitScope(const LeafWaitScope&) = delete;
  LeafWaitScope& operator=(const LeafWaitScope&) = delete;
  ~LeafWaitScope() { End(); }

  // Ends the scope before its destruction.
  void End();

 private:
  const std::span<const Request> requests_;
  io::PhaseTimer* timer_ = io::FindPhaseTimer();
  MonotonicTime start_time_;
  Duration earlier_network_time_{};
  Phase previous_phase_{};
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_ROUND_TRIP_H_

#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_OVERLOAD_DETECTOR_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_OVERLOAD_DETECTOR_H_

#include <cstddef>

#include "base/time.h"
#include "io/fair_queue.h"

namespace twinleaf::transaction {

using io::Backlog;

// Distinguishes a burst, whose queue shrinks, from an overload, whose queue stands, and derives the
// bounds of a shard's queue from that. Reads no clock.
class OverloadDetector {
 public:
  // A queue of at most this many calls causes no refusal, however slow they are.
  static constexpr size_t kAlwaysAdmittedCount = 256;

  // Notes the queue's size directly before a call leaves it, and the measured cost of that call.
  void AddCall(const Backlog& backlog, Duration cost);

  // Ends a period of kTickPeriod or more, which has lasted for `duration`.
  void EndPeriod(const Backlog& backlog, Duration duration);

  bool is_overloaded() const { return is_overloaded_; }

  // Returns the backlog that the windows of all links together aim at.
  Backlog GetAllowance() const;

  // Return whether `backlog` has room for a new call of a flow with a long backlog, and for any
  // call.
  bool AcceptsLongFlows(const Backlog& backlog) const;
  bool AcceptsAnyFlow(const Backlog& backlog) const;

  // Returns the time that the shard needs for `backlog`.
  Duration EstimateDelay(const Backlog& backlog) const;

 private:
  void DetectStart();
  void DetectEnd();

  // Of the present period.
  Backlog min_backlog_;
  Backlog max_backlog_;
  Duration served_cost_{};

  // The elapsed time for each unit of served cost. Replication, long work and a CPU quota raise it.
  double slowdown_ = 1;
  bool is_overloaded_ = false;
  // The consecutive periods with a long queue, and its size in the first of them.
  int long_period_count_ = 0;
  size_t first_count_ = 0;
  int short_period_count_ = 0;  // Since the overload was last confirmed.
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_OVERLOAD_DETECTOR_H_

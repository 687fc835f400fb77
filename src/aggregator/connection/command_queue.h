#ifndef TWINLEAF_AGGREGATOR_CONNECTION_COMMAND_QUEUE_H_
#define TWINLEAF_AGGREGATOR_CONNECTION_COMMAND_QUEUE_H_

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "io/clock.h"
#include "io/cpu_scheduler.h"
#include "io/event_loop.h"
#include "io/fair_queue.h"

namespace twinleaf::aggregator {

// Returns a hash of the start of the SQL `text` that ignores its literals. It is much cheaper than
// the normalizer, and may be equal for different shapes.
uint32_t HashStatementShape(std::string_view text);

// Holds the new commands of a SQL thread that gets more than it can start at once. So the replies
// of leaves and the commands of open transactions never wait behind them. It starts them in the
// turns of the scheduler, fairly among flows, and refuses those of a standing queue. Used only on
// the thread's loop. See docs/internals/admission.md.
class CommandQueue final : private io::WorkQueue {
 public:
  // A queue of at most this many commands causes no refusal.
  static constexpr size_t kAlwaysAdmittedCount = 1024;

  // Starts a command, which should answer with an overload error if `is_refused`.
  using Starter = absl::AnyInvocable<void(bool is_refused)>;

  CommandQueue(io::EventLoop* loop, const io::Clock* clock);
  ~CommandQueue() override;

  // Returns whether a new command may start without Push().
  bool CanStartAtOnce() const {
    return queue_.backlog().count == 0 && direct_count_ < kMaxDirectCount;
  }
  // Call it for each command that starts without Push().
  void CountDirectStart();

  // Shapes that have recently been rare share one flow, so that unique statements cannot multiply
  // their share.
  void Push(io::FlowId flow, Starter start);

 private:
  // In one iteration. They take about one turn.
  static constexpr size_t kMaxDirectCount = 64;

  struct Entry : io::FairQueue::Item {
    io::FlowId flow_id;
    MonotonicTime arrival_time;
    Starter start;
  };

  struct ShapeCount {
    uint32_t shape = 0;
    uint32_t count = 0;
  };

  // Counts a command of `shape`, and returns whether that shape is frequent.
  bool CountShape(uint32_t shape);
  void RunNextUnit() override;
  void HandleUnitCost(Duration cost) override;
  void DetectOverload(MonotonicTime now);
  bool ShouldRefuse(const Entry& entry, MonotonicTime now);

  io::EventLoop* loop_;
  const io::Clock* clock_;
  io::FairQueue queue_;                   // This class owns its items.
  std::vector<ShapeCount> shape_counts_;  // Indexed by a hash of the shape.
  size_t direct_count_ = 0;
  io::FlowId running_flow_id_;

  // Of the present interval with a long queue. The count is zero outside one.
  MonotonicTime interval_start_time_;
  size_t peak_count_ = 0;
  bool is_overloaded_ = false;
  size_t refusal_count_ = 0;  // Of the present overload.
  MonotonicTime next_refusal_time_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_CONNECTION_COMMAND_QUEUE_H_

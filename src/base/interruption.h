#ifndef TWINLEAF_BASE_INTERRUPTION_H_
#define TWINLEAF_BASE_INTERRUPTION_H_

#include <absl/functional/function_ref.h>

#include <cstddef>

// Lets KILL and timeouts end a long step of a statement, such as one function call.
namespace twinleaf {

// Runs `step`, whose calls of IsStepInterrupted() call `poll`. Only `poll` may suspend a fiber.
// Returns false if `poll` has returned true. The results of `step` must then be discarded.
[[nodiscard]] bool RunInterruptibly(absl::FunctionRef<void()> step, absl::FunctionRef<bool()> poll);

// Returns whether the running step should end now, with any result. False outside a step.
bool IsStepInterrupted();

// IsStepInterrupted() for a loop with short iterations.
class InterruptionPoller {
 public:
  bool IsInterrupted() { return ++iteration_count_ % kPollPeriod == 0 && IsStepInterrupted(); }

 private:
  static constexpr size_t kPollPeriod = 4096;

  size_t iteration_count_ = 0;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_INTERRUPTION_H_

#include "base/interruption.h"

#include <utility>

namespace twinleaf {
namespace {

struct Step {
  absl::FunctionRef<bool()> poll;
  bool is_interrupted = false;
};

thread_local Step* current_step = nullptr;

}  // namespace

bool RunInterruptibly(absl::FunctionRef<void()> step, absl::FunctionRef<bool()> poll) {
  Step state{poll};
  Step* const outer_step = std::exchange(current_step, &state);
  if (!IsStepInterrupted()) step();
  current_step = outer_step;
  return !state.is_interrupted;
}

bool IsStepInterrupted() {
  if (current_step == nullptr) return false;
  // Other fibers of this thread can run during the poll.
  Step* const step = std::exchange(current_step, nullptr);
  step->is_interrupted = step->is_interrupted || step->poll();
  current_step = step;
  return step->is_interrupted;
}

}  // namespace twinleaf

#include "planner/binding_state.h"

#include "base/errors.h"

namespace twinleaf::planner {

Status BindingState::EnterLevels(int level_count) {
  // Bounds the stack of the planner and of the operators.
  constexpr int kMaxNesting = 300;
  nesting += level_count;
  if (nesting > kMaxNesting) {
    return MakeError(errors::kNestingTooDeep,
                     "The statement and its views are nested too deeply: the limit is {} levels",
                     kMaxNesting);
  }
  return expansion_depth > 0 ? planning.ChargeWork(1) : OkStatus();
}

}  // namespace twinleaf::planner

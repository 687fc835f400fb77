#ifndef TWINLEAF_EXECUTION_OPERATORS_SWITCH_H_
#define TWINLEAF_EXECUTION_OPERATORS_SWITCH_H_

#include <cstdint>

#include "execution/frame.h"
#include "execution/operator_builder.h"

namespace twinleaf::execution {

// The fallback of a plan::Switch, and the decision when to use it. Immutable.
class Fallback {
 public:
  Fallback(const plan::Switch& node, OperatorBuilder& builder);

  // Returns the cost of the statement's calls so far.
  static double GetStatementCost(Frame& frame);

  // Adds to the cost of the input of the switch.
  void AddCost(Frame& frame, double cost) const { GetState(frame).cost += cost; }

  bool IsDue(Frame& frame) const {
    const State& state = GetState(frame);
    return state.cost >= max_cost_ && !state.exceeds_memory;
  }

  // Returns false, without a row, if the tables do not fit in memory. It is then never due again.
  StatusOr<bool> TryRun(Frame& frame, RowConsumer consume) const;

 private:
  struct State : OperatorState {
    double cost = 0;
    bool exceeds_memory = false;
  };

  State& GetState(Frame& frame) const;

  uint32_t state_index_;  // Those of `root_` follow, up to `end_state_index_`.
  OperatorPointer root_;
  uint32_t end_state_index_;
  double max_cost_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_SWITCH_H_

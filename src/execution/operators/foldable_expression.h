#ifndef TWINLEAF_EXECUTION_OPERATORS_FOLDABLE_EXPRESSION_H_
#define TWINLEAF_EXECUTION_OPERATORS_FOLDABLE_EXPRESSION_H_

#include <cstdint>
#include <memory>
#include <utility>

#include "execution/frame.h"
#include "execution/operator_builder.h"

namespace twinleaf::execution {

// An optional expression that is specialized for the parameters of a run, once that run has read
// enough rows to repay it.
class FoldableExpression {
 public:
  FoldableExpression(plan::Expression expression, OperatorBuilder& builder)
      : expression_(std::move(expression)), state_index_(builder.AllocateState()) {}

  const plan::Expression& Get(Frame& frame) const {
    if (frame.row_count() < kMinRowCount || expression_ == nullptr) return expression_;
    std::unique_ptr<OperatorState>& state = frame.GetState(state_index_);
    if (state == nullptr) [[unlikely]] {
      auto folded = std::make_unique<Folded>();
      folded->expression = expression_->node_count() > kMaxNodeCount
                               ? expression_
                               : FoldInvariants(expression_, frame.evaluation());
      state = std::move(folded);
    }
    return static_cast<const Folded&>(*state).expression;
  }

 private:
  struct Folded : OperatorState {
    plan::Expression expression;
  };

  static constexpr uint64_t kMinRowCount = 32;
  // The copy of a larger tree costs too much time and memory. Its long lists index themselves.
  static constexpr uint32_t kMaxNodeCount = 1024;

  plan::Expression expression_;
  uint32_t state_index_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_FOLDABLE_EXPRESSION_H_

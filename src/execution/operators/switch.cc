#include "execution/operators/switch.h"

#include <memory>

#include "base/errors.h"

namespace twinleaf::execution {
namespace {

class SwitchOperator : public Operator {
 public:
  SwitchOperator(const plan::Switch& node, OperatorBuilder& builder)
      : input_(builder.BuildRepeated(node.input)), fallback_(node, builder) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    if (fallback_.IsDue(frame)) {
      TL_ASSIGN_OR_RETURN(const bool has_run, fallback_.TryRun(frame, consume));
      if (has_run) return OkStatus();
    }
    double other_cost = Fallback::GetStatementCost(frame);
    Status status = input_->Run(frame, [&] {
      other_cost -= Fallback::GetStatementCost(frame);
      Status consumer_status = consume();
      other_cost += Fallback::GetStatementCost(frame);
      return consumer_status;
    });
    fallback_.AddCost(frame, Fallback::GetStatementCost(frame) - other_cost);
    return status;
  }

 private:
  OperatorPointer input_;
  Fallback fallback_;
};

}  // namespace

Fallback::Fallback(const plan::Switch& node, OperatorBuilder& builder)
    : state_index_(builder.AllocateState()),
      root_(builder.BuildRepeated(node.fallback)),
      end_state_index_(builder.state_count()),
      max_cost_(node.max_cost) {}

double Fallback::GetStatementCost(Frame& frame) {
  CallChannel& channel = *frame.channel();
  return static_cast<double>(channel.read_row_count() + channel.target_count()) +
         plan::kCallCost * static_cast<double>(channel.call_count());
}

StatusOr<bool> Fallback::TryRun(Frame& frame, RowConsumer consume) const {
  bool has_rows = false;
  Status status = root_->Run(frame, [&] {
    has_rows = true;
    return consume();
  });
  if (status.ok()) return true;
  if (has_rows || !HasErrorCode(status, errors::kOutOfMemory)) return status;
  for (uint32_t i = state_index_ + 1; i < end_state_index_; ++i) frame.GetState(i).reset();
  GetState(frame).exceeds_memory = true;
  return false;
}

Fallback::State& Fallback::GetState(Frame& frame) const {
  std::unique_ptr<OperatorState>& state = frame.GetState(state_index_);
  if (state == nullptr) state = std::make_unique<State>();
  return static_cast<State&>(*state);
}

OperatorPointer MakeOperator(const plan::Switch& node, OperatorBuilder& builder) {
  return std::make_unique<SwitchOperator>(node, builder);
}

}  // namespace twinleaf::execution

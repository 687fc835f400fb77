#include "base/errors.h"
#include "execution/operator_builder.h"
#include "execution/row_buffer.h"
#include "expression/key_index.h"

namespace twinleaf::execution {
namespace {

class RecursionOperator : public Operator {
 public:
  RecursionOperator(const plan::Recursion& node, OperatorBuilder& builder)
      : anchor_(builder.Build(node.anchor)),
        step_(builder.BuildRepeated(node.step)),
        node_(node),
        key_layout_(builder.slot_types(), node.slots) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    RowBuffer queue(frame, node_.slots);
    expression::KeyIndex keys(key_layout_);
    MemoryCharge charge(frame.memory());
    const auto add_row = [&]() -> Status {
      if (node_.is_distinct) {
        if (keys.FindOrInsert(frame.slots()) < queue.size()) return OkStatus();
        TL_RETURN_IF_ERROR(charge.Resize(keys.GetHeapSize()));
      }
      TL_RETURN_IF_ERROR(queue.SaveRow());
      return consume();
    };
    TL_RETURN_IF_ERROR(anchor_->Run(frame, add_row));

    size_t next = 0;
    for (uint64_t iteration = 1; next < queue.size(); ++iteration) {
      if (iteration > frame.max_recursion_depth()) {
        return MakeError(errors::kRecursionTooDeep,
                         "Recursive query aborted after {} iterations. Try increasing "
                         "@@cte_max_recursion_depth to a larger value.",
                         iteration);
      }
      for (const size_t end = queue.size(); next < end; ++next) {
        TL_RETURN_IF_ERROR(frame.CountRow());
        TL_RETURN_IF_ERROR(queue.RestoreRow(next));
        for (size_t i = 0; i < node_.slots.size(); ++i) {
          frame[node_.previous_slots[i]] = frame[node_.slots[i]];
        }
        TL_RETURN_IF_ERROR(step_->Run(frame, add_row));
      }
    }
    return OkStatus();
  }

 private:
  OperatorPointer anchor_;
  OperatorPointer step_;
  plan::Recursion node_;
  expression::KeyLayout key_layout_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Recursion& node, OperatorBuilder& builder) {
  return std::make_unique<RecursionOperator>(node, builder);
}

}  // namespace twinleaf::execution

#include <vector>

#include "execution/operator_builder.h"
#include "execution/row_buffer.h"
#include "expression/key_index.h"

namespace twinleaf::execution {
namespace {

using expression::AggregateState;
using expression::KeyIndex;
using Phase = plan::Aggregate::Phase;

class AggregateOperator : public Operator {
 public:
  AggregateOperator(const plan::Aggregate& node, OperatorBuilder& builder)
      : input_(builder.Build(node.input)),
        node_(node),
        key_layout_(builder.slot_types(), node.keys),
        group_slots_(node.keys) {
    group_slots_.insert(group_slots_.end(), node.carried.begin(), node.carried.end());
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    if (node_.aggregates.empty() && !node_.has_default_row) return RunDistinct(frame, consume);
    const size_t width = node_.aggregates.size();
    RowBuffer groups(frame, group_slots_);
    std::vector<AggregateState> states;
    KeyIndex keys(key_layout_);
    MemoryCharge key_charge(frame.memory());
    MemoryCharge charge(frame.memory());
    const RowView row = frame.slots();
    TL_RETURN_IF_ERROR(input_->Run(frame, [&]() -> Status {
      const size_t group = node_.keys.empty() ? 0 : keys.FindOrInsert(row);
      if (group == groups.size()) [[unlikely]] {
        TL_RETURN_IF_ERROR(key_charge.Resize(keys.GetHeapSize()));
        TL_RETURN_IF_ERROR(groups.SaveRow());
        // The vector can have twice the capacity that it uses.
        TL_RETURN_IF_ERROR(charge.Add(2 * width * sizeof(AggregateState)));
        states.resize(states.size() + width);
      }
      AggregateState* state = states.data() + group * width;
      for (const plan::AggregateOutput& aggregate : node_.aggregates) {
        if (node_.phase == Phase::kFinal || !aggregate.function->TryAddInline(row, *state)) {
          TL_RETURN_IF_ERROR(Accumulate(aggregate, frame, *state, charge));
        }
        ++state;
      }
      return OkStatus();
    }));

    if (groups.size() == 0 && node_.has_default_row) {
      for (const plan::Slot slot : group_slots_) frame[slot].SetNull();
      TL_RETURN_IF_ERROR(groups.SaveRow());
      states.resize(width);
    }
    for (size_t group = 0; group < groups.size(); ++group) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      groups.RestoreRow(group);
      TL_RETURN_IF_ERROR(WriteResults(frame, std::span(states).subspan(group * width, width)));
      TL_RETURN_IF_ERROR(consume());
    }
    return OkStatus();
  }

 private:
  Status RunDistinct(Frame& frame, RowConsumer consume) const {
    KeyIndex keys(key_layout_);
    MemoryCharge charge(frame.memory());
    return input_->Run(frame, [&]() -> Status {
      const size_t key_count = keys.size();
      if (keys.FindOrInsert(frame.slots()) < key_count) return OkStatus();
      TL_RETURN_IF_ERROR(charge.Resize(keys.GetHeapSize()));
      return consume();
    });
  }

  Status Accumulate(const plan::AggregateOutput& aggregate, Frame& frame, AggregateState& state,
                    MemoryCharge& charge) const {
    const size_t old_size = state.GetHeapSize();
    TL_RETURN_IF_ERROR(
        node_.phase == Phase::kFinal
            ? aggregate.function->MergePartial(frame[aggregate.slot], frame.evaluation(), state)
            : aggregate.function->Add(frame.slots(), frame.evaluation(), state));
    // Unsigned arithmetic makes the sum right when a state shrinks too.
    const size_t growth = state.GetHeapSize() - old_size;
    return growth == 0 ? OkStatus() : charge.Add(growth);
  }

  Status WriteResults(Frame& frame, std::span<const AggregateState> states) const {
    for (size_t i = 0; i < states.size(); ++i) {
      const plan::AggregateOutput& aggregate = node_.aggregates[i];
      Value& result = frame[aggregate.slot];
      if (node_.phase == Phase::kPartial) {
        result = aggregate.function->ExportPartial(states[i]);
      } else {
        TL_RETURN_IF_ERROR(aggregate.function->Finalize(states[i], frame.evaluation(), &result));
      }
    }
    return OkStatus();
  }

  OperatorPointer input_;
  plan::Aggregate node_;
  expression::KeyLayout key_layout_;
  plan::Slots group_slots_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Aggregate& node, OperatorBuilder& builder) {
  return std::make_unique<AggregateOperator>(node, builder);
}

}  // namespace twinleaf::execution

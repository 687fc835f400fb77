#include <array>
#include <optional>
#include <vector>

#include "execution/batch/scan_batch.h"
#include "execution/malformed_error.h"
#include "execution/operator_builder.h"
#include "execution/operators/spilled_groups.h"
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
    if (node.phase != Phase::kBeforeJoin) return;
    std::vector<DataType> types = builder.slot_types();
    for (const plan::Slot slot : group_slots_) {
      DataType& type = types[slot];
      // Different values of these types can have equal keys.
      combines_rows_ &= type.id != TypeId::kJson && !type.IsFloatingPoint();
      if (type.IsString()) type = DataType::Text(kLongTextLength, Collation::kBinary);
    }
    key_layout_ = {types, group_slots_};
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    if (node_.aggregates.empty() && !node_.has_default_row) return RunDistinct(frame, consume);
    const size_t width = node_.aggregates.size();
    const bool has_keys = !key_layout_.parts().empty();
    const RowView row = frame.slots();
    std::optional<Groups> groups(std::in_place, *this, frame);
    std::unique_ptr<SpilledGroups> spilled_groups;
    const auto add_row = [&]() -> Status {
      const size_t group = has_keys ? groups->keys.FindOrInsert(row) : 0;
      const bool is_new = group == groups->rows.size();
      if (is_new) [[unlikely]] {
        TL_RETURN_IF_ERROR(AddGroup(*groups));
      }
      const size_t old_state_size = groups->state_charge.size();
      AggregateState* state = groups->states.data() + group * width;
      for (const plan::AggregateOutput& aggregate : node_.aggregates) {
        if (node_.MergesStates() || !aggregate.function->TryAddInline(row, *state)) {
          TL_RETURN_IF_ERROR(Accumulate(aggregate, frame, *state, groups->state_charge));
        }
        ++state;
      }
      if (!is_new && groups->state_charge.size() <= old_state_size) [[likely]] {
        return OkStatus();
      }
      return LimitMemory(groups, spilled_groups, consume);
    };
    const auto add_batch = [&](ScanBatch* batch) -> Status {
      const size_t old_state_size = groups->state_charge.size();
      TL_RETURN_IF_ERROR(AddBatch(*batch, *groups));
      return groups->state_charge.size() <= old_state_size
                 ? OkStatus()
                 : LimitMemory(groups, spilled_groups, consume);
    };
    TL_RETURN_IF_ERROR(combines_rows_ && !node_.MergesStates()
                           ? input_->RunBatches(frame, add_row, add_batch)
                           : input_->Run(frame, add_row));

    if (spilled_groups != nullptr) {
      TL_RETURN_IF_ERROR(SpillGroups(*groups, *spilled_groups));
      groups.reset();
      frame.memory()->ReleaseUnusedMemory();
      return spilled_groups->EmitGroups(
          [&](std::span<const AggregateState> states) { return WriteResults(frame, states); },
          consume);
    }
    if (groups->rows.size() == 0 && node_.has_default_row) {
      for (const plan::Slot slot : group_slots_) frame[slot].SetNull();
      TL_RETURN_IF_ERROR(AddGroup(*groups));
    }
    return EmitGroups(*groups, frame, consume);
  }

 private:
  static constexpr size_t kGroupsPerMemoryCheck = 1024;
  // The result of a larger collection of values is computed on another thread.
  static constexpr size_t kMaxInlineStateSize = size_t{1} << 20;

  // The receiver of a partial state can have less memory, and cannot spill within it.
  static constexpr size_t kMaxPartialStateSize = size_t{4} << 20;

  struct Groups {
    Groups(const AggregateOperator& owner, Frame& frame)
        : keys(owner.key_layout_),
          rows(frame, owner.group_slots_),
          key_charge(frame.memory()),
          state_charge(frame.memory()) {
      rows.DisableSpilling();
    }

    size_t GetMemorySize() const {
      return key_charge.size() + state_charge.size() + rows.GetUsedSize();
    }

    KeyIndex keys;
    RowBuffer rows;
    std::vector<AggregateState> states;  // By group, then by aggregate.
    MemoryCharge key_charge;
    MemoryCharge state_charge;
    size_t checked_group_count = 0;  // At the last comparison with GetCacheSizeLimit().
    bool has_batches = false;
  };

  // What the operator keeps between the batches of a scan.
  struct BatchState : OperatorState {
    BatchState(const AggregateOperator* owner, expression::CacheBudget* budget) : cache(budget) {
      for (const auto& part : owner->key_layout_.parts()) key_slots.push_back(part.slot);
    }

    plan::Slots key_slots;
    std::vector<const ScalarVector*> keys;
    std::vector<const ScalarVector*> arguments;
    expression::TupleCache cache;  // Of the indexes of groups.
    ScalarVector results;
  };

  // `*has_batches` is false if the groups have been replaced since the previous batch. Returns null
  // if a key does not fit a vector.
  BatchState* ReadKeys(ScanBatch& batch, bool* has_batches) const {
    auto& state = batch.GetState<BatchState>(this, this, batch.cache_budget());
    if (!std::exchange(*has_batches, true)) state.cache.Clear();
    return batch.GetColumns(state.key_slots, &state.keys) ? &state : nullptr;
  }

  // Takes all rows of `batch` or none.
  Status AddBatch(ScanBatch& batch, Groups& groups) const {
    BatchState* const state = ReadKeys(batch, &groups.has_batches);
    if (state == nullptr) return OkStatus();
    state->arguments.clear();
    for (const plan::AggregateOutput& aggregate : node_.aggregates) {
      state->arguments.push_back(aggregate.function->ComputeArgumentVector(batch));
      if (state->arguments.back() == nullptr) return OkStatus();
    }
    TL_RETURN_IF_ERROR(FindGroups(batch, *state, groups));
    const size_t width = node_.aggregates.size();
    std::array<AggregateState*, kMaxVectorSize> buffer;
    const std::span states = std::span(buffer).first(batch.row_count());
    for (size_t i = 0; i < states.size(); ++i)
      states[i] = &groups.states[state->results.scalars[i] * width];
    for (size_t i = 0; i < width; ++i) {
      TL_ASSIGN_OR_RETURN(const size_t growth,
                          node_.aggregates[i].function->AddVector(
                              *state->arguments[i], groups.rows.frame().evaluation(), states));
      if (growth != 0) TL_RETURN_IF_ERROR(groups.state_charge.Add(growth));
      for (AggregateState*& next_state : states) ++next_state;
    }
    batch.RemoveAllRows();
    return OkStatus();
  }

  // Sets `state.results` to the index of each row's group.
  Status FindGroups(ScanBatch& batch, BatchState& state, Groups& groups) const {
    if (state.keys.empty() && groups.rows.size() > 0) return OkStatus();
    const std::span<Value> slots = groups.rows.frame().slots();
    Status status;
    state.cache.MapTuples(state.keys, batch.row_count(), state.results, [&](size_t index) {
      for (size_t i = 0; i < state.keys.size(); ++i)
        state.keys[i]->DecodeValue(index, &slots[state.key_slots[i]]);
      const size_t group = state.keys.empty() ? 0 : groups.keys.FindOrInsert(slots);
      state.results.scalars[index] = static_cast<int64_t>(group);
      if (group == groups.rows.size()) {
        status = batch.LoadSlots(group_slots_, index) ? AddGroup(groups)
                                                      : MakeMalformedError("stored row");
      }
      return status.ok();
    });
    return status;
  }

  bool IsPartial() const { return node_.phase != Phase::kComplete && node_.phase != Phase::kFinal; }

  Status AddGroup(Groups& groups) const {
    const size_t width = node_.aggregates.size();
    TL_RETURN_IF_ERROR(groups.key_charge.Resize(groups.keys.GetHeapSize()));
    // The vector can have twice the capacity that it uses.
    TL_RETURN_IF_ERROR(groups.state_charge.Add(2 * width * sizeof(AggregateState)));
    TL_RETURN_IF_ERROR(GrowAhead(groups.keys, groups.rows.frame()));
    TL_RETURN_IF_ERROR(groups.rows.frame().GrowAhead(groups.states));
    groups.states.resize(groups.states.size() + width);
    return groups.rows.SaveRow();
  }

  // Partial groups are passed on when they take much memory, so that they need no more.
  bool ShouldFlush(Groups& groups) const {
    const size_t size = groups.GetMemorySize();
    const bool is_check_due =
        groups.rows.size() >= groups.checked_group_count + kGroupsPerMemoryCheck;
    if (is_check_due) groups.checked_group_count = groups.rows.size();
    return !combines_rows_ || groups.rows.frame().memory()->ShouldSpill(size) ||
           groups.state_charge.size() > groups.rows.size() * kMaxPartialStateSize ||
           (is_check_due && size > GetCacheSizeLimit());
  }

  // Empties `groups` if they are too large. It keeps the current row in the slots, as the input
  // expects.
  Status LimitMemory(std::optional<Groups>& groups, std::unique_ptr<SpilledGroups>& spilled_groups,
                     RowConsumer consume) const {
    Frame& frame = groups->rows.frame();
    if (IsPartial()) {
      if (!ShouldFlush(*groups)) return OkStatus();
    } else {
      TL_ASSIGN_OR_RETURN(const io::Environment* environment,
                          frame.CheckSpillThreshold(groups->GetMemorySize()));
      if (environment == nullptr || node_.aggregates.empty()) return OkStatus();
      if (spilled_groups == nullptr)
        spilled_groups = std::make_unique<SpilledGroups>(node_, group_slots_, frame);
    }

    plan::Slots slots = group_slots_;
    for (const plan::AggregateOutput& aggregate : node_.aggregates) slots.push_back(aggregate.slot);
    Row current_row;
    for (const plan::Slot slot : slots) current_row.push_back(frame[slot]);
    TL_RETURN_IF_ERROR(IsPartial() ? EmitGroups(*groups, frame, consume)
                                   : SpillGroups(*groups, *spilled_groups));
    for (size_t i = 0; i < slots.size(); ++i) frame[slots[i]] = std::move(current_row[i]);
    groups.emplace(*this, frame);
    frame.memory()->ReleaseUnusedMemory();
    return OkStatus();
  }

  Status SpillGroups(Groups& groups, SpilledGroups& spilled_groups) const {
    const size_t width = node_.aggregates.size();
    for (size_t group = 0; group < groups.rows.size(); ++group) {
      TL_RETURN_IF_ERROR(groups.rows.frame().CountRow());
      TL_RETURN_IF_ERROR(groups.rows.RestoreRow(group));
      const std::span states = std::span(groups.states).subspan(group * width, width);
      TL_RETURN_IF_ERROR(spilled_groups.AddGroup(states));
      for (AggregateState& state : states) state = {};
    }
    return OkStatus();
  }

  Status EmitGroups(Groups& groups, Frame& frame, RowConsumer consume) const {
    const size_t width = node_.aggregates.size();
    for (size_t group = 0; group < groups.rows.size(); ++group) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      TL_RETURN_IF_ERROR(groups.rows.RestoreRow(group));
      TL_RETURN_IF_ERROR(
          WriteResults(frame, std::span(groups.states).subspan(group * width, width)));
      TL_RETURN_IF_ERROR(consume());
    }
    return OkStatus();
  }

  Status RunDistinct(Frame& frame, RowConsumer consume) const {
    KeyIndex keys(key_layout_);
    MemoryCharge charge(frame.memory());
    std::unique_ptr<SpilledDistinctRows> spilled_rows;
    const auto add_row = [&]() -> Status {
      if (spilled_rows != nullptr) [[unlikely]] {
        return keys.Find(frame.slots()) == KeyIndex::kNotFound ? spilled_rows->AddRow()
                                                               : OkStatus();
      }
      const size_t key_count = keys.size();
      if (keys.FindOrInsert(frame.slots()) < key_count) return OkStatus();
      if (!IsPartial()) {
        TL_ASSIGN_OR_RETURN(const io::Environment* environment,
                            frame.CheckSpillThreshold(keys.GetHeapSize()));
        if (environment != nullptr)
          spilled_rows = std::make_unique<SpilledDistinctRows>(node_.keys, group_slots_, frame);
      } else if (frame.memory()->ShouldSpill(keys.GetHeapSize()) ||
                 (keys.size() % kGroupsPerMemoryCheck == 0 &&
                  keys.GetHeapSize() > GetCacheSizeLimit())) {
        keys = KeyIndex(key_layout_);  // The final phase removes the repetitions.
      }
      TL_RETURN_IF_ERROR(GrowAhead(keys, frame));
      TL_RETURN_IF_ERROR(charge.Resize(keys.GetHeapSize()));
      return consume();
    };
    bool has_batches = false;
    TL_RETURN_IF_ERROR(input_->RunBatches(frame, add_row, [&](ScanBatch* batch) {
      if (BatchState* const state = ReadKeys(*batch, &has_batches)) {
        ScalarVector may_be_new;
        state->cache.MapTuples(state->keys, batch->row_count(), state->results, [&](size_t index) {
          may_be_new.scalars[index] = 1;
          return true;
        });
        batch->FilterRows(may_be_new);
      }
      return OkStatus();
    }));
    return spilled_rows == nullptr ? OkStatus() : spilled_rows->EmitRows(consume);
  }

  Status Accumulate(const plan::AggregateOutput& aggregate, Frame& frame, AggregateState& state,
                    MemoryCharge& charge) const {
    const size_t old_size = state.GetHeapSize();
    TL_RETURN_IF_ERROR(
        node_.MergesStates()
            ? aggregate.function->MergePartial(frame[aggregate.slot], frame.evaluation(), state)
            : aggregate.function->Add(frame.slots(), frame.evaluation(), state));
    // Unsigned arithmetic makes the sum right when a state shrinks too.
    const size_t growth = state.GetHeapSize() - old_size;
    return growth == 0 ? OkStatus() : charge.Add(growth);
  }

  Status WriteResults(Frame& frame, std::span<const AggregateState> states) const {
    for (size_t i = 0; i < states.size(); ++i) {
      const auto write = [&] { return WriteResult(node_.aggregates[i], states[i], frame); };
      const size_t size = states[i].collection == nullptr ? 0 : states[i].GetHeapSize();
      if (size <= kMaxInlineStateSize) {
        TL_RETURN_IF_ERROR(write());
        continue;
      }
      expression::EvaluationContext& context = frame.evaluation();
      context.RunStep({.work = size}, [&] { context.Fail(write()); });
      TL_RETURN_IF_ERROR(context.TakeError());
    }
    return OkStatus();
  }

  Status WriteResult(const plan::AggregateOutput& aggregate, const AggregateState& state,
                     Frame& frame) const {
    Value& result = frame[aggregate.slot];
    if (!IsPartial()) return aggregate.function->Finalize(state, frame.evaluation(), &result);
    result = aggregate.function->ExportPartial(state);
    return OkStatus();
  }

  OperatorPointer input_;
  plan::Aggregate node_;
  expression::KeyLayout key_layout_;
  plan::Slots group_slots_;
  bool combines_rows_ = true;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Aggregate& node, OperatorBuilder& builder) {
  return std::make_unique<AggregateOperator>(node, builder);
}

}  // namespace twinleaf::execution

#include "execution/operator_builder.h"

#include <algorithm>
#include <variant>

namespace twinleaf::execution {
namespace {

// Does not look into subqueries and fragments.
bool ScansShardedTable(const plan::NodePointer& node) {
  if (node == nullptr) return false;
  return std::visit(
      [](const auto& operation) {
        if constexpr (requires { operation.ranges; }) {
          return !operation.table->is_reference;
        } else if constexpr (requires { operation.input; }) {
          return ScansShardedTable(operation.input);
        } else if constexpr (requires { operation.fallback; }) {
          return ScansShardedTable(operation.fallback);
        } else if constexpr (requires { operation.left; }) {
          return ScansShardedTable(operation.left) || ScansShardedTable(operation.right);
        } else if constexpr (requires { operation.anchor; }) {
          return ScansShardedTable(operation.anchor) || ScansShardedTable(operation.step);
        } else if constexpr (std::is_same_v<decltype(operation), const plan::Append&>) {
          return std::ranges::any_of(operation.inputs, ScansShardedTable);
        } else {
          return false;
        }
      },
      node->operation);
}

// Fails before the operators below it, or the consumers above it, can overflow the stack.
class StackGuard final : public Operator {
 public:
  // The operators between two guards need far less stack than CheckStackSpace() requires.
  static constexpr int kInterval = 16;

  explicit StackGuard(OperatorPointer input) : input_(std::move(input)) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_RETURN_IF_ERROR(CheckStackSpace());
    return input_->Run(frame, [&]() -> Status {
      TL_RETURN_IF_ERROR(CheckStackSpace());
      return consume();
    });
  }

 private:
  OperatorPointer input_;
};

}  // namespace

OperatorBuilder::OperatorBuilder(std::vector<DataType> slot_types,
                                 std::span<const plan::Subquery> subqueries, FrameLayout* layout,
                                 bool spans_partitions)
    : layout_(layout),
      subqueries_(subqueries),
      spans_partitions_(spans_partitions),
      has_sharded_subquery_(
          std::ranges::any_of(subqueries, ScansShardedTable, &plan::Subquery::root)) {
  layout->slot_types = std::move(slot_types);
  for (const plan::Subquery& subquery : subqueries) {
    layout->subqueries.push_back(
        {.definition = subquery,
         .root = subquery.root == nullptr ? nullptr : BuildRepeated(subquery.root),
         .state_index = AllocateState(),
         .depends_on_partition = has_sharded_subquery_});
  }
}

OperatorPointer OperatorBuilder::Build(const plan::NodePointer& node) {
  const bool needs_guard = ++depth_ % StackGuard::kInterval == 0;
  OperatorPointer result = std::visit(
      [this](const auto& operation) { return MakeOperator(operation, *this); }, node->operation);
  --depth_;
  if (node->measurement_id != 0) {
    result = MakeMeasuredOperator(std::move(result), node->measurement_id);
  }
  return needs_guard ? std::make_unique<StackGuard>(std::move(result)) : std::move(result);
}

OperatorPointer OperatorBuilder::BuildRepeated(const plan::NodePointer& node) {
  ++repetition_depth_;
  OperatorPointer result = Build(node);
  --repetition_depth_;
  return result;
}

uint32_t OperatorBuilder::GetSharedState(plan::Slot slot) {
  const auto [entry, is_new] = shared_states_.try_emplace(slot);
  if (is_new) entry->second = AllocateState();
  return entry->second;
}

bool OperatorBuilder::DependsOnPartition(const plan::NodePointer& node) const {
  return has_sharded_subquery_ || ScansShardedTable(node);
}

}  // namespace twinleaf::execution

#include "expression/batch/batch_evaluator.h"

#include <absl/container/inlined_vector.h>

#include <string_view>
#include <utility>
#include <vector>

#include "expression/batch/scalar_encoder.h"

namespace twinleaf::expression {
namespace {

// The state of a node takes over a kilobyte.
constexpr uint32_t kMaxKernelNodeCount = 128;
// A kernel handles about this many rows in one unit of StepCost.
constexpr size_t kRowsPerWorkUnit = 8;

// A column that an expression reads.
struct Input {
  uint32_t slot = 0;
  // Set if the time of day in a DATETIME does not matter, so that a day has one cache entry.
  std::unique_ptr<ScalarVector> dates;
};

bool IsDateOnlyFormat(const Expression& format, const EvaluationContext& context) {
  const bool is_parameter =
      format.kind() == ExpressionKind::kParameter && format.index() < context.parameters.size();
  const Value& value = is_parameter ? context.parameters[format.index()] : format.constant();
  if (value.kind() != ValueKind::kString) return false;
  const std::string_view text = value.GetString();
  for (size_t i = text.find('%'); i != std::string_view::npos; i = text.find('%', i + 2)) {
    if (text.find_first_of("YymcdeDMbjWawUuVvXx", i + 1) != i + 1) return false;
  }
  return true;
}

// Returns whether `node` ignores the time of day in its first argument.
bool IgnoresTimeOfDay(const Expression& node, const EvaluationContext& context) {
  using enum FunctionId;
  if (node.IsCall(kDateFormat)) return IsDateOnlyFormat(*node.arguments()[1], context);
  return (node.kind() == ExpressionKind::kCast && node.type().id == TypeId::kDate) ||
         node.IsCall({kDate, kYear, kQuarter, kMonth, kDay, kWeek, kYearweek, kWeekday, kDayofweek,
                      kDayofyear, kDayname, kMonthname, kToDays});
}

void CollectInputs(const Expression& node, bool needs_only_date, const EvaluationContext& context,
                   std::vector<Input>& inputs) {
  if (node.kind() == ExpressionKind::kColumn) {
    needs_only_date &= node.type().id == TypeId::kDateTime;
    const auto input = std::ranges::find(inputs, node.index(), &Input::slot);
    if (input == inputs.end()) {
      inputs.push_back(
          {node.index(), needs_only_date ? std::make_unique<ScalarVector>() : nullptr});
    } else if (!needs_only_date) {
      input->dates = nullptr;
    }
  }
  if (!node.HasAny(kUsesColumns)) return;
  for (size_t i = 0; i < node.arguments().size(); ++i)
    CollectInputs(*node.arguments()[i], i == 0 && IgnoresTimeOfDay(node, context), context, inputs);
}

const ScalarVector* RemoveTimesOfDay(const ScalarVector& column, size_t row_count,
                                     ScalarVector& dates) {
  if (column.format.kind != ValueKind::kDateTime) return &column;
  dates.format = column.format;
  dates.is_null = column.is_null;
  for (size_t i = 0; i < row_count; ++i)
    dates.scalars[i] = DateTime::Unpack(column.scalars[i]).GetDate().Pack();
  return &dates;
}

}  // namespace

struct BatchEvaluator::NodeState {
  NodeState(CacheBudget* budget, Mode mode)
      : encoder(budget, /*may_pad_decimals=*/mode == Mode::kCompute), results(budget) {}

  ScalarVector result;
  uint64_t last_generation = 0;  // For which `result` is valid.
  FailureBackoff kernel_backoff;
  // For the row-at-a-time code.
  FailureBackoff row_backoff;
  std::vector<Input> inputs;
  ScalarEncoder encoder;
  TupleCache results;
};

bool IsBatchable(const Expression& expression) {
  return !expression.HasAny(kUsesOuterReferences | kUsesSubqueries | kVolatile | kNeedsSession);
}

BatchEvaluator::BatchEvaluator(std::span<Value> slots, EvaluationContext* context,
                               size_t max_cache_size)
    : slots_(slots), context_(*context), cache_budget_{.max_size = max_cache_size} {}

BatchEvaluator::~BatchEvaluator() = default;

const ScalarVector* BatchEvaluator::ComputeVector(const Expression& node) {
  return node.kind() == ExpressionKind::kColumn ? GetColumn(node.index())
                                                : ComputeInMode(node, Mode::kCompute);
}

const ScalarVector* BatchEvaluator::EvaluateVector(const Expression& node) {
  if (node.kind() != ExpressionKind::kColumn) return ComputeInMode(node, Mode::kEvaluate);
  const ScalarVector* const column = GetColumn(node.index());
  const bool needs_rescaling = column != nullptr && column->format.kind == ValueKind::kDecimal &&
                               column->format.scale != node.type().scale;
  return needs_rescaling ? ComputeInMode(node, Mode::kEvaluate) : column;
}

const ScalarVector* BatchEvaluator::EvaluateCondition(const Expression& node) {
  return ComputeInMode(node, Mode::kCondition);
}

bool BatchEvaluator::RunSpeculatively(absl::FunctionRef<bool()> step) {
  WarningList warnings = std::exchange(context_.warnings, {});
  const bool has_succeeded = step() && context_.warnings.count() == 0;
  context_.warnings = std::move(warnings);
  // An error of the host, such as a cancellation, comes again at its next check.
  return context_.TakeError().ok() && has_succeeded;
}

BatchEvaluator::NodeState& BatchEvaluator::GetNodeState(const Expression& node, Mode mode) {
  std::unique_ptr<NodeState>& state =
      node_states_[reinterpret_cast<uintptr_t>(&node) + static_cast<uintptr_t>(mode)];
  if (state == nullptr) [[unlikely]] {
    state = std::make_unique<NodeState>(&cache_budget_, mode);
    CollectInputs(node, /*needs_only_date=*/false, context_, state->inputs);
    cache_budget_.used_size += sizeof(NodeState);
  }
  return *state;
}

const ScalarVector* BatchEvaluator::ComputeInMode(const Expression& node, Mode mode) {
  NodeState& state = GetNodeState(node, mode);
  if (generation_ <= state.last_generation) return &state.result;
  const bool may_have_kernel = !state.inputs.empty() && node.node_count() <= kMaxKernelNodeCount;
  const bool has_result = (may_have_kernel && state.kernel_backoff.TryStep([&] {
                            return RunKernel(node, mode, state.result);
                          })) ||
                          state.row_backoff.TryStep([&] { return ComputeRows(node, mode, state); });
  if (!has_result) return nullptr;
  state.last_generation = state.inputs.empty() ? UINT64_MAX : generation_;
  return &state.result;
}

bool BatchEvaluator::RunKernel(const Expression& node, Mode mode, ScalarVector& result) {
  if (!node.ComputeBatch(*this, result)) return false;
  context_.CountWork(row_count_ / kRowsPerWorkUnit);
  if (!context_.TakeError().ok()) return false;
  if (mode == Mode::kCondition) return result.format.IsExactNumber();
  return mode == Mode::kCompute || result.format.kind != ValueKind::kDecimal ||
         (node.type().id == TypeId::kDecimal && result.format.scale == node.type().scale &&
          result.format.scale < kMaxDecimalScale);
}

bool BatchEvaluator::ComputeRows(const Expression& node, Mode mode, NodeState& state) {
  absl::InlinedVector<const ScalarVector*, 4> keys;
  if (!state.results.SkipBatchIfBypassed()) {
    for (const Input& input : state.inputs) {
      const ScalarVector* const column = GetColumn(input.slot);
      if (column == nullptr) break;
      keys.push_back(input.dates ? RemoveTimesOfDay(*column, row_count_, *input.dates) : column);
    }
  }
  const auto compute_row = [&](size_t index) { return ComputeRow(node, mode, state, index); };
  const bool has_succeeded = RunSpeculatively([&] {
    if (state.inputs.empty()) return compute_row(0);
    if (keys.size() == state.inputs.size())
      return state.results.MapTuples(keys, row_count_, state.result, compute_row);
    for (size_t i = 0; i < row_count_; ++i) {
      if (!compute_row(i)) return false;
    }
    return true;
  });
  state.result.format = state.encoder.format();
  if (!has_succeeded) {
    state.results.Clear();
  } else if (state.inputs.empty()) {
    state.result.RepeatFirstValue();
  }
  return has_succeeded;
}

bool BatchEvaluator::ComputeRow(const Expression& node, Mode mode, NodeState& state, size_t index) {
  for (const Input& input : state.inputs) {
    if (!LoadSlot(input.slot, index)) return false;
  }
  Value scratch;
  const Value* value = &scratch;
  if (mode == Mode::kCondition) {
    const StatusOr<bool> is_true = node.EvaluateCondition(slots_, context_);
    if (!is_true.ok()) return false;
    scratch.SetInt(*is_true ? 1 : 0);
  } else if (mode == Mode::kEvaluate) {
    if (!node.Evaluate(slots_, context_, &scratch).ok()) return false;
  } else {
    context_.CountWork(node.node_count());
    value = &node.Compute(slots_, context_, scratch);
  }
  return context_.error.ok() && context_.warnings.count() == 0 &&
         state.encoder.EncodeValue(*value, state.result, index);
}

}  // namespace twinleaf::expression

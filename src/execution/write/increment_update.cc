#include "execution/write/increment_update.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <limits>

#include "absl/cleanup/cleanup.h"
#include "execution/operators/key_intervals.h"
#include "execution/write/transitional_columns.h"
#include "types/conversion.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

using access::IncrementResult;
using expression::Expression;
using expression::FunctionId;

constexpr unsigned kUnrepeatable =
    expression::kUsesSubqueries | expression::kVolatile | expression::kNeedsSession;
constexpr Int128 kMinField = std::numeric_limits<int64_t>::min();
constexpr Int128 kMaxField = std::numeric_limits<int64_t>::max();

bool IsConstant(const Expression& expression) {
  return !expression.HasAny(kUnrepeatable | expression::kUsesColumns |
                            expression::kUsesOuterReferences);
}

bool IsCounterType(const DataType& type) {
  return (type.id >= TypeId::kTinyInt && type.id <= TypeId::kBigInt) || type.id == TypeId::kDecimal;
}

bool HasColumn(const catalog::Index& index, uint32_t position) {
  return std::ranges::count(index.columns, position, &catalog::IndexColumn::position) > 0;
}

// Returns the lowest and the highest coefficient of a counter of `type`.
std::pair<Int128, Int128> GetLimits(const DataType& type) {
  if (type.id == TypeId::kDecimal) {
    constexpr int kMaxDigitCount = 20;
    const int digit_count = std::min(static_cast<int>(type.length), kMaxDigitCount);
    const Int128 highest = Decimal::GetMaximum(digit_count, 0).coefficient();
    return {type.is_unsigned ? 0 : -highest, highest};
  }
  constexpr std::array kBitCounts = {8, 16, 24, 32, 64};
  const Int128 value_count =
      Int128{1} << kBitCounts[static_cast<int>(type.id) - static_cast<int>(TypeId::kTinyInt)];
  const Int128 lowest = type.is_unsigned ? 0 : -value_count / 2;
  return {lowest, lowest + value_count - 1};
}

// Returns `value` times 10^`scale` if that is an exact 64-bit integer.
std::optional<int64_t> GetCoefficient(const Value& value, int scale) {
  if (value.kind() != ValueKind::kInt && value.kind() != ValueKind::kUint &&
      value.kind() != ValueKind::kDecimal) {
    return std::nullopt;
  }
  const Decimal number = ConvertToDecimal(value);
  const Decimal scaled = number.Rescale(scale);
  if (number.scale() > scale && scaled != number) return std::nullopt;
  if (scaled.is_wide() || scaled.coefficient() <= kMinField || scaled.coefficient() > kMaxField) {
    return std::nullopt;
  }
  return static_cast<int64_t>(scaled.coefficient());
}

int GetScale(const Value& value) {
  return value.kind() == ValueKind::kDecimal ? value.GetDecimal().scale() : 0;
}

// Returns the bytes of `field` in `row` and decodes them. A row that is older than the column
// gives NULL.
std::string_view FindField(std::string_view row, uint32_t field, Value* value) {
  ByteReader reader(row);
  reader.ReadFixed<uint8_t>();  // The format version.
  std::string_view start;
  for (uint32_t i = 0; i <= field; ++i) {
    start = reader.remaining();
    ReadValue(reader, value);
  }
  return start.substr(0, start.size() - reader.remaining().size());
}

std::optional<int64_t> GetField(std::string_view row, uint32_t field) {
  Value value;
  FindField(row, field, &value);
  return GetCoefficient(value, GetScale(value));
}

void AddToField(uint32_t field, int64_t amount, std::string* row) {
  Value value;
  const std::string_view old_bytes = FindField(*row, field, &value);
  if (value.kind() == ValueKind::kDecimal) {
    value.SetDecimal(value.GetDecimal().coefficient() + amount, GetScale(value));
  } else {
    value.SetScalar(value.kind(), value.GetInt() + amount);
  }
  std::string new_bytes;
  ByteWriter writer(&new_bytes);
  WriteValue(value, writer);
  row->replace(old_bytes.data() - row->data(), old_bytes.size(), new_bytes);
}

// Returns the source of an UPDATE or DELETE if it reads nothing but one row, by its primary key.
const plan::Scan* FindRowLookup(const Fragment& fragment) {
  if (fragment.action != Fragment::Action::kUpdate &&
      fragment.action != Fragment::Action::kDelete) {
    return nullptr;
  }
  const auto* partitions = std::get_if<plan::EachPartition>(&fragment.root->operation);
  const auto* scan =
      partitions == nullptr ? nullptr : std::get_if<plan::Scan>(&partitions->input->operation);
  const bool is_lookup =
      scan != nullptr && scan->table->id == fragment.target.table->id && scan->index == 0 &&
      !HasMovableRows(*scan->table) && scan->ranges.size() == 1 &&
      AreRangesConstant(scan->ranges) &&
      scan->ranges[0].prefix.size() == scan->table->GetPrimaryIndex().columns.size() &&
      (scan->filter == nullptr || !scan->filter->HasAny(kUnrepeatable));
  return is_lookup ? scan : nullptr;
}

}  // namespace

access::Program::Effect GetFragmentEffect(const Fragment& fragment) {
  using Effect = access::Program::Effect;
  if (FindRowLookup(fragment) == nullptr) return Effect::kAny;
  return IncrementUpdate::Match(fragment) ? Effect::kIncrement : Effect::kRowChange;
}

access::FieldCodec GetRowFieldCodec() { return {&GetField, &AddToField}; }

IncrementUpdate::IncrementUpdate(const plan::Scan& scan, const plan::WriteTarget& target)
    : scan_(&scan),
      target_(&target),
      codec_(*scan.table, scan.table->GetPrimaryIndex()),
      decoder_(codec_.MakeDecoder(scan.columns)) {}

std::optional<IncrementUpdate> IncrementUpdate::Match(const Fragment& fragment) {
  const plan::WriteTarget& target = fragment.target;
  if (fragment.action != Fragment::Action::kUpdate || !target.automatic_assignments.empty() ||
      !target.generated_columns.empty()) {
    return std::nullopt;
  }
  const plan::Scan* scan = FindRowLookup(fragment);
  if (scan == nullptr) return std::nullopt;
  IncrementUpdate update(*scan, target);
  for (const plan::Assignment& assignment : target.assignments) {
    if (!update.AddAssignment(assignment)) return std::nullopt;
  }
  if (!update.AddCondition(scan->filter, /*is_after_update=*/false)) return std::nullopt;
  for (const plan::Check& check : target.checks) {
    if (!update.AddCondition(check.condition, /*is_after_update=*/true)) return std::nullopt;
  }
  return update;
}

std::optional<uint32_t> IncrementUpdate::FindColumn(const Expression& expression) const {
  if (expression.kind() != expression::ExpressionKind::kColumn) return std::nullopt;
  const auto slot = std::ranges::find(target_->row, expression.index());
  if (slot == target_->row.end()) return std::nullopt;
  return slot - target_->row.begin();
}

IncrementUpdate::Counter* IncrementUpdate::FindOrAddCounter(const Expression& expression) {
  const std::optional<uint32_t> position = FindColumn(expression);
  if (!position || !IsCounterType(target_->table->columns[*position].type)) return nullptr;
  const auto counter = std::ranges::find(counters_, *position, &Counter::position);
  return counter != counters_.end() ? &*counter : &counters_.emplace_back(Counter{*position});
}

bool IncrementUpdate::AddAssignment(const plan::Assignment& assignment) {
  const Expression& sum = *assignment.value;
  const bool is_subtraction = sum.IsCall(FunctionId::kSubtract);
  const auto is_indexed = [&](const auto& index) { return HasColumn(index, assignment.column); };
  if ((!is_subtraction && !sum.IsCall(FunctionId::kAdd)) || !IsCounterType(sum.type()) ||
      std::ranges::any_of(target_->table->indexes, is_indexed)) {
    return false;
  }
  const size_t counter_index = !is_subtraction && IsConstant(*sum.arguments()[0]) ? 1 : 0;
  const plan::Expression& addend = sum.arguments()[1 - counter_index];
  Counter* counter = FindOrAddCounter(*sum.arguments()[counter_index]);
  if (counter == nullptr || counter->position != assignment.column || counter->addend != nullptr ||
      !IsConstant(*addend)) {
    return false;
  }
  *counter = {assignment.column, addend, is_subtraction, sum.type().is_unsigned};
  return true;
}

bool IncrementUpdate::AddCondition(const plan::Expression& condition, bool is_after_update) {
  const catalog::Table& table = *target_->table;
  for (const plan::Expression& term : expression::SplitConjunction(condition)) {
    bool is_stable = !term->HasAny(kUnrepeatable);
    VisitNodes(*term, [&](const Expression& node) {
      const std::optional<uint32_t> position = FindColumn(node);
      if (!position || HasColumn(table.GetPrimaryIndex(), *position)) return;
      is_stable = is_stable && !IsCounterType(table.columns[*position].type);
    });
    if (is_stable) {
      stable_conditions_.push_back(term);
      continue;
    }
    using enum FunctionId;
    if (!term->IsCall({kEqual, kLess, kLessOrEqual, kGreater, kGreaterOrEqual})) return false;
    const size_t counter_index = IsConstant(*term->arguments()[0]) ? 1 : 0;
    Comparison comparison{.operand = term->arguments()[1 - counter_index],
                          .is_after_update = is_after_update};
    Counter* counter = FindOrAddCounter(*term->arguments()[counter_index]);
    if (counter == nullptr || !IsConstant(*comparison.operand)) return false;
    const bool is_counter_greater =
        term->IsCall({kGreater, kGreaterOrEqual}) == (counter_index == 0);
    const int gap = term->IsCall({kLess, kGreater}) ? 1 : 0;
    if (term->IsCall(kEqual) || is_counter_greater) comparison.min_offset = gap;
    if (term->IsCall(kEqual) || !is_counter_greater) comparison.max_offset = -gap;
    counter->comparisons.push_back(std::move(comparison));
  }
  return true;
}

std::optional<access::Increment> IncrementUpdate::EvaluateIncrement(const Counter& counter,
                                                                    Frame& frame) const {
  const catalog::Column& column = target_->table->columns[counter.position];
  const auto evaluate = [&](const plan::Expression& expression) -> std::optional<int64_t> {
    Value value;
    if (!frame.Evaluate(expression, &value).ok()) return std::nullopt;
    return GetCoefficient(value, column.type.id == TypeId::kDecimal ? column.type.scale : 0);
  };
  const std::optional<int64_t> addend = counter.addend == nullptr ? 0 : evaluate(counter.addend);
  if (!addend) return std::nullopt;
  const int64_t amount = counter.is_subtraction ? -*addend : *addend;
  auto [lowest, highest] = GetLimits(column.type);
  lowest = std::max(lowest, counter.has_unsigned_sum ? 0 : kMinField + 1);
  highest = std::min(highest, kMaxField);
  Int128 lowest_match = kMinField;
  Int128 highest_match = kMaxField;
  for (const Comparison& comparison : counter.comparisons) {
    const std::optional<int64_t> operand = evaluate(comparison.operand);
    if (!operand) return std::nullopt;
    const Int128 limit = Int128{*operand} + (comparison.is_after_update ? 0 : amount);
    if (comparison.min_offset) lowest = std::max(lowest, limit + *comparison.min_offset);
    if (comparison.max_offset) highest = std::min(highest, limit + *comparison.max_offset);
    if (comparison.is_after_update) continue;
    if (comparison.min_offset) {
      lowest_match = std::clamp(Int128{*operand} + *comparison.min_offset, lowest_match, kMaxField);
    }
    if (comparison.max_offset) {
      highest_match = std::min(highest_match, Int128{*operand} + *comparison.max_offset);
    }
  }
  if (lowest > highest) return std::nullopt;
  return access::Increment{column.id,
                           amount,
                           static_cast<int64_t>(lowest),
                           static_cast<int64_t>(highest),
                           static_cast<int64_t>(lowest_match),
                           static_cast<int64_t>(highest_match)};
}

StatusOr<IncrementResult> IncrementUpdate::TryRun(Frame& frame) const {
  if (!frame.partition()->AllowsIncrements()) return IncrementResult::kNeedsLock;
  TL_ASSIGN_OR_RETURN(const IncrementResult result, TryIncrement(frame));
  // The ordinary run produces the warnings, like the errors, again.
  if (result == IncrementResult::kNeedsLock) frame.evaluation().warnings.Clear();
  return result;
}

StatusOr<IncrementResult> IncrementUpdate::TryIncrement(Frame& frame) const {
  KeyIntervals intervals;
  if (!EvaluateRanges(codec_, scan_->ranges, frame, &intervals).ok() || intervals.size() != 1 ||
      !intervals[0].is_point) {
    return IncrementResult::kNeedsLock;
  }
  if (std::ranges::count(codec_.table().checks, kUnsharedRowsCheckName,
                         &catalog::CheckConstraint::name) != 0 &&
      !frame.partition()->HasIncrements(intervals[0].range.begin)) {
    return IncrementResult::kNeedsLock;
  }
  absl::InlinedVector<access::Increment, 2> increments;
  bool changes_row = false;
  for (const Counter& counter : counters_) {
    const std::optional<access::Increment> increment = EvaluateIncrement(counter, frame);
    if (!increment) return IncrementResult::kNeedsLock;
    increments.push_back(*increment);
    changes_row |= increment->amount != 0;
  }
  // Two transactions that share the row would deadlock over its exclusive lock.
  if (!changes_row && !frame.partition()->HasIncrements(intervals[0].range.begin)) {
    return IncrementResult::kNeedsLock;
  }
  StatusOr<IncrementResult> result = frame.partition()->TryIncrement(
      intervals[0].range.begin, increments, [&](std::string_view row) {
        // Without its host, an evaluation does not suspend the fiber.
        const absl::Cleanup restore_host =
            [&, host = std::exchange(frame.evaluation().host, nullptr)] {
              frame.evaluation().host = host;
            };
        return decoder_.Decode(row, frame.slots()).ok() &&
               std::ranges::all_of(stable_conditions_,
                                   [&](const plan::Expression& condition) {
                                     return frame.TestCondition(condition).value_or(false);
                                   }) &&
               frame.evaluation().warnings.count() == 0;
      });
  if (result.ok() && *result == IncrementResult::kApplied) {
    TL_RETURN_IF_ERROR(LogIncrements(*frame.partition(), intervals[0].range.begin, increments));
  }
  return result;
}

Status IncrementUpdate::LogIncrements(access::PartitionAccess& partition, std::string_view key,
                                      std::span<const access::Increment> increments) const {
  std::string entry;
  for (const ViewLogEncoder& log : view_logs_) {
    if (!log.EncodeIncrements(key, increments, &entry)) continue;
    TL_RETURN_IF_ERROR(AppendLogEntry(partition, log.key_prefix(), entry));
  }
  return OkStatus();
}

}  // namespace twinleaf::execution

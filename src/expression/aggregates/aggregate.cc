#include "expression/aggregates/aggregate.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

#include "base/errors.h"
#include "expression/aggregates/accumulator.h"
#include "expression/batch/batch_evaluator.h"
#include "expression/function.h"
#include "expression/functions/json_builder.h"
#include "expression/key_index.h"
#include "types/json.h"
#include "types/row_encoding.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

Status MakeInvalidPartialError() {
  return MakeError(errors::kCorruption, "Invalid partial aggregate state");
}

// Feeds each row to an Accumulator. The partial state is the count and the value.
class StreamingAggregate final : public Aggregate {
 public:
  StreamingAggregate(AggregateCall aggregate_call, std::unique_ptr<Accumulator> accumulator)
      : Aggregate(std::move(aggregate_call), accumulator->result_type),
        accumulator_(std::move(accumulator)) {
    if (call().arguments.empty()) {
      inline_step_ = InlineStep::kCountRow;
      return;
    }
    operand_ = MakeOperand(call().arguments[0], accumulator_->conversion);
    if (operand_->kind() != ExpressionKind::kColumn) return;
    inline_step_ = accumulator_->column_step;
    inline_slot_ = operand_->index();
  }

  Status Add(RowView row, EvaluationContext& context, AggregateState& state) const override {
    if (TryAddInline(row, state)) return OkStatus();
    context.CountWork(operand_->node_count());
    Value scratch;
    const Value& value = operand_->Compute(row, context, scratch);
    if (!context.error.ok()) [[unlikely]] {
      return context.TakeError();
    }
    if (!value.is_null() || accumulator_->accepts_null) accumulator_->Accumulate(value, state);
    return OkStatus();
  }

  const ScalarVector* ComputeArgumentVector(BatchEvaluator& batch) const override {
    static constexpr ScalarVector kZeros{.format = {ValueKind::kInt}};
    if (operand_ == nullptr) return &kZeros;
    return IsBatchable(*call().arguments[0]) ? batch.ComputeVector(*operand_) : nullptr;
  }

  StatusOr<size_t> AddVector(const ScalarVector& argument, EvaluationContext& /*context*/,
                             std::span<AggregateState* const> states) const override {
    return accumulator_->AccumulateVector(argument, states);
  }

  Value ExportPartial(const AggregateState& state) const override {
    std::string bytes;
    ByteWriter writer(&bytes);
    writer.WriteVarint(state.count);
    WriteValue(accumulator_->Export(state), writer);
    return Value::String(bytes);
  }

  Status MergePartial(const Value& partial, EvaluationContext& /*context*/,
                      AggregateState& state) const override {
    ByteReader reader(partial.GetString());
    AggregateState other;
    other.count = reader.ReadVarint();
    ReadValue(reader, &other.value);
    if (!reader.ok()) return MakeInvalidPartialError();
    if (other.count > 0) accumulator_->Merge(other, state);
    return OkStatus();
  }

  Status Finalize(const AggregateState& state, EvaluationContext& /*context*/,
                  Value* result) const override {
    TL_ASSIGN_OR_RETURN(*result, accumulator_->Finish(state));
    return OkStatus();
  }

 private:
  std::unique_ptr<Accumulator> accumulator_;
  ExpressionPtr operand_;  // Null for COUNT(*).
};

// ANY_VALUE of the row with the lowest ORDER BY keys. The state, also the partial one, is a string
// of that row's sort key and value.
class LowestRowValue final : public Aggregate {
 public:
  LowestRowValue(AggregateCall aggregate_call, const DataType& type)
      : Aggregate(std::move(aggregate_call), type.WithNullable(true)) {}

  Status Add(RowView row, EvaluationContext& context, AggregateState& state) const override {
    std::string key;
    Value value;
    for (const AggregateCall::OrderKey& part : call().order_by) {
      TL_RETURN_IF_ERROR(part.expression->Evaluate(row, context, &value));
      AppendKeyPart(value, part.expression->type(), part.order, &key);
    }
    if (!IsLowest(key, state)) return OkStatus();
    TL_RETURN_IF_ERROR(call().arguments[0]->Evaluate(row, context, &value));
    std::string bytes;
    ByteWriter writer(&bytes);
    writer.WriteString(key);
    WriteValue(value, writer);
    state.value.SetString(bytes);
    return OkStatus();
  }

  Value ExportPartial(const AggregateState& state) const override {
    return state.value.is_null() ? Value::String("") : state.value;
  }

  Status MergePartial(const Value& partial, EvaluationContext& /*context*/,
                      AggregateState& state) const override {
    ByteReader reader(partial.GetString());
    if (!reader.empty() && IsLowest(reader.ReadString(), state)) state.value = partial;
    return reader.ok() ? OkStatus() : MakeInvalidPartialError();
  }

  Status Finalize(const AggregateState& state, EvaluationContext& /*context*/,
                  Value* result) const override {
    result->SetNull();
    if (state.value.is_null()) return OkStatus();
    ByteReader reader(state.value.GetString());
    std::ignore = reader.ReadString();
    ReadValue(reader, result);
    return reader.ok() ? OkStatus() : MakeInvalidPartialError();
  }

 private:
  static bool IsLowest(std::string_view key, const AggregateState& state) {
    return state.value.is_null() || key < ByteReader(state.value.GetString()).ReadString();
  }
};

// Keeps the values of the arguments and of the ORDER BY keys of every row, or of every distinct
// row. Those rows are the partial state, so a value that two partitions hold counts once.
class CollectingAggregate : public Aggregate {
 public:
  Status Add(RowView row, EvaluationContext& context, AggregateState& state) const final {
    Rows& rows = GetRows(state);
    for (size_t i = 0; i < columns_.size(); ++i) {
      TL_RETURN_IF_ERROR(columns_[i]->Evaluate(row, context, &rows.candidate[i]));
      if (skips_nulls_ && i < call().arguments.size() && rows.candidate[i].is_null())
        return OkStatus();
    }
    return AddCandidate(rows, context);
  }

  const ScalarVector* ComputeArgumentVector(BatchEvaluator& batch) const final {
    return columns_.size() == 1 && IsBatchable(*columns_[0]) ? batch.EvaluateVector(*columns_[0])
                                                             : nullptr;
  }

  StatusOr<size_t> AddVector(const ScalarVector& argument, EvaluationContext& context,
                             std::span<AggregateState* const> states) const final {
    size_t growth = 0;
    for (size_t i = 0; i < states.size(); ++i) {
      const size_t old_size = states[i]->GetHeapSize();
      Rows& rows = GetRows(*states[i]);
      argument.DecodeValue(i, rows.candidate.data());
      if (!skips_nulls_ || !rows.candidate[0].is_null())
        TL_RETURN_IF_ERROR(AddCandidate(rows, context));
      growth += states[i]->GetHeapSize() - old_size;
    }
    return growth;
  }

  Value ExportPartial(const AggregateState& state) const final {
    return Value::String(GetEncodedRows(state));
  }

  Status MergePartial(const Value& partial, EvaluationContext& context,
                      AggregateState& state) const final {
    Rows& rows = GetRows(state);
    for (ByteReader reader(partial.GetString()); !reader.empty();) {
      ReadValues(reader, rows.candidate);
      if (!reader.ok()) return MakeInvalidPartialError();
      context.CountWork(kWorkPerMergedRow);
      TL_RETURN_IF_ERROR(AddCandidate(rows, context));
    }
    return OkStatus();
  }

 protected:
  CollectingAggregate(AggregateCall aggregate_call, DataType type, bool skips_nulls)
      : Aggregate(std::move(aggregate_call), std::move(type)),
        columns_(call().arguments),
        skips_nulls_(skips_nulls) {
    for (const AggregateCall::OrderKey& key : call().order_by) columns_.push_back(key.expression);
    for (const ExpressionPtr& argument : call().arguments) key_layout_.AddPart(argument->type());
  }

  // Calls `visit` with each collected row, which it may change, until it fails.
  template <typename Visitor>
  Status VisitRows(const AggregateState& state, Visitor visit) const {
    Row row(columns_.size());
    for (ByteReader reader(GetEncodedRows(state)); !reader.empty();) {
      ReadValues(reader, row);
      TL_RETURN_IF_ERROR(visit(row));
    }
    return OkStatus();
  }

  // The same in the order of the ORDER BY keys.
  template <typename Visitor>
  Status VisitSortedRows(const AggregateState& state, Visitor visit) const {
    if (call().order_by.empty()) return VisitRows(state, visit);
    Row row(columns_.size());
    std::vector<std::pair<std::string, size_t>> offsets;  // By sort key.
    const std::string_view encoded = GetEncodedRows(state);
    for (ByteReader reader(encoded); !reader.empty();) {
      const size_t offset = encoded.size() - reader.remaining().size();
      ReadValues(reader, row);
      offsets.emplace_back(MakeSortKey(row), offset);
    }
    std::ranges::sort(offsets);
    for (const auto& [key, offset] : offsets) {
      ByteReader reader(encoded.substr(offset));
      ReadValues(reader, row);
      TL_RETURN_IF_ERROR(visit(row));
    }
    return OkStatus();
  }

  std::string MakeSortKey(const Row& row) const {
    std::string key;
    const size_t argument_count = call().arguments.size();
    for (size_t i = argument_count; i < row.size(); ++i) {
      AppendKeyPart(row[i], GetColumnType(i), call().order_by[i - argument_count].order, &key);
    }
    return key;
  }

  const DataType& GetColumnType(size_t index) const { return columns_[index]->type(); }

 private:
  static constexpr uint64_t kWorkPerMergedRow = 16;
  static constexpr size_t kMinGrownTableSize = 32768;

  struct Rows : AggregateState::Collection {
    explicit Rows(const KeyLayout& layout) : distinct_keys(layout) {}

    std::string encoded;
    KeyIndex distinct_keys;
    Row candidate;
  };

  static std::string_view GetEncodedRows(const AggregateState& state) {
    return state.collection == nullptr ? std::string_view()
                                       : static_cast<const Rows&>(*state.collection).encoded;
  }

  Rows& GetRows(AggregateState& state) const {
    if (state.collection == nullptr) {
      auto rows = std::make_unique<Rows>(key_layout_);
      rows->candidate.resize(columns_.size());
      rows->heap_size = sizeof(Rows) + columns_.size() * sizeof(Value);
      state.collection = std::move(rows);
    }
    return static_cast<Rows&>(*state.collection);
  }

  // Rehashes a large `table` as a long step, just before an insertion would.
  template <typename Table>
  static void GrowTable(Table& table, EvaluationContext& context) {
    if (table.size() < kMinGrownTableSize || table.size() < table.capacity() / 8 * 7) return;
    context.RunStep({.work = table.size() * kWorkPerMergedRow},
                    [&] { table.reserve(table.capacity()); });
  }

  Status AddCandidate(Rows& rows, EvaluationContext& context) const {
    if (call().distinct) {
      KeyIndex& keys = rows.distinct_keys;
      const size_t key_count = keys.size();
      rows.heap_size -= keys.GetHeapSize();
      GrowTable(keys.scalar_table(), context);
      GrowTable(keys.encoded_table(), context);
      const bool is_new = keys.FindOrInsert(rows.candidate) == key_count;
      rows.heap_size += keys.GetHeapSize();
      if (!is_new) return context.TakeError();
    }
    const size_t old_capacity = rows.encoded.capacity();
    ByteWriter writer(&rows.encoded);
    WriteValues(rows.candidate, writer);
    rows.heap_size += rows.encoded.capacity() - old_capacity;
    return context.TakeError();
  }

  ExpressionList columns_;
  KeyLayout key_layout_;  // Of the arguments.
  bool skips_nulls_;
};

class DistinctAggregate final : public CollectingAggregate, private DistinctAccumulator {
 public:
  DistinctAggregate(AggregateCall aggregate_call, std::unique_ptr<Accumulator> accumulator)
      : CollectingAggregate(std::move(aggregate_call), accumulator->result_type, true),
        accumulator_(std::move(accumulator)) {}

  Status Finalize(const AggregateState& state, EvaluationContext& context,
                  Value* result) const override {
    AggregateState total;
    const bool converts = NeedsConversion(GetColumnType(0), accumulator_->conversion);
    // Different texts can be the same number.
    absl::flat_hash_set<double> numbers;
    TL_RETURN_IF_ERROR(VisitRows(state, [&](Row& row) {
      if (converts)
        ApplyConversion(GetColumnType(0), accumulator_->conversion, context, row.data());
      const bool is_repeated = converts && row[0].kind() == ValueKind::kDouble &&
                               !numbers.insert(row[0].GetDouble()).second;
      if (!row[0].is_null() && !is_repeated) accumulator_->Accumulate(row[0], total);
      return context.TakeError();
    }));
    TL_ASSIGN_OR_RETURN(*result, accumulator_->Finish(total));
    return OkStatus();
  }

  const DistinctAccumulator* GetDistinctAccumulator() const override { return this; }

 private:
  Status VisitValues(const AggregateState& state, EvaluationContext& context,
                     ValueVisitor visit) const override {
    const bool converts = NeedsConversion(GetColumnType(0), accumulator_->conversion);
    std::string key;
    return VisitRows(state, [&](Row& row) -> Status {
      key.clear();
      for (size_t i = 0; i < row.size(); ++i)
        AppendKeyPart(row[i], GetColumnType(i), SortOrder::kAscending, &key);
      if (converts) {
        ApplyConversion(GetColumnType(0), accumulator_->conversion, context, row.data());
        TL_RETURN_IF_ERROR(context.TakeError());
      }
      if (converts && row[0].kind() == ValueKind::kDouble) {
        key.clear();
        AppendKeyPart(row[0], DataType::Double(), SortOrder::kAscending, &key);
      }
      return row[0].is_null() ? OkStatus() : visit(key, row[0]);
    });
  }

  void AddValue(const Value& value, AggregateState& total) const override {
    accumulator_->Accumulate(value, total);
  }

  StatusOr<Value> FinishTotal(const AggregateState& total) const override {
    return accumulator_->Finish(total);
  }

  std::unique_ptr<Accumulator> accumulator_;
};

class GroupConcat final : public CollectingAggregate {
 public:
  GroupConcat(AggregateCall aggregate_call, Collation collation)
      : CollectingAggregate(std::move(aggregate_call), DataType::Text(kLongTextLength, collation),
                            true) {}

  Status Finalize(const AggregateState& state, EvaluationContext& context,
                  Value* result) const override {
    std::vector<Item> items;
    TL_RETURN_IF_ERROR(VisitRows(state, [&](Row& row) {
      items.push_back(MakeItem(row, context));
      return context.TakeError();
    }));
    std::ranges::stable_sort(items, {}, &Item::sort_key);
    const size_t max_size = std::min<size_t>(context.group_concat_max_length, kMaxStringSize);
    std::string text;
    for (size_t i = 0; i < items.size(); ++i) {
      text.append(i == 0 ? "" : call().separator).append(items[i].text);
      if (text.size() <= max_size) continue;
      size_t size = max_size;
      while (!type().IsBinaryString() && size > 0 && (text[size] & 0xc0) == 0x80) --size;
      text.resize(size);
      TL_RETURN_IF_ERROR(context.Report(
          MakeError(errors::kGroupConcatTruncated, "Row {} was cut by GROUP_CONCAT()", i + 1)));
      break;
    }
    *result = items.empty() ? Value::Null() : Value::String(text);
    return OkStatus();
  }

 private:
  struct Item {
    std::string sort_key;
    std::string text;
  };

  Item MakeItem(Row& row, EvaluationContext& context) const {
    Item item{.sort_key = MakeSortKey(row)};
    const size_t argument_count = call().arguments.size();
    for (size_t i = 0; i < argument_count; ++i) {
      // MySQL returns distinct values in ascending order.
      if (call().distinct)
        AppendKeyPart(row[i], GetColumnType(i), SortOrder::kAscending, &item.sort_key);
      ApplyConversion(GetColumnType(i), Conversion::kText, context, &row[i]);
      item.text += row[i].GetString();
    }
    return item;
  }
};

// JSON_ARRAYAGG with one argument, and JSON_OBJECTAGG with two.
class JsonAggregate final : public CollectingAggregate {
 public:
  explicit JsonAggregate(AggregateCall aggregate_call)
      : CollectingAggregate(std::move(aggregate_call), DataType::Json(), false) {}

  Status Finalize(const AggregateState& state, EvaluationContext& context,
                  Value* result) const override {
    JsonBuilder builder;
    const size_t last = call().arguments.size() - 1;
    TL_RETURN_IF_ERROR(VisitSortedRows(state, [&](Row& row) {
      JsonDocument member = ConvertToJson(row[last], GetColumnType(last), context.time_zone);
      context.CountWork(EstimateCallCost(CostModel::kJson, row).work);
      TL_RETURN_IF_ERROR(context.TakeError());
      if (last == 0) return builder.AddElement(std::move(member));
      if (row[0].is_null())
        return MakeError(errors::kJsonNullKey, "JSON documents may not contain NULL member names.");
      ApplyConversion(GetColumnType(0), Conversion::kText, context, row.data());
      TL_RETURN_IF_ERROR(context.TakeError());
      return builder.SetMember(row[0].GetString(), std::move(member));
    }));
    TL_ASSIGN_OR_RETURN(*result, builder.TakeValue());
    return OkStatus();
  }
};

bool IsAggregate(FunctionId function) {
  return CollectsValues({.function = function}) || MakeAccumulator(function, {}) != nullptr;
}

bool AcceptsArgumentCount(const AggregateCall& call) {
  const size_t count = call.arguments.size();
  if (call.function == FunctionId::kCount) return call.distinct ? count >= 1 : count <= 1;
  if (call.function == FunctionId::kGroupConcat) return count >= 1;
  return count == (call.function == FunctionId::kJsonObjectagg ? 2 : 1);
}

bool AcceptsOrder(const AggregateCall& call) {
  return CollectsValues(call) || call.function == FunctionId::kAnyValue;
}

}  // namespace

bool CollectsValues(const AggregateCall& call) {
  return call.function == FunctionId::kGroupConcat || kJsonAggregates.Contains(call.function);
}

bool IsAggregateName(std::string_view name) {
  const FunctionId function = FindFunctionId(name);
  return function != FunctionId::kAnyValue && function != FunctionId::kFulltextCounts &&
         IsAggregate(function);
}

StatusOr<AggregatePtr> MakeAggregate(AggregateCall call) {
  const std::string_view name = GetFunctionName(call.function);
  if (!IsAggregate(call.function)) {
    return MakeError(errors::kUnknownFunction, "FUNCTION {} does not exist", name);
  }
  if (!AcceptsArgumentCount(call) || (!call.order_by.empty() && !AcceptsOrder(call))) {
    return MakeError(errors::kSyntax,
                     "Incorrect arguments in the call to the aggregate function '{}'", name);
  }
  if (call.function == FunctionId::kGroupConcat) {
    const DerivedCollation derived = DeriveCollation(call.arguments, name);
    return std::make_shared<GroupConcat>(std::move(call), derived.collation);
  }
  if (kJsonAggregates.Contains(call.function))
    return std::make_shared<JsonAggregate>(std::move(call));
  const DataType argument_type = call.arguments.empty() ? DataType() : call.arguments[0]->type();
  if (!call.order_by.empty())
    return std::make_shared<LowestRowValue>(std::move(call), argument_type);
  if (FunctionSet{FunctionId::kBitAnd, FunctionId::kBitOr, FunctionId::kBitXor}.Contains(
          call.function) &&
      argument_type.IsBinaryString() && !argument_type.IsHexLiteral()) {
    return MakeUnsupportedError("bit operations on binary strings");
  }
  std::unique_ptr<Accumulator> accumulator =
      call.is_reproducible ? MakeReproducibleAccumulator(call.function, argument_type)
                           : MakeAccumulator(call.function, argument_type);
  if (call.distinct && call.function != FunctionId::kMin && call.function != FunctionId::kMax) {
    return std::make_shared<DistinctAggregate>(std::move(call), std::move(accumulator));
  }
  return std::make_shared<StreamingAggregate>(std::move(call), std::move(accumulator));
}

StatusOr<AggregatePtr> MakeReproducible(const AggregatePtr& function,
                                        const ExpressionList& row_keys) {
  AggregateCall call = function->call();
  if (std::exchange(call.is_reproducible, true)) return function;
  // Distinct values are sorted anyway.
  if (AcceptsOrder(call) && !call.distinct) {
    for (const ExpressionPtr& key : row_keys) call.order_by.push_back({key});
  }
  return MakeAggregate(std::move(call));
}

bool AreEqual(const Aggregate& left, const Aggregate& right) {
  const AggregateCall& first = left.call();
  const AggregateCall& second = right.call();
  return first.function == second.function && first.distinct == second.distinct &&
         first.separator == second.separator && first.is_reproducible == second.is_reproducible &&
         std::ranges::equal(
             first.arguments, second.arguments,
             [](const auto& one, const auto& other) { return AreEqual(*one, *other); }) &&
         std::ranges::equal(
             first.order_by, second.order_by, [](const auto& one, const auto& other) {
               return one.order == other.order && AreEqual(*one.expression, *other.expression);
             });
}

std::string FormatAggregate(const Aggregate& aggregate) {
  const AggregateCall& call = aggregate.call();
  std::string text = std::string(GetFunctionName(call.function)) +
                     (call.distinct ? "(distinct " : "(") + (call.arguments.empty() ? "*" : "");
  std::string_view separator;
  for (const ExpressionPtr& argument : call.arguments)
    text.append(std::exchange(separator, ", ")).append(FormatExpression(*argument));
  separator = " order by ";
  for (const AggregateCall::OrderKey& key : call.order_by) {
    text.append(std::exchange(separator, ", ")).append(FormatExpression(*key.expression));
    if (key.order == SortOrder::kDescending) text += " desc";
  }
  return text + ")";
}

void WriteAggregate(const Aggregate& aggregate, ByteWriter& writer,
                    EncodingDictionary& dictionary) {
  const AggregateCall& call = aggregate.call();
  writer.WriteString(GetFunctionName(call.function));
  writer.WriteBool(call.distinct);
  writer.WriteBool(call.is_reproducible);
  writer.WriteString(call.separator);
  writer.WriteVarint(call.arguments.size());
  for (const ExpressionPtr& argument : call.arguments)
    WriteExpression(*argument, writer, dictionary);
  writer.WriteVarint(call.order_by.size());
  for (const AggregateCall::OrderKey& key : call.order_by) {
    writer.WriteBool(key.order == SortOrder::kDescending);
    WriteExpression(*key.expression, writer, dictionary);
  }
}

StatusOr<AggregatePtr> ReadAggregate(ByteReader& reader, EncodingDictionary& dictionary) {
  AggregateCall call;
  call.function = FindFunctionId(reader.ReadString());
  call.distinct = reader.ReadBool();
  call.is_reproducible = reader.ReadBool();
  call.separator = reader.ReadString();
  for (size_t i = reader.ReadCount(); i > 0; --i) {
    TL_ASSIGN_OR_RETURN(call.arguments.emplace_back(), ReadExpression(reader, dictionary));
  }
  for (size_t i = reader.ReadCount(); i > 0; --i) {
    AggregateCall::OrderKey& key = call.order_by.emplace_back();
    key.order = reader.ReadBool() ? SortOrder::kDescending : SortOrder::kAscending;
    TL_ASSIGN_OR_RETURN(key.expression, ReadExpression(reader, dictionary));
  }
  if (!reader.ok()) return MakeError(errors::kCorruption, "Invalid encoded aggregate");
  return MakeAggregate(std::move(call));
}

}  // namespace twinleaf::expression

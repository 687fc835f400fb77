#ifndef TWINLEAF_EXPRESSION_AGGREGATES_AGGREGATE_H_
#define TWINLEAF_EXPRESSION_AGGREGATES_AGGREGATE_H_

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/bytes.h"
#include "base/status.h"
#include "expression/expression.h"
#include "types/key_encoding.h"

namespace twinleaf::expression {

// A call of an aggregate function as it was written.
struct AggregateCall {
  struct OrderKey {
    ExpressionPtr expression;
    SortOrder order = SortOrder::kAscending;
  };

  // count, sum, avg, min, max, group_concat, bit_and, bit_or, bit_xor, std, stddev, stddev_pop,
  // stddev_samp, variance, var_pop, var_samp, json_arrayagg, json_objectagg; and any_value, which
  // keeps the first row's value, NULL or not, for columns that are not grouped.
  FunctionId function = FunctionId::kNone;
  ExpressionList arguments;  // Empty for COUNT(*).
  bool distinct = false;
  std::vector<OrderKey> order_by;  // GROUP_CONCAT and the JSON aggregates only.
  std::string separator = ",";     // GROUP_CONCAT only.
  bool is_reproducible = false;    // See MakeReproducible().
};

// The running state of one aggregate for one group. A new object is the state of no rows. Only the
// Aggregate interprets its members.
struct AggregateState {
  struct Collection {
    virtual ~Collection() = default;

    size_t heap_size = 0;
  };

  size_t GetHeapSize() const {
    return value.GetHeapSize() + (collection == nullptr ? 0 : collection->heap_size);
  }

  Value value;
  uint64_t count = 0;
  std::unique_ptr<Collection> collection;
};

// See Aggregate::TryAddInline().
enum class InlineStep : uint8_t { kNone, kCountRow, kCountColumn, kSumColumn };

// Computes a function such as COUNT(DISTINCT) for a caller that removes the duplicates itself.
class DistinctAccumulator {
 public:
  using ValueVisitor = absl::FunctionRef<Status(std::string_view key, const Value& value)>;

  virtual ~DistinctAccumulator() = default;

  // Visits the values that `state` has collected. Duplicates have equal keys.
  virtual Status VisitValues(const AggregateState& state, EvaluationContext& context,
                             ValueVisitor visit) const = 0;
  // `total` starts as a new state, and gets one value for each key.
  virtual void AddValue(const Value& value, AggregateState& total) const = 0;
  virtual StatusOr<Value> FinishTotal(const AggregateState& total) const = 0;
};

// A bound aggregate function. Immutable, so threads can share it. Every function, with or without
// DISTINCT, can be split: leaves call Add() and ExportPartial(), and the aggregator calls
// MergePartial() and Finalize().
class Aggregate {
 public:
  virtual ~Aggregate() = default;

  const AggregateCall& call() const { return call_; }
  const DataType& type() const { return type_; }

  // Evaluates the arguments for `row` and accumulates them.
  virtual Status Add(RowView row, EvaluationContext& context, AggregateState& state) const = 0;
  // Does what Add() does, without a call, in the most frequent cases: COUNT(*), and the count or
  // exact sum of a column. The heap size of `state` stays the same. Returns false, and changes
  // nothing, in other cases.
  bool TryAddInline(RowView row, AggregateState& state) const {
    if (inline_step_ != InlineStep::kCountRow) {
      if (inline_step_ == InlineStep::kNone || inline_slot_ >= row.size()) return false;
      const Value& value = row[inline_slot_];
      if (value.is_null()) return true;
      if (inline_step_ == InlineStep::kSumColumn && !state.value.TryAddToDecimal(value))
        return false;
    }
    ++state.count;
    return true;
  }
  // The two steps of Add() for the rows of a batch. The first has no effect, and returns null if
  // the rows must be added one at a time. The second adds row `i` of its result to `*states[i]`,
  // and returns the change of the states' heap size, modulo 2^64.
  virtual const ScalarVector* ComputeArgumentVector(BatchEvaluator& /*batch*/) const {
    return nullptr;
  }
  virtual StatusOr<size_t> AddVector(const ScalarVector& /*argument*/,
                                     EvaluationContext& /*context*/,
                                     std::span<AggregateState* const> /*states*/) const {
    return 0;
  }
  virtual Value ExportPartial(const AggregateState& state) const = 0;
  // Does not evaluate the arguments.
  virtual Status MergePartial(const Value& partial, EvaluationContext& context,
                              AggregateState& state) const = 0;
  // Leaves `state` unchanged, so a window function can add more rows afterwards.
  virtual Status Finalize(const AggregateState& state, EvaluationContext& context,
                          Value* result) const = 0;

  // Returns null unless the function collects distinct values and has a result of constant size.
  virtual const DistinctAccumulator* GetDistinctAccumulator() const { return nullptr; }

 protected:
  Aggregate(AggregateCall call, DataType type) : call_(std::move(call)), type_(std::move(type)) {}

  InlineStep inline_step_ = InlineStep::kNone;
  uint32_t inline_slot_ = 0;

 private:
  AggregateCall call_;
  DataType type_;
};

using AggregatePtr = std::shared_ptr<const Aggregate>;

// Names are case-insensitive. It is false for any_value, which is also a scalar function.
bool IsAggregateName(std::string_view name);

inline constexpr FunctionSet kJsonAggregates = {FunctionId::kJsonArrayagg,
                                                FunctionId::kJsonObjectagg};

// Returns whether the state of `call` holds all values of its group.
bool CollectsValues(const AggregateCall& call);

// To rewrite an aggregate's arguments, change a copy of its call() and bind that.
StatusOr<AggregatePtr> MakeAggregate(AggregateCall call);

// Returns `function` in a form whose result does not depend on the order of its rows. It adds
// floating-point numbers without rounding errors, and collects values in the order of `row_keys`.
StatusOr<AggregatePtr> MakeReproducible(const AggregatePtr& function,
                                        const ExpressionList& row_keys);

bool AreEqual(const Aggregate& left, const Aggregate& right);
std::string FormatAggregate(const Aggregate& aggregate);

void WriteAggregate(const Aggregate& aggregate, ByteWriter& writer, EncodingDictionary& dictionary);
StatusOr<AggregatePtr> ReadAggregate(ByteReader& reader, EncodingDictionary& dictionary);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_AGGREGATES_AGGREGATE_H_

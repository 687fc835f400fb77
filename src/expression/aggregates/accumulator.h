#ifndef TWINLEAF_EXPRESSION_AGGREGATES_ACCUMULATOR_H_
#define TWINLEAF_EXPRESSION_AGGREGATES_ACCUMULATOR_H_

#include <memory>
#include <span>
#include <string_view>

#include "expression/aggregates/aggregate.h"
#include "expression/operands/operand.h"

// The algorithms of the aggregate functions. Internal to this library.
namespace twinleaf::expression {

// An aggregate function with a state of constant size, over the values of one argument.
class Accumulator {
 public:
  virtual ~Accumulator() = default;

  // `value` is NULL only with `accepts_null`.
  virtual void Accumulate(const Value& value, AggregateState& state) const = 0;
  // See Aggregate::AddVector().
  virtual size_t AccumulateVector(const ScalarVector& values,
                                  std::span<AggregateState* const> states) const;
  // Returns the `value` of the state that Merge() gets on another node.
  virtual Value Export(const AggregateState& state) const { return state.value; }
  // `other` has at least one row.
  virtual void Merge(const AggregateState& other, AggregateState& state) const {
    const uint64_t count = state.count + other.count;
    Accumulate(other.value, state);
    state.count = count;
  }
  virtual StatusOr<Value> Finish(const AggregateState& state) const { return state.value; }

  DataType result_type;
  bool accepts_null = false;
  Conversion conversion = Conversion::kNone;   // Of the argument.
  InlineStep column_step = InlineStep::kNone;  // If the argument is a column.
};

// Returns null if `function` needs none.
std::unique_ptr<Accumulator> MakeAccumulator(FunctionId function, const DataType& argument_type);

// The same for AggregateCall::is_reproducible.
std::unique_ptr<Accumulator> MakeReproducibleAccumulator(FunctionId function,
                                                         const DataType& argument_type);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_AGGREGATES_ACCUMULATOR_H_

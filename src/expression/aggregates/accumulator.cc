#include "expression/aggregates/accumulator.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/errors.h"
#include "expression/aggregates/exact_double.h"
#include "expression/fulltext/fulltext_functions.h"
#include "expression/function.h"
#include "types/comparison.h"
#include "types/scalar_vector.h"

namespace twinleaf::expression {
namespace {

// Returns DOUBLE with more digits after the point than `argument`, if that has a fixed number.
DataType MakeDoubleType(const DataType& argument, int added_digits) {
  DataType type = DataType::Double();
  type.scale = std::min<int>(GetArithmeticType(argument).scale + added_digits, kFloatingScale);
  return type;
}

// Returns the change of the heap size of `state`.
[[gnu::noinline]] size_t AccumulateElement(const Accumulator& accumulator,
                                           const ScalarVector& values, size_t index,
                                           AggregateState& state) {
  if (values.is_null[index] != 0 && !accumulator.accepts_null) return 0;
  const size_t old_size = state.GetHeapSize();
  Value value;
  values.DecodeValue(index, &value);
  accumulator.Accumulate(value, state);
  return state.GetHeapSize() - old_size;
}

class Count final : public Accumulator {
 public:
  Count() {
    result_type = DataType::BigInt().WithNullable(false);
    column_step = InlineStep::kCountColumn;
  }

  void Accumulate(const Value& /*value*/, AggregateState& state) const override { ++state.count; }
  size_t AccumulateVector(const ScalarVector& values,
                          std::span<AggregateState* const> states) const override {
    for (size_t i = 0; i < states.size(); ++i) states[i]->count += 1 - values.is_null[i];
    return 0;
  }
  StatusOr<Value> Finish(const AggregateState& state) const override {
    return Value::Int(static_cast<int64_t>(state.count));
  }
};

// SUM and AVG of integers and decimals.
class ExactSum final : public Accumulator {
 public:
  ExactSum(const DataType& argument, bool is_average) : is_average_(is_average) {
    // The digits that MySQL reserves for the sum of any number of rows.
    constexpr int kSumDigits = 22;
    const int precision = GetNumericPrecision(argument);
    // An average has enough digits for a DOUBLE. The binder gives it the type of AVG.
    constexpr int kAverageDigits = 18;
    result_type =
        is_average ? DataType::Numeric(precision + kAverageDigits, argument.scale + kAverageDigits)
                   : DataType::Numeric(precision + kSumDigits, argument.scale);
    conversion = Conversion::kNumber;
    column_step = InlineStep::kSumColumn;
  }

  void Accumulate(const Value& value, AggregateState& state) const override {
    ++state.count;
    if (state.value.is_null() && value.kind() == ValueKind::kDecimal) {
      state.value = value;
    } else if (!state.value.TryAddToDecimal(value)) {
      state.value.SetDecimal(ConvertToDecimal(state.value) + ConvertToDecimal(value));
    }
  }

  size_t AccumulateVector(const ScalarVector& values,
                          std::span<AggregateState* const> states) const override {
    size_t growth = 0;
    const int scale = values.format.scale;
    for (size_t i = 0; i < states.size(); ++i) {
      // The scalar of NULL is zero.
      if (states[i]->value.TryAddToDecimal(values.scalars[i], scale)) [[likely]] {
        states[i]->count += 1 - values.is_null[i];
      } else {
        growth += AccumulateElement(*this, values, i, *states[i]);
      }
    }
    return growth;
  }

  StatusOr<Value> Finish(const AggregateState& state) const override {
    if (state.count == 0) return Value::Null();
    const Decimal sum = state.value.GetDecimal();
    // At the largest scale, no later step can round the last digit.
    const int scale = result_type.scale + (result_type.scale == kMaxDecimalScale ? 1 : 0);
    return Value::FromDecimal((is_average_ ? sum.Divide(Decimal(state.count, 0), scale) : sum)
                                  .Rescale(result_type.scale));
  }

 private:
  bool is_average_;
};

class DoubleSum final : public Accumulator {
 public:
  DoubleSum(const DataType& argument, bool is_average) : is_average_(is_average) {
    result_type = MakeDoubleType(argument, is_average ? kDivisionScaleIncrement : 0);
    conversion = Conversion::kDouble;
  }

  void Accumulate(const Value& value, AggregateState& state) const override {
    state.value.SetDouble((state.count++ == 0 ? 0 : state.value.GetDouble()) + value.GetDouble());
  }

  StatusOr<Value> Finish(const AggregateState& state) const override {
    if (state.count == 0) return Value::Null();
    const double sum = state.value.GetDouble();
    if (!std::isfinite(sum))
      return MakeError(errors::kResultOutOfRange, "DOUBLE value is out of range in a sum");
    return Value::Double(is_average_ ? sum / static_cast<double>(state.count) : sum);
  }

 private:
  bool is_average_;
};

// The sums of the partitions' lists of counts for a full-text search.
class FulltextCountSum final : public Accumulator {
 public:
  explicit FulltextCountSum(const DataType& argument) { result_type = argument.WithNullable(true); }

  void Accumulate(const Value& value, AggregateState& state) const override {
    state.value = state.count++ == 0 ? value
                                     : Value::String(fulltext::MergeCountLists(fmt::format(
                                           "{},{}", state.value.GetString(), value.GetString())));
  }
};

// MAX if `sign` is 1, MIN if it is -1, and the first value if it is 0.
class Extreme final : public Accumulator {
 public:
  // If `compares_bytes`, the bytes decide between texts that their collation takes as equal.
  Extreme(const DataType& argument, int sign, bool compares_bytes = false)
      : sign_(sign), compares_bytes_(compares_bytes) {
    // MIN and MAX compare ENUM and SET as text.
    result_type = sign == 0 ? argument.WithNullable(true) : MergeTypes(argument, DataType::Null());
    accepts_null = sign == 0;
  }

  void Accumulate(const Value& value, AggregateState& state) const override {
    if (state.count++ == 0 || (sign_ != 0 && IsMoreExtreme(value, state.value)))
      state.value = value;
  }

  size_t AccumulateVector(const ScalarVector& values,
                          std::span<AggregateState* const> states) const override {
    const ScalarFormat format = values.format;
    const int sign = sign_;
    const bool are_scalars_ordered = format.IsExactNumber() || format.IsTemporal();
    size_t growth = 0;
    for (size_t i = 0; i < states.size(); ++i) {
      AggregateState& state = *states[i];
      bool keeps_value = sign == 0 && state.count > 0;
      if (are_scalars_ordered && format.Represents(state.value)) {
        keeps_value |= sign > 0 ? values.scalars[i] <= state.value.GetInt()
                                : values.scalars[i] >= state.value.GetInt();
      }
      if (keeps_value && values.is_null[i] == 0) [[likely]] {
        ++state.count;
      } else {
        growth += AccumulateElement(*this, values, i, state);
      }
    }
    return growth;
  }

  StatusOr<Value> Finish(const AggregateState& state) const override {
    if (state.value.kind() != ValueKind::kDecimal) return state.value;
    return Value::FromDecimal(state.value.GetDecimal().Rescale(result_type.scale));
  }

 private:
  bool IsMoreExtreme(const Value& value, const Value& other) const {
    const int order = sign_ * CompareValues(value, other, result_type);
    return order > 0 || (order == 0 && compares_bytes_ && value.GetString() < other.GetString());
  }

  int sign_;
  bool compares_bytes_;
};

template <typename Operation, uint64_t Identity>
class BitCombination final : public Accumulator {
 public:
  BitCombination() {
    result_type = DataType::BigInt(true).WithNullable(false);
    conversion = Conversion::kBits;
  }

  void Accumulate(const Value& value, AggregateState& state) const override {
    state.value.SetUint(
        Operation()(state.count++ == 0 ? Identity : state.value.GetUint(), value.GetUint()));
  }
  StatusOr<Value> Finish(const AggregateState& state) const override {
    return state.count == 0 ? Value::Uint(Identity) : state.value;
  }
};

// Welford's algorithm, with Chan's formula to merge states. The state is a string of Moments.
class Variance final : public Accumulator {
 public:
  Variance(bool is_sample, bool is_deviation) : is_sample_(is_sample), is_deviation_(is_deviation) {
    result_type = DataType::Double();
    conversion = Conversion::kDouble;
  }

  void Accumulate(const Value& value, AggregateState& state) const override {
    Moments moments = Load(state);
    const double difference = value.GetDouble() - moments.mean;
    moments.mean += difference / static_cast<double>(++state.count);
    moments.squared_deviations += difference * (value.GetDouble() - moments.mean);
    Store(moments, state);
  }

  void Merge(const AggregateState& other, AggregateState& state) const override {
    Moments moments = Load(state);
    const Moments added = Load(other);
    const double share =
        static_cast<double>(other.count) / static_cast<double>(state.count + other.count);
    const double difference = added.mean - moments.mean;
    moments.mean += difference * share;
    moments.squared_deviations += added.squared_deviations + difference *
                                                                 static_cast<double>(state.count) *
                                                                 difference * share;
    state.count += other.count;
    Store(moments, state);
  }

  StatusOr<Value> Finish(const AggregateState& state) const override {
    const uint64_t correction = is_sample_ ? 1 : 0;
    if (state.count <= correction) return Value::Null();
    const double variance =
        Load(state).squared_deviations / static_cast<double>(state.count - correction);
    if (!std::isfinite(variance))
      return MakeError(errors::kResultOutOfRange, "DOUBLE value is out of range in a variance");
    return Value::Double(is_deviation_ ? std::sqrt(variance) : variance);
  }

 private:
  friend class Reproducible;

  struct Moments {
    double mean = 0;
    double squared_deviations = 0;
  };

  static Moments Load(const AggregateState& state) {
    ByteReader reader(state.value.GetString());
    return {reader.ReadFixed<double>(), reader.ReadFixed<double>()};
  }
  static void Store(const Moments& moments, AggregateState& state) {
    state.value.SetString({reinterpret_cast<const char*>(&moments), sizeof(moments)});
  }

  bool is_sample_;
  bool is_deviation_;
};

// Keeps the exact sum of the values, and for a variance that of their squares, so that the order of
// the rows has no effect. The rounded sums become the state of `finisher`.
class Reproducible final : public Accumulator {
 public:
  Reproducible(std::unique_ptr<Accumulator> finisher, bool is_variance)
      : finisher_(std::move(finisher)), is_variance_(is_variance) {
    result_type = finisher_->result_type;
    conversion = Conversion::kDouble;
  }

  void Accumulate(const Value& value, AggregateState& state) const override {
    Sums& sums = GetSums(state);
    sums.values.Add(value.GetDouble());
    if (is_variance_) sums.squares.AddProduct(value.GetDouble(), value.GetDouble());
    ++state.count;
  }

  Value Export(const AggregateState& state) const override {
    if (state.count == 0) return Value::Null();
    const auto& sums = static_cast<const Sums&>(*state.collection);
    std::string bytes;
    ByteWriter writer(&bytes);
    sums.values.Write(writer);
    sums.squares.Write(writer);
    return Value::String(bytes);
  }

  void Merge(const AggregateState& other, AggregateState& state) const override {
    Sums& sums = GetSums(state);
    ByteReader reader(other.value.GetString());
    sums.values.Add(ExactDouble::Read(reader));
    sums.squares.Add(ExactDouble::Read(reader));
    state.count += other.count;
  }

  StatusOr<Value> Finish(const AggregateState& state) const override {
    if (state.count == 0) return Value::Null();
    const auto& sums = static_cast<const Sums&>(*state.collection);
    AggregateState rounded{.value = Value::Double(sums.values.Round()), .count = state.count};
    if (is_variance_) {
      const auto count = static_cast<double>(state.count);
      ExactDouble deviations;
      deviations.AddProduct(sums.squares, count);
      deviations.SubtractSquare(sums.values);
      // It is negative only after an underflow.
      Variance::Store({.squared_deviations = std::abs(deviations.Round()) / count}, rounded);
    }
    return finisher_->Finish(rounded);
  }

 private:
  struct Sums : AggregateState::Collection {
    Sums() { heap_size = sizeof(Sums); }

    ExactDouble values;
    ExactDouble squares;
  };

  static Sums& GetSums(AggregateState& state) {
    if (state.collection == nullptr) state.collection = std::make_unique<Sums>();
    return static_cast<Sums&>(*state.collection);
  }

  std::unique_ptr<Accumulator> finisher_;
  bool is_variance_;
};

}  // namespace

size_t Accumulator::AccumulateVector(const ScalarVector& values,
                                     std::span<AggregateState* const> states) const {
  size_t growth = 0;
  for (size_t i = 0; i < states.size(); ++i)
    growth += AccumulateElement(*this, values, i, *states[i]);
  return growth;
}

std::unique_ptr<Accumulator> MakeReproducibleAccumulator(FunctionId function,
                                                         const DataType& argument_type) {
  if (argument_type.IsString() && (function == FunctionId::kMin || function == FunctionId::kMax)) {
    return std::make_unique<Extreme>(argument_type, function == FunctionId::kMin ? -1 : 1,
                                     /*compares_bytes=*/true);
  }
  std::unique_ptr<Accumulator> accumulator = MakeAccumulator(function, argument_type);
  if (accumulator == nullptr || accumulator->conversion != Conversion::kDouble) return accumulator;
  return std::make_unique<Reproducible>(
      std::move(accumulator), function != FunctionId::kSum && function != FunctionId::kAvg);
}

std::unique_ptr<Accumulator> MakeAccumulator(FunctionId function, const DataType& argument_type) {
  if (function == FunctionId::kCount) return std::make_unique<Count>();
  if (function == FunctionId::kSum || function == FunctionId::kAvg) {
    if (GetArithmeticType(argument_type).IsFloatingPoint())
      return std::make_unique<DoubleSum>(argument_type, function == FunctionId::kAvg);
    return std::make_unique<ExactSum>(argument_type, function == FunctionId::kAvg);
  }
  if (function == FunctionId::kMin) return std::make_unique<Extreme>(argument_type, -1);
  if (function == FunctionId::kMax) return std::make_unique<Extreme>(argument_type, 1);
  if (function == FunctionId::kAnyValue) return std::make_unique<Extreme>(argument_type, 0);
  if (function == FunctionId::kFulltextCounts)
    return std::make_unique<FulltextCountSum>(argument_type);
  if (function == FunctionId::kBitAnd)
    return std::make_unique<BitCombination<std::bit_and<>, ~uint64_t{0}>>();
  if (function == FunctionId::kBitOr) return std::make_unique<BitCombination<std::bit_or<>, 0>>();
  if (function == FunctionId::kBitXor) return std::make_unique<BitCombination<std::bit_xor<>, 0>>();
  const bool is_deviation =
      function == FunctionId::kStddevPop || function == FunctionId::kStddevSamp;
  if (is_deviation || function == FunctionId::kVarPop || function == FunctionId::kVarSamp) {
    return std::make_unique<Variance>(
        function == FunctionId::kStddevSamp || function == FunctionId::kVarSamp, is_deviation);
  }
  return nullptr;
}

}  // namespace twinleaf::expression

#include "expression/batch/kernels.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "types/conversion.h"

namespace twinleaf::expression {
namespace {

using Scalars = std::array<int64_t, kMaxVectorSize>;

// A longer list is searched faster by its row-at-a-time code, behind a cache.
constexpr size_t kMaxComparandCount = 6;
constexpr int kMaxScaleDifference = 18;

// The scalars of two vectors in one format.
class AlignedOperands {
 public:
  AlignedOperands(const ScalarVector& left, const ScalarVector& right, size_t row_count)
      : vectors_{&left, &right}, scalars_{&left.scalars, &right.scalars}, row_count_(row_count) {}

  // These return false if a scalar overflows, or an operand has another kind.
  bool AlignScales() {
    return std::ranges::all_of(kSides, [&](size_t side) {
      const ScalarFormat& format = vectors_[side]->format;
      return format.IsExactNumber() && MultiplyByPowerOfTen(side, GetScale() - format.scale);
    });
  }
  bool ConvertToDoubles() {
    return std::ranges::all_of(kSides, [&](size_t side) { return ConvertSideToDoubles(side); });
  }

  int GetScale() const { return std::max(vectors_[0]->format.scale, vectors_[1]->format.scale); }
  const Scalars& left() const { return *scalars_[0]; }
  const Scalars& right() const { return *scalars_[1]; }

 private:
  static constexpr std::array<size_t, 2> kSides = {0, 1};

  bool MultiplyByPowerOfTen(size_t side, int exponent) {
    if (exponent == 0) return true;
    if (exponent > kMaxScaleDifference) return false;
    int64_t factor = 1;
    for (int i = 0; i < exponent; ++i) factor *= 10;
    bool has_overflow = false;
    for (size_t i = 0; i < row_count_; ++i)
      has_overflow |=
          __builtin_mul_overflow(vectors_[side]->scalars[i], factor, &buffers_[side][i]);
    scalars_[side] = &buffers_[side];
    return !has_overflow;
  }

  bool ConvertSideToDoubles(size_t side) {
    const ScalarVector& vector = *vectors_[side];
    if (!vector.format.IsExactNumber()) return vector.format.kind == ValueKind::kDouble;
    Value number;
    int64_t bits = 0;
    for (size_t i = 0; i < row_count_; ++i) {
      if (i == 0 || vector.scalars[i] != vector.scalars[i - 1]) {
        vector.format.DecodeScalar(vector.scalars[i], &number);
        bits = std::bit_cast<int64_t>(ConvertToDouble(number));
      }
      buffers_[side][i] = bits;
    }
    scalars_[side] = &buffers_[side];
    return true;
  }

  std::array<const ScalarVector*, 2> vectors_;
  std::array<const Scalars*, 2> scalars_;
  size_t row_count_;
  std::array<Scalars, 2> buffers_;  // Not initialized.
};

// Accumulates a three-valued OR if `is_disjunction`, and otherwise an AND.
class TruthCombiner {
 public:
  TruthCombiner(bool is_disjunction, size_t row_count)
      : decisive_truth_(is_disjunction ? 1 : 0), row_count_(row_count) {}

  template <typename IsTrue, typename IsNull>
  void AddOperand(IsTrue is_true, IsNull is_null) {
    const uint8_t other_truth = decisive_truth_ ^ 1;
    for (size_t i = 0, count = row_count_; i < count; ++i) {
      const uint8_t is_unknown = is_null(i);
      is_decided_[i] |= (static_cast<uint8_t>(is_true(i)) ^ other_truth) & (is_unknown ^ 1);
      has_null_[i] |= is_unknown;
    }
  }

  void WriteResult(ScalarVector& result) const {
    result.format = {ValueKind::kInt};
    const uint8_t other_truth = decisive_truth_ ^ 1;
    for (size_t i = 0, count = row_count_; i < count; ++i) {
      const uint8_t is_unknown = has_null_[i] & (is_decided_[i] ^ 1);
      result.is_null[i] = is_unknown;
      result.scalars[i] = (is_decided_[i] ^ other_truth) & (is_unknown ^ 1);
    }
  }

 private:
  uint8_t decisive_truth_;
  size_t row_count_;
  std::array<uint8_t, kMaxVectorSize> is_decided_{};
  std::array<uint8_t, kMaxVectorSize> has_null_{};
};

bool AddComparison(const ScalarVector& left, const ScalarVector& right, AcceptedOrders orders,
                   size_t row_count, TruthCombiner& combiner) {
  AlignedOperands operands(left, right, row_count);
  const auto compare = [&]<typename Number>(Number /*domain*/) {
    const int64_t* const left_scalars = operands.left().data();
    const int64_t* const right_scalars = operands.right().data();
    combiner.AddOperand(
        [=](size_t i) {
          const auto first = std::bit_cast<Number>(left_scalars[i]);
          const auto second = std::bit_cast<Number>(right_scalars[i]);
          return (orders.less & (first < second)) | (orders.equal & (first == second)) |
                 (orders.greater & (first > second));
        },
        [&](size_t i) { return left.is_null[i] | right.is_null[i]; });
    return true;
  };
  if (left.format.kind == ValueKind::kNull || right.format.kind == ValueKind::kNull ||
      (left.format.IsTemporal() && right.format.IsTemporal())) {
    return compare(int64_t{});
  }
  if (left.format.kind == ValueKind::kDouble || right.format.kind == ValueKind::kDouble)
    return operands.ConvertToDoubles() && compare(double{});
  return operands.AlignScales() && compare(int64_t{});
}

// Returns null unless a nonzero scalar of `operand` means true.
const ScalarVector* ComputeTruthVector(const Expression& operand, BatchEvaluator& batch) {
  const ScalarVector* const vector = batch.ComputeVector(operand);
  const bool is_exact = vector != nullptr &&
                        (vector->format.IsExactNumber() || vector->format.kind == ValueKind::kNull);
  return is_exact ? vector : nullptr;
}

// Gives `result` the elements of `source` for which `is_chosen` holds.
template <typename IsChosen>
bool OverwriteElements(const ScalarVector& source, size_t row_count, IsChosen is_chosen,
                       ScalarVector& result) {
  AlignedOperands operands(source, result, row_count);
  if (result.format.kind == ValueKind::kNull) {
    result.format = source.format;
  } else if (source.format != result.format && source.format.kind != ValueKind::kNull) {
    if (source.format.kind != result.format.kind || !operands.AlignScales()) return false;
    result.format.scale = operands.GetScale();
  }
  for (size_t i = 0; i < row_count; ++i) {
    const int64_t mask = -static_cast<int64_t>(is_chosen(i));
    result.scalars[i] = (operands.left()[i] & mask) | (operands.right()[i] & ~mask);
    result.is_null[i] = (source.is_null[i] & mask) | (result.is_null[i] & ~mask);
  }
  return true;
}

// `calculate(left, right, &result)` returns true for an overflow or another special case.
template <typename Calculate>
bool CalculateElements(const AlignedOperands& operands, size_t row_count, ScalarVector& result,
                       Calculate calculate) {
  const int64_t* const left = operands.left().data();
  const int64_t* const right = operands.right().data();
  bool has_failed = false;
  for (size_t i = 0; i < row_count; ++i) {
    int64_t scalar = 0;
    const bool has_value = result.is_null[i] == 0;
    has_failed |= calculate(left[i], right[i], &scalar) && has_value;
    result.scalars[i] = has_value ? scalar : 0;
  }
  return !has_failed;
}

bool CalculateExactElements(FunctionId operation, const AlignedOperands& operands, size_t row_count,
                            ScalarVector& result) {
  const auto apply = [&](auto calculate) {
    return CalculateElements(operands, row_count, result, calculate);
  };
  switch (operation) {
    case FunctionId::kAdd:
      return apply([](int64_t left, int64_t right, int64_t* sum) {
        return __builtin_add_overflow(left, right, sum);
      });
    case FunctionId::kSubtract:
      return apply([](int64_t left, int64_t right, int64_t* difference) {
        return __builtin_sub_overflow(left, right, difference);
      });
    case FunctionId::kMultiply:
      return apply([](int64_t left, int64_t right, int64_t* product) {
        return __builtin_mul_overflow(left, right, product);
      });
    case FunctionId::kModulo:
    case FunctionId::kIntegerDivide:
      return result.format.IsInteger() && apply([=](int64_t left, int64_t right, int64_t* number) {
               if (right == 0 || left == INT64_MIN) return true;
               *number = operation == FunctionId::kModulo ? left % right : left / right;
               return false;
             });
    default:
      return false;
  }
}

bool CalculateDoubleElements(FunctionId operation, const AlignedOperands& operands,
                             size_t row_count, ScalarVector& result) {
  const auto apply = [&](auto calculate) {
    return CalculateElements(
        operands, row_count, result, [&](int64_t left, int64_t right, int64_t* bits) {
          const double number =
              calculate(std::bit_cast<double>(left), std::bit_cast<double>(right));
          *bits = std::bit_cast<int64_t>(number);
          return !std::isfinite(number);
        });
  };
  if (operation == FunctionId::kAdd) return apply(std::plus());
  if (operation == FunctionId::kSubtract) return apply(std::minus());
  return operation == FunctionId::kMultiply && apply(std::multiplies());
}

}  // namespace

bool CompareVectors(const Expression& left, std::span<const Comparand> comparands,
                    std::span<const AcceptedOrders> orders, bool is_disjunction,
                    BatchEvaluator& batch, ScalarVector& result) {
  if (comparands.size() > kMaxComparandCount ||
      !std::ranges::all_of(comparands, &Comparand::ComparesScalars)) {
    return false;
  }
  const ScalarVector* const left_vector = batch.ComputeVector(left);
  if (left_vector == nullptr) return false;
  TruthCombiner combiner(is_disjunction, batch.row_count());
  for (size_t i = 0; i < comparands.size(); ++i) {
    const ScalarVector* const right = batch.ComputeVector(comparands[i].right());
    if (right == nullptr ||
        !AddComparison(*left_vector, *right, orders[std::min(i, orders.size() - 1)],
                       batch.row_count(), combiner)) {
      return false;
    }
  }
  combiner.WriteResult(result);
  return true;
}

bool CombineTruthVectors(const ExpressionList& operands, bool is_disjunction, BatchEvaluator& batch,
                         ScalarVector& result) {
  TruthCombiner combiner(is_disjunction, batch.row_count());
  for (const ExpressionPtr& operand : operands) {
    const ScalarVector* const vector = ComputeTruthVector(*operand, batch);
    if (vector == nullptr) return false;
    combiner.AddOperand([&](size_t i) { return vector->scalars[i] != 0; },
                        [&](size_t i) { return vector->is_null[i]; });
  }
  combiner.WriteResult(result);
  return true;
}

bool TestTruthVector(const Expression& operand, TruthTable table, BatchEvaluator& batch,
                     ScalarVector& result) {
  const ScalarVector* const vector = table.if_false == table.if_true
                                         ? batch.ComputeVector(operand)
                                         : ComputeTruthVector(operand, batch);
  if (vector == nullptr) return false;
  const std::array truths = {table.if_false, table.if_true, table.if_null};
  result.format = {ValueKind::kInt};
  for (size_t i = 0, count = batch.row_count(); i < count; ++i) {
    const Truth truth = truths[2 * vector->is_null[i] + (vector->scalars[i] != 0 ? 1 : 0)];
    result.scalars[i] = truth == Truth::kTrue ? 1 : 0;
    result.is_null[i] = truth == Truth::kUnknown ? 1 : 0;
  }
  return true;
}

bool ChooseVectorElements(const ExpressionList& conditions, const ExpressionList& results,
                          BatchEvaluator& batch, ScalarVector& result) {
  const ScalarVector* const last = batch.ComputeVector(*results.back());
  if (last == nullptr) return false;
  result = *last;
  for (size_t index = conditions.size(); index-- > 0;) {
    const ScalarVector* const condition = ComputeTruthVector(*conditions[index], batch);
    const ScalarVector* const source =
        condition == nullptr ? nullptr : batch.ComputeVector(*results[index]);
    const auto is_chosen = [&](size_t i) { return condition->scalars[i] != 0; };
    if (source == nullptr || !OverwriteElements(*source, batch.row_count(), is_chosen, result))
      return false;
  }
  return true;
}

bool CoalesceVectors(const ExpressionList& operands, BatchEvaluator& batch, ScalarVector& result) {
  for (size_t index = operands.size(); index-- > 0;) {
    const ScalarVector* const source = batch.ComputeVector(*operands[index]);
    if (source == nullptr) return false;
    const auto is_chosen = [&](size_t i) { return source->is_null[i] == 0; };
    if (index + 1 == operands.size()) {
      result = *source;
    } else if (!OverwriteElements(*source, batch.row_count(), is_chosen, result)) {
      return false;
    }
  }
  return true;
}

bool CalculateVector(const Expression& node, const Expression& left, const Expression& right,
                     BatchEvaluator& batch, ScalarVector& result) {
  const FunctionId operation = node.function_id();
  if (operation == FunctionId::kDivide) return false;
  const ScalarVector* const first = batch.ComputeVector(left);
  const ScalarVector* const second = first == nullptr ? nullptr : batch.ComputeVector(right);
  if (second == nullptr) return false;
  if (first->format.kind == ValueKind::kNull || second->format.kind == ValueKind::kNull) {
    result = first->format.kind == ValueKind::kNull ? *first : *second;
    return true;
  }
  const size_t row_count = batch.row_count();
  for (size_t i = 0; i < row_count; ++i) result.is_null[i] = first->is_null[i] | second->is_null[i];
  AlignedOperands operands(*first, *second, row_count);
  result.format = {GetValueKind(node.type())};
  if (result.format.kind == ValueKind::kDouble) {
    return first->format.kind == ValueKind::kDouble && second->format.kind == ValueKind::kDouble &&
           CalculateDoubleElements(operation, operands, row_count, result);
  }
  if (result.format.IsInteger()) {
    if (!first->format.IsInteger() || !second->format.IsInteger()) return false;
  } else if (operation == FunctionId::kMultiply) {
    if (!first->format.IsExactNumber() || !second->format.IsExactNumber()) return false;
    result.format.scale = first->format.scale + second->format.scale;
  } else {
    if (!operands.AlignScales()) return false;
    result.format.scale = operands.GetScale();
  }
  const auto is_negative = [](int64_t scalar) { return scalar < 0; };
  return result.format.scale <= kMaxDecimalScale &&
         CalculateExactElements(operation, operands, row_count, result) &&
         (!node.type().is_unsigned ||
          std::ranges::none_of(std::span(result.scalars).first(row_count), is_negative));
}

}  // namespace twinleaf::expression

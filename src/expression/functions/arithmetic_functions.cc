// Arithmetic operators.

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/errors.h"
#include "expression/batch/kernels.h"
#include "expression/function.h"

namespace twinleaf::expression {
namespace {

using Definition = Expression::Definition;

enum class Operator : uint8_t { kAdd, kSubtract, kMultiply, kDivide, kModulo, kIntegerDivide };
using enum Operator;

[[gnu::cold, gnu::noinline]] const Value& FailOnOverflow(const Expression& node,
                                                         EvaluationContext& context) {
  return context.Fail(MakeOverflowError(node));
}

[[gnu::cold, gnu::noinline]] const Value& ReportDivisionByZero(EvaluationContext& context) {
  if (context.allow_division_by_zero) return context.Fail(OkStatus());
  return context.Fail(context.Report(MakeError(errors::kDivisionByZero, "Division by 0")));
}

// MySQL has nine words of nine digits for a product, and drops digits of the factors to fit.
bool IsTruncatedByMysql(const Decimal& product) {
  return product.scale() > 0 &&
         RoundToWords(product.GetIntegerDigits()) + RoundToWords(product.scale()) > 72;
}

// `Number` is the domain of the computation: Int128, Decimal or double.
template <Operator Operation, typename Number>
class ArithmeticNode final : public Expression {
 public:
  explicit ArithmeticNode(Definition definition)
      : Expression(std::move(definition)), left_(ConvertArgument(0)), right_(ConvertArgument(1)) {}

  const Value& Compute(RowView row, EvaluationContext& context, Value& scratch) const override {
    const Value& left_value = left_->Compute(row, context, scratch);
    if (left_value.is_null()) {
      // MySQL skips the right operand, and so its errors, only for a DECIMAL.
      if constexpr (kIsInteger || kIsDouble) right_->Compute(row, context, scratch);
      scratch.SetNull();
      return scratch;
    }
    const Number left = Load(left_value);
    const Value& right_value = right_->Compute(row, context, scratch);
    if (right_value.is_null()) return right_value;
    const Number right = Load(right_value);
    if (Operation >= kDivide && right == Number()) return ReportDivisionByZero(context);
    const Number result = Calculate(left, right);
    if constexpr (!kIsInteger && !kIsDouble) {
      // In MySQL such a zero has no fractional digits, which shows in JSON and in a text column.
      if (result.is_zero() && (Operation != kAdd || !left.is_zero())) [[unlikely]] {
        return Store(Decimal(), context, scratch);
      }
    }
    return Store(result, context, scratch);
  }

  bool ComputeBatch(BatchEvaluator& batch, ScalarVector& result) const override {
    return CalculateVector(*this, *left_, *right_, batch, result);
  }

 private:
  static constexpr bool kIsInteger = std::is_same_v<Number, Int128>;
  static constexpr bool kIsDouble = std::is_same_v<Number, double>;
  static constexpr Conversion kConversion =
      kIsDouble ? Conversion::kDouble : Conversion::kComparableDecimal;

  ExpressionPtr ConvertArgument(size_t index) const {
    const ExpressionPtr& argument = arguments()[index];
    const bool is_integer_date =
        type().IsInteger() && argument->type().HasDate() && argument->type().scale == 0;
    return MakeOperand(argument, is_integer_date ? Conversion::kNumber : kConversion);
  }

  static Number Load(const Value& value) {
    if constexpr (kIsInteger) {
      return value.GetInt128();
    } else if constexpr (kIsDouble) {
      return value.GetDouble();
    } else {
      if (value.kind() <= ValueKind::kUint) return {value.GetInt128(), 0};
      return value.kind() == ValueKind::kDecimal ? value.GetDecimal() : ConvertToDecimal(value);
    }
  }

  static Number Calculate(const Number& left, const Number& right) {
    if constexpr (Operation == kAdd) {
      return left + right;
    } else if constexpr (Operation == kSubtract) {
      return left - right;
    } else if constexpr (Operation == kMultiply && kIsInteger) {
      Int128 product = 0;
      return __builtin_mul_overflow(left, right, &product) ? std::numeric_limits<Int128>::max()
                                                           : product;
    } else if constexpr (Operation == kMultiply) {
      return left * right;
    } else if constexpr (Operation == kModulo && kIsDouble) {
      return std::fmod(left, right);
    } else if constexpr (Operation == kModulo) {
      return left % right;
    } else if constexpr (kIsInteger || kIsDouble) {
      return left / right;
    } else {
      return Operation == kDivide ? DivideDecimals(left, right) : left.Divide(right, 0);
    }
  }

  const Value& Store(const Number& number, EvaluationContext& context, Value& scratch) const {
    if constexpr (kIsInteger) {
      // MySQL checks the magnitude of a quotient.
      if (Operation == kIntegerDivide && number == INT64_MIN) return FailOnOverflow(*this, context);
      return StoreInteger(number, *this, context, scratch);
    } else if constexpr (kIsDouble) {
      if (!std::isfinite(number)) return FailOnOverflow(*this, context);
      scratch.SetDouble(number);
    } else if constexpr (Operation == kIntegerDivide) {
      return StoreInteger(number.ToInteger(), *this, context, scratch);
    } else {
      if (number.is_wide() && number.GetIntegerDigits() > Decimal::kMaxIntegerDigits)
        return FailOnOverflow(*this, context);
      if (Operation == kSubtract && number.is_negative() && type().is_unsigned)
        return FailOnOverflow(*this, context);
      if (Operation == kMultiply && number.is_wide() && IsTruncatedByMysql(number))
        return context.Fail(
            MakeUnsupportedError("a product of more than 72 digits with a fraction"));
      scratch.SetDecimal(number);
    }
    return scratch;
  }

  ExpressionPtr left_;
  ExpressionPtr right_;
};

DataType InferDecimalResult(Operator operation, const Definition& definition) {
  const auto get_type = [&](size_t index) {
    const DataType& type = definition.arguments[index]->type();
    // The digits of a constant decide whether FLOOR(price * 100) is an integer.
    const Value& constant = definition.arguments[index]->constant();
    if (constant.kind() == ValueKind::kInt)
      return GetLiteralType(Value::FromDecimal(ConvertToDecimal(constant)));
    return DataType::Numeric(type.IsHexLiteral() ? 20 : GetNumericPrecision(type), type.scale);
  };
  const DataType left = get_type(0);
  const DataType right = get_type(1);
  const auto left_precision = static_cast<int>(left.length);
  const auto right_precision = static_cast<int>(right.length);
  if (operation == kMultiply)
    return DataType::Numeric(left_precision + right_precision, left.scale + right.scale);
  if (operation == kDivide) {
    return DataType::Numeric(left_precision + right.scale + kDivisionScaleIncrement,
                             left.scale + kDivisionScaleIncrement);
  }
  const int scale = std::max(left.scale, right.scale);
  const int integer_digits = std::max(left_precision - left.scale, right_precision - right.scale);
  return DataType::Numeric(integer_digits + scale + (operation == kModulo ? 0 : 1), scale);
}

template <Operator Operation, bool kCanBeUnsigned = true>
StatusOr<ExpressionPtr> BindArithmetic(Definition definition) {
  const DataType left = GetArithmeticType(definition.arguments[0]->type());
  const DataType right = GetArithmeticType(definition.arguments[1]->type());
  const auto make_node = [&]<typename Number>(const DataType& type,
                                              const Number& /*domain*/) -> ExpressionPtr {
    definition.type = type.WithNullable(left.nullable || right.nullable || Operation >= kDivide);
    if (!kCanBeUnsigned) definition.type.is_unsigned = false;
    return std::make_shared<ArithmeticNode<Operation, Number>>(std::move(definition));
  };
  const DataType integer_type =
      DataType::BigInt(left.is_unsigned || (right.is_unsigned && Operation != kModulo));
  if constexpr (Operation != kDivide) {
    if (left.IsInteger() && right.IsInteger()) return make_node(integer_type, Int128());
  }
  if constexpr (Operation == kIntegerDivide) {
    const auto is_unsigned = [](const ExpressionPtr& argument) {
      return argument->type().is_unsigned;
    };
    return make_node(DataType::BigInt(std::ranges::any_of(definition.arguments, is_unsigned)),
                     Decimal());
  } else {
    if (!left.IsFloatingPoint() && !right.IsFloatingPoint()) {
      DataType type = InferDecimalResult(Operation, definition);
      type.is_unsigned = definition.arguments[0]->type().is_unsigned &&
                         definition.arguments[1]->type().is_unsigned;
      return make_node(type, Decimal());
    }
    DataType type = DataType::Double();
    type.scale = std::min<int>(
        std::max(left.scale, right.scale) + (Operation == kDivide ? kDivisionScaleIncrement : 0),
        kFloatingScale);
    return make_node(type, double());
  }
}

DataType InferNegation(const TypeInput& input) {
  DataType type = GetArithmeticType(input.GetType(0));
  if (!type.IsInteger()) return type;
  // The negation of a constant that is negative or would overflow is a DECIMAL.
  const Expression& operand = *input.arguments[0];
  if (GetConstantInteger(operand).value_or(0) < 0) return DataType::Numeric(20, 0);
  const bool is_lowest = operand.kind() == ExpressionKind::kConstant &&
                         operand.constant() == Value::Uint(uint64_t{1} << 63);
  const bool is_literal = operand.kind() == ExpressionKind::kConstant ||
                          GetConstantInteger(operand) == INT64_MAX ||
                          operand.kind() == ExpressionKind::kParameter;
  return is_literal && type.is_unsigned && !is_lowest ? DataType::Numeric(20, 0)
                                                      : DataType::BigInt();
}

Value Negate(const Invocation& call) {
  const Value& number = call.arguments[0];
  if (call.node.type().IsFloatingPoint()) return Value::Double(-number.GetDouble());
  if (!call.node.type().IsInteger()) return Value::FromDecimal(-ConvertToDecimal(number));
  Value result;
  return StoreInteger(-number.GetInt128(), call.node, call.context, result);
}

constexpr Function kArithmeticFunctions[] = {
    {FunctionId::kAdd, "+", "vv", BindArithmetic<kAdd>},
    {FunctionId::kSubtract, "-", "vv", BindArithmetic<kSubtract>},
    {FunctionId::kSignedSubtract, "signed_subtract", "vv",
     BindArithmetic<kSubtract, /*kCanBeUnsigned=*/false>},
    {FunctionId::kMultiply, "*", "vv", BindArithmetic<kMultiply>},
    {FunctionId::kDivide, "/", "vv", BindArithmetic<kDivide>},
    {FunctionId::kModulo, "% mod", "vv", BindArithmetic<kModulo>},
    {FunctionId::kIntegerDivide, "div", "vv", BindArithmetic<kIntegerDivide>},
    {FunctionId::kNegate, "neg", "n", InferNegation, Negate, Function::kNeverNull},
};

}  // namespace

const Value& StoreInteger(Int128 number, const Expression& node, EvaluationContext& context,
                          Value& scratch) {
  const bool is_unsigned = node.type().is_unsigned;
  if (is_unsigned ? number != static_cast<uint64_t>(number)
                  : number != static_cast<int64_t>(number))
    return FailOnOverflow(node, context);
  scratch.SetScalar(is_unsigned ? ValueKind::kUint : ValueKind::kInt, static_cast<int64_t>(number));
  return scratch;
}

Decimal DivideDecimals(const Decimal& dividend, const Decimal& divisor) {
  const int scale =
      std::max(RoundToWords(dividend.scale()) + RoundToWords(divisor.scale()),
               RoundToWords(dividend.scale() + divisor.scale() + kDivisionScaleIncrement));
  return dividend.Divide(divisor, std::min(scale, Decimal::kMaxScale));
}

std::span<const Function> GetArithmeticFunctions() { return kArithmeticFunctions; }

}  // namespace twinleaf::expression

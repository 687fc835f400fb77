// Bit operators, on 64-bit integers and on binary strings.

#include <algorithm>
#include <bit>
#include <functional>
#include <string>

#include "base/errors.h"
#include "expression/function.h"
#include "expression/operands/operand.h"

namespace twinleaf::expression {
namespace {

template <typename Operation>
Value CombineBits(const Invocation& call) {
  return Value::Uint(Operation()(call.arguments[0].GetUint(), call.arguments[1].GetUint()));
}

template <typename Operation>
Value CombineBytes(const Invocation& call) {
  std::string bytes(call.GetString(0));
  if (bytes.size() != call.GetString(1).size()) {
    return call.Fail(MakeError(errors::kUnequalOperandSizes,
                               "Binary operands of bitwise operators must be of equal length"));
  }
  std::ranges::transform(bytes, call.GetString(1), bytes.begin(), Operation());
  return Value::String(bytes);
}

struct ShiftLeft {
  uint64_t operator()(uint64_t bits, uint64_t count) const {
    return count < 64 ? bits << count : 0;
  }
};

struct ShiftRight {
  uint64_t operator()(uint64_t bits, uint64_t count) const {
    return count < 64 ? bits >> count : 0;
  }
};

// Shifts to the left if `Sign` is 1, and to the right if it is -1. The size stays the same.
template <int Sign>
Value ShiftBytes(const Invocation& call) {
  const std::string_view source = call.GetString(0);
  const int64_t shift = Sign * static_cast<int64_t>(std::min<uint64_t>(call.arguments[1].GetUint(),
                                                                       8 * source.size()));
  const auto get_byte = [&](size_t index) {
    return index < source.size() ? static_cast<uint8_t>(source[index]) : 0;
  };
  std::string bytes(source.size(), '\0');
  for (size_t i = 0; i < bytes.size(); ++i) {
    const size_t first = i + (shift >> 3);
    bytes[i] = static_cast<char>((get_byte(first) << 8 | get_byte(first + 1)) >> (8 - (shift & 7)));
  }
  return Value::String(bytes);
}

Value InvertBits(const Invocation& call) { return Value::Uint(~call.arguments[0].GetUint()); }

Value InvertBytes(const Invocation& call) {
  std::string bytes(call.GetString(0));
  std::ranges::transform(bytes, bytes.begin(), std::bit_not<>());
  return Value::String(bytes);
}

Value CountBits(const Invocation& call) {
  return Value::Int(std::popcount(call.arguments[0].GetUint()));
}

Value CountBitsInBytes(const Invocation& call) {
  int64_t count = 0;
  for (const char byte : call.GetString(0)) count += std::popcount(static_cast<uint8_t>(byte));
  return Value::Int(count);
}

// The operator works on bytes if its first `Count` operands are binary strings or NULL, and one of
// them is no hexadecimal literal.
template <size_t Count, Function::Kernel Kernel, Function::TypeRule Rule = InferUnsigned>
StatusOr<ExpressionPtr> BindBitOperator(Expression::Definition definition) {
  bool has_bytes = false;
  bool has_number = false;
  for (const ExpressionPtr& operand : std::span(definition.arguments).first(Count)) {
    const DataType& type = operand->type();
    has_bytes |= type.IsBinaryString() && !type.IsHexLiteral();
    has_number |= !type.IsBinaryString() && type.id != TypeId::kNull;
  }
  if (has_number || !has_bytes) return BindKernel(std::move(definition), Rule, Kernel);
  return MakeCall(fmt::format("bytewise_{}", definition.function->GetName()),
                  std::move(definition.arguments));
}

constexpr Function kBitFunctions[] = {
    {FunctionId::kBitwiseAnd, "&", "uu", BindBitOperator<2, CombineBits<std::bit_and<>>>,
     Function::kNeverNull},
    {FunctionId::kBitwiseOr, "|", "uu", BindBitOperator<2, CombineBits<std::bit_or<>>>,
     Function::kNeverNull},
    {FunctionId::kBitwiseXor, "^", "uu", BindBitOperator<2, CombineBits<std::bit_xor<>>>,
     Function::kNeverNull},
    {FunctionId::kShiftLeft, "<<", "uu", BindBitOperator<1, CombineBits<ShiftLeft>>,
     Function::kNeverNull},
    {FunctionId::kShiftRight, ">>", "uu", BindBitOperator<1, CombineBits<ShiftRight>>,
     Function::kNeverNull},
    {FunctionId::kBitwiseNot, "~", "u", BindBitOperator<1, InvertBits>, Function::kNeverNull},
    {FunctionId::kBitCount, "bit_count", "u", BindBitOperator<1, CountBits, InferInteger>,
     Function::kNeverNull},
    {FunctionId::kBytewiseAnd, "bytewise_&", "ss", InferFirstString, CombineBytes<std::bit_and<>>,
     Function::kNeverNull},
    {FunctionId::kBytewiseOr, "bytewise_|", "ss", InferFirstString, CombineBytes<std::bit_or<>>,
     Function::kNeverNull},
    {FunctionId::kBytewiseXor, "bytewise_^", "ss", InferFirstString, CombineBytes<std::bit_xor<>>,
     Function::kNeverNull},
    {FunctionId::kBytewiseShiftLeft, "bytewise_<<", "su", InferFirstString, ShiftBytes<1>,
     Function::kNeverNull},
    {FunctionId::kBytewiseShiftRight, "bytewise_>>", "su", InferFirstString, ShiftBytes<-1>,
     Function::kNeverNull},
    {FunctionId::kBytewiseNot, "bytewise_~", "s", InferFirstString, InvertBytes,
     Function::kNeverNull},
    {FunctionId::kBytewiseBitCount, "bytewise_bit_count", "s", InferInteger, CountBitsInBytes,
     Function::kNeverNull},
};

}  // namespace

std::span<const Function> GetBitFunctions() { return kBitFunctions; }

}  // namespace twinleaf::expression

#ifndef TWINLEAF_EXPRESSION_FUNCTION_H_
#define TWINLEAF_EXPRESSION_FUNCTION_H_

#include <cstdint>
#include <span>
#include <string_view>

#include "expression/expression.h"
#include "expression/operands/operand.h"

// The table of operators and functions. Internal to this library.
namespace twinleaf::expression {

// One evaluation of a function. The arguments are converted as its signature says.
struct Invocation {
  size_t size() const { return arguments.size(); }
  std::string_view GetString(size_t index) const { return arguments[index].GetString(); }
  int64_t GetInt(size_t index) const { return arguments[index].GetInt(); }
  double GetDouble(size_t index) const { return arguments[index].GetDouble(); }
  DateTime GetDateTime(size_t index) const { return arguments[index].GetDateTime(); }
  // Returns the type of an argument before its conversion.
  const DataType& GetType(size_t index) const { return node.arguments()[index]->type(); }

  // Each returns NULL. Report() fails in strict mode and warns otherwise.
  Value Fail(Status status) const { return context.Fail(std::move(status)); }
  Value Report(const Status& problem) const { return Fail(context.Report(problem)); }
  Value ReportTooLarge() const { return Report(MakeResultTooLargeError(node.GetFunctionName())); }

  RowView arguments;
  Collation collation;  // Derived from the 's' arguments.
  const Expression& node;
  EvaluationContext& context;
};

// What a result type can depend on.
struct TypeInput {
  const DataType& GetType(size_t index) const { return arguments[index]->type(); }
  uint64_t GetLength(size_t index) const;  // An upper bound, in characters of `collation`.

  const ExpressionList& arguments;
  Collation collation;
};

struct Function {
  // Flags, beside the Property bits.
  static constexpr unsigned kAcceptsNull = 0x100;  // Otherwise a NULL argument gives NULL.
  static constexpr unsigned kNeverNull = 0x200;    // Except for such a NULL argument.

  using TypeRule = DataType (*)(const TypeInput& input);
  using Kernel = Value (*)(const Invocation& call);
  // Completes a definition whose `function` and `arguments` are set, and makes its node.
  using Binder = StatusOr<ExpressionPtr> (*)(Expression::Definition definition);

  // Most functions are a type rule and a kernel.
  constexpr Function(FunctionId function_id, std::string_view all_names,
                     std::string_view conversions, TypeRule rule, Kernel body,
                     unsigned flag_bits = 0)
      : id(function_id),
        names(all_names),
        signature(conversions),
        infer_type(rule),
        kernel(body),
        flags(flag_bits) {}
  // Those that evaluate their arguments conditionally, or that must be fast, have their own nodes.
  constexpr Function(FunctionId function_id, std::string_view all_names,
                     std::string_view conversions, Binder binder, unsigned flag_bits = 0)
      : id(function_id), names(all_names), signature(conversions), bind(binder), flags(flag_bits) {}

  std::string_view GetName() const { return names.substr(0, names.find(' ')); }

  FunctionId id;
  // The canonical name, then synonyms, separated by spaces.
  std::string_view names;
  // A Conversion letter for each argument. Those after '|' are optional; a final '*' lets the
  // optional ones repeat, and then they come in whole groups.
  std::string_view signature;
  TypeRule infer_type = nullptr;
  Kernel kernel = nullptr;
  Binder bind = nullptr;
  unsigned flags = 0;
};

// Returns null for kNone and for an aggregate or window function.
const Function* FindFunction(FunctionId id);

// A parsed Function::signature.
class Signature {
 public:
  explicit Signature(std::string_view text);

  bool Accepts(size_t count) const;
  // `index` must be below a count that it accepts.
  char GetLetter(size_t index) const;

 private:
  bool repeats_;
  std::string_view required_;
  std::string_view optional_;
};

// Returns false if FindFunction(id) is null.
bool AcceptsArgumentCount(FunctionId id, size_t count);

// Makes the node of a kernel. A Binder uses it after checking the arguments or choosing `kernel`.
StatusOr<ExpressionPtr> BindKernel(Expression::Definition definition, Function::TypeRule infer_type,
                                   Function::Kernel kernel);

// Makes a kernel of a function that returns its errors.
template <StatusOr<Value> (*Body)(const Invocation&)>
Value UnwrapResult(const Invocation& call) {
  StatusOr<Value> result = Body(call);
  return result.ok() ? *std::move(result) : call.Fail(std::move(result).status());
}

bool IsAnyNullable(std::span<const ExpressionPtr> arguments);

// Returns VARCHAR, or a TEXT type if `length` is too large for it.
DataType MakeStringType(uint64_t length, Collation collation);

// Common type rules.
inline DataType InferInteger(const TypeInput& /*input*/) { return DataType::BigInt(); }
inline DataType InferUnsigned(const TypeInput& /*input*/) { return DataType::BigInt(true); }
inline DataType InferBoolean(const TypeInput& /*input*/) { return DataType::Boolean(); }
inline DataType InferDouble(const TypeInput& /*input*/) { return DataType::Double(); }
inline DataType InferFirstType(const TypeInput& input) { return input.GetType(0); }
inline DataType InferFirstString(const TypeInput& input) {
  return MakeStringType(input.GetLength(0), input.collation);
}
inline DataType InferLongString(const TypeInput& input) {
  return DataType::Text(kLongTextLength, input.collation);
}
template <uint32_t Length, Collation ResultCollation = kDefaultCollation>
DataType InferVarchar(const TypeInput& /*input*/) {
  return DataType::Varchar(Length, ResultCollation);
}

// MySQL computes decimals in words of nine digits.
inline int RoundToWords(int digit_count) { return (digit_count + 8) / 9 * 9; }

// Returns the quotient with the digits that MySQL keeps, which are more than its result type shows.
Decimal DivideDecimals(const Decimal& dividend, const Decimal& divisor);
// The digits that `/` and AVG add to the scale: MySQL's default div_precision_increment.
inline constexpr int kDivisionScaleIncrement = 4;

// Returns error 1690 for the result of `node`.
Status MakeOverflowError(const Expression& node);

// Stores `number` in `scratch` as the BIGINT type of `node`, or fails if it does not fit.
const Value& StoreInteger(Int128 number, const Expression& node, EvaluationContext& context,
                          Value& scratch);

// Like Compute(), for a caller to which NULL and false are the same. As in MySQL, an AND then ends
// at its first NULL.
const Value& ComputeCondition(const Expression& condition, RowView row, EvaluationContext& context,
                              Value& scratch);

Status MakeLikeLimitError();

// Advances context.random_state.
uint64_t DrawRandom(EvaluationContext& context);

// Rounds, and saturates far beyond the range of dates.
int64_t ConvertSecondsToMicroseconds(const Value& seconds);
// Reports a time outside the range of TIME, and returns the nearest one inside.
Value MakeClampedTime(const Invocation& call, int64_t microseconds);

// Each is defined by the file that implements the functions.
std::span<const Function> GetArithmeticFunctions();
std::span<const Function> GetBitFunctions();
std::span<const Function> GetCastFunctions();
std::span<const Function> GetComparisonFunctions();
std::span<const Function> GetControlFunctions();
std::span<const Function> GetDateFunctions();
std::span<const Function> GetDateFormatFunctions();
std::span<const Function> GetEncodingFunctions();
std::span<const Function> GetFulltextFunctions();
std::span<const Function> GetIntervalFunctions();
std::span<const Function> GetJsonFunctions();
std::span<const Function> GetMathFunctions();
std::span<const Function> GetParameterFunctions();
std::span<const Function> GetRegexFunctions();
std::span<const Function> GetSessionFunctions();
std::span<const Function> GetStringFunctions();

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_FUNCTION_H_

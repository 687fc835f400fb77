#ifndef TWINLEAF_EXPRESSION_OPERANDS_OPERAND_H_
#define TWINLEAF_EXPRESSION_OPERANDS_OPERAND_H_

#include <optional>
#include <span>
#include <string_view>

#include "expression/expression.h"

// The implicit conversions of the operands of operators and functions. Internal to this library.
namespace twinleaf::expression {

// The values are the letters of Function::signature.
enum class Conversion : char {
  kNone = 'v',
  kCollatedText = 's',  // Text that takes part in the collation of the call.
  kCollated = 'c',      // Unchanged, but takes part in the collation.
  kText = 'x',
  kInteger = 'i',  // kInt, saturated.
  kBits = 'u',     // kUint; a negative number wraps around.
  kDouble = 'f',
  kNumber = 'n',      // The kind of GetArithmeticType().
  kDateTime = 'd',    // kDate or kDateTime in local time; NULL with a warning if invalid or zero.
  kDateFields = 'z',  // The same, but a zero year, month or day is valid.
  kCastDate = 'C',    // The same if sql_mode allows them, or if the operand is a date.
  kTime = 't',        // NULL with a warning if invalid.
  kJson = 'j',        // Parses text as a document.
  kToJson = 'q',      // Makes text a JSON string.
  // For comparisons. Invalid text is zero, with a warning.
  kComparableDecimal = 'N',
  kComparableDateTime = 'D',
  kDateLiteral = 'L',  // Like kComparableDateTime, with error 1525 in place of the warning.
};

// Returns the BIGINT, DECIMAL or DOUBLE type that `type` has in arithmetic.
DataType GetArithmeticType(const DataType& type);

// Returns error 1525 for a constant that is compared with a date.
Status MakeDateLiteralError(std::string_view text);
// Returns error 3146 for a value of type `source` in place of a JSON document.
Status MakeJsonTypeError(const DataType& source);

// Returns whether values of type `source` change under `conversion`.
bool NeedsConversion(const DataType& source, Conversion conversion);

// Converts a non-NULL `*value` of type `source`. Records a failure in context.error.
void ApplyConversion(const DataType& source, Conversion conversion, EvaluationContext& context,
                     Value* value);

// Returns a node that computes `operand` under `conversion`. Only its Compute() is meaningful, and
// its constant() if its kind is kConstant.
ExpressionPtr MakeOperand(const ExpressionPtr& operand, Conversion conversion);

// Returns a node like that of MakeOperand() if MySQL does not convert the value of `operand` by its
// type alone, and otherwise null. For example, DATE_ADD('2020-01-01', ...) is text, but its number
// is 20200102 and not 2020.
ExpressionPtr MakeFunctionSpecificOperand(const ExpressionPtr& operand, Conversion conversion);

// If `operand` is an IF or CASE, returns a node that converts the chosen branch itself:
// IF(TRUE, 3, 0.5) gives '3', not '3.0'. Otherwise returns null.
ExpressionPtr ConvertBranches(const Expression& operand, Conversion conversion);

// Returns a node that computes `operand` as a value of `merged`, which MergeTypes() derived from
// it.
ExpressionPtr MakeWidenedOperand(const ExpressionPtr& operand, const DataType& merged);

struct DerivedCollation {
  Collation collation = kDefaultCollation;
  Coercibility coercibility = Coercibility::kNull;
  // Set if two collations tie. Their texts can be joined, under the binary collation, but not
  // compared.
  Status conflict;
};

// Returns 1267, 1270 or 1271.
ErrorCode GetCollationErrorCode(size_t operand_count);

// Applies MySQL's coercibility rules. A conflict is such an error, which names `operation`.
DerivedCollation DeriveCollation(std::span<const ExpressionPtr> operands,
                                 std::string_view operation);
DerivedCollation CombineCollations(DerivedCollation left, DerivedCollation right,
                                   std::string_view operation);
DerivedCollation GetDerivedCollation(const Expression& expression);

// Returns whether a non-NULL number is not zero.
inline bool IsTrue(const Value& number) {
  return number.kind() <= ValueKind::kUint ? number.GetInt() != 0 : ConvertToDouble(number) != 0;
}

// Returns the fractional digits that `operand` has as a date or time.
int GetFractionalDigits(const Expression& operand, bool needs_date = false);

// Returns the value of a constant integer, possibly negated.
std::optional<int64_t> GetConstantInteger(const Expression& expression);

// Returns whether the text of `value` is its number as it is, not in the format of its type: a
// DECIMAL parameter or variable without padding, or a BIT from COALESCE in decimal digits.
bool PrintsOwnDigits(const Expression& value);

// If `operand` reads an integer or DECIMAL variable, returns a node that reads the variable as
// `type`. Otherwise returns null.
ExpressionPtr RetypeVariable(const Expression& operand, const DataType& type);

// Returns whether `value` chooses between JSON and a text parameter, whose text need not be JSON.
bool ChoosesUnparsedJson(const Expression& value);

// A value of another type than the derived one, such as text that is no number, decides no type but
// is itself unchanged. If `operand` casts such a value, returns the value, and else `operand`.
ExpressionPtr RemoveParameterCast(const ExpressionPtr& operand);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_OPERANDS_OPERAND_H_

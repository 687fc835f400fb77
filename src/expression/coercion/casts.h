#ifndef TWINLEAF_EXPRESSION_COERCION_CASTS_H_
#define TWINLEAF_EXPRESSION_COERCION_CASTS_H_

#include "expression/coercion/rule.h"
#include "expression/expression.h"

// Builds the casts and replacements that the rules insert. Internal to this directory. A cast that
// SQL lacks is a call of an internal function; see functions/cast_functions.cc.
namespace twinleaf::expression {

ExpressionPtr CastToDouble(const ExpressionPtr& operand);
// Keeps the scale of `operand`.
ExpressionPtr CastToScaledDouble(const ExpressionPtr& operand);
ExpressionPtr CastToWidestDecimal(const ExpressionPtr& operand);
// Applies `| 0`, which converts the chosen branch to bits and reports the overflow of a DOUBLE.
StatusOr<ExpressionPtr> CastToBits(const ExpressionPtr& number);
// A JSON value is true unless it is the number 0.
StatusOr<ExpressionPtr> CastJsonToTruth(const ExpressionPtr& json);
ExpressionPtr CastToTime(const ExpressionPtr& operand);
// Makes a TIMESTAMP a DATETIME, and returns any other `operand` unchanged.
ExpressionPtr CastToLocalTime(const ExpressionPtr& operand);
ExpressionPtr CastToText(const ExpressionPtr& operand);
ExpressionPtr CastToCollation(const ExpressionPtr& operand, Collation collation);
// Gives the text arguments of `call` the binary collation of its character set.
StatusOr<ExpressionPtr> CastArgumentsToBinaryCollation(const ExpressionPtr& call);

// Makes an integer `item` signed or unsigned like the first argument, with the same 64 bits.
ExpressionPtr MatchSignedness(const ExpressionPtr& item, const Call& call);

// Converts the latin1 arguments to bytes, or the binary ones to latin1, if that side prevails.
Status UnifyLatin1AndBytes(Call& call);

// A user variable keeps the type that it had when the statement was planned, although the statement
// can assign it a value of another type. This makes `call` read its variables in the type that it
// computes in, so `@total := @total + price` keeps the fraction of a total that started as 0.
Status WidenVariables(Call& call);

// Returns whether the text `operand` can have the bytes of a BLOB parameter as its value.
bool CanReturnBlob(const ExpressionPtr& operand);
// Makes such an `operand` a binary string.
ExpressionPtr CastBlobToBytes(const ExpressionPtr& operand);

// IN and CASE compute their first argument once, so it cannot be both a text and its own number.
// Returns a call that compares it separately with each item, or null if that is too large or
// changes nothing.
StatusOr<ExpressionPtr> CompareItemsSeparately(const Call& call);

// If one operand is a FLOAT or DOUBLE and both have a fixed scale, MySQL takes them for equal when
// they differ by less than half a unit of the last digit.
bool HasComparisonTolerance(const Call& call);
// Expresses that by exact comparisons, so that keys, routes and hash joins need no tolerance.
StatusOr<ExpressionPtr> CompareWithTolerance(const Call& call);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_CASTS_H_

#ifndef TWINLEAF_TYPES_PARAMETER_TYPE_H_
#define TWINLEAF_TYPES_PARAMETER_TYPE_H_

#include <span>

#include "types/conversion.h"
#include "types/data_type.h"
#include "types/value.h"

// The types of the parameters of a prepared statement, with the rules of MySQL 8.4:
//
//  1. Each marker gets a type from its context (expression/coercion/parameter_derivation.h).
//  2. An execution parses text as the number, date or time of that type, and a number as such a
//     date or time.
//  3. If a value then does not fit its derived type, as 1.5 does not fit an integer, the statement
//     is planned with the type of each value in place of all derived types.
//
// MySQL keeps the types of step 3 for later executions. Here an execution depends on no earlier
// one.
namespace twinleaf {

struct ParameterType {
  enum class Usage : uint8_t {
    kOperand,  // The value is converted to `type`, which decides the types of other expressions.
    kInput,    // Its reader, such as a column or HOUR(), accepts a value of any type.
    kPinned,   // Like kInput, and every value fits: the operand of CAST, or a LIMIT.
  };

  enum class Parsing : uint8_t {
    kDefault,
    kIntegerPrefix,  // Text gives the integer that it starts with, so '3.9' fits.
    kPrefersTime,    // '10:11:12' is a time, not a day in 2010.
    kNone,           // Text stays text, because its reader tells it from a date or time.
  };

  // Returns the widest type of the family of `context`, such as DECIMAL(65,30) for any DECIMAL.
  static ParameterType Derive(const DataType& context, Usage usage = Usage::kOperand);

  DataType type;
  Usage usage = Usage::kOperand;
  Parsing parsing = Parsing::kDefault;
  bool is_blob = false;  // Not derived: whether this execution's value is a binary string.
};

using ParameterTypes = std::span<const ParameterType>;

// Returns whether ConvertParameters() can affect the statement. It depends only on the
// GetParameterSignature() of `values`.
bool NeedsParameterConversion(ParameterTypes types, RowView values);
// Does step 2. If all values fit, it also widens each numeric operand to the kind of its derived
// type. A value that is no valid number, date or time stays unchanged.
void ConvertParameters(ParameterTypes types, const ConversionContext& context,
                       std::span<Value> values);
// Returns false if step 3 applies to the converted `values`.
bool FitDerivedTypes(ParameterTypes types, RowView values);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_PARAMETER_TYPE_H_

#ifndef TWINLEAF_EXECUTION_WRITE_LOADED_FIELDS_H_
#define TWINLEAF_EXECUTION_WRITE_LOADED_FIELDS_H_

#include <span>
#include <string_view>

#include "base/status.h"
#include "execution/frame.h"
#include "expression/expression.h"
#include "plan/statement.h"
#include "types/conversion.h"

// Detects fields of a LOAD DATA file that would be stored as other values without an error.
namespace twinleaf::execution {

// Fails if the date `text` does not start with a four-digit year. `unit` is what the row number of
// `target` counts: "line" or "row".
Status CheckDateOrder(std::string_view text, const AssignmentTarget& target, std::string_view unit);

// Like Expression::EvaluateForColumn(), for a `value` of the SET clause that reads the file's
// `fields`. It refuses a field that becomes a date although CheckDateOrder() fails, and reports one
// whose invalid bytes a function has replaced.
Status EvaluateLoadedValue(const expression::Expression& value, std::span<const plan::Slot> fields,
                           const DataType& column, const AssignmentTarget& target, Frame& frame,
                           Value* result);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_LOADED_FIELDS_H_

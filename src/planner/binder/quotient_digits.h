#ifndef TWINLEAF_PLANNER_BINDER_QUOTIENT_DIGITS_H_
#define TWINLEAF_PLANNER_BINDER_QUOTIENT_DIGITS_H_

#include "planner/slots.h"

// A quotient or an average has more digits than its DECIMAL type, to which a slot rounds it.
namespace twinleaf::planner {

bool HasQuotient(const expression::Expression& value);

// Returns `value` in a type that holds those digits: the ones that a column would get if
// `is_stored`, else enough for a DOUBLE. Returns null if `value` has none.
Expression WidenQuotient(const Expression& value, bool is_stored);

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_BINDER_QUOTIENT_DIGITS_H_

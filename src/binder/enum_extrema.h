#ifndef TWINLEAF_BINDER_ENUM_EXTREMA_H_
#define TWINLEAF_BINDER_ENUM_EXTREMA_H_

#include "binder/logical_names.h"

// MIN and MAX of an ENUM or SET column compare its text, and are text in expressions. As a sort key
// or as a column of a derived table, they have the type of the column.
namespace twinleaf::binder {

// Returns `value` in the type of the column if it is such an aggregate of `query`, or else `value`.
Expression RestoreExtremumMembers(const Expression& value, const LogicalQuery& query);

// The same for all outputs of `query`.
void RestoreExtremumMembers(LogicalQuery& query, SlotTable& slots);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_ENUM_EXTREMA_H_

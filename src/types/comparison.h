#ifndef TWINLEAF_TYPES_COMPARISON_H_
#define TWINLEAF_TYPES_COMPARISON_H_

#include "types/data_type.h"
#include "types/value.h"

namespace twinleaf {

// Orders two values of `type` as ORDER BY does, and as their keys are ordered: NULL first, text by
// collation, ENUM and SET by member number. Returns a negative number, zero or a positive number.
int CompareValues(const Value& left, const Value& right, const DataType& type);

// Compares two non-NULL numbers of any numeric kinds: as doubles if one is kDouble, else exactly.
int CompareNumbers(const Value& left, const Value& right);

// Returns the type in which MySQL compares values of two types. A hash join casts both sides to it,
// unless HaveSameKeyEncoding(). Two text types give the collation of `left`, unless one is binary;
// expression::GetComparisonType also considers coercibility.
DataType GetComparisonType(const DataType& left, const DataType& right);

// Returns whether an UPDATE that assigns `new_value` in place of `old_value` changes nothing.
bool IsUnchangedValue(const Value& new_value, const Value& old_value);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_COMPARISON_H_

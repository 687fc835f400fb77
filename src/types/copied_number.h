#ifndef TWINLEAF_TYPES_COPIED_NUMBER_H_
#define TWINLEAF_TYPES_COPIED_NUMBER_H_

#include <cstdint>

#include "types/data_type.h"

// MySQL copies the bytes between two FLOAT or two DOUBLE columns, and from a row event to its
// column. So it applies the M and D of FLOAT(M,D) only to other values. A copied value has a type
// of its own, for which AssignToColumn() ignores M and D.
namespace twinleaf {

// No column or function result has this M.
inline constexpr uint32_t kCopiedNumberLength = UINT16_MAX;

inline bool HasFixedDigits(const DataType& column) {
  return column.IsFloatingPoint() && column.scale < kFloatingScale && column.length != 0;
}

// Returns whether `column` has an M and a D that a copy of a column of type `source` bypasses.
inline bool IsCopiedUnrounded(const DataType& source, const DataType& column) {
  return HasFixedDigits(column) && source.id == column.id &&
         source.is_unsigned == column.is_unsigned;
}

// Returns the type of a value that the floating-point `column` stores as it is.
inline DataType MakeCopiedNumberType(DataType column) {
  column.length = kCopiedNumberLength;
  column.scale = kFloatingScale;
  return column;
}

inline bool IsCopiedNumberType(const DataType& type) {
  return type.IsFloatingPoint() && type.length == kCopiedNumberLength;
}

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_COPIED_NUMBER_H_

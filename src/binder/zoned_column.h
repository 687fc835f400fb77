#ifndef TWINLEAF_BINDER_ZONED_COLUMN_H_
#define TWINLEAF_BINDER_ZONED_COLUMN_H_

#include "catalog/table.h"
#include "expression/expression.h"
#include "expression/settings_dependence.h"

namespace twinleaf::binder {

// `value` is the bound expression of the generated `column`.
inline bool DependsOnTimeZone(const catalog::Column& column, const expression::Expression& value) {
  // The assignment to the column is a conversion too.
  const DataType& type = value.type();
  return MayUseTimeZone(value) ||
         (type.id == TypeId::kTimestamp) != (column.type.id == TypeId::kTimestamp) ||
         (column.type.IsTemporal() && !type.IsTemporal());
}

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_ZONED_COLUMN_H_

#ifndef TWINLEAF_BINDER_JSON_TABLE_BINDER_H_
#define TWINLEAF_BINDER_JSON_TABLE_BINDER_H_

#include "binder/scope.h"
#include "sql/ast_query.h"

namespace twinleaf::binder {

// Binds the columns of the JSON_TABLE() `reference`, whose first argument is `document`. Text
// columns get `default_collation` unless they name one.
StatusOr<BoundFrom> BindJsonTable(const sql::TableReference& reference, Expression document,
                                  Collation default_collation, SlotTable& slots);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_JSON_TABLE_BINDER_H_

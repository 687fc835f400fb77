#ifndef TWINLEAF_BINDER_LOCKING_CLAUSE_H_
#define TWINLEAF_BINDER_LOCKING_CLAUSE_H_

#include "binder/binding_state.h"
#include "sql/ast_query.h"

namespace twinleaf::binder {

// Sets Source::lock for the tables of `query` that FOR UPDATE or FOR SHARE covers.
Status ApplyLocking(const sql::LockingClause& locking, LogicalQuery& query, BindingState& state);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_LOCKING_CLAUSE_H_

#ifndef TWINLEAF_BINDER_SET_OPERATION_BINDER_H_
#define TWINLEAF_BINDER_SET_OPERATION_BINDER_H_

#include <vector>

#include "binder/binding_state.h"
#include "binder/scope.h"

namespace twinleaf::binder {

class QueryBinder;

// Binds UNION, INTERSECT and EXCEPT.
class SetOperationBinder {
 public:
  SetOperationBinder(BindingState& state, QueryBinder* queries)
      : state_(state), queries_(*queries) {}

  StatusOr<BoundFrom> BindSetOperation(const sql::SetOperation& operation, Scope* outer);
  StatusOr<BoundFrom> BindAppend(const std::vector<LogicalQueryPointer>& operands);

  // Declares `operation` the right side of IN, which sees all digits of its quotients.
  void SetComparedOperation(const sql::SetOperation* operation) { compared_operation_ = operation; }

 private:
  Status MatchOperands(const sql::SetOperation& operation, BoundFrom& from);

  BindingState& state_;
  LogicalStatement& statement_ = state_.statement;
  QueryBinder& queries_;
  const sql::SetOperation* compared_operation_ = nullptr;
};

// Returns `query` as a recursive step. It stores its outputs in `slots`, whose types are those of
// the first block, so a value that does not fit is an error if `is_strict`.
StatusOr<Branch> MakeStep(LogicalQueryPointer query, const SlotSet& slots, SlotTable& slot_table,
                          bool is_strict);

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_SET_OPERATION_BINDER_H_

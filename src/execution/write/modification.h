#ifndef TWINLEAF_EXECUTION_WRITE_MODIFICATION_H_
#define TWINLEAF_EXECUTION_WRITE_MODIFICATION_H_

#include <vector>

#include "base/status.h"
#include "execution/frame.h"
#include "execution/operator_builder.h"
#include "execution/row_buffer.h"
#include "execution/write/target_writer.h"
#include "plan/statement.h"

namespace twinleaf::execution {

// Calls `visit` with every expression of `target`.
void VisitExpressions(const plan::WriteTarget& target,
                      absl::FunctionRef<void(const expression::Expression&)> visit);

// An UPDATE or DELETE, on an aggregator or on a leaf. It reads its whole source, and evaluates
// its subqueries, before it writes, so they never see the statement's own changes. Immutable.
class Modification {
 public:
  // `tables` has an element for each target of `node`. They must outlive this object.
  Modification(plan::Modify node, std::vector<const WritableTable*> tables,
               OperatorBuilder& builder);

  Status Run(Frame& frame, EntryWriter& entries, WriteCounts& counts) const;

 private:
  // Assignments that were taken out of their target, and the slots that they write.
  struct EarlyAssignments {
    std::vector<plan::Assignment> assignments;
    plan::Slots slots;
  };
  // For each target, the assigned values of its rows.
  using AssignedRows = std::vector<std::unique_ptr<RowBuffer>>;
  using TargetRowVisitor = absl::FunctionRef<Status(size_t target, size_t source_row)>;

  // Orders the targets so that a table precedes those that it references, except in a cycle.
  void MoveChildrenFirst();
  // Calls `visit` once for each row of each target, with its first source row in the slots. A
  // DELETE finishes one target before the next.
  Status VisitTargetRows(RowBuffer& source_rows, TargetRowVisitor visit) const;
  // The same for every pair of a target and a source row. Each call of `visit` is a step.
  Status VisitJoinedRows(RowBuffer& source_rows, TargetRowVisitor visit) const;
  // Returns for each step whether it is the first that has its target row.
  StatusOr<std::vector<bool>> FindFirstVisits(RowBuffer& source_rows) const;

  // Returns the primary key of the row in the slots, or "" after an outer join without a match.
  std::string EncodeTargetKey(size_t target, Frame& frame, Row& scratch) const;
  Status AssignAllRows(RowBuffer& source_rows, AssignedRows* assigned_rows) const;
  Status AssignEarly(size_t target_index, uint64_t row_number, Frame& frame) const;

  plan::Modify node_;
  std::vector<const WritableTable*> tables_;
  OperatorPointer source_;
  plan::Slots saved_slots_;
  bool repeats_table_ = false;  // Two targets are aliases of one table.
  bool assigns_before_writes_ = false;
  std::vector<EarlyAssignments> early_assignments_;  // For each target, if that flag is set.
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_MODIFICATION_H_

#ifndef TWINLEAF_BINDER_WRITE_BINDER_H_
#define TWINLEAF_BINDER_WRITE_BINDER_H_

#include <span>
#include <vector>

#include "binder/binder.h"
#include "plan/statement.h"

namespace twinleaf::binder {

// Fails if the column at `position` is generated.
Status CheckAssignable(const catalog::Table& table, uint32_t position);

// Binds the tables that a statement changes, their assignments, and the rules for their rows.
class WriteBinder {
 public:
  explicit WriteBinder(Binder& binder) : binder_(binder) {}

  // Adds a target to `modify` for each table of `assignments`, and returns the source of each.
  // `early_reads` gets the slots that another table's assignment reads before their own.
  StatusOr<std::vector<Source*>> BindUpdateTargets(std::span<const sql::Assignment> assignments,
                                                   Scope& scope, plan::Modify& modify,
                                                   SlotSet* early_reads);
  // Adds a target to `modify` for each of `names`, which are tables or aliases of `scope`.
  Status BindDeleteTargets(std::span<const sql::TableName> names, const Scope& scope,
                           plan::Modify& modify);

  // Sets the table, the slots, the generated columns and the checks of `target`.
  Status BindRowRules(const Source& source, plan::WriteTarget& target);
  StatusOr<plan::Assignment> BindAssignment(const Source& source, uint32_t position,
                                            const sql::Expression& value, Scope& scope);
  // Returns the assignments of the generated columns that depend on `changed_slots`, or are among
  // them.
  StatusOr<std::vector<plan::Assignment>> BindGeneratedValues(const Source& source,
                                                              SlotSet changed_slots);
  // Binds ON UPDATE for the columns that `target` does not assign, and the generated columns that
  // can change.
  Status BindAutomaticAssignments(const Source& source, plan::WriteTarget& target);

  // Returns errors::kTargetTableInSubquery if a subquery that has been bound reads `target`.
  Status CheckSubqueryTables(const catalog::Table& target) const;

 private:
  Status AddModifyTarget(Source& source, TableOperation operation, plan::Modify& modify);

  Binder& binder_;
};

}  // namespace twinleaf::binder

#endif  // TWINLEAF_BINDER_WRITE_BINDER_H_

#ifndef TWINLEAF_DDL_DEFINITIONS_STATEMENTS_H_
#define TWINLEAF_DDL_DEFINITIONS_STATEMENTS_H_

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "ddl/definitions/change_builder.h"
#include "sql/ast_ddl.h"

// Each PlanChange() checks a statement against the builder's snapshot, and adds the steps that
// carry it out to the builder's job.
namespace twinleaf::ddl {

// database_statements.cc
Status ValidateNewDatabaseName(std::string_view name, const catalog::Catalog& catalog);
Status PlanChange(const sql::CreateDatabase& statement, ChangeBuilder& builder);
Status PlanChange(const sql::AlterDatabase& statement, ChangeBuilder& builder);
Status PlanChange(const sql::DropDatabase& statement, ChangeBuilder& builder);
StatusOr<planner::StatementPlan> PlanView(const catalog::View& view,
                                          const catalog::Catalog& catalog,
                                          planner::VirtualTableFinder find_virtual_table);
// Gives the tables under the view `name`, if there is one, new versions in `step`. So an aggregator
// that still has the view's old definition cannot run it.
void RaiseViewBarrier(const sql::TableName& name, const ChangeBuilder& builder, Step& step);
Status PlanChange(const sql::CreateView& statement, ChangeBuilder& builder);

// routines.cc
Status PlanChange(const sql::CreateRoutine& statement, ChangeBuilder& builder);
Status PlanChange(const sql::AlterRoutine& statement, ChangeBuilder& builder);
Status PlanChange(const sql::DropRoutine& statement, ChangeBuilder& builder);

// table_statements.cc
// Fails if foreign keys are checked and a table that `step` keeps references one that it drops.
Status CheckDroppedParents(const Step& step, const ChangeBuilder& builder);
Status PlanChange(const sql::CreateTable& statement, ChangeBuilder& builder);
Status PlanChange(const sql::DropTables& statement, ChangeBuilder& builder);
Status PlanChange(const sql::TruncateTable& statement, ChangeBuilder& builder);
Status PlanChange(const sql::RenameTables& statement, ChangeBuilder& builder);
// Appends the RENAME TO of `statement`, if it has one, to the job of its other clauses.
Status PlanNewName(const sql::AlterTable& statement, ChangeBuilder& builder);

// alter_table.cc
// Only checks that `statement.new_name` is free; see PlanNewName().
Status PlanChange(const sql::AlterTable& statement, ChangeBuilder& builder);
// That job only reads a column that becomes AUTO_INCREMENT. Returns whether its `outcome` means
// that the column has NULL or 0.
bool HasUnnumberedRows(const sql::AlterTable& statement, const Status& outcome);
// Like PlanChange(), but rewrites the column and generates values for those rows.
// `highest_value` is below UINT64_MAX. It should be the column's, but any is safe.
Status PlanChangeWithNumbering(const sql::AlterTable& statement, uint64_t highest_value,
                               ChangeBuilder& builder);
// Replaces the legacy collations of the columns at `positions`. The job has locked `table`.
Status PlanCurrentWeights(const catalog::TablePointer& table,
                          const std::vector<uint32_t>& positions, ChangeBuilder& builder);
// The same for a job that computes the generated columns at `positions` again. It fails if one
// at `checked_positions` may have another value than its expression.
Status PlanCurrentGeneratedValues(const catalog::TablePointer& table,
                                  const std::vector<uint32_t>& positions,
                                  const std::vector<uint32_t>& checked_positions,
                                  ChangeBuilder& builder);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_STATEMENTS_H_

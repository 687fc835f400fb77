#ifndef TWINLEAF_PLANNER_STATEMENT_PLANNER_H_
#define TWINLEAF_PLANNER_STATEMENT_PLANNER_H_

#include <set>
#include <string>
#include <vector>

#include "binder/binder.h"
#include "binder/write_binder.h"
#include "planner/distribution/distributed_planner.h"
#include "planner/planner.h"

namespace twinleaf::planner {

// Takes one statement through binding, optimization, distribution and slot resolution.
class StatementPlanner {
 public:
  explicit StatementPlanner(const PlanContext& context)
      : context_(context),
        binder_(context, logical_, result_),
        planner_(logical_, context.locks_former_keys, context.statistics) {}

  // One of these is called once.
  Status Plan(const sql::Query& query, bool is_for_variables = false);
  Status Plan(const sql::SelectStatement& select);
  Status Plan(const sql::InsertStatement& insert);
  Status Plan(const sql::LoadDataStatement& load);
  Status Plan(const sql::UpdateStatement& update);
  Status Plan(const sql::DeleteStatement& deletion);

  // Makes Plan() give a plan::Statement::repeated_time_plan.
  void ExpectRepeatedTimes() { planner_.tables().ExpectRepeatedTimes(); }

  void RecordLogicalPlan(std::vector<std::string>* lines) { planner_.RecordLogicalPlan(lines); }

  binder::Binder& binder() { return binder_; }
  StatementPlan TakePlan() { return std::move(result_); }
  const SlotTable& slots() const { return logical_.slots; }

 private:
  // The table of an INSERT or LOAD DATA.
  struct InsertTarget {
    binder::BoundFrom from;
    SourcePointer source;
    binder::Scope row;              // From binder::MakeRowScope().
    std::vector<uint32_t> columns;  // The positions that the statement gives values for.
    ExpressionList defaults;        // By position, once they are bound.
  };

  // plan_insert.cc
  StatusOr<InsertTarget> BindInsertTarget(const sql::TableName& name, bool is_replace);
  // Appends the defaults of the columns that `steps` do not assign, and of `default_columns`.
  Status CompleteRow(InsertTarget& target, std::vector<plan::Assignment>& steps,
                     const std::set<uint32_t>& default_columns = {});
  // Returns the values of all columns, in the order of evaluation.
  StatusOr<std::vector<plan::Assignment>> BindValueRow(const sql::ExpressionList& nodes,
                                                       InsertTarget& target);
  Status PlanInsertQuery(const sql::InsertStatement& statement, InsertTarget& target);
  // The proposed row gets the types of `values`, or those of the columns if it is null.
  StatusOr<plan::Insert*> StartInsert(const InsertTarget& target, const ExpressionList* values,
                                      bool is_replace, bool is_ignore);
  // Makes `insert` take one row of `outputs` for each of `rows`. The non-null `values` are added to
  // `outputs`, in the slots of the proposed row.
  Status FinishInsert(JoinGroup rows, std::vector<Output> outputs, const ExpressionList& values,
                      plan::Insert& insert);
  Status BindUpsert(const sql::InsertStatement& statement, const InsertTarget& target,
                    const LogicalQuery* query, plan::Insert& insert);

  // plan_modify.cc
  Status PlanModify(const LogicalQuery& query, plan::Modify modify);

  // statement_planner.cc. Completes `*root`, the plan of `query` in `result_`, which must write
  // `required` and what the assignments of `targets` read.
  Status Finish(const LogicalQuery& query, plan::NodePointer* root, SlotSet required,
                std::span<plan::WriteTarget> targets);

  // A locking read also locks what its subqueries read, unless it names its tables or skips rows.
  static std::optional<plan::RowLock> GetDefaultLock(const sql::Query& query, bool locks_all_reads);
  Status PlanSelect(const sql::Query& query, bool is_for_variables, bool counts_found_rows);
  // Makes `body` count the rows of `query` without its LIMIT first, in the same snapshot.
  Status AddFoundRowCount(sql::Query query, plan::Query& body);

  const PlanContext& context_;
  LogicalStatement logical_{.max_work = context_.max_work};
  StatementPlan result_;
  binder::Binder binder_;
  binder::WriteBinder writes_{binder_};
  DistributedPlanner planner_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_STATEMENT_PLANNER_H_

#ifndef TWINLEAF_PLANNER_DISTRIBUTION_TABLE_PLANNER_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_TABLE_PLANNER_H_

#include "optimizer/access_path/access_path.h"
#include "optimizer/join_order/cost_model.h"
#include "planner/distribution/stream.h"

namespace twinleaf::planner {

class ExpressionPlanner;

// Returns the columns of the table `source` that are in `slots`.
std::vector<plan::ColumnSlot> ListColumns(const Source& source, const SlotSet& slots);

// Turns the access path of a stored table into a routed scan, and fetches the rows that a global
// index finds.
class TablePlanner {
 public:
  TablePlanner(LogicalStatement& statement, optimizer::CostModel* costs,
               ExpressionPlanner* expressions)
      : statement_(statement), costs_(costs), expressions_(*expressions) {}

  // Conjuncts that must wait are left in the stream's `residual`.
  StatusOr<Stream> PlanTable(const Source& source, ExpressionList conjuncts,
                             const optimizer::OrderRequest& order);

  // Returns conditions that select the row of the table `source` that is in the slots, also after
  // those are overwritten. They read the slots that this adds to `*copies`.
  StatusOr<ExpressionList> PinRow(const Source& source, bool is_nullable, plan::Project* copies);
  StatusOr<ExpressionList> PinSlots(const SlotSet& slots, bool is_nullable, plan::Project* copies);

  // Makes the plan a plan::Statement::repeated_time_plan.
  void ExpectRepeatedTimes() { has_repeated_times_ = true; }
  // See plan::Statement.
  const ExpressionList& assumed_local_times() const { return assumed_local_times_; }

  // Whether statistics could change the index of a scan without locks.
  bool has_index_choice() const { return has_index_choice_; }

 private:
  // Refines the estimates of `stream`, which reads `path` for `order`, with the statistics.
  void EstimateScan(const optimizer::AccessPath& path, const optimizer::OrderRequest& order,
                    bool is_locking, Stream& stream) const;
  // Returns a lookup of the partitions in which `scan`, of a local index, finds rows that pass
  // `filters`, or null.
  std::shared_ptr<const plan::PartitionLookup> PlanPartitionLookup(const Source& source,
                                                                   const plan::Scan& scan,
                                                                   const ExpressionList& filters);

  // Joins `rows`, which have the keys of rows of the table `source`, with those rows.
  // Unless `unique_key` is empty, `rows` are unlocked entries of the index with those columns.
  Status FetchRows(const Source& source, const ExpressionList& conjuncts, const SlotSet& unique_key,
                   Stream& rows);

  LogicalStatement& statement_;
  optimizer::CostModel* costs_;  // Null without statistics.
  ExpressionPlanner& expressions_;
  bool has_repeated_times_ = false;
  bool has_index_choice_ = false;
  ExpressionList assumed_local_times_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_TABLE_PLANNER_H_

#ifndef TWINLEAF_OPTIMIZER_STATISTICS_ESTIMATOR_H_
#define TWINLEAF_OPTIMIZER_STATISTICS_ESTIMATOR_H_

#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "logical/statement.h"
#include "optimizer/logical_names.h"
#include "optimizer/statistics/estimate_inputs.h"

namespace twinleaf::optimizer {

// Costs are in units of one row read. Each partition that a call searches costs as much.
inline constexpr double kCallCost = 100;

// Estimates the row counts of one statement from statistics, and records what they depend on. Slots
// other than those in question count as known values. Where a function of the optimizer gets a null
// Estimator, it guesses from the schema and the form of the conditions.
class Estimator {
 public:
  // `statistics` must outlive this object.
  explicit Estimator(const plan::StatementStatistics& statistics)
      : statistics_(statistics), evaluator_(statistics) {}

  // Makes the columns of the tables of `query` known, but not those of its subqueries.
  void AddTables(const LogicalQuery& query);

  // Returns those of `slots` that the known queries read.
  SlotSet FindReadSlots(const SlotSet& slots) const { return Intersect(slots, read_slots_); }

  const EstimateInputs& inputs() const { return inputs_; }
  double partition_count() const { return statistics_.partition_count; }

  // At least 1.
  double EstimateTableRows(TableId table_id) const;
  // Returns the fraction of the rows with `own_slots` that pass `conjuncts`.
  double EstimateSelectivity(const ExpressionList& conjuncts, const SlotSet& own_slots);
  // Returns the fraction of the rows in `range` of an index whose key columns are `key`.
  double EstimateRangeSelectivity(const plan::IndexRange& range, const plan::Slots& key) const;
  // Returns the number of groups of `row_count` rows.
  double EstimateGroupCount(const ExpressionList& keys, double row_count) const;
  // Returns offset + count, and at least 1.
  double EstimateLimit(const plan::RowLimit& limit);

 private:
  using Terms = std::vector<std::vector<plan::IndexRange>>;

  std::optional<ColumnConstraint> FindColumn(Slot slot) const;
  // See InputEvaluator::EstimateRows(). The result is a fraction of the table.
  std::optional<double> LookUpSelectivity(Slot slot, Terms terms) const;
  // The same for `terms` from `conjuncts`. It adds them to the inputs.
  std::optional<double> RecordSelectivity(Slot slot, const ExpressionList& conjuncts, Terms terms);
  double EstimateCondition(const Expression& condition, const SlotSet& own_slots);
  // Returns nothing unless `condition` equates a column with a value that is unknown yet.
  std::optional<double> EstimateJoinCondition(const Expression& condition,
                                              const SlotSet& own_slots);
  double EvaluateNumber(const Expression& value);

  const plan::StatementStatistics& statistics_;
  InputEvaluator evaluator_;
  EstimateInputs inputs_;
  std::map<Slot, catalog::TablePointer> tables_;  // By Source::first_slot.
  SlotSet read_slots_;
  std::map<std::pair<Slot, ExpressionList>, std::optional<double>> selectivities_;
};

// Returns whether `value` is small, deterministic, and reads only parameters and `allowed_slots`.
bool IsSimpleExpression(const Expression& value, const SlotSet& allowed_slots = {});

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_STATISTICS_ESTIMATOR_H_

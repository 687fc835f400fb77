#ifndef TWINLEAF_PLANNER_ESTIMATOR_H_
#define TWINLEAF_PLANNER_ESTIMATOR_H_

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "planner/estimate_inputs.h"
#include "planner/slots.h"

namespace twinleaf::planner {

// The assumed size of a sharded table without statistics.
inline constexpr double kTableRowCount = 1e6;

// Estimates the row counts of one statement. Without statistics they are guesses from the form of
// the conditions. Slots other than those in question count as known values.
class Estimator {
 public:
  // Column `i` of `table` is in slot `first_slot + i`.
  void AddTable(const catalog::TablePointer& table, Slot first_slot);

  // From now on, uses the statistics and parameters of `context` where it can, and records what the
  // estimates depend on in the result.
  std::shared_ptr<const EstimateInputs> UseStatistics(const PlanContext& context);
  bool has_statistics() const { return evaluator_ != nullptr; }

  // Whether estimates have decided between plans.
  bool has_choice() const { return has_choice_ || table_indexes_.size() > 1; }
  void NoteChoice() { has_choice_ = true; }

  double partition_count() const { return partition_count_; }
  // Of asking every partition. See plan::kCallCost.
  double GetFanOutCost() const;

  double EstimateTableRows(const catalog::Table& table) const;
  // Returns the fraction of the rows with `own_slots` that pass `conjuncts`.
  double EstimateSelectivity(const ExpressionList& conjuncts, const SlotSet& own_slots);
  // Returns the fraction of the rows in `range` of an index whose key columns are `key`.
  double EstimateRangeSelectivity(const plan::IndexRange& range, const plan::Slots& key);
  // Returns the number of distinct values of a column, if few values cover nearly all rows.
  std::optional<double> CountFewValues(Slot slot) const;
  // Returns offset + count.
  double EstimateLimit(const plan::RowLimit& limit);

 private:
  using Terms = std::vector<std::vector<plan::IndexRange>>;

  std::optional<EstimateInputs::ColumnInput> FindColumn(Slot slot) const;
  // See InputEvaluator::EstimateRows(). The result is a fraction of the table.
  std::optional<double> LookUpSelectivity(Slot slot, Terms terms, bool should_record);
  double EstimateCondition(const Expression& condition, const SlotSet& own_slots);
  // Returns nothing unless `condition` equates a column with a value that is unknown yet.
  std::optional<double> EstimateJoinCondition(const Expression& condition,
                                              const SlotSet& own_slots);
  double EvaluateNumber(const Expression& value);

  std::shared_ptr<EstimateInputs> inputs_ = std::make_shared<EstimateInputs>();
  std::unique_ptr<InputEvaluator> evaluator_;
  std::map<Slot, size_t> table_indexes_;  // Into `inputs_->tables`, by first slot.
  std::map<std::pair<Slot, ExpressionList>, std::optional<double>> selectivities_;
  double partition_count_ = 100;
  bool has_choice_ = false;
};

// Returns whether `value` is quick to evaluate, and reads only parameters and `allowed_slots`.
bool IsSimpleExpression(const Expression& value, const SlotSet& allowed_slots = {});

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_ESTIMATOR_H_

#include <algorithm>
#include <memory>
#include <utility>

#include "execution/operator_builder.h"

namespace twinleaf::execution {
namespace {

class VirtualScanOperator : public Operator {
 public:
  explicit VirtualScanOperator(plan::VirtualScan node) : node_(std::move(node)) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    VirtualTableReader& reader = *frame.statement()->virtual_tables;
    plan::Slots deferred_slots;
    for (const auto& [position, slot] : node_.columns) {
      if (reader.IsDeferredColumn(*node_.table, position)) deferred_slots.push_back(slot);
    }
    const plan::Expression first_filter =
        deferred_slots.empty() ? node_.filter : MakeEarlyFilter(deferred_slots);
    const auto test_row = [&](RowView row, const plan::Expression& filter) {
      for (const plan::ColumnSlot& column : node_.columns) frame[column.slot] = row[column.column];
      return frame.TestCondition(filter);
    };
    return reader.Scan(*node_.table, [&](RowView row) -> Status {
      TL_RETURN_IF_ERROR(frame.CountRow());
      TL_ASSIGN_OR_RETURN(bool is_selected, test_row(row, first_filter));
      if (is_selected && !deferred_slots.empty()) {
        Row complete_row(row.begin(), row.end());
        TL_RETURN_IF_ERROR(reader.CompleteRow(*node_.table, complete_row));
        TL_ASSIGN_OR_RETURN(is_selected, test_row(complete_row, node_.filter));
      }
      return is_selected ? consume() : OkStatus();
    });
  }

 private:
  // Returns the conjuncts of the filter that can be evaluated twice and without `deferred_slots`.
  plan::Expression MakeEarlyFilter(const plan::Slots& deferred_slots) const {
    expression::ExpressionList conjuncts = expression::SplitConjunction(node_.filter);
    std::erase_if(conjuncts, [&](const plan::Expression& conjunct) {
      bool must_wait = conjunct->HasAny(expression::kVolatile | expression::kUsesSubqueries);
      VisitNodes(*conjunct, [&](const expression::Expression& part) {
        must_wait |= part.kind() == expression::ExpressionKind::kColumn &&
                     std::ranges::count(deferred_slots, part.index()) != 0;
      });
      return must_wait;
    });
    return expression::MakeConjunction(std::move(conjuncts));
  }

  plan::VirtualScan node_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::VirtualScan& node, OperatorBuilder& /*builder*/) {
  return std::make_unique<VirtualScanOperator>(node);
}

}  // namespace twinleaf::execution

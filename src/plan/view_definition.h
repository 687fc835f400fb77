#ifndef TWINLEAF_PLAN_VIEW_DEFINITION_H_
#define TWINLEAF_PLAN_VIEW_DEFINITION_H_

#include <cstddef>
#include <cstdint>
#include <vector>

#include "catalog/table.h"
#include "expression/aggregates/aggregate.h"
#include "expression/expression.h"

namespace twinleaf::plan {

// The bound form of a materialized view. Slot `i` of its expressions is value `i` of an input row;
// see catalog::MaterializedView::input_column_ids. The order of `keys` and `measures` is a part of
// the stored format.
struct ViewDefinition {
  static constexpr size_t kMaxKeyCount = 16;
  static constexpr size_t kMaxMeasureCount = 32;

  const catalog::MaterializedView& view() const { return table->materialized_views[position]; }

  // Returns a table with a column for each key, whose primary index orders the stored groups.
  catalog::Table MakeKeyTable() const {
    catalog::Table key_table;
    catalog::Index& index = key_table.indexes.emplace_back();
    for (uint32_t i = 0; i < keys.size(); ++i) {
      key_table.columns.push_back(
          {i, FormatExpression(*keys[i]), keys[i]->type().WithNullable(true)});
      index.columns.push_back({i});
    }
    return key_table;
  }

  catalog::TablePointer table;
  uint32_t position = 0;             // In the table's materialized views.
  expression::ExpressionPtr filter;  // Optional.
  expression::ExpressionList keys;
  // What a group stores beside its row count: COUNT, an exact SUM, or MIN of one argument. Each
  // includes the count of its argument, and MIN includes MAX.
  std::vector<expression::AggregatePtr> measures;
  // Whether the expressions can have other results in a session with other settings.
  bool depends_on_time_zone = false;
  bool depends_on_zero_date_modes = false;
};

}  // namespace twinleaf::plan

#endif  // TWINLEAF_PLAN_VIEW_DEFINITION_H_

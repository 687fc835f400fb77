#include "planner/writes/cascade_targets.h"

#include <set>
#include <variant>
#include <vector>

#include "binder/transitional_value.h"
#include "logical/slots.h"
#include "planner/planner.h"
#include "sql/parser.h"

namespace twinleaf::planner {
namespace {

StatusOr<plan::WriteTarget> BindChangeRules(const catalog::TablePointer& table) {
  const auto bind = [&](const std::string& text) -> StatusOr<plan::Expression> {
    TL_ASSIGN_OR_RETURN(const sql::ExpressionPointer node, sql::ParseExpression(text));
    return BindTableExpression(*node, *table);
  };
  plan::WriteTarget target{.table = table};
  logical::SlotSet changed_slots;
  for (const catalog::ForeignKey& key : table->foreign_keys)
    changed_slots.insert(key.columns.begin(), key.columns.end());
  for (uint32_t position = 0; position < table->columns.size(); ++position) {
    target.row.push_back(position);
    if (const catalog::Column& column = table->columns[position]; column.IsGenerated()) {
      TL_ASSIGN_OR_RETURN(plan::Expression value, bind(*column.default_expression));
      if (!logical::ReadsAny(value, changed_slots)) continue;
      changed_slots.insert(position);
      target.automatic_assignments.push_back({position, std::move(value)});
    }
    if (!table->columns[position].generation_expression) continue;
    TL_ASSIGN_OR_RETURN(plan::Expression value,
                        binder::BindTransitionalValue(table->columns[position], bind));
    target.generated_columns.push_back({position, std::move(value)});
  }
  for (const catalog::CheckConstraint& check : table->checks) {
    if (check.state != catalog::SchemaState::kWriteOnly) continue;
    TL_ASSIGN_OR_RETURN(plan::Expression condition, bind(check.expression));
    target.checks.push_back({check.name, std::move(condition)});
  }
  return target;
}

Status BindDescendants(const catalog::Catalog& catalog, plan::WriteTarget& target) {
  std::set<TableId> visited_ids;
  for (std::vector pending = {target.table.get()}; !pending.empty();) {
    const catalog::Table& parent = *pending.back();
    pending.pop_back();
    for (const auto& [child, key] : catalog.GetReferencingKeys(parent)) {
      if (!visited_ids.insert(child->id).second) continue;
      pending.push_back(child.get());
      TL_ASSIGN_OR_RETURN(plan::WriteTarget rules, BindChangeRules(child));
      if (rules.automatic_assignments.empty() && rules.generated_columns.empty() &&
          rules.checks.empty())
        continue;
      target.cascade_targets.push_back(std::move(rules));
    }
  }
  return OkStatus();
}

}  // namespace

Status BindCascadeTargets(const catalog::Catalog& catalog, plan::Statement& statement) {
  auto* insert = std::get_if<plan::Insert>(&statement.body);
  if (insert != nullptr && insert->on_duplicate != plan::Insert::OnDuplicate::kFail) {
    return BindDescendants(catalog, insert->target);
  }
  if (auto* modify = std::get_if<plan::Modify>(&statement.body)) {
    for (plan::WriteTarget& target : modify->targets) {
      TL_RETURN_IF_ERROR(BindDescendants(catalog, target));
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::planner

#include "ddl/migrations/generated_values.h"

#include <algorithm>
#include <set>
#include <utility>

#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/dependency_graph.h"
#include "ddl/definitions/generated_columns.h"
#include "expression/settings_dependence.h"

namespace twinleaf::ddl {
namespace {

bool DependsOnSession(const catalog::Column& column, const catalog::Table& table) {
  const StatusOr<expression::ExpressionPtr> value =
      BindStoredExpression(*column.default_expression, table);
  if (!value.ok() || MayUseTimeZone(**value) || MayParseDate(**value) || MayUseCurrentDate(**value))
    return true;
  // The assignment to the column is a conversion too.
  const DataType& type = (*value)->type();
  return (type.id == TypeId::kTimestamp) != (column.type.id == TypeId::kTimestamp) ||
         (column.type.IsTemporal() && !type.IsTemporal()) ||
         (type.id == TypeId::kTime && (column.type.HasDate() || column.type.id == TypeId::kYear));
}

// Returns whether the column at `position` references a generated one, directly or through others.
bool ReferencesGeneratedColumn(const catalog::Table& table, uint32_t position,
                               const catalog::Catalog& catalog) {
  std::set<const catalog::Column*> visited_columns;
  std::vector<std::pair<const catalog::Table*, uint32_t>> children = {{&table, position}};
  while (!children.empty()) {
    const auto [child, child_position] = children.back();
    children.pop_back();
    for (const catalog::ForeignKey& key : child->foreign_keys) {
      const catalog::TablePointer parent = catalog.FindParent(*child, key);
      for (size_t i = 0; parent != nullptr && i < key.columns.size(); ++i) {
        if (key.columns[i] != child_position) continue;
        const uint32_t parent_position = parent->FindColumn(key.parent_columns[i]).value();
        const catalog::Column& column = parent->columns[parent_position];
        if (column.IsGenerated()) return true;
        if (visited_columns.insert(&column).second)
          children.emplace_back(parent.get(), parent_position);
      }
    }
  }
  return false;
}

bool IsOmittedKey(const catalog::Table& table, uint32_t position, const DependencyGraph& graph,
                  const catalog::Catalog& catalog, ReplacedKeys keys) {
  const auto is_unique = [&](size_t index) { return table.indexes[index].is_unique; };
  if (keys == ReplacedKeys::kNone &&
      (graph.HasDependent(position, TableElement::Kind::kCheck) ||
       std::ranges::any_of(graph.ListDependents(position, TableElement::Kind::kIndex),
                           is_unique))) {
    return true;
  }
  if (keys < ReplacedKeys::kPrimaryAndShard) return IdentifiesRows(table, position, graph);
  if (keys == ReplacedKeys::kPrimaryAndShard) return IsInForeignKey(position, graph);
  // A referenced column keeps its wrong values, so a child's correct value could match another row.
  return graph.HasDependent(position, TableElement::Kind::kReferencingKey) ||
         ReferencesGeneratedColumn(table, position, catalog);
}

}  // namespace

std::vector<uint32_t> ListLegacyGeneratedColumns(const catalog::Table& table,
                                                 const catalog::Catalog& catalog,
                                                 ReplacedKeys keys) {
  std::vector<uint32_t> positions;
  if (table.has_current_generated_values || !HasGeneratedColumn(table)) return positions;
  const DependencyGraph graph(table, catalog.GetReferencingKeys(table));
  std::set<uint32_t> kept_inputs;
  // A generated column precedes those that read it.
  for (uint32_t position = table.columns.size(); position-- > 0;) {
    const catalog::Column& column = table.columns[position];
    if (!column.IsGenerated()) continue;
    if (kept_inputs.contains(position) || IsOmittedKey(table, position, graph, catalog, keys) ||
        DependsOnSession(column, table)) {
      for (const uint32_t input : graph.GetColumns({TableElement::Kind::kColumn, position}))
        kept_inputs.insert(input);
    } else {
      positions.push_back(position);
    }
  }
  return positions;
}

}  // namespace twinleaf::ddl

#include "ddl/migrations/generated_values.h"

#include <set>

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

bool IsOmittedKey(const catalog::Table& table, uint32_t position, const DependencyGraph& graph,
                  ReplacedKeys keys) {
  if (keys == ReplacedKeys::kNone) return IdentifiesRows(table, position, graph);
  if (keys == ReplacedKeys::kPrimaryAndShard) return IsInForeignKey(position, graph);
  return graph.HasDependent(position, TableElement::Kind::kReferencingKey);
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
    if (kept_inputs.contains(position) || IsOmittedKey(table, position, graph, keys) ||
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

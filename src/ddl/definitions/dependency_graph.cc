#include "ddl/definitions/dependency_graph.h"

#include <algorithm>
#include <optional>
#include <string>

#include "ddl/definitions/table_editor.h"

namespace twinleaf::ddl {

DependencyGraph::DependencyGraph(const catalog::Table& table,
                                 std::span<const catalog::ForeignKeyReference> referencing_keys)
    : dependents_(table.columns.size()) {
  using enum TableElement::Kind;
  for (size_t i = 0; i < table.columns.size(); ++i) {
    const catalog::Column& column = table.columns[i];
    if (column.HasExpressionDefault())
      AddExpression({kColumn, i}, *column.default_expression, table);
  }
  for (size_t i = 0; i < table.indexes.size(); ++i) {
    for (const auto& part : table.indexes[i].columns) AddEdge({kIndex, i}, part.position);
  }
  for (const uint32_t position : table.shard_key) AddEdge({kShardKey}, position);
  for (size_t i = 0; i < table.checks.size(); ++i) {
    AddExpression({kCheck, i}, table.checks[i].expression, table);
  }
  for (size_t i = 0; i < table.foreign_keys.size(); ++i) {
    for (const uint32_t position : table.foreign_keys[i].columns)
      AddEdge({kForeignKey, i}, position);
  }
  for (size_t i = 0; i < referencing_keys.size(); ++i) {
    for (const std::string& name : referencing_keys[i].foreign_key->parent_columns) {
      if (const auto position = table.FindColumn(name)) AddEdge({kReferencingKey, i}, *position);
    }
  }
}

std::span<const uint32_t> DependencyGraph::GetColumns(TableElement element) const {
  const auto found = columns_.find(element);
  if (found == columns_.end()) return {};
  return found->second;
}

std::vector<size_t> DependencyGraph::ListDependents(uint32_t position,
                                                    TableElement::Kind kind) const {
  std::vector<size_t> indexes;
  for (const TableElement& element : dependents_[position]) {
    if (element.kind == kind) indexes.push_back(element.index);
  }
  return indexes;
}

bool DependencyGraph::HasDependent(uint32_t position, TableElement::Kind kind) const {
  return std::ranges::count(dependents_[position], kind, &TableElement::kind) != 0;
}

void DependencyGraph::AddEdge(TableElement element, uint32_t position) {
  std::vector<TableElement>& dependents = dependents_[position];
  if (!dependents.empty() && dependents.back() == element) return;
  dependents.push_back(element);
  columns_[element].push_back(position);
}

void DependencyGraph::AddExpression(TableElement element, std::string_view text,
                                    const catalog::Table& table) {
  const auto add_column = [&](const std::string& name) {
    if (const std::optional<uint32_t> position = table.FindColumn(name))
      AddEdge(element, *position);
    return name;
  };
  if (RenameColumns(text, add_column).ok()) return;
  for (uint32_t position = 0; position < table.columns.size(); ++position)
    AddEdge(element, position);
}

}  // namespace twinleaf::ddl

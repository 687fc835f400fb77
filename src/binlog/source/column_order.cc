#include "binlog/source/column_order.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <string_view>
#include <variant>
#include <vector>

namespace twinleaf::binlog {
namespace {

// Events have the numbers of members, so one list must start with the other.
bool HasEqualMemberNumbers(const sql::TypeName& source_type, const DataType& type) {
  if (!type.HasMembers()) return true;
  const auto remove_padding = [](std::string_view member) {
    return member.substr(0, member.find_last_not_of(' ') + 1);
  };
  const auto [source_end, end] =
      std::ranges::mismatch(source_type.members, *type.members, {}, remove_padding, remove_padding);
  return source_end == source_type.members.end() || end == type.members->end();
}

// A table that already has the order of `actions` keeps it when they are applied again.
std::optional<OrderDifference> CompareActions(const std::vector<sql::AlterAction>& actions,
                                              const catalog::Table& table) {
  const auto describe = [&](uint32_t position, std::string_view property) {
    return OrderDifference{
        table.id, fmt::format("Column '{}' of table '{}.{}' has another {} at the source",
                              table.columns[position].name, table.database, table.name, property)};
  };
  std::vector<uint32_t> positions(table.columns.size());
  std::iota(positions.begin(), positions.end(), 0);
  for (const sql::AlterAction& action : actions) {
    const std::optional<uint32_t> position = table.FindColumn(action.column.name);
    if (!position) continue;
    if (!HasEqualMemberNumbers(action.column.type, table.columns[*position].type))
      return describe(*position, "type");
    const std::optional<uint32_t> predecessor = table.FindColumn(action.after);
    if (!action.is_first && (!predecessor || predecessor == position)) continue;
    std::erase(positions, *position);
    positions.insert(
        predecessor ? std::ranges::find(positions, *predecessor) + 1 : positions.begin(),
        *position);
  }
  std::erase_if(positions, [&](uint32_t position) { return table.columns[position].is_hidden; });
  const auto moved = std::ranges::is_sorted_until(positions);
  if (moved == positions.end()) return std::nullopt;
  return describe(*moved, "position");
}

}  // namespace

std::optional<OrderDifference> CompareColumnOrder(const SourceStatement& statement,
                                                  const sql::DdlStatement& change,
                                                  const catalog::Catalog& catalog) {
  catalog::TablePointer table;
  std::vector<sql::AlterAction> actions;
  if (const auto* alteration = std::get_if<sql::AlterTable>(&change.command)) {
    table = statement.FindTable(alteration->table, catalog);
    actions = alteration->actions;
  } else if (const auto* creation = std::get_if<sql::CreateTable>(&change.command);
             creation != nullptr && !creation->if_not_exists) {
    // MySQL also logs a CREATE TABLE IF NOT EXISTS that has had no effect.
    table = statement.FindTable(creation->table, catalog);
    for (const sql::ColumnDefinition& column : creation->elements.columns) {
      actions.push_back({.column = column,
                         .is_first = actions.empty(),
                         .after = actions.empty() ? "" : actions.back().column.name});
    }
  }
  return table == nullptr ? std::nullopt : CompareActions(actions, *table);
}

}  // namespace twinleaf::binlog

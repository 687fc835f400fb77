#include "planner/migrations/legacy_collation_warning.h"

#include <map>
#include <set>
#include <string>

#include "base/errors.h"
#include "logical/traversal.h"
#include "types/migrations/legacy_collations.h"

namespace twinleaf::planner {
namespace {

bool IsLegacy(const DataType& type) {
  return type.IsString() && GetCurrentVersion(type.collation) != type.collation;
}

bool HasLegacySlot(const SlotTable& slots) {
  for (Slot slot = 0; slot < slots.size(); ++slot) {
    if (IsLegacy(slots.GetType(slot))) return true;
  }
  return false;
}

}  // namespace

WarningList MakeLegacyCollationWarnings(const LogicalQuery& root, const LogicalStatement& statement,
                                        std::span<const plan::WriteTarget> targets) {
  if (!HasLegacySlot(statement.slots)) return {};
  std::map<Slot, std::string> legacy_names;
  const auto add_table = [&](const catalog::Table& table, Slot slot) {
    for (const catalog::Column& column : table.columns) {
      if (IsLegacy(column.type) && !column.is_hidden)
        legacy_names[slot] = fmt::format("{}.{}.{}", table.database, table.name, column.name);
      ++slot;
    }
  };
  const auto visit_source = [&](const Source& source) {
    if (source.kind == Source::Kind::kTable) add_table(*source.table, source.first_slot);
    return true;
  };
  SlotSet used_slots;
  const auto visit_node = [&](const expression::Expression& node) {
    if (node.kind() == ExpressionKind::kColumn) used_slots.insert(node.index());
  };

  LogicalQuery query = root;
  if (!query.is_distinct)
    std::erase_if(query.outputs, [](const Output& output) { return IsColumn(output.value); });
  VisitQueryNodes(query, visit_node, visit_source);
  for (const LogicalSubquery& subquery : statement.subqueries)
    VisitQueryNodes(*subquery.query, visit_node, visit_source);
  for (const plan::WriteTarget& target : targets) {
    add_table(*target.table, target.row[0]);
    for (const auto& assignment : target.assignments) VisitNodes(*assignment.value, visit_node);
    for (const auto& check : target.checks) VisitNodes(*check.condition, visit_node);
  }

  WarningList warnings;
  std::set<std::string_view> reported_names;
  for (const auto& [slot, name] : legacy_names) {
    if (!used_slots.contains(slot) || !reported_names.insert(name).second) continue;
    warnings.Add(MakeError(errors::kUnsupported,
                           "Column '{}' has the collation weights of release 0.2.0, so non-ASCII "
                           "text can compare differently than in MySQL; convert its table with "
                           "ALTER TABLE ... CONVERT TO CHARACTER SET",
                           name));
  }
  return warnings;
}

}  // namespace twinleaf::planner

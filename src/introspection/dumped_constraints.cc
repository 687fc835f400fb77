#include "introspection/dumped_constraints.h"

#include <algorithm>

namespace twinleaf::introspection {
namespace {

template <typename Constraints>
bool HaveCommonName(const Constraints& left, const Constraints& right) {
  return std::ranges::find_first_of(left, right, [](const auto& first, const auto& second) {
           return catalog::AreNamesEqual(first.name, second.name);
         }) != left.end();
}

}  // namespace

HiddenConstraints FindConstraintsToHide(const catalog::Table& table,
                                        const catalog::Catalog& catalog) {
  HiddenConstraints hidden;
  if (table.is_temporary || (table.checks.empty() && table.foreign_keys.empty())) return hidden;
  for (const auto& [name, other] : catalog.FindDatabase(table.database)->tables) {
    if (other->id >= table.id) continue;
    hidden.has_check_names |= HaveCommonName(table.checks, other->checks);
    hidden.has_foreign_key_names |= HaveCommonName(table.foreign_keys, other->foreign_keys);
  }
  for (const catalog::ForeignKey& key : table.foreign_keys) {
    const catalog::TablePointer parent = catalog.FindTable(key.parent_database, key.parent_table);
    const auto is_virtual = [&](const std::string& name) {
      const std::optional<uint32_t> position = parent->FindColumn(name);
      return position && parent->columns[*position].IsVirtual();
    };
    if (parent != nullptr && std::ranges::any_of(key.parent_columns, is_virtual))
      hidden.foreign_keys.insert(key.name);
  }
  return hidden;
}

}  // namespace twinleaf::introspection

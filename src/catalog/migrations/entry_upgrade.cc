#include "catalog/migrations/entry_upgrade.h"

#include <re2/re2.h>

#include <string>

#include "base/bytes.h"
#include "catalog/table.h"

namespace twinleaf::catalog {
namespace {

constexpr uint32_t kLastUpgradedVersion = 3;

// The values of stored::Table::load_state, with which a running job of version 1 or 2 made
// statements wait.
constexpr uint32_t kReadOnlyState = 1;
constexpr uint32_t kClosedState = 2;

// An expression had no parentheses of its own, and versions 1 and 2 kept the qualifiers of its
// columns, which become invalid when the table is renamed.
void UpgradeDefault(stored::Column& column) {
  static const RE2 literal_pattern("^('|-?[0-9])", RE2::Latin1);
  // Matches a string, a qualifier or an identifier, and captures all but the qualifier.
  static const RE2 token_pattern(R"((?s)('(?:[^'\\]|\\.)*')|(?:`[^`]*`)+\.|((?:`[^`]*`)+))",
                                 RE2::Latin1);
  std::string& text = *column.mutable_default_expression();
  ByteReader type_reader(column.type());
  const TypeId type = ReadDataType(type_reader).id;
  const bool is_current_timestamp =
      (type == TypeId::kDateTime || type == TypeId::kTimestamp) && text.starts_with("now(");
  if (is_current_timestamp || RE2::PartialMatch(text, literal_pattern)) return;
  RE2::GlobalReplace(&text, token_pattern, R"(\1\2)");
  text = "(" + text + ")";
}

// The job's later definitions lack the state, and so its replacement.
void ReplaceLoadState(stored::Table& table) {
  if (table.load_state() == kReadOnlyState) {
    stored::CheckConstraint& check = *table.add_checks();
    check.set_name(std::string(kTransitionCheckName));
    check.set_expression("false");
    check.set_is_enforced(true);
    check.set_state(static_cast<uint32_t>(SchemaState::kWriteOnly));
  } else if (table.load_state() == kClosedState) {
    // Statements wait for a load that has neither runs nor an outcome. No load has a table's id.
    table.set_lock_storage_id(table.id());
    table.set_is_lock_of_load(true);
  }
}

}  // namespace

void UpgradeEntry(stored::Table& table) {
  if (table.format_version() > kLastUpgradedVersion) return;
  for (stored::Column& column : *table.mutable_columns()) {
    if (column.has_default_expression()) UpgradeDefault(column);
  }
  ReplaceLoadState(table);
}

void UpgradeEntry(stored::View& view) {
  // Version 3 stored a view of version 1 or 2, which has no creator, with the default collation.
  if (view.format_version() > kLastUpgradedVersion || !view.creator_name().empty()) return;
  view.clear_collation();
  view.set_has_unqualified_names(true);
}

}  // namespace twinleaf::catalog

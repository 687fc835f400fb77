#include "aggregator/statements/error_redaction.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"

namespace twinleaf::aggregator {
namespace {

bool IsKeyViolation(uint16_t code) {
  return code == errors::kDuplicateEntry.number || code == errors::kRowIsReferenced.number ||
         code == errors::kNoReferencedRow.number;
}

// Returns the other tables that reference those which `uses` update or delete, at any depth.
std::vector<catalog::TablePointer> ListChildTables(std::span<const planner::TableUse> uses,
                                                   const catalog::Catalog& catalog) {
  using enum planner::TableOperation;
  std::vector<catalog::TablePointer> tables;
  std::set<TableId> ids;
  for (const planner::TableUse& use : uses) {
    if (use.operation != kUpdate && use.operation != kDelete) continue;
    const catalog::TablePointer table = catalog.FindTable(use.database, use.name);
    if (table != nullptr && ids.insert(table->id).second) tables.push_back(table);
  }
  const auto written_count = std::ssize(tables);
  for (size_t i = 0; i < tables.size(); ++i) {
    for (const auto& [child, key] : catalog.GetReferencingKeys(*tables[i])) {
      if (ids.insert(child->id).second) tables.push_back(child);
    }
  }
  return {tables.begin() + written_count, tables.end()};
}

// Returns nothing if `account` may see all of `message`. Leaves of any release format it, so only
// its text tells the table.
std::optional<std::string> RedactMessage(std::string_view message,
                                         std::span<const catalog::TablePointer> children,
                                         const Account& account) {
  for (const catalog::TablePointer& child : children) {
    if (GetPrivileges(account, child->database, child->name) & privilege::kSelect) continue;
    if (message.find(fmt::format("' for key '{}.", child->name)) != std::string_view::npos) {
      return "The action of a foreign key would lead to a duplicate entry in a child table";
    }
    const size_t offset = message.find(fmt::format(" (`{}`.`{}`, ", child->database, child->name));
    if (offset != std::string_view::npos && !IsVisible(account, child->database, child->name)) {
      return std::string(message.substr(0, offset));
    }
  }
  return std::nullopt;
}

}  // namespace

Status RedactChildTables(const Status& status, std::span<const planner::TableUse> uses,
                         Session& session) {
  WarningList& warnings = session.evaluation().warnings;
  const bool is_violation = !status.ok() && IsKeyViolation(GetErrorCode(status).number);
  if (!is_violation && std::ranges::none_of(warnings.stored(), IsKeyViolation, &Warning::code)) {
    return status;
  }
  const auto children = ListChildTables(uses, *session.metadata().catalog);
  if (children.empty()) return status;
  const WarningList original = std::exchange(warnings, {});
  for (Warning warning : original.stored()) {
    if (IsKeyViolation(warning.code)) {
      warning.message =
          RedactMessage(warning.message, children, session.account()).value_or(warning.message);
    }
    warnings.Add(std::move(warning));
  }
  while (warnings.count() < original.count()) warnings.Add(Warning{});  // These are only counted.
  if (!is_violation) return status;
  const auto message = RedactMessage(GetMessage(status), children, session.account());
  return message ? MakeErrorFromText(GetErrorCode(status), *message) : status;
}

}  // namespace twinleaf::aggregator

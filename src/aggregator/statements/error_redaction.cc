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

// Such an error quotes a value, and does not name its table.
bool IsValueError(uint16_t code) {
  constexpr ErrorCode kValueErrors[] = {
      errors::kIncorrectValue,   errors::kIncorrectColumnValue,   errors::kIncorrectFunctionValue,
      errors::kResultOutOfRange, errors::kInvalidJsonColumnValue, errors::kInvalidJsonArgument,
      errors::kInvalidJsonCast,  errors::kInvalidCharacterString, errors::kImpossibleConversion,
      errors::kIllegalValue,     errors::kIncorrectLiteral,       errors::kUnknownLocale};
  return std::ranges::count(kValueErrors, code, &ErrorCode::number) != 0;
}

bool CanRevealChild(uint16_t code) {
  return code == errors::kDuplicateEntry.number || code == errors::kRowIsReferenced.number ||
         code == errors::kNoReferencedRow.number || IsValueError(code);
}

// Returns whether the action of a foreign key can evaluate an expression on a row of `child`.
bool EvaluatesExpressions(const catalog::Table& child) {
  return std::ranges::any_of(child.columns, &catalog::Column::IsGenerated) &&
         std::ranges::any_of(child.foreign_keys, [](const catalog::ForeignKey& key) {
           using enum catalog::ReferentialAction;
           return key.on_delete == kSetNull || key.on_update == kSetNull ||
                  key.on_update == kCascade;
         });
}

// Returns whether `message` ends with "for column 'NAME' at row N", and `child` lacks that column.
bool NamesOtherColumn(std::string_view message, const catalog::Table& child) {
  const std::string_view text = message.substr(0, message.find_last_not_of("0123456789") + 1);
  return text.ends_with("' at row ") &&
         std::ranges::none_of(child.columns, [&](const catalog::Column& column) {
           return text.ends_with(fmt::format(" for column '{}' at row ", column.name));
         });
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
std::optional<std::string> RedactMessage(uint16_t code, std::string_view message,
                                         std::span<const catalog::TablePointer> children,
                                         const Account& account) {
  for (const catalog::TablePointer& child : children) {
    if (GetPrivileges(account, child->database, child->name) & privilege::kSelect) continue;
    if (IsValueError(code)) {
      if (!EvaluatesExpressions(*child) || NamesOtherColumn(message, *child)) continue;
      return "An expression of the statement, or of a child table, got an incorrect value";
    }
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
  const bool can_reveal = !status.ok() && CanRevealChild(GetErrorCode(status).number);
  if (!can_reveal && std::ranges::none_of(warnings.stored(), CanRevealChild, &Warning::code)) {
    return status;
  }
  const auto children = ListChildTables(uses, *session.metadata().catalog);
  if (children.empty()) return status;
  const WarningList original = std::exchange(warnings, {});
  for (Warning warning : original.stored()) {
    if (CanRevealChild(warning.code)) {
      warning.message = RedactMessage(warning.code, warning.message, children, session.account())
                            .value_or(warning.message);
    }
    warnings.Add(std::move(warning));
  }
  while (warnings.count() < original.count()) warnings.Add(Warning{});  // These are only counted.
  if (!can_reveal) return status;
  const auto message =
      RedactMessage(GetErrorCode(status).number, GetMessage(status), children, session.account());
  return message ? MakeErrorFromText(GetErrorCode(status), *message) : status;
}

}  // namespace twinleaf::aggregator

#include "ddl/migrations/legacy_keys.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <vector>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/jobs/row_task.h"
#include "ddl/names.h"
#include "ddl/parallel.h"
#include "io/fiber.h"
#include "sql/formatter.h"
#include "types/conversion.h"

namespace twinleaf::ddl {
namespace {

// Returns a query that is true for a collision in `index`, or no text if it has no legacy column.
// The weights agree on printable ASCII, so only the other keys take memory.
std::string FormatCollisionQuery(const catalog::Table& table, const catalog::Index& index) {
  std::vector<std::string> parts;
  std::vector<std::string> conditions;
  for (const catalog::IndexColumn& part : index.columns) {
    const catalog::Column& column = table.columns[part.position];
    std::string& value = parts.emplace_back(sql::QuoteIdentifier(column.name));
    if (part.prefix_length != 0) value = fmt::format("LEFT({}, {})", value, part.prefix_length);
    if (!HasLegacyEquality(column.type)) continue;
    conditions.push_back(fmt::format("REGEXP_LIKE({}, '[^ -~]', 'c')", value));
    value = fmt::format("{} COLLATE {}", value, GetCollationInfo(column.type.collation).name);
  }
  if (conditions.empty()) return "";
  // IN would compare a key that contains NULL with each of the others.
  return fmt::format(
      "SELECT (SELECT COUNT(*) FROM {0} "
      "WHERE IF({3}, ({1}) IN (SELECT {1} FROM {0} WHERE ({2}) AND {3}), FALSE)) > "
      "(SELECT COUNT(DISTINCT {1}) FROM {0} WHERE {2})",
      sql::QuoteIdentifier(table.name), fmt::join(parts, ", "), fmt::join(conditions, " OR "),
      fmt::format("{} IS NOT NULL", fmt::join(parts, " IS NOT NULL AND ")));
}

}  // namespace

Status LegacyKeyChecker::CheckKeys(const Resources& resources, const catalog::Catalog& catalog) {
  const std::unique_ptr<access::DataSession> session = resources.data_client->CreateSession();
  expression::EvaluationContext evaluation;
  execution::StatementContext context{
      .client = resources.data_client, .session = session.get(), .evaluation = &evaluation};
  context.check_interrupt = [] {
    io::YieldFiber();
    return OkStatus();
  };
  for (const auto& [id, table] : catalog.tables()) {
    if (IsInternalName(table->database)) continue;  // RESTORE has not added its rows yet.
    for (const catalog::Index& index : table->indexes) {
      if (!index.is_unique || index.is_hidden || has_collision_.contains(index.id)) continue;
      const std::string query = FormatCollisionQuery(*table, index);
      if (query.empty()) continue;
      const StatusOr<Value> result = QueryValue(query, catalog, table->database, context);
      if (IsTransient(result.status()) ||
          access::GetRetryReason(result.status()) == access::RetryReason::kTableIsBusy)
        return result.status();
      has_collision_[index.id] = !result.ok() || ConvertToInteger(*result) != 0;
      if (!has_collision_[index.id]) continue;
      spdlog::warn(
          "Database {:?} keeps a legacy collation until key {:?} of table {:?} is converted: {:?}",
          table->database, index.name, table->name,
          result.ok() ? "two of its values are equal in MySQL" : GetMessage(result.status()));
    }
  }
  return OkStatus();
}

CollationScopes LegacyKeyChecker::ListCollidingScopes(const catalog::Catalog& catalog) const {
  CollationScopes scopes;
  for (const auto& [id, table] : catalog.tables()) {
    for (const catalog::Index& index : table->indexes) {
      const auto result = has_collision_.find(index.id);
      if (result == has_collision_.end() || !result->second) continue;
      for (const catalog::IndexColumn& part : index.columns) {
        scopes.emplace(table->database, table->columns[part.position].type.collation);
      }
    }
  }
  for (size_t previous_size = 0; std::exchange(previous_size, scopes.size()) != scopes.size();) {
    for (const auto& [id, table] : catalog.tables()) {
      for (const catalog::ForeignKey& key : table->foreign_keys) {
        for (const uint32_t position : key.columns) {
          const Collation collation = table->columns[position].type.collation;
          if (scopes.contains({key.parent_database, collation}))
            scopes.emplace(table->database, collation);
        }
      }
    }
  }
  return scopes;
}

}  // namespace twinleaf::ddl

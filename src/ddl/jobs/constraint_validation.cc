#include "ddl/jobs/constraint_validation.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <memory>

#include "ddl/jobs/row_task.h"
#include "ddl/parallel.h"
#include "execution/write/transitional_columns.h"
#include "io/fiber.h"
#include "sql/formatter.h"
#include "types/conversion.h"

namespace twinleaf::ddl {
namespace {

using sql::QuoteIdentifier;

struct Violation {
  std::string constraint;
  std::string condition;  // True for a violating row of the table with the alias `child`.
};

std::string FormatOrphanCondition(const catalog::Table& table, const catalog::ForeignKey& key) {
  std::string condition;
  std::vector<std::string> equalities;
  for (size_t i = 0; i < key.columns.size(); ++i) {
    const std::string column = QuoteIdentifier(table.columns[key.columns[i]].name);
    condition += fmt::format("{} IS NOT NULL AND ", column);
    equalities.push_back(
        fmt::format("parent.{} = child.{}", QuoteIdentifier(key.parent_columns[i]), column));
  }
  return fmt::format("{}NOT EXISTS (SELECT 1 FROM {}.{} AS parent WHERE {})", condition,
                     QuoteIdentifier(key.parent_database), QuoteIdentifier(key.parent_table),
                     fmt::join(equalities, " AND "));
}

std::vector<Violation> ListPossibleViolations(const catalog::Table& table) {
  std::vector<Violation> violations;
  for (const catalog::ForeignKey& key : table.foreign_keys) {
    if (key.state != catalog::SchemaState::kPublic) continue;
    violations.push_back(
        {fmt::format("foreign key '{}'", key.name), FormatOrphanCondition(table, key)});
  }
  for (const catalog::CheckConstraint& check : table.checks) {
    if (!check.is_enforced || check.state != catalog::SchemaState::kPublic) continue;
    violations.push_back(
        {fmt::format("check '{}'", check.name), fmt::format("NOT ({})", check.expression)});
  }
  return violations;
}

}  // namespace

StatusOr<std::vector<std::string>> ValidateConstraints(
    const Resources& resources, const catalog::Catalog& catalog, const catalog::Table& table,
    absl::FunctionRef<Status()> check_cancellation) {
  const std::unique_ptr<access::DataSession> session = resources.data_client->CreateSession();
  expression::EvaluationContext evaluation = execution::MakeChangeContext(
      table, resources.environment.clock->GetWallTime(), /*random_state=*/0);
  evaluation.strict = false;
  execution::StatementContext context{
      .client = resources.data_client, .session = session.get(), .evaluation = &evaluation};
  context.check_interrupt = [&] {
    io::YieldFiber();
    return check_cancellation();
  };
  std::vector<std::string> warnings;
  for (const Violation& violation : ListPossibleViolations(table)) {
    const std::string source =
        fmt::format("FROM {}.{} AS child WHERE {}", QuoteIdentifier(table.database),
                    QuoteIdentifier(table.name), violation.condition);
    const StatusOr<Value> count =
        QueryValue("SELECT COUNT(*) " + source, catalog, table.database, context);
    TL_RETURN_IF_ERROR(check_cancellation());
    if (IsTransient(count.status())) return count.status();
    if (count.ok() && ConvertToInteger(*count) == 0) continue;
    const std::string subject =
        fmt::format("{} of table '{}.{}'", violation.constraint, table.database, table.name);
    warnings.push_back(count.ok()
                           ? fmt::format("{} rows violate {}", ConvertToInteger(*count), subject)
                           : fmt::format("The validation of {} has failed with error {}", subject,
                                         GetErrorCode(count.status()).number));
    spdlog::warn("{:?}; this query lists the rows: {:?}", warnings.back(), "SELECT * " + source);
  }
  return warnings;
}

}  // namespace twinleaf::ddl

#include "aggregator/replication/internal_session.h"

#include <algorithm>
#include <memory>

#include "aggregator/statements/dispatch.h"
#include "aggregator/statements/planned_statement.h"
#include "binlog/source/value_decoding.h"
#include "ddl/definitions/zoned_checks.h"
#include "sql/lexer.h"
#include "sql/parser.h"
#include "types/copied_number.h"

namespace twinleaf::aggregator {
namespace {

bool IsStoredColumn(const catalog::Column& column) {
  return !column.is_hidden && column.generated_kind == catalog::GeneratedKind::kStored;
}

// The source has computed its STORED columns, and passed its checks, with the writer's settings.
bool DependsOnWriter(const catalog::Table& table) {
  return std::ranges::any_of(table.columns, IsStoredColumn) ||
         std::ranges::any_of(table.checks, [&](const catalog::CheckConstraint& check) {
           return ddl::IsZonedCheck(check, table);
         });
}

// Returns `statement` with a parameter marker for each document, which it adds to `documents`.
std::string ExtractDocuments(std::string_view statement, Row& documents) {
  std::string text;
  const char* copied_end = statement.data();
  sql::Lexer lexer(statement, {});
  for (sql::Token token = lexer.ReadToken(); !token.text.empty(); token = lexer.ReadToken()) {
    if (token.text != binlog::kDocumentIntroducer) continue;
    const sql::Token literal = lexer.ReadToken();
    std::string document(literal.text.size(), '\0');
    document.resize(sql::DecodeToken(literal, {}, document.data()));
    documents.push_back(Value::Json(document));
    text.append(copied_end, token.text.data()).push_back('?');
    copied_end = literal.text.data() + literal.text.size();
  }
  return text.append(copied_end, statement.data() + statement.size());
}

}  // namespace

InternalSession::InternalSession(SqlThread* thread, Identity identity)
    : session_(thread, std::move(identity)) {
  session_.variables() = {};
}

StatusOr<uint64_t> InternalSession::RunStatement(absl::FunctionRef<Status(ResultWriter&)> execute) {
  ResultWriter result(/*channel=*/nullptr, &session_.thread().long_work(), 0, {});
  session_.BeginStatement();
  const Status status = execute(result);
  session_.EndStatement(status, result);
  session_.TakeStateChanges();
  TL_RETURN_IF_ERROR(status);
  return result.affected_row_count;
}

StatusOr<uint64_t> InternalSession::Execute(std::string_view statement) {
  return RunStatement([&](ResultWriter& result) {
    Row literals;
    return ExecuteText(&statement, /*allows_multiple=*/false, session_, result, literals);
  });
}

const catalog::Catalog& InternalSession::MakeColumnsAssignable(TableId id) {
  const catalog::Catalog& catalog = *session_.metadata().catalog;
  const catalog::TablePointer table = catalog.FindTable(id);
  if (table == nullptr || !DependsOnWriter(*table)) return catalog;
  if (!private_catalog_ || private_catalog_->version() != catalog.version()) {
    private_catalog_.emplace(catalog);
  }
  const auto copy = std::make_shared<catalog::Table>(*table);
  for (catalog::Column& column : copy->columns) {
    if (!IsStoredColumn(column)) continue;
    column.generated_kind = catalog::GeneratedKind::kNone;
    column.default_expression.reset();
  }
  for (catalog::CheckConstraint& check : copy->checks) {
    if (ddl::IsZonedCheck(check, *table)) check.is_enforced = false;
  }
  private_catalog_->ReplaceTable(copy);
  return *private_catalog_;
}

StatusOr<uint64_t> InternalSession::ExecuteRowChange(const catalog::Table& table,
                                                     std::string_view statement) {
  if (statement.find(binlog::kDocumentIntroducer) == std::string_view::npos &&
      !DependsOnWriter(table) &&
      std::ranges::none_of(table.columns, HasFixedDigits, &catalog::Column::type)) {
    return Execute(statement);
  }
  Row documents;
  const std::string text = ExtractDocuments(statement, documents);
  return RunStatement([&](ResultWriter& result) -> Status {
    session_.set_statement_text(text);
    TL_ASSIGN_OR_RETURN(const auto parsed, session_.compiler().Parse(text, {}, [&] {
      return sql::ParseStatement(text, {.allows_parameters = true});
    }));
    session_.ClearDiagnostics();
    const Request request{session_, result, documents};
    return session_.RunWithCurrentMetadata([&]() -> Status {
      planner::PlanContext context = MakePlanContext(request);
      context.catalog = &MakeColumnsAssignable(table.id);
      context.writes_row_images = true;
      TL_ASSIGN_OR_RETURN(const PlanPointer plan, session_.compiler().Plan(*parsed, context));
      return ExecutePlanForClient(*plan, request);
    });
  });
}

StatusOr<std::string> InternalSession::QueryText(std::string_view query) {
  TL_RETURN_IF_ERROR(
      Execute(fmt::format("SET @result = CONCAT(IFNULL(({}), ''))", query)).status());
  return std::string(session_.GetUserVariable("result").GetString());
}

}  // namespace twinleaf::aggregator

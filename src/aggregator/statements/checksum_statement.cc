#include <fmt/format.h>

#include <string>
#include <vector>

#include "aggregator/statements/handlers.h"
#include "aggregator/statements/planned_statement.h"
#include "binlog/table_checksum.h"
#include "introspection/definition_text.h"
#include "sql/formatter.h"
#include "sql/parser.h"

namespace twinleaf::aggregator {
namespace {

struct LastRowSink final : execution::ResultSink {
  Status AddRow(const execution::ResultRow& result) override {
    for (size_t i = 0; i < result.size(); ++i) row[i] = result[i];
    return OkStatus();
  }

  Row row;
};

Status RunQuery(const std::string& text, const Request& request, execution::ResultSink& sink) {
  TL_ASSIGN_OR_RETURN(const sql::Statement query, sql::ParseStatement(text, {}));
  planner::PlanContext context = MakePlanContext(request.session, {});
  context.select_limit = UINT64_MAX;
  TL_ASSIGN_OR_RETURN(const PlanPointer plan, BuildPlan(query, context));
  return ExecutePlan(*plan, request, &sink).status();
}

StatusOr<Value> ComputeChecksum(const sql::TableName& name, const Request& request) {
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                      OpenTable(name, privilege::kSelect, request.session));
  const std::string source =
      sql::QuoteIdentifier(table->database) + "." + sql::QuoteIdentifier(table->name);
  std::vector<std::string> defaults;
  for (const catalog::Column& column : table->columns) {
    if (column.is_hidden) continue;
    const bool has_literal = introspection::DescribeDefault(column, {}).kind ==
                             introspection::DefaultDescription::Kind::kLiteral;
    defaults.push_back(has_literal ? fmt::format("DEFAULT({})", sql::QuoteIdentifier(column.name))
                                   : "NULL");
  }
  LastRowSink default_sink;
  default_sink.row.resize(defaults.size());
  TL_RETURN_IF_ERROR(
      RunQuery(fmt::format("SELECT {} FROM {} LIMIT 1", fmt::join(defaults, ", "), source), request,
               default_sink));
  binlog::TableChecksum checksum(*table, default_sink.row);
  TL_RETURN_IF_ERROR(RunQuery("SELECT * FROM " + source, request, checksum));
  return Value::Uint(checksum.value());
}

}  // namespace

Status ChecksumTables(const std::vector<sql::TableName>& names, const Request& request) {
  Session& session = request.session;
  std::vector<Row> rows;
  for (const sql::TableName& name : names) {
    TL_ASSIGN_OR_RETURN(const std::string database, session.ResolveDatabase(name.database));
    Value checksum;
    Status status = session.RunWithCurrentMetadata([&]() -> Status {
      TL_ASSIGN_OR_RETURN(checksum, ComputeChecksum(name, request));
      return OkStatus();
    });
    if (!status.ok() && !HasErrorCode(status, errors::kUnknownTable)) return status;
    if (!status.ok()) session.evaluation().warnings.Add(status);
    rows.push_back({Value::String(database + "." + name.name), checksum});
  }
  return request.result.SendTable({"Table", "Checksum"}, rows);
}

}  // namespace twinleaf::aggregator

#include <fmt/format.h>

#include <algorithm>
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

StatusOr<PlanPointer> PlanQuery(const std::string& text, const Request& request) {
  TL_ASSIGN_OR_RETURN(const sql::Statement query, sql::ParseStatement(text, {}));
  planner::PlanContext context = MakePlanContext(request.session, {});
  context.select_limit = UINT64_MAX;
  context.settings.is_strict = true;  // The types of indexed expressions depend on it.
  return BuildPlan(query, context);
}

Status RunQuery(const std::string& text, const Request& request, execution::ResultSink& sink) {
  TL_ASSIGN_OR_RETURN(const PlanPointer plan, PlanQuery(text, request));
  return ExecutePlan(*plan, request, &sink).status();
}

bool IsPublicIndexExpression(const catalog::Table& table, const catalog::Column& column) {
  const auto has_column = [&](const catalog::Index& index) {
    return index.state == catalog::SchemaState::kPublic &&
           std::ranges::count(index.columns, &column - table.columns.data(),
                              &catalog::IndexColumn::position) != 0;
  };
  return column.IsIndexExpression() && std::ranges::any_of(table.indexes, has_column);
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
  std::string select_list = "*";
  std::vector<DataType> expression_types;
  for (const catalog::Column& column : table->columns) {
    if (!IsPublicIndexExpression(*table, column)) continue;
    const std::string expression = column.default_expression.value_or("");
    TL_ASSIGN_OR_RETURN(const sql::ExpressionPointer parsed, sql::ParseExpression(expression));
    TL_ASSIGN_OR_RETURN(const PlanPointer plan,
                        PlanQuery(fmt::format("SELECT {} FROM {}", expression, source), request));
    select_list += ", " + expression;
    expression_types.push_back(
        binlog::GetHiddenColumnType(*table, *parsed, plan->columns.types()[0]));
  }
  binlog::TableChecksum checksum(*table, default_sink.row, expression_types);
  TL_RETURN_IF_ERROR(
      RunQuery(fmt::format("SELECT {} FROM {}", select_list, source), request, checksum));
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

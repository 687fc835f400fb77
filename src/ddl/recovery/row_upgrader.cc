#include "ddl/recovery/row_upgrader.h"

#include <algorithm>
#include <utility>

#include "binder/transitional_value.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/table_editor.h"
#include "execution/write/transitional_columns.h"
#include "types/conversion.h"

namespace twinleaf::ddl {
namespace {

// Replaces `*value` by the nearest one that `column` allows.
Status FitToColumn(const catalog::Column& column, Value* value) {
  // Only these can become narrower without a rewrite.
  const DataType& type = column.type;
  const bool has_size =
      (type.IsInteger() && type.id <= TypeId::kBigInt) || (type.IsString() && !type.HasMembers());
  if (!has_size && !value->is_null()) return OkStatus();
  ConversionContext conversion;
  conversion.strict = false;
  return AssignToColumn(type, type, {column.name}, conversion, value);
}

// Returns what `column` gets if its value cannot be computed.
Value GetFallbackValue(const catalog::Column& column) {
  return column.type.nullable ? Value::Null() : GetZeroValue(column.type);
}

}  // namespace

bool HasOversizedKey(const catalog::Table& table, const Row& row) {
  for (uint32_t position = 0; position < row.size(); ++position) {
    if (!IsKeyColumn(table, position)) continue;
    Value value = row[position];
    if (!FitToColumn(table.columns[position], &value).ok() || value != row[position]) return true;
  }
  return false;
}

Status RowUpgrader::AddRewrite(const Rewrite& rewrite, catalog::TablePointer definition,
                               const io::Environment& environment) {
  const catalog::Table& table = *definition;
  rewrites_.push_back({std::move(definition),
                       {table, table.GetPrimaryIndex()},
                       execution::MakeChangeContext(table, environment.clock->GetWallTime(),
                                                    (*environment.random)())});
  rewrites_.back().evaluation.strict = false;
  for (const catalog::ColumnId id : rewrite.task().column_ids()) {
    Assignment assignment{*table.FindColumnById(id)};
    if (const catalog::Column& column = table.columns[assignment.position];
        column.generation_expression) {
      TL_ASSIGN_OR_RETURN(assignment.value,
                          binder::BindTransitionalValue(column, [&](const std::string& text) {
                            return BindStoredExpression(text, table);
                          }));
    }
    rewrites_.back().assignments.push_back(std::move(assignment));
  }
  return OkStatus();
}

StatusOr<Row> RowUpgrader::UpgradeRow(std::string value, const execution::IndexCodec& codec,
                                      NumberGenerator generate_number) {
  const catalog::Table& table = codec.table();
  for (BoundRewrite& rewrite : rewrites_) {
    if (rewrite.definition->next_column_id > table.next_column_id) break;
    TL_RETURN_IF_ERROR(RepeatRewrite(rewrite, generate_number, &value));
  }
  Row row;
  TL_RETURN_IF_ERROR(codec.DecodeValue(value, &row));
  const Row stored_row = row;
  for (uint32_t position = 0; position < row.size(); ++position) {
    const catalog::Column& column = table.columns[position];
    if (column.is_hidden || IsKeyColumn(table, position)) continue;
    TL_RETURN_IF_ERROR(FitToColumn(column, &row[position]));
  }
  if (row != stored_row) TL_RETURN_IF_ERROR(ComputeGeneratedValues(table, row));
  return row;
}

Status RowUpgrader::ComputeGeneratedValues(const catalog::Table& table, Row& row) {
  if (!generated_columns_.contains(&table)) {
    std::vector<Assignment> assignments;
    for (uint32_t position = 0; position < table.columns.size(); ++position) {
      const catalog::Column& column = table.columns[position];
      if (!column.IsGenerated() || IsKeyColumn(table, position)) continue;
      TL_ASSIGN_OR_RETURN(auto value, BindStoredExpression(*column.default_expression, table));
      assignments.push_back({position, std::move(value)});
    }
    generated_columns_[&table] = std::move(assignments);
  }
  expression::EvaluationContext evaluation;
  evaluation.strict = false;
  for (const auto& [position, value] : generated_columns_[&table]) {
    const catalog::Column& column = table.columns[position];
    if (!value->EvaluateForColumn(row, column.type, {column.name}, evaluation, &row[position]).ok())
      row[position] = GetFallbackValue(column);
  }
  return OkStatus();
}

Status RowUpgrader::RepeatRewrite(BoundRewrite& rewrite, NumberGenerator generate_number,
                                  std::string* value) {
  const size_t column_count = execution::CountStoredColumns(*value);
  if (column_count > rewrite.definition->next_column_id) return OkStatus();
  Row row;
  TL_RETURN_IF_ERROR(rewrite.codec.DecodeValue(*value, &row));
  for (const auto& [position, expression] : rewrite.assignments) {
    const catalog::Column& column = rewrite.definition->columns[position];
    const bool converts =
        expression != nullptr && expression->kind() == expression::ExpressionKind::kColumn;
    if (expression != nullptr ? column.id < column_count : !row[position].is_null()) continue;
    Status status;
    if (converts) {
      row[position] = row[expression->index()];
      status = execution::ConvertStoredValue(expression->type(), column.type, {column.name},
                                             rewrite.evaluation, &row[position]);
    } else if (expression != nullptr) {
      status = expression->EvaluateForColumn(row, column.type, {column.name}, rewrite.evaluation,
                                             &row[position]);
    } else {
      TL_ASSIGN_OR_RETURN(row[position], generate_number(column));
      status = AssignToColumn(DataType::BigInt(/*is_unsigned=*/true), column.type, {column.name},
                              rewrite.evaluation, &row[position]);
    }
    // Invalid JSON has no nearest value.
    if (!status.ok()) {
      const StatusOr<uint32_t> kept =
          execution::FindKeptColumn(*rewrite.definition, column, status);
      row[position] = kept.ok() ? row[*kept] : GetFallbackValue(column);
    }
    if (converts && column.sequence_id != 0 && ConvertToInteger(row[position]) == 0) {
      TL_ASSIGN_OR_RETURN(row[position], generate_number(column));
      TL_RETURN_IF_ERROR(AssignToColumn(DataType::BigInt(/*is_unsigned=*/true), column.type,
                                        {column.name}, rewrite.evaluation, &row[position]));
    }
  }
  rewrite.codec.EncodeValue(row, value);
  return OkStatus();
}

}  // namespace twinleaf::ddl

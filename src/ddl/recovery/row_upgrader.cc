#include "ddl/recovery/row_upgrader.h"

#include <algorithm>
#include <utility>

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
    if (const auto& text = table.columns[assignment.position].generation_expression) {
      TL_ASSIGN_OR_RETURN(assignment.value, BindStoredExpression(*text, table));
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
  for (uint32_t position = 0; position < row.size(); ++position) {
    const catalog::Column& column = table.columns[position];
    if (column.is_hidden || IsKeyColumn(table, position)) continue;
    TL_RETURN_IF_ERROR(FitToColumn(column, &row[position]));
  }
  return row;
}

Status RowUpgrader::RepeatRewrite(BoundRewrite& rewrite, NumberGenerator generate_number,
                                  std::string* value) {
  const size_t column_count = execution::CountStoredColumns(*value);
  if (column_count > rewrite.definition->next_column_id) return OkStatus();
  Row row;
  TL_RETURN_IF_ERROR(rewrite.codec.DecodeValue(*value, &row));
  for (const auto& [position, expression] : rewrite.assignments) {
    const catalog::Column& column = rewrite.definition->columns[position];
    if (expression != nullptr && column.id >= column_count) {
      if (!expression->Evaluate(row, rewrite.evaluation, &row[position]).ok()) {
        row[position] = Value::Null();
      }
    } else if (expression == nullptr && row[position].is_null()) {
      TL_ASSIGN_OR_RETURN(row[position], generate_number(column));
    } else {
      continue;
    }
    const DataType type =
        expression != nullptr ? expression->type() : DataType::BigInt(/*is_unsigned=*/true);
    const bool converts =
        expression != nullptr && expression->kind() == expression::ExpressionKind::kColumn;
    const auto assign = converts ? execution::ConvertStoredValue : AssignToColumn;
    // Invalid JSON has no nearest value.
    if (!assign(type, column.type, {column.name}, rewrite.evaluation, &row[position]).ok()) {
      row[position] = column.type.nullable ? Value::Null() : GetZeroValue(column.type);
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

#include "ddl/definitions/generated_columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/table_editor.h"
#include "expression/settings_dependence.h"
#include "sql/formatter.h"
#include "sql/parser.h"

namespace twinleaf::ddl {
namespace {

using catalog::Column;
using catalog::GeneratedKind;
using catalog::ReferentialAction;
using catalog::Table;
using ElementKind = TableElement::Kind;

// Without qualifiers, the expression stays valid when the table is renamed.
std::string FormatGeneration(const sql::Expression& expression) {
  return "(" + sql::FormatExpression(expression, {.rename_column = std::identity()}) + ")";
}

bool HasSubquery(const sql::ExpressionPointer& node) {
  return node->query != nullptr || std::ranges::any_of(node->arguments, HasSubquery);
}

StatusOr<expression::ExpressionPtr> BindGeneration(const Column& column, const Table& table) {
  const auto make_error = [&](ErrorCode code) {
    return column.is_hidden
               ? MakeError(errors::kDisallowedIndexFunction,
                           "Expression of functional index contains a disallowed function.")
               : MakeError(code,
                           "Expression of generated column '{}' contains a disallowed function.",
                           column.name);
  };
  TL_ASSIGN_OR_RETURN(const sql::ExpressionPointer node,
                      sql::ParseExpression(*column.default_expression));
  if (HasSubquery(node)) return make_error(errors::kDisallowedGenerationExpression);
  TL_ASSIGN_OR_RETURN(expression::ExpressionPtr value,
                      BindStoredExpression(*column.default_expression, table));
  if (!expression::IsAllowedInDefinition(*value))
    return make_error(errors::kDisallowedGenerationFunction);
  return value;
}

// The result holds every value of the expression exactly.
StatusOr<DataType> DeriveIndexExpressionType(const Column& column, const Table& table) {
  TL_ASSIGN_OR_RETURN(const expression::ExpressionPtr value, BindGeneration(column, table));
  DataType type = value->type();
  if (type.id == TypeId::kJson) {
    return MakeError(
        errors::kJsonExpressionIndex,
        "Cannot create a functional index on a function that returns a JSON or GEOMETRY value.");
  }
  if (type.id == TypeId::kText) {
    return MakeError(errors::kTextExpressionIndex,
                     "Cannot create a functional index on an expression that returns a BLOB or "
                     "TEXT. Please consider using CAST.");
  }
  if (type.id == TypeId::kNull) {
    type = DataType::Varchar(0, Collation::kBinary);
  } else if (type.id <= TypeId::kBigInt) {
    type = DataType::BigInt(type.is_unsigned);
  } else if (type.IsFloatingPoint()) {
    type = DataType::Double();
  } else if (type.IsString()) {
    type =
        DataType::Varchar(type.HasMembers() ? GetDisplayLength(type) : type.length, type.collation);
  }
  return type.WithNullable(true);
}

bool ChangesColumns(const catalog::ForeignKey& key) {
  return key.on_delete == ReferentialAction::kSetNull ||
         key.on_update >= ReferentialAction::kCascade;
}

Status ValidateKeys(const Table& table, uint32_t position, const DependencyGraph& graph) {
  const Column& column = table.columns[position];
  const bool is_virtual = column.IsVirtual();
  if (is_virtual && IsKeyColumn(table, position)) {
    return MakeError(errors::kUnsupportedOnGeneratedColumn,
                     "The virtual generated column '{}' cannot be in a primary key or a shard key",
                     column.name);
  }
  for (const size_t index : graph.ListDependents(position, ElementKind::kForeignKey)) {
    const catalog::ForeignKey& key = table.foreign_keys[index];
    if (ChangesColumns(key)) {
      return MakeError(errors::kInvalidActionOnGeneratedColumn,
                       "Cannot define foreign key '{}' with SET NULL or ON UPDATE CASCADE on a "
                       "generated column.",
                       key.name);
    }
    if (is_virtual) {
      return MakeError(errors::kVirtualColumnInForeignKey,
                       "Foreign key '{}' uses virtual column '{}' which is not supported.",
                       key.name, column.name);
    }
  }
  return OkStatus();
}

}  // namespace

Status SetGeneration(const sql::ColumnDefinition& definition, Column& column) {
  const char* clause = definition.default_value != nullptr ? "DEFAULT"
                       : definition.on_update != nullptr   ? "ON UPDATE"
                       : definition.is_auto_increment      ? "AUTO_INCREMENT"
                                                           : nullptr;
  if (clause != nullptr)
    return MakeError(errors::kIncorrectUsage, "Incorrect usage of {} and generated column", clause);
  column.default_expression = FormatGeneration(*definition.generation);
  column.generated_kind = definition.is_stored ? GeneratedKind::kStored : GeneratedKind::kVirtual;
  return OkStatus();
}

StatusOr<uint32_t> AddIndexExpression(const sql::Expression& expression,
                                      sql::IndexDefinition::Kind kind, Table& table) {
  if (kind == sql::IndexDefinition::Kind::kPrimary)
    return MakeError(errors::kExpressionInPrimaryKey,
                     "The primary key cannot be a functional index");
  if (kind == sql::IndexDefinition::Kind::kFulltext)
    return MakeError(errors::kExpressionInFulltextIndex,
                     "Fulltext functional index is not supported.");
  if (expression.kind == sql::Expression::Kind::kColumn) {
    return MakeError(
        errors::kColumnAsIndexExpression,
        "Functional index on a column is not allowed. Consider using a regular index instead.");
  }
  if (table.columns.size() >= kMaxColumnCount)
    return MakeError(errors::kTooManyColumns, "Too many columns");
  Column column{.id = table.next_column_id++,
                .is_hidden = true,
                .default_expression = FormatGeneration(expression),
                .generated_kind = GeneratedKind::kVirtual};
  column.name = fmt::format("!hidden!{}", column.id);
  TL_ASSIGN_OR_RETURN(column.type, DeriveIndexExpressionType(column, table));
  table.columns.push_back(std::move(column));
  return table.columns.size() - 1;
}

void RemoveUnusedIndexExpressions(Table& table) {
  const DependencyGraph graph(table);
  std::vector<Column> columns;
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    if (!table.columns[position].IsIndexExpression() ||
        graph.HasDependent(position, ElementKind::kIndex))
      columns.push_back(table.columns[position]);
  }
  ReplaceColumns(std::move(columns), table);
}

Status UpdateIndexExpressionTypes(Table& table) {
  for (Column& column : table.columns) {
    if (!column.IsIndexExpression()) continue;
    TL_ASSIGN_OR_RETURN(column.type, DeriveIndexExpressionType(column, table));
  }
  return OkStatus();
}

bool HasGeneratedColumn(const Table& table) {
  return std::ranges::any_of(table.columns, &Column::IsGenerated);
}

void MarkGeneratedValuesCurrent(ClusterVersion active_version, Table& table) {
  table.has_current_generated_values =
      active_version >= cluster_version::kSafetyFixes && HasGeneratedColumn(table);
}

bool IsInForeignKey(uint32_t position, const DependencyGraph& graph) {
  return graph.HasDependent(position, ElementKind::kForeignKey) ||
         graph.HasDependent(position, ElementKind::kReferencingKey);
}

bool IdentifiesRows(const Table& table, uint32_t position, const DependencyGraph& graph) {
  return IsKeyColumn(table, position) || IsInForeignKey(position, graph);
}

Status ValidateGeneratedColumn(const Table& table, uint32_t position,
                               const DependencyGraph& graph) {
  const Column& column = table.columns[position];
  TL_RETURN_IF_ERROR(BindGeneration(column, table).status());
  for (const uint32_t input : graph.GetColumns({ElementKind::kColumn, position})) {
    const Column& source = table.columns[input];
    if (input >= position && source.IsGenerated()) {
      return MakeError(errors::kGenerationReadsLaterColumn,
                       "Generated column can refer only to generated columns defined prior to it.");
    }
    if (source.sequence_id != 0) {
      return MakeError(
          column.is_hidden ? errors::kExpressionIndexReadsAutoIncrement
                           : errors::kGenerationReadsAutoIncrement,
          "A generated column or functional index cannot refer to the auto-increment column '{}'.",
          source.name);
    }
    // The stored values would not follow a change of that default.
    if (column.default_expression->find("default(" + sql::QuoteIdentifier(source.name)) !=
        std::string::npos)
      return MakeUnsupportedError("DEFAULT() in a generated column");
    for (const size_t index : graph.ListDependents(input, ElementKind::kForeignKey)) {
      if (column.generated_kind != GeneratedKind::kStored ||
          !ChangesColumns(table.foreign_keys[index]))
        continue;
      return MakeError(errors::kCannotAddForeignKey,
                       "Cannot add foreign key constraint '{}', whose action changes an input of "
                       "the stored generated column '{}'",
                       table.foreign_keys[index].name, column.name);
    }
  }
  return ValidateKeys(table, position, graph);
}

Status MakeGenerationInputError(const Column& column, const Column& input) {
  return MakeError(
      column.is_hidden ? errors::kColumnNeededByExpressionIndex : errors::kColumnNeededByGeneration,
      "Column '{}' has a {} dependency and cannot be dropped or renamed.", input.name,
      column.is_hidden ? "functional index" : "generated column");
}

}  // namespace twinleaf::ddl

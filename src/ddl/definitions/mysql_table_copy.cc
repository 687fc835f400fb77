#include "ddl/definitions/mysql_table_copy.h"

#include <algorithm>
#include <optional>

#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/dependency_graph.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/names.h"
#include "expression/settings_dependence.h"

namespace twinleaf::ddl {
namespace {

using catalog::Column;
using catalog::Table;

// Returns the bytes of the length of a VARCHAR, or of the value of an ENUM or SET.
size_t GetFieldSize(const DataType& type) {
  if (type.id == TypeId::kSet) {
    const size_t size = (type.members->size() + 7) / 8;
    return size > 4 ? 8 : size;
  }
  const size_t limit =
      type.id == TypeId::kEnum
          ? type.members->size()
          : size_t{type.length} * GetCollationInfo(type.collation).max_bytes_per_character;
  return limit > UINT8_MAX ? 2 : 1;
}

bool HasCompatibleEncoding(const DataType& old_type, const DataType& type) {
  const CharacterSet old_set = GetCollationInfo(old_type.collation).character_set;
  const CharacterSet set = GetCollationInfo(type.collation).character_set;
  return old_set == set || (type.id == TypeId::kVarchar && old_set == CharacterSet::kUtf8mb3 &&
                            set == CharacterSet::kUtf8mb4);
}

bool IsChangedInPlace(const DataType& old_type, const DataType& type, bool is_indexed) {
  if (old_type.id != type.id || old_type.is_unsigned != type.is_unsigned) return false;
  if (type.id <= TypeId::kBigInt || type.IsFloatingPoint()) return true;
  if (!type.IsString()) return old_type.WithNullable(true) == type.WithNullable(true);
  if (!HasCompatibleEncoding(old_type, type) ||
      (is_indexed && old_type.collation != type.collation))
    return false;
  if (type.id == TypeId::kChar || type.id == TypeId::kText) return old_type.length == type.length;
  if (GetFieldSize(old_type) != GetFieldSize(type)) return false;
  if (type.id == TypeId::kVarchar) return type.length >= old_type.length;
  return std::ranges::mismatch(*old_type.members, *type.members).in1 == old_type.members->end();
}

}  // namespace

bool DependsOnTimeZone(const Column& column, const expression::Expression& value) {
  // The assignment to the column is a conversion too.
  const DataType& type = value.type();
  return MayUseTimeZone(value) ||
         (type.id == TypeId::kTimestamp) != (column.type.id == TypeId::kTimestamp) ||
         (column.type.IsTemporal() && !type.IsTemporal());
}

std::vector<uint32_t> ListZonedStoredColumns(const Table& table) {
  std::vector<uint32_t> positions;
  std::vector<bool> is_zoned(table.columns.size());
  const DependencyGraph graph(table);
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    if (!column.IsGenerated() || column.is_hidden) continue;
    const auto value = BindStoredExpression(*column.default_expression, table);
    is_zoned[position] =
        (value.ok() && DependsOnTimeZone(column, **value)) ||
        std::ranges::any_of(graph.GetColumns({TableElement::Kind::kColumn, position}),
                            [&](uint32_t input) -> bool { return is_zoned[input]; });
    if (is_zoned[position] && !column.IsVirtual()) positions.push_back(position);
  }
  return positions;
}

bool NeedsTableCopy(const Table& old_table, const Table& table) {
  if (old_table.FindIndex(kPrimaryIndexName) != nullptr &&
      table.FindIndex(kPrimaryIndexName) == nullptr) {
    return true;
  }
  const DependencyGraph graph(table);
  bool adds_index_expression = false;
  bool adds_plain_column = false;
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    const std::optional<uint32_t> old_position = old_table.FindColumnById(column.id);
    adds_index_expression |= !old_position && column.IsIndexExpression();
    if (column.is_hidden) continue;
    if (!old_position) {
      adds_plain_column |= !column.IsGenerated();
      if (column.HasExpressionDefault() && !column.IsVirtual()) return true;
      continue;
    }
    const Column& old_column = old_table.columns[*old_position];
    if (!IsChangedInPlace(old_column.type, column.type,
                          graph.HasDependent(position, TableElement::Kind::kIndex)) ||
        (old_column.sequence_id == 0 && column.sequence_id != 0) ||
        old_column.generated_kind != column.generated_kind ||
        (column.IsGenerated() && old_column.default_expression != column.default_expression)) {
      return true;
    }
  }
  return adds_index_expression && adds_plain_column;
}

}  // namespace twinleaf::ddl

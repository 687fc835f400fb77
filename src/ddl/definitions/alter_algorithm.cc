#include "ddl/definitions/alter_algorithm.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>

#include "base/errors.h"
#include "ddl/definitions/mysql_table_copy.h"
#include "ddl/definitions/table_editor.h"
#include "types/latin1.h"
#include "types/migrations/legacy_collations.h"

namespace twinleaf::ddl {
namespace {

using catalog::Column;
using catalog::Table;

constexpr ErrorCode kAlgorithmNotSupported{1845, "0A000"};
constexpr ErrorCode kAlgorithmNotSupportedReason{1846, "0A000"};

// The first argument of `predicate` is null for an added column.
bool HasStoredColumn(const Table& old_table, const Table& new_table,
                     absl::FunctionRef<bool(const Column*, const Column&)> predicate) {
  return std::ranges::any_of(new_table.columns, [&](const Column& column) {
    const std::optional<uint32_t> position = old_table.FindColumnById(column.id);
    return !column.is_hidden && !column.IsVirtual() &&
           predicate(position ? &old_table.columns[*position] : nullptr, column);
  });
}

bool ChangesStoredType(const Column* old_column, const Column& column) {
  if (old_column == nullptr) return false;
  if (old_column->sequence_id == 0 && column.sequence_id != 0) return true;
  const DataType& old_type = old_column->type;
  const DataType& type = column.type;
  if (old_type.id != type.id || old_type.is_unsigned != type.is_unsigned) return true;
  if (type.id <= TypeId::kBigInt || HaveSameFloatingPointFormat(old_type, type)) return false;
  if (!type.IsString()) return old_type.length != type.length || old_type.scale != type.scale;
  // A character set can grow in place from utf8mb3 to utf8mb4.
  if (IsLatin1(old_type.collation) != IsLatin1(type.collation)) return true;
  if (type.HasMembers())
    return std::ranges::mismatch(*old_type.members, *type.members).in1 != old_type.members->end();
  return type.id == TypeId::kVarchar ? type.length < old_type.length
                                     : type.length != old_type.length;
}

bool ComputesValues(const Column* old_column, const Column& column) {
  if (old_column == nullptr) return column.IsGenerated();
  return column.IsGenerated() && column.default_expression != old_column->default_expression;
}

bool AddsEnforcedCheck(const sql::AlterTable& statement) {
  return std::ranges::any_of(statement.added.checks, &sql::CheckDefinition::is_enforced);
}

// MySQL keeps an index that the statement drops and adds with the same definition.
bool AddsIndex(const sql::AlterTable& statement) {
  return std::ranges::any_of(statement.added.indexes, [&](const sql::IndexDefinition& index) {
    return std::ranges::none_of(statement.actions, [&](const sql::AlterAction& action) {
      return action.kind == sql::AlterAction::Kind::kDropIndex &&
             catalog::AreNamesEqual(action.name, index.name);
    });
  });
}

bool RemovesPrimaryKey(const Table& old_table, const Table& new_table) {
  return old_table.FindIndex(kPrimaryIndexName) != nullptr &&
         new_table.FindIndex(kPrimaryIndexName) == nullptr;
}

}  // namespace

Status CheckInstantAlgorithm(const sql::AlterTable& statement, const Table& old_table,
                             const Table& new_table) {
  const auto make_error = [](std::string_view reason) {
    return MakeError(kAlgorithmNotSupportedReason,
                     "ALGORITHM=INSTANT is not supported. Reason: {}. Try ALGORITHM=COPY/INPLACE.",
                     reason);
  };
  if (HasStoredColumn(old_table, new_table, ChangesStoredType))
    return make_error("Need to rebuild the table to change column type");
  if (RemovesPrimaryKey(old_table, new_table))
    return make_error("Need to rebuild the table to drop its primary key");
  if (!statement.added.foreign_keys.empty()) return make_error("Need to validate a foreign key");
  if (std::ranges::count(statement.added.indexes, sql::IndexDefinition::Kind::kFulltext,
                         &sql::IndexDefinition::kind) != 0) {
    return make_error("Need to build a full-text index");
  }
  const auto reads_rows = [](const Column* old_column, const Column& column) {
    if (ComputesValues(old_column, column)) return true;
    if (old_column == nullptr) return column.sequence_id != 0 || column.HasExpressionDefault();
    return old_column->type.nullable != column.type.nullable ||
           GetCurrentVersion(old_column->type.collation) !=
               GetCurrentVersion(column.type.collation);
  };
  if (!AddsIndex(statement) && statement.shard_key.empty() && !statement.options.is_unsharded &&
      !AddsEnforcedCheck(statement) && !HasStoredColumn(old_table, new_table, reads_rows)) {
    return OkStatus();
  }
  return MakeError(
      kAlgorithmNotSupported,
      "ALGORITHM=INSTANT is not supported for this operation. Try ALGORITHM=COPY/INPLACE.");
}

}  // namespace twinleaf::ddl

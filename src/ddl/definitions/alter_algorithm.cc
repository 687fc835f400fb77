#include "ddl/definitions/alter_algorithm.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <iterator>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/mysql_table_copy.h"
#include "ddl/definitions/table_editor.h"
#include "types/latin1.h"
#include "types/migrations/legacy_collations.h"

namespace twinleaf::ddl {
namespace {

using catalog::Column;
using catalog::Table;
using Kind = sql::AlterAction::Kind;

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

// MySQL compares the members by a collation, and stores only their numbers.
bool KeepsMemberNumbers(const DataType& old_type, const DataType& type) {
  const auto has_same_number = [&](const std::string& old_member, const std::string& member) {
    const uint64_t number = GetMemberNumber(old_type, old_member);
    return number == GetMemberNumber(old_type, member) ||
           number == GetMemberNumber(type, old_member);
  };
  return std::ranges::mismatch(*old_type.members, *type.members, has_same_number).in1 ==
         old_type.members->end();
}

bool ChangesStoredType(const Column* old_column, const Column& column) {
  if (old_column == nullptr) return false;
  if (old_column->sequence_id == 0 && column.sequence_id != 0) return true;
  const DataType& old_type = old_column->type;
  const DataType& type = column.type;
  if (old_type.id != type.id || old_type.is_unsigned != type.is_unsigned) return true;
  if (type.id <= TypeId::kBigInt || HaveSameFloatingPointFormat(old_type, type)) return false;
  if (!type.IsString()) return old_type.length != type.length || old_type.scale != type.scale;
  if (type.HasMembers()) return !KeepsMemberNumbers(old_type, type);
  // A character set can grow in place from utf8mb3 to utf8mb4.
  if (IsLatin1(old_type.collation) != IsLatin1(type.collation)) return true;
  return type.id == TypeId::kVarchar ? type.length < old_type.length
                                     : type.length != old_type.length;
}

bool ComputesValues(const Column* old_column, const Column& column, const Table& new_table) {
  if (!column.IsGenerated()) return false;
  if (old_column == nullptr || !old_column->IsGenerated()) return true;
  if (column.default_expression == old_column->default_expression) return false;
  // The texts can differ in the spelling of a name or number.
  const auto old_value = BindStoredExpression(*old_column->default_expression, new_table);
  const auto value = BindStoredExpression(*column.default_expression, new_table);
  return !old_value.ok() || !value.ok() || !expression::AreEqual(**old_value, **value);
}

bool AddsEnforcedCheck(const sql::AlterTable& statement) {
  return std::ranges::any_of(statement.added.checks, &sql::CheckDefinition::is_enforced);
}

// MySQL 8.4 ignores REFERENCES in the definition of an added column. The syntax tree has that
// clause as a key without names.
bool AddsForeignKey(const sql::AlterTable& statement) {
  return std::ranges::any_of(statement.added.foreign_keys, [&](const auto& key) {
    const auto adds_key_column = [&](const sql::AlterAction& action) {
      return action.kind == Kind::kAddColumn && key.columns == std::vector{action.column.name};
    };
    return !key.name.empty() || !key.index_name.empty() ||
           std::ranges::none_of(statement.actions, adds_key_column);
  });
}

// MySQL keeps an index that the statement drops and adds with the same name, which can be implicit,
// and the same definition. This compares only the columns of a primary key.
bool AddsIndex(const sql::AlterTable& statement, const Table& old_table, const Table& new_table) {
  const auto is_added_again = [&](const sql::AlterAction& action) {
    if (action.kind != Kind::kDropIndex && action.kind != Kind::kDropConstraint) return false;
    const catalog::Index* old_index = old_table.FindIndex(action.name);
    const catalog::Index* index = new_table.FindIndex(action.name);
    if (old_index == nullptr || index == nullptr) return false;
    const auto have_same_column = [&](const auto& old_part, const auto& part) {
      return old_table.columns[old_part.position].id == new_table.columns[part.position].id;
    };
    return index->name != kPrimaryIndexName ||
           std::ranges::equal(old_index->columns, index->columns, have_same_column);
  };
  return std::ranges::count_if(statement.actions, is_added_again) <
         std::ssize(statement.added.indexes);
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
  if (AddsForeignKey(statement)) return make_error("Need to validate a foreign key");
  const bool adds_index = AddsIndex(statement, old_table, new_table);
  if (adds_index &&
      std::ranges::count(statement.added.indexes, sql::IndexDefinition::Kind::kFulltext,
                         &sql::IndexDefinition::kind) != 0) {
    return make_error("Need to build a full-text index");
  }
  const auto reads_rows = [&](const Column* old_column, const Column& column) {
    if (ComputesValues(old_column, column, new_table)) return true;
    if (old_column == nullptr) return column.sequence_id != 0 || column.HasExpressionDefault();
    return old_column->type.nullable != column.type.nullable ||
           (!column.type.HasMembers() && GetCurrentVersion(old_column->type.collation) !=
                                             GetCurrentVersion(column.type.collation));
  };
  if (!adds_index && statement.shard_key.empty() && !statement.options.is_unsharded &&
      !AddsEnforcedCheck(statement) && !HasStoredColumn(old_table, new_table, reads_rows)) {
    return OkStatus();
  }
  return MakeError(
      kAlgorithmNotSupported,
      "ALGORITHM=INSTANT is not supported for this operation. Try ALGORITHM=COPY/INPLACE.");
}

}  // namespace twinleaf::ddl

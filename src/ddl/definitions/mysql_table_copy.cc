#include "ddl/definitions/mysql_table_copy.h"

#include <algorithm>
#include <functional>
#include <initializer_list>
#include <optional>
#include <string>

#include "binder/zoned_column.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/dependency_graph.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/names.h"
#include "sql/formatter.h"
#include "types/migrations/legacy_collations.h"
#include "types/utf8.h"

namespace twinleaf::ddl {
namespace {

using catalog::Column;
using catalog::Index;
using catalog::Table;
using ActionKind = sql::AlterAction::Kind;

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

// Returns the part of MySQL's name for the indexed expression `column` that orders it, or nothing
// if no index of `table` has it.
std::optional<std::string> FindExpressionName(const Table& table, const Column& column) {
  for (const Index& index : table.indexes) {
    for (size_t i = 0; i < index.columns.size(); ++i) {
      if (table.columns[index.columns[i].position].id == column.id)
        return ToLowerAscii(index.name) + "!" + std::to_string(i);
    }
  }
  return std::nullopt;
}

// Returns the columns in MySQL's order, in which the indexed expressions are the last ones. They
// are sorted by the names of their indexes, which for a renamed index is that in `old_table`.
std::vector<const Column*> ListMysqlColumns(const Table& table, const Table& old_table) {
  std::vector<const Column*> columns;
  for (const Column& column : table.columns) {
    if (!column.is_hidden || column.IsIndexExpression()) columns.push_back(&column);
  }
  const auto expressions =
      std::ranges::stable_partition(columns, std::logical_not(), &Column::is_hidden);
  std::ranges::stable_sort(expressions, {}, [&](const Column* column) {
    const std::optional<std::string> old_name = FindExpressionName(old_table, *column);
    return old_name ? old_name : FindExpressionName(table, *column);
  });
  return columns;
}

bool IsVirtualInMysql(const Column& column) {
  return column.IsVirtual() || column.IsIndexExpression();
}

bool HasFulltextIndex(const Table& table) {
  return std::ranges::any_of(table.indexes, &Index::is_fulltext);
}

// Returns the index that holds the rows in InnoDB, or null if that is a hidden one.
const Index* FindClusteredIndex(const Table& table) {
  if (const Index* primary = table.FindIndex(kPrimaryIndexName)) return primary;
  const auto is_eligible = [&](const catalog::IndexColumn& part) {
    const Column& column = table.columns[part.position];
    return part.prefix_length == 0 && !column.type.nullable && !IsVirtualInMysql(column);
  };
  const auto index = std::ranges::find_if(table.indexes, [&](const Index& candidate) {
    return candidate.is_unique && !candidate.is_hidden &&
           std::ranges::all_of(candidate.columns, is_eligible);
  });
  return index == table.indexes.end() ? nullptr : &*index;
}

// Returns the other version of `index`. A renamed index keeps its id, and a rebuilt one its name.
const Index* FindSameIndex(const Index& index, const Table& table) {
  const auto found = std::ranges::find(table.indexes, index.id, &Index::id);
  return found != table.indexes.end() ? &*found : table.FindIndex(index.name);
}

// The combinations of changes that InnoDB cannot make itself, although it supports each type.
class InnodbChange {
 public:
  InnodbChange(const sql::AlterTable& statement, const Table& old_table, const Table& table)
      : statement_(statement), old_(old_table), new_(table) {
    CompareColumns();
    CompareIndexes(old_, new_);
    CompareIndexes(new_, old_);
  }

  bool NeedsCopy() const {
    if (RemovesClusteredIndex() || ReordersExpressions()) return true;
    if (HasFulltextIndex(old_) && HasFulltextIndex(new_) && NeedsRebuild()) return true;
    // It adds, drops and shifts VIRTUAL columns in two ways: instantly, together with other
    // columns, or in place, together with non-unique indexes.
    if (!adds_virtual_ && !drops_virtual_ && !shifts_virtual_) return false;
    return has_other_change_ || HasTableOption() || HasKeyClause() ||
           (!IsInstant() && !IsInPlace());
  }

 private:
  void CompareColumns() {
    const std::vector<const Column*> old_columns = ListMysqlColumns(old_, old_);
    const std::vector<const Column*> columns = ListMysqlColumns(new_, old_);
    for (const Column* column : old_columns) {
      if (new_.FindColumnById(column->id)) continue;
      (IsVirtualInMysql(*column) ? drops_virtual_ : drops_stored_) = true;
    }
    size_t last_virtual_index = 0;  // In `old_columns`.
    for (size_t i = 0; i < columns.size(); ++i) {
      const Column& column = *columns[i];
      const size_t old_index =
          std::ranges::find(old_columns, column.id, &Column::id) - old_columns.begin();
      if (old_index == old_columns.size()) {
        (IsVirtualInMysql(column) ? adds_virtual_ : adds_stored_) = true;
        continue;
      }
      const Column& old_column = *old_columns[old_index];
      if (!column.is_hidden) {
        renames_column_ |= column.name != old_column.name;
        changes_nullability_ |= old_column.type.nullable != column.type.nullable;
        has_other_change_ |= changes_nullability_ || ChangesText(old_column.type, column.type);
      }
      if (!IsVirtualInMysql(column)) continue;
      shifts_virtual_ |= old_index != i - CountFollowingAdditions(column);
      reorders_virtual_ |= adds_virtual_ || old_index < last_virtual_index;
      last_virtual_index = old_index;
    }
  }

  bool IsExpressionOfRenamedIndex(const Column& column) const {
    const auto is_renamed_reader = [&](const Index& index) {
      const Index* old_index = FindSameIndex(index, old_);
      return old_index != nullptr && old_index->name != index.name &&
             std::ranges::any_of(index.columns, [&](const catalog::IndexColumn& part) {
               return new_.columns[part.position].id == column.id;
             });
    };
    return column.is_hidden && std::ranges::any_of(new_.indexes, is_renamed_reader);
  }

  // The expression of a renamed index moves before those of the other indexes.
  bool ReordersExpressions() const {
    std::vector<const Column*> columns = ListMysqlColumns(new_, old_);
    std::erase_if(columns, [](const Column* column) { return !column->is_hidden; });
    return !std::ranges::is_partitioned(
        columns, [this](const Column* column) { return IsExpressionOfRenamedIndex(*column); });
  }

  // The expression of a renamed index precedes the columns that the statement appends.
  size_t CountFollowingAdditions(const Column& column) const {
    if (!IsExpressionOfRenamedIndex(column)) return 0;
    return std::ranges::count_if(statement_.actions, [](const sql::AlterAction& action) {
      return action.kind == ActionKind::kAddColumn && !action.is_first && action.after.empty();
    });
  }

  // The types are compatible in the sense of IsChangedInPlace().
  static bool ChangesText(const DataType& old_type, const DataType& type) {
    return type.IsString() &&
           (GetCurrentVersion(old_type.collation) != GetCurrentVersion(type.collation) ||
            (type.id == TypeId::kVarchar && old_type.length != type.length));
  }

  // Only an added index can replace a dropped clustered one.
  bool RemovesClusteredIndex() const {
    const Index* old_index = FindClusteredIndex(old_);
    const Index* index = FindClusteredIndex(new_);
    const auto is_shared = [](const Table& table, const Index& key, const Table& other_table) {
      const Index* other = FindSameIndex(key, other_table);
      return other != nullptr && other->is_unique && HaveSameParts(table, key, other_table, *other);
    };
    return old_index != nullptr && (index == nullptr || (!is_shared(old_, *old_index, new_) &&
                                                         is_shared(new_, *index, old_)));
  }

  bool NeedsRebuild() const {
    const Index* old_index = FindClusteredIndex(old_);
    const Index* index = FindClusteredIndex(new_);
    // Any table option rebuilds the table if another change comes with it.
    const bool has_second_change =
        changes_index_ || renames_column_ || has_other_change_ || HasKeyClause();
    return RequestsRebuild(statement_.options) || (HasTableOption() && has_second_change) ||
           changes_nullability_ || ChangesStoredColumns() ||
           (index != nullptr &&
            (old_index == nullptr || !HaveSameParts(old_, *old_index, new_, *index) ||
             (old_index->name == kPrimaryIndexName) != (index->name == kPrimaryIndexName)));
  }

  // Notes the indexes of `table` that `other_table` lacks or defines differently.
  void CompareIndexes(const Table& table, const Table& other_table) {
    for (const Index& index : table.indexes) {
      if (index.is_hidden) continue;
      const Index* other = other_table.FindIndex(index.name);
      if (other != nullptr && other->is_unique == index.is_unique &&
          other->is_fulltext == index.is_fulltext && other->comment == index.comment &&
          HaveSameParts(table, index, other_table, *other)) {
        continue;
      }
      changes_index_ = true;
      has_other_change_ |= index.is_unique;
      indexes_new_virtual_ |= std::ranges::any_of(index.columns, [&](const auto& part) {
        const Column& column = table.columns[part.position];
        return IsVirtualInMysql(column) && !old_.FindColumnById(column.id);
      });
    }
  }

  bool HasAction(std::initializer_list<ActionKind> kinds) const {
    return std::ranges::find_first_of(statement_.actions, kinds, {}, &sql::AlterAction::kind) !=
           statement_.actions.end();
  }

  bool HasTableOption() const {
    const sql::TableOptions& options = statement_.options;
    return options.has_storage_option || RequestsRebuild(options) || options.comment ||
           options.auto_increment || !options.text.character_set.empty() ||
           !options.text.collation.empty();
  }

  // Returns whether a foreign key, or the name or visibility of an index, changes.
  bool HasKeyClause() const {
    return !statement_.added.foreign_keys.empty() ||
           old_.foreign_keys.size() != new_.foreign_keys.size() ||
           HasAction({ActionKind::kRenameIndex, ActionKind::kShowIndex, ActionKind::kHideIndex});
  }

  bool IsInstant() const {
    if (changes_index_) return false;
    if (!adds_stored_ && !drops_stored_) {
      return !shifts_virtual_ && !renames_column_ && !reorders_virtual_ && !ChangesStoredColumns();
    }
    if (HasFulltextIndex(old_)) return false;
    return (adds_stored_ && !drops_virtual_) || (drops_stored_ && !reorders_virtual_);
  }

  // Returns whether one is added, dropped or moved.
  bool ChangesStoredColumns() const {
    const auto list_ids = [](const Table& table) {
      std::vector<catalog::ColumnId> ids;
      for (const Column& column : table.columns) {
        if (!column.is_hidden && !column.IsVirtual()) ids.push_back(column.id);
      }
      return ids;
    };
    return list_ids(old_) != list_ids(new_);
  }

  bool IsInPlace() const {
    return !adds_stored_ && !drops_stored_ && !reorders_virtual_ &&
           !(drops_virtual_ && indexes_new_virtual_) && !statement_.new_name &&
           (HasFulltextIndex(old_) || !HasFulltextIndex(new_)) && statement_.added.checks.empty() &&
           old_.checks.size() == new_.checks.size() &&
           !HasAction(
               {ActionKind::kChangeColumn, ActionKind::kRenameColumn, ActionKind::kSetDefault});
  }

  const sql::AlterTable& statement_;
  const Table& old_;
  const Table& new_;
  bool adds_stored_ = false;  // An ordinary or a STORED column.
  bool drops_stored_ = false;
  bool adds_virtual_ = false;
  bool drops_virtual_ = false;
  bool shifts_virtual_ = false;    // A VIRTUAL column gets another position among all columns.
  bool reorders_virtual_ = false;  // A kept one follows an added one, or one that it preceded.
  bool renames_column_ = false;
  bool changes_nullability_ = false;
  bool changes_index_ = false;
  bool indexes_new_virtual_ = false;
  bool has_other_change_ = false;  // It excludes both ways to change VIRTUAL columns.
};

}  // namespace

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

bool HaveSameParts(const Table& table, const Index& index, const Table& other_table,
                   const Index& other_index) {
  return std::ranges::equal(
      index.columns, other_index.columns, [&](const auto& part, const auto& other_part) {
        return table.columns[part.position].id == other_table.columns[other_part.position].id &&
               part.prefix_length == other_part.prefix_length &&
               part.is_descending == other_part.is_descending;
      });
}

bool MayComputeWithTimeZone(const Table& table, const Column& column) {
  const auto value = BindStoredExpression(column.default_expression.value_or(""), table);
  if (value.ok() && (*value)->HasAny(expression::kUsesColumns) &&
      binder::DependsOnTimeZone(column, **value)) {
    return true;
  }
  const std::string text = ToLowerAscii(column.default_expression.value_or(""));
  return column.type.id == TypeId::kTimestamp || text.find("unix") != std::string::npos ||
         std::ranges::any_of(table.columns, [&](const Column& input) {
           return input.type.id == TypeId::kTimestamp &&
                  text.find(ToLowerAscii(sql::QuoteIdentifier(input.name))) != std::string::npos;
         });
}

bool MayConvertWithTimeZone(const DataType& old_type, const DataType& type) {
  // A text can have a UTC offset.
  const bool parses_time =
      type.IsTemporal() && (old_type.IsString() || old_type.id == TypeId::kJson);
  return (old_type.id == TypeId::kTime && type.HasDate()) || parses_time ||
         (old_type.id == TypeId::kTimestamp) != (type.id == TypeId::kTimestamp);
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
        (value.ok() && binder::DependsOnTimeZone(column, **value)) ||
        std::ranges::any_of(graph.GetColumns({TableElement::Kind::kColumn, position}),
                            [&](uint32_t input) -> bool { return is_zoned[input]; });
    if (is_zoned[position] && !column.IsVirtual()) positions.push_back(position);
  }
  return positions;
}

bool NeedsTableCopy(const sql::AlterTable& statement, const Table& old_table, const Table& table,
                    bool is_strict) {
  const DependencyGraph graph(table);
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    const std::optional<uint32_t> old_position = old_table.FindColumnById(column.id);
    if (column.is_hidden) continue;
    if (!old_position) {
      if (column.HasExpressionDefault() && !column.IsVirtual()) return true;
      continue;
    }
    const Column& old_column = old_table.columns[*old_position];
    if (!IsChangedInPlace(old_column.type, column.type,
                          graph.HasDependent(position, TableElement::Kind::kIndex)) ||
        (!is_strict && old_column.type.nullable && !column.type.nullable) ||
        (old_column.sequence_id == 0 && column.sequence_id != 0) ||
        old_column.generated_kind != column.generated_kind ||
        (column.IsGenerated() && old_column.default_expression != column.default_expression)) {
      return true;
    }
  }
  return InnodbChange(statement, old_table, table).NeedsCopy();
}

}  // namespace twinleaf::ddl

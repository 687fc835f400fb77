#include "ddl/definitions/table_validator.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/generated_columns.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/names.h"
#include "expression/settings_dependence.h"

namespace twinleaf::ddl {
namespace {

using catalog::Column;
using catalog::ForeignKey;
using catalog::ReferentialAction;
using catalog::SchemaState;
using catalog::Table;
using ElementKind = TableElement::Kind;

// Each rule returns the first problem of one element, and skips those of running jobs.
class TableValidator {
 public:
  explicit TableValidator(const Table& table) : table_(table), graph_(table) {}

  std::vector<Defect> ListDefects() && {
    AddDefect({ElementKind::kColumn}, "", ValidateSize());
    for (size_t i = 0; i < table_.columns.size(); ++i) {
      const Column& column = table_.columns[i];
      AddDefect({ElementKind::kColumn, i}, column.name, ValidateColumn(i), column.id);
    }
    ApplyRule(ElementKind::kIndex, table_.indexes, &TableValidator::ValidateIndex);
    AddDefect({ElementKind::kShardKey}, "", ValidateShardKey());
    ApplyRule(ElementKind::kForeignKey, table_.foreign_keys, &TableValidator::ValidateForeignKey);
    ApplyRule(ElementKind::kCheck, table_.checks, &TableValidator::ValidateCheck);
    return std::move(defects_);
  }

 private:
  void AddDefect(TableElement element, const std::string& name, Status status,
                 std::optional<catalog::ColumnId> column_id = std::nullopt) {
    if (!status.ok()) defects_.push_back({element, name, std::move(status), column_id});
  }

  template <typename Element>
  void ApplyRule(ElementKind kind, const std::vector<Element>& elements,
                 Status (TableValidator::*rule)(size_t) const) {
    for (size_t i = 0; i < elements.size(); ++i) {
      AddDefect({kind, i}, elements[i].name, (this->*rule)(i));
    }
  }

  Status ValidateSize() const {
    if (table_.next_column_id > catalog::kMaxColumnId) {
      return MakeError(errors::kTooManyColumns, "Table '{}' has had more than {} columns",
                       table_.name, catalog::kMaxColumnId);
    }
    if (std::ranges::all_of(table_.columns, &Column::is_hidden)) {
      return MakeError(errors::kNoColumns, "A table must have at least 1 column");
    }
    return ValidateDefinitionSize(table_.name, catalog::EncodeTable(table_).size());
  }

  Status ValidateColumn(size_t position) const {
    const Column& column = table_.columns[position];
    if (column.IsGenerated()) TL_RETURN_IF_ERROR(ValidateGeneratedColumn(table_, position, graph_));
    if (column.is_hidden) return OkStatus();
    if (table_.FindColumn(column.name) != position) {
      return MakeError(errors::kDuplicateColumnName, "Duplicate column name '{}'", column.name);
    }
    if (!column.ttl_interval.empty() && !column.type.HasDate()) {
      return MakeError(errors::kInvalidArgument,
                       "The TTL column '{}' must have the type DATE, DATETIME or TIMESTAMP",
                       column.name);
    }
    if (column.sequence_id != 0 && (table_.FindAutoIncrementColumn() != position ||
                                    !graph_.HasDependent(position, ElementKind::kIndex))) {
      return MakeError(errors::kInvalidAutoIncrement,
                       "Incorrect table definition; there can be only one auto column and it must "
                       "be defined as a key");
    }
    if (column.IsGenerated()) return OkStatus();
    TL_RETURN_IF_ERROR(ValidateDefault(column, table_));
    // An insertion evaluates the expression defaults by position, and then generates its number.
    for (const uint32_t input : graph_.GetColumns({ElementKind::kColumn, position})) {
      if (input >= position && table_.columns[input].HasExpressionDefault()) {
        return MakeError(errors::kDefaultReadsLaterColumn,
                         "Default value expression of column '{}' cannot refer to a column defined "
                         "after it if that column has an expression as default value.",
                         column.name);
      }
      if (table_.columns[input].IsGenerated())
        return MakeUnsupportedError("a default that reads a generated column");
      if (table_.columns[input].sequence_id != 0) {
        return MakeError(
            errors::kDefaultReadsAutoIncrement,
            "Default value expression of column '{}' cannot refer to an auto-increment column.",
            column.name);
      }
    }
    return OkStatus();
  }

  // Without a primary key, MySQL takes the first unique key without NULL for one.
  const catalog::Index* FindEffectivePrimaryKey() const {
    const auto found = std::ranges::find_if(table_.indexes, [this](const catalog::Index& index) {
      return index.is_unique && !index.is_hidden &&
             std::ranges::none_of(index.columns, [this](const auto& part) {
               return part.prefix_length != 0 || table_.columns[part.position].type.nullable;
             });
    });
    return found == table_.indexes.end() ? nullptr : &*found;
  }

  Status ValidateFulltextIndex(const catalog::Index& index) const {
    const Collation collation = table_.columns[index.columns[0].position].type.collation;
    for (const catalog::IndexColumn& part : index.columns) {
      const Column& column = table_.columns[part.position];
      if (!IsText(column.type) || column.type.IsBinaryString() ||
          column.type.collation != collation) {
        return MakeError(errors::kInvalidFulltextColumn,
                         "Column '{}' cannot be part of FULLTEXT index", column.name);
      }
      if (column.IsVirtual()) {
        return MakeError(errors::kUnsupportedOnGeneratedColumn,
                         "The virtual generated column '{}' cannot be part of a FULLTEXT index",
                         column.name);
      }
      if (part.is_descending) {
        return MakeError(errors::kIncorrectUsage,
                         "Incorrect usage of fulltext index and explicit index order");
      }
    }
    if (collation == GetCurrentVersion(collation)) return OkStatus();
    return MakeUnsupportedError("a full-text index on a column with a legacy collation");
  }

  Status ValidateIndex(size_t index_position) const {
    const catalog::Index& index = table_.indexes[index_position];
    if (index.is_hidden) return OkStatus();
    if (index.is_fulltext) return ValidateFulltextIndex(index);
    if (index.is_invisible && &index == FindEffectivePrimaryKey())
      return MakeError(errors::kInvisiblePrimaryKey, "A primary key index cannot be invisible");
    uint64_t key_size = 0;
    for (const catalog::IndexColumn& part : index.columns) {
      const Column& column = table_.columns[part.position];
      const DataType& type = column.type;
      if (type.id == TypeId::kJson) {
        return MakeError(errors::kJsonKey, "JSON column '{}' cannot be indexed", column.name);
      }
      if (type.id == TypeId::kText && part.prefix_length == 0) {
        return MakeError(errors::kTextKeyWithoutLength,
                         "BLOB/TEXT column '{}' used in key specification without a key length",
                         column.name);
      }
      if (part.prefix_length != 0 && index_position == 0) {
        return MakeUnsupportedError("a prefix length in a primary key");
      }
      if (IsText(type)) {
        key_size += uint64_t{part.prefix_length != 0 ? part.prefix_length : type.length} *
                    GetCollationInfo(type.collation).max_bytes_per_character;
      }
    }
    if (key_size > kMaxKeySize) {
      return MakeError(errors::kKeyTooLong,
                       "Specified key was too long; max key length is {} bytes", kMaxKeySize);
    }
    if (index.is_declared_local && index.is_global) {
      return MakeError(
          errors::kInvalidArgument,
          "The unique key '{}' cannot be LOCAL, because it lacks a column of the shard key",
          index.name);
    }
    if (!index.has_duplicates) return OkStatus();
    return MakeError(errors::kDuplicateEntry,
                     "Rows repeat values of the unique key '{}', so the table refuses writes. Drop "
                     "that key, correct the rows, and add the key again",
                     index.name);
  }

  Status ValidateShardKey() const {
    for (const uint32_t position : table_.shard_key) {
      if (table_.columns[position].type.id != TypeId::kJson) continue;
      return MakeError(errors::kJsonKey, "JSON column '{}' cannot be in a shard key",
                       table_.columns[position].name);
    }
    return OkStatus();
  }

  static bool SetsNull(const ForeignKey& key) {
    return key.on_delete == ReferentialAction::kSetNull ||
           key.on_update == ReferentialAction::kSetNull;
  }

  Status ValidateForeignKey(size_t index) const {
    const ForeignKey& key = table_.foreign_keys[index];
    if (key.state != SchemaState::kPublic) return OkStatus();
    for (const uint32_t position : key.columns) {
      if (!SetsNull(key) || table_.columns[position].type.nullable) continue;
      return MakeError(
          errors::kSetNullOnRequiredColumn,
          "Column '{}' cannot be NOT NULL: needed in a foreign key constraint '{}' SET NULL",
          table_.columns[position].name, key.name);
    }
    if (HasIndexOn(table_, key.columns)) return OkStatus();
    return MakeError(errors::kIndexNeededByForeignKey,
                     "Foreign key constraint '{}' needs an index on its columns", key.name);
  }

  Status ValidateCheck(size_t index) const {
    const catalog::CheckConstraint& check = table_.checks[index];
    if (check.state != SchemaState::kPublic) return OkStatus();
    TL_ASSIGN_OR_RETURN(const auto condition, BindStoredExpression(check.expression, table_));
    if (!expression::IsAllowedInDefinition(*condition)) {
      return MakeError(errors::kDisallowedCheckFunction,
                       "An expression of a check constraint '{}' contains a disallowed function.",
                       check.name);
    }
    // A referential action tests no check.
    for (const uint32_t position : graph_.GetColumns({ElementKind::kCheck, index})) {
      for (const size_t key_index : graph_.ListDependents(position, ElementKind::kForeignKey)) {
        const ForeignKey& key = table_.foreign_keys[key_index];
        if (!SetsNull(key) && key.on_update != ReferentialAction::kCascade) continue;
        return MakeError(errors::kCheckOnReferencingColumn,
                         "Check constraint '{}' cannot use a column that the referential action of "
                         "foreign key constraint '{}' changes.",
                         check.name, key.name);
      }
    }
    return OkStatus();
  }

  const Table& table_;
  const DependencyGraph graph_;
  std::vector<Defect> defects_;
};

}  // namespace

std::vector<Defect> ListDefects(const Table& table, ParentFinder find_parent) {
  std::vector<Defect> defects = TableValidator(table).ListDefects();
  std::ranges::move(ListReferenceDefects(table, find_parent), std::back_inserter(defects));
  return defects;
}

std::vector<Defect> ListReferenceDefects(const Table& child, ParentFinder find_parent) {
  std::vector<Defect> defects;
  for (size_t i = 0; i < child.foreign_keys.size(); ++i) {
    const ForeignKey& key = child.foreign_keys[i];
    if (key.state != SchemaState::kPublic) continue;
    const catalog::TablePointer parent = find_parent(key);
    Status status = parent != nullptr ? catalog::ValidateReference(child, key, *parent)
                                      : MakeError(errors::kMissingParent,
                                                  "Failed to open the referenced table '{}.{}'",
                                                  key.parent_database, key.parent_table);
    if (!status.ok())
      defects.push_back({{ElementKind::kForeignKey, i}, key.name, std::move(status)});
  }
  return defects;
}

std::vector<Defect> ListDefects(const Table& table, const catalog::Catalog& catalog) {
  return ListDefects(table, [&](const ForeignKey& key) {
    return catalog.FindTable(key.parent_database, key.parent_table);
  });
}

}  // namespace twinleaf::ddl

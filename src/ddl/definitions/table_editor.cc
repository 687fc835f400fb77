#include "ddl/definitions/table_editor.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/dependency_graph.h"
#include "ddl/definitions/generated_columns.h"
#include "ddl/migrations/former_definitions.h"
#include "ddl/names.h"
#include "sql/formatter.h"
#include "sql/parser.h"
#include "types/migrations/legacy_collations.h"

namespace twinleaf::ddl {
namespace {

using catalog::AreNamesEqual;
using catalog::Column;
using catalog::ForeignKey;
using catalog::Index;
using catalog::IndexColumn;
using catalog::Table;

constexpr size_t kMaxIndexCount = 64;
constexpr size_t kMaxKeyPartCount = 16;
constexpr size_t kMaxConstraintCount = 1024;

StatusOr<uint32_t> FindKeyColumn(const Table& table, std::string_view name) {
  if (const std::optional<uint32_t> position = table.FindColumn(name)) return *position;
  return MakeError(errors::kUnknownKeyColumn, "Key column '{}' doesn't exist in table", name);
}

Status RefuseVirtualParentColumns(const catalog::ForeignKey& key, const Table& parent) {
  for (const std::string& name : key.parent_columns) {
    const std::optional<uint32_t> position = parent.FindColumn(name);
    if (!position || !parent.columns[*position].IsVirtual()) continue;
    return MakeError(errors::kVirtualColumnInForeignKey,
                     "Foreign key '{}' references the virtual column '{}', which is not supported.",
                     key.name, name);
  }
  return OkStatus();
}

template <typename Constraint>
bool HasName(const std::vector<Constraint>& constraints, std::string_view name) {
  return std::ranges::any_of(
      constraints, [&](const Constraint& other) { return AreNamesEqual(other.name, name); });
}

// A generated name, TABLE_`infix`_N, can exceed the length limit. Its dump must load all the same.
Status ValidateConstraintName(std::string_view name, const Table& table, std::string_view infix) {
  const std::string prefix = fmt::format("{}_{}_", table.name, infix);
  if (name.starts_with(prefix)) name.remove_prefix(prefix.size() - 1);
  return ValidateName(name, NameKind::kIndex);
}

// Names the unnamed constraints of one statement TABLE_INFIX_N, as MySQL does. A replicated
// statement refers to them by MySQL's names.
class ConstraintNamer {
 public:
  // N starts above that of each of `counted` that has such a name.
  template <typename Constraints>
  ConstraintNamer(const Table& table, std::string_view infix, const Constraints& counted)
      : prefix_(fmt::format("{}_{}_", table.name, infix)) {
    for (const auto& constraint : counted) {
      const std::string& name = constraint.name;
      uint32_t number = 0;
      std::from_chars(name.data() + std::min(prefix_.size(), name.size()),
                      name.data() + name.size(), number);
      if (name == FormatName(number)) number_ = std::max<uint64_t>(number_, number);
    }
  }

  // Skips the names that the table or the statement has.
  template <typename Constraints, typename Definitions>
  std::string TakeName(const Constraints& constraints, const Definitions& definitions) {
    while (true) {
      std::string name = FormatName(++number_);
      if (!HasName(constraints, name) && !HasName(definitions, name)) return name;
    }
  }

 private:
  std::string FormatName(uint64_t number) const { return prefix_ + std::to_string(number); }

  const std::string prefix_;
  uint64_t number_ = 0;
};

Status ChooseIndexName(const sql::IndexDefinition& definition, const Table& table, Index& index) {
  if (definition.kind == sql::IndexDefinition::Kind::kPrimary) {
    index.name = kPrimaryIndexName;
    if (table.FindIndex(index.name) == nullptr) return OkStatus();
    return MakeError(errors::kMultiplePrimaryKeys, "Multiple primary key defined");
  }
  if (definition.name.empty()) {
    const Column& first_column = table.columns[index.columns[0].position];
    const std::string base =
        first_column.IsIndexExpression() ? "functional_index" : first_column.name;
    index.name = base;
    for (int suffix = 2;
         table.FindIndex(index.name) != nullptr || AreNamesEqual(index.name, kPrimaryIndexName);
         ++suffix) {
      index.name = fmt::format("{}_{}", base, suffix);
    }
    return OkStatus();
  }
  index.name = definition.name;
  return ValidateNewIndexName(index.name, table);
}

Status AddIndex(const sql::IndexDefinition& definition, Table& table, ChangeBuilder& builder) {
  if (definition.parts.size() > kMaxKeyPartCount) {
    return MakeError(errors::kTooManyKeyParts, "Too many key parts specified; max {} parts allowed",
                     kMaxKeyPartCount);
  }
  if (std::ranges::count(table.indexes, false, &Index::is_hidden) == kMaxIndexCount) {
    return MakeError(errors::kTooManyIndexes, "Too many keys specified; max {} keys allowed",
                     kMaxIndexCount);
  }
  Index index{.id = builder.AllocateId(),
              .is_unique = definition.kind <= sql::IndexDefinition::Kind::kUnique,
              .is_global = definition.is_global && table.IsSharded(),
              .comment = definition.comment,
              .is_declared_local = definition.is_local,
              .is_fulltext = definition.kind == sql::IndexDefinition::Kind::kFulltext,
              .is_invisible = definition.is_invisible};
  index.folds_dotted_i =
      index.is_fulltext && builder.session().active_version >= cluster_version::kSafetyFixes;
  if (index.is_fulltext && definition.is_global)
    return MakeUnsupportedError("a GLOBAL full-text index");
  for (sql::KeyPart part : definition.parts) {
    TL_ASSIGN_OR_RETURN(const uint32_t position,
                        part.expression != nullptr
                            ? AddIndexExpression(*part.expression, definition.kind, table)
                            : FindKeyColumn(table, part.column));
    // As in MySQL, a full-text index has the whole text.
    if (index.is_fulltext) part.prefix_length = 0;
    if (std::ranges::count(index.columns, position, &IndexColumn::position) != 0) {
      return MakeError(errors::kDuplicateColumnName, "Duplicate column name '{}'", part.column);
    }
    DataType& type = table.columns[position].type;
    if (part.prefix_length != 0 && (!IsText(type) || part.prefix_length > type.length)) {
      return MakeError(errors::kInvalidPrefix,
                       "Incorrect prefix key; '{}' isn't a string of {} characters or more",
                       part.column, part.prefix_length);
    }
    if (definition.kind == sql::IndexDefinition::Kind::kPrimary) type.nullable = false;
    index.columns.push_back({position, part.prefix_length, part.is_descending,
                             /*truncates_sort_key=*/part.prefix_length != 0 && !index.is_unique});
  }
  TL_RETURN_IF_ERROR(ChooseIndexName(definition, table, index));
  table.indexes.push_back(std::move(index));
  return OkStatus();
}

// Takes the spelling of the parent's columns, or its primary key if `key` names no columns.
void ResolveParentColumns(const Table& parent, ForeignKey& key) {
  const Index* primary_index = parent.FindIndex(kPrimaryIndexName);
  if (key.parent_columns.empty() && primary_index != nullptr) {
    for (const IndexColumn& column : primary_index->columns) {
      key.parent_columns.push_back(parent.columns[column.position].name);
    }
  }
  for (std::string& name : key.parent_columns) {
    if (const std::optional<uint32_t> position = parent.FindColumn(name)) {
      name = parent.columns[*position].name;
    }
  }
}

Status AddForeignKey(const sql::ForeignKeyDefinition& definition,
                     absl::FunctionRef<std::string()> make_name, Table& table,
                     ChangeBuilder& builder) {
  ForeignKey key{.name = definition.name,
                 .parent_database = definition.parent.database.empty() ? table.database
                                                                       : definition.parent.database,
                 .parent_table = definition.parent.name,
                 .parent_columns = definition.parent_columns,
                 .on_delete = static_cast<catalog::ReferentialAction>(definition.on_delete),
                 .on_update = static_cast<catalog::ReferentialAction>(definition.on_update)};
  if (key.name.empty()) {
    key.name = make_name();
  } else {
    TL_RETURN_IF_ERROR(ValidateConstraintName(key.name, table, "ibfk"));
  }
  if (HasName(table.foreign_keys, key.name)) {
    return MakeError(errors::kDuplicateForeignKey, "Duplicate foreign key constraint name '{}'",
                     key.name);
  }
  sql::IndexDefinition index{.name =
                                 definition.name.empty() ? definition.index_name : definition.name};
  for (const std::string& name : definition.columns) {
    TL_ASSIGN_OR_RETURN(key.columns.emplace_back(), FindKeyColumn(table, name));
    index.parts.push_back({name});
  }
  if (!HasIndexOn(table, key.columns)) TL_RETURN_IF_ERROR(AddIndex(index, table, builder));

  const Table* parent = &table;
  if (!key.References(table)) {
    TL_ASSIGN_OR_RETURN(const catalog::TablePointer found,
                        builder.LockTableIfExists({key.parent_database, key.parent_table}));
    parent = found.get();
  }
  if (parent == nullptr && builder.session().foreign_key_checks) {
    return MakeError(errors::kMissingParent, "Failed to open the referenced table '{}'",
                     key.parent_table);
  }
  if (parent != nullptr) ResolveParentColumns(*parent, key);
  if (key.parent_columns.size() != key.columns.size()) {
    return MakeError(errors::kReferenceMismatch,
                     "Incorrect foreign key definition for '{}': Key reference and table reference "
                     "don't match",
                     key.name);
  }
  if (parent != nullptr) TL_RETURN_IF_ERROR(ValidateReference(table, key, *parent));
  // A dump of release 0.4.0, which turns the checks off, can have such a key.
  if (parent != nullptr && builder.session().foreign_key_checks)
    TL_RETURN_IF_ERROR(RefuseVirtualParentColumns(key, *parent));
  table.foreign_keys.push_back(std::move(key));
  return OkStatus();
}

Status AddCheck(const sql::CheckDefinition& definition, absl::FunctionRef<std::string()> make_name,
                Table& table) {
  catalog::CheckConstraint check{.name = definition.name, .is_enforced = definition.is_enforced};
  if (check.name.empty()) {
    check.name = make_name();
  } else {
    TL_RETURN_IF_ERROR(ValidateConstraintName(check.name, table, "chk"));
  }
  if (HasName(table.checks, check.name)) {
    return MakeError(errors::kDuplicateCheck, "Duplicate check constraint name '{}'.", check.name);
  }
  check.expression = sql::FormatExpression(*definition.condition, {[&](const std::string& name) {
    const std::optional<uint32_t> position = table.FindColumn(name);
    return position.has_value() ? table.columns[*position].name : name;
  }});
  table.checks.push_back(std::move(check));
  return OkStatus();
}

}  // namespace

Status InsertColumn(const sql::ColumnDefinition& definition, uint32_t position, Table& table,
                    ChangeBuilder& builder) {
  if (table.columns.size() >= kMaxColumnCount)
    return MakeError(errors::kTooManyColumns, "Too many columns");
  TL_ASSIGN_OR_RETURN(Column column, BuildColumn(definition, table, builder.evaluation()));
  column.id = table.next_column_id++;
  if (definition.is_auto_increment) column.sequence_id = builder.AllocateId();
  std::vector<Column> columns = table.columns;
  columns.insert(columns.begin() + position, std::move(column));
  ReplaceColumns(std::move(columns), table);
  return OkStatus();
}

void ReplaceColumns(std::vector<Column> columns, Table& table) {
  constexpr uint32_t kRemoved = UINT32_MAX;
  const std::vector<Column> old_columns = std::exchange(table.columns, std::move(columns));
  const auto update = [&](uint32_t& position) {
    position = table.FindColumnById(old_columns[position].id).value_or(kRemoved);
  };
  for (Index& index : table.indexes) {
    std::ranges::for_each(index.columns, update, &IndexColumn::position);
    if (std::ranges::count(std::span(index.columns).first(index.lookup_part_count), kRemoved,
                           &IndexColumn::position) != 0) {
      index.lookup_part_count = 0;
    }
    std::erase_if(index.columns, [](const IndexColumn& part) { return part.position == kRemoved; });
  }
  std::erase_if(table.indexes, [](const Index& index) { return index.columns.empty(); });
  for (ForeignKey& key : table.foreign_keys) std::ranges::for_each(key.columns, update);
  std::ranges::for_each(table.shard_key, update);
  std::erase(table.shard_key, kRemoved);
}

Status ValidateNewIndexName(std::string_view name, const Table& table) {
  TL_RETURN_IF_ERROR(ValidateName(name, NameKind::kIndex));
  if (AreNamesEqual(name, kPrimaryIndexName)) {
    return MakeError(errors::kInvalidIndexName, "Incorrect index name '{}'", name);
  }
  if (table.FindIndex(name) == nullptr) return OkStatus();
  return MakeError(errors::kDuplicateIndex, "Duplicate key name '{}'", name);
}

Status SetShardKey(const std::vector<std::string>& names, const sql::TableOptions& options,
                   Table& table) {
  if (names.empty() && !options.is_unsharded) return OkStatus();
  if (table.is_reference) {
    return MakeError(errors::kInvalidArgument, "A reference table cannot {}",
                     names.empty() ? "be UNSHARDED" : "have a SHARD KEY");
  }
  if (options.is_unsharded && !names.empty()) {
    return MakeError(errors::kInvalidArgument, "An UNSHARDED table cannot have a SHARD KEY");
  }
  table.has_explicit_shard_key = true;
  table.shard_key.clear();
  for (const std::string& name : names) {
    const std::optional<uint32_t> position = table.FindColumn(name);
    if (!position.has_value()) {
      return MakeError(errors::kUnknownColumn, "Unknown column '{}' in 'SHARD KEY'", name);
    }
    if (std::ranges::count(table.shard_key, *position) != 0) {
      return MakeError(errors::kInvalidArgument, "Column '{}' is repeated in the SHARD KEY", name);
    }
    table.shard_key.push_back(*position);
  }
  return OkStatus();
}

void SetRowFormat(const sql::TableOptions& options, Table& table, const ChangeBuilder& builder) {
  if (builder.session().active_version < cluster_version::kSafetyFixes) return;
  table.has_dynamic_row_format =
      options.has_dynamic_row_format.value_or(table.has_dynamic_row_format);
}

Status AddConstraints(const sql::TableElements& elements, Table& table, ChangeBuilder& builder,
                      std::span<const catalog::ForeignKey> old_keys) {
  if (table.foreign_keys.size() + table.checks.size() + elements.foreign_keys.size() +
          elements.checks.size() >
      kMaxConstraintCount) {
    return MakeError(errors::kTooManyIndexes, "Too many constraints specified; max {} allowed",
                     kMaxConstraintCount);
  }
  for (const auto& index : elements.indexes) TL_RETURN_IF_ERROR(AddIndex(index, table, builder));
  // MySQL counts the foreign keys that the statement drops, but not the checks.
  ConstraintNamer key_namer(table, "ibfk", old_keys);
  ConstraintNamer check_namer(table, "chk", table.checks);
  const auto name_key = [&] {
    return key_namer.TakeName(table.foreign_keys, elements.foreign_keys);
  };
  const auto name_check = [&] { return check_namer.TakeName(table.checks, elements.checks); };
  for (const auto& key : elements.foreign_keys)
    TL_RETURN_IF_ERROR(AddForeignKey(key, name_key, table, builder));
  for (const auto& check : elements.checks) TL_RETURN_IF_ERROR(AddCheck(check, name_check, table));
  return CheckFormerReleaseAccepts(table, builder.session().active_version);
}

void ChoosePrimaryIndex(Table& table, ChangeBuilder& builder) {
  auto primary = std::ranges::find(table.indexes, kPrimaryIndexName, &Index::name);
  if (primary == table.indexes.end()) {
    const auto position = static_cast<uint32_t>(table.columns.size());
    table.columns.push_back({.id = table.next_column_id++,
                             .name = "row key ",
                             .type = DataType::BigInt(true).WithNullable(false),
                             .is_hidden = true,
                             .sequence_id = builder.AllocateId()});
    primary = table.indexes.insert(primary, {.id = builder.AllocateId(),
                                             .name = std::string(kPrimaryIndexName),
                                             .columns = {{position}},
                                             .is_unique = true,
                                             .is_hidden = true});
  }
  std::rotate(table.indexes.begin(), primary, primary + 1);
  if (table.is_reference) return;
  if (!table.has_explicit_shard_key) {
    table.shard_key.clear();
    for (const IndexColumn& part : table.indexes[0].columns)
      table.shard_key.push_back(part.position);
  }
  // A hidden key is unique by construction.
  if (!table.HasHiddenKey() && !table.ContainsShardKey(table.indexes[0])) {
    Index uniqueness_index = table.indexes[0];
    uniqueness_index.id = builder.AllocateId();
    uniqueness_index.lookup_part_count = 0;
    uniqueness_index.is_global = uniqueness_index.is_hidden = true;
    table.indexes.push_back(std::move(uniqueness_index));
  }
}

void RemoveHiddenParts(Table& table) {
  std::erase_if(table.indexes, [](const Index& index) { return index.is_hidden; });
  std::vector<Column> columns = table.columns;
  std::erase_if(columns,
                [](const Column& column) { return column.is_hidden && !column.IsGenerated(); });
  ReplaceColumns(std::move(columns), table);
}

void ReplaceStorage(Table& table, ChangeBuilder& builder) {
  for (Index& index : table.indexes) {
    index.id = builder.AllocateId();
    if (std::exchange(index.has_duplicates, false)) index.state = catalog::SchemaState::kPublic;
  }
  for (Column& column : table.columns) {
    if (column.sequence_id != 0) column.sequence_id = builder.AllocateId();
    if (column.sequence_mode == catalog::SequenceMode::kChanging)
      column.sequence_mode = catalog::SequenceMode::kOrdered;
  }
  for (catalog::MaterializedView& view : table.materialized_views) {
    view.id = builder.AllocateId();
    view.is_readable = true;
  }
}

void NormalizeIndexes(Table& table) {
  for (Index& index : table.indexes) {
    for (IndexColumn& part : index.columns) {
      const DataType& type = table.columns[part.position].type;
      if (!IsText(type) || (type.id != TypeId::kText && part.prefix_length >= type.length)) {
        part.prefix_length = 0;
      }
    }
    const bool stores_rows = &index == &table.indexes.front();
    index.is_global =
        !stores_rows && table.IsSharded() && (index.is_global || table.RequiresGlobalIndex(index));
  }
}

bool HasIndexOn(const Table& table, std::span<const uint32_t> columns) {
  return std::ranges::any_of(table.indexes,
                             [&](const Index& index) { return index.StartsWith(columns); });
}

bool IsDefaultChecked(const Table& table, const Column& column) {
  const std::string call = fmt::format("default({})", sql::QuoteIdentifier(column.name));
  return std::ranges::any_of(table.checks, [&](const catalog::CheckConstraint& check) {
    return check.expression.find(call) != std::string::npos;
  });
}

bool IsKeyColumn(const Table& table, uint32_t position) {
  return std::ranges::count(table.shard_key, position) != 0 ||
         std::ranges::count(table.GetPrimaryIndex().columns, position, &IndexColumn::position) != 0;
}

bool DependsOnWeights(const Table& table, uint32_t position) {
  const DependencyGraph graph(table);
  return graph.HasDependent(position, TableElement::Kind::kCheck) ||
         std::ranges::any_of(graph.ListDependents(position, TableElement::Kind::kColumn),
                             [&](size_t index) { return table.columns[index].IsGenerated(); }) ||
         (!table.columns[position].type.HasMembers() && graph.IsInKey(position));
}

bool HasLegacyEquality(const DataType& type) {
  return !type.HasMembers() &&
         AreDifferentVersions(type.collation, GetCurrentVersion(type.collation));
}

StatusOr<std::string> RenameColumns(std::string_view text,
                                    const std::function<std::string(const std::string&)>& rename) {
  TL_ASSIGN_OR_RETURN(const sql::ExpressionPointer parsed, sql::ParseExpression(text));
  return sql::FormatExpression(*parsed, {rename});
}

}  // namespace twinleaf::ddl

#include "binlog/schema_statements.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "base/errors.h"
#include "binlog/mysql_definition.h"
#include "binlog/sql_mode_flags.h"
#include "ddl/definitions/mysql_table_copy.h"
#include "ddl/definitions/routines.h"
#include "ddl/definitions/statements.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/definitions/zoned_checks.h"
#include "ddl/names.h"
#include "introspection/definition_text.h"
#include "introspection/information_schema.h"
#include "sql/formatter.h"
#include "types/format.h"
#include "types/row_encoding.h"
#include "types/utf8.h"

namespace twinleaf::binlog {
namespace {

using catalog::Catalog;
using catalog::Column;
using catalog::Table;
using catalog::TablePointer;
using introspection::Syntax;
using introspection::TableElement;
using sql::QuoteIdentifier;
using Clauses = std::vector<std::string>;
using ViewSources = decltype(catalog::View::sources);

bool IsOmitted(std::string_view database) {
  return ddl::IsInternalName(database) || database == kReplicationDatabase;
}

template <typename Object>
std::string QualifyName(const Object& object) {
  return QuoteIdentifier(object.database) + "." + QuoteIdentifier(object.name);
}

Table RemoveDistribution(Table table) {
  table.is_reference = table.has_explicit_shard_key = false;
  for (catalog::Index& index : table.indexes) index.is_global = index.is_declared_local = false;
  return table;
}

// The text names the collation, so it does not depend on the table's.
// Returns the visible column of `old_table` whose values `column` takes over.
std::optional<uint32_t> FindSourceColumn(const Table& old_table, const Table& table,
                                         const Column& column) {
  const std::optional<uint32_t> position = old_table.FindColumnById(column.id);
  if (!position || !old_table.columns[*position].is_hidden) return position;
  if (column.IsGenerated()) {
    // It is computed again in any case. Unlike DROP COLUMN, CHANGE COLUMN keeps the indexes.
    const std::optional<uint32_t> source = old_table.FindColumn(column.name);
    if (!source || old_table.columns[*source].IsVirtual() != column.IsVirtual())
      return std::nullopt;
    const std::optional<uint32_t> kept = table.FindColumnById(old_table.columns[*source].id);
    return !kept || table.columns[*kept].is_hidden ? source : std::nullopt;
  }
  const Column& hidden = old_table.columns[*position];
  if (hidden.generation_mode != catalog::GenerationMode::kEveryWrite) return std::nullopt;
  for (uint32_t i = 0; i < old_table.columns.size(); ++i) {
    if (hidden.generation_expression == QuoteIdentifier(old_table.columns[i].name)) return i;
  }
  return std::nullopt;
}

// The settings of a job on which the values that it has computed depend.
struct ValueSettings {
  TimeZone time_zone;
  std::optional<WallTime> statement_time;
  // The job has rounded floating-point values, or computed a STORED column that depends on the time
  // zone again. A replica does so only if it copies the table.
  bool needs_table_copy = false;
};

// As in MySQL, the result has a time zone only if that is used: a replica may not know its name.
ValueSettings GetValueSettings(const Table& old_table, const Table& table) {
  ValueSettings settings;
  if (!old_table.change_settings) return settings;
  for (const Column& column : table.columns) {
    const std::optional<uint32_t> position = old_table.FindColumnById(column.id);
    if ((column.is_hidden && !column.IsIndexExpression()) || !position) continue;
    if (const Column& old_column = old_table.columns[*position];
        !old_column.is_hidden || old_column.IsIndexExpression()) {
      continue;
    }
    const std::optional<uint32_t> source = FindSourceColumn(old_table, table, column);
    bool uses_time_zone = false;
    if (source && !column.IsGenerated()) {
      const TypeId old_type = old_table.columns[*source].type.id;
      settings.needs_table_copy |=
          ddl::HaveSameFloatingPointFormat(old_table.columns[*source].type, column.type);
      if (old_type == TypeId::kTime && column.type.HasDate())
        settings.statement_time = old_table.change_settings->statement_time;
      uses_time_zone = ddl::MayConvertWithTimeZone(old_table.columns[*source].type, column.type);
    } else if (column.IsGenerated() || column.HasExpressionDefault()) {
      uses_time_zone = ddl::MayComputeWithTimeZone(table, column);
    }
    if (uses_time_zone) settings.time_zone = old_table.change_settings->time_zone;
  }
  // A replica validates all checks when it adds one or copies the table.
  if (std::ranges::any_of(table.checks,
                          [&](const auto& check) { return ddl::IsZonedCheck(check, table); }))
    settings.time_zone = old_table.change_settings->time_zone;
  // A job gives such a column a new id or, in a key, compares its values in a condition.
  for (const uint32_t position : ddl::ListZonedStoredColumns(old_table)) {
    const Column& old_column = old_table.columns[position];
    const bool is_replaced = std::ranges::any_of(table.columns, [&](const Column& column) {
      return !column.is_hidden && column.id != old_column.id && column.IsGenerated() &&
             FindSourceColumn(old_table, table, column) == position;
    });
    if (is_replaced || std::ranges::count(old_table.checks, ddl::MakeValueConditionName(old_column),
                                          &catalog::CheckConstraint::name) != 0) {
      settings.time_zone = old_table.change_settings->time_zone;
      settings.needs_table_copy |= is_replaced;
    }
  }
  return settings;
}

// Without a strict SQL mode, a replica copies the table to make a column NOT NULL, and so computes
// the STORED columns again. A job that has kept the id of that column has found no NULL in it.
bool NeedsStrictMode(const Table& old_table, const Table& table) {
  // A job also rewrites a text for a new collation, which changes no value.
  const auto find_kept_type = [&](const Column& column) -> const DataType* {
    const std::optional<uint32_t> source = FindSourceColumn(old_table, table, column);
    if (column.is_hidden || !source) return nullptr;
    const Column& old_column = old_table.columns[*source];
    const bool keeps_text = column.type.IsString() && !column.IsGenerated() &&
                            ddl::IsChangedInPlace(old_column.type, column.type, false) &&
                            old_table.change_settings &&
                            !old_table.change_settings->adjusts_invalid_values;
    return old_column.id == column.id || keeps_text ? &old_column.type : nullptr;
  };
  const auto becomes_not_null = [&](const Column& column) {
    const DataType* old_type = find_kept_type(column);
    return old_type != nullptr && old_type->nullable && !column.type.nullable;
  };
  const auto is_converted = [&](const Column& column) {
    return !column.is_hidden && FindSourceColumn(old_table, table, column) &&
           find_kept_type(column) == nullptr;
  };
  return std::ranges::any_of(table.columns, becomes_not_null) &&
         std::ranges::none_of(table.columns, is_converted) &&
         !ddl::ListZonedStoredColumns(table).empty();
}

// A replica has an index for a column that was unindexed before. Its name is unknown, because the
// table can have been created by hand.
bool NeedsAutoIncrementIndex(const Table& old_table, const Table& table) {
  const std::optional<uint32_t> position = FindUnindexedAutoIncrementColumn(table);
  if (!position) return false;
  const std::optional<uint32_t> old_position = FindUnindexedAutoIncrementColumn(old_table);
  return !old_position ||
         old_position != FindSourceColumn(old_table, table, table.columns[*position]);
}

// A replica pads new or converted values only in a column of the real type. So this gives such
// columns of the adapted `definition` that type, and returns the clauses that adapt them
// afterwards.
Clauses KeepPadding(const Table& old_table, const Table& table, Table& definition) {
  Clauses clauses;
  for (size_t i = 0; i < table.columns.size(); ++i) {
    const DataType& type = table.columns[i].type;
    Column& column = definition.columns[i];
    if (type.id != TypeId::kChar || column.type.id == TypeId::kChar) continue;
    const std::optional<uint32_t> source = FindSourceColumn(old_table, table, column);
    if (source && old_table.columns[*source].type.WithNullable(true) == type.WithNullable(true))
      continue;
    clauses.push_back("MODIFY COLUMN " +
                      introspection::FormatColumn({}, column, {}, Syntax::kPortable));
    column.type = type;
  }
  return clauses;
}

// Removes the constraints whose logged names are their own both before and after a RENAME TABLE,
// which adapts those by itself.
template <typename Constraint>
void RemoveAdaptedConstraints(std::vector<Constraint>& old_constraints,
                              std::vector<Constraint>& constraints) {
  for (size_t i = std::min(old_constraints.size(), constraints.size()); i-- > 0;) {
    if (old_constraints[i].name.starts_with('#') || constraints[i].name.starts_with('#')) continue;
    old_constraints.erase(old_constraints.begin() + i);
    constraints.erase(constraints.begin() + i);
  }
}

// The clauses of consecutive ALTER TABLE statements.
class TableAlteration {
 public:
  TableAlteration(const Table& old_table, const Table& new_table, bool ignores_constraints,
                  TimeZone time_zone, Syntax syntax)
      : old_(old_table), new_(new_table), time_zone_(time_zone), syntax_(syntax) {
    AddColumnClauses();
    auto old_elements = introspection::ListTableElements(RemoveDistribution(old_), syntax);
    auto new_elements = introspection::ListTableElements(RemoveDistribution(new_), syntax);
    if (syntax == Syntax::kPortable &&
        (new_.FindIndex(ddl::kPrimaryIndexName) == nullptr ||
         !ddl::ListZonedStoredColumns(new_).empty() || ChangesIndexVisibility())) {
      AddClausesOfKeptIndexes(old_elements, new_elements);
    }
    const auto is_unchanged = [&](const TableElement& element, const auto& others) {
      return (ignores_constraints && element.is_constraint) ||
             (std::ranges::count(others, element.definition, &TableElement::definition) != 0 &&
              !MayNameReplacedColumn(element));
    };
    for (const TableElement& element : old_elements) {
      if (is_unchanged(element, new_elements)) continue;
      (element.is_constraint ? first : main).push_back("DROP " + element.reference);
    }
    bool has_fulltext_index = ChangesFulltextColumn();
    for (const TableElement& element : new_elements) {
      if (is_unchanged(element, old_elements)) continue;
      const bool is_separate = syntax_ == Syntax::kPortable &&
                               element.definition.starts_with("FULLTEXT") &&
                               std::exchange(has_fulltext_index, true);
      Clauses& clauses = element.is_constraint ? last : is_separate ? separate : main;
      clauses.push_back("ADD " + element.definition);
    }
    if (old_.collation != new_.collation) main.push_back("COLLATE=" + new_.collation);
    if (old_.comment != new_.comment) main.push_back("COMMENT=" + QuoteString(new_.comment));
    if (old_.has_dynamic_row_format != new_.has_dynamic_row_format) {
      main.emplace_back(new_.has_dynamic_row_format ? "ROW_FORMAT=DYNAMIC" : "ROW_FORMAT=DEFAULT");
    }
    if (old_.auto_increment_start != new_.auto_increment_start) {
      main.push_back(fmt::format("AUTO_INCREMENT={}", new_.auto_increment_start));
    }
  }

  // MySQL cannot drop and add a constraint of one name in the same statement.
  Clauses first;
  Clauses main;
  Clauses separate;  // MySQL adds one full-text index at a time.
  Clauses last;

 private:
  std::string FormatColumn(const Column& column, TimeZone time_zone = {}) const {
    return introspection::FormatColumn({}, column, time_zone, syntax_);
  }

  // The same text then describes another element.
  bool MayNameReplacedColumn(const TableElement& element) const {
    return syntax_ == Syntax::kPortable &&
           std::ranges::any_of(new_.columns, [&](const Column& column) {
             if (column.is_hidden ||
                 element.definition.find(QuoteIdentifier(column.name)) == std::string::npos) {
               return false;
             }
             const std::optional<uint32_t> namesake = old_.FindColumn(column.name);
             return namesake && namesake != FindSourceColumn(old_, new_, column);
           });
  }

  // MySQL ignores DROP and ADD of an index that differs only in its visibility.
  bool ChangesIndexVisibility() const {
    return std::ranges::any_of(new_.indexes, [this](const catalog::Index& index) {
      const auto old_index = std::ranges::find(old_.indexes, index.id, &catalog::Index::id);
      return old_index != old_.indexes.end() && old_index->is_invisible != index.is_invisible;
    });
  }

  // MySQL builds a full-text index again if the type of one of its columns changes.
  bool ChangesFulltextColumn() const {
    const auto is_changed = [this](const catalog::IndexColumn& part) {
      const Column& column = new_.columns[part.position];
      const std::optional<uint32_t> source = FindSourceColumn(old_, new_, column);
      return source && old_.columns[*source].type != column.type;
    };
    return std::ranges::any_of(new_.indexes, [&](const catalog::Index& index) {
      const catalog::Index* old_index = old_.FindIndex(index.name);
      return index.is_fulltext && old_index != nullptr && old_index->is_fulltext &&
             std::ranges::any_of(index.columns, is_changed);
    });
  }

  // Removes the elements of an index that only gets another name, visibility or column names. DROP
  // and ADD could make a replica copy the table, and so compute its STORED columns again. They also
  // crash MySQL 8.4 if the index stands in for the primary key and another one could do so.
  void AddClausesOfKeptIndexes(std::vector<TableElement>& old_elements,
                               std::vector<TableElement>& new_elements) {
    const auto find_element = [](auto& elements, const catalog::Index& index) {
      return std::ranges::find(elements, "KEY " + QuoteIdentifier(index.name),
                               &TableElement::reference);
    };
    // An index that is being built or dropped can have the name of a visible one.
    const auto has_element = [](const catalog::Index& index) {
      return !index.is_hidden && index.state == catalog::SchemaState::kPublic;
    };
    for (const catalog::Index& old_index : old_.indexes) {
      const auto index = std::ranges::find(new_.indexes, old_index.id, &catalog::Index::id);
      if (index == new_.indexes.end() || !has_element(old_index) || !has_element(*index) ||
          old_index.is_unique != index->is_unique || old_index.comment != index->comment ||
          !ddl::HaveSameParts(old_, old_index, new_, *index)) {
        continue;
      }
      const bool is_renamed = old_index.name != index->name;
      const bool changes_visibility = old_index.is_invisible != index->is_invisible;
      const auto old_element = find_element(old_elements, old_index);
      const auto element = find_element(new_elements, *index);
      if (old_element == old_elements.end() || element == new_elements.end() ||
          (is_renamed && (changes_visibility || old_.FindIndex(index->name) != nullptr))) {
        continue;
      }
      const std::string name = QuoteIdentifier(index->name);
      if (is_renamed) main.push_back(fmt::format("RENAME {} TO {}", old_element->reference, name));
      if (changes_visibility) {
        main.push_back(
            fmt::format("ALTER INDEX {} {}", name, index->is_invisible ? "INVISIBLE" : "VISIBLE"));
      }
      old_elements.erase(old_element);
      new_elements.erase(element);
    }
  }

  void AddColumnClauses() {
    std::set<uint32_t> unplaced_positions;
    for (const Column& column : new_.columns) {
      const std::optional<uint32_t> source = FindSourceColumn(old_, new_, column);
      if (source && !column.is_hidden) unplaced_positions.insert(*source);
    }
    for (uint32_t i = 0; i < old_.columns.size(); ++i) {
      if (old_.columns[i].is_hidden || unplaced_positions.contains(i)) continue;
      main.push_back("DROP COLUMN " + QuoteIdentifier(old_.columns[i].name));
    }
    std::string position = "FIRST";
    for (const Column& column : new_.columns) {
      if (column.is_hidden) continue;
      if (const std::optional<uint32_t> source = FindSourceColumn(old_, new_, column)) {
        const Column& old_column = old_.columns[*source];
        const bool has_moved = unplaced_positions.find(*source) != unplaced_positions.begin();
        if (has_moved || FormatColumn(old_column) != FormatColumn(column)) {
          main.push_back(fmt::format("CHANGE COLUMN {} {}{}", QuoteIdentifier(old_column.name),
                                     FormatColumn(column, time_zone_),
                                     has_moved ? " " + position : ""));
        }
        unplaced_positions.erase(*source);
      } else {
        main.push_back(fmt::format("ADD COLUMN {} {}", FormatAddedColumn(column), position));
      }
      position = "AFTER " + QuoteIdentifier(column.name);
    }
  }

  // Existing rows must get the value that CURRENT_TIMESTAMP had when the schema change began.
  std::string FormatAddedColumn(const Column& column) {
    const bool can_read_clock = (column.HasExpressionDefault() && column.type.IsTemporal()) ||
                                introspection::DescribeDefault(column, {}).kind ==
                                    introspection::DefaultDescription::Kind::kCurrentTime;
    if (column.initial_value.empty()) return FormatColumn(column, time_zone_);
    Value value;
    ByteReader reader(column.initial_value);
    ReadValue(reader, &value);
    // Only a text with an offset can name the second instant of a repeated time.
    const bool needs_offset = value.kind() == ValueKind::kTimestamp &&
                              !value.GetDateTime().HasZeroPart() &&
                              !time_zone_.IsUnique(time_zone_.ConvertToLocal(value.GetDateTime()));
    if (!can_read_clock && !needs_offset) return FormatColumn(column, time_zone_);
    last.push_back("MODIFY COLUMN " + FormatColumn(column, time_zone_));
    const bool is_nullable = column.type.nullable || syntax_ == Syntax::kRelease040;
    return fmt::format("{} {} {} DEFAULT '{}'", QuoteIdentifier(column.name),
                       FormatType(column.type), is_nullable ? "NULL" : "NOT NULL",
                       needs_offset ? FormatValue(value, column.type, {}) + "+00:00"
                                    : FormatValue(value, column.type, time_zone_));
  }

  const Table& old_;
  const Table& new_;
  const TimeZone time_zone_;  // Of the statements.
  const Syntax syntax_;
};

class StatementCollector {
 public:
  StatementCollector(const Catalog& old_catalog, const Catalog& new_catalog, ClusterVersion version)
      : old_(old_catalog), new_(new_catalog), version_(version) {}

  std::vector<SchemaStatement> CollectStatements() && {
    for (const auto& [name, database] : new_.databases()) AddDatabaseStatement(database);
    AddStatementsOfInvalidatedViews();
    for (const auto& [name, database] : old_.databases()) AddDropStatements(database);
    const std::set<TableId> repeating_ids = CollectConstraintNames();
    std::vector<std::pair<TablePointer, TablePointer>> changed_tables;
    std::vector<TablePointer> created_tables;
    for (const auto& [id, table] : new_.tables()) {
      const TablePointer old_table = FindVisibleTable(old_, id, version_);
      if ((old_table == table && !repeating_ids.contains(id)) || !IsVisible(new_, id)) continue;
      if (old_table == nullptr) {
        created_tables.push_back(table);
        continue;
      }
      changed_tables.emplace_back(old_table, table);
      if (QualifyName(*old_table) != QualifyName(*table)) renames_.emplace_back(old_table, table);
    }
    for (const auto& [old_table, table] : changed_tables) AddAlterStatements(*old_table, *table);
    // A foreign key can involve several of the tables, so each kind of statement is added for all.
    std::ranges::move(main_statements_, std::back_inserter(statements_));
    AddRenameStatement();
    std::ranges::move(last_statements_, std::back_inserter(statements_));
    for (const TablePointer& table : created_tables) {
      Table definition = AdaptTable(*table, new_names_);
      if (HasSessionSettings()) AddAutoIncrementIndex(definition);
      AddStatement(table->database, introspection::FormatCreateTable(RemoveDistribution(definition),
                                                                     {}, GetSyntax()));
    }
    for (const auto& [name, database] : new_.databases()) {
      for (const auto& [id, routine] : database.routines) AddRoutineStatement(*routine);
    }
    for (const auto& [name, database] : new_.databases()) {
      for (const auto& [view_name, view] : database.views) AddViewStatement(view);
    }
    return std::move(statements_);
  }

 private:
  bool HasSessionSettings() const { return version_ >= cluster_version::kSafetyFixes; }
  Syntax GetSyntax() const {
    return HasSessionSettings() ? Syntax::kPortable : Syntax::kRelease040;
  }

  bool IsVisible(const Catalog& catalog, TableId id) const {
    return FindVisibleTable(catalog, id, version_) != nullptr;
  }

  // Returns the tables whose logged constraints can change although their definitions do not.
  std::set<TableId> CollectConstraintNames() {
    std::set<TableId> ids;
    if (!HasSessionSettings()) return ids;
    for (const auto& [catalog, names] : {std::pair(&old_, &old_names_), {&new_, &new_names_}}) {
      for (const auto& [id, table] : catalog->tables()) {
        if (IsVisible(*catalog, id)) names->AddTable(*table);
      }
      ids.insert(names->repeating_table_ids().begin(), names->repeating_table_ids().end());
    }
    return ids;
  }

  Table AdaptTable(Table table, const ConstraintNames& names) const {
    if (!HasSessionSettings()) return table;
    ShortenRow(table);
    names.RenameRepeatedConstraints(table);
    return table;
  }

  void AddStatement(const std::string& database, std::string text, QuerySettings settings = {}) {
    if (!IsOmitted(database))
      statements_.push_back({database, std::move(text), std::move(settings)});
  }

  void AddDatabaseStatement(const catalog::Database& database) {
    const catalog::Database* old_database = old_.FindDatabase(database.name);
    if (old_database != nullptr && old_database->collation == database.collation) return;
    const CollationInfo& collation = introspection::GetNamedCollation(database.collation);
    AddStatement(
        database.name,
        fmt::format("{} DATABASE {} CHARACTER SET {} COLLATE {}",
                    old_database == nullptr ? "CREATE" : "ALTER", QuoteIdentifier(database.name),
                    collation.character_set_name, collation.name),
        {.suppresses_use = HasSessionSettings()});
  }

  void AddDropStatements(const catalog::Database& database) {
    if (new_.FindDatabase(database.name) == nullptr) {
      return AddStatement(database.name, "DROP DATABASE " + QuoteIdentifier(database.name),
                          {.suppresses_use = HasSessionSettings()});
    }
    for (const auto& [name, view] : database.views) {
      if (new_.FindView(database.name, name) != nullptr) continue;
      AddStatement(database.name, "DROP VIEW IF EXISTS " + QuoteIdentifier(name));
    }
    for (const auto& [id, routine] : database.routines) {
      if (new_.FindRoutine(routine->is_function(), database.name, routine->name())) continue;
      AddStatement(database.name, fmt::format("DROP {} IF EXISTS {}",
                                              catalog::GetRoutineType(routine->is_function()),
                                              QuoteIdentifier(routine->name())));
    }
    for (const auto& [name, table] : database.tables) {
      if (new_.FindTable(table->id) != nullptr || !IsVisible(old_, table->id)) continue;
      AddStatement(database.name, "DROP TABLE " + QuoteIdentifier(name));
    }
  }

  // One change of the catalog never replaces the body of a routine.
  void AddRoutineStatement(const catalog::Routine& routine) {
    const catalog::RoutinePointer old_routine =
        old_.FindRoutine(routine.is_function(), routine.database(), routine.name());
    std::string text = ddl::FormatAlterRoutine(routine);
    if (old_routine == nullptr) {
      text = ddl::FormatCreateRoutine(routine);
    } else if (text == ddl::FormatAlterRoutine(*old_routine)) {
      return;
    }
    AddStatement(routine.database(), std::move(text),
                 {.sql_mode_flags = EncodeSqlMode(routine.sql_mode()),
                  .connection_collation_id = GetMysqlId(
                      FindCollation(routine.connection_collation()).value_or(kDefaultCollation))});
  }

  void AddAlterStatements(const Table& old_table, const Table& table) {
    const std::string name = QuoteIdentifier(old_table.name);
    if (std::ranges::count(old_table.indexes, table.GetPrimaryIndex().id, &catalog::Index::id) ==
            0 ||
        FindNumberedColumn(old_table, table)) {
      AddStatement(old_table.database, "TRUNCATE TABLE " + name);
    }
    // MySQL's RENAME TABLE adapts the names in constraints by itself.
    const bool ignores_constraints = !renames_.empty() &&
                                     old_table.foreign_keys.size() == table.foreign_keys.size() &&
                                     introspection::ListTableElements(old_table).size() ==
                                         introspection::ListTableElements(table).size();
    const ValueSettings values =
        HasSessionSettings() ? GetValueSettings(old_table, table) : ValueSettings();
    // If a job numbers rows, the log has them again. So a replica must keep any zero that it has.
    QuerySettings settings{.sql_mode_flags = HasSessionSettings() ? kNoAutoValueOnZero : 0,
                           .time = values.statement_time};
    constexpr uint64_t kStrictAllTables = 1 << 22;
    if (HasSessionSettings() && NeedsStrictMode(old_table, table))
      settings.sql_mode_flags |= kStrictAllTables;
    if (!values.time_zone.is_utc()) settings.time_zone = values.time_zone.GetName();
    Table old_definition = AdaptTable(old_table, old_names_);
    Table definition = AdaptTable(table, new_names_);
    if (HasSessionSettings() && NeedsAutoIncrementIndex(old_table, table))
      AddAutoIncrementIndex(definition);
    if (ignores_constraints && HasSessionSettings()) {
      RemoveAdaptedConstraints(old_definition.foreign_keys, definition.foreign_keys);
      RemoveAdaptedConstraints(old_definition.checks, definition.checks);
    }
    const Clauses padded_columns = KeepPadding(old_table, table, definition);
    TableAlteration alteration(old_definition, definition,
                               ignores_constraints && !HasSessionSettings(), values.time_zone,
                               GetSyntax());
    std::ranges::copy(padded_columns, std::back_inserter(alteration.last));
    if (values.needs_table_copy) alteration.main.emplace_back("FORCE, ALGORITHM=COPY");
    const auto add = [&](const Table& target, const Clauses& clauses,
                         std::vector<SchemaStatement>& statements) {
      if (clauses.empty()) return;
      (HasSessionSettings() ? statements : statements_)
          .push_back({target.database,
                      fmt::format("ALTER TABLE {} {}", QuoteIdentifier(target.name),
                                  fmt::join(clauses, ", ")),
                      settings});
    };
    add(old_table, alteration.first, statements_);
    add(old_table, alteration.main, main_statements_);
    for (const std::string& clause : alteration.separate)
      add(old_table, {clause}, main_statements_);
    add(HasSessionSettings() ? table : old_table, alteration.last, last_statements_);
  }

  void AddRenameStatement() {
    if (renames_.empty()) return;
    Clauses clauses;
    Clauses deferred_clauses;
    for (const auto& [old_table, table] : renames_) {
      std::string target = QualifyName(*table);
      if (old_.FindTable(table->database, table->name) != nullptr) {
        const std::string temporary_name =
            fmt::format("{}.`#rename_{}`", QuoteIdentifier(table->database), table->id);
        deferred_clauses.push_back(
            fmt::format("{} TO {}", temporary_name, std::exchange(target, temporary_name)));
      }
      clauses.push_back(fmt::format("{} TO {}", QualifyName(*old_table), target));
    }
    std::ranges::move(deferred_clauses, std::back_inserter(clauses));
    AddStatement(renames_[0].second->database,
                 fmt::format("RENAME TABLE {}", fmt::join(clauses, ", ")));
  }

  bool HaveSameStatement(const catalog::View& left, const catalog::View& right) const {
    return left.query.text() == right.query.text() && left.column_names == right.column_names &&
           left.is_invoker == right.is_invoker &&
           (!HasSessionSettings() ||
            (left.default_database == right.default_database && left.collation == right.collation));
  }

  bool IsChanged(const catalog::View& view) const {
    const catalog::View* old_view = old_.FindView(view.database, view.name);
    return old_view == nullptr || !HaveSameStatement(*old_view, view);
  }

  // Returns what `view` reads in `catalog`, or nothing if MySQL could not create it there.
  std::optional<ViewSources> FindSources(const catalog::View& view, const Catalog& catalog) const {
    if (!HasSessionSettings()) return view.sources;
    const auto plan = ddl::PlanView(view, catalog, introspection::FindVirtualTable);
    for (const ErrorCode code : {errors::kUnknownTable, errors::kUnknownColumn,
                                 errors::kUnknownDatabase, errors::kInvalidView}) {
      if (HasErrorCode(plan.status(), code)) return std::nullopt;
    }
    if (!plan.ok()) return view.sources;
    // A restored view does not store those of its own database.
    ViewSources sources;
    for (const auto& use : plan->table_uses) sources.emplace_back(use.database, use.name);
    return sources;
  }

  // A view that is renamed together with its table can be created only before that.
  void AddStatementsOfInvalidatedViews() {
    for (const auto& [name, database] : new_.databases()) {
      for (const auto& [view_name, view] : database.views) {
        if (IsChanged(view) && old_.FindTable(name, view_name) == nullptr &&
            !FindSources(view, new_) && FindSources(view, old_)) {
          added_views_.insert(&view);
          AddCreateViewStatement(view);
        }
      }
    }
  }

  // Omits an invalid view, which RESTORE can bring back.
  void AddViewStatement(const catalog::View& view) {
    if (!IsChanged(view) || !added_views_.insert(&view).second) return;
    const std::optional<ViewSources> sources = FindSources(view, new_);
    if (!sources) return;
    for (const auto& [database, name] : *sources) {
      if (const catalog::View* source = new_.FindView(database, name)) AddViewStatement(*source);
    }
    AddCreateViewStatement(view);
  }

  void AddCreateViewStatement(const catalog::View& view) {
    Clauses columns(view.column_names.size());
    std::ranges::transform(view.column_names, columns.begin(), QuoteIdentifier);
    const bool uses_other_database = HasSessionSettings() && !IsOmitted(view.database) &&
                                     view.default_database != view.database &&
                                     !IsOmitted(view.default_database) &&
                                     new_.FindDatabase(view.default_database) != nullptr;
    QuerySettings settings;
    if (HasSessionSettings() && view.collation) {
      settings.connection_collation_id = GetMysqlId(*view.collation);
    }
    // The log has no accounts, so a replica may lack the definer. ALGORITHM tells a channel that
    // SQL SECURITY INVOKER is not only there for that reason.
    AddStatement(
        uses_other_database ? view.default_database : view.database,
        fmt::format("CREATE OR REPLACE {}DEFINER=`root`@`localhost` SQL SECURITY INVOKER VIEW {} "
                    "({}) AS {}",
                    view.is_invoker ? "ALGORITHM=UNDEFINED " : "",
                    uses_other_database ? QualifyName(view) : QuoteIdentifier(view.name),
                    fmt::join(columns, ","), introspection::FormatViewQuery(view, GetSyntax())),
        settings);
  }

  const Catalog& old_;
  const Catalog& new_;
  const ClusterVersion version_;
  std::vector<std::pair<TablePointer, TablePointer>> renames_;
  std::set<const catalog::View*> added_views_;
  ConstraintNames old_names_;
  ConstraintNames new_names_;
  std::vector<SchemaStatement> statements_;
  std::vector<SchemaStatement> main_statements_;
  std::vector<SchemaStatement> last_statements_;
};

}  // namespace

TablePointer FindVisibleTable(const Catalog& catalog, TableId id, ClusterVersion version) {
  const TablePointer table = catalog.FindTable(id);
  if (table == nullptr || IsOmitted(table->database)) return nullptr;
  return version >= cluster_version::kSafetyFixes && ddl::IsInternalName(table->name) ? nullptr
                                                                                      : table;
}

std::optional<uint32_t> FindNumberedColumn(const Table& old_table, const Table& table) {
  const std::optional<uint32_t> position = table.FindAutoIncrementColumn();
  if (!position) return std::nullopt;
  const Column& column = table.columns[*position];
  const std::optional<uint32_t> old_position = old_table.FindColumnById(column.id);
  if (!old_position) return std::nullopt;
  const Column& old_column = old_table.columns[*old_position];
  return old_column.is_hidden && old_column.sequence_id != 0 ? position : std::nullopt;
}

std::vector<SchemaStatement> DescribeSchemaChange(const Catalog& old_catalog,
                                                  const Catalog& new_catalog,
                                                  ClusterVersion version) {
  return StatementCollector(old_catalog, new_catalog, version).CollectStatements();
}

}  // namespace twinleaf::binlog

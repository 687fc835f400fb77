// The tables that describe databases, tables, columns, keys and views.

#include <fmt/format.h>

#include <algorithm>

#include "ddl/definitions/statements.h"
#include "ddl/definitions/table_validator.h"
#include "introspection/definition_text.h"
#include "introspection/virtual_table.h"

namespace twinleaf::introspection {
namespace {

using catalog::Column;
using catalog::ForeignKey;
using catalog::Index;
using catalog::IndexColumn;
using catalog::Table;

constexpr std::string_view kCatalog = "def";
constexpr auto kNull = std::nullopt;

template <typename Constraint>
std::vector<const Constraint*> ListPublic(const std::vector<Constraint>& constraints) {
  std::vector<const Constraint*> result;
  for (const Constraint& constraint : constraints) {
    if (constraint.state == catalog::SchemaState::kPublic) result.push_back(&constraint);
  }
  return result;
}

void GenerateSchemata(MetadataSource& source, RowWriter& writer) {
  for (const catalog::Database* database : source.ListDatabases()) {
    writer.AddRow({kCatalog, database->name,
                   GetNamedCollation(database->collation).character_set_name, database->collation,
                   kNull, "NO"});
  }
}

// No statistics are kept, so row counts are NULL and sizes are 0.
void GenerateTables(MetadataSource& source, RowWriter& writer) {
  constexpr int kDefinitionVersion = 10;
  for (const Table* table : source.ListTables()) {
    const bool is_stored = !IsInformationSchema(table->database);
    writer.AddRow({kCatalog,
                   table->database,
                   table->name,
                   is_stored ? "BASE TABLE" : "SYSTEM VIEW",
                   NullUnless(is_stored, "InnoDB"),
                   kDefinitionVersion,
                   NullUnless(is_stored, "Dynamic"),
                   kNull,
                   0,
                   0,
                   0,
                   0,
                   0,
                   kNull,
                   kNull,
                   kNull,
                   kNull,
                   table->collation,
                   kNull,
                   table->IsSharded()    ? ""
                   : table->is_reference ? "reference"
                                         : "unsharded",
                   table->comment});
  }
  for (const catalog::View* view : source.ListViews()) {
    writer.AddRow({kCatalog, view->database, view->name, "VIEW", kNull, kNull, kNull,
                   kNull,    kNull,          kNull,      kNull,  kNull, kNull, kNull,
                   kNull,    kNull,          kNull,      kNull,  kNull, kNull, "VIEW"});
  }
}

std::string_view GetColumnKey(const Table& table, std::span<const Index* const> indexes,
                              uint32_t position) {
  std::string_view key;
  for (const Index* index : indexes) {
    // Without a primary key, MySQL presents the first unique key without NULL as one.
    if (index == indexes.front() && index->is_unique && !HasNullablePart(table, *index) &&
        std::ranges::count(index->columns, position, &IndexColumn::position) != 0) {
      return "PRI";
    }
    if (index->columns[0].position != position) continue;
    if (index->is_unique && index->columns.size() == 1) return "UNI";
    key = "MUL";
  }
  return key;
}

std::string FormatExtra(const Column& column, const DefaultDescription& description) {
  std::vector<std::string> words;
  if (column.sequence_id != 0) words.emplace_back("auto_increment");
  if (description.kind >= DefaultDescription::Kind::kCurrentTime)
    words.emplace_back("DEFAULT_GENERATED");
  if (column.IsGenerated())
    words.push_back(fmt::format("{} GENERATED", FormatGeneratedKind(column)));
  if (column.on_update_expression) words.push_back("on update " + FormatCurrentTime(column.type));
  return fmt::to_string(fmt::join(words, " "));
}

void AddColumns(const Table& table, TimeZone time_zone, RowWriter& writer) {
  const std::vector<const Index*> indexes = ListIndexes(table);
  uint32_t ordinal = 0;
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    if (column.is_hidden) continue;
    const DefaultDescription description = DescribeDefault(column, time_zone);
    writer.AddRow(
        {kCatalog, table.database, table.name, column.name, ++ordinal,
         NullUnless(description.kind != DefaultDescription::Kind::kNone, description.text),
         FormatBoolean(column.type.nullable)},
        column.type,
        {GetColumnKey(table, indexes, position), FormatExtra(column, description),
         "select,insert,update,references", column.comment,
         EscapeExpression(FormatGeneration(column))});
  }
}

// Returns a table with the columns of `view`, or with none if its query is no longer valid.
Table DescribeView(const catalog::View& view, const catalog::Catalog& catalog) {
  Table table{.database = view.database, .name = view.name};
  const auto plan = ddl::PlanView(view, catalog, FindVirtualTable);
  if (!plan.ok() || plan->columns.size() != view.column_names.size()) return table;
  for (size_t i = 0; i < plan->columns.size(); ++i) {
    const logical::ResultColumn& column = plan->columns[i];
    table.columns.push_back({.name = view.column_names[i], .type = column.type});
    if (column.table != nullptr)
      table.columns.back().comment = column.table->columns[column.position].comment;
  }
  return table;
}

void GenerateLegacyColumns(MetadataSource& source, RowWriter& writer) {
  for (const Table* table : source.ListTables()) {
    for (const Column& column : table->columns) {
      const CollationInfo& collation = GetCollationInfo(column.type.collation);
      if (!column.is_hidden && collation.id != GetNamedCollation(collation.name).id) {
        writer.AddRow({table->database, table->name, column.name, collation.name});
      }
    }
  }
}

void GenerateColumns(MetadataSource& source, RowWriter& writer) {
  const TimeZone time_zone = source.session().GetTimeZone();
  for (const Table* table : source.ListTables()) AddColumns(*table, time_zone, writer);
  for (const catalog::View* view : source.ListViews()) {
    AddColumns(DescribeView(*view, source.catalog()), time_zone, writer);
  }
}

void GenerateStatistics(MetadataSource& source, RowWriter& writer) {
  for (const Table* table : source.ListTables()) {
    for (const Index* index : ListIndexes(*table)) {
      uint32_t ordinal = 0;
      for (const IndexColumn& part : index->columns) {
        const Column& column = table->columns[part.position];
        writer.AddRow({kCatalog, table->database, table->name, !index->is_unique, table->database,
                       index->name, ++ordinal, NullUnless(!column.is_hidden, column.name),
                       NullUnless(!index->is_fulltext, part.is_descending ? "D" : "A"), 0,
                       NullUnless(part.prefix_length != 0, part.prefix_length), kNull,
                       column.type.nullable ? "YES" : "", index->is_fulltext ? "FULLTEXT" : "BTREE",
                       index->is_global ? "global" : "", index->comment,
                       FormatBoolean(!index->is_invisible),
                       NullUnless(column.is_hidden, EscapeExpression(FormatGeneration(column)))});
      }
    }
  }
}

void GenerateKeyColumnUsage(MetadataSource& source, RowWriter& writer) {
  for (const Table* table : source.ListTables()) {
    for (const Index* index : ListIndexes(*table)) {
      for (size_t i = 0; index->is_unique && i < index->columns.size(); ++i) {
        const catalog::Column& column = table->columns[index->columns[i].position];
        if (column.is_hidden) continue;
        writer.AddRow({kCatalog, table->database, index->name, kCatalog, table->database,
                       table->name, column.name, i + 1});
      }
    }
    for (const ForeignKey* key : ListPublic(table->foreign_keys)) {
      for (size_t i = 0; i < key->columns.size(); ++i) {
        writer.AddRow({kCatalog, table->database, key->name, kCatalog, table->database, table->name,
                       table->columns[key->columns[i]].name, i + 1, i + 1, key->parent_database,
                       key->parent_table, key->parent_columns[i]});
      }
    }
  }
}

void GenerateTableConstraints(MetadataSource& source, RowWriter& writer) {
  for (const Table* table : source.ListTables()) {
    const auto add_row = [&](const std::string& name, std::string_view type, bool is_enforced) {
      writer.AddRow({kCatalog, table->database, name, table->database, table->name, type,
                     FormatBoolean(is_enforced)});
    };
    for (const Index* index : ListIndexes(*table)) {
      if (index->is_unique)
        add_row(index->name, IsPrimaryKey(*index) ? "PRIMARY KEY" : "UNIQUE", true);
    }
    for (const auto* key : ListPublic(table->foreign_keys)) add_row(key->name, "FOREIGN KEY", true);
    for (const auto* check : ListPublic(table->checks))
      add_row(check->name, "CHECK", check->is_enforced);
  }
}

std::optional<std::string> FindReferencedKeyName(const catalog::Catalog& catalog,
                                                 const ForeignKey& key) {
  const catalog::TablePointer parent =
      catalog.FindPermanentTable(key.parent_database, key.parent_table);
  if (parent == nullptr) return kNull;
  for (const Index* index : ListIndexes(*parent)) {
    const auto get_name = [&](const IndexColumn& part) {
      return parent->columns[part.position].name;
    };
    if (std::ranges::equal(key.parent_columns, index->columns, catalog::AreNamesEqual, {},
                           get_name)) {
      return index->name;
    }
  }
  return kNull;
}

void GenerateReferentialConstraints(MetadataSource& source, RowWriter& writer) {
  for (const Table* table : source.ListTables()) {
    for (const ForeignKey* key : ListPublic(table->foreign_keys)) {
      writer.AddRow({kCatalog, table->database, key->name, kCatalog, key->parent_database,
                     FindReferencedKeyName(source.catalog(), *key), "NONE",
                     FormatReferentialAction(key->on_update),
                     FormatReferentialAction(key->on_delete), table->name, key->parent_table});
    }
  }
}

void GenerateCheckConstraints(MetadataSource& source, RowWriter& writer) {
  for (const Table* table : source.ListTables()) {
    for (const catalog::CheckConstraint* check : ListPublic(table->checks)) {
      writer.AddRow(
          {kCatalog, table->database, check->name, EscapeExpression(FormatCheck(*check))});
    }
  }
}

void GenerateInvalidConstraints(MetadataSource& source, RowWriter& writer) {
  // By ddl::TableElement::Kind.
  constexpr std::array kTypeNames = {"COLUMN", "KEY", "SHARD KEY", "CHECK", "FOREIGN KEY"};
  for (const Table* table : source.ListTables()) {
    for (const ddl::Defect& defect : ddl::ListDefects(*table, source.catalog())) {
      writer.AddRow({table->database, table->name, defect.name,
                     kTypeNames.at(static_cast<size_t>(defect.element.kind)),
                     uint32_t{GetErrorCode(defect.error).number},
                     std::string(GetMessage(defect.error))});
    }
  }
}

void GenerateViews(MetadataSource& source, RowWriter& writer) {
  for (const catalog::View* view : source.ListViews()) {
    const auto [user, host] = GetDefiner(*view);
    const bool is_readable = source.session().IsReadable(view->database, view->name);
    writer.AddRow({kCatalog, view->database, view->name, is_readable ? FormatViewQuery(*view) : "",
                   "NONE", "NO", fmt::format("{}@{}", user, host),
                   view->is_invoker ? "INVOKER" : "DEFINER",
                   GetCollationInfo(kDefaultCollation).character_set_name,
                   GetCollationInfo(view->collation.value_or(kDefaultCollation)).name});
  }
}

constexpr VirtualTable kSchemaTables[] = {
    {"SCHEMATA",
     "CATALOG_NAME:name SCHEMA_NAME:name DEFAULT_CHARACTER_SET_NAME DEFAULT_COLLATION_NAME "
     "SQL_PATH "
     "DEFAULT_ENCRYPTION",
     GenerateSchemata},
    {"TABLES",
     "TABLE_CATALOG:name TABLE_SCHEMA:name TABLE_NAME:name TABLE_TYPE ENGINE VERSION:int "
     "ROW_FORMAT "
     "TABLE_ROWS:int AVG_ROW_LENGTH:int DATA_LENGTH:int MAX_DATA_LENGTH:int INDEX_LENGTH:int "
     "DATA_FREE:int AUTO_INCREMENT:int CREATE_TIME:time UPDATE_TIME:time CHECK_TIME:time "
     "TABLE_COLLATION CHECKSUM:int CREATE_OPTIONS TABLE_COMMENT",
     GenerateTables},
    {"COLUMNS",
     "TABLE_CATALOG:name TABLE_SCHEMA:name TABLE_NAME:name COLUMN_NAME ORDINAL_POSITION:int "
     "COLUMN_DEFAULT IS_NULLABLE DATA_TYPE CHARACTER_MAXIMUM_LENGTH:int CHARACTER_OCTET_LENGTH:int "
     "NUMERIC_PRECISION:int NUMERIC_SCALE:int DATETIME_PRECISION:int CHARACTER_SET_NAME "
     "COLLATION_NAME COLUMN_TYPE COLUMN_KEY EXTRA PRIVILEGES COLUMN_COMMENT GENERATION_EXPRESSION "
     "SRS_ID:int",
     GenerateColumns},
    {"LEGACY_COLLATION_COLUMNS", "TABLE_SCHEMA:name TABLE_NAME:name COLUMN_NAME COLLATION_NAME",
     GenerateLegacyColumns},
    {"STATISTICS",
     "TABLE_CATALOG:name TABLE_SCHEMA:name TABLE_NAME:name NON_UNIQUE:int INDEX_SCHEMA:name "
     "INDEX_NAME SEQ_IN_INDEX:int COLUMN_NAME COLLATION CARDINALITY:int SUB_PART:int PACKED "
     "NULLABLE INDEX_TYPE COMMENT INDEX_COMMENT IS_VISIBLE EXPRESSION",
     GenerateStatistics},
    {"KEY_COLUMN_USAGE",
     "CONSTRAINT_CATALOG:name CONSTRAINT_SCHEMA:name CONSTRAINT_NAME TABLE_CATALOG:name "
     "TABLE_SCHEMA:name TABLE_NAME:name COLUMN_NAME ORDINAL_POSITION:int "
     "POSITION_IN_UNIQUE_CONSTRAINT:int REFERENCED_TABLE_SCHEMA:name REFERENCED_TABLE_NAME:name "
     "REFERENCED_COLUMN_NAME",
     GenerateKeyColumnUsage},
    {"TABLE_CONSTRAINTS",
     "CONSTRAINT_CATALOG:name CONSTRAINT_SCHEMA:name CONSTRAINT_NAME TABLE_SCHEMA:name "
     "TABLE_NAME:name CONSTRAINT_TYPE ENFORCED",
     GenerateTableConstraints},
    {"REFERENTIAL_CONSTRAINTS",
     "CONSTRAINT_CATALOG:name CONSTRAINT_SCHEMA:name CONSTRAINT_NAME "
     "UNIQUE_CONSTRAINT_CATALOG:name "
     "UNIQUE_CONSTRAINT_SCHEMA:name UNIQUE_CONSTRAINT_NAME MATCH_OPTION UPDATE_RULE DELETE_RULE "
     "TABLE_NAME:name REFERENCED_TABLE_NAME:name",
     GenerateReferentialConstraints},
    {"CHECK_CONSTRAINTS",
     "CONSTRAINT_CATALOG:name CONSTRAINT_SCHEMA:name CONSTRAINT_NAME CHECK_CLAUSE",
     GenerateCheckConstraints},
    {"INVALID_CONSTRAINTS",
     "TABLE_SCHEMA:name TABLE_NAME:name CONSTRAINT_NAME CONSTRAINT_TYPE ERROR_NUMBER:int ERROR",
     GenerateInvalidConstraints},
    {"VIEWS",
     "TABLE_CATALOG:name TABLE_SCHEMA:name TABLE_NAME:name VIEW_DEFINITION CHECK_OPTION "
     "IS_UPDATABLE "
     "DEFINER SECURITY_TYPE CHARACTER_SET_CLIENT COLLATION_CONNECTION",
     GenerateViews},

    // Clients read these to learn that there are no such objects.
    {"PARTITIONS",
     "TABLE_CATALOG:name TABLE_SCHEMA:name TABLE_NAME:name PARTITION_NAME SUBPARTITION_NAME "
     "PARTITION_ORDINAL_POSITION:int PARTITION_METHOD PARTITION_EXPRESSION PARTITION_DESCRIPTION "
     "TABLE_ROWS:int TABLESPACE_NAME"},
    {"FILES",
     "FILE_ID:int FILE_NAME FILE_TYPE TABLESPACE_NAME TABLE_CATALOG:name TABLE_SCHEMA:name "
     "TABLE_NAME:name LOGFILE_GROUP_NAME ENGINE TOTAL_EXTENTS:int EXTENT_SIZE:int INITIAL_SIZE:int "
     "STATUS EXTRA"},
    {"COLUMN_STATISTICS", "SCHEMA_NAME:name TABLE_NAME:name COLUMN_NAME HISTOGRAM"},
    {"TRIGGERS",
     "TRIGGER_CATALOG:name TRIGGER_SCHEMA:name TRIGGER_NAME EVENT_MANIPULATION "
     "EVENT_OBJECT_SCHEMA:name EVENT_OBJECT_TABLE:name ACTION_ORDER:int ACTION_STATEMENT "
     "ACTION_TIMING CREATED:time SQL_MODE DEFINER CHARACTER_SET_CLIENT COLLATION_CONNECTION "
     "DATABASE_COLLATION"},
    {"EVENTS",
     "EVENT_CATALOG:name EVENT_SCHEMA:name EVENT_NAME DEFINER TIME_ZONE EVENT_TYPE EXECUTE_AT:time "
     "INTERVAL_VALUE INTERVAL_FIELD STARTS:time ENDS:time STATUS EVENT_COMMENT"},
    {"LIBRARIES", "LIBRARY_CATALOG:name LIBRARY_SCHEMA:name LIBRARY_NAME"},
};

}  // namespace

std::span<const VirtualTable> GetSchemaTables() { return kSchemaTables; }

}  // namespace twinleaf::introspection

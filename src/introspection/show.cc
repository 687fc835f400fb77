#include "introspection/show.h"

#include <fmt/format.h>

#include <memory>
#include <string>
#include <utility>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "ddl/definitions/change_builder.h"
#include "ddl/definitions/routines.h"
#include "ddl/definitions/view_qualifier.h"
#include "introspection/definition_text.h"
#include "introspection/dumped_constraints.h"
#include "introspection/information_schema.h"
#include "sql/formatter.h"
#include "sql/parser.h"
#include "sql/text_conversion.h"
#include "types/format.h"

namespace twinleaf::introspection {
namespace {

using Kind = sql::ShowStatement::Kind;

// SELECT `columns` FROM information_schema.`table`. Rows keep the order of their generation.
struct Projection {
  std::string table;
  std::string columns = "*";
  bool is_sorted_by_first_column = false;
  std::string where_clause = {};
  size_t like_column_index = 0;
};

std::string FormatColumnsProjection(bool is_full) {
  return fmt::format(
      "COLUMN_NAME `Field`, COLUMN_TYPE `Type`, {}IS_NULLABLE `Null`, COLUMN_KEY `Key`, "
      "COLUMN_DEFAULT `Default`, EXTRA `Extra`{}",
      is_full ? "COLLATION_NAME `Collation`, " : "",
      is_full ? ", PRIVILEGES `Privileges`, COLUMN_COMMENT `Comment`" : "");
}

Projection GetProjection(const sql::ShowStatement& show, const std::string& database) {
  const std::string pattern = show.like.has_value() ? fmt::format(" ({})", *show.like) : "";
  const std::string scope = show.scope == sql::VariableScope::kGlobal ? "GLOBAL_" : "SESSION_";
  switch (show.kind) {
    case Kind::kDatabases:
      return {"SCHEMATA", "SCHEMA_NAME " + sql::QuoteIdentifier("Database" + pattern)};
    case Kind::kTables:
      return {
          "TABLES",
          fmt::format("TABLE_NAME {}{}", sql::QuoteIdentifier("Tables_in_" + database + pattern),
                      show.is_full ? ", TABLE_TYPE `Table_type`" : ""),
          true};
    case Kind::kTableStatus:
      return {
          "TABLES",
          "TABLE_NAME `Name`, ENGINE `Engine`, VERSION `Version`, ROW_FORMAT `Row_format`, "
          "TABLE_ROWS `Rows`, AVG_ROW_LENGTH `Avg_row_length`, DATA_LENGTH `Data_length`, "
          "MAX_DATA_LENGTH `Max_data_length`, INDEX_LENGTH `Index_length`, DATA_FREE `Data_free`, "
          "AUTO_INCREMENT `Auto_increment`, CREATE_TIME `Create_time`, UPDATE_TIME `Update_time`, "
          "CHECK_TIME `Check_time`, TABLE_COLLATION `Collation`, CHECKSUM `Checksum`, "
          "CREATE_OPTIONS `Create_options`, TABLE_COMMENT `Comment`",
          true};
    case Kind::kColumns:
      return {"COLUMNS", FormatColumnsProjection(show.is_full)};
    case Kind::kIndexes:
      return {
          "STATISTICS",
          "TABLE_NAME `Table`, NON_UNIQUE `Non_unique`, INDEX_NAME `Key_name`, SEQ_IN_INDEX "
          "`Seq_in_index`, COLUMN_NAME `Column_name`, COLLATION `Collation`, CARDINALITY "
          "`Cardinality`, SUB_PART `Sub_part`, PACKED `Packed`, NULLABLE `Null`, INDEX_TYPE "
          "`Index_type`, COMMENT `Comment`, INDEX_COMMENT `Index_comment`, IS_VISIBLE `Visible`, "
          "EXPRESSION `Expression`"};
    case Kind::kTriggers:
      return {
          "TRIGGERS",
          "TRIGGER_NAME `Trigger`, EVENT_MANIPULATION `Event`, EVENT_OBJECT_TABLE `Table`, "
          "ACTION_STATEMENT `Statement`, ACTION_TIMING `Timing`, CREATED `Created`, SQL_MODE "
          "`sql_mode`, DEFINER `Definer`, CHARACTER_SET_CLIENT `character_set_client`, "
          "COLLATION_CONNECTION `collation_connection`, DATABASE_COLLATION `Database Collation`"};
    case Kind::kEvents:
      return {"EVENTS", "EVENT_SCHEMA `Db`, EVENT_NAME `Name`, DEFINER `Definer`, STATUS `Status`"};
    case Kind::kProcedureStatus:
    case Kind::kFunctionStatus:
      return {
          .table = "ROUTINES",
          .columns =
              "ROUTINE_SCHEMA `Db`, ROUTINE_NAME `Name`, ROUTINE_TYPE `Type`, "
              "EXTERNAL_LANGUAGE `Language`, DEFINER `Definer`, CAST(LAST_ALTERED AS DATETIME) "
              "`Modified`, "
              "CAST(CREATED AS DATETIME) `Created`, SECURITY_TYPE `Security_type`, ROUTINE_COMMENT "
              "`Comment`, "
              "CHARACTER_SET_CLIENT `character_set_client`, COLLATION_CONNECTION "
              "`collation_connection`, DATABASE_COLLATION `Database Collation`",
          .where_clause = fmt::format(" WHERE ROUTINE_TYPE = '{}'",
                                      catalog::GetRoutineType(show.kind == Kind::kFunctionStatus)),
          .like_column_index = 1};
    case Kind::kCharacterSets:
      return {"CHARACTER_SETS",
              "CHARACTER_SET_NAME `Charset`, DESCRIPTION `Description`, "
              "DEFAULT_COLLATE_NAME `Default collation`, MAXLEN `Maxlen`",
              true};
    case Kind::kCollations:
      return {"COLLATIONS",
              "COLLATION_NAME `Collation`, CHARACTER_SET_NAME `Charset`, ID `Id`, IS_DEFAULT "
              "`Default`, "
              "IS_COMPILED `Compiled`, SORTLEN `Sortlen`, PAD_ATTRIBUTE `Pad_attribute`",
              true};
    case Kind::kEngines:
      return {"ENGINES",
              "ENGINE `Engine`, SUPPORT `Support`, COMMENT `Comment`, TRANSACTIONS "
              "`Transactions`, XA `XA`, SAVEPOINTS `Savepoints`"};
    case Kind::kPlugins:
      return {"PLUGINS",
              "PLUGIN_NAME `Name`, PLUGIN_STATUS `Status`, PLUGIN_TYPE `Type`, "
              "PLUGIN_LIBRARY `Library`, PLUGIN_LICENSE `License`"};
    case Kind::kVariables:
    case Kind::kStatus:
      return {scope + (show.kind == Kind::kStatus ? "STATUS" : "VARIABLES"),
              "VARIABLE_NAME `Variable_name`, VARIABLE_VALUE `Value`"};
    case Kind::kProcessList:
      return {
          "PROCESSLIST",
          fmt::format("ID `Id`, USER `User`, HOST `Host`, DB `db`, COMMAND `Command`, TIME `Time`, "
                      "STATE `State`, {} `Info`",
                      show.is_full ? "INFO" : "LEFT(INFO, 100)"),
          true};
    case Kind::kLeaves:
      return {"LEAVES"};
    case Kind::kAggregators:
      return {"AGGREGATORS"};
    case Kind::kPartitions:
      return {"CLUSTER_PARTITIONS"};
    case Kind::kSchemaJobs:
      return {"SCHEMA_JOBS"};
    default:
      return {show.table.name};
  }
}

// The conditions of SHOW name its result columns, so they apply to a derived table.
StatusOr<sql::QueryPointer> BuildFilteredQuery(const sql::ShowStatement& show,
                                               const Projection& projection) {
  const catalog::TablePointer table = FindVirtualTable("information_schema", projection.table);
  if (table == nullptr) return MakeUnsupportedError("SHOW " + projection.table);
  TL_ASSIGN_OR_RETURN(const sql::QueryPointer parsed,
                      sql::ParseQuery(fmt::format(
                          "SELECT * FROM (SELECT {} FROM information_schema.{}{}) AS shown{}",
                          projection.columns, table->name, projection.where_clause,
                          projection.is_sorted_by_first_column ? " ORDER BY 1" : "")));
  auto query = std::make_shared<sql::Query>(*parsed);
  auto& select = std::get<sql::Select>(query->body);
  query->limit = show.limit;
  select.where = show.where;
  if (show.like.has_value()) {
    const sql::SelectItem& item =
        std::get<sql::Select>(select.from->query->body).items[projection.like_column_index];
    const std::string& column = item.has_alias ? item.name : table->columns.front().name;
    TL_ASSIGN_OR_RETURN(select.where,
                        sql::ParseExpression(fmt::format("{} LIKE {}", sql::QuoteIdentifier(column),
                                                         QuoteString(*show.like))));
  }
  return query;
}

// Takes pairs of a column name and its value.
StatusOr<sql::QueryPointer> BuildConstantQuery(
    std::initializer_list<std::pair<std::string_view, std::optional<std::string_view>>> cells) {
  std::vector<std::string> items;
  for (const auto& [name, value] : cells) {
    // mysqldump reads a definition without a conversion, and loads it as UTF-8.
    items.push_back(fmt::format("{} AS {}", value ? "_utf8mb4" + QuoteString(*value) : "NULL",
                                sql::QuoteIdentifier(name)));
  }
  return sql::ParseQuery(fmt::format("SELECT {}", fmt::join(items, ", ")));
}

// Returns the query of `view` without the name of its own database, so that a dump can be loaded
// into another one. The name stays if it may tell a table from a common table or from another's.
StatusOr<std::string> OmitOwnDatabase(const catalog::View& view) {
  TL_ASSIGN_OR_RETURN(const sql::QueryPointer query, sql::ParseQuery(view.query));
  bool names_other_database = false;
  const auto omit_name = [&](const std::string& name) {
    names_other_database |= name != view.database;
    return std::string();
  };
  const std::string text = sql::FormatQuery(*query, {.rename_database = omit_name});
  const bool has_common_table = text.find("with `") != std::string::npos ||
                                text.find("with recursive `") != std::string::npos;
  return names_other_database || has_common_table ? view.query.text() : text;
}

StatusOr<sql::QueryPointer> BuildCreateQuery(
    const sql::ShowStatement& show, const catalog::Catalog& catalog,
    const catalog::Database& database, const std::string& name, std::string_view current_database,
    SessionSource& session, ClusterVersion active_version) {
  const auto apply_dialect = [&session](const std::string& text) {
    return session.GetDialect().ansi_quotes ? sql::ConvertToAnsiQuotes(text) : text;
  };
  if (show.kind == Kind::kCreateDatabase) {
    return BuildConstantQuery(
        {{"Database", database.name},
         {"Create Database", apply_dialect(FormatCreateDatabase(database, show.if_not_exists))}});
  }
  const catalog::TablePointer temporary = catalog.FindTemporaryTable(database.name, name);
  const bool hides_view = temporary != nullptr && show.kind != Kind::kCreateView;
  if (const auto view = database.views.find(name); view != database.views.end() && !hides_view) {
    if (!session.IsReadable(database.name, name)) {
      return MakeError(errors::kTableAccessDenied,
                       "The definition of view '{}' needs the SELECT privilege", name);
    }
    const CollationInfo& collation = GetCollationInfo(kDefaultCollation);
    catalog::View shown = view->second;
    // A dump creates the view while its own database is the current one.
    if (shown.default_database != shown.database) {
      TL_ASSIGN_OR_RETURN(sql::QueryPointer query, sql::ParseQuery(shown.query));
      TL_ASSIGN_OR_RETURN(query, ddl::QualifyView(*query,
                                                  {.catalog = &catalog,
                                                   .database = shown.default_database,
                                                   .find_virtual_table = FindVirtualTable},
                                                  /*qualifies_tables=*/true));
      shown.query = sql::FormatQuery(*query);
    }
    if (current_database == shown.database) {
      TL_ASSIGN_OR_RETURN(shown.query, OmitOwnDatabase(shown));
    }
    return BuildConstantQuery(
        {{"View", name},
         {"Create View", apply_dialect(FormatCreateView(shown))},
         {"character_set_client", collation.character_set_name},
         {"collation_connection",
          GetCollationInfo(shown.collation.value_or(kDefaultCollation)).name}});
  }
  if (show.kind == Kind::kCreateView) return ddl::MakeWrongKindError({database.name, name}, "VIEW");
  // A table that is restored from a dump must not generate the values of deleted rows again.
  catalog::Table table = temporary ? *temporary : *database.tables.at(name);
  TL_ASSIGN_OR_RETURN(table.auto_increment_start, session.ReadAutoIncrementValue(table));
  // The drivers that parse a definition do not expect comments in its constraints.
  const HiddenConstraints hidden =
      session.HasBinaryResults() ? FindConstraintsToHide(table, catalog) : HiddenConstraints();
  return BuildConstantQuery(
      {{"Table", name},
       {"Create Table",
        apply_dialect(FormatCreateTable(table, session.GetTimeZone(), Syntax::kPortable, hidden,
                                        active_version >= cluster_version::kPeakLoad))}});
}

StatusOr<sql::QueryPointer> BuildCreateRoutineQuery(bool is_function, const sql::TableName& name,
                                                    const MetadataSource& source) {
  const catalog::RoutinePointer routine =
      source.catalog().FindRoutine(is_function, name.database, name.name);
  const RoutineVisibility visibility =
      routine ? source.session().GetRoutineVisibility(*routine) : RoutineVisibility::kNone;
  if (visibility == RoutineVisibility::kNone) {
    return MakeError(errors::kUnknownRoutine, "{} {} does not exist",
                     catalog::GetRoutineType(is_function), name.name);
  }
  std::optional<std::string> text;
  if (visibility == RoutineVisibility::kDefinition) text = ddl::FormatCreateRoutine(*routine);
  // The text is UTF-8, whichever character set its creator has used.
  return BuildConstantQuery({{is_function ? "Function" : "Procedure", routine->name()},
                             {"sql_mode", routine->sql_mode()},
                             {is_function ? "Create Function" : "Create Procedure", text},
                             {"character_set_client", "utf8mb4"},
                             {"collation_connection", routine->connection_collation()},
                             {"Database Collation", routine->database_collation()}});
}

}  // namespace

StatusOr<sql::QueryPointer> BuildShowQuery(const sql::ShowStatement& show,
                                           std::string_view database, MetadataSource& source) {
  const bool is_function = show.kind == Kind::kCreateFunction;
  const bool names_routine = is_function || show.kind == Kind::kCreateProcedure;
  if (show.kind == Kind::kDatabases || (show.kind > Kind::kEvents && !names_routine)) {
    return BuildFilteredQuery(show, GetProjection(show, ""));
  }
  sql::TableName object = show.table;
  if (object.database.empty()) object.database = database;
  if (object.database.empty())
    return MakeError(errors::kNoDatabaseSelected, "No database selected");
  if (names_routine) return BuildCreateRoutineQuery(is_function, object, source);
  const catalog::Database* found = source.FindDatabase(object.database);
  if (IsInformationSchema(object.database)) {
    found = &GetInformationSchemaDatabase();
    object.database = found->name;
    if (const auto table = FindVirtualTable(object.database, object.name))
      object.name = table->name;
  }
  if (found == nullptr || !source.IsListed(object.database)) {
    return MakeError(errors::kUnknownDatabase, "Unknown database '{}'", object.database);
  }
  const bool names_table = show.kind >= Kind::kColumns && show.kind <= Kind::kCreateView &&
                           show.kind != Kind::kCreateDatabase;
  if (names_table && source.catalog().FindTemporaryTable(object.database, object.name) == nullptr &&
      ((!found->tables.contains(object.name) && !found->views.contains(object.name)) ||
       !source.IsListed(object.database, object.name))) {
    return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", object.database,
                     object.name);
  }
  if (show.kind >= Kind::kCreateDatabase && show.kind <= Kind::kCreateView) {
    return BuildCreateQuery(show, source.catalog(), *found, object.name, database, source.session(),
                            source.GetMap()->state().cluster_version());
  }
  source.RestrictTo(object);
  return BuildFilteredQuery(show, GetProjection(show, object.database));
}

}  // namespace twinleaf::introspection

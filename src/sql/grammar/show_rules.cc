#include <utility>

#include "base/errors.h"
#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

using ShowKind = ShowStatement::Kind;

struct ShowSubject {
  std::string_view phrase;
  ShowKind kind;
};

constexpr ShowSubject kShowSubjects[] = {
    {"DATABASES", ShowKind::kDatabases},
    {"SCHEMAS", ShowKind::kDatabases},
    {"TABLES", ShowKind::kTables},
    {"TABLE STATUS", ShowKind::kTableStatus},
    {"COLUMNS", ShowKind::kColumns},
    {"FIELDS", ShowKind::kColumns},
    {"INDEX", ShowKind::kIndexes},
    {"INDEXES", ShowKind::kIndexes},
    {"KEYS", ShowKind::kIndexes},
    {"CREATE DATABASE", ShowKind::kCreateDatabase},
    {"CREATE SCHEMA", ShowKind::kCreateDatabase},
    {"CREATE TABLE", ShowKind::kCreateTable},
    {"CREATE VIEW", ShowKind::kCreateView},
    {"CREATE PROCEDURE", ShowKind::kCreateProcedure},
    {"CREATE FUNCTION", ShowKind::kCreateFunction},
    {"TRIGGERS", ShowKind::kTriggers},
    {"EVENTS", ShowKind::kEvents},
    {"PROCEDURE STATUS", ShowKind::kProcedureStatus},
    {"FUNCTION STATUS", ShowKind::kFunctionStatus},
    {"CHARACTER SET", ShowKind::kCharacterSets},
    {"CHARSET", ShowKind::kCharacterSets},
    {"COLLATION", ShowKind::kCollations},
    {"ENGINES", ShowKind::kEngines},
    {"STORAGE ENGINES", ShowKind::kEngines},
    {"PLUGINS", ShowKind::kPlugins},
    {"VARIABLES", ShowKind::kVariables},
    {"STATUS", ShowKind::kStatus},
    {"PROCESSLIST", ShowKind::kProcessList},
    {"WARNINGS", ShowKind::kWarnings},
    {"ERRORS", ShowKind::kErrors},
    {"GRANTS", ShowKind::kGrants},
    {"LEAVES", ShowKind::kLeaves},
    {"AGGREGATORS", ShowKind::kAggregators},
    {"PARTITIONS", ShowKind::kPartitions},
    {"SCHEMA JOBS", ShowKind::kSchemaJobs},
};

ShowKind ReadSubject(TokenStream& tokens) {
  for (const ShowSubject& subject : kShowSubjects) {
    if (tokens.Accept(subject.phrase)) return subject.kind;
  }
  tokens.RefuseAny({"ENGINE", "COUNT", "CREATE", "EXTENDED", "BINARY", "OPEN"}, "SHOW ");
  return ShowKind::kOther;
}

void ReadShowObject(TokenStream& tokens, ShowStatement& show) {
  switch (show.kind) {
    case ShowKind::kColumns:
    case ShowKind::kIndexes:
      if (!tokens.Accept("IN")) tokens.Expect("FROM");
      show.table = ReadTableName(tokens);
      [[fallthrough]];
    case ShowKind::kTables:
    case ShowKind::kTableStatus:
    case ShowKind::kTriggers:
    case ShowKind::kEvents:
      if (tokens.AcceptAny({"FROM", "IN"})) show.table.database = tokens.ReadIdentifier();
      break;
    case ShowKind::kCreateDatabase:
      show.if_not_exists = tokens.Accept("IF NOT EXISTS");
      show.table.database = tokens.ReadIdentifier();
      break;
    case ShowKind::kCreateTable:
    case ShowKind::kCreateView:
    case ShowKind::kCreateProcedure:
    case ShowKind::kCreateFunction:
      show.table = ReadTableName(tokens);
      break;
    case ShowKind::kGrants:
      if (tokens.Accept("FOR")) show.user = ReadUserName(tokens);
      if (show.user && tokens.Accept("USING")) show.roles = ReadList(tokens, ReadUserName);
      break;
    case ShowKind::kOther:
      show.table.name = tokens.ReadIdentifier();
      while (tokens.IsIdentifier()) show.table.name += "_" + tokens.ReadIdentifier();
      break;
    default:
      break;
  }
}

}  // namespace

ShowStatement ReadShow(TokenStream& tokens) {
  tokens.Expect("SHOW");
  ShowStatement show{.is_full = tokens.Accept("FULL"), .scope = ReadScope(tokens)};
  show.kind = ReadSubject(tokens);
  ReadShowObject(tokens, show);
  if (tokens.Accept("LIKE")) {
    show.like = tokens.ReadString();
    // The pattern becomes part of a column name, and is matched on the event loop.
    constexpr size_t kMaxPatternSize = 65535;
    if (show.like->size() > kMaxPatternSize) {
      tokens.Fail(MakeError(errors::kIdentifierTooLong,
                            "The pattern of SHOW has more than {} bytes", kMaxPatternSize));
    }
  } else {
    show.where = ReadWhere(tokens);
  }
  show.limit = ReadLimit(tokens);
  return show;
}

ShowStatement ReadDescribe(TokenStream& tokens) {
  ShowStatement show{.kind = ShowKind::kColumns, .table = ReadTableName(tokens)};
  if (!tokens.IsAtEnd()) show.like = tokens.ReadName();
  return show;
}

}  // namespace twinleaf::sql

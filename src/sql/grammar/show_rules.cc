#include <utility>

#include "base/errors.h"
#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

using Kind = ShowStatement::Kind;

struct ShowSubject {
  std::string_view phrase;
  Kind kind;
};

constexpr ShowSubject kShowSubjects[] = {
    {"DATABASES", Kind::kDatabases},
    {"SCHEMAS", Kind::kDatabases},
    {"TABLES", Kind::kTables},
    {"TABLE STATUS", Kind::kTableStatus},
    {"COLUMNS", Kind::kColumns},
    {"FIELDS", Kind::kColumns},
    {"INDEX", Kind::kIndexes},
    {"INDEXES", Kind::kIndexes},
    {"KEYS", Kind::kIndexes},
    {"CREATE DATABASE", Kind::kCreateDatabase},
    {"CREATE SCHEMA", Kind::kCreateDatabase},
    {"CREATE TABLE", Kind::kCreateTable},
    {"CREATE VIEW", Kind::kCreateView},
    {"TRIGGERS", Kind::kTriggers},
    {"EVENTS", Kind::kEvents},
    {"PROCEDURE STATUS", Kind::kProcedureStatus},
    {"FUNCTION STATUS", Kind::kFunctionStatus},
    {"CHARACTER SET", Kind::kCharacterSets},
    {"CHARSET", Kind::kCharacterSets},
    {"COLLATION", Kind::kCollations},
    {"ENGINES", Kind::kEngines},
    {"STORAGE ENGINES", Kind::kEngines},
    {"PLUGINS", Kind::kPlugins},
    {"VARIABLES", Kind::kVariables},
    {"STATUS", Kind::kStatus},
    {"PROCESSLIST", Kind::kProcessList},
    {"WARNINGS", Kind::kWarnings},
    {"ERRORS", Kind::kErrors},
    {"GRANTS", Kind::kGrants},
    {"LEAVES", Kind::kLeaves},
    {"AGGREGATORS", Kind::kAggregators},
    {"PARTITIONS", Kind::kPartitions},
    {"SCHEMA JOBS", Kind::kSchemaJobs},
};

Kind ReadSubject(TokenStream& tokens) {
  for (const ShowSubject& subject : kShowSubjects) {
    if (tokens.Accept(subject.phrase)) return subject.kind;
  }
  tokens.RefuseAny({"ENGINE", "COUNT", "CREATE", "EXTENDED", "BINARY", "OPEN"}, "SHOW ");
  return Kind::kOther;
}

void ReadShowObject(TokenStream& tokens, ShowStatement& show) {
  switch (show.kind) {
    case Kind::kColumns:
    case Kind::kIndexes:
      if (!tokens.Accept("IN")) tokens.Expect("FROM");
      show.table = ReadTableName(tokens);
      [[fallthrough]];
    case Kind::kTables:
    case Kind::kTableStatus:
    case Kind::kTriggers:
    case Kind::kEvents:
      if (tokens.AcceptAny({"FROM", "IN"})) show.table.database = tokens.ReadIdentifier();
      break;
    case Kind::kCreateDatabase:
      show.if_not_exists = tokens.Accept("IF NOT EXISTS");
      show.table.database = tokens.ReadIdentifier();
      break;
    case Kind::kCreateTable:
    case Kind::kCreateView:
      show.table = ReadTableName(tokens);
      break;
    case Kind::kGrants:
      if (tokens.Accept("FOR")) show.user = ReadUserName(tokens);
      if (show.user && tokens.Accept("USING")) show.roles = ReadList(tokens, ReadUserName);
      break;
    case Kind::kOther:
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
  ShowStatement show{.kind = Kind::kColumns, .table = ReadTableName(tokens)};
  if (!tokens.IsAtEnd()) show.like = tokens.ReadName();
  return show;
}

}  // namespace twinleaf::sql

#include <utility>

#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

Assignment ReadAssignment(TokenStream& tokens) {
  ExpressionPointer column = ReadColumn(tokens);
  if (!tokens.Accept(":=")) tokens.Expect("=");
  return {std::move(column), ReadValueOrDefault(tokens)};
}

// Returns whether IGNORE is among the modifiers. The others only schedule MyISAM's table locks.
bool ReadModifiers(TokenStream& tokens) {
  while (tokens.AcceptAny({"LOW_PRIORITY", "HIGH_PRIORITY", "DELAYED", "QUICK"})) {
  }
  return tokens.Accept("IGNORE");
}

ExpressionList ReadRow(TokenStream& tokens) {
  tokens.Accept("ROW");
  if (tokens.Accept("( )")) return {};
  return ReadParenthesizedList(tokens, ReadValueOrDefault);
}

std::string ReadInsertedColumn(TokenStream& tokens) {
  std::string name = tokens.ReadIdentifier();
  while (tokens.Accept(".")) name = tokens.ReadIdentifier();
  return name;
}

template <typename Statement>
void ReadRowSelection(TokenStream& tokens, Statement& statement) {
  statement.where = ReadWhere(tokens);
  statement.order_by = ReadOrderBy(tokens);
  statement.limit = ReadLimit(tokens);
  if (statement.limit.offset != nullptr) tokens.FailSyntax();
}

TableName ReadDeleteTarget(TokenStream& tokens) {
  TableName table = ReadTableName(tokens);
  tokens.Accept(". *");
  return table;
}

// Returns whether DELETE FROM is followed by a list of targets and USING.
bool IsTargetList(const TokenStream& tokens) {
  size_t distance = 0;
  while (tokens.IsIdentifier(distance) || tokens.IsAny({".", "*", ","}, distance)) ++distance;
  return tokens.Is("USING", distance);
}

void ReadFileFormat(TokenStream& tokens, LoadDataStatement& load) {
  if (tokens.dialect().no_backslash_escapes) load.escape.clear();
  if (tokens.AcceptAny({"FIELDS", "COLUMNS"})) {
    while (true) {
      if (tokens.Accept("TERMINATED BY")) {
        load.field_terminator = tokens.ReadString();
      } else if (tokens.AcceptAny({"OPTIONALLY ENCLOSED BY", "ENCLOSED BY"})) {
        load.enclosure = tokens.ReadString();
      } else if (tokens.Accept("ESCAPED BY")) {
        load.escape = tokens.ReadString();
      } else {
        break;
      }
    }
  }
  if (!tokens.Accept("LINES")) return;
  while (tokens.IsAny({"STARTING BY", "TERMINATED BY"})) {
    std::string& target = tokens.Is("STARTING") ? load.line_prefix : load.line_terminator;
    tokens.AcceptAny({"STARTING BY", "TERMINATED BY"});
    target = tokens.ReadString();
  }
}

ExpressionPointer ReadLoadedField(TokenStream& tokens) {
  if (!tokens.Accept("@")) return ReadColumn(tokens);
  return FinishNode(tokens,
                    {.kind = Expression::Kind::kUserVariable, .name = ReadVariableName(tokens)});
}

}  // namespace

InsertStatement ReadInsert(TokenStream& tokens) {
  InsertStatement insert{.is_replace = tokens.Is("REPLACE")};
  tokens.Advance();
  insert.is_ignore = ReadModifiers(tokens);
  tokens.Accept("INTO");
  insert.table = ReadTableName(tokens);
  tokens.RefuseAny({"PARTITION"});
  if (tokens.Accept("SET")) {
    insert.rows.emplace_back();
    for (Assignment& assignment : ReadList(tokens, ReadAssignment)) {
      insert.columns.push_back(assignment.column->name);
      insert.rows.back().push_back(std::move(assignment.value));
    }
  } else {
    if (!tokens.Accept("( )") && tokens.Is("(") && !IsQueryAt(tokens, 0)) {
      insert.columns = ReadParenthesizedList(tokens, ReadInsertedColumn);
    }
    if (tokens.AcceptAny({"VALUES", "VALUE"})) {
      insert.rows = ReadList(tokens, ReadRow);
    } else {
      insert.query = ReadQuery(tokens);
    }
  }
  if (insert.is_replace) return insert;
  if (insert.query == nullptr && tokens.Accept("AS")) {
    insert.row_alias = tokens.ReadIdentifier();
    if (tokens.Is("(")) insert.column_aliases = ReadParenthesizedList(tokens, ReadIdentifier);
  }
  if (tokens.Accept("ON DUPLICATE KEY UPDATE")) {
    insert.on_duplicate_key_update = ReadList(tokens, ReadAssignment);
  }
  return insert;
}

UpdateStatement ReadUpdate(TokenStream& tokens, WithClause with) {
  tokens.Expect("UPDATE");
  UpdateStatement update{std::move(with), ReadModifiers(tokens), ReadTableReferences(tokens)};
  tokens.Expect("SET");
  update.assignments = ReadList(tokens, ReadAssignment);
  ReadRowSelection(tokens, update);
  return update;
}

DeleteStatement ReadDelete(TokenStream& tokens, WithClause with) {
  tokens.Expect("DELETE");
  DeleteStatement statement{std::move(with), ReadModifiers(tokens)};
  const bool has_from = tokens.Accept("FROM");
  if (!has_from || IsTargetList(tokens)) {
    statement.targets = ReadList(tokens, ReadDeleteTarget);
    tokens.Expect(has_from ? "USING" : "FROM");
    statement.tables = ReadTableReferences(tokens);
    statement.where = ReadWhere(tokens);
    return statement;
  }
  statement.tables = std::make_shared<const TableReference>(
      TableReference{.table = ReadTableName(tokens), .alias = ReadOptionalAlias(tokens)});
  tokens.RefuseAny({"PARTITION"});
  ReadRowSelection(tokens, statement);
  return statement;
}

LoadDataStatement ReadLoadData(TokenStream& tokens) {
  tokens.Expect("LOAD DATA");
  tokens.AcceptAny({"LOW_PRIORITY", "CONCURRENT"});
  LoadDataStatement load{.is_local = tokens.Accept("LOCAL")};
  tokens.Expect("INFILE");
  load.file_name = tokens.ReadString();
  load.is_replace = tokens.Accept("REPLACE");
  load.is_ignore = !load.is_replace && tokens.Accept("IGNORE");
  tokens.Expect("INTO TABLE");
  load.table = ReadTableName(tokens);
  tokens.RefuseAny({"PARTITION"});
  if (AcceptCharacterSetKeyword(tokens)) load.character_set = tokens.ReadLowerCaseName();
  ReadFileFormat(tokens, load);
  if (tokens.Accept("IGNORE")) {
    load.ignored_line_count = tokens.ReadInteger();
    if (!tokens.Accept("ROWS")) tokens.Expect("LINES");
  }
  if (!tokens.Accept("( )") && tokens.Is("(")) {
    load.fields = ReadParenthesizedList(tokens, ReadLoadedField);
  }
  if (tokens.Accept("SET")) load.assignments = ReadList(tokens, ReadAssignment);
  return load;
}

}  // namespace twinleaf::sql

#include <absl/strings/ascii.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

using IndexKind = IndexDefinition::Kind;

KeyPart ReadKeyPart(TokenStream& tokens) {
  KeyPart part;
  if (tokens.Is("(")) {
    part.expression = ReadParenthesized(tokens, ReadExpression);
  } else {
    part.column = tokens.ReadIdentifier();
  }
  if (part.expression == nullptr && tokens.Accept("(")) {
    part.prefix_length =
        std::min<uint64_t>(tokens.ReadInteger(), std::numeric_limits<uint32_t>::max());
    tokens.Expect(")");
  }
  part.is_descending = tokens.Accept("DESC");
  if (!part.is_descending) tokens.Accept("ASC");
  return part;
}

void ReadIndexOptions(TokenStream& tokens, IndexDefinition& index) {
  while (true) {
    if (tokens.Accept("GLOBAL")) {
      index.is_global = true;
    } else if (tokens.Accept("LOCAL")) {
      index.is_local = true;
    } else if (tokens.Accept("COMMENT")) {
      index.comment = tokens.ReadString();
    } else if (tokens.IsAny({"VISIBLE", "INVISIBLE"})) {
      index.is_invisible = tokens.Is("INVISIBLE");
      tokens.Advance();
    } else if (!tokens.AcceptAny({"USING BTREE", "USING HASH"})) {
      tokens.RefuseAny({"WITH PARSER"}, "a full-text index ");
      return;
    }
  }
}

void ReadIndexParts(TokenStream& tokens, IndexDefinition& index) {
  ReadIndexOptions(tokens, index);
  index.parts = ReadParenthesizedList(tokens, ReadKeyPart);
  ReadIndexOptions(tokens, index);
  if (index.is_global && index.is_local) tokens.FailSyntax();
}

// Reads [GLOBAL | LOCAL] [UNIQUE] [GLOBAL | LOCAL].
IndexDefinition ReadIndexKind(TokenStream& tokens) {
  tokens.RefuseAny({"SPATIAL"}, "the index type ");
  if (tokens.Accept("FULLTEXT")) return {.kind = IndexKind::kFulltext};
  IndexDefinition index{.is_global = tokens.Accept("GLOBAL")};
  index.is_local = tokens.Accept("LOCAL");
  if (tokens.Accept("UNIQUE")) index.kind = IndexKind::kUnique;
  index.is_global |= tokens.Accept("GLOBAL");
  // In UNIQUE local (...), the word is the name of the index.
  if (tokens.IsAny({"LOCAL KEY", "LOCAL INDEX"})) index.is_local = tokens.Accept("LOCAL");
  return index;
}

ReferentialAction ReadReferentialAction(TokenStream& tokens) {
  tokens.RefuseAny({"SET DEFAULT"}, "the referential action ");
  if (tokens.Accept("CASCADE")) return ReferentialAction::kCascade;
  if (tokens.Accept("SET NULL")) return ReferentialAction::kSetNull;
  if (tokens.Accept("RESTRICT")) return ReferentialAction::kRestrict;
  tokens.Expect("NO ACTION");
  return ReferentialAction::kNoAction;
}

void ReadReferences(TokenStream& tokens, ForeignKeyDefinition& key) {
  tokens.Expect("REFERENCES");
  key.parent = ReadTableName(tokens);
  if (tokens.Is("(")) key.parent_columns = ReadParenthesizedList(tokens, ReadIdentifier);
  tokens.Accept("MATCH SIMPLE");
  tokens.RefuseAny({"MATCH FULL", "MATCH PARTIAL"});
  for (int i = 0; i < 2; ++i) {
    if (tokens.Accept("ON DELETE")) key.on_delete = ReadReferentialAction(tokens);
    if (tokens.Accept("ON UPDATE")) key.on_update = ReadReferentialAction(tokens);
  }
}

// Reads an optional CONSTRAINT [name].
std::string ReadConstraintName(TokenStream& tokens) {
  return tokens.Accept("CONSTRAINT") && tokens.IsIdentifier() ? tokens.ReadIdentifier() : "";
}

CheckDefinition ReadCheck(TokenStream& tokens, std::string name) {
  tokens.Expect("CHECK");
  CheckDefinition check{std::move(name), ReadParenthesized(tokens, ReadExpression),
                        !tokens.Accept("NOT ENFORCED")};
  tokens.Accept("ENFORCED");
  return check;
}

bool IsConstraint(const TokenStream& tokens) {
  return tokens.IsAny({"CONSTRAINT", "PRIMARY", "UNIQUE", "KEY", "INDEX", "FOREIGN", "CHECK",
                       "FULLTEXT", "SPATIAL", "GLOBAL UNIQUE", "GLOBAL KEY", "GLOBAL INDEX",
                       "LOCAL UNIQUE", "LOCAL KEY", "LOCAL INDEX"});
}

void ReadConstraint(TokenStream& tokens, TableElements& elements) {
  std::string name = ReadConstraintName(tokens);
  if (tokens.Is("CHECK")) {
    elements.checks.push_back(ReadCheck(tokens, std::move(name)));
  } else if (tokens.Accept("FOREIGN KEY")) {
    ForeignKeyDefinition& key = elements.foreign_keys.emplace_back();
    key.name = std::move(name);
    if (tokens.IsIdentifier()) key.index_name = tokens.ReadIdentifier();
    key.columns = ReadParenthesizedList(tokens, ReadIdentifier);
    ReadReferences(tokens, key);
  } else {
    IndexDefinition index = ReadIndexKind(tokens);
    if (index.kind == IndexKind::kPlain && tokens.Accept("PRIMARY KEY")) {
      index.kind = IndexKind::kPrimary;
    } else if (!tokens.AcceptAny({"KEY", "INDEX"}) && index.kind == IndexKind::kPlain) {
      tokens.FailSyntax();
    }
    index.name = tokens.IsIdentifier() ? tokens.ReadIdentifier() : name;
    ReadIndexParts(tokens, index);
    elements.indexes.push_back(std::move(index));
  }
}

// Without parentheses, a default is a signed literal or the current time.
ExpressionPointer ReadDefaultValue(TokenStream& tokens) {
  if (tokens.Is("(")) return ReadParenthesized(tokens, ReadExpression);
  if (tokens.IsAny({"+", "-"})) return ReadOperand(tokens, Precedence::kUnary);
  ExpressionPointer value = ReadPrimary(tokens);
  const bool is_now = value->kind == Expression::Kind::kFunction && value->name == "now";
  if (value->kind != Expression::Kind::kLiteral && !is_now) tokens.FailSyntax();
  return value;
}

void ReadDefault(TokenStream& tokens, ColumnDefinition& column) {
  column.is_default_parenthesized = tokens.Is("(");
  column.default_value = ReadDefaultValue(tokens);
}

// Returns false if no attribute is next.
bool AcceptColumnAttribute(TokenStream& tokens, ColumnDefinition& column, TableElements& elements) {
  tokens.RefuseAny({"INVISIBLE", "SRID"}, "a column with ");
  if (tokens.Accept("NOT NULL")) {
    column.is_nullable = false;
  } else if (tokens.Accept("NULL")) {
    column.is_nullable = true;
  } else if (tokens.Accept("DEFAULT")) {
    ReadDefault(tokens, column);
  } else if (column.generation == nullptr && tokens.AcceptAny({"GENERATED ALWAYS AS", "AS"})) {
    column.generation = ReadParenthesized(tokens, ReadExpression);
    column.is_stored = !tokens.Accept("VIRTUAL") && tokens.Accept("STORED");
  } else if (tokens.Accept("ON UPDATE")) {
    column.on_update = ReadPrimary(tokens);
    if (column.on_update->kind != Expression::Kind::kFunction || column.on_update->name != "now") {
      tokens.FailSyntax();
    }
  } else if (tokens.Accept("AUTO_INCREMENT")) {
    column.is_auto_increment = true;
  } else if (tokens.Accept("COMMENT")) {
    column.comment = tokens.ReadString();
  } else if (tokens.Accept("COLLATE")) {
    column.type.collation = tokens.ReadLowerCaseName();
  } else if (tokens.AcceptAny({"PRIMARY KEY", "KEY"})) {
    elements.indexes.push_back({.kind = IndexKind::kPrimary, .parts = {{column.name}}});
  } else if (tokens.AcceptAny({"UNIQUE KEY", "UNIQUE"})) {
    elements.indexes.push_back({.kind = IndexKind::kUnique, .parts = {{column.name}}});
  } else if (tokens.IsAny({"CONSTRAINT", "CHECK"})) {
    elements.checks.push_back(ReadCheck(tokens, ReadConstraintName(tokens)));
  } else if (tokens.Is("REFERENCES")) {
    elements.foreign_keys.push_back({.columns = {column.name}});
    ReadReferences(tokens, elements.foreign_keys.back());
  } else {
    return tokens.Accept("VISIBLE");
  }
  return true;
}

// Adds the column's own keys and checks to `elements`.
ColumnDefinition ReadColumnDefinition(TokenStream& tokens, TableElements& elements) {
  ColumnDefinition column{tokens.ReadIdentifier()};
  if (tokens.Accept("SERIAL")) {
    column.type = {.kind = TypeName::Kind::kBigInt, .is_unsigned = true};
    column.is_nullable = false;
    column.is_auto_increment = true;
    elements.indexes.push_back({.kind = IndexKind::kUnique, .parts = {{column.name}}});
  } else {
    column.type = ReadColumnType(tokens);
  }
  while (AcceptColumnAttribute(tokens, column, elements)) {
  }
  return column;
}

bool AcceptCharacterSetOption(TokenStream& tokens, CharacterSetOptions& options) {
  tokens.Accept("DEFAULT");
  const bool is_collation = tokens.Accept("COLLATE");
  if (!is_collation && !AcceptCharacterSetKeyword(tokens)) return false;
  tokens.Accept("=");
  (is_collation ? options.collation : options.character_set) = tokens.ReadLowerCaseName();
  return true;
}

// SHOW CREATE TABLE writes a name as a hexadecimal literal if it would end the clause's comment.
std::string ReadNameInComment(TokenStream& tokens) {
  return tokens.Peek().kind == TokenKind::kHexadecimal ? tokens.ReadString()
                                                       : tokens.ReadIdentifier();
}

TtlOption ReadTtlOption(TokenStream& tokens) {
  TtlOption ttl{ReadNameInComment(tokens)};
  tokens.Expect("+ INTERVAL");
  const uint64_t count = tokens.ReadInteger();
  for (const char* unit : {"SECOND", "MINUTE", "HOUR", "DAY", "WEEK", "MONTH", "QUARTER", "YEAR"}) {
    if (!tokens.Accept(unit)) continue;
    ttl.interval = std::to_string(count) + " " + unit;
    if (!tokens.Accept("AT TIME ZONE")) return ttl;
    do {
      ttl.time_zones.push_back(tokens.ReadString());
    } while (tokens.Accept("AND"));
    return ttl;
  }
  tokens.FailSyntax();
  return ttl;
}

bool AcceptTableOption(TokenStream& tokens, TableOptions& options) {
  tokens.RefuseAny({"TABLESPACE", "ENCRYPTION", "DATA DIRECTORY"});
  const bool is_block_size = tokens.Is("KEY_BLOCK_SIZE");
  if (tokens.AcceptAny({"AUTO_INCREMENT =", "AUTO_INCREMENT"})) {
    options.auto_increment = tokens.ReadInteger();
  } else if (tokens.AcceptAny({"AUTO_INCREMENT_MODE =", "AUTO_INCREMENT_MODE"})) {
    options.has_ordered_ids = tokens.Accept("ORDERED");
    if (!*options.has_ordered_ids) tokens.Expect("UNORDERED");
  } else if (tokens.AcceptAny({"COMMENT =", "COMMENT"})) {
    options.comment = tokens.ReadString();
  } else if (tokens.AcceptAny({"TTL =", "TTL"})) {
    options.ttl = ReadTtlOption(tokens);
  } else if (tokens.Accept("UNSHARDED")) {
    options.is_unsharded = true;
  } else if (tokens.AcceptAny({"ENGINE =", "ENGINE"})) {
    // These engines store what they are given, so a transactional table can stand in for them.
    const std::string engine = tokens.ReadLowerCaseName();
    if (engine != "innodb" && engine != "myisam" && engine != "memory" && engine != "rocksdb") {
      tokens.FailUnsupported("the storage engine " + engine);
    }
    options.requests_rebuild = true;
  } else if (tokens.AcceptAny({"ROW_FORMAT =", "ROW_FORMAT"})) {
    options.has_dynamic_row_format = tokens.Is("DYNAMIC");
    tokens.Advance();
  } else if (tokens.AcceptAny({"KEY_BLOCK_SIZE", "STATS_PERSISTENT", "MAX_ROWS", "MIN_ROWS",
                               "STATS_AUTO_RECALC", "STATS_SAMPLE_PAGES", "PACK_KEYS",
                               "AVG_ROW_LENGTH", "CHECKSUM", "DELAY_KEY_WRITE", "COMPRESSION"})) {
    options.has_storage_option = true;
    options.requests_rebuild |= is_block_size;
    tokens.Accept("=");
    tokens.Advance();
  } else {
    return AcceptCharacterSetOption(tokens, options.text);
  }
  return true;
}

CharacterSetOptions ReadDatabaseOptions(TokenStream& tokens) {
  CharacterSetOptions options;
  while (true) {
    if (AcceptCharacterSetOption(tokens, options)) continue;
    if (!tokens.AcceptAny({"ENCRYPTION =", "ENCRYPTION"})) return options;
    if (tokens.ReadLowerCaseName() != "n") tokens.FailUnsupported("ENCRYPTION");
  }
}

// Starts after TABLE.
bool AcceptShardKey(TokenStream& tokens, CreateTable& create) {
  if (!create.shard_key.empty() || !tokens.Accept("SHARD KEY")) return false;
  create.shard_key = ReadParenthesizedList(tokens, ReadNameInComment);
  return true;
}

// MySQL's hash partitioning names the shard key. The partition count remains the cluster's.
void AcceptPartitioning(TokenStream& tokens, CreateTable& create) {
  if (!tokens.Accept("PARTITION BY")) return;
  tokens.Accept("LINEAR");
  if (!tokens.Accept("KEY ( )")) {
    if (!tokens.Accept("KEY") && !(tokens.Accept("HASH") && tokens.Is(")", 2))) {
      tokens.FailUnsupported("PARTITION BY other than HASH of a column or KEY");
    }
    if (!create.shard_key.empty()) tokens.FailSyntax();
    create.shard_key = ReadParenthesizedList(tokens, ReadIdentifier);
  }
  if (tokens.Accept("PARTITIONS")) tokens.ReadInteger();
}

CreateTable ReadCreateTable(TokenStream& tokens, bool is_reference) {
  CreateTable create{.if_not_exists = tokens.Accept("IF NOT EXISTS"), .is_reference = is_reference};
  create.table = ReadTableName(tokens);
  if (tokens.IsAny({"LIKE", "( LIKE"})) {
    const bool is_parenthesized = tokens.Accept("(");
    tokens.Advance();
    create.like = ReadTableName(tokens);
    if (is_parenthesized) tokens.Expect(")");
    return create;
  }
  const bool has_elements = !IsQueryAt(tokens, 0) && tokens.Accept("(");
  if (has_elements) {
    do {
      if (AcceptShardKey(tokens, create)) continue;
      if (IsConstraint(tokens)) {
        ReadConstraint(tokens, create.elements);
      } else {
        create.elements.columns.push_back(ReadColumnDefinition(tokens, create.elements));
      }
    } while (tokens.Accept(","));
    tokens.Expect(")");
  }
  while (AcceptTableOption(tokens, create.options)) tokens.Accept(",");
  AcceptShardKey(tokens, create);
  AcceptPartitioning(tokens, create);
  create.is_reference |= tokens.Accept("REFERENCE");
  tokens.RefuseAny({"IGNORE", "REPLACE"}, "CREATE TABLE ... SELECT with ");
  if (tokens.Accept("AS") || IsQueryAt(tokens, 0)) {
    create.query = ReadQuery(tokens);
    if (!create.elements.foreign_keys.empty()) {
      tokens.FailUnsupported("CREATE TABLE ... SELECT with a foreign key");
    }
  } else if (!has_elements) {
    tokens.FailSyntax();
  }
  return create;
}

std::optional<AlterTable::Algorithm> AcceptAlgorithmOption(TokenStream& tokens) {
  if (!tokens.AcceptAny({"ALGORITHM =", "ALGORITHM"})) return std::nullopt;
  if (tokens.Accept("INSTANT")) return AlterTable::Algorithm::kInstant;
  if (tokens.Accept("COPY")) return AlterTable::Algorithm::kCopy;
  tokens.ReadName();
  return AlterTable::Algorithm::kDefault;
}

bool AcceptAlterOption(TokenStream& tokens, AlterTable& alter) {
  tokens.RefuseAny({"PARTITION BY"}, "ALTER TABLE ... ");
  if (!tokens.AcceptAny({"LOCK =", "LOCK"})) {
    const std::optional<AlterTable::Algorithm> algorithm = AcceptAlgorithmOption(tokens);
    alter.algorithm = algorithm.value_or(alter.algorithm);
    return algorithm.has_value();
  }
  if (tokens.Accept("SHARED")) {
    alter.lock = AlterTable::Lock::kShared;
  } else if (tokens.Accept("EXCLUSIVE")) {
    alter.lock = AlterTable::Lock::kExclusive;
  } else {
    if (!tokens.Accept("DEFAULT")) tokens.Expect("NONE");
    alter.lock = AlterTable::Lock::kNone;
  }
  return true;
}

AlterTable ReadCreateIndex(TokenStream& tokens) {
  IndexDefinition index = ReadIndexKind(tokens);
  tokens.Expect("INDEX");
  index.name = tokens.ReadIdentifier();
  ReadIndexOptions(tokens, index);
  tokens.Expect("ON");
  AlterTable alter{ReadTableName(tokens)};
  ReadIndexParts(tokens, index);
  alter.added.indexes.push_back(std::move(index));
  while (AcceptAlterOption(tokens, alter)) {
  }
  return alter;
}

// Starts after CREATE [OR REPLACE] or ALTER.
CreateView ReadView(TokenStream& tokens, CreateView create) {
  AcceptAlgorithmOption(tokens);
  ReadDefiner(tokens, create.definer_name, create.definer_host);
  if (tokens.Accept("SQL SECURITY DEFINER")) {
    create.is_invoker = false;
  } else if (tokens.Accept("SQL SECURITY INVOKER")) {
    create.is_invoker = true;
    tokens.RefuseAny({"MATERIALIZED"}, "SQL SECURITY INVOKER with ");
  }
  tokens.RefuseAny(
      {"TRIGGER", "EVENT", "ROLE", "TABLESPACE", "SERVER", "RESOURCE GROUP", "INSTANCE"},
      create.must_exist ? "ALTER " : "CREATE ");
  create.is_materialized = tokens.Accept("MATERIALIZED");
  if (create.is_materialized && create.or_replace)
    tokens.FailUnsupported("replacing a materialized view");
  tokens.Expect("VIEW");
  create.if_not_exists = create.is_materialized && tokens.Accept("IF NOT EXISTS");
  create.view = ReadTableName(tokens);
  if (tokens.Is("(")) create.columns = ReadParenthesizedList(tokens, ReadIdentifier);
  tokens.Expect("AS");
  create.query = ReadQuery(tokens);
  if (tokens.Is("WITH")) tokens.FailUnsupported("WITH CHECK OPTION");
  return create;
}

DdlStatement ReadCreate(TokenStream& tokens) {
  if (tokens.AcceptAny({"DATABASE", "SCHEMA"})) {
    const bool if_not_exists = tokens.Accept("IF NOT EXISTS");
    return {CreateDatabase{tokens.ReadIdentifier(), if_not_exists, ReadDatabaseOptions(tokens)}};
  }
  if (tokens.Accept("TABLE")) return {ReadCreateTable(tokens, false)};
  if (tokens.Accept("REFERENCE TABLE")) return {ReadCreateTable(tokens, true)};
  if (tokens.Accept("TEMPORARY TABLE")) {
    CreateTable create = ReadCreateTable(tokens, false);
    create.is_temporary = true;
    return {std::move(create)};
  }
  if (tokens.Accept("UNSHARDED TABLE")) {
    CreateTable create = ReadCreateTable(tokens, false);
    if (create.like) tokens.FailUnsupported("CREATE UNSHARDED TABLE ... LIKE");
    create.options.is_unsharded = true;
    return {std::move(create)};
  }
  if (tokens.IsAny({"INDEX", "UNIQUE", "GLOBAL", "LOCAL", "FULLTEXT", "SPATIAL"})) {
    return {ReadCreateIndex(tokens)};
  }
  return {ReadView(tokens, {.or_replace = tokens.Accept("OR REPLACE")})};
}

void ReadColumnAction(TokenStream& tokens, AlterAction action, AlterTable& alter) {
  action.column = ReadColumnDefinition(tokens, alter.added);
  if (action.name.empty()) action.name = action.column.name;
  action.is_first = tokens.Accept("FIRST");
  if (!action.is_first && tokens.Accept("AFTER")) action.after = tokens.ReadIdentifier();
  alter.actions.push_back(std::move(action));
}

// Starts after ADD.
void ReadAddition(TokenStream& tokens, AlterTable& alter) {
  tokens.RefuseAny({"PARTITION"}, "ALTER TABLE ... ADD ");
  if (tokens.Accept("SHARD KEY")) {
    if (!alter.shard_key.empty()) tokens.FailSyntax();
    alter.shard_key = ReadParenthesizedList(tokens, ReadIdentifier);
    return;
  }
  if (IsConstraint(tokens)) {
    ReadConstraint(tokens, alter.added);
    return;
  }
  tokens.Accept("COLUMN");
  const bool is_list = tokens.Accept("(");
  do {
    ReadColumnAction(tokens, {AlterAction::Kind::kAddColumn}, alter);
  } while (is_list && tokens.Accept(","));
  if (is_list) tokens.Expect(")");
}

// Starts after DROP.
AlterAction ReadDropAction(TokenStream& tokens) {
  using Kind = AlterAction::Kind;
  tokens.RefuseAny({"PARTITION", "SHARD KEY"}, "ALTER TABLE ... DROP ");
  if (tokens.Accept("PRIMARY KEY")) return {Kind::kDropIndex, "PRIMARY"};
  if (tokens.AcceptAny({"INDEX", "KEY"})) return {Kind::kDropIndex, tokens.ReadIdentifier()};
  if (tokens.Accept("FOREIGN KEY")) return {Kind::kDropForeignKey, tokens.ReadIdentifier()};
  if (tokens.Accept("CHECK")) return {Kind::kDropCheck, tokens.ReadIdentifier()};
  if (tokens.Accept("CONSTRAINT")) return {Kind::kDropConstraint, tokens.ReadIdentifier()};
  tokens.Accept("COLUMN");
  AlterAction action{Kind::kDropColumn, tokens.ReadIdentifier()};
  tokens.AcceptAny({"CASCADE", "RESTRICT"});
  return action;
}

// Starts after RENAME.
void ReadRenameAction(TokenStream& tokens, AlterTable& alter) {
  const bool is_column = tokens.Accept("COLUMN");
  if (!is_column && !tokens.AcceptAny({"INDEX", "KEY"})) {
    tokens.AcceptAny({"TO", "AS"});
    alter.new_name = ReadTableName(tokens);
    return;
  }
  AlterAction action{is_column ? AlterAction::Kind::kRenameColumn : AlterAction::Kind::kRenameIndex,
                     tokens.ReadIdentifier()};
  tokens.Expect("TO");
  action.new_name = tokens.ReadIdentifier();
  alter.actions.push_back(std::move(action));
}

void ReadAlterClause(TokenStream& tokens, AlterTable& alter) {
  tokens.RefuseAny({"ORDER BY", "ALTER CHECK", "ALTER CONSTRAINT", "DISCARD", "IMPORT"},
                   "ALTER TABLE ... ");
  if (tokens.Accept("ADD")) {
    ReadAddition(tokens, alter);
  } else if (tokens.Accept("DROP")) {
    alter.actions.push_back(ReadDropAction(tokens));
  } else if (tokens.AcceptAny({"MODIFY COLUMN", "MODIFY"})) {
    ReadColumnAction(tokens, {AlterAction::Kind::kChangeColumn}, alter);
  } else if (tokens.AcceptAny({"CHANGE COLUMN", "CHANGE"})) {
    ReadColumnAction(tokens, {AlterAction::Kind::kChangeColumn, tokens.ReadIdentifier()}, alter);
  } else if (tokens.Accept("ALTER INDEX")) {
    AlterAction action{AlterAction::Kind::kHideIndex, tokens.ReadIdentifier()};
    if (!tokens.Accept("INVISIBLE")) {
      tokens.Expect("VISIBLE");
      action.kind = AlterAction::Kind::kShowIndex;
    }
    alter.actions.push_back(std::move(action));
  } else if (tokens.AcceptAny({"ALTER COLUMN", "ALTER"})) {
    AlterAction action{AlterAction::Kind::kSetDefault, tokens.ReadIdentifier()};
    if (!tokens.Accept("DROP DEFAULT")) {
      tokens.Expect("SET DEFAULT");
      ReadDefault(tokens, action.column);
    }
    alter.actions.push_back(std::move(action));
  } else if (tokens.Accept("REMOVE TTL")) {
    alter.options.ttl.emplace();
  } else if (tokens.Accept("RENAME")) {
    ReadRenameAction(tokens, alter);
  } else if (tokens.Accept("FORCE")) {
    alter.options.requests_rebuild = true;
  } else if (tokens.AcceptAny({"DISABLE KEYS", "ENABLE KEYS"})) {
    alter.options.has_storage_option = true;
  } else if (!AcceptAlterOption(tokens, alter)) {
    alter.converts_text |= tokens.Accept("CONVERT TO");
    if (!AcceptTableOption(tokens, alter.options)) tokens.FailSyntax();
    while (AcceptTableOption(tokens, alter.options)) {
    }
  }
}

DdlStatement ReadAlter(TokenStream& tokens) {
  if (tokens.AcceptAny({"DATABASE", "SCHEMA"})) {
    const bool has_name = tokens.IsIdentifier() && !tokens.Is("CHARSET");
    return {AlterDatabase{has_name ? tokens.ReadIdentifier() : "", ReadDatabaseOptions(tokens)}};
  }
  if (!tokens.Accept("TABLE")) return {ReadView(tokens, {.or_replace = true, .must_exist = true})};
  AlterTable alter{ReadTableName(tokens)};
  if (tokens.IsAtEnd()) return {std::move(alter)};
  do {
    ReadAlterClause(tokens, alter);
  } while (tokens.Accept(","));
  return {std::move(alter)};
}

DdlStatement ReadDrop(TokenStream& tokens) {
  if (tokens.AcceptAny({"DATABASE", "SCHEMA"})) {
    const bool if_exists = tokens.Accept("IF EXISTS");
    return {DropDatabase{tokens.ReadIdentifier(), if_exists}};
  }
  if (tokens.Accept("INDEX")) {
    AlterAction action{AlterAction::Kind::kDropIndex, tokens.ReadIdentifier()};
    tokens.Expect("ON");
    AlterTable alter{ReadTableName(tokens), {std::move(action)}};
    while (AcceptAlterOption(tokens, alter)) {
    }
    return {std::move(alter)};
  }
  tokens.RefuseAny({"TRIGGER", "EVENT", "ROLE", "TABLESPACE", "SERVER"}, "DROP ");
  DropTables drop{.is_materialized = tokens.Accept("MATERIALIZED VIEW")};
  drop.is_view = drop.is_materialized || tokens.Accept("VIEW");
  drop.is_temporary = !drop.is_view && tokens.Accept("TEMPORARY");
  if (!drop.is_view && !tokens.Accept("TABLES")) tokens.Expect("TABLE");
  drop.if_exists = tokens.Accept("IF EXISTS");
  drop.tables = ReadList(tokens, ReadTableName);
  tokens.AcceptAny({"CASCADE", "RESTRICT"});
  return {std::move(drop)};
}

std::pair<TableName, TableName> ReadRename(TokenStream& tokens) {
  TableName old_name = ReadTableName(tokens);
  tokens.Expect("TO");
  return {std::move(old_name), ReadTableName(tokens)};
}

}  // namespace

DdlStatement ReadDdl(TokenStream& tokens) {
  if (tokens.Accept("CREATE")) return ReadCreate(tokens);
  if (tokens.Accept("ALTER")) return ReadAlter(tokens);
  if (tokens.Accept("DROP")) return ReadDrop(tokens);
  if (tokens.AcceptAny({"TRUNCATE TABLE", "TRUNCATE"}))
    return {TruncateTable{ReadTableName(tokens)}};
  if (tokens.Accept("CANCEL SCHEMA JOB")) return {CancelSchemaJob{tokens.ReadInteger()}};
  if (!tokens.Accept("RENAME TABLES")) tokens.Expect("RENAME TABLE");
  return {RenameTables{ReadList(tokens, ReadRename)}};
}

}  // namespace twinleaf::sql

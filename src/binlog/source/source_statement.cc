#include "binlog/source/source_statement.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <optional>
#include <span>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"
#include "binlog/event.h"
#include "binlog/source/column_order.h"
#include "binlog/source/schema_change_effect.h"
#include "binlog/source/value_decoding.h"
#include "binlog/sql_mode_flags.h"
#include "sql/lexer.h"
#include "sql/parser.h"
#include "sql/text_conversion.h"
#include "types/format.h"
#include "types/latin1.h"
#include "types/utf8.h"

namespace twinleaf::binlog {
namespace {

// The bits of sql_mode.
constexpr uint64_t kPipesAsConcat = 1 << 1;
constexpr uint64_t kAnsiQuotes = 1 << 2;
constexpr uint64_t kNoBackslashEscapes = 1 << 20;
// The modes that decide what a change of a table or view does. A routine keeps all of its modes.
constexpr std::string_view kModesOfSchemaChanges =
    "PIPES_AS_CONCAT,ANSI_QUOTES,NO_AUTO_VALUE_ON_ZERO,NO_BACKSLASH_ESCAPES,STRICT_TRANS_TABLES,"
    "STRICT_ALL_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE";
// sql_require_primary_key and default_table_encryption, which change no row.
constexpr uint8_t kIgnoredFlagVariables[] = {19, 20};

void SkipDatabaseNames(ByteReader& reader) {
  constexpr uint8_t kMaxListedNameCount = 16;
  const auto name_count = reader.ReadFixed<uint8_t>();
  for (int i = 0; i < name_count && name_count <= kMaxListedNameCount;) {
    i += reader.ReadFixed<char>() == '\0' ? 1 : 0;
  }
}

// The list ends before an invalid token.
std::vector<std::string_view> ListTokens(std::string_view text, sql::Dialect dialect) {
  std::vector<std::string_view> tokens;
  sql::Lexer lexer(text, dialect);
  for (sql::Token token = lexer.ReadToken();
       token.kind != sql::TokenKind::kEnd && token.kind != sql::TokenKind::kInvalid;
       token = lexer.ReadToken()) {
    tokens.push_back(token.text);
  }
  return tokens;
}

std::vector<std::string> ListLowerCaseTokens(std::string_view text, sql::Dialect dialect) {
  std::vector<std::string> tokens;
  for (const std::string_view token : ListTokens(text, dialect)) {
    tokens.push_back(ToLowerAscii(token));
  }
  return tokens;
}

sql::Dialect GetDialect(uint64_t sql_mode_flags) {
  return {.ansi_quotes = (sql_mode_flags & kAnsiQuotes) != 0,
          .no_backslash_escapes = (sql_mode_flags & kNoBackslashEscapes) != 0,
          .pipes_as_concat = (sql_mode_flags & kPipesAsConcat) != 0};
}

// The tokens of a foreign key from REFERENCES on.
struct ReferenceClause {
  size_t start = 0;
  size_t end = 0;
  std::optional<size_t> foreign_index;  // Of the token FOREIGN, which a column definition lacks.
  bool has_action = false;              // CASCADE or SET NULL.
};

// `tokens` must be those of a valid statement.
std::vector<ReferenceClause> ListReferenceClauses(std::span<const std::string> tokens) {
  const auto is_word = [&](size_t index, const char* word) {
    return index < tokens.size() && tokens[index] == word;
  };
  std::vector<ReferenceClause> clauses;
  std::optional<size_t> foreign_index;
  for (size_t i = 1; i < tokens.size(); ++i) {
    if (tokens[i - 1] == ".") continue;
    if (tokens[i] == "foreign" && tokens[i - 1] != "drop") foreign_index = i;
    if (tokens[i] != "references") continue;
    ReferenceClause& clause = clauses.emplace_back();
    clause.start = i;
    clause.foreign_index = std::exchange(foreign_index, std::nullopt);
    size_t end = i + (is_word(i + 2, ".") ? 4 : 2);
    if (is_word(end, "(")) end = std::ranges::find(tokens.subspan(end), ")") - tokens.begin() + 1;
    if (is_word(end, "match")) end += 2;
    while (is_word(end, "on")) {
      clause.has_action |= is_word(end + 2, "cascade") || is_word(end + 2, "set");
      end += is_word(end + 2, "set") || is_word(end + 2, "no") ? 4 : 3;
    }
    clause.end = std::min(end, tokens.size());
  }
  return clauses;
}

// Returns the token after the option at `index`, which is not the last, and an optional "=".
const std::string& GetOptionValue(std::span<const std::string> tokens, size_t index) {
  return tokens[tokens[index + 1] == "=" && index + 2 < tokens.size() ? index + 2 : index + 1];
}

// Only InnoDB has foreign keys. The statement need not name the engine of its table.
bool IgnoresForeignKeys(const SourceStatement& statement, std::span<const std::string> tokens) {
  if (statement.has_xid) return false;
  for (size_t i = 0; i + 1 < tokens.size(); ++i) {
    if (tokens[i] != "engine") continue;
    const std::string& value = GetOptionValue(tokens, i);
    // The name can be quoted.
    const auto is_engine = [&](std::string_view name) {
      return value.size() <= name.size() + 2 && value.find(name) != std::string::npos;
    };
    if (is_engine("innodb")) return false;
    if (is_engine("myisam") || is_engine("memory")) return true;
  }
  return statement.is_nonatomic;
}

// Replaces `token`, which is a part of `text`, by spaces.
void EraseToken(std::string_view token, std::string& text) {
  std::fill_n(text.begin() + (token.data() - text.data()), token.size(), ' ');
}

// Removes the keys that MySQL 8.4 ignores and that would take the generated names of real keys. As
// in MySQL, the index of a FOREIGN KEY remains. `tokens` are those of `text`.
void RemoveIgnoredKeys(const SourceStatement& statement, std::span<const std::string> tokens,
                       std::string& text) {
  const std::vector<std::string_view> ranges =
      ListTokens(text, GetDialect(statement.sql_mode_flags));
  const auto remove_tokens = [&](size_t start, size_t end) {
    for (size_t i = start; i < end; ++i) EraseToken(ranges[i], text);
  };
  const bool ignores_all_keys = IgnoresForeignKeys(statement, tokens);
  for (const ReferenceClause& clause : ListReferenceClauses(tokens)) {
    if (const std::optional<size_t> index = clause.foreign_index) {
      const bool is_named = *index >= 2 && tokens[*index - 2] == "constraint";
      if (!ignores_all_keys || is_named) continue;
      remove_tokens(*index - (tokens[*index - 1] == "constraint" ? 1 : 0), *index + 1);
    }
    remove_tokens(clause.start, clause.end);
  }
}

// Returns the columns of `change` that have the clause DEFAULT '', in the order of its text.
std::vector<const sql::ColumnDefinition*> ListEmptyDefaults(const sql::DdlStatement& change) {
  std::vector<const sql::ColumnDefinition*> columns;
  const auto add_column = [&](const sql::ColumnDefinition& column) {
    const sql::Expression* value = column.default_value.get();
    if (value != nullptr && !column.is_default_parenthesized && value->text.empty() &&
        value->kind == sql::Expression::Kind::kLiteral &&
        value->literal_kind != sql::LiteralKind::kNull) {
      columns.push_back(&column);
    }
  };
  if (const auto* creation = std::get_if<sql::CreateTable>(&change.command)) {
    std::ranges::for_each(creation->elements.columns, add_column);
  } else if (const auto* alteration = std::get_if<sql::AlterTable>(&change.command)) {
    std::ranges::for_each(alteration->actions, add_column, &sql::AlterAction::column);
  }
  return columns;
}

// Without strict mode, MySQL ignores DEFAULT '' of a TEXT, BLOB or JSON column.
Status RemoveIgnoredDefaults(const sql::DdlStatement& change, sql::Dialect dialect,
                             std::string& text) {
  const auto is_ignored = [](const sql::ColumnDefinition* column) {
    return IsTextOrBlob(column->type.kind) || column->type.kind == sql::TypeName::Kind::kJson;
  };
  const std::vector<const sql::ColumnDefinition*> columns = ListEmptyDefaults(change);
  if (std::ranges::none_of(columns, is_ignored)) return OkStatus();
  const std::vector<std::string_view> tokens = ListTokens(text, dialect);
  size_t count = 0;
  for (size_t i = 1; i < tokens.size(); ++i) {
    if (ToLowerAscii(tokens[i - 1]) != "default" || (tokens[i] != "''" && tokens[i] != "\"\""))
      continue;
    if (count < columns.size() && is_ignored(columns[count])) {
      EraseToken(tokens[i - 1], text);
      EraseToken(tokens[i], text);
    }
    ++count;
  }
  return count == columns.size() ? OkStatus()
                                 : MakeUnsupportedError("a default that the source ignores");
}

// If MySQL 8.4 rebuilds a table while it renames it, InnoDB keeps the keys of children on the
// former name, although their definitions have the new one. The log does not have the chosen
// algorithm.
bool MayRebuildRenamedTable(std::span<const std::string> tokens) {
  size_t change_count = 1;
  bool requests_copy = false;
  for (size_t i = 0; i + 1 < tokens.size(); ++i) {
    if (tokens[i] == "," && tokens[i + 1] != "algorithm" && tokens[i + 1] != "lock") ++change_count;
    if (tokens[i] != "algorithm") continue;
    const std::string& value = GetOptionValue(tokens, i);
    if (value == "instant") return false;
    requests_copy |= value == "copy";
  }
  return requests_copy || change_count > 1;
}

// MySQL does not log the rows of a cascade, so a channel needs the source's foreign keys.
Status CheckSameForeignKeys(const SourceStatement& statement, const sql::DdlStatement& change,
                            std::span<const std::string> tokens, const catalog::Catalog& catalog) {
  const auto* creation = std::get_if<sql::CreateTable>(&change.command);
  if (creation != nullptr && statement.FindTable(creation->table, catalog)) return OkStatus();
  for (const ReferenceClause& clause : ListReferenceClauses(tokens)) {
    if (clause.has_action && (!clause.foreign_index || IgnoresForeignKeys(statement, tokens))) {
      return MakeUnsupportedError("a referential action that the source ignores");
    }
  }
  const auto* alteration = std::get_if<sql::AlterTable>(&change.command);
  if (alteration == nullptr || !alteration->new_name || !MayRebuildRenamedTable(tokens)) {
    return OkStatus();
  }
  const catalog::TablePointer table = statement.FindTable(alteration->table, catalog);
  const auto has_action = [](const catalog::ForeignKeyReference& reference) {
    const catalog::ForeignKey& key = *reference.foreign_key;
    return std::max(key.on_delete, key.on_update) >= catalog::ReferentialAction::kCascade;
  };
  if (table == nullptr || std::ranges::none_of(catalog.GetReferencingKeys(*table), has_action)) {
    return OkStatus();
  }
  return MakeUnsupportedError(
      "an ALTER TABLE that both renames and may rebuild the parent of a referential action");
}

bool CreatesRoutine(const SourceStatement& statement) {
  constexpr std::string_view kKinds[] = {"function", "procedure", "index", "table", "view"};
  const std::vector<std::string> tokens =
      ListLowerCaseTokens(statement.text, GetDialect(statement.sql_mode_flags));
  const auto kind = std::ranges::find_first_of(tokens, kKinds);
  return kind != tokens.end() && tokens[0] == "create" &&
         (*kind == kKinds[0] || *kind == kKinds[1]);
}

// Returns the database of each object that a schema change names as its subject or as a new name.
std::vector<std::string> ListChangedDatabases(const SourceStatement& statement) {
  constexpr std::string_view kKinds[] = {"database", "event", "function", "index",   "procedure",
                                         "schema",   "table", "tables",   "trigger", "view"};
  const sql::Dialect dialect = GetDialect(statement.sql_mode_flags);
  const std::vector<std::string_view> names = ListTokens(statement.text, dialect);
  const std::vector<std::string> tokens = ListLowerCaseTokens(statement.text, dialect);
  const auto is_word = [&](size_t index, const char* word) {
    return index < tokens.size() && tokens[index] == word;
  };
  size_t kind = std::ranges::find_first_of(tokens, kKinds) - tokens.begin();
  if (is_word(0, "truncate") && !is_word(1, "table")) kind = 0;
  const bool is_database = is_word(kind, "database") || is_word(kind, "schema");
  size_t first = is_word(kind, "index") ? std::ranges::find(tokens, "on") - tokens.begin() : kind;
  first += !is_word(first + 1, "if") ? 1 : is_word(first + 2, "not") ? 4 : 3;
  const bool has_list = is_word(0, "rename") || (is_word(0, "drop") && !is_word(kind, "index"));
  const bool is_alteration = is_word(0, "alter") && is_word(kind, "table");
  std::vector<std::string> databases;
  for (size_t i = first; i < tokens.size(); ++i) {
    const bool follows_to = is_word(i - 1, "to") || is_word(i - 1, "as");
    const bool is_new_name = is_word(follows_to ? i - 2 : i - 1, "rename") && !is_word(i, "to") &&
                             !is_word(i, "as") && !is_word(i, "column") && !is_word(i, "index") &&
                             !is_word(i, "key");
    if (i != first && !(has_list && (follows_to || is_word(i - 1, ","))) &&
        !(is_alteration && (is_new_name || is_word(i - 1, "table")))) {
      continue;
    }
    const bool is_quoted = names[i].starts_with('`') || names[i].starts_with('"');
    const std::string_view name = is_quoted ? names[i].substr(1, names[i].size() - 2) : names[i];
    databases.emplace_back(is_database || is_word(i + 1, ".") ? name : statement.database);
  }
  return databases;
}

// Returns whether `character_set` has each character of `text`, which is UTF-8.
bool CanEncodeText(const std::string& text, std::optional<CharacterSet> character_set) {
  constexpr uint8_t kFirstLeadOfFourBytes = 0xf0;
  if (character_set == CharacterSet::kLatin1) return DecodeLatin1(EncodeLatin1(text)) == text;
  if (character_set != CharacterSet::kUtf8mb3) return character_set == CharacterSet::kUtf8mb4;
  return std::ranges::all_of(text, [](uint8_t byte) { return byte < kFirstLeadOfFourBytes; });
}

// Returns the text in UTF-8.
StatusOr<std::string> DecodeText(const SourceStatement& statement) {
  constexpr uint16_t kSwe7CollationIds[] = {10, 82};  // It has other letters in place of ASCII.
  const bool is_ascii = std::ranges::all_of(statement.text, absl::ascii_isascii);
  const auto client = FindCharacterSetOfCollation(statement.client_collation_id);
  const auto connection = FindCharacterSetOfCollation(statement.connection_collation_id);
  if (is_ascii && std::ranges::count(kSwe7CollationIds, statement.client_collation_id) == 0) {
    return statement.text;
  }
  if (!client) {
    return MakeUnsupportedError(fmt::format("text in the character_set_client of collation {}",
                                            statement.client_collation_id));
  }
  std::string text =
      client == CharacterSet::kLatin1
          ? sql::DecodeLatin1Statement(statement.text, GetDialect(statement.sql_mode_flags))
          : statement.text;
  // MySQL converts literals to the connection's character set, which can lose characters. It takes
  // the bytes of a binary client, and those after an introducer, as they are.
  const std::vector<std::string> tokens =
      ListLowerCaseTokens(text, GetDialect(statement.sql_mode_flags));
  if (connection != client &&
      (!CanEncodeText(text, connection) || std::ranges::count(tokens, "_latin1") != 0 ||
       (client == CharacterSet::kBinary && connection == CharacterSet::kLatin1))) {
    return MakeUnsupportedError(
        fmt::format("converting text to the character_set_connection of collation {}",
                    statement.connection_collation_id));
  }
  return text;
}

// Twinleaf's binary log has no accounts, so it gives each view a fixed definer and SQL SECURITY
// INVOKER. MySQL logs an ALGORITHM first. Without the clauses, the view gets the channel's account.
void RemoveLoggedViewSecurity(std::string& text) {
  constexpr std::string_view kPrefix = "CREATE OR REPLACE ";
  constexpr std::string_view kClauses = "DEFINER=`root`@`localhost` SQL SECURITY INVOKER ";
  if (text.starts_with(fmt::format("{}{}", kPrefix, kClauses))) {
    text.erase(kPrefix.size(), kClauses.size());
  }
}

}  // namespace

void SourceStatement::ReadSettings(std::string_view status_variables) {
  ByteReader reader(status_variables);
  const auto read_text = [&reader] { return reader.ReadRaw(reader.ReadFixed<uint8_t>()); };
  bool has_catalog = false;  // MySQL logs it, and Twinleaf does not.
  while (!reader.empty()) {
    const auto code = reader.ReadFixed<uint8_t>();
    switch (static_cast<StatusVariable>(code)) {
      case StatusVariable::kFlags:
        checks_foreign_keys = (reader.ReadFixed<uint32_t>() & kQuerySkipsForeignKeys) == 0;
        break;
      case StatusVariable::kSqlMode:
        sql_mode_flags = reader.ReadFixed<uint64_t>();
        break;
      case StatusVariable::kCharacterSets:
        client_collation_id = reader.ReadFixed<uint16_t>();
        connection_collation_id = reader.ReadFixed<uint16_t>();
        server_collation_id = reader.ReadFixed<uint16_t>();
        break;
      case StatusVariable::kTimeZone:
        time_zone = read_text();
        uses_time_zone = true;
        uses_system_time_zone = time_zone == "SYSTEM";
        break;
      case StatusVariable::kMicroseconds:
        time += std::chrono::microseconds(ReadLittleEndian(3, reader));
        break;
      case StatusVariable::kExplicitDefaultsForTimestamp:
        has_explicit_timestamp_defaults = reader.ReadBool();
        break;
      case StatusVariable::kInvoker:
        read_text();
        read_text();
        break;
      case StatusVariable::kCatalog:
        has_catalog = true;
        read_text();
        break;
      case StatusVariable::kSchemaChangeXid:
        has_xid = true;
        reader.ReadFixed<uint64_t>();
        break;
      case StatusVariable::kDefaultUtf8mb4Collation:  // Since MySQL 8, and after the XID.
        is_nonatomic = has_catalog && !has_xid;
        utf8mb4_collation_id = reader.ReadFixed<uint16_t>();
        break;
      case StatusVariable::kAutoIncrement:
        reader.ReadFixed<uint32_t>();
        break;
      case StatusVariable::kTimeNameLocale:
        time_name_locale = reader.ReadFixed<uint16_t>();
        break;
      case StatusVariable::kDatabaseCollation:
        reader.ReadFixed<uint16_t>();
        break;
      case StatusVariable::kUpdatedDatabases:
        SkipDatabaseNames(reader);
        break;
      default:
        if (std::ranges::count(kIgnoredFlagVariables, code) == 0) {
          unknown_variable = code;
          return;
        }
        reader.ReadFixed<uint8_t>();
    }
  }
}

void SourceStatement::EnableVersionedComments() {
  constexpr std::string_view kOpening = "/*!";
  const std::string_view all_text = text;
  sql::Lexer lexer(all_text, GetDialect(sql_mode_flags));
  for (size_t offset = 0; offset < all_text.size();) {
    const sql::Lexer previous_lexer = lexer;
    const sql::Token token = lexer.ReadToken();
    const std::string_view gap = all_text.substr(0, token.text.data() - all_text.data());
    bool has_changed = false;
    // The first skipped comment can hide where the next token starts.
    while (!has_changed && (offset = gap.find(kOpening, offset)) != std::string_view::npos) {
      offset += kOpening.size();
      const std::string_view digits = gap.substr(offset, 6);
      uint32_t version = 0;
      const char* end = std::from_chars(digits.begin(), digits.end(), version).ptr;
      has_changed = version > sql::kMysqlVersion && version != sql::kTwinleafCommentVersion;
      if (has_changed) std::fill_n(&text[offset], end - digits.begin(), ' ');
    }
    if (has_changed) {
      lexer = previous_lexer;
      continue;
    }
    if (token.kind == sql::TokenKind::kEnd || token.kind == sql::TokenKind::kInvalid) return;
    offset = gap.size() + token.text.size();
  }
}

bool SourceStatement::IsLocalToSource() const {
  constexpr std::string_view kVerbs[] = {"analyze", "flush",  "grant", "optimize",
                                         "repair",  "revoke", "set"};
  constexpr std::string_view kObjects[] = {"instance", "role", "user"};
  sql::Lexer lexer(text, {});
  const std::string verb = ToLowerAscii(lexer.ReadToken().text);
  if (std::ranges::count(kVerbs, verb) != 0 ||
      (verb != "truncate" &&
       std::ranges::count(kObjects, ToLowerAscii(lexer.ReadToken().text)) != 0)) {
    return true;
  }
  const std::vector<std::string> databases = ListChangedDatabases(*this);
  return !databases.empty() && std::ranges::all_of(databases, IsSystemDatabase);
}

std::string SourceStatement::FormatSettings() const {
  const std::string modes =
      DecodeSqlMode(CreatesRoutine(*this) ? sql_mode_flags
                                          : sql_mode_flags & EncodeSqlMode(kModesOfSchemaChanges));
  const Collation collation =
      FindCollationById(connection_collation_id).value_or(kDefaultCollation);
  const int64_t microseconds = time.time_since_epoch() / std::chrono::microseconds(1);
  return fmt::format(
      "SET sql_mode = '{}', time_zone = {}, timestamp = {}.{:06}, collation_connection = '{}'",
      modes, QuoteString(time_zone), microseconds / 1'000'000, microseconds % 1'000'000,
      GetCollationInfo(collation).name);
}

Status SourceStatement::CheckKeepsRows() const {
  constexpr std::string_view kVerbs[] = {"alter", "create", "drop", "rename"};
  constexpr std::string_view kPartitionVerbs[] = {"discard", "drop", "exchange", "import",
                                                  "truncate"};
  const std::vector<std::string> tokens = ListLowerCaseTokens(text, GetDialect(sql_mode_flags));
  const auto refuse = [](const std::string& words) {
    return MakeUnsupportedError(absl::AsciiStrToUpper(words) + " with IGNORE_SCHEMA_CHANGES = 1");
  };
  if (!tokens.empty() && std::ranges::count(kVerbs, tokens[0]) == 0) return refuse(tokens[0]);
  // The body of a procedure or an event does not run when it is defined.
  if (tokens.size() < 2 || tokens[1] != "table") return OkStatus();
  for (size_t i = 1; i + 1 < tokens.size(); ++i) {
    if (tokens[i + 1] == "partition" && std::ranges::count(kPartitionVerbs, tokens[i]) != 0) {
      return refuse(tokens[i] + " partition");
    }
  }
  return OkStatus();
}

std::optional<bool> SourceStatement::FindIfCopiesTable() const {
  if (!uses_time_zone) return false;
  const std::vector<std::string> tokens = ListLowerCaseTokens(text, GetDialect(sql_mode_flags));
  for (size_t i = 0; i + 1 < tokens.size(); ++i) {
    if (tokens[i] != "algorithm") continue;
    const std::string& value = GetOptionValue(tokens, i);
    if (value == "copy" || value == "inplace" || value == "instant") return value == "copy";
  }
  // The other engines copy a table for most changes.
  return is_nonatomic ? std::optional(true) : std::nullopt;
}

std::optional<OrderDifference> SourceStatement::FindOrderDifference(
    const catalog::Catalog& catalog) const {
  const std::string decoded_text = DecodeText(*this).value_or(text);
  const auto parsed = sql::ParseStatement(decoded_text, {GetDialect(sql_mode_flags)});
  const auto* change = parsed.ok() ? std::get_if<sql::DdlStatement>(&parsed->node) : nullptr;
  if (change == nullptr) return std::nullopt;
  return CompareColumnOrder(*this, *change, catalog);
}

StatusOr<std::string> SourceStatement::TranslateSchemaChange(
    const SchemaChangeTarget& target) const {
  const sql::Dialect dialect = GetDialect(sql_mode_flags);
  TL_ASSIGN_OR_RETURN(std::string result, DecodeText(*this));
  if (!CreatesRoutine(*this)) RemoveLoggedViewSecurity(result);
  TL_ASSIGN_OR_RETURN(const sql::Statement parsed, sql::ParseStatement(result, {dialect}));
  const auto* change = std::get_if<sql::DdlStatement>(&parsed.node);
  if (change == nullptr) {
    return MakeUnsupportedError("replicated statements other than schema changes");
  }
  if (std::holds_alternative<sql::CreateRoutine>(change->command)) return result;
  const std::vector<std::string> tokens = ListLowerCaseTokens(result, dialect);
  TL_RETURN_IF_ERROR(CheckSameForeignKeys(*this, *change, tokens, target.catalog));
  TL_RETURN_IF_ERROR(CheckSameEffect(*this, *change, tokens, target));
  RemoveIgnoredKeys(*this, tokens, result);
  TL_RETURN_IF_ERROR(RemoveIgnoredDefaults(*change, dialect, result));
  const auto* creation = std::get_if<sql::CreateDatabase>(&change->command);
  if (creation == nullptr || !creation->text.character_set.empty() ||
      !creation->text.collation.empty()) {
    return result;
  }
  const std::optional<Collation> collation = FindCollationById(server_collation_id);
  if (!collation) {
    return MakeUnsupportedError(fmt::format("collation_server with id {}", server_collation_id));
  }
  return fmt::format("{}\nCOLLATE `{}`", result, GetCollationInfo(*collation).name);
}

}  // namespace twinleaf::binlog

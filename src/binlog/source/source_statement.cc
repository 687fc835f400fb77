#include "binlog/source/source_statement.h"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <span>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"
#include "binlog/event.h"
#include "binlog/source/value_decoding.h"
#include "sql/lexer.h"
#include "sql/parser.h"
#include "sql/text_conversion.h"
#include "types/format.h"
#include "types/utf8.h"

namespace twinleaf::binlog {
namespace {

// The bits of sql_mode.
constexpr uint64_t kRealAsFloat = 1;
constexpr uint64_t kPipesAsConcat = 1 << 1;
constexpr uint64_t kAnsiQuotes = 1 << 2;
constexpr uint64_t kNoBackslashEscapes = 1 << 20;
constexpr uint64_t kTimeTruncateFractional = uint64_t{1} << 32;
constexpr std::pair<uint64_t, const char*> kSupportedModes[] = {
    {kPipesAsConcat, "PIPES_AS_CONCAT,"}, {kAnsiQuotes, "ANSI_QUOTES,"},
    {1 << 19, "NO_AUTO_VALUE_ON_ZERO,"},  {kNoBackslashEscapes, "NO_BACKSLASH_ESCAPES,"},
    {1 << 21, "STRICT_TRANS_TABLES,"},    {1 << 22, "STRICT_ALL_TABLES,"},
    {1 << 23, "NO_ZERO_IN_DATE,"},        {1 << 24, "NO_ZERO_DATE,"}};

void SkipDatabaseNames(ByteReader& reader) {
  constexpr uint8_t kMaxListedNameCount = 16;
  const auto name_count = reader.ReadFixed<uint8_t>();
  for (int i = 0; i < name_count && name_count <= kMaxListedNameCount;) {
    i += reader.ReadFixed<char>() == '\0' ? 1 : 0;
  }
}

// `text` must be a valid statement.
std::vector<std::string> ListLowerCaseTokens(std::string_view text, sql::Dialect dialect) {
  std::vector<std::string> tokens;
  sql::Lexer lexer(text, dialect);
  for (sql::Token token = lexer.ReadToken(); token.kind != sql::TokenKind::kEnd;
       token = lexer.ReadToken()) {
    tokens.push_back(ToLowerAscii(token.text));
  }
  return tokens;
}

// Returns whether a TIMESTAMP column has neither NULL nor both NOT NULL and DEFAULT.
bool HasImplicitTimestampAttributes(std::span<const std::string> tokens) {
  for (auto type = tokens.begin(); type != tokens.end(); ++type) {
    if (*type != "timestamp") continue;
    const std::span attributes(type, std::find(type, tokens.end(), ","));
    const auto has_word = [&](const char* word) {
      return std::ranges::count(attributes, word) != 0;
    };
    if (!has_word("null") || (has_word("not") && !has_word("default"))) return true;
  }
  return false;
}

// MySQL 8.4 ignores REFERENCES in a column definition, and all foreign keys of these engines.
bool HasIgnoredReferentialAction(std::span<const std::string> tokens) {
  const auto engine = std::ranges::find(tokens, "engine");
  const bool ignores_all_keys = std::any_of(engine, tokens.end(), [](const std::string& token) {
    return token == "myisam" || token == "memory";
  });
  bool is_table_constraint = false;
  bool is_ignored = false;
  for (size_t i = 1; i < tokens.size(); ++i) {
    if (tokens[i] == "foreign") is_table_constraint = tokens[i - 1] != "drop";
    if (tokens[i] == "references") {
      is_ignored = !std::exchange(is_table_constraint, false) || ignores_all_keys;
    }
    if (is_ignored && (tokens[i - 1] == "delete" || tokens[i - 1] == "update") &&
        (tokens[i] == "cascade" || tokens[i] == "set")) {
      return true;
    }
  }
  return false;
}

Status CheckSameEffect(const SourceStatement& statement, std::span<const std::string> tokens) {
  const auto has_word = [&](const char* word) { return std::ranges::count(tokens, word) != 0; };
  if (HasIgnoredReferentialAction(tokens)) {
    return MakeUnsupportedError("a referential action that the source ignores");
  }
  if (!statement.has_explicit_timestamp_defaults && HasImplicitTimestampAttributes(tokens)) {
    return MakeUnsupportedError("TIMESTAMP columns with explicit_defaults_for_timestamp = OFF");
  }
  if ((statement.sql_mode_flags & kRealAsFloat) != 0 && has_word("real")) {
    return MakeUnsupportedError("sql_mode REAL_AS_FLOAT");
  }
  if ((statement.sql_mode_flags & kTimeTruncateFractional) != 0 &&
      (has_word("modify") || has_word("change")) &&
      (has_word("datetime") || has_word("time") || has_word("timestamp"))) {
    return MakeUnsupportedError("sql_mode TIME_TRUNCATE_FRACTIONAL");
  }
  return OkStatus();
}

}  // namespace

void SourceStatement::ReadSettings(std::string_view status_variables) {
  ByteReader reader(status_variables);
  const auto read_text = [&reader] { return reader.ReadRaw(reader.ReadFixed<uint8_t>()); };
  while (!reader.empty()) {
    switch (reader.ReadFixed<StatusVariable>()) {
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
        break;
      case StatusVariable::kMicroseconds:
        time += std::chrono::microseconds(ReadLittleEndian(3, reader));
        break;
      case StatusVariable::kExplicitDefaultsForTimestamp:
        has_explicit_timestamp_defaults = reader.ReadBool();
        break;
      case StatusVariable::kInvoker:
        read_text();
        [[fallthrough]];
      case StatusVariable::kCatalog:
        read_text();
        break;
      case StatusVariable::kAutoIncrement:
        reader.ReadFixed<uint32_t>();
        break;
      case StatusVariable::kTimeNameLocale:
      case StatusVariable::kDatabaseCollation:
        reader.ReadFixed<uint16_t>();
        break;
      case StatusVariable::kUpdatedDatabases:
        SkipDatabaseNames(reader);
        break;
      default:
        return;
    }
  }
}

std::string SourceStatement::FormatSettings() const {
  std::string modes;
  for (const auto& [flag, mode] : kSupportedModes)
    modes += (sql_mode_flags & flag) != 0 ? mode : "";
  const Collation collation =
      FindCollationById(connection_collation_id).value_or(kDefaultCollation);
  const int64_t microseconds = time.time_since_epoch() / std::chrono::microseconds(1);
  return fmt::format(
      "SET sql_mode = '{}', time_zone = {}, timestamp = {}.{:06}, collation_connection = '{}'",
      modes, QuoteString(time_zone), microseconds / 1'000'000, microseconds % 1'000'000,
      GetCollationInfo(collation).name);
}

StatusOr<std::string> SourceStatement::TranslateSchemaChange() const {
  const sql::Dialect dialect{.ansi_quotes = (sql_mode_flags & kAnsiQuotes) != 0,
                             .no_backslash_escapes = (sql_mode_flags & kNoBackslashEscapes) != 0,
                             .pipes_as_concat = (sql_mode_flags & kPipesAsConcat) != 0};
  const Collation client = FindCollationById(client_collation_id).value_or(kDefaultCollation);
  std::string result = GetCollationInfo(client).character_set == CharacterSet::kLatin1
                           ? sql::DecodeLatin1Statement(text, dialect)
                           : text;
  TL_ASSIGN_OR_RETURN(const sql::Statement parsed, sql::ParseStatement(result, {dialect}));
  const auto* change = std::get_if<sql::DdlStatement>(&parsed.node);
  if (change == nullptr) {
    return MakeUnsupportedError("replicated statements other than schema changes");
  }
  TL_RETURN_IF_ERROR(CheckSameEffect(*this, ListLowerCaseTokens(result, dialect)));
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

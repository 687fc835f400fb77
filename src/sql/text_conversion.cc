#include "sql/text_conversion.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>

#include "sql/lexer.h"
#include "sql/parser.h"
#include "types/latin1.h"

namespace twinleaf::sql {
namespace {

// Returns whether `prefix` gives the string `value` a character set other than latin1.
bool IsIntroducer(const Token& prefix, const Token& value) {
  constexpr std::array kIntroducers = {"_binary", "_utf8mb4", "_utf8mb3", "_utf8", "_ascii"};
  const auto has_text = [&prefix](absl::string_view expected) {
    return absl::EqualsIgnoreCase({prefix.text.data(), prefix.text.size()}, expected);
  };
  return prefix.kind == TokenKind::kWord &&
         (std::ranges::any_of(kIntroducers, has_text) ||
          (has_text("N") && value.text.data() == prefix.text.data() + 1));
}

}  // namespace

std::string ConvertToAnsiQuotes(std::string_view text) {
  std::string output;
  const char* copied_end = text.data();
  Lexer lexer(text, {});
  for (Token token = lexer.ReadToken(); !token.text.empty(); token = lexer.ReadToken()) {
    if (token.kind != TokenKind::kIdentifier || !token.text.starts_with('`')) continue;
    output.append(copied_end, token.text.data());
    const absl::string_view body(token.text.data() + 1, token.text.size() - 2);
    output += '"' + absl::StrReplaceAll(body, {{"``", "`"}, {"\"", "\"\""}}) + '"';
    copied_end = token.text.data() + token.text.size();
  }
  return output.append(copied_end, text.data() + text.size());
}

std::string_view GetFirstStatement(std::string_view text, Dialect dialect) {
  Lexer lexer(text, dialect);
  const bool is_creation =
      absl::EqualsIgnoreCase(std::string(Lexer(lexer).ReadToken().text), "CREATE");
  bool may_be_routine = false;
  for (Token token = lexer.ReadToken(); !token.text.empty(); token = lexer.ReadToken()) {
    may_be_routine |= is_creation && token.kind == TokenKind::kWord &&
                      (absl::EqualsIgnoreCase(std::string(token.text), "PROCEDURE") ||
                       absl::EqualsIgnoreCase(std::string(token.text), "FUNCTION"));
    if (token.text != ";") continue;
    if (!may_be_routine) return text.substr(0, text.size() - lexer.SkipToNextStatement());
    // Only the grammar tells which semicolon ends the body.
    std::string_view rest = text;
    if (static_cast<size_t>(token.text.data() - text.data()) > kMaxProgramSize ||
        !ParseNextStatement(&rest, {dialect}).ok()) {
      return text;
    }
    return text.substr(0, text.size() - rest.size());
  }
  return text;
}

std::string DecodeLatin1Statement(std::string_view text, Dialect dialect) {
  std::string output;
  const char* copied_end = text.data();
  Lexer lexer(text, dialect);
  for (Token previous, token = lexer.ReadToken(); !token.text.empty();
       previous = token, token = lexer.ReadToken()) {
    if (token.kind != TokenKind::kString || !IsIntroducer(previous, token)) continue;
    output.append(DecodeLatin1({copied_end, token.text.data()})).append(token.text);
    copied_end = token.text.data() + token.text.size();
  }
  output += DecodeLatin1({copied_end, text.data() + text.size()});
  return output;
}

}  // namespace twinleaf::sql

#include "sql/statement_size.h"

#include "absl/strings/match.h"
#include "base/errors.h"
#include "sql/lexer.h"

namespace twinleaf::sql {

StatementSize MeasureStatement(std::string_view text, Dialect dialect) {
  StatementSize size;
  Lexer lexer(text, dialect);
  bool follows_in = false;
  size_t list_depth = 0;
  for (size_t token_count = 0; token_count <= kMaxTokenCount; ++token_count) {
    const Token token = lexer.ReadToken();
    if (token.kind == TokenKind::kEnd || token.kind == TokenKind::kInvalid) return size;
    const char symbol = token.kind == TokenKind::kSymbol ? token.text.front() : '\0';
    if (symbol == ';') {
      size.ends_with_semicolon = true;
      return size;
    }
    size.text_size += token.text.size();
    if (symbol == '(') {
      if (follows_in || list_depth > 0) ++list_depth;
    } else if (symbol == ')') {
      if (list_depth > 0) --list_depth;
    } else if (symbol != ',') {
      ++size.node_count;
      if (list_depth > 0) ++size.list_node_count;
    }
    follows_in = token.kind == TokenKind::kWord &&
                 absl::EqualsIgnoreCase({token.text.data(), token.text.size()}, "in");
  }
  size.has_too_many_tokens = true;
  return size;
}

Status MakeTokenLimitError() {
  return MakeError(errors::kStatementTooLarge, "The statement has more than {} tokens",
                   kMaxTokenCount);
}

}  // namespace twinleaf::sql

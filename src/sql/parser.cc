#include "sql/parser.h"

#include <span>

#include "base/errors.h"
#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

// Earlier releases stored views with aliases of any size.
constexpr ParseOptions kStoredTextOptions{.max_identifier_size = SIZE_MAX};

// Applies `rule`, which must read every token of the statement.
template <typename Rule>
auto ApplyRule(TokenStream& tokens, Rule rule) -> StatusOr<decltype(rule(tokens))> {
  auto result = rule(tokens);
  if (!tokens.IsAtEnd()) tokens.FailSyntax();
  TL_RETURN_IF_ERROR(tokens.status());
  return result;
}

StatusOr<Statement> ParseFirstStatement(std::string_view* text, const ParseOptions& options,
                                        std::span<const ExtractedLiteral> extracted_literals) {
  if (text->find_first_not_of(" \t\r\n;") == std::string_view::npos) {
    return MakeError(errors::kEmptyQuery, "Query was empty");
  }
  TokenStream tokens(*text, options, extracted_literals);
  TL_ASSIGN_OR_RETURN(Statement statement, ApplyRule(tokens, ReadStatement));
  statement.parameter_count = tokens.parameter_count();
  *text = tokens.remaining_text();
  return statement;
}

}  // namespace

StatusOr<Statement> ParseStatement(std::string_view text, const ParseOptions& options) {
  std::string_view remaining_text = text;
  StatusOr<Statement> statement = ParseNextStatement(&remaining_text, options);
  if (!statement.ok() || remaining_text.empty()) return statement;
  return MakeSyntaxError(text,
                         text.find_first_not_of(" \t\r\n", text.size() - remaining_text.size()));
}

StatusOr<Statement> ParseNextStatement(std::string_view* text, const ParseOptions& options) {
  return ParseFirstStatement(text, options, {});
}

StatusOr<Statement> ParseNormalized(std::string_view text, Dialect dialect,
                                    const NormalizedStatement& normalized) {
  std::string_view remaining_text = text;
  StatusOr<Statement> statement =
      ParseFirstStatement(&remaining_text, {dialect}, normalized.literals);
  if (!statement.ok() || statement->parameter_count == normalized.literals.size()) return statement;
  return ParseNextStatement(&text, {dialect});
}

StatusOr<ExpressionPointer> ParseExpression(std::string_view text) {
  TokenStream tokens(text, kStoredTextOptions);
  return ApplyRule(tokens, ReadExpression);
}

StatusOr<QueryPointer> ParseQuery(std::string_view text) {
  TokenStream tokens(text, kStoredTextOptions);
  return ApplyRule(tokens, ReadQuery);
}

}  // namespace twinleaf::sql

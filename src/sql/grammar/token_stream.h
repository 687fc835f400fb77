#ifndef TWINLEAF_SQL_GRAMMAR_TOKEN_STREAM_H_
#define TWINLEAF_SQL_GRAMMAR_TOKEN_STREAM_H_

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "sql/lexer.h"
#include "sql/parser.h"

namespace twinleaf::sql {

class ProgramScope;

// The tokens of one statement and the state of its parse. The first error is kept and moves the
// stream to its end, where nothing matches, so rules need no error handling: they return a partial
// node, which the caller of the top rule discards.
//
// A `phrase` is a sequence of upper-case keywords and symbols separated by single spaces.
class TokenStream {
 public:
  // Counts a recursive rule against kMaxTreeHeight while it runs.
  class NestingGuard {
   public:
    explicit NestingGuard(TokenStream& tokens, int weight = 1) : tokens_(tokens), weight_(weight) {
      tokens_.CheckHeight(tokens_.nesting_ += weight_);
    }
    NestingGuard(const NestingGuard&) = delete;
    NestingGuard& operator=(const NestingGuard&) = delete;
    ~NestingGuard() { tokens_.nesting_ -= weight_; }

   private:
    TokenStream& tokens_;
    int weight_;
  };

  // Reads the first statement of `text`. `extracted_literals` become its parameters.
  TokenStream(std::string_view text, const ParseOptions& options,
              std::span<const ExtractedLiteral> extracted_literals = {});

  const Token& Peek(size_t distance = 0) const {
    return tokens_[std::min(position_ + distance, tokens_.size() - 1)];
  }
  const Token& Advance();
  bool IsAtEnd() const { return Peek().kind == TokenKind::kEnd; }
  // Continues behind the semicolon that is next, as the body of a stored program does.
  void ExpectSemicolon();

  bool Is(std::string_view phrase, size_t distance = 0) const {
    return MatchPhrase(phrase, distance) != 0;
  }
  bool IsAny(std::initializer_list<std::string_view> phrases, size_t distance = 0) const;
  bool Accept(std::string_view phrase);
  bool AcceptAny(std::initializer_list<std::string_view> phrases);
  void Expect(std::string_view phrase);
  // Fails with error 1235 if one of `phrases` is next. The feature is `prefix` and that phrase.
  void RefuseAny(std::initializer_list<std::string_view> phrases, std::string_view prefix = {});

  // Returns the distance of the token after the parenthesis that closes the one at `distance`.
  size_t SkipParentheses(size_t distance) const;

  bool IsIdentifier(size_t distance = 0) const;
  std::string ReadIdentifier();
  // Reads a string, an identifier or any word, reserved or not.
  std::string ReadName();
  std::string ReadLowerCaseName();
  std::string ReadString();
  uint64_t ReadInteger();
  // Reads the next token, whose bytes DecodeToken() defines.
  std::string ReadDecoded();
  std::string PeekDecoded(size_t distance = 0) const;

  // If the next token is `?` or an extracted literal, reads it and returns its node, else null.
  ExpressionPointer AcceptParameter();

  // The text from the start of `first` to the end of the last token that was read.
  std::string_view GetTextFrom(const Token& first) const;
  // The same from `start`, which can precede a semicolon, without the delimiters of versioned
  // comments. Takes time linear in the size of the statement.
  std::string CopyTextFrom(const char* start) const;

  void Fail(Status status);
  void FailSyntax();
  void FailUnsupported(std::string_view feature) { Fail(MakeUnsupportedError(feature)); }
  void CheckHeight(int height);

  // The greatest height of the nodes that were built since it was last set.
  int max_height() const { return max_height_; }
  void set_max_height(int height);

  const Status& status() const { return status_; }
  Dialect dialect() const { return options_.dialect; }
  const ParseOptions& options() const { return options_; }
  // Null outside a stored program.
  ProgramScope* scope() const { return scope_; }
  void set_scope(ProgramScope* scope) { scope_ = scope; }
  uint32_t parameter_count() const { return parameter_count_; }
  // The text after this statement and its semicolons.
  std::string_view remaining_text() const { return remaining_text_; }

 private:
  // Appends the tokens up to the next semicolon. Fails at one that starts after `max_offset`.
  void AppendTokens(size_t max_offset);
  // Returns the number of tokens that `phrase` matches at `distance`, or 0.
  size_t MatchPhrase(std::string_view phrase, size_t distance) const;

  std::string_view text_;
  std::string_view remaining_text_;
  ParseOptions options_;
  std::span<const ExtractedLiteral> extracted_literals_;
  Lexer lexer_;  // Behind the last of `tokens_`.
  ProgramScope* scope_ = nullptr;
  std::vector<Token> tokens_;              // The last is kEnd.
  std::vector<uint32_t> closing_indexes_;  // For each opening parenthesis in `tokens_`.
  size_t position_ = 0;
  uint32_t parameter_count_ = 0;
  int nesting_ = 0;
  int max_height_ = 0;
  Status status_;
};

// Returns error 1064 for the position `offset` of `text`.
Status MakeSyntaxError(std::string_view text, size_t offset);

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_GRAMMAR_TOKEN_STREAM_H_

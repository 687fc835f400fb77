#ifndef TWINLEAF_SQL_LEXER_H_
#define TWINLEAF_SQL_LEXER_H_

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "sql/ast_expression.h"
#include "sql/dialect.h"

namespace twinleaf::sql {

// A comment with this version holds syntax of Twinleaf. No release of MySQL or MariaDB executes it.
inline constexpr uint32_t kTwinleafCommentVersion = 999990;

// Bounds the memory of a syntax tree, which takes about 150 bytes a token.
inline constexpr size_t kMaxTokenCount = 4'000'000;

enum class TokenKind : uint8_t {
  kEnd,
  kInvalid,
  kWord,        // A keyword or an unquoted identifier.
  kIdentifier,  // Quoted, or directly after a dot: never a keyword.
  kInteger,
  kDecimal,
  kDouble,
  kString,
  kHexadecimal,
  kBits,
  kSymbol,
};

struct Token {
  TokenKind kind = TokenKind::kEnd;
  bool has_escapes = false;  // A quoted token differs from the bytes between its quotes.
  std::string_view text;     // As written, with quotes.
};

// Splits text into tokens without allocating. Skips comments and enters versioned comments.
class Lexer {
 public:
  Lexer(std::string_view text, Dialect dialect)
      : position_(text.data()), end_(text.data() + text.size()), dialect_(dialect) {}

  Token ReadToken();

  // Skips the semicolons and comments after a statement. Returns the size of the remaining text.
  size_t SkipToNextStatement();

  bool is_in_versioned_comment() const { return versioned_comment_depth_ > 0; }

 private:
  char PeekAt(ptrdiff_t distance) const {
    return distance < end_ - position_ ? position_[distance] : '\0';
  }
  bool SkipComment();
  TokenKind ScanToken(bool* has_escapes);
  TokenKind ScanQuoted(TokenKind kind, bool* has_escapes);
  TokenKind ScanQuotedDigits();
  TokenKind ScanNumber();
  TokenKind ScanWord();
  TokenKind ScanSymbol();

  const char* position_;
  const char* end_;
  const char* name_end_ = nullptr;       // The end of the last word or identifier.
  const char* qualifier_end_ = nullptr;  // The end of the last dot that followed one.
  Dialect dialect_;
  int versioned_comment_depth_ = 0;
};

// Writes the bytes that a string, identifier, hexadecimal or bits token stands for, which are at
// most token.text.size(), to `output`. Returns their count.
size_t DecodeToken(const Token& token, Dialect dialect, char* output);

// Returns the kind of the literal that a kInteger token stands for, and sets `*value` unless that
// is kDecimal.
LiteralKind ClassifyInteger(std::string_view digits, uint64_t* value);

// Returns whether `word`, in any case, cannot be an unquoted identifier.
bool IsReservedWord(std::string_view word);

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_LEXER_H_

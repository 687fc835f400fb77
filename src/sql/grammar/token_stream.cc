#include "sql/grammar/token_stream.h"

#include <absl/strings/ascii.h>

#include <utility>

#include "base/errors.h"
#include "sql/statement_size.h"
#include "types/utf8.h"

namespace twinleaf::sql {
namespace {

constexpr size_t kQuotedTextSize = 80;
constexpr size_t kInitialTokenCapacity = 16;

}  // namespace

Status MakeSyntaxError(std::string_view text, size_t offset) {
  const std::string_view rest = text.substr(offset);
  return MakeError(errors::kSyntax, "You have an error in your SQL syntax near '{}' at line {}",
                   rest.substr(0, GetPrefixSize(rest, kQuotedTextSize)),
                   1 + std::count(text.begin(), text.begin() + offset, '\n'));
}

TokenStream::TokenStream(std::string_view text, const ParseOptions& options,
                         std::span<const ExtractedLiteral> extracted_literals)
    : text_(text),
      options_(options),
      extracted_literals_(extracted_literals),
      lexer_(text, options.dialect) {
  tokens_.reserve(kInitialTokenCapacity);
  closing_indexes_.reserve(kInitialTokenCapacity);
  AppendTokens(SIZE_MAX);
}

void TokenStream::AppendTokens(size_t max_offset) {
  std::vector<uint32_t> open_indexes;
  do {
    Token token = lexer_.ReadToken();
    const auto index = static_cast<uint32_t>(tokens_.size());
    const auto offset = static_cast<size_t>(token.text.data() - text_.data());
    if (token.kind == TokenKind::kInvalid) {
      Fail(MakeSyntaxError(text_, offset));
    } else if (offset > max_offset) {
      Fail(MakeError(errors::kStatementTooLarge, "A stored program can have at most {} bytes",
                     kMaxProgramSize));
    } else if (index > kMaxTokenCount) {
      Fail(MakeTokenLimitError());
    } else if (token.text == "(") {
      open_indexes.push_back(index);
      CheckHeight(static_cast<int>(open_indexes.size()));
    } else if (token.text == ")" && !open_indexes.empty()) {
      closing_indexes_[open_indexes.back()] = index;
      open_indexes.pop_back();
    }
    if (token.text == ";" || !status_.ok()) token.kind = TokenKind::kEnd;
    tokens_.push_back(token);
    closing_indexes_.push_back(index);
  } while (tokens_.back().kind != TokenKind::kEnd);
  if (status_.ok()) {
    remaining_text_ = text_.substr(text_.size() - Lexer(lexer_).SkipToNextStatement());
  } else {
    position_ = tokens_.size() - 1;
  }
}

void TokenStream::ExpectSemicolon() {
  if (!status_.ok() || !IsAtEnd() || Peek().text != ";") return FailSyntax();
  ++position_;
  AppendTokens(kMaxProgramSize);
}

const Token& TokenStream::Advance() {
  const Token& token = Peek();
  if (token.kind != TokenKind::kEnd) ++position_;
  return token;
}

size_t TokenStream::MatchPhrase(std::string_view phrase, size_t distance) const {
  for (size_t count = 0;; ++count) {
    const Token& token = Peek(distance + count);
    const size_t size = token.text.size();
    if ((token.kind != TokenKind::kWord && token.kind != TokenKind::kSymbol) ||
        size > phrase.size() || (size < phrase.size() && phrase[size] != ' ')) {
      return 0;
    }
    for (size_t i = 0; i < size; ++i) {
      if (absl::ascii_toupper(token.text[i]) != phrase[i]) return 0;
    }
    if (size == phrase.size()) return count + 1;
    phrase.remove_prefix(size + 1);
  }
}

bool TokenStream::IsAny(std::initializer_list<std::string_view> phrases, size_t distance) const {
  return std::ranges::any_of(phrases,
                             [&](std::string_view phrase) { return Is(phrase, distance); });
}

bool TokenStream::Accept(std::string_view phrase) {
  const size_t count = MatchPhrase(phrase, 0);
  position_ += count;
  return count != 0;
}

bool TokenStream::AcceptAny(std::initializer_list<std::string_view> phrases) {
  return std::ranges::any_of(phrases, [this](std::string_view phrase) { return Accept(phrase); });
}

void TokenStream::Expect(std::string_view phrase) {
  if (!Accept(phrase)) FailSyntax();
}

void TokenStream::RefuseAny(std::initializer_list<std::string_view> phrases,
                            std::string_view prefix) {
  for (const std::string_view phrase : phrases) {
    if (Is(phrase)) FailUnsupported(fmt::format("{}{}", prefix, phrase));
  }
}

size_t TokenStream::SkipParentheses(size_t distance) const {
  return closing_indexes_[position_ + distance] + 1 - position_;
}

bool TokenStream::IsIdentifier(size_t distance) const {
  const Token& token = Peek(distance);
  if (token.kind != TokenKind::kWord) return token.kind == TokenKind::kIdentifier;
  return !IsReservedWord(token.text) || Peek(distance + 1).text == ".";
}

std::string TokenStream::ReadDecoded() {
  std::string bytes = PeekDecoded();
  Advance();
  return bytes;
}

std::string TokenStream::PeekDecoded(size_t distance) const {
  const Token& token = Peek(distance);
  if (token.kind == TokenKind::kEnd) return {};
  std::string bytes(token.text.size(), '\0');
  bytes.resize(DecodeToken(token, dialect(), bytes.data()));
  return bytes;
}

std::string TokenStream::ReadIdentifier() {
  if (!IsIdentifier()) FailSyntax();
  return ReadName();
}

std::string TokenStream::ReadName() {
  const TokenKind kind = Peek().kind;
  if (kind != TokenKind::kWord && kind != TokenKind::kIdentifier && kind != TokenKind::kString) {
    FailSyntax();
  }
  std::string name = ReadDecoded();
  if (name.size() <= options_.max_identifier_size) return name;
  Fail(MakeError(errors::kIdentifierTooLong, "An identifier has {} bytes; the limit is {}",
                 name.size(), options_.max_identifier_size));
  return {};
}

std::string TokenStream::ReadLowerCaseName() { return absl::AsciiStrToLower(ReadName()); }

std::string TokenStream::ReadString() {
  const TokenKind kind = Peek().kind;
  if (kind != TokenKind::kString && kind != TokenKind::kHexadecimal) FailSyntax();
  return ReadDecoded();
}

uint64_t TokenStream::ReadInteger() {
  uint64_t value = 0;
  if (Peek().kind != TokenKind::kInteger ||
      ClassifyInteger(Peek().text, &value) == LiteralKind::kDecimal) {
    FailSyntax();
  }
  Advance();
  return value;
}

ExpressionPointer TokenStream::AcceptParameter() {
  LiteralKind kind = LiteralKind::kNull;
  if (parameter_count_ < extracted_literals_.size()) {
    // Adjacent strings are one literal, of which the normalizer saw only the first part.
    if (Peek().text.data() != text_.data() + extracted_literals_[parameter_count_].offset ||
        Peek(1).kind == TokenKind::kString) {
      return nullptr;
    }
    kind = extracted_literals_[parameter_count_].kind;
  } else if (!options_.allows_parameters || scope_ != nullptr || !Is("?")) {
    return nullptr;
  }
  Advance();
  return std::make_shared<const Expression>(Expression{.kind = Expression::Kind::kParameter,
                                                       .literal_kind = kind,
                                                       .parameter_index = parameter_count_++});
}

std::string_view TokenStream::GetTextFrom(const Token& first) const {
  if (&Peek() == &first) return {};
  const std::string_view last = tokens_[position_ - 1].text;
  return {first.text.data(), last.data() + last.size()};
}

std::string TokenStream::CopyTextFrom(const char* start) const {
  if (!status_.ok()) return {};
  std::string copy;
  Lexer lexer(text_, dialect());
  const char* previous_end = start;
  for (size_t index = 0; index < position_; ++index) {
    const bool was_in_comment = lexer.is_in_versioned_comment();
    const std::string_view token = lexer.ReadToken().text;
    if (token.data() < start) continue;
    const std::string_view gap(previous_end, token.data());
    const bool has_delimiter = was_in_comment != lexer.is_in_versioned_comment() ||
                               gap.find("/*!") != std::string_view::npos;
    copy.append(has_delimiter && !gap.empty() ? " " : gap).append(token);
    previous_end = token.data() + token.size();
  }
  return copy;
}

void TokenStream::Fail(Status status) {
  if (status_.ok()) status_ = std::move(status);
  position_ = tokens_.size() - 1;
}

void TokenStream::FailSyntax() {
  if (status_.ok()) Fail(MakeSyntaxError(text_, Peek().text.data() - text_.data()));
}

void TokenStream::CheckHeight(int height) {
  if (height > kMaxTreeHeight && status_.ok()) {
    Fail(MakeError(errors::kNestingTooDeep,
                   "The statement is nested too deeply: the limit is {} levels", kMaxTreeHeight));
  }
}

void TokenStream::set_max_height(int height) {
  max_height_ = height;
  CheckHeight(height);
}

}  // namespace twinleaf::sql

#include "aggregator/statements/long_insert.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>

#include "base/bytes.h"
#include "sql/lexer.h"
#include "types/conversion.h"

namespace twinleaf::aggregator {
namespace {

// A shorter statement is likely to find its own plan in the cache the next time.
constexpr size_t kMinLiteralCount = 256;
// MySQL has special rules for an INSERT of one row.
constexpr uint32_t kMinInsertRowCount = 2;

bool IsKeyword(const sql::Token& token, const char* keyword) {
  return token.kind == sql::TokenKind::kWord &&
         absl::EqualsIgnoreCase({token.text.data(), token.text.size()}, keyword);
}

bool IsSymbol(const sql::Token& token, char symbol) {
  return token.kind == sql::TokenKind::kSymbol && token.text.front() == symbol;
}

class InsertReducer {
 public:
  InsertReducer(std::string_view text, sql::Dialect dialect,
                const sql::NormalizedStatement& normalized, RowView literals)
      : text_(text), lexer_(text, dialect), extracted_(normalized.literals), literals_(literals) {}

  std::optional<ReducedInsert> Run() {
    if (!ReadHead()) return std::nullopt;
    do {
      if (!ReadRow()) return std::nullopt;
    } while (IsSymbol(lexer_.ReadToken(), ','));
    if (literal_index_ != literals_.size()) return std::nullopt;
    result_.text.append(text_.substr(row_end_));
    return std::move(result_);
  }

 private:
  struct Shape {
    uint32_t row_index = 0;
    uint32_t first_literal_index = 0;
  };

  size_t GetOffset(const sql::Token& token) const { return token.text.data() - text_.data(); }

  bool ReadHead() {
    sql::Token token = lexer_.ReadToken();
    if (!IsKeyword(token, "insert") && !IsKeyword(token, "replace")) return false;
    for (; !IsKeyword(token, "values"); token = lexer_.ReadToken()) {
      const bool is_plain = token.kind == sql::TokenKind::kWord ||
                            token.kind == sql::TokenKind::kIdentifier ||
                            token.kind == sql::TokenKind::kSymbol;
      if (!is_plain || IsKeyword(token, "select") || IsKeyword(token, "set") ||
          IsKeyword(token, "update")) {
        return false;
      }
    }
    result_.text = text_.substr(0, GetOffset(token) + token.text.size());
    return !lexer_.is_in_versioned_comment();
  }

  bool ReadRow() {
    sql::Token token = lexer_.ReadToken();
    if (!IsSymbol(token, '(') || lexer_.is_in_versioned_comment()) return false;
    const size_t row_begin = GetOffset(token);
    const size_t first_literal_index = literal_index_;
    signature_.clear();
    ByteWriter signature(&signature_);
    while (!IsSymbol(token = lexer_.ReadToken(), ')')) {
      if (token.kind == sql::TokenKind::kEnd || IsSymbol(token, '(') || IsSymbol(token, '@') ||
          lexer_.is_in_versioned_comment()) {
        return false;
      }
      if (literal_index_ < extracted_.size() &&
          extracted_[literal_index_].offset == GetOffset(token)) {
        signature.WriteVarint(0);
        signature.WriteFixed(extracted_[literal_index_].kind);
        signature.WriteFixed(GetParameterSignature(literals_[literal_index_++]));
      } else {
        signature.WriteString(token.text);
      }
    }
    row_end_ = GetOffset(token) + 1;
    const Shape new_shape{shape_count_, static_cast<uint32_t>(result_.literals.size())};
    const auto [entry, is_new] = shapes_.try_emplace(signature_, new_shape);
    if (is_new || shape_count_ < kMinInsertRowCount) {
      entry->second = new_shape;
      result_.text.append(shape_count_++ == 0 ? " " : ",");
      result_.text.append(text_.substr(row_begin, row_end_ - row_begin));
      const RowView literals =
          literals_.subspan(first_literal_index, literal_index_ - first_literal_index);
      result_.literals.insert(result_.literals.end(), literals.begin(), literals.end());
    }
    result_.rows.push_back(
        {entry->second.row_index,
         static_cast<uint32_t>(first_literal_index - entry->second.first_literal_index)});
    return !lexer_.is_in_versioned_comment();
  }

  const std::string_view text_;
  sql::Lexer lexer_;
  const std::vector<sql::ExtractedLiteral>& extracted_;
  const RowView literals_;
  size_t literal_index_ = 0;
  size_t row_end_ = 0;
  std::string signature_;
  absl::flat_hash_map<std::string, Shape> shapes_;
  uint32_t shape_count_ = 0;
  ReducedInsert result_;
};

}  // namespace

std::optional<ReducedInsert> ReduceInsert(std::string_view text, sql::Dialect dialect,
                                          const sql::NormalizedStatement& normalized,
                                          RowView literals) {
  if (literals.size() < kMinLiteralCount) return std::nullopt;
  return InsertReducer(text, dialect, normalized, literals).Run();
}

}  // namespace twinleaf::aggregator

#include "sql/lexer.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <limits>

#include "types/utf8.h"

namespace twinleaf::sql {
namespace {

constexpr std::array<bool, 256> kIsWordByte = [] {
  std::array<bool, 256> table{};
  for (int byte = 0; byte < 256; ++byte) {
    table[byte] = byte >= 0x80 || byte == '_' || byte == '$' || (byte >= '0' && byte <= '9') ||
                  ((byte | 0x20) >= 'a' && (byte | 0x20) <= 'z');
  }
  return table;
}();

bool IsWordByte(char byte) { return kIsWordByte[static_cast<uint8_t>(byte)]; }

// MySQL removes spaces and semicolons from the end of a text, and then ignores one zero byte there.
bool IsLastByte(const char* next, const char* end) {
  return std::all_of(next, end, [](char byte) { return byte == ';' || IsSpace(byte); });
}

// `radix_letter` is x or b, in either case.
bool AreDigitsOfRadix(std::string_view digits, char radix_letter) {
  const char* alphabet = (radix_letter | 0x20) == 'x' ? "0123456789abcdefABCDEF" : "01";
  return digits.find_first_not_of(alphabet) == std::string_view::npos;
}

size_t DecodeDigits(std::string_view text, size_t bits_per_digit, char* output) {
  const std::string_view digits = text.substr(2, text.size() - (text[0] == '0' ? 2 : 3));
  const size_t size = (digits.size() * bits_per_digit + 7) / 8;
  std::fill_n(output, size, '\0');
  size_t bit_offset = size * 8 - digits.size() * bits_per_digit;
  for (const char digit : digits) {
    const int value = IsDigit(digit) ? digit - '0' : (digit | 0x20) - 'a' + 10;
    output[bit_offset / 8] |= static_cast<char>(value << (8 - bits_per_digit - bit_offset % 8));
    bit_offset += bits_per_digit;
  }
  return size;
}

char DecodeEscape(char letter) {
  switch (letter) {
    case '0':
      return '\0';
    case 'b':
      return '\b';
    case 'n':
      return '\n';
    case 'r':
      return '\r';
    case 't':
      return '\t';
    case 'Z':
      return '\x1a';
    default:
      return letter;
  }
}

constexpr char kReservedWords[] =
    "accessible add all alter analyze and as asc asensitive before between bigint binary blob both "
    "by call cascade case change char character check collate column condition constraint continue "
    "convert create cross cube cume_dist current_date current_time current_timestamp current_user "
    "cursor database databases day_hour day_microsecond day_minute day_second dec decimal declare "
    "default delayed delete dense_rank desc describe deterministic distinct distinctrow div double "
    "drop dual each else elseif empty enclosed escaped except exists exit explain false fetch "
    "first_value float float4 float8 for force foreign from fulltext function generated get grant "
    "group grouping groups having high_priority hour_microsecond hour_minute hour_second if ignore "
    "in index infile inner inout insensitive insert int int1 int2 int3 int4 int8 integer intersect "
    "interval into is iterate join json_table key keys kill lag last_value lateral lead leading "
    "leave left like limit linear lines load localtime localtimestamp lock long longblob longtext "
    "loop low_priority match maxvalue mediumblob mediumint mediumtext middleint minute_microsecond "
    "minute_second mod modifies natural not no_write_to_binlog nth_value ntile null numeric of on "
    "optimize option optionally or order out outer outfile over partition percent_rank precision "
    "primary procedure purge range rank read reads real recursive references regexp release rename "
    "repeat replace require resignal restrict return revoke right rlike row rows row_number schema "
    "schemas second_microsecond select sensitive separator set show signal smallint spatial "
    "specific sql sqlexception sqlstate sqlwarning sql_big_result sql_calc_found_rows "
    "sql_small_result ssl starting stored straight_join system table terminated then tinyblob "
    "tinyint tinytext to trailing trigger true undo union unique unlock unsigned update usage use "
    "using utc_date utc_time utc_timestamp values varbinary varchar varcharacter varying virtual "
    "when where while window with write xor year_month zerofill";

}  // namespace

Token Lexer::ReadToken() {
  while (position_ != end_) {
    const char byte = *position_;
    if (IsSpace(byte) || (byte == '\0' && IsLastByte(position_ + 1, end_))) {
      ++position_;
    } else if ((byte != '/' && byte != '-' && byte != '#' && byte != '*') || !SkipComment()) {
      break;
    }
  }
  Token token;
  const char* start = position_;
  if (position_ != end_) {
    token.kind = ScanToken(&token.has_escapes);
  } else if (is_in_versioned_comment()) {
    token.kind = TokenKind::kInvalid;
  }
  token.text = {start, static_cast<size_t>(position_ - start)};
  return token;
}

size_t Lexer::SkipToNextStatement() {
  while (true) {
    const char* start = position_;
    const Token token = ReadToken();
    if (token.kind == TokenKind::kEnd) return 0;
    if (token.text != ";") return end_ - start;
  }
}

bool Lexer::SkipComment() {
  const std::string_view rest(position_, end_ - position_);
  if (rest[0] == '#' || (rest.starts_with("--") && static_cast<uint8_t>(PeekAt(2)) <= ' ')) {
    position_ += std::min(rest.find('\n'), rest.size());
    return true;
  }
  if (is_in_versioned_comment() && rest.starts_with("*/")) {
    --versioned_comment_depth_;
    position_ += 2;
    return true;
  }
  if (!rest.starts_with("/*")) return false;
  if (PeekAt(2) == '!') {
    int digit_count = 0;
    while (digit_count < 6 && IsDigit(PeekAt(3 + digit_count))) ++digit_count;
    if (digit_count < 5) digit_count = 0;
    uint32_t version = 0;
    std::from_chars(position_ + 3, position_ + 3 + digit_count, version);
    if (version <= kMysqlVersion || version == kTwinleafCommentVersion) {
      // mysqldump puts the definition of a view into a comment of its own. MySQL skips an inner
      // comment of a later version as a whole.
      versioned_comment_depth_ =
          is_in_versioned_comment() && version == kTwinleafCommentVersion ? 2 : 1;
      position_ += 3 + digit_count;
      return true;
    }
  }
  const size_t comment_end = rest.find("*/", 2);
  if (comment_end == std::string_view::npos) return false;
  position_ += comment_end + 2;
  return true;
}

TokenKind Lexer::ScanToken(bool* has_escapes) {
  const char byte = *position_;
  if (IsWordByte(byte)) {
    if (position_ == qualifier_end_) {
      ScanWord();
      return TokenKind::kIdentifier;
    }
    if (IsDigit(byte)) return ScanNumber();
    if (PeekAt(1) == '\'' && ((byte | 0x20) == 'x' || (byte | 0x20) == 'b')) {
      return ScanQuotedDigits();
    }
    return ScanWord();
  }
  switch (byte) {
    case '\'':
      return ScanQuoted(TokenKind::kString, has_escapes);
    case '"':
      return ScanQuoted(dialect_.ansi_quotes ? TokenKind::kIdentifier : TokenKind::kString,
                        has_escapes);
    case '`':
      return ScanQuoted(TokenKind::kIdentifier, has_escapes);
    case '.':
      if (position_ == name_end_) {
        qualifier_end_ = position_ + 1;
      } else if (IsDigit(PeekAt(1))) {
        return ScanNumber();
      }
      return ScanSymbol();
    default:
      return ScanSymbol();
  }
}

TokenKind Lexer::ScanQuoted(TokenKind kind, bool* has_escapes) {
  const char quote = *position_++;
  const bool allows_backslash = kind == TokenKind::kString && !dialect_.no_backslash_escapes;
  while (const auto* closing =
             static_cast<const char*>(std::memchr(position_, quote, end_ - position_))) {
    bool is_escaped = false;
    if (allows_backslash && std::memchr(position_, '\\', closing - position_) != nullptr) {
      *has_escapes = true;
      for (const char* byte = closing; byte != position_ && byte[-1] == '\\'; --byte) {
        is_escaped = !is_escaped;
      }
    }
    position_ = closing + 1;
    if (is_escaped) continue;
    if (PeekAt(0) != quote) {
      if (kind == TokenKind::kIdentifier) name_end_ = position_;
      return kind;
    }
    *has_escapes = true;
    ++position_;
  }
  position_ = end_;
  return TokenKind::kInvalid;
}

TokenKind Lexer::ScanQuotedDigits() {
  const char radix_letter = *position_;
  const char* first = position_ + 2;
  position_ = std::find(first, end_, '\'');
  if (position_ == end_) return TokenKind::kInvalid;
  const std::string_view digits(first, position_++ - first);
  if (!AreDigitsOfRadix(digits, radix_letter)) return TokenKind::kInvalid;
  if ((radix_letter | 0x20) == 'b') return TokenKind::kBits;
  return digits.size() % 2 == 0 ? TokenKind::kHexadecimal : TokenKind::kInvalid;
}

TokenKind Lexer::ScanNumber() {
  const char* start = position_;
  const auto skip_digits = [this] {
    while (position_ != end_ && IsDigit(*position_)) ++position_;
  };
  TokenKind kind = TokenKind::kInteger;
  skip_digits();
  if (PeekAt(0) == '.') {
    kind = TokenKind::kDecimal;
    ++position_;
    skip_digits();
  }
  if ((PeekAt(0) | 0x20) == 'e') {
    const int prefix_size = PeekAt(1) == '+' || PeekAt(1) == '-' ? 2 : 1;
    if (IsDigit(PeekAt(prefix_size))) {
      position_ += prefix_size;
      skip_digits();
      return TokenKind::kDouble;
    }
  }
  if (kind == TokenKind::kDecimal || !IsWordByte(PeekAt(0))) return kind;
  ScanWord();
  const std::string_view word(start, position_ - start);
  if (word.size() > 2 && (word.starts_with("0x") || word.starts_with("0b")) &&
      AreDigitsOfRadix(word.substr(2), word[1])) {
    return word[1] == 'x' ? TokenKind::kHexadecimal : TokenKind::kBits;
  }
  return TokenKind::kWord;
}

TokenKind Lexer::ScanWord() {
  const char* start = position_;
  const char* byte = start;
  while (byte != end_ && IsWordByte(*byte)) ++byte;
  position_ = name_end_ = byte;
  // MySQL reserves $tag$ for quoting, and its client probes for that.
  if (*start == '$' && std::find(start + 1, byte, '$') != byte) return TokenKind::kInvalid;
  return TokenKind::kWord;
}

TokenKind Lexer::ScanSymbol() {
  const char next = PeekAt(1);
  int size = 1;
  switch (*position_) {
    case '<':
      if (next == '=' || next == '>' || next == '<') size = next == '=' && PeekAt(2) == '>' ? 3 : 2;
      break;
    case '>':
      if (next == '=' || next == '>') size = 2;
      break;
    case '-':
      if (next == '>') size = PeekAt(2) == '>' ? 3 : 2;
      break;
    case '!':
    case ':':
      if (next == '=') size = 2;
      break;
    case '&':
    case '|':
    case '@':
      if (next == *position_) size = 2;
      break;
    case '/':
      if (next == '*') {  // An unterminated comment.
        position_ = end_;
        return TokenKind::kInvalid;
      }
      break;
    default:
      break;
  }
  position_ += size;
  return TokenKind::kSymbol;
}

size_t DecodeToken(const Token& token, Dialect dialect, char* output) {
  if (token.kind == TokenKind::kHexadecimal) return DecodeDigits(token.text, 4, output);
  if (token.kind == TokenKind::kBits) return DecodeDigits(token.text, 1, output);
  const char quote = token.text.front();
  if (IsWordByte(quote)) return token.text.copy(output, token.text.size());
  const std::string_view body = token.text.substr(1, token.text.size() - 2);
  if (!token.has_escapes) return body.copy(output, body.size());
  const bool allows_backslash = token.kind == TokenKind::kString && !dialect.no_backslash_escapes;
  size_t size = 0;
  for (size_t i = 0; i < body.size(); ++i) {
    char byte = body[i];
    if (byte == quote) {
      ++i;
    } else if (byte == '\\' && allows_backslash) {
      byte = DecodeEscape(body[++i]);
      if (byte == '%' || byte == '_') output[size++] = '\\';  // These are for LIKE.
    }
    output[size++] = byte;
  }
  return size;
}

LiteralKind ClassifyInteger(std::string_view digits, uint64_t* value) {
  if (std::from_chars(digits.data(), digits.data() + digits.size(), *value).ec != std::errc()) {
    return LiteralKind::kDecimal;
  }
  return *value > std::numeric_limits<int64_t>::max() ? LiteralKind::kUnsignedInteger
                                                      : LiteralKind::kInteger;
}

bool IsReservedWord(std::string_view word) {
  static const absl::flat_hash_set<absl::string_view> reserved_words =
      absl::StrSplit(kReservedWords, ' ');
  std::array<char, 20> lower_case{};
  if (word.size() > lower_case.size()) return false;
  std::transform(word.begin(), word.end(), lower_case.begin(), absl::ascii_tolower);
  return reserved_words.contains(absl::string_view(lower_case.data(), word.size()));
}

}  // namespace twinleaf::sql

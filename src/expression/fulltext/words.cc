#include "expression/fulltext/words.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <unicode/uchar.h>

#include <algorithm>
#include <array>

#include "types/utf8.h"

namespace twinleaf::fulltext {
namespace {

constexpr size_t kMaxStopwordLength = 5;
// InnoDB's default stopwords of at least kMinWordLength characters, sorted.
constexpr std::array<std::string_view, 18> kStopwords = {
    "about", "are", "com",  "for",  "from",  "how", "that", "the",  "this",
    "und",   "was", "what", "when", "where", "who", "will", "with", "www"};

constexpr auto kIsAsciiWordCharacter = [] {
  std::array<bool, 256> table{};
  for (int letter = 0; letter < 26; ++letter) table['a' + letter] = table['A' + letter] = true;
  for (int digit = 0; digit < 10; ++digit) table['0' + digit] = true;
  table['_'] = true;
  return table;
}();

// MySQL classifies the Basic Multilingual Plane of Unicode 5.0. The bound also keeps the words
// independent of the characters that later releases of ICU add.
bool IsWordCharacter(char32_t character) {
  if (character > 0xffff) return false;
  // Their categories have changed since, or MySQL's table lacks them.
  if (character == 0x6de) return true;
  if (std::u32string_view(U"\u02ec\u0374\u0cf1\u0cf2\u17b4\u17b5").find(character) !=
          std::u32string_view::npos ||
      (character >= 0x9fa6 && character <= 0x9fba)) {
    return false;
  }
  const auto code_point = static_cast<UChar32>(character);
  if ((U_GET_GC_MASK(code_point) & (U_GC_L_MASK | U_GC_M_MASK | U_GC_N_MASK)) == 0) return false;
  UVersionInfo age;
  u_charAge(code_point, age);
  return age[0] < 5 || (age[0] == 5 && age[1] == 0);
}

// Words are compared in lower case, except in a binary collation.
std::string_view FoldCase(const Word& word, WordRules rules, std::string& buffer) {
  const Collation collation = rules.collation;
  if (rules.folds_dotted_i && DistinguishesDottedI(collation) &&
      word.text.find("\u0130") != std::string_view::npos) {
    buffer = absl::StrReplaceAll(std::string(word.text), {{"\u0130", "i"}});
    return buffer;
  }
  if (!IsCaseSensitive(collation) || IsBinaryCollation(collation)) return word.text;
  buffer = ConvertCase(word.text, LetterCase::kLower, collation);
  return buffer;
}

}  // namespace

bool Word::IsIndexed() const {
  if (length < kMinWordLength || length > kMaxWordLength) return false;
  if (text.size() > kMaxStopwordLength) return true;
  std::array<char, kMaxStopwordLength> lower_case{};
  std::ranges::transform(text, lower_case.begin(), absl::ascii_tolower);
  return !std::ranges::binary_search(kStopwords, std::string_view(lower_case.data(), text.size()));
}

bool Tokenizer::ReadWord(Word* word) {
  *word = {};
  size_t begin = offset_;
  size_t end = offset_;
  while (offset_ < text_.size()) {
    while (end < text_.size() && kIsAsciiWordCharacter[static_cast<uint8_t>(text_[end])]) ++end;
    word->length += end - offset_;
    offset_ = end;
    if (end == text_.size()) break;
    if (absl::ascii_isascii(text_[offset_])) {
      ++offset_;
    } else if (IsWordCharacter(DecodeCharacter(text_, &offset_))) {
      word->is_ascii = false;
      ++word->length;
      end = offset_;
      continue;
    }
    if (word->length != 0) break;
    begin = end = offset_;
  }
  word->text = text_.substr(begin, end - begin);
  return word->length != 0;
}

bool DistinguishesDottedI(Collation collation) {
  return GetCollationInfo(collation).name == "utf8mb4_0900_as_ci";
}

void AppendWordKey(const Word& word, WordRules rules, std::string* key) {
  const Collation collation = rules.collation;
  if (GetCollationInfo(collation).pads_with_spaces) {
    AppendPrefixKey(word, collation, key);
    key->push_back('\0');
    return;
  }
  std::string buffer;
  AppendSortKey(FoldCase(word, rules, buffer), collation, key);
}

void AppendPrefixKey(const Word& word, Collation collation, std::string* key) {
  AppendPrimaryWeights(word.text, collation, key);
}

bool HasPrefix(std::string_view word_key, std::string_view prefix_word_key) {
  // As in MySQL, each level of the word's weights must start with that level of the prefix.
  constexpr char kLevelSeparator = 1;
  prefix_word_key.remove_suffix(1);
  while (true) {
    const size_t level_size = prefix_word_key.find(kLevelSeparator);
    if (!word_key.starts_with(prefix_word_key.substr(0, level_size))) return false;
    if (level_size == std::string_view::npos) return true;
    prefix_word_key.remove_prefix(level_size + 1);
    word_key.remove_prefix(word_key.find(kLevelSeparator) + 1);
  }
}

}  // namespace twinleaf::fulltext

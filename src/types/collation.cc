#include "types/collation.h"

#include <unicode/uchar.h>
#include <unicode/ucol.h>
#include <unicode/ucoleitr.h>
#include <unicode/unorm2.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/check.h"
#include "types/errors.h"
#include "types/latin1.h"
#include "types/utf8.h"

namespace twinleaf {
namespace {

using enum Weighting;

// In the order of their likely use, because look-ups are linear.
constexpr CollationInfo kCollations[] = {
    {Collation::kUtf8mb4AiCi, "utf8mb4_0900_ai_ci", "utf8mb4", CharacterSet::kUtf8mb4, 4, true,
     false, kUnicode},
    {Collation::kBinary, "binary", "binary", CharacterSet::kBinary, 1, true, false, kBytes},
    {Collation::kUtf8mb4Bin, "utf8mb4_bin", "utf8mb4", CharacterSet::kUtf8mb4, 4, false, true,
     kBytes},
    {Collation::kUtf8mb4GeneralCi, "utf8mb4_general_ci", "utf8mb4", CharacterSet::kUtf8mb4, 4,
     false, true, kGeneral},
    {Collation::kUtf8mb4UnicodeCi, "utf8mb4_unicode_ci", "utf8mb4", CharacterSet::kUtf8mb4, 4,
     false, true, kUnicode},
    {Collation::kUtf8mb4Unicode520Ci, "utf8mb4_unicode_520_ci", "utf8mb4", CharacterSet::kUtf8mb4,
     4, false, true, kUnicode},
    {Collation::kUtf8mb4NoPadBin, "utf8mb4_0900_bin", "utf8mb4", CharacterSet::kUtf8mb4, 4, false,
     false, kBytes},
    {Collation::kUtf8mb3GeneralCi, "utf8mb3_general_ci", "utf8mb3", CharacterSet::kUtf8mb3, 3, true,
     true, kGeneral},
    {Collation::kUtf8mb3Bin, "utf8mb3_bin", "utf8mb3", CharacterSet::kUtf8mb3, 3, false, true,
     kBytes},
    {Collation::kUtf8mb3UnicodeCi, "utf8mb3_unicode_ci", "utf8mb3", CharacterSet::kUtf8mb3, 3,
     false, true, kUnicode},
    {Collation::kLatin1SwedishCi, "latin1_swedish_ci", "latin1", CharacterSet::kLatin1, 1, true,
     true, kSwedish},
    {Collation::kLatin1Bin, "latin1_bin", "latin1", CharacterSet::kLatin1, 1, false, true, kBytes},
    {Collation::kAsciiGeneralCi, "ascii_general_ci", "ascii", CharacterSet::kAscii, 1, true, true,
     kGeneral},
    {Collation::kAsciiBin, "ascii_bin", "ascii", CharacterSet::kAscii, 1, false, true, kBytes},
};

constexpr CollationInfo kLegacyLatin1 = {Collation::kLatin1LegacyCi,
                                         "latin1_swedish_ci",
                                         "latin1",
                                         CharacterSet::kLatin1,
                                         1,
                                         false,
                                         true,
                                         kGeneral};

// Bound the backtracking of LIKE, which nothing can interrupt, to linear time.
constexpr size_t kLikeBaseSteps = 10'000'000;
constexpr size_t kLikeStepsPerByte = 4;

std::string NormalizeName(std::string_view name) {
  std::string normalized = ToLowerAscii(name);
  if (normalized == "utf8" || normalized.starts_with("utf8_")) normalized.insert(4, "mb3");
  return normalized;
}

// Keys end with a zero byte, so the bytes 0 and 1 are escaped in an order-preserving way.
constexpr char kKeyEscape = 1;

void AppendEscaped(char byte, std::string* output) {
  if (static_cast<uint8_t>(byte) <= kKeyEscape) [[unlikely]] {
    output->push_back(kKeyEscape);
    ++byte;
  }
  output->push_back(byte);
}

// The general collations compare the upper case of a character's base letter.
char32_t FoldGeneral(char32_t character) {
  if (character > 0xffff) return character >= kInvalidCharacterBase ? character : 0xfffd;
  if (character == U'ß') return 'S';
  const bool is_cyrillic_short_i = character == U'й' || character == U'Й';
  if (character < 0x2000 && u_isalpha(character) != 0 && !is_cyrillic_short_i &&
      (character < 0x500 || character >= 0x1e00)) {
    UErrorCode error = U_ZERO_ERROR;
    UChar parts[8];
    if (unorm2_getDecomposition(unorm2_getNFDInstance(&error), character, parts, 8, &error) > 0) {
      character = parts[0];
    }
  }
  return u_toupper(character);
}

// latin1_swedish_ci compares one byte for each character. Swedish letters follow Z.
char32_t FoldSwedish(char32_t character) {
  // The weights of the characters from U+00C0 and from U+00E0, in which '.' is the character
  // itself.
  constexpr std::string_view kLetterWeights = R"(AAAA\[\CEEEEIIIIDNOOOO]..UUUYY..)";
  if (character < 0x80) return u_toupper(character);
  if (character < 0xc0 || character > 0xff) {
    std::string text;
    AppendCharacter(character, &text);
    const auto byte = static_cast<uint8_t>(EncodeLatin1(text)[0]);
    return byte == '?' ? character : byte;
  }
  if (character == U'ø' || character == U'þ') return character - 0x20;
  const char weight = kLetterWeights[character % 0x20];
  return weight == '.' ? character : weight;
}

// Returns the bytes of the primary weights in ICU's root collation.
std::string GetUnicodeWeight(char32_t character) {
  if (character >= kInvalidCharacterBase) return {'\xff', '\xff', static_cast<char>(character)};
  UErrorCode error = U_ZERO_ERROR;
  static const UCollator* const collator = ucol_open("", &error);
  UChar units[2];
  int32_t unit_count = 0;
  U16_APPEND_UNSAFE(units, unit_count, character);
  UCollationElements* const elements = ucol_openElements(collator, units, unit_count, &error);
  TL_CHECK(U_SUCCESS(error), "ICU has no root collation: {}", u_errorName(error));
  std::string weight;
  for (int32_t element = 0; (element = ucol_next(elements, &error)) != UCOL_NULLORDER;) {
    for (const int shift : {24, 16}) {
      if (const auto byte = static_cast<char>(element >> shift); byte != 0) weight.push_back(byte);
    }
  }
  ucol_closeElements(elements);
  return weight;
}

// The escaped weights of every character under one Weighting, computed a page at a time on first
// use. An ignorable character has an empty weight.
class WeightTable {
 public:
  static const WeightTable& Get(Weighting weighting) {
    static const auto* const tables = new std::array<WeightTable, 4>{
        WeightTable(kBytes), WeightTable(kGeneral), WeightTable(kUnicode), WeightTable(kSwedish)};
    return (*tables)[static_cast<int>(weighting)];
  }

  // Returns the weight of the character at `*offset`, and advances past it.
  std::string_view ReadWeight(std::string_view text, size_t* offset) const {
    if (const auto byte = static_cast<uint8_t>(text[*offset]); byte < 0x80) [[likely]] {
      ++*offset;
      return first_page_[byte];
    }
    const char32_t character = DecodeCharacter(text, offset);
    return GetPage(character / kPageSize)[character % kPageSize];
  }

  // Returns the weight of `byte` if it is an ASCII character with a one-byte weight, or else 0.
  uint8_t GetShortWeight(char byte) const { return short_weights_[static_cast<uint8_t>(byte)]; }
  std::string_view space_weight() const { return first_page_[' ']; }

 private:
  static constexpr size_t kPageSize = 256;
  using Page = std::array<std::string, kPageSize>;

  explicit WeightTable(Weighting weighting) : weighting_(weighting), first_page_(GetPage(0)) {
    for (size_t i = 0; i < 0x80; ++i) {
      if (first_page_[i].size() == 1) short_weights_[i] = first_page_[i][0];
    }
  }

  const Page& GetPage(size_t page_index) const {
    const Page* page = pages_[page_index].load(std::memory_order_acquire);
    if (page != nullptr) return *page;
    auto new_page = std::make_unique<Page>();
    for (size_t i = 0; i < kPageSize; ++i) {
      const auto character = static_cast<char32_t>(page_index * kPageSize + i);
      std::string weight;
      if (weighting_ == kUnicode) {
        weight = GetUnicodeWeight(character);
      } else if (weighting_ == kSwedish) {
        AppendCharacter(FoldSwedish(character), &weight);
      } else {
        AppendCharacter(weighting_ == kGeneral ? FoldGeneral(character) : character, &weight);
      }
      for (const char byte : weight) AppendEscaped(byte, &(*new_page)[i]);
    }
    return pages_[page_index].compare_exchange_strong(page, new_page.get()) ? *new_page.release()
                                                                            : *page;
  }

  Weighting weighting_;
  mutable std::array<std::atomic<const Page*>, kInvalidCharacterBase / kPageSize + 1> pages_{};
  const Page& first_page_;
  std::array<uint8_t, 256> short_weights_{};
};

// PAD SPACE compares a string as if infinitely many spaces followed it. So each space carries a
// marker that says how the rest of the string compares with spaces, and the end is one more space.
void AppendPaddedWeights(std::string_view text, const WeightTable& table, std::string* output) {
  enum Marker : char { kRestIsLower = 2, kRestIsSpaces = 3, kRestIsHigher = 4 };
  const std::string_view space = table.space_weight();
  size_t pending_spaces = 0;
  for (size_t offset = 0; offset < text.size();) {
    const std::string_view weight = table.ReadWeight(text, &offset);
    if (weight == space) {
      ++pending_spaces;
    } else if (!weight.empty()) {
      for (; pending_spaces > 0; --pending_spaces) {
        output->append(space).push_back(weight < space ? kRestIsLower : kRestIsHigher);
      }
      output->append(weight);
    }
  }
  output->append(space).push_back(kRestIsSpaces);
}

}  // namespace

std::span<const CollationInfo> GetAllCollations() { return kCollations; }

const CollationInfo& GetCollationInfo(Collation collation) {
  for (const CollationInfo& info : kCollations) {
    if (info.id == collation) return info;
  }
  if (collation == kLegacyLatin1.id) return kLegacyLatin1;
  FailCheck(__FILE__, __LINE__, "collation is known");
}

StatusOr<Collation> FindCollation(std::string_view name) {
  const auto* info = std::ranges::find(kCollations, NormalizeName(name), &CollationInfo::name);
  if (info != std::end(kCollations)) return info->id;
  return MakeError(errors::kUnknownCollation, "Unknown collation: '{}'", name);
}

StatusOr<Collation> FindDefaultCollation(std::string_view character_set_name) {
  const std::string normalized = NormalizeName(character_set_name);
  for (const CollationInfo& info : kCollations) {
    if (info.is_default && info.character_set_name == normalized) return info.id;
  }
  return MakeError(errors::kUnknownCharacterSet, "Unknown character set: '{}'", character_set_name);
}

std::optional<Collation> FindCollationById(uint64_t id) {
  for (const CollationInfo& info : kCollations) {
    if (static_cast<uint64_t>(info.id) == id) return info.id;
  }
  return std::nullopt;
}

Collation GetBinaryCollation(Collation collation) {
  const CharacterSet character_set = GetCollationInfo(collation).character_set;
  return std::ranges::find_if(kCollations,
                              [character_set](const CollationInfo& info) {
                                return info.character_set == character_set &&
                                       info.weighting == kBytes;
                              })
      ->id;
}

int CompareStrings(std::string_view left, std::string_view right, Collation collation) {
  const CollationInfo& info = GetCollationInfo(collation);
  if (info.weighting == kBytes && !info.pads_with_spaces) return left.compare(right);
  if (left == right) return 0;
  const WeightTable& table = WeightTable::Get(info.weighting);
  size_t offset = 0;
  for (; offset < std::min(left.size(), right.size()); ++offset) {
    const int left_weight = table.GetShortWeight(left[offset]);
    const int right_weight = table.GetShortWeight(right[offset]);
    if (left_weight != 0 && right_weight != 0) {
      if (left_weight != right_weight) return left_weight - right_weight;
    } else if (left[offset] != right[offset] || (left[offset] & 0x80) != 0) {
      break;
    }
  }
  std::string left_key;
  std::string right_key;
  AppendSortKey(left.substr(offset), collation, &left_key);
  AppendSortKey(right.substr(offset), collation, &right_key);
  return left_key.compare(right_key);
}

void AppendSortKey(std::string_view text, Collation collation, std::string* output) {
  const CollationInfo& info = GetCollationInfo(collation);
  if (info.pads_with_spaces) {
    AppendPaddedWeights(text, WeightTable::Get(info.weighting), output);
  } else if (info.weighting == kBytes) {
    for (const char byte : text) AppendEscaped(byte, output);
  } else {
    const WeightTable& table = WeightTable::Get(info.weighting);
    for (size_t offset = 0; offset < text.size();) {
      char run[64];
      size_t size = 0;
      while (size < sizeof(run) && offset < text.size() &&
             table.GetShortWeight(text[offset]) != 0) {
        run[size++] = static_cast<char>(table.GetShortWeight(text[offset++]));
      }
      output->append(run, size);
      if (offset < text.size()) output->append(table.ReadWeight(text, &offset));
    }
  }
  output->push_back('\0');
}

size_t FindSubstring(std::string_view text, std::string_view needle, Collation collation) {
  const WeightTable& table = WeightTable::Get(GetCollationInfo(collation).weighting);
  // A zero byte surrounds each weight, so a match covers whole characters. MySQL finds only text
  // with as many bytes as `needle`, so the size of a UTF-8 character is part of its weight.
  const bool is_utf8 = GetCollationInfo(collation).max_bytes_per_character > 1;
  const auto join_weights = [&](std::string_view source) {
    std::string weights(1, '\0');
    for (size_t offset = 0; offset < source.size();) {
      const size_t start = offset;
      weights.append(table.ReadWeight(source, &offset));
      if (is_utf8) weights.push_back(static_cast<char>(offset - start));
      weights.push_back('\0');
    }
    return weights;
  };
  if (collation == Collation::kBinary) return FindBytes(text, needle);
  // One character can equal several, as "ß" equals "ss". The size limit keeps this linear.
  constexpr size_t kMaxWindowSize = 64;
  if (GetCollationInfo(collation).weighting == kUnicode && needle.size() <= kMaxWindowSize &&
      !(IsAscii(text) && IsAscii(needle))) {
    for (size_t offset = 0; offset + needle.size() <= text.size(); DecodeCharacter(text, &offset)) {
      if (CompareStrings(text.substr(offset, needle.size()), needle, kDefaultCollation) == 0)
        return offset;
    }
    return std::string_view::npos;
  }
  const std::string weights = join_weights(text);
  const size_t match = FindBytes(weights, join_weights(needle));
  if (match == std::string_view::npos) return match;
  return GetPrefixSize(text, std::count(weights.data(), weights.data() + match, '\0'));
}

std::optional<bool> TryMatchLike(std::string_view text, std::string_view pattern,
                                 std::string_view escape, Collation collation) {
  const WeightTable& table = WeightTable::Get(GetCollationInfo(collation).weighting);
  size_t text_offset = 0;
  size_t pattern_offset = 0;
  // Compares the next characters and advances past them.
  const auto match_characters = [&] {
    if (collation == Collation::kBinary) return text[text_offset++] == pattern[pattern_offset++];
    const uint8_t text_weight = table.GetShortWeight(text[text_offset]);
    const uint8_t pattern_weight = table.GetShortWeight(pattern[pattern_offset]);
    if (text_weight == 0 || pattern_weight == 0) {
      return table.ReadWeight(text, &text_offset) == table.ReadWeight(pattern, &pattern_offset);
    }
    ++text_offset;
    ++pattern_offset;
    return text_weight == pattern_weight;
  };
  // After a mismatch, the latest % takes more characters. Earlier ones never need to.
  size_t retry_pattern_offset = std::string_view::npos;
  size_t retry_text_offset = 0;
  size_t remaining_steps = kLikeBaseSteps + kLikeStepsPerByte * (text.size() + pattern.size());
  while (pattern_offset < pattern.size() || text_offset < text.size()) {
    if (--remaining_steps == 0) return std::nullopt;
    if (pattern_offset < pattern.size()) {
      const char symbol = pattern[pattern_offset];
      if (symbol == '%') {
        if (++pattern_offset == pattern.size()) return true;
        retry_pattern_offset = pattern_offset;
        retry_text_offset = text_offset;
        continue;
      }
      if (text_offset == text.size()) return false;
      if (escape.starts_with(symbol) && symbol != '_' &&
          pattern.size() - pattern_offset > escape.size() &&
          pattern.substr(pattern_offset).starts_with(escape)) {
        pattern_offset += escape.size();
      }
      if (match_characters() || symbol == '_') continue;
    }
    if (retry_pattern_offset == std::string_view::npos) return false;
    text_offset = retry_text_offset;
    pattern_offset = retry_pattern_offset;
    if (collation == Collation::kBinary) {
      ++text_offset;
    } else {
      table.ReadWeight(text, &text_offset);
    }
    // Skips the characters that cannot start a match.
    const char first = pattern[pattern_offset];
    const uint8_t first_weight =
        first == '_' || escape.starts_with(first) ? 0 : table.GetShortWeight(first);
    for (; first_weight != 0 && text_offset < text.size(); ++text_offset) {
      const uint8_t weight = table.GetShortWeight(text[text_offset]);
      if (weight == 0 || weight == first_weight) break;
    }
    retry_text_offset = text_offset;
  }
  return true;
}

Status VerifyCollationWeights() {
  // Another ICU release renumbers the weights of whole scripts, which the sample detects, or adds
  // characters, which changes the Unicode version.
  constexpr uint64_t kExpectedFingerprint = 0xda49b42673ffd40a;
  UVersionInfo unicode_version;
  u_getUnicodeVersion(unicode_version);
  std::string sample(std::begin(unicode_version), std::end(unicode_version));
  for (char32_t character = 0; character < 0x20000; character += character < 0x180 ? 1 : 251) {
    sample += GetUnicodeWeight(character);
    AppendCharacter(FoldGeneral(character), &sample);
  }
  const uint64_t fingerprint = XXH3_64bits(sample.data(), sample.size());
  if (fingerprint == kExpectedFingerprint) return OkStatus();
  return MakeError(
      errors::kInternal,
      "ICU {} has the collation fingerprint {:#x}, but stored keys need {:#x} (ICU 72)",
      U_ICU_VERSION, fingerprint, kExpectedFingerprint);
}

}  // namespace twinleaf

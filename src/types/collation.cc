#include "types/collation.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/errors.h"
#include "types/character_map.h"
#include "types/utf8.h"
#include "types/weight_table.h"

namespace twinleaf {
namespace {

using enum Weighting;

// In the order of their likely use, because look-ups are linear.
constexpr CollationInfo kCollations[] = {
    {Collation::kUtf8mb4AiCi, "utf8mb4_0900_ai_ci", "utf8mb4", CharacterSet::kUtf8mb4, 4, true,
     false, kUca900},
    {Collation::kBinary, "binary", "binary", CharacterSet::kBinary, 1, true, false, kBytes},
    {Collation::kUtf8mb4Bin, "utf8mb4_bin", "utf8mb4", CharacterSet::kUtf8mb4, 4, false, true,
     kBytes},
    {Collation::kUtf8mb4GeneralCi, "utf8mb4_general_ci", "utf8mb4", CharacterSet::kUtf8mb4, 4,
     false, true, kGeneral},
    {Collation::kUtf8mb4UnicodeCi, "utf8mb4_unicode_ci", "utf8mb4", CharacterSet::kUtf8mb4, 4,
     false, true, kUca400},
    {Collation::kUtf8mb4Unicode520Ci, "utf8mb4_unicode_520_ci", "utf8mb4", CharacterSet::kUtf8mb4,
     4, false, true, kUca520},
    {Collation::kUtf8mb4AsCs, "utf8mb4_0900_as_cs", "utf8mb4", CharacterSet::kUtf8mb4, 4, false,
     false, kUca900AccentsAndCase},
    {Collation::kUtf8mb4AsCi, "utf8mb4_0900_as_ci", "utf8mb4", CharacterSet::kUtf8mb4, 4, false,
     false, kUca900Accents},
    {Collation::kUtf8mb4NoPadBin, "utf8mb4_0900_bin", "utf8mb4", CharacterSet::kUtf8mb4, 4, false,
     false, kBytes},
    {Collation::kUtf8mb3GeneralCi, "utf8mb3_general_ci", "utf8mb3", CharacterSet::kUtf8mb3, 3, true,
     true, kGeneral},
    {Collation::kUtf8mb3Bin, "utf8mb3_bin", "utf8mb3", CharacterSet::kUtf8mb3, 3, false, true,
     kBytes},
    {Collation::kUtf8mb3UnicodeCi, "utf8mb3_unicode_ci", "utf8mb3", CharacterSet::kUtf8mb3, 3,
     false, true, kUca400},
    {Collation::kLatin1SwedishCi, "latin1_swedish_ci", "latin1", CharacterSet::kLatin1, 1, true,
     true, kSwedish},
    {Collation::kLatin1Bin, "latin1_bin", "latin1", CharacterSet::kLatin1, 1, false, true, kBytes},
    {Collation::kAsciiGeneralCi, "ascii_general_ci", "ascii", CharacterSet::kAscii, 1, true, true,
     kIcuGeneral},
    {Collation::kAsciiBin, "ascii_bin", "ascii", CharacterSet::kAscii, 1, false, true, kBytes},
};

constexpr CollationInfo MakeLegacyInfo(Collation id, Collation successor) {
  CollationInfo info = *std::ranges::find(kCollations, successor, &CollationInfo::id);
  info.id = id;
  info.weighting = info.weighting == kGeneral ? kIcuGeneral : kIcuRoot;
  return info;
}

constexpr CollationInfo kLegacyCollations[] = {
    MakeLegacyInfo(Collation::kLegacyUtf8mb4AiCi, Collation::kUtf8mb4AiCi),
    MakeLegacyInfo(Collation::kLegacyUtf8mb4GeneralCi, Collation::kUtf8mb4GeneralCi),
    MakeLegacyInfo(Collation::kLegacyUtf8mb4UnicodeCi, Collation::kUtf8mb4UnicodeCi),
    MakeLegacyInfo(Collation::kLegacyUtf8mb4Unicode520Ci, Collation::kUtf8mb4Unicode520Ci),
    MakeLegacyInfo(Collation::kLegacyUtf8mb3GeneralCi, Collation::kUtf8mb3GeneralCi),
    MakeLegacyInfo(Collation::kLegacyUtf8mb3UnicodeCi, Collation::kUtf8mb3UnicodeCi),
};

const CollationInfo* FindInfo(uint64_t stored_id) {
  for (const auto infos : {std::span<const CollationInfo>(kCollations), {kLegacyCollations}}) {
    for (const CollationInfo& info : infos) {
      if (static_cast<uint64_t>(info.id) == stored_id) return &info;
    }
  }
  return nullptr;
}

// Lower than every weight of the collations that have several levels.
constexpr char kLevelSeparator = 1;

// Bound the backtracking of LIKE, which nothing can interrupt, to linear time.
constexpr size_t kLikeBaseSteps = 10'000'000;
constexpr size_t kLikeStepsPerByte = 4;

std::string NormalizeName(std::string_view name) {
  std::string normalized = ToLowerAscii(name);
  if (normalized == "utf8" || normalized.starts_with("utf8_")) normalized.insert(4, "mb3");
  return normalized;
}

// The character maps of one Unicode version, apart from weights.
struct UnicodeVersion {
  CharacterMap lower_case;
  CharacterMap upper_case;
  CharacterMap implicit_marks;
};

const UnicodeVersion& GetUnicodeVersion(Weighting weighting) {
  using Map = CharacterMap;
  static const auto& versions = *new std::array<UnicodeVersion, 3>{{
      {Map("uca400_lower"), Map("uca400_upper"), Map("uca400_implicit")},
      {Map("uca520_lower"), Map("uca520_upper"), Map("uca520_implicit")},
      {Map("uca900_lower"), Map("uca900_upper"), Map("uca900_implicit")},
  }};
  return versions[weighting >= kUca900 ? 2 : weighting == kUca520 ? 1 : 0];
}

void AppendWeights(std::string_view text, const WeightTable& table, std::string* output) {
  // The output always has room for one byte for each remaining byte of `text`.
  size_t size = output->size();
  output->resize(size + text.size());
  for (size_t offset = 0; offset < text.size();) {
    char* const bytes = output->data();
    for (; offset < text.size(); ++offset) {
      const uint8_t weight = table.GetShortWeight(text[offset]);
      if (weight == 0) break;
      bytes[size++] = static_cast<char>(weight);
    }
    if (offset == text.size()) break;
    // A copy, so that `offset` can stay in a register.
    size_t next_offset = offset;
    const std::string_view weight = table.ReadWeight(text, &next_offset);
    offset = next_offset;
    const size_t required_size = size + weight.size() + text.size() - offset;
    if (required_size > output->size()) output->resize(required_size + text.size() / 4);
    for (char* const grown_bytes = output->data(); const char byte : weight)
      grown_bytes[size++] = byte;
  }
  output->resize(size);
}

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

int CompareLevel(std::string_view left, std::string_view right, const WeightTable& table,
                 bool pads_with_spaces) {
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
  const auto append_weights = pads_with_spaces ? AppendPaddedWeights : AppendWeights;
  append_weights(left.substr(offset), table, &left_key);
  append_weights(right.substr(offset), table, &right_key);
  return left_key.compare(right_key);
}

int CompareWeights(std::string_view left, std::string_view right, Weighting weighting,
                   bool pads_with_spaces) {
  if (left == right) return 0;
  for (const WeightTable& table : WeightTable::GetLevels(weighting)) {
    if (const int order = CompareLevel(left, right, table, pads_with_spaces); order != 0)
      return order;
  }
  return 0;
}

// Returns whether LIKE matches the characters at the two offsets, and advances past them.
bool MatchCharacters(std::string_view left, size_t* left_offset, std::string_view right,
                     size_t* right_offset, Weighting weighting) {
  const size_t left_start = *left_offset;
  const size_t right_start = *right_offset;
  const char32_t characters[] = {DecodeCharacter(left, left_offset),
                                 DecodeCharacter(right, right_offset)};
  if (characters[0] == characters[1]) return true;
  for (const WeightTable& table : WeightTable::GetLevels(weighting)) {
    size_t offsets[] = {left_start, right_start};
    if (table.ReadWeight(left, &offsets[0]) != table.ReadWeight(right, &offsets[1])) return false;
  }
  return weighting < kUca400 || std::ranges::none_of(characters, [weighting](char32_t character) {
           return GetUnicodeVersion(weighting).implicit_marks.GetValues(character)[0] != 0;
         });
}

}  // namespace

std::span<const CollationInfo> GetAllCollations() { return kCollations; }

const CollationInfo& GetCollationInfo(Collation collation) {
  const CollationInfo* info = FindInfo(static_cast<uint64_t>(collation));
  TL_CHECK(info != nullptr);
  return *info;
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
    if (GetMysqlId(info.id) == id) return info.id;
  }
  return std::nullopt;
}

std::optional<Collation> FindCollationByStoredId(uint64_t id) {
  const CollationInfo* info = FindInfo(id);
  return info != nullptr ? std::optional(info->id) : std::nullopt;
}

bool IsCaseSensitive(Collation collation) {
  const Weighting weighting = GetCollationInfo(collation).weighting;
  return weighting == kBytes || weighting == kUca900AccentsAndCase;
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
  return CompareWeights(left, right, info.weighting, info.pads_with_spaces);
}

void AppendSortKey(std::string_view text, Collation collation, std::string* output) {
  const CollationInfo& info = GetCollationInfo(collation);
  if (info.pads_with_spaces) {
    AppendPaddedWeights(text, WeightTable::GetLevels(info.weighting)[0], output);
  } else if (info.weighting == kBytes) {
    for (const char byte : text) AppendEscapedKeyByte(byte, output);
  } else {
    const std::span<const WeightTable> levels = WeightTable::GetLevels(info.weighting);
    for (const WeightTable& table : levels) {
      if (&table != levels.data()) output->push_back(kLevelSeparator);
      AppendWeights(text, table, output);
    }
  }
  output->push_back('\0');
}

size_t FindSubstring(std::string_view text, std::string_view needle, Collation collation) {
  const Weighting weighting = GetCollationInfo(collation).weighting;
  // A zero byte surrounds each weight, so a match covers whole characters. MySQL finds only text
  // with as many bytes as `needle`, so the size of a UTF-8 character is part of its weight.
  const bool is_utf8 = GetCollationInfo(collation).max_bytes_per_character > 1;
  const auto join_weights = [&](std::string_view source) {
    std::string weights(1, '\0');
    for (size_t offset = 0; offset < source.size();) {
      const size_t start = offset;
      for (const WeightTable& table : WeightTable::GetLevels(weighting)) {
        offset = start;
        weights.append(table.ReadWeight(source, &offset)).push_back(kLevelSeparator);
      }
      if (is_utf8) weights.push_back(static_cast<char>(offset - start));
      weights.push_back('\0');
    }
    return weights;
  };
  if (collation == Collation::kBinary) return FindBytes(text, needle);
  // Equal texts can differ in the sizes of their characters. The limits keep this linear.
  constexpr size_t kMaxWindowSize = 64;
  constexpr size_t kMaxComparedSize = 1 << 20;
  const bool is_affordable =
      needle.size() <= kMaxWindowSize || needle.size() * text.size() <= kMaxComparedSize;
  const auto has_short_weights = [&table = WeightTable::GetLevels(weighting)[0]](
                                     std::string_view source) {
    return std::ranges::all_of(source, [&](char byte) { return table.GetShortWeight(byte) != 0; });
  };
  if (weighting >= kGeneral && is_affordable &&
      !(has_short_weights(text) && has_short_weights(needle))) {
    for (size_t offset = 0; offset + needle.size() <= text.size(); DecodeCharacter(text, &offset)) {
      std::string_view window = text.substr(offset, needle.size());
      // MySQL's Unicode collations ignore an incomplete last character.
      while (weighting >= kUca400 && !window.empty() && window.end() != text.end() &&
             (text[offset + window.size()] & 0xc0) == 0x80) {
        window.remove_suffix(1);
      }
      if (CompareWeights(window, needle, weighting,
                         /*pads_with_spaces=*/false) == 0)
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
  const Weighting weighting = GetCollationInfo(collation).weighting;
  // ASCII characters have no accents, and their case is in their bytes.
  const WeightTable& table = WeightTable::GetLevels(weighting)[0];
  const bool ignores_case = !IsCaseSensitive(collation);
  size_t text_offset = 0;
  size_t pattern_offset = 0;
  // Compares the next characters and advances past them.
  const auto match_characters = [&] {
    if (collation == Collation::kBinary) return text[text_offset++] == pattern[pattern_offset++];
    const uint8_t text_weight = table.GetShortWeight(text[text_offset]);
    const uint8_t pattern_weight = table.GetShortWeight(pattern[pattern_offset]);
    if (text_weight == 0 || pattern_weight == 0) {
      return MatchCharacters(text, &text_offset, pattern, &pattern_offset, weighting);
    }
    return text[text_offset++] == pattern[pattern_offset++] ||
           (ignores_case && text_weight == pattern_weight);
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

std::string ConvertCase(std::string_view text, LetterCase letter_case, Collation collation) {
  const CollationInfo& info = GetCollationInfo(*FindCollationById(GetMysqlId(collation)));
  const UnicodeVersion& version =
      GetUnicodeVersion(collation == Collation::kUtf8mb4NoPadBin ? kUca900 : info.weighting);
  const bool is_upper = letter_case == LetterCase::kUpper;
  const CharacterMap& map = is_upper ? version.upper_case : version.lower_case;
  std::string result;
  for (size_t offset = 0; offset < text.size();) {
    char32_t character = DecodeCharacter(text, &offset);
    if (character < 0x80) {
      character = is_upper ? absl::ascii_toupper(character) : absl::ascii_tolower(character);
    } else if (character < kInvalidCharacterBase) {
      character = map.GetValues(character)[0];
    }
    AppendCharacter(character, &result);
  }
  return result;
}

}  // namespace twinleaf

#include "types/collation.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/errors.h"
#include "base/interruption.h"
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
    {Collation::kLatin1GeneralCi, "latin1_general_ci", "latin1", CharacterSet::kLatin1, 1, false,
     true, kLatin1General},
    {Collation::kLatin1Bin, "latin1_bin", "latin1", CharacterSet::kLatin1, 1, false, true,
     kLatin1Bytes},
    {Collation::kAsciiGeneralCi, "ascii_general_ci", "ascii", CharacterSet::kAscii, 1, true, true,
     kIcuGeneral},
    {Collation::kAsciiBin, "ascii_bin", "ascii", CharacterSet::kAscii, 1, false, true, kBytes},
};

constexpr CollationInfo MakeLegacyInfo(Collation id, Collation successor) {
  CollationInfo info = *std::ranges::find(kCollations, successor, &CollationInfo::id);
  info.id = id;
  info.weighting = info.weighting == kLatin1Bytes ? kBytes
                   : info.weighting == kGeneral   ? kIcuGeneral
                                                  : kIcuRoot;
  return info;
}

constexpr CollationInfo kLegacyCollations[] = {
    MakeLegacyInfo(Collation::kLegacyUtf8mb4AiCi, Collation::kUtf8mb4AiCi),
    MakeLegacyInfo(Collation::kLegacyUtf8mb4GeneralCi, Collation::kUtf8mb4GeneralCi),
    MakeLegacyInfo(Collation::kLegacyUtf8mb4UnicodeCi, Collation::kUtf8mb4UnicodeCi),
    MakeLegacyInfo(Collation::kLegacyUtf8mb4Unicode520Ci, Collation::kUtf8mb4Unicode520Ci),
    MakeLegacyInfo(Collation::kLegacyUtf8mb3GeneralCi, Collation::kUtf8mb3GeneralCi),
    MakeLegacyInfo(Collation::kLegacyUtf8mb3UnicodeCi, Collation::kUtf8mb3UnicodeCi),
    MakeLegacyInfo(Collation::kLegacyLatin1Bin, Collation::kLatin1Bin),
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

// Appends the one-byte weights of up to 128 leading ASCII characters, and returns their count.
// Stops before a character that has `excluded_weight`.
inline size_t AppendShortWeights(std::string_view text, const WeightTable& table,
                                 std::string* output, uint8_t excluded_weight = 0) {
  char run[128];
  size_t size = 0;
  for (const char byte : text.substr(0, sizeof(run))) {
    const uint8_t weight = table.GetShortWeight(byte);
    if (weight == 0 || weight == excluded_weight) break;
    run[size++] = static_cast<char>(weight);
  }
  if (size > 0) output->append(run, size);
  return size;
}

// This function and the next may stop once `*output` has more than `max_size` bytes.
void AppendWeights(std::string_view text, const WeightTable& table, std::string* output,
                   size_t max_size = SIZE_MAX) {
  for (size_t offset = 0; offset < text.size() && output->size() <= max_size;) {
    offset += AppendShortWeights(text.substr(offset), table, output);
    if (offset < text.size()) output->append(table.ReadWeight(text, &offset));
  }
}

// PAD SPACE compares a string as if infinitely many spaces followed it. So each space carries a
// marker that says how the rest of the string compares with spaces, and the end is one more space.
void AppendPaddedWeights(std::string_view text, const WeightTable& table, std::string* output,
                         size_t max_size = SIZE_MAX) {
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
      offset += AppendShortWeights(text.substr(offset), table, output, table.GetShortWeight(' '));
      if (output->size() > max_size) return;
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
  // The time must not depend on the longer text, which may be compared with many short ones.
  const bool is_swapped = left.size() > right.size();
  if (is_swapped) std::swap(left, right);
  append_weights(left.substr(offset), table, &left_key, SIZE_MAX);
  append_weights(right.substr(offset), table, &right_key, left_key.size());
  return is_swapped ? right_key.compare(left_key) : left_key.compare(right_key);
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

// A polynomial hash of each level of the weights of a growing prefix of a text.
class WeightHasher {
 public:
  WeightHasher(std::string_view text, Weighting weighting)
      : text_(text), tables_(WeightTable::GetLevels(weighting)) {}

  size_t offset() const { return offset_; }
  size_t character_count() const { return character_count_; }

  // These two require that offset() is below the size of the text.
  size_t GetNextOffset() const {
    size_t offset = offset_;
    DecodeCharacter(text_, &offset);
    return offset;
  }
  void Advance() {
    const size_t start = offset_;
    for (size_t level = 0; level < tables_.size(); ++level) {
      offset_ = start;
      for (const char byte : tables_[level].ReadWeight(text_, &offset_)) {
        sums_[level] += static_cast<uint8_t>(byte) * powers_[level];
        powers_[level] *= kBase;
      }
    }
    ++character_count_;
  }

  // Returns false if the characters from `begin` to `end` have other weights than this prefix.
  bool MatchesWindow(const WeightHasher& begin, const WeightHasher& end) const {
    for (size_t level = 0; level < tables_.size(); ++level) {
      if (end.sums_[level] - begin.sums_[level] != sums_[level] * begin.powers_[level])
        return false;
    }
    return true;
  }

 private:
  static constexpr uint64_t kBase = 0x9e3779b97f4a7c15;

  std::string_view text_;
  std::span<const WeightTable> tables_;
  size_t offset_ = 0;
  size_t character_count_ = 0;
  std::array<uint64_t, 3> sums_ = {};
  std::array<uint64_t, 3> powers_ = {1, 1, 1};
};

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
  return weighting <= kLatin1Bytes || weighting == kUca900AccentsAndCase;
}

bool IsBinaryCollation(Collation collation) {
  return GetCollationInfo(collation).weighting <= kLatin1Bytes;
}

Collation GetBinaryCollation(Collation collation) {
  const CharacterSet character_set = GetCollationInfo(collation).character_set;
  return std::ranges::find_if(kCollations,
                              [character_set](const CollationInfo& info) {
                                return info.character_set == character_set &&
                                       info.weighting <= kLatin1Bytes;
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

void AppendPrimaryWeights(std::string_view text, Collation collation, std::string* output) {
  const Weighting weighting = GetCollationInfo(collation).weighting;
  if (weighting != kBytes) return AppendWeights(text, WeightTable::GetLevels(weighting)[0], output);
  for (const char byte : text) AppendEscapedKeyByte(byte, output);
}

size_t FindSubstring(std::string_view text, std::string_view needle, Collation collation) {
  const Weighting weighting = GetCollationInfo(collation).weighting;
  if (collation == Collation::kBinary) return FindBytes(text, needle);
  // MySQL compares each window with as many bytes as `needle`. A rolling hash keeps that linear.
  const bool is_utf8 = GetCollationInfo(collation).max_bytes_per_character > 1;
  WeightHasher searched(needle, weighting);
  while (searched.offset() < needle.size()) searched.Advance();
  WeightHasher begin(text, weighting);
  WeightHasher end(text, weighting);
  const auto get_size = [is_utf8](const WeightHasher& prefix) {
    return is_utf8 ? prefix.offset() : prefix.character_count();
  };
  const size_t text_size = is_utf8 ? text.size() : CountCharacters(text);
  for (InterruptionPoller poller; get_size(begin) + get_size(searched) <= text_size;
       begin.Advance()) {
    const size_t window_end = get_size(begin) + get_size(searched);
    while (end.offset() < text.size() &&
           (is_utf8 ? end.GetNextOffset() : end.character_count() + 1) <= window_end) {
      end.Advance();
    }
    // Only the Unicode collations ignore an incomplete last character.
    if ((weighting >= kUca400 || get_size(end) == window_end) &&
        searched.MatchesWindow(begin, end) &&
        CompareWeights(text.substr(begin.offset(), end.offset() - begin.offset()), needle,
                       weighting, /*pads_with_spaces=*/false) == 0) {
      return begin.offset();
    }
    if (begin.offset() == text.size() || poller.IsInterrupted()) break;
  }
  return std::string_view::npos;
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
  InterruptionPoller poller;
  while (pattern_offset < pattern.size() || text_offset < text.size()) {
    if (--remaining_steps == 0 || poller.IsInterrupted()) return std::nullopt;
    if (pattern_offset < pattern.size()) {
      const char symbol = pattern[pattern_offset];
      if (symbol == '%' && escape != "%") {
        if (++pattern_offset == pattern.size()) return true;
        retry_pattern_offset = pattern_offset;
        retry_text_offset = text_offset;
        continue;
      }
      if (text_offset == text.size()) return false;
      if (escape.starts_with(symbol) && pattern.size() - pattern_offset > escape.size() &&
          pattern.substr(pattern_offset).starts_with(escape)) {
        pattern_offset += escape.size();
      }
      if (match_characters() || (symbol == '_' && escape != "_")) continue;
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
  InterruptionPoller poller;
  for (size_t offset = 0; offset < text.size() && !poller.IsInterrupted();) {
    char32_t character = DecodeCharacter(text, &offset);
    if (character < 0x80) {
      character = is_upper ? absl::ascii_toupper(character) : absl::ascii_tolower(character);
    } else if (character < kInvalidCharacterBase) {
      // The tables of latin1 have only the pairs of ISO 8859-1.
      const char32_t converted = map.GetValues(character)[0];
      if (info.character_set != CharacterSet::kLatin1 || std::max(character, converted) <= 0xff)
        character = converted;
    }
    AppendCharacter(character, &result);
  }
  return result;
}

}  // namespace twinleaf

#ifndef TWINLEAF_TYPES_COLLATION_H_
#define TWINLEAF_TYPES_COLLATION_H_

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinleaf {

// The values are stored ids: MySQL's id, plus 1000 if release 0.2.0 used that id for other weights.
// Text of every character set is held as UTF-8; the character set only restricts which characters a
// column accepts.
enum class Collation : uint16_t {
  kLatin1SwedishCi = 8,
  kAsciiGeneralCi = 11,
  kUtf8mb4Bin = 46,
  kLatin1GeneralCi = 48,  // Since cluster_version::kPeakLoad.
  kBinary = 63,
  kAsciiBin = 65,
  kUtf8mb3Bin = 83,
  kUtf8mb4AsCs = 278,      // utf8mb4_0900_as_cs
  kUtf8mb4AsCi = 305,      // utf8mb4_0900_as_ci
  kUtf8mb4NoPadBin = 309,  // utf8mb4_0900_bin
  kUtf8mb3GeneralCi = 1033,
  kUtf8mb4GeneralCi = 1045,
  kLatin1Bin = 1047,
  kUtf8mb3UnicodeCi = 1192,
  kUtf8mb4UnicodeCi = 1224,
  kUtf8mb4Unicode520Ci = 1246,
  kUtf8mb4AiCi = 1255,  // utf8mb4_0900_ai_ci

  // Legacy collations, of columns that release 0.2.0 created. Each has the name of its successor.
  kLegacyUtf8mb3GeneralCi = 33,
  kLegacyUtf8mb4GeneralCi = 45,
  kLegacyLatin1Bin = 47,
  kLegacyUtf8mb3UnicodeCi = 192,
  kLegacyUtf8mb4UnicodeCi = 224,
  kLegacyUtf8mb4Unicode520Ci = 246,
  kLegacyUtf8mb4AiCi = 255,
};

inline constexpr Collation kDefaultCollation = Collation::kUtf8mb4AiCi;

enum class CharacterSet : uint8_t { kBinary, kAscii, kLatin1, kUtf8mb3, kUtf8mb4 };

// How a collation maps characters to weights.
enum class Weighting : uint8_t {
  kBytes,
  kLatin1Bytes,
  kSwedish,
  kLatin1General,
  kGeneral,
  kIcuGeneral,
  // From here on, one character can equal several, as "ß" equals "ss".
  kIcuRoot,
  kUca400,
  kUca520,
  kUca900,
  kUca900Accents,
  kUca900AccentsAndCase,
};

struct CollationInfo {
  Collation id;
  std::string_view name;
  std::string_view character_set_name;
  CharacterSet character_set;
  uint8_t max_bytes_per_character;
  bool is_default;  // Of its character set.
  bool pads_with_spaces;
  Weighting weighting;
};

// Omits the legacy collations.
std::span<const CollationInfo> GetAllCollations();
const CollationInfo& GetCollationInfo(Collation collation);

// Names are case-insensitive, and "utf8" means "utf8mb3". The errors are 1273 and 1115.
StatusOr<Collation> FindCollation(std::string_view name);
StatusOr<Collation> FindDefaultCollation(std::string_view character_set_name);
// `id` is MySQL's.
std::optional<Collation> FindCollationById(uint64_t id);
// The only lookup that returns a legacy collation.
std::optional<Collation> FindCollationByStoredId(uint64_t id);
inline uint16_t GetMysqlId(Collation collation) { return static_cast<uint16_t>(collation) % 1000; }
// Returns the successor of a legacy `collation`, and any other one itself.
inline Collation GetCurrentVersion(Collation collation) {
  return FindCollationById(GetMysqlId(collation)).value_or(collation);
}
bool IsCaseSensitive(Collation collation);
// Returns whether `collation` distinguishes all characters.
bool IsBinaryCollation(Collation collation);
// Returns the _bin collation of the character set of `collation`.
Collation GetBinaryCollation(Collation collation);

// Returns a negative number, zero or a positive number.
int CompareStrings(std::string_view left, std::string_view right, Collation collation);

// Appends a key whose byte order is the order of CompareStrings. Its only zero byte is the last.
// Keys are a stored format.
void AppendSortKey(std::string_view text, Collation collation, std::string* output);
// Appends the weights of the first level, without padding or zero bytes. They start with those of
// each prefix of `text`. Unless `collation` pads with spaces, the sort key starts with them.
void AppendPrimaryWeights(std::string_view text, Collation collation, std::string* output);

// Returns the offset of the first characters of `text` that equal `needle`, or npos.
size_t FindSubstring(std::string_view text, std::string_view needle, Collation collation);

// Evaluates `text LIKE pattern`. `escape` is one character, or empty for none. Returns nothing if
// the match needs too many steps, which takes operands of several kilobytes each.
std::optional<bool> TryMatchLike(std::string_view text, std::string_view pattern,
                                 std::string_view escape, Collation collation);

// The same for a short `text`, such as a name.
inline bool MatchLike(std::string_view text, std::string_view pattern, std::string_view escape,
                      Collation collation) {
  return TryMatchLike(text, pattern, escape, collation).value_or(false);
}

enum class LetterCase : uint8_t { kLower, kUpper };
// Converts the letters that the Unicode version of `collation` knows.
std::string ConvertCase(std::string_view text, LetterCase letter_case, Collation collation);

// Fails if the linked ICU assigns other weights than those of the legacy collations. A node calls
// it at start-up and refuses to run on failure.
Status VerifyCollationWeights();

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_COLLATION_H_

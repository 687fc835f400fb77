#ifndef TWINLEAF_TYPES_COLLATION_H_
#define TWINLEAF_TYPES_COLLATION_H_

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinleaf {

// The values are MySQL's collation ids. Text of every character set is held as UTF-8; the character
// set only restricts which characters a column accepts.
enum class Collation : uint16_t {
  kLatin1SwedishCi = 8,
  kAsciiGeneralCi = 11,
  // latin1_swedish_ci in a column of release 0.1.0, whose stored keys have the general weights. It
  // has the id of another latin1 collation, and no lookup returns it.
  kLatin1LegacyCi = 31,
  kUtf8mb3GeneralCi = 33,
  kUtf8mb4GeneralCi = 45,
  kUtf8mb4Bin = 46,
  kLatin1Bin = 47,
  kBinary = 63,
  kAsciiBin = 65,
  kUtf8mb3Bin = 83,
  kUtf8mb3UnicodeCi = 192,
  kUtf8mb4UnicodeCi = 224,
  kUtf8mb4Unicode520Ci = 246,
  kUtf8mb4AiCi = 255,      // utf8mb4_0900_ai_ci
  kUtf8mb4NoPadBin = 309,  // utf8mb4_0900_bin
};

inline constexpr Collation kDefaultCollation = Collation::kUtf8mb4AiCi;

enum class CharacterSet : uint8_t { kBinary, kAscii, kLatin1, kUtf8mb3, kUtf8mb4 };

// How a collation maps characters to weights.
enum class Weighting : uint8_t { kBytes, kGeneral, kUnicode, kSwedish };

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

std::span<const CollationInfo> GetAllCollations();
const CollationInfo& GetCollationInfo(Collation collation);

// Names are case-insensitive, and "utf8" means "utf8mb3". The errors are 1273 and 1115.
StatusOr<Collation> FindCollation(std::string_view name);
StatusOr<Collation> FindDefaultCollation(std::string_view character_set_name);
std::optional<Collation> FindCollationById(uint64_t id);
// Returns the _bin collation of the character set of `collation`.
Collation GetBinaryCollation(Collation collation);

// Returns a negative number, zero or a positive number.
int CompareStrings(std::string_view left, std::string_view right, Collation collation);

// Appends a key whose byte order is the order of CompareStrings. Its only zero byte is the last.
// Keys are a stored format.
void AppendSortKey(std::string_view text, Collation collation, std::string* output);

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

// Fails if the linked ICU assigns other weights than those of the stored key format. A node calls
// it at start-up and refuses to run on failure.
Status VerifyCollationWeights();

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_COLLATION_H_

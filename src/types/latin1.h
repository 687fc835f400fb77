#ifndef TWINLEAF_TYPES_LATIN1_H_
#define TWINLEAF_TYPES_LATIN1_H_

#include <optional>
#include <string>
#include <string_view>

#include "types/collation.h"

// Conversions between UTF-8 and MySQL's latin1, which is Windows-1252.
namespace twinleaf {

inline bool IsLatin1(std::optional<Collation> collation) {
  return collation == Collation::kLatin1SwedishCi || collation == Collation::kLatin1Bin ||
         collation == Collation::kLatin1GeneralCi || collation == Collation::kLegacyLatin1Bin;
}

std::string DecodeLatin1(std::string_view text);

// A character that latin1 lacks becomes '?'.
std::string EncodeLatin1(std::string_view text);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_LATIN1_H_

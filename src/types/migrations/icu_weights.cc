#include "types/migrations/icu_weights.h"

#include <unicode/uchar.h>
#include <unicode/ucol.h>
#include <unicode/ucoleitr.h>
#include <unicode/unorm2.h>
#include <xxhash.h>

#include "base/check.h"
#include "base/errors.h"
#include "types/collation.h"
#include "types/utf8.h"

namespace twinleaf {

char32_t FoldWithIcu(char32_t character) {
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

std::string GetIcuRootWeight(char32_t character) {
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

Status VerifyCollationWeights() {
  // Another ICU release renumbers the weights of whole scripts, which the sample detects, or adds
  // characters, which changes the Unicode version.
  constexpr uint64_t kExpectedFingerprint = 0xda49b42673ffd40a;
  UVersionInfo unicode_version;
  u_getUnicodeVersion(unicode_version);
  std::string sample(std::begin(unicode_version), std::end(unicode_version));
  for (char32_t character = 0; character < 0x20000; character += character < 0x180 ? 1 : 251) {
    sample += GetIcuRootWeight(character);
    AppendCharacter(FoldWithIcu(character), &sample);
  }
  const uint64_t fingerprint = XXH3_64bits(sample.data(), sample.size());
  if (fingerprint == kExpectedFingerprint) return OkStatus();
  return MakeError(
      errors::kInternal,
      "ICU {} has the collation fingerprint {:#x}, but stored keys need {:#x} (ICU 72)",
      U_ICU_VERSION, fingerprint, kExpectedFingerprint);
}

}  // namespace twinleaf

#include "types/latin1.h"

#include <unicode/ucnv.h>

#include <map>

#include "types/utf8.h"

namespace twinleaf {
namespace {

constexpr const char* kLatin1Converter = "windows-1252";

std::string ConvertEncoding(std::string_view text, const char* source, const char* target) {
  constexpr size_t kMaxExpansion = 3;
  std::string result(text.size() * kMaxExpansion, '\0');
  UErrorCode error = U_ZERO_ERROR;
  result.resize(
      ucnv_convert(target, source, result.data(), result.size(), text.data(), text.size(), &error));
  return result;
}

}  // namespace

std::string DecodeLatin1(std::string_view text) {
  return ConvertEncoding(text, kLatin1Converter, "UTF-8");
}

std::string EncodeLatin1(std::string_view text) {
  // ICU's converter would drop ignorable characters such as U+200B.
  static const auto& bytes_by_character = *[] {
    auto* bytes = new std::map<char32_t, char>;
    for (int byte = 0x80; byte <= 0xff; ++byte) {
      size_t offset = 0;
      const auto encoded = static_cast<char>(byte);
      bytes->emplace(DecodeCharacter(DecodeLatin1({&encoded, 1}), &offset), encoded);
    }
    return bytes;
  }();
  std::string result;
  for (size_t offset = 0; offset < text.size();) {
    const char32_t character = DecodeCharacter(text, &offset);
    if (character < 0x80) {
      result.push_back(static_cast<char>(character));
    } else {
      const auto found = bytes_by_character.find(character);
      result.push_back(found == bytes_by_character.end() ? '?' : found->second);
    }
  }
  return result;
}

}  // namespace twinleaf

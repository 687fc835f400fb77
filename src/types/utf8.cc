#include "types/utf8.h"

#include <absl/strings/ascii.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <cstring>

namespace twinleaf {

char32_t DecodeCharacter(std::string_view text, size_t* offset) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data()) + *offset;
  const auto available = static_cast<int32_t>(std::min<size_t>(text.size() - *offset, 4));
  int32_t size = 0;
  UChar32 character = 0;
  U8_NEXT(bytes, size, available, character);  // NOLINT(bugprone-*): the body of ICU's macro.
  *offset += character < 0 ? 1 : size;
  return character < 0 ? kInvalidCharacterBase + bytes[0] : character;
}

void AppendCharacter(char32_t character, std::string* output) {
  if (character >= kInvalidCharacterBase) {
    output->push_back(static_cast<char>(character - kInvalidCharacterBase));
    return;
  }
  char bytes[U8_MAX_LENGTH];
  size_t size = 0;
  U8_APPEND_UNSAFE(bytes, size, character);
  output->append(bytes, size);
}

bool IsAscii(std::string_view text) {
  char all_bits = 0;
  for (const char byte : text) all_bits |= byte;
  return (all_bits & 0x80) == 0;
}

size_t CountCharacters(std::string_view text) {
  if (IsAscii(text)) return text.size();
  size_t count = 0;
  for (size_t offset = 0; offset < text.size(); ++count) DecodeCharacter(text, &offset);
  return count;
}

size_t GetPrefixSize(std::string_view text, size_t character_count) {
  if (character_count >= text.size()) return text.size();
  size_t offset = 0;
  for (; offset < text.size() && character_count > 0; --character_count) {
    DecodeCharacter(text, &offset);
  }
  return offset;
}

size_t FindBytes(std::string_view text, std::string_view needle, size_t start) {
  const void* const match =
      memmem(text.data() + start, text.size() - start, needle.data(), needle.size());
  return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
}

std::string_view TrimWhitespace(std::string_view text) {
  while (!text.empty() && IsSpace(text.front())) text.remove_prefix(1);
  while (!text.empty() && IsSpace(text.back())) text.remove_suffix(1);
  return text;
}

std::string ToLowerAscii(std::string_view text) {
  std::string result(text);
  absl::AsciiStrToLower(&result);
  return result;
}

}  // namespace twinleaf

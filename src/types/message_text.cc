#include "types/message_text.h"

#include "types/format.h"
#include "types/utf8.h"

namespace twinleaf {
namespace {

std::string EscapeByte(char byte) { return "\\x" + FormatHex({&byte, 1}); }

}  // namespace

std::string EscapeBinaryString(std::string_view bytes) {
  std::string text;
  for (const char byte : bytes)
    text += byte >= ' ' && byte <= '~' ? std::string(1, byte) : EscapeByte(byte);
  return text;
}

std::string EscapeMessage(std::string_view text) {
  std::string escaped;
  for (size_t begin = 0, end = 0; begin < text.size(); begin = end) {
    const char32_t character = DecodeCharacter(text, &end);
    if (character == 0 || character >= kInvalidCharacterBase) {
      escaped += EscapeByte(text[begin]);
    } else {
      escaped += text.substr(begin, end - begin);
    }
  }
  return escaped;
}

}  // namespace twinleaf

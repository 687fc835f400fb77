#ifndef TWINLEAF_TYPES_MESSAGE_TEXT_H_
#define TWINLEAF_TYPES_MESSAGE_TEXT_H_

#include <string>
#include <string_view>

// Clients end the message of an error at a zero byte, and some refuse invalid UTF-8. As in MySQL,
// such a byte is written as \xHH.
namespace twinleaf {

// Escapes all bytes but the printable ASCII characters.
std::string EscapeBinaryString(std::string_view bytes);
// Escapes only zero bytes and invalid UTF-8.
std::string EscapeMessage(std::string_view text);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_MESSAGE_TEXT_H_

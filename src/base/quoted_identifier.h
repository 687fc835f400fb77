#ifndef TWINLEAF_BASE_QUOTED_IDENTIFIER_H_
#define TWINLEAF_BASE_QUOTED_IDENTIFIER_H_

#include <string>
#include <string_view>

namespace twinleaf {

// Returns `name` as an identifier of SQL, whatever characters it has.
inline std::string QuoteIdentifier(std::string_view name) {
  std::string output = "`";
  for (const char byte : name) output.append(byte == '`' ? 2 : 1, byte);
  return output + "`";
}

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_QUOTED_IDENTIFIER_H_

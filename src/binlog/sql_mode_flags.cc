#include "binlog/sql_mode_flags.h"

#include <utility>

namespace twinleaf::binlog {
namespace {

// No name contains another.
constexpr std::pair<int, std::string_view> kSqlModeBits[] = {{1, "PIPES_AS_CONCAT"},
                                                             {2, "ANSI_QUOTES"},
                                                             {3, "IGNORE_SPACE"},
                                                             {5, "ONLY_FULL_GROUP_BY"},
                                                             {6, "NO_UNSIGNED_SUBTRACTION"},
                                                             {7, "NO_DIR_IN_CREATE"},
                                                             {19, "NO_AUTO_VALUE_ON_ZERO"},
                                                             {20, "NO_BACKSLASH_ESCAPES"},
                                                             {21, "STRICT_TRANS_TABLES"},
                                                             {22, "STRICT_ALL_TABLES"},
                                                             {23, "NO_ZERO_IN_DATE"},
                                                             {24, "NO_ZERO_DATE"},
                                                             {26, "ERROR_FOR_DIVISION_BY_ZERO"},
                                                             {27, "TRADITIONAL"},
                                                             {30, "NO_ENGINE_SUBSTITUTION"}};

}  // namespace

uint64_t EncodeSqlMode(std::string_view text) {
  uint64_t flags = 0;
  for (const auto& [bit, name] : kSqlModeBits) {
    if (text.find(name) != std::string_view::npos) flags |= uint64_t{1} << bit;
  }
  return flags;
}

std::string DecodeSqlMode(uint64_t flags) {
  std::string text;
  for (const auto& [bit, name] : kSqlModeBits) {
    if ((flags >> bit & 1) != 0) text.append(text.empty() ? "" : ",").append(name);
  }
  return text;
}

}  // namespace twinleaf::binlog

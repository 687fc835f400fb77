#ifndef TWINLEAF_BINLOG_SQL_MODE_FLAGS_H_
#define TWINLEAF_BINLOG_SQL_MODE_FLAGS_H_

#include <cstdint>
#include <string>
#include <string_view>

// Converts between the text of sql_mode and its flags in a query event. Both functions omit the
// modes that Twinleaf does not support.
namespace twinleaf::binlog {

uint64_t EncodeSqlMode(std::string_view text);
std::string DecodeSqlMode(uint64_t flags);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SQL_MODE_FLAGS_H_

#ifndef TWINLEAF_CATALOG_ENTRY_KEYS_H_
#define TWINLEAF_CATALOG_ENTRY_KEYS_H_

#include <string_view>

namespace twinleaf::catalog {

// The key of a database's catalog entry is this prefix and the database's name.
inline constexpr std::string_view kDatabasePrefix = "database/";

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_ENTRY_KEYS_H_

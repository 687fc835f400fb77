#ifndef TWINLEAF_CATALOG_ENTRY_KEYS_H_
#define TWINLEAF_CATALOG_ENTRY_KEYS_H_

#include <string_view>

namespace twinleaf::catalog {

// The key of a database's catalog entry is this prefix and the database's name.
inline constexpr std::string_view kDatabasePrefix = "database/";
inline constexpr std::string_view kTablePrefix = "table/";
inline constexpr std::string_view kViewPrefix = "view/";
inline constexpr const char* kNextIdKey = "next_id";

// Returns whether Catalog::Decode() reads the entry `key`.
inline bool IsDefinitionKey(std::string_view key) {
  return key.starts_with(kDatabasePrefix) || key.starts_with(kTablePrefix) ||
         key.starts_with(kViewPrefix) || key == kNextIdKey;
}

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_ENTRY_KEYS_H_

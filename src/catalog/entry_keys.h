#ifndef TWINLEAF_CATALOG_ENTRY_KEYS_H_
#define TWINLEAF_CATALOG_ENTRY_KEYS_H_

#include <charconv>
#include <string>
#include <string_view>
#include <utility>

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

// The size makes the key unambiguous, because names can contain any character.
inline std::string MakeViewKey(std::string_view database, std::string_view name) {
  return std::string(kViewPrefix) + std::to_string(database.size()) + '/' + std::string(database) +
         '/' + std::string(name);
}

// Returns the arguments of the MakeViewKey() call that has made `key`.
inline std::pair<std::string_view, std::string_view> ParseViewKey(std::string_view key) {
  key.remove_prefix(kViewPrefix.size());
  size_t database_size = 0;
  std::from_chars(key.data(), key.data() + key.size(), database_size);
  key.remove_prefix(key.find('/') + 1);
  return {key.substr(0, database_size), key.substr(database_size + 1)};
}

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_ENTRY_KEYS_H_

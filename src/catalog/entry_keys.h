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
inline constexpr std::string_view kRoutinePrefix = "routine/";
inline constexpr const char* kNextIdKey = "next_id";

// Returns whether `key` is that of a view or a routine.
inline bool IsObjectKey(std::string_view key) {
  return key.starts_with(kViewPrefix) || key.starts_with(kRoutinePrefix);
}

// Returns whether Catalog::Decode() reads the entry `key`.
inline bool IsDefinitionKey(std::string_view key) {
  return key.starts_with(kDatabasePrefix) || key.starts_with(kTablePrefix) || IsObjectKey(key) ||
         key == kNextIdKey;
}

// The size makes the key unambiguous, because names can contain any character.
inline std::string MakeObjectKey(std::string_view prefix, std::string_view database,
                                 std::string_view name) {
  return std::string(prefix) + std::to_string(database.size()) + '/' + std::string(database) + '/' +
         std::string(name);
}

// Returns the database and the name from which MakeObjectKey() has made `key`.
inline std::pair<std::string_view, std::string_view> ParseObjectKey(std::string_view key) {
  key.remove_prefix(key.find('/') + 1);
  size_t database_size = 0;
  std::from_chars(key.data(), key.data() + key.size(), database_size);
  key.remove_prefix(key.find('/') + 1);
  return {key.substr(0, database_size), key.substr(database_size + 1)};
}

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_ENTRY_KEYS_H_

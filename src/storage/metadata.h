#ifndef TWINLEAF_STORAGE_METADATA_H_
#define TWINLEAF_STORAGE_METADATA_H_

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace twinleaf::storage {

// Keys that start with a zero byte are a partition's metadata: prepared transactions, request
// results, fences. They are few and short-lived, so a store keeps them in memory and writes them
// only at checkpoints. RowReader does not see them. No range deletion covers both kinds of key.
inline bool IsMetadataKey(std::string_view key) { return key.starts_with('\0'); }

struct MetadataKeyHash : std::hash<std::string_view> {
  using is_transparent = void;  // NOLINT(readability-identifier-naming)
};
// Every write adds and deletes an entry on both copies, and only rare operations need an order.
using Metadata = absl::flat_hash_map<std::string, std::string, MetadataKeyHash, std::equal_to<>>;

// Returns the entries whose keys start with `prefix`, in key order. Any change invalidates them.
inline auto ListMetadata(const Metadata& metadata, std::string_view prefix = {}) {
  std::vector<std::pair<std::string_view, std::string_view>> entries;
  for (const auto& [key, value] : metadata) {
    if (key.starts_with(prefix)) entries.emplace_back(key, value);
  }
  std::ranges::sort(entries);
  return entries;
}

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_METADATA_H_

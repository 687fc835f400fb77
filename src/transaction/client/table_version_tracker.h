#ifndef TWINLEAF_TRANSACTION_CLIENT_TABLE_VERSION_TRACKER_H_
#define TWINLEAF_TRANSACTION_CLIENT_TABLE_VERSION_TRACKER_H_

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "access/program.h"

namespace twinleaf::transaction {

// Learns from the programs in use how old table versions are, because a coordinator cannot read
// the catalog.
class TableVersionTracker {
 public:
  // Notes that `table` exists by `catalog_version`. Returns the lowest such version that is known.
  uint64_t NoteTable(access::TableVersion table, uint64_t catalog_version) {
    if (catalog_versions_.size() == kMaxTableCount) catalog_versions_.clear();
    return catalog_versions_.try_emplace({table.table_id, table.version}, catalog_version)
        .first->second;
  }

 private:
  static constexpr size_t kMaxTableCount = 100'000;

  absl::flat_hash_map<std::pair<TableId, uint64_t>, uint64_t> catalog_versions_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_TABLE_VERSION_TRACKER_H_

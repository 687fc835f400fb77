#ifndef TWINLEAF_TOPOLOGY_CHANGE_LOG_STATE_H_
#define TWINLEAF_TOPOLOGY_CHANGE_LOG_STATE_H_

#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "topology/change_log.pb.h"
#include "topology/cluster_map.pb.h"

// What the catalog says about the readers of the partitions' logs, and the order of schema changes
// among transactions. See docs/internals/change-log.md.
namespace twinleaf::topology {

// The start of the keys that the change log itself stores in partitions. No table has such keys.
inline constexpr std::string_view kChangeLogKeyPrefix = "\xfeLOG";
// The start of the key of each SchemaChange.
inline constexpr std::string_view kSchemaChangePrefix = "\xfeLOGS";

// Returns the default state if `catalog` has no valid entry.
ChangeLogState ReadChangeLogState(const CatalogState& catalog);
void PutChangeLogState(ChangeLogState state, CatalogChange& change);

inline bool LogsSchemaChanges(const ChangeLogState& state) {
  return state.has_binary_log() || state.is_archived();
}

// The keys are in the order of the sequence numbers.
std::string MakeSchemaChangeKey(const SchemaChangeAddress& address);

// These give the entries of `change` their new values, or their old ones.
void ApplySchemaChange(const SchemaChange& change, CatalogState& catalog);
void UndoSchemaChange(const SchemaChange& change, CatalogState& catalog);

// Advances `catalog` to the change `last`, which is known to have taken effect: a catalog has named
// it as its last one, or another attempt as its previous one. `attempts` can be in any order, and
// can include failed and repeated ones. Returns errors::kCorruption if it lacks a necessary change.
Status ApplySchemaChanges(std::span<const SchemaChange> attempts, const SchemaChangeAddress& last,
                          CatalogState& catalog);

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_CHANGE_LOG_STATE_H_

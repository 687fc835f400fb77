#ifndef TWINLEAF_EXECUTION_OWN_ROWS_H_
#define TWINLEAF_EXECUTION_OWN_ROWS_H_

#include <span>
#include <string>

#include "base/cluster_version.h"
#include "base/status.h"
#include "execution/call_channel.h"
#include "execution/fragment/fragment.h"

// Makes the rows that a transaction has written replace those of its snapshot, with all their index
// entries. See journal/design/own-writes.md.
namespace twinleaf::execution {

// Appends an IndexPatch to `*arguments` for each of `indexes` that needs one. That takes a call,
// once for each index and statement. The session of `channel` must have write conflicts.
Status AppendIndexPatches(std::span<const ScannedIndex> indexes, CallChannel& channel,
                          ClusterVersion active_version, std::string* arguments);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OWN_ROWS_H_

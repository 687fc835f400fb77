#ifndef TWINLEAF_DDL_RECOVERY_REWRITE_HISTORY_H_
#define TWINLEAF_DDL_RECOVERY_REWRITE_HISTORY_H_

#include "base/status.h"
#include "catalog/table.h"
#include "ddl/jobs/job.pb.h"
#include "topology/cluster_map.pb.h"

// FORCE can take a partition back to before a schema change. So a job remembers how it rewrote
// rows. A change of keys also moves rows between partitions, and keeps their former entries until
// each stale copy, which lacks the new ones, has caught up or is gone.
namespace twinleaf::ddl {

// Stores the REWRITE_ROWS task of the new `job`, if it has one, as its `rewrite`.
void RecordRewrite(Job& job);

// Returns the primary index that the rewrite with `definition` builds, or null if it keeps the
// keys.
const catalog::Index* FindNewPrimaryIndex(const catalog::Table& definition);

// Fails if `job` spreads rows by values that a repair could not compute again, and a partition has
// a stale copy.
Status CheckRewriteIsRepeatable(const Job& job, const topology::ClusterState& state);

// Call it before each of the last two steps of `job` is published. If a partition has a stale copy,
// they then keep the entries of the former primary index, and the catalog keeps the job.
Status RetainFormerRows(const topology::ClusterState& state, Job& job);

// Returns whether FORCE has chosen, or still can choose, a copy that has missed `rewrite`.
bool AreFormerRowsNeeded(const Rewrite& rewrite, const topology::ClusterState& state);

// Records that the unrepaired partitions of `state` have the rows of `rewrite`. Returns whether
// that is a change.
bool RecordRepair(const topology::ClusterState& state, Rewrite& rewrite);

// Returns whether the copy that FORCE has chosen for the partition `id` may have missed `rewrite`.
bool MayHaveMissedRewrite(const Rewrite& rewrite, const topology::ClusterState& state,
                          PartitionId id);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_REWRITE_HISTORY_H_

#ifndef TWINLEAF_TOPOLOGY_PARTITION_RULES_H_
#define TWINLEAF_TOPOLOGY_PARTITION_RULES_H_

#include <absl/functional/function_ref.h>
#include <google/protobuf/repeated_field.h>

#include <span>
#include <string_view>

#include "base/identifiers.h"
#include "rpc/transport.h"
#include "topology/partition.pb.h"

// The only ways in which a Partition changes. The master decides when to call these functions; they
// decide what is safe. Each is pure, and one that returns bool returns whether it changed anything.
namespace twinleaf::topology {

// What the master knows of a leaf. A node that is not in the map is down.
struct LeafState {
  bool is_down = true;
  BootId boot_id = 0;  // The leaf's latest boot.
};
using LeafLookup = absl::FunctionRef<LeafState(NodeId)>;

// Returns null if `node_id` has no copy.
const Copy* FindCopy(const Partition& partition, NodeId node_id);

// Returns whether `copy` is in sync, and its leaf is up and has not restarted since.
bool IsCopyAvailable(const Copy& copy, LeafLookup get_leaf);
int CountAvailableCopies(const Partition& partition, LeafLookup get_leaf);

// Returns whether a copy has left the in-sync set, in `max_drop_epoch` or earlier, and has not
// caught up.
bool HasStaleCopy(const Partition& partition, Epoch max_drop_epoch = UINT64_MAX);

// Returns whether the primary is available, has completed its promotion and reports no refusal.
bool IsServing(const Partition& partition, LeafLookup get_leaf);

// Returns whether the only in-sync copy is down or has lost records, so that a stale copy should
// take over with the witnesses' records.
bool NeedsCandidate(const Partition& partition, LeafLookup get_leaf);

// Returns a sentence for operators, with the cause and the remedy.
std::string_view DescribeRefusal(Partition::Refusal refusal);

// Gives a partition without copies its first ones, which are empty and in sync. The first of
// `endpoints`, which are on different leaves, is the primary.
void PlacePartition(std::span<const rpc::Endpoint> endpoints, LeafLookup get_leaf,
                    Partition* partition);

// Replaces a primary that is down with an in-sync copy that is up. Idempotent: call it for every
// partition in the map version that changes a leaf's state. It also cancels the nomination of a
// candidate that is down or no longer needed.
//
// A copy that is down stays in sync until the primary asks to drop it. If both leaves fail at once,
// nobody asks, and either can restore the partition even if the other returns with an old disk.
bool HandleLeafFailures(LeafLookup get_leaf, Partition* partition);

// Drops the copies that are down from the in-sync set without a request. Only for a primary that
// runs but cannot reach the master. Refuses while the primary is down or unverified.
bool DropFailedReplicas(LeafLookup get_leaf, Partition* partition);

// Applies the requests that are still valid. `partitions` is indexed by partition id.
bool ApplyPartitionChanges(const PartitionChanges& request, LeafLookup get_leaf,
                           google::protobuf::RepeatedPtrField<Partition>* partitions);

// Adds an empty copy on a leaf that has none. The primary fills it and then has it admitted.
bool AddCopy(rpc::Endpoint endpoint, Partition* partition);

// Removes a copy, whose leaf then deletes its data. Refuses the primary, and refuses an in-sync
// copy unless the primary is available.
bool RemoveCopy(NodeId node_id, LeafLookup get_leaf, Partition* partition);

// Asks the primary to drain and hand over to the available copy on `node_id`; both stay in sync.
// `move_target_node_id` is zero again once the move is complete or a failure has cancelled it.
bool RequestMove(NodeId node_id, LeafLookup get_leaf, Partition* partition);

// Makes the copy on `node_id`, which is up, the primary and the only in-sync copy, whatever it
// holds. Only for an operator's explicit command, once the former primary cannot serve any
// aggregator: writes that the copy lacks are lost.
bool AcceptDataLoss(NodeId node_id, LeafLookup get_leaf, Partition* partition);

// After a forced election: skips `count` epochs, and makes the primary report again that it serves.
void SkipLostEpochs(uint64_t count, Partition* partition);

// Returns whether a record of `epoch` can stem from a version of the map that is lost.
bool IsSkippedEpoch(const Partition& partition, Epoch epoch);

// Lets clients use the partition again after AcceptDataLoss().
bool EndRepair(Partition* partition);

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_PARTITION_RULES_H_

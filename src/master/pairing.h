#ifndef TWINLEAF_MASTER_PAIRING_H_
#define TWINLEAF_MASTER_PAIRING_H_

#include "master/copy_index.h"
#include "master/map_editor.h"

// Decides which leaves are partners and where each partition is at home. It moves no copy.
namespace twinleaf::master {

// Pairs the members that have no partner, in different failure domains where that is possible,
// makes the first placement, and gives new pairs their share. `are_joins_paused` tells that no leaf
// has joined for a moment; leaves that start together are then considered together.
void ArrangePairs(MapEditor& editor, bool are_joins_paused);

// Replaces `leaf` with a spare or an unpaired member, and makes `leaf` a spare. If that leaves the
// pair in one failure domain, `leaf` stays an unpaired member, which ArrangePairs() reinstates.
// Returns false if there is no replacement, or if the partner of `leaf` is down too.
bool ReplaceWithSpare(MapEditor& editor, topology::Node& leaf);

// Returns the leaf with which the failure rules compare `node`, or zero. That is its partner. For
// an unpaired leaf that still has copies, as during its removal, it is the one that is in sync for
// most of them.
NodeId FindActingPartner(const topology::ClusterState& state, CopyIndex& copies,
                         const topology::Node& node);

// Applies topology::PlanRebalance().
void Rebalance(MapEditor& editor);

}  // namespace twinleaf::master

#endif  // TWINLEAF_MASTER_PAIRING_H_

#ifndef TWINLEAF_BASE_IDENTIFIERS_H_
#define TWINLEAF_BASE_IDENTIFIERS_H_

#include <compare>
#include <cstdint>

#include "base/tagged_number.h"

namespace twinleaf {

// Random, nonzero, and chosen when a data directory is created: an empty disk is a new node.
using NodeId = uint64_t;
// Random, nonzero, and chosen at each start of a node.
using BootId = uint64_t;
// Identifies one single-threaded part of a node: a leaf's shard or an aggregator's SQL thread.
using ShardIndex = uint16_t;
// From 0 to the cluster's partition count, exclusive.
using PartitionId = uint32_t;
// A partition's configuration number. Each epoch has one primary.
using Epoch = TaggedNumber<struct EpochTag>;
// A partition's log sequence number. The first record has LSN 1.
using Lsn = TaggedNumber<struct LsnTag>;
// Nonzero and never reused.
using TableId = uint32_t;

// The shard that runs membership, consensus and the master on every node.
inline constexpr ShardIndex kControlShard = 0xffff;

// Names a log record by the epoch in which it was created and its LSN.
struct LogPosition {
  auto operator<=>(const LogPosition&) const = default;

  Epoch epoch = 0;
  Lsn lsn = 0;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_IDENTIFIERS_H_

#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_PROTOCOL_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_PROTOCOL_H_

#include <algorithm>
#include <cstdint>

#include "base/bytes.h"
#include "base/identifiers.h"

// A witness stores log positions of partitions that it has no copy of, so that a restarted copy can
// find out whether its disk is old. In rpc::Service::kWitness, a request is a sequence of entries.
// The reply is the requester's boot id, then the witness's durable entries of the same partitions.
namespace twinleaf::replication {

// Every node runs its WitnessServer on this shard.
inline constexpr ShardIndex kWitnessShard = kControlShard - 1;

// What a witness knows of one partition. Both fields only increase.
struct WitnessState {
  bool Covers(const WitnessState& other) const {
    return position >= other.position &&
           aggregator_restart_version >= other.aggregator_restart_version;
  }

  void Merge(const WitnessState& other) {
    position = std::max(position, other.position);
    aggregator_restart_version =
        std::max(aggregator_restart_version, other.aggregator_restart_version);
  }

  // All copies that were in sync have stored the log up to here.
  LogPosition position;
  // No aggregator boot that ended before this version of the map has seen a later position.
  uint64_t aggregator_restart_version = 0;
};

struct WitnessEntry {
  static constexpr size_t kMaxEncodedSize = 35;

  PartitionId partition = 0;
  WitnessState state;
};

inline void WriteWitnessEntry(const WitnessEntry& entry, ByteWriter& writer) {
  writer.WriteVarint(entry.partition);
  writer.WriteVarint(entry.state.position.epoch);
  writer.WriteVarint(entry.state.position.lsn);
  writer.WriteVarint(entry.state.aggregator_restart_version);
}

inline WitnessEntry ReadWitnessEntry(ByteReader& reader) {
  return {static_cast<PartitionId>(reader.ReadVarint()),
          {{reader.ReadVarint(), reader.ReadVarint()}, reader.ReadVarint()}};
}

// Any write quorum intersects any read quorum. Of two witnesses, either suffices for a write. With
// none, nothing can be written, so nothing needs to be read.
inline size_t GetWriteQuorumSize(size_t witness_count) {
  return std::max<size_t>((witness_count + 1) / 2, 1);
}
inline size_t GetReadQuorumSize(size_t witness_count) {
  return witness_count + 1 - GetWriteQuorumSize(witness_count);
}

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_PROTOCOL_H_

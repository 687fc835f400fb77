#ifndef TWINLEAF_REPLICATION_WITNESS_WITNESS_PROTOCOL_H_
#define TWINLEAF_REPLICATION_WITNESS_WITNESS_PROTOCOL_H_

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "replication/witness/record_range.h"

// A witness serves partitions that it has no copy of. It stores their log positions, by which a
// restarted copy detects a stale disk. While a partition has one in-sync copy, the witness also
// stores that copy's new records and grants its lease, so that another copy can take over.
namespace twinleaf::replication {

// Every node runs its WitnessServer on this shard.
inline constexpr ShardIndex kWitnessShard = kControlShard - 1;

// The first byte of a message in rpc::Service::kWitness.
enum class WitnessMessageKind : uint8_t {
  kUpdate,       // The send time, then a sequence of WitnessUpdate.
  kUpdateReply,  // The request's boot id, send time and size, then a sequence of WitnessAnswer.
  kQuery,        // A wire::WitnessQuery.
  kQueryReply,   // A wire::WitnessQueryReply.
  kLease,       // The send time, then partitions with their primary's epoch. It waits for no write.
  kLeaseReply,  // The request's boot id and send time, then partitions with `is_epoch_current`.
};

// What a witness knows of one partition, besides records. All fields only increase.
struct WitnessState {
  bool Covers(const WitnessState& other) const {
    return position >= other.position &&
           aggregator_restart_version >= other.aggregator_restart_version &&
           fence_epoch >= other.fence_epoch;
  }

  void Merge(const WitnessState& other) {
    position = std::max(position, other.position);
    aggregator_restart_version =
        std::max(aggregator_restart_version, other.aggregator_restart_version);
    fence_epoch = std::max(fence_epoch, other.fence_epoch);
  }

  // All copies that were in sync have stored the log up to here.
  LogPosition position;
  // No aggregator boot that ended before this version of the map has seen a later position.
  uint64_t aggregator_restart_version = 0;
  // The witness ignores the updates of earlier epochs.
  Epoch fence_epoch = 0;
};

struct WitnessEntry {
  static constexpr size_t kMaxEncodedSize = 45;

  PartitionId partition = 0;
  WitnessState state;
};

void WriteWitnessEntry(const WitnessEntry& entry, ByteWriter& writer);
// Entries in files of version 1 have no fence epoch.
WitnessEntry ReadWitnessEntry(ByteReader& reader, bool has_fence_epoch = true);

// The records of one partition during one period with a single in-sync copy.
struct WitnessLogId {
  auto operator<=>(const WitnessLogId&) const = default;

  PartitionId partition = 0;
  Epoch log_epoch = 0;  // Partition.witness_log_epoch.
};

// From a primary. It also asks for a lease.
struct WitnessUpdate {
  WitnessEntry entry;
  Epoch epoch = 0;      // The primary's.
  Epoch log_epoch = 0;  // Partition.witness_log_epoch.
  LogPosition log_end;  // It includes records that the primary has not synced.
  // As in RecordRun. `range` is meaningless if `batches` is empty.
  RecordRange range;
  std::string_view batches;
};

void WriteWitnessUpdate(const WitnessUpdate& update, ByteWriter& writer);
WitnessUpdate ReadWitnessUpdate(ByteReader& reader);

// What a witness has durably after an update. A fenced update gets no answer.
struct WitnessAnswer {
  LogPosition GetHighestPosition() const { return std::max(entry.state.position, record_end); }

  WitnessEntry entry;
  // The witness has the update's records up to here, and all uncommitted ones before them.
  LogPosition record_end;
  // The witness has learned since its boot that no later epoch had begun before that boot. If not,
  // it may have lost a fence with a stale disk.
  bool is_epoch_current = false;
  bool refuses_records = false;
};

void WriteWitnessAnswer(const WitnessAnswer& answer, ByteWriter& writer);
WitnessAnswer ReadWitnessAnswer(ByteReader& reader);

// Any write quorum intersects any read quorum. Of two witnesses, either suffices for a write. With
// none, nothing can be written, so nothing needs to be read.
inline size_t GetWriteQuorumSize(size_t witness_count) {
  return std::max<size_t>((witness_count + 1) / 2, 1);
}
inline size_t GetReadQuorumSize(size_t witness_count) {
  return witness_count + 1 - GetWriteQuorumSize(witness_count);
}

// The voters that grant a lease together.
inline size_t GetMajoritySize(size_t voter_count) { return voter_count / 2 + 1; }

// A node with a stale disk may have lost its fence. So each quorum that a replaced primary could
// use needs two fenced members, or one whose answer has `is_epoch_current`.
//
// Returns how many witnesses a candidate must fence if the primary may still run. A single witness
// is never enough. With none, the primary cannot serve.
inline size_t GetFenceQuorumSize(size_t witness_count) {
  return witness_count == 1 ? 2 : witness_count;
}
// Returns whether a takeover is possible although a write quorum has only one member.
inline bool NeedsCurrentEpoch(size_t witness_count) { return witness_count == 2; }

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_WITNESS_PROTOCOL_H_

#ifndef TWINLEAF_REPLICATION_PAIR_PARTITION_MESSAGE_H_
#define TWINLEAF_REPLICATION_PAIR_PARTITION_MESSAGE_H_

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "replication/messages.pb.h"
#include "rpc/transport.h"

namespace twinleaf::replication {

// A session is one primary's conversation with one replica about one partition. The primary opens
// it with a probe; it ends with the link, with kClose or with the next probe. Never zero.
using SessionId = uint64_t;

// The part of a message between two leaf shards that concerns one session.
struct PartitionMessage {
  enum class Kind : uint8_t {
    // From the primary.
    kProbe,             // `payload` is a wire::Probe.
    kRecord,            // `payload` is the batch at `position`. Also sets `committed_lsn`.
    kLazyRecord,        // Like kRecord. It needs no sync or acknowledgement of its own.
    kCommit,            // The logs agree up to `position.lsn`. Also sets `committed_lsn`.
    kArchive,           // Begins a snapshot. The copy has diverged, and is saved to a file.
    kSnapshotRows,      // `payload` is a batch of rows.
    kSnapshotMetadata,  // `payload` is the next part of a batch of the metadata.
    kSnapshotEnd,       // The snapshot is complete, and has the state at `position`.
    kChecksum,  // `payload` is a topology::ChecksumRequest for the state after `position.lsn`.
    kProgress,  // About `position.lsn` bytes of a catch-up are still to be sent.
    // From the replica.
    kProbeReply,   // `payload` is a wire::ProbeReply. Also sent after a snapshot's installation.
    kAcknowledge,  // The records up to `position.lsn` are durable.
    kIngesting,  // A load must be merged before later records are applied, which can take minutes.
    kIngested,   // That has ended.
    kSnapshotCredit,  // One kSnapshotRows or kSnapshotMetadata has been stored.
    kClose,           // Ends the session and its lease. Session 0 only asks for a probe.
    // Of no session, and from cluster_version::kSafetyFixes on. The sender's row store is stalled.
    kWriteStall,
    // From the primary, in place of all kSnapshotRows, if the probe's reply has offered it. The
    // rows
    // come as stored segments in the transfer whose TransferId is `position.lsn`.
    kSnapshotTransfer,
    kCount
  };

  bool IsFromPrimary() const { return kind < Kind::kProbeReply || IsPartOfSnapshot(); }
  bool IsPartOfSnapshot() const {
    return (kind >= Kind::kArchive && kind <= Kind::kSnapshotEnd) ||
           kind == Kind::kSnapshotTransfer;
  }

  Kind kind = Kind::kProbe;
  PartitionId partition = 0;
  SessionId session = 0;
  LogPosition position;
  Lsn committed_lsn = 0;
  std::string_view payload;
};

inline void WritePartitionMessage(const PartitionMessage& section, ByteWriter& writer) {
  writer.WriteFixed(section.kind);
  writer.WriteVarint(section.partition);
  writer.WriteFixed(section.session);
  writer.WriteVarint(section.position.epoch);
  writer.WriteVarint(section.position.lsn);
  writer.WriteVarint(section.committed_lsn);
  writer.WriteString(section.payload);
}

inline PartitionMessage ReadPartitionMessage(ByteReader& reader) {
  const PartitionMessage section{reader.ReadFixed<PartitionMessage::Kind>(),
                                 static_cast<PartitionId>(reader.ReadVarint()),
                                 reader.ReadFixed<SessionId>(),
                                 {reader.ReadVarint(), reader.ReadVarint()},
                                 reader.ReadVarint(),
                                 reader.ReadString()};
  if (section.kind >= PartitionMessage::Kind::kCount) reader.MarkFailed();
  return section;
}

inline LogPosition DecodePosition(const wire::Position& position) {
  return {position.epoch(), position.lsn()};
}

inline void EncodePosition(LogPosition position, wire::Position* output) {
  output->set_epoch(position.epoch);
  output->set_lsn(position.lsn);
}

inline rpc::Endpoint DecodeEndpoint(const wire::AcknowledgementQuery::Endpoint& endpoint) {
  return {endpoint.node_id(), static_cast<ShardIndex>(endpoint.shard())};
}

template <typename ProtobufMessage>
bool ParsePayload(std::string_view payload, ProtobufMessage* message) {
  return message->ParseFromArray(payload.data(), static_cast<int>(payload.size()));
}

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_PAIR_PARTITION_MESSAGE_H_

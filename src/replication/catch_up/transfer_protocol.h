#ifndef TWINLEAF_REPLICATION_CATCH_UP_TRANSFER_PROTOCOL_H_
#define TWINLEAF_REPLICATION_CATCH_UP_TRANSFER_PROTOCOL_H_

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/identifiers.h"
#include "rpc/transport.h"

// A transfer moves the chunks of one storage::SegmentExporter between the copy threads of two
// leaves. The receiver requests the chunks, and so limits how many are in flight. Transfers exist
// from cluster_version::kPeakLoad on.
namespace twinleaf::replication {

// Every leaf runs its CopyService on this shard.
inline constexpr ShardIndex kCopyShard = kControlShard - 3;

// Random, and chosen by the source.
using TransferId = uint64_t;

struct TransferMessage {
  enum class Kind : uint8_t {
    // From the receiver, which has stored `stored_count` chunks, and accepts `chunk_count` in all.
    kRequest,
    // From the source. `payload` is the chunk that follows `chunk_count` others.
    kChunk,
    kLastChunk,
    kUnknownTransfer,  // The source has cancelled the transfer.
    kCount
  };

  // Returns nothing if `bytes` is malformed.
  static std::optional<TransferMessage> Parse(std::string_view bytes) {
    ByteReader reader(bytes);
    const TransferMessage message{reader.ReadFixed<Kind>(), reader.ReadFixed<TransferId>(),
                                  reader.ReadVarint(), reader.ReadVarint(), reader.remaining()};
    if (!reader.ok() || message.kind >= Kind::kCount) return std::nullopt;
    return message;
  }

  void Send(rpc::Transport& transport, NodeId receiver_id) const {
    transport.Send({receiver_id, kCopyShard}, rpc::Service::kCatchUp, [this](ByteWriter& writer) {
      writer.WriteFixed(kind);
      writer.WriteFixed(id);
      writer.WriteVarint(chunk_count);
      writer.WriteVarint(stored_count);
      writer.WriteRaw(payload);
    });
  }

  Kind kind = Kind::kRequest;
  TransferId id = 0;
  uint64_t chunk_count = 0;
  uint64_t stored_count = 0;
  std::string_view payload;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CATCH_UP_TRANSFER_PROTOCOL_H_

#ifndef TWINLEAF_RPC_FRAME_H_
#define TWINLEAF_RPC_FRAME_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/identifiers.h"
#include "base/status.h"
#include "rpc/transport.h"

// The node-to-node wire format. The dialer sends a clear-text preamble; then, inside TLS if the
// cluster has a secret, each side sends a hello frame followed by message frames.
namespace twinleaf::rpc {

// Covers the preamble, the framing and the hello, and must not change again: the cluster version,
// which the hello negotiates, covers the payloads of all services.
inline constexpr uint16_t kProtocolVersion = 5;

// Magic number (32 bits), protocol version (16), receiving shard (16).
inline constexpr size_t kPreambleSize = 8;

void AppendPreamble(ShardIndex shard, std::string* output);

// Returns the receiving shard.
StatusOr<ShardIndex> ParsePreamble(std::string_view preamble);

// Payload size (32 bits), type (8), low half of the payload's XXH3 seeded with the type (32).
inline constexpr size_t kFrameHeaderSize = 9;
// Every other type is a Service.
inline constexpr uint8_t kHelloFrameType = 0xff;
// Holds the delay that the sender's clients allow, as a varint of nanoseconds, and whether its loop
// is saturated. It applies to the requests that follow on the connection.
inline constexpr uint8_t kPollIntervalFrameType = 0xfe;
// See Transport::Expedite(). Holds whether the receiver passes it on to its replicas. Needs
// cluster_version::kPeakLoad.
inline constexpr uint8_t kExpediteFrameType = 0xfd;
// Offers to close an idle link, and holds the number of messages that the sender has received on
// it. If that is all, the receiver closes the link. Needs cluster_version::kPeakLoad.
inline constexpr uint8_t kIdleFrameType = 0xfc;

struct Frame {
  size_t GetEncodedSize() const { return kFrameHeaderSize + payload.size(); }

  uint8_t type = 0;
  std::string_view payload;
};

// Returns false and appends nothing if the payload exceeds kMaxPayloadSize.
bool AppendFrame(uint8_t type, Transport::PayloadEncoder encode, std::string* output);

// Returns the first frame of `input`, or nothing if it is incomplete.
StatusOr<std::optional<Frame>> ParseFrame(std::string_view input, size_t max_payload_size);

// A later release can append fields, which Parse() ignores.
struct Hello {
  static constexpr size_t kMaxEncodedSize = 1024;

  void Write(ByteWriter& writer) const;
  static StatusOr<Hello> Parse(const Frame& frame);

  uint64_t cluster_id = 0;
  Endpoint sender;
  BootId boot_id = 0;
  // Increases with each link that the sender opens or accepts during this boot.
  uint64_t link_id = 0;
  // Zero if the sender dialed an address without knowing the node.
  NodeId receiver_node_id = 0;
  // From the sender's active version to the newest that it supports.
  VersionRange versions;
};

}  // namespace twinleaf::rpc

#endif  // TWINLEAF_RPC_FRAME_H_

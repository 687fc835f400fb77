#include "rpc/frame.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <cstring>

#include "base/errors.h"

namespace twinleaf::rpc {
namespace {

constexpr std::string_view kMagic = "TWLF";

uint32_t ComputeChecksum(uint8_t type, std::string_view payload) {
  return static_cast<uint32_t>(XXH3_64bits_withSeed(payload.data(), payload.size(), type));
}

}  // namespace

void AppendPreamble(ShardIndex shard, std::string* output) {
  ByteWriter writer(output);
  writer.WriteRaw(kMagic);
  writer.WriteFixed(kProtocolVersion);
  writer.WriteFixed(shard);
}

StatusOr<ShardIndex> ParsePreamble(std::string_view preamble) {
  ByteReader reader(preamble);
  if (reader.ReadRaw(kMagic.size()) != kMagic) {
    return MakeError(errors::kNetwork, "the peer is not a Twinleaf node");
  }
  if (const auto version = reader.ReadFixed<uint16_t>(); version != kProtocolVersion) {
    return MakeError(
        errors::kNetwork,
        "the peer's protocol version is {}, expected {}; stop all nodes for an upgrade from a "
        "release before 0.4.0",
        version, kProtocolVersion);
  }
  return reader.ReadFixed<ShardIndex>();
}

bool AppendFrame(uint8_t type, Transport::PayloadEncoder encode, std::string* output) {
  const size_t start = output->size();
  output->append(kFrameHeaderSize, '\0');
  ByteWriter writer(output);
  encode(writer);
  const std::string_view payload = std::string_view(*output).substr(start + kFrameHeaderSize);
  if (payload.size() > kMaxPayloadSize) [[unlikely]] {
    spdlog::error("cannot send a frame of type {} with {} bytes, the limit is {}", type,
                  payload.size(), kMaxPayloadSize);
    output->resize(start);
    return false;
  }
  const auto size = static_cast<uint32_t>(payload.size());
  const uint32_t checksum = ComputeChecksum(type, payload);
  char* header = output->data() + start;
  std::memcpy(header, &size, sizeof(size));
  header[sizeof(size)] = static_cast<char>(type);
  std::memcpy(header + sizeof(size) + sizeof(type), &checksum, sizeof(checksum));
  return true;
}

StatusOr<std::optional<Frame>> ParseFrame(std::string_view input, size_t max_payload_size) {
  ByteReader reader(input);
  const auto size = reader.ReadFixed<uint32_t>();
  if (size > max_payload_size) {
    return MakeError(errors::kNetwork, "a frame has {} bytes, the limit is {}", size,
                     max_payload_size);
  }
  const auto type = reader.ReadFixed<uint8_t>();
  const auto checksum = reader.ReadFixed<uint32_t>();
  const std::string_view payload = reader.ReadRaw(size);
  if (!reader.ok()) return std::nullopt;
  if (checksum != ComputeChecksum(type, payload)) {
    return MakeError(errors::kNetwork, "the checksum of a frame of type {} does not match", type);
  }
  return Frame{type, payload};
}

void Hello::Write(ByteWriter& writer) const {
  writer.WriteFixed(cluster_id);
  writer.WriteFixed(sender.node_id);
  writer.WriteFixed(sender.shard);
  writer.WriteFixed(boot_id);
  writer.WriteFixed(link_id);
  writer.WriteFixed(receiver_node_id);
  writer.WriteFixed(versions.min);
  writer.WriteFixed(versions.max);
}

StatusOr<Hello> Hello::Parse(const Frame& frame) {
  ByteReader reader(frame.payload);
  const Hello hello{reader.ReadFixed<uint64_t>(),
                    {reader.ReadFixed<NodeId>(), reader.ReadFixed<ShardIndex>()},
                    reader.ReadFixed<BootId>(),
                    reader.ReadFixed<uint64_t>(),
                    reader.ReadFixed<NodeId>(),
                    {reader.ReadFixed<ClusterVersion>(), reader.ReadFixed<ClusterVersion>()}};
  if (frame.type != kHelloFrameType || !reader.ok() || hello.versions.min > hello.versions.max) {
    return MakeError(errors::kNetwork, "the first frame is not a hello");
  }
  return hello;
}

}  // namespace twinleaf::rpc

#include "mysql/packet.h"

#include <algorithm>

#include "base/errors.h"
#include "mysql/constants.h"

namespace twinleaf::mysql {
namespace {

Status MakeSequenceError(uint8_t sequence, uint8_t expected_sequence) {
  return MakeError(errors::kPacketsOutOfOrder,
                   "Got packets out of order: sequence number is {}, expected {}", sequence,
                   expected_sequence);
}

}  // namespace

Status MakeMessageSizeError(size_t max_message_size) {
  return MakeError(errors::kPacketTooLarge,
                   "Got a packet bigger than 'max_allowed_packet' bytes ({})", max_message_size);
}

void Frame::CopyPayload(std::string_view input, std::string* payload) const {
  payload->clear();
  payload->reserve(input_size);
  for (size_t offset = 0; offset < input_size; offset += kPacketHeaderSize + kMaxPayloadSize) {
    const size_t size = std::min(kMaxPayloadSize, input_size - offset - kPacketHeaderSize);
    payload->append(input.substr(offset + kPacketHeaderSize, size));
  }
}

StatusOr<std::optional<Frame>> FindFrame(std::string_view input, uint8_t sequence,
                                         size_t max_message_size) {
  size_t offset = 0;
  size_t message_size = 0;
  while (input.size() >= offset + kPacketHeaderSize) {
    uint32_t header = 0;
    std::memcpy(&header, input.data() + offset, sizeof(header));
    const size_t size = header & kMaxPayloadSize;
    if (header >> 24 != sequence) [[unlikely]] {
      return MakeSequenceError(header >> 24, sequence);
    }
    message_size += size;
    if (message_size > max_message_size) [[unlikely]] {
      return MakeMessageSizeError(max_message_size);
    }
    ++sequence;
    offset += kPacketHeaderSize + size;
    if (size < kMaxPayloadSize && offset <= input.size()) return Frame{offset, sequence};
  }
  return std::nullopt;
}

StatusOr<size_t> PayloadScanner::Scan(std::string_view input,
                                      absl::FunctionRef<void(std::string_view)> consume) {
  ByteReader reader(input);
  while (!reader.empty() && !is_complete()) {
    if (remaining_packet_size_ == 0) {
      if (reader.remaining().size() < kPacketHeaderSize) break;
      const auto header = reader.ReadFixed<uint32_t>();
      const uint8_t expected_sequence = next_sequence_++;
      if (header >> 24 != expected_sequence)
        return MakeSequenceError(header >> 24, expected_sequence);
      remaining_packet_size_ = header & kMaxPayloadSize;
      announced_size_ += remaining_packet_size_;
      is_in_last_packet_ = remaining_packet_size_ < kMaxPayloadSize;
    }
    const size_t size = std::min(remaining_packet_size_, reader.remaining().size());
    remaining_packet_size_ -= size;
    consume(reader.ReadRaw(size));
  }
  return input.size() - reader.remaining().size();
}

void MessageWriter::WriteMultiByteInteger(uint64_t value) {
  if (value <= 0xffff) {
    WriteByte(0xfc);
    WriteFixed<uint16_t>(value);
  } else if (value <= 0xffffff) {
    WriteFixed<uint32_t>(0xfd | value << 8);
  } else {
    WriteByte(0xfe);
    WriteFixed(value);
  }
}

void MessageWriter::SplitIntoPackets() {
  std::string& buffer = *output();
  const size_t payload_size = buffer.size() - header_offset_ - kPacketHeaderSize;
  const size_t packet_count = payload_size / kMaxPayloadSize + 1;
  buffer.resize(buffer.size() + (packet_count - 1) * kPacketHeaderSize);
  char* const start = buffer.data() + header_offset_;
  for (size_t i = packet_count; i-- > 0;) {
    const size_t size = std::min(kMaxPayloadSize, payload_size - i * kMaxPayloadSize);
    char* const packet = start + i * (kPacketHeaderSize + kMaxPayloadSize);
    std::memmove(packet + kPacketHeaderSize, start + kPacketHeaderSize + i * kMaxPayloadSize, size);
    const uint32_t header = size | (*sequence_ + i) << 24;
    std::memcpy(packet, &header, sizeof(header));
  }
  *sequence_ += packet_count;
}

uint64_t MessageReader::ReadLengthEncodedInteger() {
  const uint8_t first_byte = ReadByte();
  switch (first_byte) {
    case 0xfc:
      return ReadFixed<uint16_t>();
    case 0xfd: {
      const uint64_t low_bytes = ReadFixed<uint16_t>();
      return low_bytes | uint64_t{ReadByte()} << 16;
    }
    case 0xfe:
      return ReadFixed<uint64_t>();
    case 0xfb:
    case 0xff:
      MarkFailed();
      return 0;
    default:
      return first_byte;
  }
}

std::string_view MessageReader::ReadNullTerminatedString() {
  const std::string_view text = ReadRaw(std::min(remaining().find('\0'), remaining().size()));
  if (!empty()) ReadByte();
  return text;
}

}  // namespace twinleaf::mysql

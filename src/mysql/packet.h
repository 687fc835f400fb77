#ifndef TWINLEAF_MYSQL_PACKET_H_
#define TWINLEAF_MYSQL_PACKET_H_

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "base/bytes.h"
#include "base/errors.h"
#include "base/status.h"

// Framing. A message travels as packets of at most kMaxPayloadSize bytes, each with a 3-byte size
// and a sequence number. The first packet that is shorter than the maximum ends the message.
namespace twinleaf::mysql {

inline constexpr size_t kPacketHeaderSize = 4;
inline constexpr size_t kMaxPayloadSize = 0xffffff;

// The extent of one complete message at the start of the input.
struct Frame {
  // Replaces `*payload` with the message, given the `input` that this frame was found in.
  void CopyPayload(std::string_view input, std::string* payload) const;

  size_t input_size = 0;  // Headers included.
  uint8_t next_sequence = 0;
};

// Returns nothing if `input` does not hold a complete message yet. Reads only headers, so a message
// over `max_message_size` is refused before it has arrived. The first packet must have `sequence`.
StatusOr<std::optional<Frame>> FindFrame(std::string_view input, uint8_t sequence,
                                         size_t max_message_size);

// Extracts the payload of one message as its bytes arrive, so that the caller need not buffer them.
class PayloadScanner {
 public:
  // The first packet must have `sequence`.
  explicit PayloadScanner(uint8_t sequence) : next_sequence_(sequence) {}

  // Passes the payload in `input` to `consume` in parts, and returns the number of input bytes that
  // it has read. Stops before an incomplete header and at the end of the message.
  StatusOr<size_t> Scan(std::string_view input, absl::FunctionRef<void(std::string_view)> consume);

  bool is_complete() const { return is_in_last_packet_ && remaining_packet_size_ == 0; }
  bool is_in_last_packet() const { return is_in_last_packet_; }
  // The sum of the sizes in the headers that have been read.
  size_t announced_size() const { return announced_size_; }
  uint8_t next_sequence() const { return next_sequence_; }

 private:
  size_t announced_size_ = 0;
  size_t remaining_packet_size_ = 0;
  uint8_t next_sequence_;
  bool is_in_last_packet_ = false;
};

// Returns errors::kPacketTooLarge, which names `max_message_size`.
Status MakeMessageSizeError(size_t max_message_size);

// Appends one message to `output`, and frames it when it is destroyed. `*sequence` is the number of
// the next packet. Nothing else may append to `output` meanwhile.
class MessageWriter : public ByteWriter {
 public:
  MessageWriter(std::string* output, uint8_t* sequence)
      : ByteWriter(output), header_offset_(output->size()), sequence_(sequence) {
    WriteFixed<uint32_t>(0);
  }
  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;

  ~MessageWriter() {
    const size_t size = output()->size() - header_offset_ - kPacketHeaderSize;
    if (size >= kMaxPayloadSize) [[unlikely]] {
      SplitIntoPackets();
      return;
    }
    const uint32_t header = size | uint32_t{(*sequence_)++} << 24;
    std::memcpy(output()->data() + header_offset_, &header, sizeof(header));
  }

  void WriteByte(uint8_t value) { output()->push_back(static_cast<char>(value)); }
  void WriteLengthEncodedInteger(uint64_t value) {
    if (value < 0xfb) [[likely]] {
      WriteByte(value);
    } else {
      WriteMultiByteInteger(value);
    }
  }
  void WriteLengthEncodedString(std::string_view bytes) {
    WriteLengthEncodedInteger(bytes.size());
    WriteRaw(bytes);
  }
  void WriteNullTerminatedString(std::string_view text) {
    WriteRaw(text);
    WriteByte(0);
  }

 private:
  void WriteMultiByteInteger(uint64_t value);
  void SplitIntoPackets();

  size_t header_offset_;
  uint8_t* sequence_;
};

// Reads the fields of one message, with the failure semantics of ByteReader.
class MessageReader : public ByteReader {
 public:
  using ByteReader::ByteReader;

  uint8_t ReadByte() { return ReadFixed<uint8_t>(); }
  uint64_t ReadLengthEncodedInteger();
  std::string_view ReadLengthEncodedString() { return ReadRaw(ReadLengthEncodedInteger()); }

  // The end of the message also ends the string.
  std::string_view ReadNullTerminatedString();
};

}  // namespace twinleaf::mysql

#endif  // TWINLEAF_MYSQL_PACKET_H_

#include "storage/log/log_format.h"

#include <xxhash.h>

#include <array>
#include <cstring>

#include "io/disk.h"

namespace twinleaf::storage {
namespace {

struct FrameHeader {
  uint64_t tag;
  uint64_t checksum;
  FrameNumber number;
  uint64_t records_size;
};
static_assert(sizeof(FrameHeader) == kFrameHeaderSize);

constexpr uint64_t kMaxRecordsSize = uint64_t{1} << 40;

size_t GetPaddedSize(uint64_t records_size) {
  return (kFrameHeaderSize + records_size + io::kBlockSize - 1) / io::kBlockSize * io::kBlockSize;
}

uint64_t ComputeChecksum(const char* frame, const FrameHeader& header) {
  constexpr size_t kStart = offsetof(FrameHeader, number);
  return XXH3_64bits(frame + kStart, kFrameHeaderSize - kStart + header.records_size) ^ header.tag;
}

std::optional<FrameHeader> ParseHeader(uint64_t tag, std::string_view input) {
  if (input.size() < kFrameHeaderSize) return std::nullopt;
  FrameHeader header{};
  std::memcpy(&header, input.data(), sizeof(header));
  if (header.tag != tag || header.records_size > kMaxRecordsSize) return std::nullopt;
  return header;
}

}  // namespace

void WriteLogRecord(const LogRecord& record, ByteWriter& writer) {
  writer.WriteVarint(record.partition);
  writer.WriteVarint(record.position.epoch);
  writer.WriteVarint(record.position.lsn);
  writer.WriteVarint(record.position.lsn - record.committed_lsn);
  writer.WriteString(record.batch);
}

LogRecord ReadLogRecord(ByteReader& reader) {
  LogRecord record;
  record.partition = static_cast<PartitionId>(reader.ReadVarint());
  record.position.epoch = reader.ReadVarint();
  record.position.lsn = reader.ReadVarint();
  record.committed_lsn = record.position.lsn - reader.ReadVarint();
  record.batch = reader.ReadString();
  return record;
}

uint64_t ComputeFrameTag(uint64_t salt, LogOffset location) {
  const std::array<uint64_t, 3> input{salt, location.segment, location.offset};
  return XXH3_64bits(input.data(), sizeof(input));
}

void SealFrame(uint64_t tag, FrameNumber number, std::string* frame) {
  FrameHeader header{tag, 0, number, frame->size() - kFrameHeaderSize};
  std::memcpy(frame->data(), &header, sizeof(header));
  header.checksum = ComputeChecksum(frame->data(), header);
  std::memcpy(frame->data(), &header, sizeof(header));
  frame->resize(GetPaddedSize(header.records_size));
}

std::optional<size_t> PeekFrameSize(uint64_t tag, std::string_view input) {
  const std::optional<FrameHeader> header = ParseHeader(tag, input);
  if (!header) return std::nullopt;
  return GetPaddedSize(header->records_size);
}

std::optional<Frame> ParseFrame(uint64_t tag, std::string_view input) {
  const std::optional<FrameHeader> header = ParseHeader(tag, input);
  if (!header || GetPaddedSize(header->records_size) > input.size() ||
      header->checksum != ComputeChecksum(input.data(), *header)) {
    return std::nullopt;
  }
  return Frame{header->number, input.substr(kFrameHeaderSize, header->records_size),
               GetPaddedSize(header->records_size)};
}

}  // namespace twinleaf::storage

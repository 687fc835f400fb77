#include "archive/log_object.h"

#include <xxhash.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "access/compression.h"
#include "base/bytes.h"
#include "base/cluster_version.h"
#include "base/errors.h"
#include "transaction/log/record.h"

namespace twinleaf::archive {
namespace {

constexpr uint32_t kObjectFormatVersion = GetConstantFormatVersion<StoredFormat::kLogArchive>();
// The format version, and the size and the checksum of a block.
constexpr size_t kHeaderSize = 2 * sizeof(uint32_t) + sizeof(uint64_t);
constexpr size_t kVerificationReadSize = size_t{256} << 10;
// Stands for the timestamp of the object that is being encoded.
constexpr uint64_t kPendingTimestamp = UINT64_MAX;

uint64_t ComputeChecksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

struct BlockHeader {
  uint32_t payload_size = 0;
  uint64_t checksum = 0;
};

// Fails unless `file` has the whole block at `offset`.
StatusOr<BlockHeader> ReadBlockHeader(io::File& file, uint64_t offset) {
  TL_ASSIGN_OR_RETURN(const std::string bytes, file.Read(offset, kHeaderSize));
  ByteReader reader(bytes);
  const auto version = reader.ReadFixed<uint32_t>();
  const BlockHeader header{reader.ReadFixed<uint32_t>(), reader.ReadFixed<uint64_t>()};
  if (reader.ok() && version != kObjectFormatVersion) {
    return MakeError(errors::kUnsupported, "it has format version {}, expected {}", version,
                     kObjectFormatVersion);
  }
  TL_ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  if (reader.ok() && offset + kHeaderSize + header.payload_size <= file_size) return header;
  return MakeError(errors::kCorruption, "it is truncated");
}

Status MakeChecksumError(uint64_t offset) {
  return MakeError(errors::kCorruption, "the bytes at offset {} fail their checksum", offset);
}

// Advances `offset` to the first section.
StatusOr<ObjectIndex> ReadIndex(io::File& file, uint64_t& offset) {
  TL_ASSIGN_OR_RETURN(const std::string bytes, ReadBlock(file, offset));
  ObjectIndex index;
  if (index.ParseFromString(bytes)) return index;
  return MakeError(errors::kCorruption, "its index is malformed");
}

}  // namespace

Status VerifyBlock(io::File& file, uint64_t& offset) {
  TL_ASSIGN_OR_RETURN(const BlockHeader header, ReadBlockHeader(file, offset));
  const uint64_t start_offset = offset + kHeaderSize;
  offset = start_offset + header.payload_size;
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_64bits_reset(state.get());
  for (uint64_t position = start_offset; position < offset; position += kVerificationReadSize) {
    TL_ASSIGN_OR_RETURN(const std::string bytes,
                        file.Read(position, std::min(kVerificationReadSize, offset - position)));
    XXH3_64bits_update(state.get(), bytes.data(), bytes.size());
  }
  if (XXH3_64bits_digest(state.get()) == header.checksum) return OkStatus();
  return MakeChecksumError(start_offset);
}

std::string EncodeBlock(std::string_view bytes) {
  std::string payload;
  ByteWriter(&payload).WriteVarint(bytes.size());
  access::AppendCompressed(bytes, &payload);
  std::string block;
  ByteWriter writer(&block);
  writer.WriteFixed(kObjectFormatVersion);
  writer.WriteFixed(static_cast<uint32_t>(payload.size()));
  writer.WriteFixed(ComputeChecksum(payload));
  writer.WriteRaw(payload);
  return block;
}

void StreamEncoder::AddRecord(PartitionId partition, uint64_t timeline, LogPosition position,
                              std::string_view payload) {
  std::vector<BufferedSection>& sections = sections_[partition];
  if (sections.empty() || sections.back().next_lsn != position.lsn ||
      sections.back().entry.epoch() != position.epoch ||
      sections.back().entry.timeline() != timeline) {
    ObjectIndex::Section& entry = sections.emplace_back().entry;
    entry.set_partition(partition);
    entry.set_timeline(timeline);
    entry.set_epoch(position.epoch);
    entry.set_first_lsn(position.lsn);
  }
  sections.back().next_lsn = position.lsn + 1;
  ByteWriter(&sections.back().records).WriteString(payload);
  buffered_size_ += 1 + payload.size();
}

std::string StreamEncoder::FinishObject(uint64_t min_timestamp, uint64_t expiry_timestamp,
                                        const topology::SchemaChangeAddress& last_schema_change) {
  index_.set_previous_timestamp(index_.timestamp());
  index_.set_timestamp(std::max(index_.timestamp() + 1, min_timestamp));
  *index_.mutable_last_schema_change() = last_schema_change;
  index_.clear_sections();
  std::string body;
  for (const auto& [partition, sections] : std::exchange(sections_, {})) {
    for (const BufferedSection& section : sections) {
      ExtendRun(section);
      const std::string block = EncodeBlock(section.records);
      (*index_.add_sections() = section.entry).set_stored_size(block.size());
      body += block;
    }
  }
  buffered_size_ = 0;
  for (Run& run : std::exchange(*index_.mutable_runs(), {})) {
    run.set_first_object_timestamp(std::min(run.first_object_timestamp(), index_.timestamp()));
    run.set_last_object_timestamp(std::min(run.last_object_timestamp(), index_.timestamp()));
    if (run.last_object_timestamp() >= expiry_timestamp) *index_.add_runs() = std::move(run);
  }
  return EncodeBlock(index_.SerializeAsString()) + body;
}

void StreamEncoder::ExtendRun(const BufferedSection& section) {
  const ObjectIndex::Section& entry = section.entry;
  auto& runs = *index_.mutable_runs();
  const auto found = std::find_if(runs.begin(), runs.end(), [&](const Run& run) {
    return run.partition() == entry.partition() && run.timeline() == entry.timeline() &&
           run.last_lsn() + 1 == entry.first_lsn();
  });
  Run& run = found != runs.end() ? *found : *runs.Add();
  if (run.first_lsn() == 0) {
    run.set_partition(entry.partition());
    run.set_timeline(entry.timeline());
    run.set_first_lsn(entry.first_lsn());
    run.set_start_timestamp(entry.first_lsn() == 1 ? 0 : UINT64_MAX);
    run.set_first_object_timestamp(kPendingTimestamp);
  }
  run.set_last_lsn(section.next_lsn - 1);
  run.set_last_object_timestamp(kPendingTimestamp);
  for (ByteReader reader(section.records); !reader.empty();) {
    const StatusOr<transaction::Record> record = transaction::DecodeRecord(reader.ReadString());
    if (!record.ok()) continue;  // A restore reports it.
    index_.set_timestamp(std::max(index_.timestamp(), record->timestamp));
    if (record->ceiling != 0) {
      run.set_start_timestamp(std::min(run.start_timestamp(), record->ceiling));
    }
    if (record->type == transaction::RecordType::kClose) {
      run.set_closed_timestamp(record->timestamp);
      run.set_closed_wall_time(record->wall_time);
    }
  }
}

StatusOr<LogObject> ReadLogObject(io::File& file, std::optional<PartitionId> partition,
                                  size_t max_size) {
  uint64_t end_offset = 0;
  LogObject object;
  TL_ASSIGN_OR_RETURN(object.index, ReadIndex(file, end_offset));
  for (const ObjectIndex::Section& entry : object.index.sections()) {
    uint64_t offset = std::exchange(end_offset, end_offset + entry.stored_size());
    if (entry.partition() != partition) continue;
    TL_ASSIGN_OR_RETURN(std::string records, ReadBlock(file, offset, max_size));
    max_size -= records.size();
    object.sections.push_back(
        {entry.timeline(), entry.epoch(), entry.first_lsn(), std::move(records)});
  }
  return object;
}

StatusOr<ObjectIndex> VerifyLogObject(io::File& file) {
  uint64_t offset = 0;
  TL_ASSIGN_OR_RETURN(ObjectIndex index, ReadIndex(file, offset));
  for (int i = 0; i < index.sections_size(); ++i) {
    TL_RETURN_IF_ERROR(VerifyBlock(file, offset));
  }
  return index;
}

Status WriteBlock(std::string_view bytes, io::File& file, uint64_t& offset) {
  if (bytes.size() > access::kMaxUncompressedSize) {
    return MakeUnsupportedError("a block of 2 GiB in the log archive");
  }
  const std::string block = EncodeBlock(bytes);
  return file.Write(std::exchange(offset, offset + block.size()), block);
}

StatusOr<std::string> ReadBlock(io::File& file, uint64_t& offset, size_t max_size) {
  const auto make_size_error = [&] {
    return MakeError(errors::kOutOfMemory, "its block at offset {} exceeds {} bytes", offset,
                     max_size);
  };
  TL_ASSIGN_OR_RETURN(const BlockHeader header, ReadBlockHeader(file, offset));
  if (header.payload_size > max_size) return make_size_error();
  TL_ASSIGN_OR_RETURN(const std::string payload,
                      file.Read(offset + kHeaderSize, header.payload_size));
  if (ComputeChecksum(payload) != header.checksum) return MakeChecksumError(offset + kHeaderSize);
  ByteReader reader(payload);
  const uint64_t size = reader.ReadVarint();
  if (size > max_size) return make_size_error();
  const bool is_plausible =
      reader.ok() && access::IsPlausibleUncompressedSize(reader.remaining(), size);
  std::string bytes(is_plausible ? size : 0, '\0');
  if (!is_plausible || !access::Decompress(reader.remaining(), bytes)) {
    return MakeError(errors::kCorruption, "its block at offset {} is malformed", offset);
  }
  offset += kHeaderSize + header.payload_size;
  return bytes;
}

}  // namespace twinleaf::archive

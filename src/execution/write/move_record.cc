#include "execution/write/move_record.h"

#include <optional>

#include "base/bytes.h"
#include "execution/errors.h"

namespace twinleaf::execution {
namespace {

constexpr uint8_t kFormatVersion = 1;

Status WriteRecord(MoveRecord record, const access::MoveRecordPlacement& placement,
                   std::string_view record_key, EntryWriter& entries) {
  record.epoch = placement.epoch;
  record.timestamp = placement.timestamp;
  return entries.Apply(placement.holder, {Mutation::Kind::kPut, record_key, record.Encode()}, {});
}

std::string MakeRecordKey(catalog::StorageId index_id, MoveSubject subject,
                          const IndexCodec& key_codec, RowView row, EntryWriter& entries) {
  key_codec.EncodeKey(row, &entries.key_buffer());
  return MakeMoveRecordKey(MakeMoveRecordPrefix(index_id, subject), entries.Locate(key_codec, row),
                           entries.key_buffer());
}

}  // namespace

std::string MoveRecord::Encode() const {
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteFixed(kFormatVersion);
  writer.WriteFixed(kind);
  writer.WriteVarint(epoch);
  writer.WriteVarint(timestamp);
  writer.WriteVarint(target_partition);
  writer.WriteString(payload);
  return bytes;
}

StatusOr<MoveRecord> MoveRecord::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto version = reader.ReadFixed<uint8_t>();
  MoveRecord record{reader.ReadFixed<Kind>(), reader.ReadVarint(), reader.ReadVarint(),
                    static_cast<PartitionId>(reader.ReadVarint()),
                    std::string(reader.ReadString())};
  if (version != kFormatVersion || !reader.ok()) return MakeMalformedError("move record");
  return record;
}

std::string MakeMoveRecordPrefix(catalog::StorageId index_id, MoveSubject subject) {
  return MakeKeyPrefix(access::kMoveRecordStorageId) + MakeKeyPrefix(index_id) +
         static_cast<char>(subject);
}

std::string MakeMoveRecordKey(std::string prefix, PartitionId partition, std::string_view key) {
  ByteWriter writer(&prefix);
  writer.WriteVarint(partition);
  writer.WriteRaw(key);
  return prefix;
}

std::pair<PartitionId, std::string> ParseMoveRecordKey(std::string_view record_key) {
  ByteReader reader(record_key);
  reader.ReadRaw(MakeMoveRecordPrefix(0, MoveSubject::kEntry).size());
  const auto partition = static_cast<PartitionId>(reader.ReadVarint());
  return {partition, std::string(reader.remaining())};
}

Status RecordDeparture(const IndexCodec& codec, RowView row, EntryWriter& entries) {
  const catalog::StorageId index_id = codec.index().id;
  const PartitionId partition = entries.Locate(codec, row);
  const auto placement = entries.PlaceMoveRecord(partition, index_id);
  if (!placement) return OkStatus();
  // Until the index is public, the key can belong to another row with the same values.
  if (codec.index().state != catalog::SchemaState::kPublic) {
    codec.EncodeKey(row, &entries.key_buffer());
    std::string stored_value;
    TL_ASSIGN_OR_RETURN(const bool exists,
                        entries.LockAndGet(partition, entries.key_buffer(),
                                           access::LockMode::kExclusive, &stored_value));
    codec.EncodeValue(row, &entries.value_buffer());
    if (!exists || stored_value != entries.value_buffer()) return OkStatus();
  }
  return WriteRecord({MoveRecord::Kind::kDeparture}, *placement,
                     MakeRecordKey(index_id, MoveSubject::kEntry, codec, row, entries), entries);
}

Status RecordArrival(const IndexCodec& codec, RowView row, EntryWriter& entries) {
  const catalog::StorageId index_id = codec.index().id;
  const auto placement = entries.PlaceMoveRecord(entries.Locate(codec, row), index_id);
  if (!placement) return OkStatus();
  MoveRecord record{MoveRecord::Kind::kArrival};
  codec.EncodeValue(row, &record.payload);
  return WriteRecord(std::move(record), *placement,
                     MakeRecordKey(index_id, MoveSubject::kEntry, codec, row, entries), entries);
}

Status RecordCopy(const IndexCodec& former_codec, const IndexCodec& codec, RowView row,
                  EntryWriter& entries) {
  const catalog::StorageId index_id = codec.index().id;
  const auto placement = entries.PlaceMoveRecord(entries.Locate(former_codec, row), index_id);
  if (!placement) return OkStatus();
  MoveRecord record{.kind = MoveRecord::Kind::kCopy,
                    .target_partition = entries.Locate(codec, row)};
  codec.EncodeKey(row, &record.payload);
  return WriteRecord(std::move(record), *placement,
                     MakeRecordKey(index_id, MoveSubject::kFormerRow, former_codec, row, entries),
                     entries);
}

}  // namespace twinleaf::execution

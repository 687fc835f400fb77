#include "execution/recovery/key_change_record.h"

#include <algorithm>
#include <utility>

#include "base/cluster_version.h"
#include "execution/malformed_error.h"
#include "execution/write/entry_writer.h"
#include "types/key_encoding.h"

namespace twinleaf::execution {
namespace {

constexpr uint8_t kKeyChangeRecordVersion =
    GetConstantFormatVersion<StoredFormat::kKeyChangeRecord>();

StatusOr<KeyChangeRecord> ReadKeyState(const RowMove& move, const RowMove::Address& address,
                                       EntryWriter& entries) {
  std::string value;
  TL_ASSIGN_OR_RETURN(const bool exists,
                      entries.LockAndGet(address.partition, move.MakeStateKey(address),
                                         access::LockMode::kExclusive, &value));
  return exists ? KeyChangeRecord::Decode(value) : KeyChangeRecord();
}

}  // namespace

void RowOrigin::Write(ByteWriter& writer) const {
  writer.WriteVarint(partition);
  writer.WriteString(key);
  writer.WriteVarint(previous_timestamp);
  writer.WriteVarint(timestamp);
}

std::string KeyChangeRecord::Encode() const {
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteFixed(kKeyChangeRecordVersion);
  writer.WriteVarint(timestamp);
  if (origin) origin->Write(writer);
  writer.WriteRaw(row);
  return bytes;
}

StatusOr<KeyChangeRecord> KeyChangeRecord::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto version = reader.ReadFixed<uint8_t>();
  KeyChangeRecord entry{reader.ReadVarint()};
  if (!reader.empty()) {
    entry.origin = {static_cast<PartitionId>(reader.ReadVarint()), std::string(reader.ReadString()),
                    reader.ReadVarint(), reader.ReadVarint()};
  }
  if (version != kKeyChangeRecordVersion || !reader.ok())
    return MakeMalformedError("key change record");
  entry.row = reader.remaining();
  return entry;
}

std::string KeyChangeRecordKey::Encode(catalog::StorageId index_id,
                                       KeyChangeRecordKind kind) const {
  std::string bytes = MakeKeyChangePrefix(index_id, kind);
  ByteWriter writer(&bytes);
  writer.WriteVarint(partition);
  writer.WriteString(row_key);
  writer.WriteVarint(timestamp);
  return bytes;
}

KeyChangeRecordKey KeyChangeRecordKey::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.ReadRaw(MakeKeyChangePrefix(0, KeyChangeRecordKind::kMove).size());
  return {static_cast<PartitionId>(reader.ReadVarint()), reader.ReadString(), reader.ReadVarint()};
}

std::string MakeKeyChangePrefix() { return MakeKeyPrefix(access::kMoveRecordStorageId) + '\0'; }

std::string MakeKeyChangePrefix(catalog::StorageId index_id) {
  return MakeKeyChangePrefix() + MakeKeyPrefix(index_id);
}

std::string MakeKeyChangePrefix(catalog::StorageId index_id, KeyChangeRecordKind kind) {
  return MakeKeyChangePrefix(index_id) + static_cast<char>(kind);
}

RowMove::Address RowArrival::LocateRecord(KeyChangeRecordKind kind) const {
  const KeyChangeRecordKey key{address.partition, address.key,
                               kind == KeyChangeRecordKind::kKeyState ? 0 : timestamp};
  return {address.partition, key.Encode(index_id, kind)};
}

Status PutMoveRecords(const StoredMove& move, KeyChangeRecord record, EntryWriter& entries) {
  const auto [target, key] = move.arrival.LocateRecord(KeyChangeRecordKind::kMove);
  const std::string arrival = KeyChangeRecord{record.timestamp, record.origin}.Encode();
  const std::string value = std::exchange(record, {}).Encode();
  for (const PartitionId holder : move.holders) {
    if (holder == target) continue;
    TL_RETURN_IF_ERROR(entries.Apply(holder, {Mutation::Kind::kPut, key, value}, {}));
  }
  return entries.Apply(target, {Mutation::Kind::kPut, key, arrival}, {});
}

StatusOr<StoredMove> WriteKeyChangeRecords(RowMove move, EntryWriter& entries) {
  const RowMove::Address& source = move.source;
  const RowMove::Address& target = move.target;
  TL_ASSIGN_OR_RETURN(const KeyChangeRecord source_state, ReadKeyState(move, source, entries));
  if (move.needs_earlier_move && !source_state.origin) return StoredMove();
  TL_ASSIGN_OR_RETURN(const KeyChangeRecord target_state, ReadKeyState(move, target, entries));
  const uint64_t timestamp =
      std::max({move.timestamp, source_state.timestamp + 1, target_state.timestamp + 1});
  const auto put = [&](PartitionId partition, std::string_view key, std::string_view value) {
    return entries.Apply(partition, {Mutation::Kind::kPut, key, value}, {});
  };

  // A row that is inserted under the key of a deleted one inherits its origin. That is harmless: a
  // repair then repeats the deletion.
  KeyChangeRecord entry{
      timestamp, source_state.origin.value_or(
                     RowOrigin{source.partition, source.key, source_state.timestamp, timestamp})};
  const std::string arrival = entry.Encode();
  if (source != target || move.row.empty()) {
    TL_RETURN_IF_ERROR(
        put(source.partition, move.MakeStateKey(source), KeyChangeRecord{timestamp}.Encode()));
  }
  if (!move.row.empty()) {
    TL_RETURN_IF_ERROR(put(target.partition, move.MakeStateKey(target), arrival));
  }

  if (source_state.origin) {
    const RowArrival previous{move.index_id, source, source_state.timestamp};
    TL_RETURN_IF_ERROR(
        put(source.partition, previous.LocateRecord(KeyChangeRecordKind::kSuccessor).key,
            KeyChangeRecord{timestamp, RowOrigin{target.partition, target.key}}.Encode()));
  }

  StoredMove stored{{move.index_id, target, timestamp}};
  if (source.partition != target.partition) stored.holders.push_back(source.partition);
  if (move.holder) stored.holders.push_back(*move.holder);
  if (stored.holders.empty()) return stored;
  stored.row_hash = HashShardKey(move.row);
  entry.row = std::move(move.row);
  TL_RETURN_IF_ERROR(PutMoveRecords(stored, std::move(entry), entries));
  return stored;
}

}  // namespace twinleaf::execution

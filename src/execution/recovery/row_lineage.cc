#include "execution/recovery/row_lineage.h"

#include <algorithm>
#include <utility>

#include "execution/malformed_error.h"
#include "execution/write/entry_writer.h"

namespace twinleaf::execution {
namespace {

constexpr uint8_t kFormatVersion = 1;

StatusOr<LineageEntry> ReadKeyState(const RowMove& move, const RowMove::Address& address,
                                    EntryWriter& entries) {
  std::string value;
  TL_ASSIGN_OR_RETURN(const bool exists,
                      entries.LockAndGet(address.partition, move.MakeStateKey(address),
                                         access::LockMode::kExclusive, &value));
  return exists ? LineageEntry::Decode(value) : LineageEntry();
}

}  // namespace

void RowOrigin::Write(ByteWriter& writer) const {
  writer.WriteVarint(partition);
  writer.WriteString(key);
  writer.WriteVarint(previous_timestamp);
  writer.WriteVarint(timestamp);
}

std::string LineageEntry::Encode() const {
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteFixed(kFormatVersion);
  writer.WriteVarint(timestamp);
  if (origin) origin->Write(writer);
  writer.WriteRaw(row);
  return bytes;
}

StatusOr<LineageEntry> LineageEntry::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto version = reader.ReadFixed<uint8_t>();
  LineageEntry entry{reader.ReadVarint()};
  if (!reader.empty()) {
    entry.origin = {static_cast<PartitionId>(reader.ReadVarint()), std::string(reader.ReadString()),
                    reader.ReadVarint(), reader.ReadVarint()};
  }
  if (version != kFormatVersion || !reader.ok()) return MakeMalformedError("lineage entry");
  entry.row = reader.remaining();
  return entry;
}

std::string LineageKey::Encode(catalog::StorageId index_id, LineageKind kind) const {
  std::string bytes = MakeLineagePrefix(index_id, kind);
  ByteWriter writer(&bytes);
  writer.WriteVarint(partition);
  writer.WriteString(row_key);
  writer.WriteVarint(timestamp);
  return bytes;
}

LineageKey LineageKey::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.ReadRaw(MakeLineagePrefix(0, LineageKind::kMove).size());
  return {static_cast<PartitionId>(reader.ReadVarint()), reader.ReadString(), reader.ReadVarint()};
}

std::string MakeLineagePrefix() { return MakeKeyPrefix(access::kMoveRecordStorageId) + '\0'; }

std::string MakeLineagePrefix(catalog::StorageId index_id) {
  return MakeLineagePrefix() + MakeKeyPrefix(index_id);
}

std::string MakeLineagePrefix(catalog::StorageId index_id, LineageKind kind) {
  return MakeLineagePrefix(index_id) + static_cast<char>(kind);
}

Status WriteLineage(RowMove move, EntryWriter& entries) {
  const RowMove::Address& source = move.source;
  const RowMove::Address& target = move.target;
  TL_ASSIGN_OR_RETURN(const LineageEntry source_state, ReadKeyState(move, source, entries));
  if (move.needs_earlier_move && !source_state.origin) return OkStatus();
  TL_ASSIGN_OR_RETURN(const LineageEntry target_state, ReadKeyState(move, target, entries));
  const uint64_t timestamp =
      std::max({move.timestamp, source_state.timestamp + 1, target_state.timestamp + 1});
  const auto put = [&](PartitionId partition, std::string_view key, std::string_view value) {
    return entries.Apply(partition, {Mutation::Kind::kPut, key, value}, {});
  };

  // A row that is inserted under the key of a deleted one inherits its origin. That is harmless: a
  // repair then repeats the deletion.
  LineageEntry entry{
      timestamp, source_state.origin.value_or(
                     RowOrigin{source.partition, source.key, source_state.timestamp, timestamp})};
  const std::string arrival = entry.Encode();
  if (source != target || move.row.empty()) {
    TL_RETURN_IF_ERROR(
        put(source.partition, move.MakeStateKey(source), LineageEntry{timestamp}.Encode()));
  }
  if (!move.row.empty()) {
    TL_RETURN_IF_ERROR(put(target.partition, move.MakeStateKey(target), arrival));
  }

  const bool is_local = source.partition == target.partition;
  if (is_local && !move.holder) return OkStatus();
  const std::string key =
      LineageKey{target.partition, target.key, timestamp}.Encode(move.index_id, LineageKind::kMove);
  entry.row = std::move(move.row);
  const std::string value = std::exchange(entry, {}).Encode();
  if (!is_local) TL_RETURN_IF_ERROR(put(source.partition, key, value));
  if (move.holder) TL_RETURN_IF_ERROR(put(*move.holder, key, value));
  return put(target.partition, key, arrival);
}

}  // namespace twinleaf::execution

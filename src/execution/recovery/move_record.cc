#include "execution/recovery/move_record.h"

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "base/cluster_version.h"
#include "execution/malformed_error.h"

namespace twinleaf::execution {
namespace {

constexpr uint8_t kMoveRecordVersion = GetConstantFormatVersion<StoredFormat::kMoveRecord>();
// Constant bytes of the stored key and value.
constexpr char kKeyTag = 1;
constexpr uint8_t kValueTag = 3;

RowMove::Address LocateRow(const IndexCodec& codec, RowView row, const EntryWriter& entries) {
  RowMove::Address address{entries.Locate(codec, row)};
  codec.EncodeKey(row, &address.key);
  return address;
}

// Returns nothing unless `partition` has a stale copy and another pair is available.
std::optional<access::MoveRecordPlacement> PlaceOnOtherPair(const IndexCodec& codec,
                                                            PartitionId partition,
                                                            EntryWriter& entries) {
  const auto placement = entries.PlaceMoveRecord(partition, codec.index().id);
  return placement && placement->holder != partition ? placement : std::nullopt;
}

// Sets the timestamp and the holder of `move`. Returns whether it is to be stored.
bool PlaceMove(bool is_replacement, EntryWriter& entries, RowMove& move) {
  const auto source = entries.PlaceMoveRecord(move.source.partition, move.index_id);
  const auto target = entries.PlaceMoveRecord(move.target.partition, move.index_id);
  const bool is_source_stale = source && source->holder != move.source.partition;
  if (target && target->holder != move.target.partition) {
    move.timestamp = target->timestamp;
    // FORCE would take back both sides of this move, but not a later move to its source.
    if (is_source_stale && target->holder != move.source.partition) move.holder = target->holder;
    return move.source != move.target || move.holder;
  }
  if (!source || move.source == move.target) return false;
  move.timestamp = source->timestamp;
  return is_source_stale || (target && (!is_replacement || source->is_archived ||
                                        move.source.partition == move.target.partition));
}

// Returns nothing if `row` is known to have no entry in `codec`.
StatusOr<std::optional<RowMove::Address>> FindSource(const IndexCodec& codec, RowView row,
                                                     EntryWriter& entries) {
  const auto is_null = [&](const catalog::IndexColumn& part) {
    return row[part.position].is_null();
  };
  if (std::ranges::any_of(codec.index().columns, is_null)) return std::nullopt;
  RowMove::Address source = LocateRow(codec, row, entries);
  if (codec.index().state == catalog::SchemaState::kPublic ||
      !PlaceOnOtherPair(codec, source.partition, entries)) {
    return source;
  }
  // Until the index is public, the key can belong to another row with the same values.
  std::string stored_value;
  TL_ASSIGN_OR_RETURN(const bool exists,
                      entries.LockAndGet(source.partition, source.key, access::LockMode::kExclusive,
                                         &stored_value));
  codec.EncodeValue(row, &entries.value_buffer());
  if (!exists || stored_value != entries.value_buffer()) return std::nullopt;
  return source;
}

}  // namespace

std::string MoveRecord::Encode() const {
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteFixed(kMoveRecordVersion);
  writer.WriteFixed(kValueTag);
  writer.WriteVarint(epoch);
  writer.WriteVarint(timestamp);
  writer.WriteVarint(target_partition);
  writer.WriteString(target_key);
  return bytes;
}

StatusOr<MoveRecord> MoveRecord::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  const auto version = reader.ReadFixed<uint8_t>();
  const auto tag = reader.ReadFixed<uint8_t>();
  MoveRecord record{reader.ReadVarint(), reader.ReadVarint(),
                    static_cast<PartitionId>(reader.ReadVarint()),
                    std::string(reader.ReadString())};
  if (version != kMoveRecordVersion || tag != kValueTag || !reader.ok())
    return MakeMalformedError("move record");
  return record;
}

std::string MakeMoveRecordPrefix(catalog::StorageId index_id) {
  return MakeKeyPrefix(access::kMoveRecordStorageId) + MakeKeyPrefix(index_id) + kKeyTag;
}

std::string MakeMoveRecordKey(std::string prefix, PartitionId partition, std::string_view key) {
  ByteWriter writer(&prefix);
  writer.WriteVarint(partition);
  writer.WriteRaw(key);
  return prefix;
}

std::pair<PartitionId, std::string> ParseMoveRecordKey(std::string_view record_key) {
  ByteReader reader(record_key);
  reader.ReadRaw(MakeMoveRecordPrefix(0).size());
  const auto partition = static_cast<PartitionId>(reader.ReadVarint());
  return {partition, std::string(reader.remaining())};
}

Status PrepareMoves(std::span<const IndexCodec> codecs, RowView old_row, RowView new_row,
                    bool is_replacement, EntryWriter& entries, std::vector<RowMove>* moves) {
  for (const IndexCodec& codec : codecs) {
    if (!codec.StoresRows() || codec.table().is_reference || codec.table().is_temporary) continue;
    TL_ASSIGN_OR_RETURN(const std::optional<RowMove::Address> source,
                        FindSource(codec, old_row, entries));
    const bool has_target =
        !new_row.empty() && codec.index().state != catalog::SchemaState::kDeleteOnly;
    RowMove move{codec.index().id};
    if (has_target) {
      move.target = LocateRow(codec, new_row, entries);
    } else if (source) {
      move.target = *source;
    } else {
      continue;
    }
    move.source = source.value_or(move.target);
    if (!PlaceMove(is_replacement, entries, move)) {
      if (move.source != move.target) entries.ReportUnrecordedMove(move.index_id);
      continue;
    }
    if (has_target) codec.EncodeValue(new_row, &move.row);
    moves->push_back(std::move(move));
  }
  return OkStatus();
}

Status RecordMoves(std::vector<RowMove> moves, EntryWriter& entries) {
  for (; !moves.empty(); moves.pop_back()) {
    TL_RETURN_IF_ERROR(entries.RecordMove(std::move(moves.back())));
  }
  return OkStatus();
}

Status RecordCopy(const IndexCodec& former_codec, const IndexCodec& codec, RowView row,
                  EntryWriter& entries) {
  const auto record_row = [&](const IndexCodec& index,
                              const access::MoveRecordPlacement& placement) {
    const RowMove::Address address = LocateRow(index, row, entries);
    // The stale copy has the former row too, but under another key if a leaf has moved it since.
    RowMove move{index.index().id,
                 address,
                 address,
                 {},
                 placement.holder,
                 placement.timestamp,
                 /*needs_earlier_move=*/&index == &former_codec};
    index.EncodeValue(row, &move.row);
    return entries.RecordMove(std::move(move));
  };
  if (const auto placement = PlaceOnOtherPair(codec, entries.Locate(codec, row), entries)) {
    TL_RETURN_IF_ERROR(record_row(codec, *placement));
  }
  const catalog::StorageId index_id = codec.index().id;
  const auto placement = PlaceOnOtherPair(codec, entries.Locate(former_codec, row), entries);
  if (!placement) return OkStatus();
  TL_RETURN_IF_ERROR(record_row(former_codec, *placement));
  const RowMove::Address former = LocateRow(former_codec, row, entries);
  const RowMove::Address target = LocateRow(codec, row, entries);
  const MoveRecord record{placement->epoch, placement->timestamp, target.partition, target.key};
  const std::string key =
      MakeMoveRecordKey(MakeMoveRecordPrefix(index_id), former.partition, former.key);
  return entries.Apply(placement->holder, {Mutation::Kind::kPut, key, record.Encode()}, {});
}

}  // namespace twinleaf::execution

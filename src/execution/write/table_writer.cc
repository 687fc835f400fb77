#include "execution/write/table_writer.h"

#include <algorithm>
#include <string>
#include <tuple>

#include "execution/evaluation_host.h"
#include "execution/migrations/legacy_collations.h"
#include "execution/recovery/move_record.h"
#include "execution/write/transitional_columns.h"
#include "types/utf8.h"

namespace twinleaf::execution {
namespace {

using catalog::SchemaState;
using Kind = Mutation::Kind;

bool AreColumnsEqual(std::span<const catalog::IndexColumn> columns, RowView left, RowView right) {
  return std::ranges::all_of(columns, [&](const catalog::IndexColumn& column) {
    return left[column.position] == right[column.position];
  });
}

StatusOr<FulltextKeys> EncodeWords(const IndexCodec& codec, RowView row, EntryWriter& entries) {
  FulltextKeys keys;
  if (row.empty()) return keys;
  TL_RETURN_IF_ERROR(RunStep(entries.host(), codec.EstimateFulltextCost(row),
                             [&] { keys = codec.EncodeFulltextKeys(row); }));
  return keys;
}

// Applies `mutation` with each of `keys` that `excluded_keys` lack.
Status ApplyToWords(const FulltextKeys& keys, const FulltextKeys& excluded_keys,
                    PartitionId partition, Mutation mutation, EntryWriter& entries) {
  constexpr size_t kStepsPerReport = 512;
  constexpr uint64_t kWorkPerStep = 16;
  std::string key;
  for (size_t index = 0, excluded_index = 0, step_count = 1; index < keys.size(); ++step_count) {
    const int order = excluded_index == excluded_keys.size()
                          ? -1
                          : keys.GetWord(index).compare(excluded_keys.GetWord(excluded_index));
    if (order < 0) {
      keys.GetKey(index, &key);
      mutation.key = key;
      TL_RETURN_IF_ERROR(entries.Apply(partition, mutation, {}));
    }
    if (order <= 0) ++index;
    if (order >= 0) ++excluded_index;
    if (step_count % kStepsPerReport == 0 && entries.host() != nullptr)
      TL_RETURN_IF_ERROR(entries.host()->ReportWork(kStepsPerReport * kWorkPerStep));
  }
  return OkStatus();
}

// Replaces the entries of `old_row` in a full-text index by those of `new_row`. An absent row is
// empty. If both are present, they have the same key and partition.
Status ReplaceWords(const IndexCodec& codec, RowView old_row, RowView new_row,
                    EntryWriter& entries) {
  TL_ASSIGN_OR_RETURN(const FulltextKeys old_keys, EncodeWords(codec, old_row, entries));
  TL_ASSIGN_OR_RETURN(const FulltextKeys new_keys, EncodeWords(codec, new_row, entries));
  const RowView row = new_row.empty() ? old_row : new_row;
  const PartitionId partition = entries.Locate(codec, row);
  TL_RETURN_IF_ERROR(ApplyToWords(old_keys, new_keys, partition, {Kind::kDelete}, entries));
  std::string value;
  codec.EncodeValue(row, &value);
  return ApplyToWords(new_keys, old_keys, partition, {.kind = Kind::kPut, .value = value}, entries);
}

Status ApplyToEntry(Kind kind, const IndexCodec& codec, RowView row, EntryWriter& entries,
                    const Constraint& constraint = {}) {
  if (codec.index().is_fulltext) {
    return kind == Kind::kDelete ? ReplaceWords(codec, row, {}, entries)
                                 : ReplaceWords(codec, {}, row, entries);
  }
  codec.EncodeKey(row, &entries.key_buffer());
  entries.value_buffer().clear();
  if (kind != Kind::kDelete) {
    codec.EncodeValue(row, &entries.value_buffer());
  }
  return entries.Apply(entries.Locate(codec, row),
                       {kind, entries.key_buffer(), entries.value_buffer()}, constraint);
}

// Locks the entry with the key of `row` exclusively, and decodes it into `*result` if it exists.
StatusOr<bool> LockEntry(const IndexCodec& codec, RowView row, EntryWriter& entries, Row* result) {
  codec.EncodeKey(row, &entries.key_buffer());
  const PartitionId partition = entries.Locate(codec, row);
  if (codec.index().is_global) {
    entries.LockRowOfEntry(codec, partition, entries.key_buffer(), access::LockMode::kExclusive);
  }
  TL_ASSIGN_OR_RETURN(const bool exists,
                      entries.LockAndGet(partition, entries.key_buffer(),
                                         access::LockMode::kExclusive, &entries.value_buffer()));
  if (exists) TL_RETURN_IF_ERROR(codec.DecodeValue(entries.value_buffer(), result));
  return exists;
}

// LockEntry() for a row that has left the partition of `locator`. A hidden key has no global index,
// so this tries each partition to which the statement has moved a row of the table.
StatusOr<bool> LockMovedRow(const IndexCodec& primary, RowView locator, EntryWriter& entries,
                            Row* result) {
  std::string key;
  primary.EncodeKey(locator, &key);
  for (const PartitionId partition : entries.GetMoveDestinations(primary.table().id)) {
    TL_ASSIGN_OR_RETURN(
        const bool exists,
        entries.LockAndGet(partition, key, access::LockMode::kExclusive, &entries.value_buffer()));
    if (!exists) continue;
    TL_RETURN_IF_ERROR(primary.DecodeValue(entries.value_buffer(), result));
    return true;
  }
  return false;
}

// MySQL tries the primary key, then keys without nullable columns, and within each of those groups
// keys with a column prefix last. That decides which row an upsert changes.
std::tuple<bool, bool, bool> RankUniqueIndex(const catalog::Table& table,
                                             const catalog::Index& index) {
  const auto is_nullable = [&](const auto& column) {
    return table.columns[column.position].type.nullable;
  };
  const auto has_prefix = [](const auto& column) { return column.prefix_length != 0; };
  return {index.name != table.GetPrimaryIndex().name,
          std::ranges::any_of(index.columns, is_nullable),
          std::ranges::any_of(index.columns, has_prefix)};
}

// Returns whether `index` is a shadow whose primary key has not been computed for `row`.
bool LacksShadowKey(const catalog::Index& index, RowView row) {
  return index.shadow &&
         std::ranges::any_of(index.shadow->primary_key, [&](const catalog::IndexColumn& column) {
           return row[column.position].is_null();
         });
}

bool HaveDifferentKeys(const IndexCodec& codec, RowView left, RowView right) {
  return !AreColumnsEqual(codec.index().columns, left, right) ||
         !AreColumnsEqual(codec.routing_columns(), left, right);
}

}  // namespace

TableWriter::TableWriter(catalog::TablePointer table)
    : table_(std::move(table)), auto_increment_column_(table_->FindAutoIncrementColumn()) {
  for (uint32_t position = 0; position < table_->columns.size(); ++position) {
    const catalog::Column& column = table_->columns[position];
    if (column.is_hidden && column.sequence_id != 0 &&
        position != table_->GetPrimaryIndex().columns[0].position) {
      unnumbered_column_ = position;
    }
  }
  codecs_.reserve(table_->indexes.size());
  for (const catalog::Index& index : table_->indexes) codecs_.emplace_back(*table_, index);
  for (size_t i = 0; i < codecs_.size(); ++i) {
    const catalog::Index& index = table_->indexes[i];
    // The entries of a shadow do not locate a row of this definition.
    if ((i == 0 || index.is_unique) && !index.shadow && index.state != SchemaState::kDeleteOnly) {
      unique_indexes_.push_back(i);
    }
  }
  std::ranges::stable_sort(unique_indexes_, {}, [this](size_t i) {
    const catalog::Index& index = table_->indexes[i];
    return std::pair(index.state != SchemaState::kPublic, RankUniqueIndex(*table_, index));
  });
}

Status TableWriter::InsertRow(RowView row, bool has_generated_value, EntryWriter& entries) const {
  for (const IndexCodec& codec : codecs_) {
    TL_RETURN_IF_ERROR(InsertEntry(codec, row, has_generated_value, entries));
  }
  return LogChange({}, row, entries);
}

Status TableWriter::UpdateRow(RowView old_row, RowView new_row, EntryWriter& entries) const {
  const bool is_relocated = IsRelocated(old_row, new_row);
  std::vector<RowMove> moves;
  if (IsMoved(old_row, new_row)) {
    TL_RETURN_IF_ERROR(
        PrepareMoves(codecs_, old_row, new_row, /*is_replacement=*/false, entries, &moves));
  }
  for (const IndexCodec& codec : codecs_) {
    if (!codec.is_primary()) {
      // A shadow's entry lacks this primary key, by which the row can move behind the backfill.
      const bool may_lack_entry =
          is_relocated && codec.index().shadow && codec.index().state == SchemaState::kWriteOnly;
      if (!may_lack_entry && AreColumnsEqual(codec.stored_columns(), old_row, new_row)) continue;
      if (codec.index().is_fulltext && codec.index().state == SchemaState::kPublic &&
          !is_relocated) {
        TL_RETURN_IF_ERROR(ReplaceWords(codec, old_row, new_row, entries));
        continue;
      }
    } else if (!is_relocated) {
      TL_RETURN_IF_ERROR(ApplyToEntry(Kind::kPut, codec, new_row, entries));
      continue;
    }
    TL_RETURN_IF_ERROR(DeleteEntry(codec, old_row, entries));
    TL_RETURN_IF_ERROR(InsertEntry(codec, new_row, /*has_generated_value=*/false, entries));
  }
  if (is_relocated && table_->HasHiddenKey())
    entries.GetMoveDestinations(table_->id).insert(entries.Locate(codecs_.front(), new_row));
  if (is_relocated) TL_RETURN_IF_ERROR(LogChange(old_row, {}, entries));
  TL_RETURN_IF_ERROR(LogChange(is_relocated ? RowView() : old_row, new_row, entries));
  return RecordMoves(std::move(moves), entries);
}

bool TableWriter::IsMoved(RowView old_row, RowView new_row) const {
  return std::ranges::any_of(codecs_, [&](const IndexCodec& codec) {
    return codec.StoresRows() && HaveDifferentKeys(codec, old_row, new_row);
  });
}

bool TableWriter::IsRelocated(RowView old_row, RowView new_row) const {
  return HaveDifferentKeys(codecs_.front(), old_row, new_row);
}

Status TableWriter::DeleteRow(RowView old_row, EntryWriter& entries) const {
  for (const IndexCodec& codec : codecs_) TL_RETURN_IF_ERROR(DeleteEntry(codec, old_row, entries));
  return LogChange(old_row, {}, entries);
}

Status TableWriter::LogChange(RowView old_row, RowView new_row, EntryWriter& entries) const {
  const RowView row = old_row.empty() ? new_row : old_row;
  for (const ViewLogEncoder& log : view_logs_) {
    if (!old_row.empty() && !new_row.empty() && !log.IsAffected(old_row, new_row)) continue;
    codecs_.front().EncodeKey(row, &entries.key_buffer());
    log.EncodeChange(entries.key_buffer(), old_row, new_row, &entries.value_buffer());
    TL_RETURN_IF_ERROR(entries.Apply(entries.Locate(codecs_.front(), row),
                                     {Kind::kAppend, log.key_prefix(), entries.value_buffer()},
                                     {}));
  }
  return OkStatus();
}

Status TableWriter::InsertEntry(const IndexCodec& codec, RowView row, bool has_generated_value,
                                EntryWriter& entries) const {
  if (codec.index().state == SchemaState::kDeleteOnly) return OkStatus();
  if (!codec.HasUniqueKey(row) || (codec.index().shadow && codec.index().has_duplicates)) {
    return ApplyToEntry(Kind::kPut, codec, row, entries);
  }
  return ApplyToEntry(Kind::kInsert, codec, row, entries,
                      {&codec, has_generated_value && HasAutoIncrementColumn(codec)});
}

Status TableWriter::DeleteEntry(const IndexCodec& codec, RowView row, EntryWriter& entries) const {
  // Such a row has no entry, and all such rows would lock the same key.
  if (codec.index().state == SchemaState::kDeleteOnly && LacksShadowKey(codec.index(), row)) {
    return OkStatus();
  }
  // Until a unique index is public, the key can belong to another row with the same values.
  const bool may_be_shared = codec.index().state != SchemaState::kPublic && codec.HasUniqueKey(row);
  return ApplyToEntry(may_be_shared ? Kind::kDeleteIfEqual : Kind::kDelete, codec, row, entries);
}

Status TableWriter::BackfillEntry(const IndexCodec& codec, RowView row, EntryWriter& entries) {
  const Kind kind = codec.HasUniqueKey(row) ? Kind::kInsertOrMatch : Kind::kPut;
  return ApplyToEntry(kind, codec, row, entries, {&codec});
}

StatusOr<bool> TableWriter::LockRow(RowView locator, EntryWriter& entries, Row* row) const {
  TL_ASSIGN_OR_RETURN(bool exists, LockEntry(codecs_.front(), locator, entries, row));
  if (exists || !HasMovableRows(*table_)) return exists;
  // The statement or one of its foreign key actions may have changed the shard key.
  if (table_->HasHiddenKey()) return LockMovedRow(codecs_.front(), locator, entries, row);
  if (unique_indexes_.size() < 2) return false;
  // The second unique index is the global one of the primary key.
  Row new_locator;
  TL_ASSIGN_OR_RETURN(exists,
                      LockEntry(codecs_[unique_indexes_[1]], locator, entries, &new_locator));
  return exists ? LockEntry(codecs_.front(), new_locator, entries, row) : false;
}

StatusOr<const IndexCodec*> TableWriter::FindDuplicate(RowView row, RowView old_row,
                                                       EntryWriter& entries, Row* locator,
                                                       bool has_generated_value) const {
  std::string old_key;
  for (const size_t index : unique_indexes_) {
    const IndexCodec& codec = codecs_[index];
    if (!codec.HasUniqueKey(row) || (has_generated_value && HasAutoIncrementColumn(codec))) {
      continue;
    }
    if (!old_row.empty()) {
      codec.EncodeKey(row, &entries.key_buffer());
      codec.EncodeKey(old_row, &old_key);
      if (old_key == entries.key_buffer()) continue;
    }
    TL_ASSIGN_OR_RETURN(const bool exists, LockEntry(codec, row, entries, locator));
    if (!exists) continue;
    TL_RETURN_IF_ERROR(CheckLegacyDuplicate(codec, row, *locator));
    if (codec.index().state == SchemaState::kPublic) return &codec;
    return MakeUnfinishedChangeError(*table_, codec.FormatDuplicateMessage(row));
  }
  return nullptr;
}

bool TableWriter::HasAutoIncrementColumn(const IndexCodec& codec) const {
  return auto_increment_column_ &&
         std::ranges::count(codec.index().columns, *auto_increment_column_,
                            &catalog::IndexColumn::position) > 0;
}

}  // namespace twinleaf::execution

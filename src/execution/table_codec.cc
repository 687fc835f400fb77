#include "execution/table_codec.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/cluster_version.h"
#include "execution/malformed_error.h"
#include "types/format.h"
#include "types/key_encoding.h"
#include "types/message_text.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

constexpr uint8_t kEntryFormatVersion = GetConstantFormatVersion<StoredFormat::kRow>();
// Makes the first byte of a key nonzero.
constexpr uint32_t kStorageIdOffset = uint32_t{1} << 24;
// As in MySQL's message.
constexpr size_t kMaxDuplicateKeyLength = 64;

std::string_view GetLeadingCharacters(std::string_view text, size_t count) {
  size_t size = 0;
  for (; size < text.size(); ++size) {
    const bool starts_character = (static_cast<uint8_t>(text[size]) & 0xc0) != 0x80;
    if (starts_character && count-- == 0) break;
  }
  return text.substr(0, size);
}

Value TruncateValue(const Value& value, const DataType& type, uint32_t prefix_length) {
  if (prefix_length == 0 || value.kind() != ValueKind::kString) return value;
  const std::string_view text = value.GetString();
  return Value::String(type.IsBinaryString() ? text.substr(0, prefix_length)
                                             : GetLeadingCharacters(text, prefix_length));
}

// A stored format. A Han character has 4 bytes of weights and an ASCII character 1. The cap keeps
// keys short enough for the row cache.
size_t GetTruncatedSortKeySize(size_t prefix_length) {
  return std::max(prefix_length, std::min<size_t>(4 * prefix_length, 200));
}

}  // namespace

std::string MakeKeyPrefix(catalog::StorageId id) {
  std::string prefix;
  ByteWriter(&prefix).WriteBigEndian<uint32_t>(id + kStorageIdOffset);
  return prefix;
}

void AppendIndexKeyPart(const Value& value, const catalog::Column& column, uint32_t prefix_length,
                        std::string* key) {
  if (prefix_length == 0) {
    AppendKeyPart(value, column.type, SortOrder::kAscending, key);
  } else {
    AppendKeyPart(TruncateValue(value, column.type, prefix_length), column.type,
                  SortOrder::kAscending, key);
  }
}

size_t CountStoredColumns(std::string_view row_value) {
  ByteReader reader(row_value);
  reader.ReadFixed<uint8_t>();
  size_t count = 0;
  for (Value value; reader.ok() && !reader.empty(); ++count) ReadValue(reader, &value);
  return count;
}

Status EntryDecoder::DecodeColumns(std::string_view entry_value, std::span<Value> slots) const {
  ByteReader reader(entry_value);
  if (const auto version = reader.ReadFixed<uint8_t>(); version != kEntryFormatVersion) {
    return MakeError(errors::kCorruption, "A stored row has format version {}, expected {}",
                     version, kEntryFormatVersion);
  }
  for (size_t i = ReadSelectedValues(reader, slots_, slots); i < slots_.size(); ++i) {
    if (slots_[i] >= 0) slots[slots_[i]] = initial_values_[i];
  }
  return reader.ok() ? OkStatus() : MakeMalformedError("stored row");
}

IndexCodec::IndexCodec(const catalog::Table& table, const catalog::Index& index)
    : table_(&table),
      index_(&index),
      key_prefix_(MakeKeyPrefix(index.id)),
      key_columns_(plan::GetKeyColumns(table, index)) {
  const std::vector<uint32_t>& shard_key = GetShardKey();
  if (index.shadow ? index.shadow->is_global : index.is_global) {
    routing_columns_ = index.columns;
    if (index.IsLookup()) routing_columns_.resize(index.routing_part_count);
  } else {
    for (const uint32_t position : shard_key) routing_columns_.push_back({position});
  }
  std::vector<plan::ColumnSlot> all_columns;
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    all_columns.push_back({position, position});
    if (!StoresRows()) continue;
    if (!is_primary()) stored_columns_.push_back({position});
    const catalog::ColumnId id = table.columns[position].id;
    if (id >= positions_by_id_.size()) positions_by_id_.resize(id + 1, -1);
    positions_by_id_[id] = static_cast<int32_t>(position);
  }
  if (!StoresRows()) {
    for (const auto& column : index.columns) AddStoredColumn(column);
    for (const auto& column : GetPrimaryKey()) AddStoredColumn(column);
    for (const uint32_t position : shard_key) AddStoredColumn({position});
  }
  row_decoder_ = MakeDecoder(all_columns);
}

void IndexCodec::AddStoredColumn(catalog::IndexColumn column) {
  const auto stored =
      std::ranges::find(stored_columns_, column.position, &catalog::IndexColumn::position);
  if (stored == stored_columns_.end()) {
    stored_columns_.push_back(column);
  } else if (stored->prefix_length != 0 &&
             (column.prefix_length == 0 || column.prefix_length > stored->prefix_length)) {
    stored->prefix_length = column.prefix_length;
  }
}

bool IndexCodec::Covers(uint32_t position) const {
  return is_primary() || std::ranges::any_of(stored_columns_, [&](const auto& column) {
           return column.position == position && column.prefix_length == 0;
         });
}

bool IndexCodec::HasUniqueKey(RowView row) const {
  return is_primary() ||
         (index_->is_unique && std::ranges::none_of(index_->columns, [&](const auto& column) {
            return row[column.position].is_null();
          }));
}

bool IndexCodec::HasTruncatedSortKeys(const catalog::IndexColumn& part) const {
  return part.truncates_sort_key && part.prefix_length != 0 &&
         GetCollationInfo(table_->columns[part.position].type.collation).weighting >=
             Weighting::kIcuRoot;
}

void IndexCodec::AppendKeyPart(const Value& value, const catalog::IndexColumn& part,
                               std::string* key) const {
  const catalog::Column& column = table_->columns[part.position];
  if (HasTruncatedSortKeys(part) && !value.is_null()) {
    AppendTruncatedKeyPart(value.GetString(), column.type.collation,
                           GetTruncatedSortKeySize(part.prefix_length), key);
  } else {
    AppendIndexKeyPart(value, column, part.prefix_length, key);
  }
}

void IndexCodec::AppendKeyParts(std::span<const catalog::IndexColumn> columns, RowView row,
                                std::string* key) const {
  for (const catalog::IndexColumn& column : columns)
    AppendKeyPart(row[column.position], column, key);
}

void IndexCodec::EncodeKey(RowView row, std::string* key) const {
  key->assign(key_prefix_);
  AppendKeyParts(index_->columns, row, key);
  if (!HasUniqueKey(row)) AppendKeyParts(GetPrimaryKey(), row, key);
}

FulltextKeys IndexCodec::EncodeFulltextKeys(RowView row) const {
  std::string row_key;
  AppendKeyParts(GetPrimaryKey(), row, &row_key);
  return {*table_, *index_, row, std::move(row_key)};
}

expression::StepCost IndexCodec::EstimateFulltextCost(RowView row) const {
  // For a text whose words are all distinct.
  constexpr uint64_t kWorkPerByte = 8;
  constexpr size_t kMemoryPerByte = 2;
  if (!index_->is_fulltext) return {};
  size_t size = 0;
  for (const catalog::IndexColumn& part : index_->columns) size += row[part.position].GetHeapSize();
  return {size * kWorkPerByte, size * kMemoryPerByte};
}

void IndexCodec::EncodeKeyPrefix(RowView row, size_t part_count, std::string* prefix) const {
  prefix->assign(key_prefix_);
  AppendKeyParts(std::span(key_columns_).first(part_count), row, prefix);
}

void IndexCodec::EncodeValue(RowView row, std::string* value) const {
  value->clear();
  ByteWriter writer(value);
  writer.WriteFixed(kEntryFormatVersion);
  for (const int32_t position : positions_by_id_) {
    if (position < 0) {
      WriteValue(Value::Null(), writer);
    } else {
      WriteValue(row[position], writer);
    }
  }
  if (StoresRows() || index_->is_fulltext) return;
  for (const catalog::IndexColumn& column : stored_columns_) {
    WriteValue(TruncateValue(row[column.position], table_->columns[column.position].type,
                             column.prefix_length),
               writer);
  }
}

PartitionId IndexCodec::GetPartition(RowView row, uint32_t partition_count) const {
  if (table_->is_reference) return 0;
  std::string key;
  const auto is_null = [&](const auto& column) { return row[column.position].is_null(); };
  if (index_->IsLookup() && std::ranges::any_of(routing_columns_, is_null)) {
    for (const uint32_t position : GetShardKey()) AppendKeyPart(row[position], {position}, &key);
  } else {
    AppendKeyParts(routing_columns_, row, &key);
  }
  return GetPartitionOfHash(HashShardKey(key), partition_count);
}

EntryDecoder IndexCodec::MakeDecoder(std::span<const plan::ColumnSlot> columns) const {
  EntryDecoder decoder;
  for (const plan::ColumnSlot& column : columns) {
    const catalog::Column& definition = table_->columns[column.column];
    size_t ordinal = definition.id;
    if (!StoresRows()) {
      ordinal = std::ranges::find(stored_columns_, column.column, &catalog::IndexColumn::position) -
                stored_columns_.begin();
      if (ordinal == stored_columns_.size()) continue;
    }
    if (ordinal >= decoder.slots_.size()) {
      decoder.slots_.resize(ordinal + 1, -1);
      decoder.initial_values_.resize(ordinal + 1);
    }
    decoder.slots_[ordinal] = static_cast<int32_t>(column.slot);
    ByteReader reader(definition.initial_value);
    if (!reader.empty()) ReadValue(reader, &decoder.initial_values_[ordinal]);
  }
  return decoder;
}

Status IndexCodec::DecodeValue(std::string_view entry_value, Row* row) const {
  row->resize(table_->columns.size());
  return row_decoder_.Decode(entry_value, *row);
}

std::string IndexCodec::FormatDuplicateMessage(RowView row) const {
  std::vector<std::string> parts;
  parts.reserve(index_->columns.size());
  for (const catalog::IndexColumn& column : index_->columns) {
    const DataType& type = table_->columns[column.position].type;
    std::string& part = parts.emplace_back(
        FormatValue(TruncateValue(row[column.position], type, column.prefix_length), type));
    if (!type.IsBinaryString() && type.id != TypeId::kBit) continue;
    // MySQL omits the padding of BINARY.
    if (type.id == TypeId::kChar) part.resize(std::max<size_t>(part.find_last_not_of('\0') + 1, 1));
    part = EscapeBinaryString(part);
  }
  const std::string key = fmt::format("{}", fmt::join(parts, "-"));
  return fmt::format("Duplicate entry '{}' for key '{}.{}'",
                     GetLeadingCharacters(key, kMaxDuplicateKeyLength), table_->name, index_->name);
}

}  // namespace twinleaf::execution

#include "binlog/row_events.h"

#include <algorithm>

#include "binlog/column_encoding.h"
#include "types/latin1.h"

namespace twinleaf::binlog {
namespace {

// MySQL's default of binlog_row_event_max_size.
constexpr size_t kMaxEventImageSize = 8192;

void WriteName(std::string_view name, ByteWriter& writer) {
  writer.WriteFixed<uint8_t>(name.size());
  writer.output()->append(name).push_back('\0');
}

void WriteMembers(const DataType& type, ByteWriter writer) {
  WritePackedInteger(type.members->size(), writer);
  for (const std::string& member : *type.members) {
    WritePackedString(IsLatin1(type.collation) ? EncodeLatin1(member) : member, writer);
  }
}

}  // namespace

TableEncoder::TableEncoder(catalog::TablePointer table, std::optional<uint32_t> required_position)
    : table_(std::move(table)),
      required_position_(required_position),
      codec_(*table_, table_->GetPrimaryIndex()) {
  for (const catalog::Index& index : table_->indexes) {
    if (!index.is_unique) continue;
    for (const auto& part : index.columns) unique_key_positions_.push_back(part.position);
  }
  for (uint32_t i = 0; i < table_->columns.size(); ++i) {
    if (!table_->columns[i].is_hidden) visible_positions_.push_back(i);
  }
  constexpr uint16_t kHasExactBitLengths = 1;
  ByteWriter writer(&table_map_event_.body);
  WriteTableId(writer);
  writer.WriteFixed(kHasExactBitLengths);
  WriteName(table_->database, writer);
  WriteName(table_->name, writer);
  WritePackedInteger(visible_positions_.size(), writer);
  std::string parameters;
  ByteWriter parameter_writer(&parameters);
  std::string nullability((visible_positions_.size() + 7) / 8, '\0');
  for (size_t i = 0; i < visible_positions_.size(); ++i) {
    const DataType& type = table_->columns[visible_positions_[i]].type;
    WriteColumnType(type, writer, parameter_writer);
    if (type.nullable) SetBit(i, nullability);
  }
  WritePackedString(parameters, writer);
  writer.WriteRaw(nullability);
  WriteOptionalMetadata(writer);
  empty_insert_size_ = MakeRowsEvent(EventType::kWriteRows, "", false).GetSize();
  empty_update_size_ = MakeRowsEvent(EventType::kUpdateRows, "", false).GetSize();
}

// Clients cache a table's columns by this id, so it changes with the definition.
void TableEncoder::WriteTableId(ByteWriter& writer) const {
  writer.WriteFixed<uint16_t>(table_->version);
  writer.WriteFixed<uint32_t>(table_->id);
}

void TableEncoder::WriteOptionalMetadata(ByteWriter& writer) const {
  using enum MetadataField;
  std::map<MetadataField, std::string> fields;
  const auto add_integer = [&](MetadataField field, uint64_t number) {
    ByteWriter field_writer(&fields[field]);
    WritePackedInteger(number, field_writer);
  };
  size_t numeric_count = 0;
  for (const uint32_t position : visible_positions_) {
    const catalog::Column& column = table_->columns[position];
    const DataType& type = column.type;
    add_integer(kColumnNames, column.name.size());
    fields[kColumnNames] += column.name;
    if (type.IsString()) {
      add_integer(type.HasMembers() ? kMemberCollations : kColumnCollations,
                  GetMysqlId(type.collation));
    }
    if (type.HasMembers()) {
      WriteMembers(type, ByteWriter(&fields[type.id == TypeId::kSet ? kSetMembers : kEnumMembers]));
    }
    if (!type.IsNumeric() || type.id == TypeId::kBit) continue;
    fields[kSignedness].resize(numeric_count / 8 + 1);
    // This bitmap starts with the highest bit of each byte.
    if (type.is_unsigned) SetBit(numeric_count ^ 7, fields[kSignedness]);
    ++numeric_count;
  }
  if (!table_->HasHiddenKey()) {
    const std::vector<catalog::IndexColumn>& key = table_->GetPrimaryIndex().columns;
    const bool has_prefix =
        std::ranges::any_of(key, [](const auto& part) { return part.prefix_length != 0; });
    for (const catalog::IndexColumn& part : key) {
      add_integer(
          has_prefix ? kPrimaryKeyWithPrefixes : kPrimaryKey,
          std::ranges::find(visible_positions_, part.position) - visible_positions_.begin());
      if (has_prefix) add_integer(kPrimaryKeyWithPrefixes, part.prefix_length);
    }
  }
  for (const auto& [field, value] : fields) {
    writer.WriteFixed(field);
    WritePackedString(value, writer);
  }
}

Status TableEncoder::EncodeRow(std::string_view stored_row, Row* row, std::string* image) const {
  TL_RETURN_IF_ERROR(codec_.DecodeValue(stored_row, row));
  image->clear();
  if (required_position_ && (*row)[*required_position_].is_null()) return OkStatus();
  image->assign((visible_positions_.size() + 7) / 8, '\0');
  ByteWriter writer(image);
  for (size_t i = 0; i < visible_positions_.size(); ++i) {
    const uint32_t position = visible_positions_[i];
    if ((*row)[position].is_null()) {
      SetBit(i, *image);
    } else {
      WriteColumnValue((*row)[position], table_->columns[position].type, writer);
    }
  }
  return OkStatus();
}

bool TableEncoder::ChangesUniqueKey(RowView old_row, RowView new_row) const {
  return std::ranges::any_of(unique_key_positions_, [&](uint32_t position) {
    return old_row[position] != new_row[position];
  });
}

Event TableEncoder::MakeRowsEvent(EventType type, std::string_view images,
                                  bool ends_statement) const {
  constexpr uint16_t kEndsStatement = 1;
  constexpr uint16_t kEmptyExtraDataSize = 2;
  constexpr size_t kMaxFixedSize = 13;
  const size_t bitmaps_size =
      (visible_positions_.size() + 7) / 8 * (type == EventType::kUpdateRows ? 2 : 1);
  Event event{type};
  event.body.reserve(kMaxFixedSize + bitmaps_size + images.size());
  ByteWriter writer(&event.body);
  WriteTableId(writer);
  // The events include the rows of cascades, and have no order among tables.
  writer.WriteFixed<uint16_t>(kRowsSkipForeignKeys | (ends_statement ? kEndsStatement : 0));
  writer.WriteFixed(kEmptyExtraDataSize);
  WritePackedInteger(visible_positions_.size(), writer);
  event.body.append(bitmaps_size, '\xff').append(images);
  return event;
}

Status RowEventBuilder::AddChange(const TableEncoder& table,
                                  std::optional<std::string_view> old_row,
                                  std::optional<std::string_view> new_row) {
  old_image_.clear();
  new_image_.clear();
  if (old_row) TL_RETURN_IF_ERROR(table.EncodeRow(*old_row, &old_row_, &old_image_));
  if (new_row) TL_RETURN_IF_ERROR(table.EncodeRow(*new_row, &new_row_, &new_image_));
  if (old_image_ == new_image_) return OkStatus();
  size_ += old_image_.size() + new_image_.size();
  if (old_image_.empty()) {
    AddImages(Phase::kInsert, table, new_image_);
  } else if (new_image_.empty()) {
    AddImages(Phase::kDelete, table, old_image_);
  } else if (table.ChangesUniqueKey(old_row_, new_row_)) {
    AddKeyUpdate(table);
  } else {
    AddImages(Phase::kUpdate, table, old_image_.append(new_image_));
  }
  return SpillIfLarge();
}

Status RowEventBuilder::SpillIfLarge() {
  if (spiller_ == nullptr || size_ - spilled_size_ <= spiller_->threshold()) return OkStatus();
  spilled_size_ = size_;
  for (auto& [key, group] : groups_) TL_RETURN_IF_ERROR(spiller_->SpillChunk(group.earlier_images));
  return OkStatus();
}

void RowEventBuilder::AddImages(Phase phase, const TableEncoder& table, std::string_view images) {
  constexpr EventType kTypesByPhase[] = {EventType::kDeleteRows, EventType::kUpdateRows,
                                         EventType::kWriteRows};
  RowGroup& group = groups_[{phase, table.table().id}];
  if (group.table == nullptr) {
    group.table = &table;
    group.type = kTypesByPhase[static_cast<size_t>(phase)];
    event_size_ += table.table_map_event().GetSize();
  } else if (group.last_images.size() + images.size() > kMaxEventImageSize) {
    ByteWriter(&group.earlier_images.last_chunk()).WriteString(group.last_images);
    group.last_images.clear();
  }
  if (group.last_images.empty()) event_size_ += table.GetEmptyEventSize(group.type);
  event_size_ += images.size();
  group.last_images.append(images);
}

void RowEventBuilder::AddKeyUpdate(const TableEncoder& table) {
  const auto [entry, is_first] = key_updates_.try_emplace(table.table().id);
  if (is_first) {
    entry->second = {&table, old_image_, new_image_};
    return;
  }
  if (const std::optional<KeyUpdate> first = std::exchange(entry->second, std::nullopt)) {
    AddImages(Phase::kDelete, table, first->old_image);
    AddImages(Phase::kInsert, table, first->new_image);
  }
  AddImages(Phase::kDelete, table, old_image_);
  AddImages(Phase::kInsert, table, new_image_);
}

Status RowEventBuilder::RowGroup::VisitEvents(EventVisitor visit) const {
  TL_RETURN_IF_ERROR(visit(table->table_map_event()));
  std::string storage;
  for (size_t i = 0; i < earlier_images.GetChunkCount(); ++i) {
    TL_ASSIGN_OR_RETURN(const std::string_view chunk, earlier_images.ReadChunk(i, &storage));
    for (ByteReader reader(chunk); !reader.empty();) {
      TL_RETURN_IF_ERROR(
          visit(table->MakeRowsEvent(type, reader.ReadString(), /*ends_statement=*/false)));
    }
  }
  return visit(table->MakeRowsEvent(type, last_images, /*ends_statement=*/true));
}

Status RowEventBuilder::TakeEvents(uint64_t transaction_id,
                                   absl::FunctionRef<Status(const TransactionEvents&)> consume) {
  static const auto* begin_event = new Event(MakeQueryEvent("", "BEGIN"));
  if (std::exchange(size_, 0) == 0) return OkStatus();
  spilled_size_ = 0;
  for (const auto& [table_id, update] : std::exchange(key_updates_, {})) {
    if (update) AddImages(Phase::kUpdate, *update->table, update->old_image + update->new_image);
  }
  const auto groups = std::exchange(groups_, {});
  const Event commit_event = MakeCommitEvent(transaction_id);
  const auto visit_events = [&](EventVisitor visit) {
    TL_RETURN_IF_ERROR(visit(*begin_event));
    for (const auto& [key, group] : groups) TL_RETURN_IF_ERROR(group.VisitEvents(visit));
    return visit(commit_event);
  };
  const uint64_t size =
      begin_event->GetSize() + std::exchange(event_size_, 0) + commit_event.GetSize();
  return consume({.size = size, .visit_events = visit_events});
}

}  // namespace twinleaf::binlog

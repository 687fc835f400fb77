#include "binlog/row_events.h"

#include <algorithm>

#include "binlog/column_encoding.h"
#include "binlog/large_values.h"
#include "binlog/mysql_definition.h"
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

Event MakeTimeZoneEvent(std::string_view statement, TimeZoneCode offset) {
  return MakeQueryEvent("", statement, {.time_zone = FormatTimeZone(offset)});
}

}  // namespace

TableEncoder::TableEncoder(catalog::TablePointer table, std::optional<uint32_t> required_position,
                           ClusterVersion version)
    : table_(std::move(table)),
      required_position_(required_position),
      can_change_time_zone_(version >= cluster_version::kSafetyFixes ||
                            table_->has_current_generated_values),
      codec_(*table_, table_->GetPrimaryIndex()) {
  catalog::Table logged_table = *table_;
  if (version >= cluster_version::kSafetyFixes) ShortenRow(logged_table);
  for (const catalog::Column& column : logged_table.columns) logged_types_.push_back(column.type);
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
    const DataType& type = logged_types_[visible_positions_[i]];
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

Status TableEncoder::EncodeRow(std::string_view stored_row, LargeValueStore* large_values, Row* row,
                               std::string* image) const {
  TL_RETURN_IF_ERROR(codec_.DecodeValue(stored_row, row));
  if (large_values != nullptr) TL_RETURN_IF_ERROR(large_values->ShortenValues(*row));
  image->clear();
  if (required_position_ && (*row)[*required_position_].is_null()) return OkStatus();
  image->assign((visible_positions_.size() + 7) / 8, '\0');
  ByteWriter writer(image);
  for (size_t i = 0; i < visible_positions_.size(); ++i) {
    const uint32_t position = visible_positions_[i];
    if ((*row)[position].is_null()) {
      SetBit(i, *image);
    } else if (large_values != nullptr && large_values->IsPlaceholder((*row)[position])) {
      TL_RETURN_IF_ERROR(
          large_values->WriteColumnValue((*row)[position], logged_types_[position], writer));
    } else {
      WriteColumnValue((*row)[position], logged_types_[position], writer);
    }
  }
  return OkStatus();
}

bool TableEncoder::ChangesUniqueKey(RowView old_row, RowView new_row) const {
  return std::ranges::any_of(unique_key_positions_, [&](uint32_t position) {
    return old_row[position] != new_row[position];
  });
}

bool TableEncoder::IsIdentifiedByGeneratedValue() const {
  return table_->HasHiddenKey() ||
         std::ranges::any_of(table_->GetPrimaryIndex().columns, [this](const auto& part) {
           return table_->columns[part.position].IsGenerated();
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
  auto& [encoder, old_image, new_image, old_offset, new_offset] = change_;
  encoder = &table;
  old_image.clear();
  new_image.clear();
  if (old_row) TL_RETURN_IF_ERROR(table.EncodeRow(*old_row, large_values_, &old_row_, &old_image));
  if (new_row) TL_RETURN_IF_ERROR(table.EncodeRow(*new_row, large_values_, &new_row_, &new_image));
  if (old_image == new_image) return OkStatus();
  size_ += GetExpandedSize(old_image) + GetExpandedSize(new_image);
  TL_RETURN_IF_ERROR(ChooseOffsets());
  if (old_image.empty()) {
    AddImages(Phase::kInsert, table, new_offset, new_image);
  } else if (new_image.empty()) {
    AddImages(Phase::kDelete, table, old_offset, old_image);
  } else if (old_offset != new_offset) {
    AddDeletionAndInsertion(change_);
  } else if (table.ChangesUniqueKey(old_row_, new_row_)) {
    AddKeyUpdate();
  } else {
    AddImages(Phase::kUpdate, table, new_offset, old_image.append(new_image));
  }
  return SpillIfLarge();
}

uint64_t RowEventBuilder::GetExpandedSize(std::string_view images) const {
  return large_values_ == nullptr ? images.size() : large_values_->GetExpandedSize(images);
}

Status RowEventBuilder::ChooseOffsets() {
  change_.old_offset = change_.new_offset = std::nullopt;
  const TimeZoneFinder& finder = change_.table->time_zone_finder();
  if (!finder.HasDependentColumn()) return OkStatus();
  const bool has_new_row = !change_.new_image.empty();
  const bool needs_old_row =
      !change_.old_image.empty() && change_.table->IsIdentifiedByGeneratedValue();
  if (!has_new_row && !needs_old_row) return OkStatus();
  MemoryReservation memory;
  Row old_row = needs_old_row ? old_row_ : Row();
  Row new_row = has_new_row ? new_row_ : Row();
  if (large_values_ != nullptr) {
    for (Row* row : {&old_row, &new_row})
      TL_RETURN_IF_ERROR(large_values_->RestoreValues(*row, memory));
  }
  const auto find_zone = [&](RowView row, bool is_new_row) {
    std::optional<TimeZoneCode> code = finder.FindOffset({row}, last_offset_);
    if (!code && change_.table->can_change_time_zone()) {
      code = is_new_row ? finder.FindFallbackZone(row, last_offset_)
                        : finder.FindFallbackZoneOfOldRow(row, last_offset_);
    }
    return code.value_or(last_offset_);
  };
  last_offset_ = find_zone(has_new_row ? new_row : old_row, has_new_row);
  TimeZoneCode old_offset = last_offset_;
  if (has_new_row && needs_old_row) {
    if (const auto common_offset = finder.FindOffset({old_row, new_row}, last_offset_)) {
      old_offset = last_offset_ = *common_offset;
    } else {
      old_offset = find_zone(old_row, /*is_new_row=*/false);
    }
  }
  if (!change_.table->can_change_time_zone()) return OkStatus();
  change_.old_offset = old_offset;
  change_.new_offset = last_offset_;
  return OkStatus();
}

Status RowEventBuilder::SpillIfLarge() {
  if (spiller_ == nullptr || size_ - spilled_size_ <= spiller_->threshold()) return OkStatus();
  spilled_size_ = size_;
  for (auto& [key, group] : groups_) TL_RETURN_IF_ERROR(spiller_->SpillChunk(group.earlier_images));
  return OkStatus();
}

void RowEventBuilder::AddImages(Phase phase, const TableEncoder& table, GroupOffset offset,
                                std::string_view images) {
  constexpr EventType kTypesByPhase[] = {EventType::kDeleteRows, EventType::kUpdateRows,
                                         EventType::kWriteRows};
  const uint64_t image_size = GetExpandedSize(images);
  RowGroup& group = groups_[{phase, table.table().id, offset}];
  if (group.table == nullptr) {
    group.table = &table;
    group.type = kTypesByPhase[static_cast<size_t>(phase)];
    event_size_ += table.table_map_event().GetSize();
  } else if (group.last_image_size + image_size > kMaxEventImageSize) {
    ByteWriter(&group.earlier_images.last_chunk()).WriteString(group.last_images);
    group.last_images.clear();
    group.last_image_size = 0;
  }
  if (group.last_images.empty()) event_size_ += table.GetEmptyEventSize(group.type);
  event_size_ += image_size;
  group.last_image_size += image_size;
  group.last_images.append(images);
}

void RowEventBuilder::AddDeletionAndInsertion(const RowChange& change) {
  AddImages(Phase::kDelete, *change.table, change.old_offset, change.old_image);
  AddImages(Phase::kInsert, *change.table, change.new_offset, change.new_image);
}

void RowEventBuilder::AddKeyUpdate() {
  const auto [entry, is_first] = key_updates_.try_emplace(change_.table->table().id, change_);
  if (is_first) return;
  if (const std::optional<RowChange> first = std::exchange(entry->second, std::nullopt)) {
    AddDeletionAndInsertion(*first);
  }
  AddDeletionAndInsertion(change_);
}

Status RowEventBuilder::RowGroup::VisitEvents(const LargeValueStore* large_values,
                                              EventVisitor visit) const {
  const auto visit_rows = [&](std::string_view images, bool ends_statement) {
    Event event = table->MakeRowsEvent(type, images, ends_statement);
    return large_values == nullptr ? visit(event)
                                   : visit(large_values->ExpandEvent(std::move(event)));
  };
  TL_RETURN_IF_ERROR(visit(table->table_map_event()));
  std::string storage;
  for (size_t i = 0; i < earlier_images.GetChunkCount(); ++i) {
    TL_ASSIGN_OR_RETURN(const std::string_view chunk, earlier_images.ReadChunk(i, &storage));
    for (ByteReader reader(chunk); !reader.empty();) {
      TL_RETURN_IF_ERROR(visit_rows(reader.ReadString(), /*ends_statement=*/false));
    }
  }
  return visit_rows(last_images, /*ends_statement=*/true);
}

Status RowEventBuilder::TakeEvents(uint64_t transaction_id,
                                   absl::FunctionRef<Status(const TransactionEvents&)> consume) {
  // As in MySQL's log, this statement has the current time zone. It has no other effect.
  constexpr std::string_view kTimeZoneStatement = "SAVEPOINT `time_zone`";
  static const auto* utc_begin_event = new Event(MakeTimeZoneEvent("BEGIN", 0));
  if (std::exchange(size_, 0) == 0) return OkStatus();
  spilled_size_ = 0;
  for (const auto& [table_id, update] : std::exchange(key_updates_, {})) {
    if (!update) continue;
    AddImages(Phase::kUpdate, *update->table, update->new_offset,
              update->old_image + update->new_image);
  }
  const auto groups = std::exchange(groups_, {});
  const Event commit_event = MakeCommitEvent(transaction_id);
  uint64_t size = std::exchange(event_size_, 0) + commit_event.GetSize();
  TimeZoneCode first_offset = std::exchange(last_offset_, 0);
  GroupOffset current_offset;
  std::map<const RowGroup*, Event> time_zone_events;
  for (const auto& [key, group] : groups) {
    const auto& offset = std::get<GroupOffset>(key);
    if (!offset || offset == current_offset) continue;
    if (std::exchange(current_offset, offset)) {
      size += (time_zone_events[&group] = MakeTimeZoneEvent(kTimeZoneStatement, *offset)).GetSize();
    } else {
      first_offset = *offset;
    }
  }
  const Event zoned_begin_event =
      first_offset == 0 ? Event() : MakeTimeZoneEvent("BEGIN", first_offset);
  const Event& begin_event = first_offset == 0 ? *utc_begin_event : zoned_begin_event;
  size += begin_event.GetSize();
  const auto visit_events = [&](EventVisitor visit) {
    TL_RETURN_IF_ERROR(visit(begin_event));
    for (const auto& [key, group] : groups) {
      if (const auto entry = time_zone_events.find(&group); entry != time_zone_events.end()) {
        TL_RETURN_IF_ERROR(visit(entry->second));
      }
      TL_RETURN_IF_ERROR(group.VisitEvents(large_values_, visit));
    }
    return visit(commit_event);
  };
  return consume({.size = size, .visit_events = visit_events});
}

}  // namespace twinleaf::binlog

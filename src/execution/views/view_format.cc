#include "execution/views/view_format.h"

#include <utility>

#include "base/bytes.h"
#include "base/cluster_version.h"
#include "base/errors.h"
#include "execution/malformed_error.h"
#include "expression/encoding_dictionary.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

constexpr uint8_t kViewFormatVersion = GetConstantFormatVersion<StoredFormat::kMaterializedView>();

}  // namespace

std::string MakeViewPrefix(const catalog::MaterializedView& view, ViewSection section) {
  return MakeKeyPrefix(view.id) + static_cast<char>(section);
}

std::vector<plan::ColumnSlot> ListInputColumns(const catalog::Table& table,
                                               const catalog::MaterializedView& view) {
  std::vector<plan::ColumnSlot> columns;
  columns.reserve(view.input_column_ids.size());
  for (const catalog::ColumnId id : view.input_column_ids) {
    // DecodeTable() has verified the ids.
    columns.push_back(
        {table.FindColumnById(id).value_or(0), static_cast<plan::Slot>(columns.size())});
  }
  return columns;
}

EntryDecoder MakeInputDecoder(const catalog::Table& table, const catalog::MaterializedView& view) {
  return IndexCodec(table, table.GetPrimaryIndex()).MakeDecoder(ListInputColumns(table, view));
}

StatusOr<ViewHeader> ViewHeader::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  if (const auto version = reader.ReadFixed<uint8_t>(); version != kViewFormatVersion) {
    return MakeError(errors::kCorruption, "A materialized view has format version {}, expected {}",
                     version, kViewFormatVersion);
  }
  ViewHeader header{reader.ReadVarint(), std::string(reader.ReadString()),
                    std::string(reader.ReadString()), reader.ReadBool(),
                    std::string(reader.ReadString())};
  if (!reader.ok()) return MakeMalformedError("header of a materialized view");
  return header;
}

StatusOr<ViewHeader> ViewHeader::Read(access::PartitionAccess& partition,
                                      const catalog::MaterializedView& view) {
  std::string bytes;
  TL_ASSIGN_OR_RETURN(const bool exists,
                      partition.Get(MakeViewPrefix(view, ViewSection::kHeader), &bytes));
  return exists ? Decode(bytes) : ViewHeader();
}

std::string ViewHeader::Encode() const {
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteFixed(kViewFormatVersion);
  writer.WriteVarint(merge_count);
  writer.WriteString(first_change_key);
  writer.WriteString(first_loaded_key);
  writer.WriteBool(is_complete);
  writer.WriteString(next_row_key);
  return bytes;
}

Status ViewGroup::Decode(std::string_view bytes) {
  ByteReader reader(bytes);
  row_count = static_cast<int64_t>(reader.ReadVarint());
  failure_mask = reader.ReadVarint();
  ReadValues(reader, sample_row);
  for (Measure& measure : measures) {
    measure.count = static_cast<int64_t>(reader.ReadVarint());
    ReadValue(reader, &measure.value);
    ReadValue(reader, &measure.maximum);
  }
  return reader.ok() ? OkStatus() : MakeMalformedError("group of a materialized view");
}

std::string ViewGroup::Encode() const {
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteVarint(row_count);
  writer.WriteVarint(failure_mask);
  WriteValues(sample_row, writer);
  for (const Measure& measure : measures) {
    writer.WriteVarint(measure.count);
    WriteValue(measure.value, writer);
    WriteValue(measure.maximum, writer);
  }
  return bytes;
}

std::string EncodeViewDefinition(const plan::ViewDefinition& definition) {
  std::string bytes;
  ByteWriter writer(&bytes);
  expression::EncodingDictionary dictionary;
  writer.WriteFixed(definition.position);
  writer.WriteBool(definition.depends_on_time_zone);
  writer.WriteBool(definition.depends_on_zero_date_modes);
  writer.WriteBool(definition.filter != nullptr);
  if (definition.filter != nullptr) WriteExpression(*definition.filter, writer, dictionary);
  writer.WriteVarint(definition.keys.size());
  for (const plan::Expression& key : definition.keys) WriteExpression(*key, writer, dictionary);
  writer.WriteVarint(definition.measures.size());
  for (const auto& measure : definition.measures) WriteAggregate(*measure, writer, dictionary);
  return bytes;
}

StatusOr<plan::ViewDefinition> DecodeViewDefinition(std::string_view bytes,
                                                    catalog::TablePointer table) {
  ByteReader reader(bytes);
  expression::EncodingDictionary dictionary;
  plan::ViewDefinition definition{.table = std::move(table),
                                  .position = reader.ReadFixed<uint32_t>(),
                                  .depends_on_time_zone = reader.ReadBool(),
                                  .depends_on_zero_date_modes = reader.ReadBool()};
  if (reader.ReadBool()) {
    TL_ASSIGN_OR_RETURN(definition.filter, ReadExpression(reader, dictionary));
  }
  for (size_t count = reader.ReadCount(); count > 0; --count) {
    TL_ASSIGN_OR_RETURN(definition.keys.emplace_back(), ReadExpression(reader, dictionary));
  }
  for (size_t count = reader.ReadCount(); count > 0; --count) {
    TL_ASSIGN_OR_RETURN(definition.measures.emplace_back(), ReadAggregate(reader, dictionary));
  }
  if (!reader.ok() || definition.position >= definition.table->materialized_views.size() ||
      definition.keys.size() > plan::ViewDefinition::kMaxKeyCount ||
      definition.measures.size() > plan::ViewDefinition::kMaxMeasureCount) {
    return MakeMalformedError("definition of a materialized view");
  }
  return definition;
}

}  // namespace twinleaf::execution

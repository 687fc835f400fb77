#include "binlog/table_checksum.h"

#include <algorithm>

#include "binlog/column_encoding.h"
#include "binlog/event.h"
#include "types/conversion.h"
#include "types/json.h"
#include "types/latin1.h"

namespace twinleaf::binlog {
namespace {

bool HasVariableSize(const DataType& type) {
  return type.id == TypeId::kVarchar || type.id == TypeId::kText || type.id == TypeId::kJson;
}

void AppendField(const Value& value, const DataType& type, std::string* record) {
  if (type.id == TypeId::kJson) return AppendJsonText(value, record);
  ByteWriter writer(record);
  if (!type.IsString() || type.HasMembers()) return WriteColumnValue(value, type, writer);
  const size_t start = record->size();
  writer.WriteRaw(IsLatin1(type.collation) ? EncodeLatin1(value.GetString()) : value.GetString());
  if (type.id != TypeId::kChar) return;
  record->resize(start + GetMaxStringSize(type), type.IsBinaryString() ? '\0' : ' ');
}

std::string EncodeNullField(const Value& default_value, const DataType& type) {
  std::string bytes;
  if (type.id == TypeId::kJson) return "null";
  AppendField(default_value.is_null() ? GetZeroValue(type) : default_value, type, &bytes);
  if (default_value.is_null() && type.HasMembers()) std::ranges::fill(bytes, '\0');
  return bytes;
}

}  // namespace

TableChecksum::TableChecksum(const catalog::Table& table, RowView default_row) {
  for (const catalog::Column& column : table.columns) {
    if (column.is_hidden) continue;
    fields_.push_back({column.type, EncodeNullField(default_row[fields_.size()], column.type)});
  }
  // A record of a fixed size starts with one more bit. All unused bits are set.
  first_null_bit_ = std::ranges::any_of(fields_, HasVariableSize, &Field::type) ? 0 : 1;
  const size_t bit_count = first_null_bit_ + std::ranges::count_if(fields_, [](const Field& field) {
                             return field.type.nullable;
                           });
  empty_null_bitmap_.resize((bit_count + 7) / 8);
  if (first_null_bit_ != 0) SetBit(0, empty_null_bitmap_);
  // If the last byte has no unused bit, MySQL sets all of them.
  const size_t end_bit = 8 * empty_null_bitmap_.size();
  for (size_t bit = bit_count == end_bit ? end_bit - 8 : bit_count; bit < end_bit; ++bit) {
    SetBit(bit, empty_null_bitmap_);
  }
}

Status TableChecksum::AddRow(const execution::ResultRow& row) {
  record_ = empty_null_bitmap_;
  size_t null_bit = first_null_bit_;
  for (size_t i = 0; i < fields_.size(); ++i) {
    const Field& field = fields_[i];
    if (row[i].is_null()) {
      SetBit(null_bit, record_);
      record_ += field.null_bytes;
    } else {
      AppendField(row[i], field.type, &record_);
    }
    if (field.type.nullable) ++null_bit;
  }
  sum_ += ComputeCrc32(record_);
  return OkStatus();
}

}  // namespace twinleaf::binlog

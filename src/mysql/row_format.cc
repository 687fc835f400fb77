#include "mysql/row_format.h"

#include <algorithm>

#include "types/conversion.h"
#include "types/format.h"

namespace twinleaf::mysql {
namespace {

constexpr uint8_t kNullMarker = 0xfb;
constexpr size_t kRowBitmapOffset = 2;

FieldType GetFieldType(TypeId id) {
  switch (id) {
    case TypeId::kNull:
      return FieldType::kNull;
    case TypeId::kTinyInt:
      return FieldType::kTiny;
    case TypeId::kSmallInt:
      return FieldType::kShort;
    case TypeId::kMediumInt:
      return FieldType::kInt24;
    case TypeId::kInt:
      return FieldType::kLong;
    case TypeId::kBigInt:
      return FieldType::kLongLong;
    case TypeId::kYear:
      return FieldType::kYear;
    case TypeId::kBit:
      return FieldType::kBit;
    case TypeId::kDecimal:
      return FieldType::kNewDecimal;
    case TypeId::kFloat:
      return FieldType::kFloat;
    case TypeId::kDouble:
      return FieldType::kDouble;
    case TypeId::kDate:
      return FieldType::kDate;
    case TypeId::kDateTime:
      return FieldType::kDateTime;
    case TypeId::kTimestamp:
      return FieldType::kTimestamp;
    case TypeId::kTime:
      return FieldType::kTime;
    case TypeId::kChar:
    case TypeId::kEnum:
    case TypeId::kSet:
      return FieldType::kString;
    case TypeId::kText:
      return FieldType::kBlob;
    case TypeId::kJson:
      return FieldType::kJson;
    case TypeId::kVarchar:
      break;
  }
  return FieldType::kVarString;
}

void WriteString(std::string_view text, const DataType& type, const RowFormat& format,
                 MessageWriter& writer) {
  // A binary connection gets the bytes of the column's own character set.
  const bool is_converted =
      format.result_collation.value_or(Collation::kBinary) != Collation::kBinary;
  if (IsLatin1(is_converted ? format.result_collation : type.collation) &&
      (type.collation != Collation::kBinary || type.id == TypeId::kJson)) [[unlikely]] {
    writer.WriteLengthEncodedString(EncodeLatin1(text));
  } else {
    writer.WriteLengthEncodedString(text);
  }
}

void WriteText(const Value& value, const DataType& type, const RowFormat& format,
               MessageWriter& writer) {
  if (value.kind() == ValueKind::kString)
    return WriteString(value.GetString(), type, format, writer);
  if (value.kind() == ValueKind::kJson)
    return WriteString(FormatValue(value, type), type, format, writer);
  std::string& output = *writer.output();
  const size_t size_offset = output.size();
  output.push_back(0);
  AppendValueText(value, type, format.time_zone, &output);
  const size_t size = output.size() - size_offset - 1;
  if (size < kNullMarker) [[likely]] {
    output[size_offset] = static_cast<char>(size);
    return;
  }
  const std::string text = output.substr(size_offset + 1);
  output.resize(size_offset);
  writer.WriteLengthEncodedString(text);
}

void WriteBinaryDateTime(const DateTime& time, MessageWriter& writer) {
  const bool has_time = time.GetTimeOfDay() != 0;
  const bool has_date = has_time || time != DateTime();
  writer.WriteByte(time.microsecond != 0 ? 11 : has_time ? 7 : has_date ? 4 : 0);
  if (!has_date) return;
  writer.WriteFixed<uint16_t>(time.year);
  for (const int field : {time.month, time.day}) writer.WriteByte(field);
  if (!has_time) return;
  for (const int field : {time.hour, time.minute, time.second}) writer.WriteByte(field);
  if (time.microsecond != 0) writer.WriteFixed<uint32_t>(time.microsecond);
}

void WriteBinaryTime(int64_t microseconds, MessageWriter& writer) {
  const int64_t magnitude = std::abs(microseconds);
  const uint32_t fraction = magnitude % kMicrosecondsPerSecond;
  writer.WriteByte(fraction != 0 ? 12 : magnitude != 0 ? 8 : 0);
  if (magnitude == 0) return;
  writer.WriteBool(microseconds < 0);
  writer.WriteFixed<uint32_t>(magnitude / kMicrosecondsPerDay);
  writer.WriteByte(magnitude / kMicrosecondsPerHour % 24);
  writer.WriteByte(magnitude / kMicrosecondsPerMinute % 60);
  writer.WriteByte(magnitude / kMicrosecondsPerSecond % 60);
  if (fraction != 0) writer.WriteFixed(fraction);
}

void WriteBinary(const Value& value, const DataType& type, const RowFormat& format,
                 MessageWriter& writer) {
  switch (type.id) {
    case TypeId::kTinyInt:
      return writer.WriteByte(value.GetUint());
    case TypeId::kSmallInt:
    case TypeId::kYear:
      return writer.WriteFixed<uint16_t>(value.GetUint());
    case TypeId::kMediumInt:
    case TypeId::kInt:
      return writer.WriteFixed<uint32_t>(value.GetUint());
    case TypeId::kBigInt:
      return writer.WriteFixed(value.GetUint());
    case TypeId::kFloat:
      return writer.WriteFixed(static_cast<float>(value.GetDouble()));
    case TypeId::kDouble:
      return writer.WriteFixed(value.GetDouble());
    case TypeId::kDate:
    case TypeId::kDateTime:
    case TypeId::kTimestamp:
      return WriteBinaryDateTime(GetLocalDateTime(value, format.time_zone), writer);
    case TypeId::kTime:
      return WriteBinaryTime(value.GetInt(), writer);
    default:
      return WriteText(value, type, format, writer);
  }
}

}  // namespace

ColumnDefinition DescribeColumn(const DataType& type, std::optional<Collation> result_collation) {
  ColumnDefinition column;
  column.type = GetFieldType(type.id);
  column.decimals = type.scale;
  column.has_latin1_names = IsLatin1(result_collation);
  uint64_t length =
      type.id == TypeId::kText || type.id == TypeId::kBit ? type.length : GetDisplayLength(type);
  if (type.IsString() && !type.IsBinaryString()) {
    const CollationInfo& collation = GetCollationInfo(result_collation.value_or(type.collation));
    column.collation_id = GetMysqlId(collation.id);
    length *= collation.max_bytes_per_character;
  } else if (!type.IsNumeric()) {
    column.flags |= column_flag::kBinary;
  }
  column.length = std::min<uint64_t>(length, UINT32_MAX);
  if (!type.nullable) column.flags |= column_flag::kNotNull;
  if (type.is_unsigned) column.flags |= column_flag::kUnsigned;
  if (type.id == TypeId::kText || type.id == TypeId::kJson) column.flags |= column_flag::kBlob;
  if (type.id == TypeId::kEnum) column.flags |= column_flag::kEnum;
  if (type.id == TypeId::kSet) column.flags |= column_flag::kSet;
  return column;
}

RowWriter::RowWriter(const RowFormat& format, size_t column_count, MessageWriter* message)
    : format_(format), message_(message) {
  if (!format.is_binary) return;
  null_bit_offset_ = (message->output()->size() + 1) * 8 + kRowBitmapOffset;
  message->output()->append(1 + (column_count + kRowBitmapOffset + 7) / 8, '\0');
}

void RowWriter::WriteValue(const Value& value, const DataType& type) {
  if (!format_.is_binary) {
    if (value.is_null()) return message_->WriteByte(kNullMarker);
    return WriteText(value, type, format_, *message_);
  }
  const size_t bit_offset = null_bit_offset_++;
  if (!value.is_null()) return WriteBinary(value, type, format_, *message_);
  (*message_->output())[bit_offset / 8] |= static_cast<char>(1 << bit_offset % 8);
}

}  // namespace twinleaf::mysql

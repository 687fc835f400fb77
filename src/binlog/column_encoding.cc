#include "binlog/column_encoding.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <string>
#include <string_view>

#include "binlog/event.h"
#include "binlog/json_encoding.h"
#include "mysql/constants.h"
#include "types/conversion.h"
#include "types/latin1.h"

namespace twinleaf::binlog {
namespace {

using mysql::FieldType;

// Returns the bytes of an integer, YEAR, BIT, ENUM or SET.
size_t GetIntegerSize(const DataType& type) {
  switch (type.id) {
    case TypeId::kBigInt:
      return 8;
    case TypeId::kYear:
      return 1;
    case TypeId::kBit:
      return (type.length + 7) / 8;
    case TypeId::kEnum:
      return type.members->size() <= UINT8_MAX ? 1 : 2;
    case TypeId::kSet:
      return type.members->size() > 32 ? 8 : (type.members->size() + 7) / 8;
    default:
      return static_cast<size_t>(type.id) - static_cast<size_t>(TypeId::kTinyInt) + 1;
  }
}

void WriteText(std::string_view text, const DataType& type, ByteWriter& writer) {
  std::string latin1_text;
  if (IsLatin1(type.collation)) text = latin1_text = EncodeLatin1(text);
  WriteLittleEndian(text.size(), GetLengthFieldSize(type), writer);
  writer.WriteRaw(text);
}

// `microseconds` is negative for a negative TIME.
void WriteFraction(int64_t microseconds, int scale, ByteWriter& writer) {
  constexpr int64_t kDivisors[] = {1'000'000, 10'000, 100, 1};
  const int size = (scale + 1) / 2;
  WriteBigEndian(microseconds / kDivisors[size], size, writer);
}

// The whole seconds take `size` bytes, with the sign bit inverted.
void WritePackedTemporal(int64_t packed, size_t size, int scale, ByteWriter& writer) {
  WriteBigEndian((packed >> kMicrosecondBitCount) + (int64_t{1} << (8 * size - 1)), size, writer);
  WriteFraction(packed % (1 << kMicrosecondBitCount), scale, writer);
}

void WriteTemporal(const Value& value, const DataType& type, ByteWriter& writer) {
  if (type.id == TypeId::kTime) {
    return WritePackedTemporal(PackTime(value.GetInt()), 3, type.scale, writer);
  }
  const DateTime time = value.GetDateTime();
  if (type.id == TypeId::kDate) {
    return WriteLittleEndian(time.year << 9 | time.month << 5 | time.day, 3, writer);
  }
  if (type.id == TypeId::kDateTime) {
    return WritePackedTemporal(PackDateTime(time), 5, type.scale, writer);
  }
  WriteBigEndian(time.HasZeroPart() ? 0 : time.ToEpochMicroseconds() / kMicrosecondsPerSecond, 4,
                 writer);
  WriteFraction(time.microsecond, type.scale, writer);
}

}  // namespace

size_t GetLengthFieldSize(const DataType& type) {
  if (type.id == TypeId::kText) return (std::bit_width(type.length) + 7) / 8;
  return GetMaxStringSize(type) <= UINT8_MAX ? 1 : 2;
}

int64_t PackDateTime(const DateTime& time) {
  const int64_t date = (time.year * 13 + time.month) << 5 | time.day;
  const int64_t seconds = date << 17 | time.hour << 12 | time.minute << 6 | time.second;
  return seconds << kMicrosecondBitCount | time.microsecond;
}

int64_t PackTime(int64_t microseconds) {
  const int64_t magnitude = std::abs(microseconds);
  const int64_t seconds = magnitude / kMicrosecondsPerHour << 12 |
                          magnitude / kMicrosecondsPerMinute % 60 << 6 |
                          magnitude / kMicrosecondsPerSecond % 60;
  const int64_t packed = seconds << kMicrosecondBitCount | magnitude % kMicrosecondsPerSecond;
  return microseconds < 0 ? -packed : packed;
}

absl::InlinedVector<std::pair<int, size_t>, 4> ListDecimalGroups(int precision, int scale) {
  constexpr int kMaxDigitCount = 9;
  constexpr size_t kSizes[] = {0, 1, 1, 2, 2, 3, 3, 4, 4, 4};
  absl::InlinedVector<std::pair<int, size_t>, 4> groups;
  const auto add_group = [&](int digit_count) {
    if (digit_count > 0) groups.emplace_back(digit_count, kSizes[digit_count]);
  };
  const int integer_digit_count = precision - scale;
  add_group(integer_digit_count % kMaxDigitCount);
  for (int i = integer_digit_count / kMaxDigitCount + scale / kMaxDigitCount; i > 0; --i) {
    add_group(kMaxDigitCount);
  }
  add_group(scale % kMaxDigitCount);
  return groups;
}

void WritePackedDecimal(const Decimal& number, int precision, int scale, ByteWriter& writer) {
  std::string digits = number.Rescale(scale).GetDigits();
  digits.insert(0, precision - std::min<size_t>(precision, digits.size()), '0');
  const size_t start = writer.output()->size();
  auto digit = digits.begin();
  for (const auto& [digit_count, size] : ListDecimalGroups(precision, scale)) {
    uint64_t group = 0;
    for (int i = 0; i < digit_count; ++i) group = 10 * group + (*digit++ - '0');
    WriteBigEndian(number.is_negative() ? ~group : group, size, writer);
  }
  (*writer.output())[start] ^= '\x80';
}

void WriteColumnType(const DataType& type, ByteWriter& types, ByteWriter& parameters) {
  const auto write = [&](auto code, auto... bytes) {
    types.WriteFixed(code);
    (parameters.WriteFixed(static_cast<uint8_t>(bytes)), ...);
  };
  const uint32_t max_size = GetMaxStringSize(type);
  switch (type.id) {
    case TypeId::kNull:
      return write(FieldType::kNull);
    case TypeId::kTinyInt:
      return write(FieldType::kTiny);
    case TypeId::kSmallInt:
      return write(FieldType::kShort);
    case TypeId::kMediumInt:
      return write(FieldType::kInt24);
    case TypeId::kInt:
      return write(FieldType::kLong);
    case TypeId::kBigInt:
      return write(FieldType::kLongLong);
    case TypeId::kYear:
      return write(FieldType::kYear);
    case TypeId::kBit:
      return write(FieldType::kBit, type.length % 8, type.length / 8);
    case TypeId::kDecimal:
      return write(FieldType::kNewDecimal, type.length, type.scale);
    case TypeId::kFloat:
      return write(FieldType::kFloat, sizeof(float));
    case TypeId::kDouble:
      return write(FieldType::kDouble, sizeof(double));
    case TypeId::kDate:
      return write(FieldType::kDate);
    case TypeId::kDateTime:
      return write(kDateTimeTypeCode, type.scale);
    case TypeId::kTimestamp:
      return write(kTimestampTypeCode, type.scale);
    case TypeId::kTime:
      return write(kTimeTypeCode, type.scale);
    case TypeId::kChar:  // Two bits of the size are stored, inverted, in the repeated type code.
      return write(FieldType::kString,
                   static_cast<uint8_t>(FieldType::kString) ^ (max_size & 0x300) >> 4, max_size);
    case TypeId::kVarchar:
      return write(FieldType::kVarchar, max_size, max_size >> 8);
    case TypeId::kText:
      return write(FieldType::kBlob, GetLengthFieldSize(type));
    case TypeId::kEnum:
      return write(FieldType::kString, FieldType::kEnum, GetIntegerSize(type));
    case TypeId::kSet:
      return write(FieldType::kString, FieldType::kSet, GetIntegerSize(type));
    case TypeId::kJson:
      return write(FieldType::kJson, sizeof(uint32_t));
  }
}

void WriteColumnValue(const Value& value, const DataType& type, ByteWriter& writer) {
  if (type.IsTemporal()) return WriteTemporal(value, type, writer);
  if (type.HasMembers()) {
    return WriteLittleEndian(GetMemberNumber(type, value), GetIntegerSize(type), writer);
  }
  if (type.IsString()) return WriteText(value.GetString(), type, writer);
  switch (type.id) {
    case TypeId::kYear:
      return writer.WriteFixed<uint8_t>(value.GetUint() == 0 ? 0 : value.GetUint() - 1900);
    case TypeId::kBit:
      return WriteBigEndian(value.GetUint(), GetIntegerSize(type), writer);
    case TypeId::kDecimal:
      return WritePackedDecimal(value.GetDecimal(), static_cast<int>(type.length), type.scale,
                                writer);
    case TypeId::kFloat:
      return writer.WriteFixed(static_cast<float>(value.GetDouble()));
    case TypeId::kDouble:
      return writer.WriteFixed(value.GetDouble());
    case TypeId::kJson: {
      const std::string document = EncodeBinaryJson(value);
      writer.WriteFixed<uint32_t>(document.size());
      return writer.WriteRaw(document);
    }
    default:
      return WriteLittleEndian(value.GetUint(), GetIntegerSize(type), writer);
  }
}

}  // namespace twinleaf::binlog

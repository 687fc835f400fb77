#include "binlog/source/value_decoding.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <string_view>
#include <vector>

#include "binlog/column_encoding.h"
#include "binlog/json_encoding.h"
#include "mysql/constants.h"
#include "types/conversion.h"
#include "types/format.h"
#include "types/latin1.h"

namespace twinleaf::binlog {
namespace {

using mysql::FieldType;

uint64_t ReadBigEndian(size_t size, ByteReader& reader) {
  const uint64_t value = ReadLittleEndian(size, reader);
  return value == 0 ? 0 : __builtin_bswap64(value) >> (64 - 8 * size);
}

int64_t ReadSignedInteger(size_t size, ByteReader& reader) {
  const size_t shift = 64 - 8 * size;
  return static_cast<int64_t>(ReadLittleEndian(size, reader) << shift) >> shift;
}

std::string ReadInteger(size_t size, bool is_unsigned, ByteReader& reader) {
  return is_unsigned ? fmt::to_string(ReadLittleEndian(size, reader))
                     : fmt::to_string(ReadSignedInteger(size, reader));
}

template <typename Number>
double ReadFiniteNumber(ByteReader& reader) {
  const double number = reader.ReadFixed<Number>();
  if (std::isfinite(number)) return number;
  reader.MarkFailed();
  return 0;
}

// Returns whether strict mode would store another value than `value` without an error.
bool IsChangedSilently(const Value& value, const DataType& source, const DataType& target) {
  ConversionContext context;
  context.strict = true;
  Value stored = value;
  return AssignToColumn(source, target, {}, context, &stored).ok() && stored != value;
}

template <typename Number>
std::string ReadFloatingPoint(ByteReader& reader) {
  return fmt::format("{:.16e}", ReadFiniteNumber<Number>(reader));
}

std::string ReadDecimal(int precision, int scale, ByteReader& reader) {
  if (precision == 0 || scale > precision || reader.empty()) reader.MarkFailed();
  if (!reader.ok()) return "";
  const bool is_negative = (reader.remaining()[0] & 0x80) == 0;
  std::string digits = "0";
  for (const auto& [digit_count, size] : ListDecimalGroups(precision, scale)) {
    uint64_t group = ReadBigEndian(size, reader);
    if (digits.size() == 1) group ^= uint64_t{1} << (8 * size - 1);
    if (is_negative) group ^= (uint64_t{1} << 8 * size) - 1;
    digits += fmt::format("{:0{}}", group, digit_count);
  }
  digits.erase(0, std::min(digits.find_first_not_of('0'), digits.size() - scale - 1));
  if (scale > 0) digits.insert(digits.size() - scale, 1, '.');
  return is_negative ? "-" + digits : digits;
}

// Returns the integer form of PackDateTime() or PackTime().
int64_t ReadPackedTemporal(size_t seconds_size, int scale, ByteReader& reader) {
  constexpr int64_t kFactors[] = {0, 10'000, 100, 1};
  const size_t fraction_size = (std::min(scale, kMaxFractionalDigits) + 1) / 2;
  const size_t size = seconds_size + fraction_size;
  const uint64_t biased = ReadBigEndian(size, reader);
  const uint64_t bias = uint64_t{1} << (8 * size - 1);
  const uint64_t magnitude = (biased < bias ? bias - biased : biased - bias) & (bias - 1);
  const uint64_t fraction = magnitude & ((uint64_t{1} << 8 * fraction_size) - 1);
  const auto packed = static_cast<int64_t>(magnitude >> 8 * fraction_size << kMicrosecondBitCount |
                                           fraction * kFactors[fraction_size]);
  return biased < bias ? -packed : packed;
}

std::string FormatTimeOfDay(uint64_t packed, uint64_t hour_mask) {
  const uint64_t seconds = packed >> kMicrosecondBitCount;
  return fmt::format("{:02}:{:02}:{:02}.{:06}", seconds >> 12 & hour_mask, seconds >> 6 & 63,
                     seconds & 63, packed % (1 << kMicrosecondBitCount));
}

std::string FormatPackedTime(int64_t packed) {
  const auto bits = static_cast<uint64_t>(packed);
  return fmt::format("{}{}", packed < 0 ? "-" : "",
                     FormatTimeOfDay(packed < 0 ? -bits : bits, 1023));
}

std::string FormatPackedDateTime(uint64_t packed) {
  const uint64_t date = packed >> (kMicrosecondBitCount + 17);
  return fmt::format("{:04}-{:02}-{:02} {}", (date >> 5) / 13, (date >> 5) % 13, date & 31,
                     FormatTimeOfDay(packed, 31));
}

std::string ReadTimestamp(int scale, ByteReader& reader) {
  const auto seconds = static_cast<int64_t>(ReadBigEndian(4, reader));
  const int fraction_size = (std::min(scale, kMaxFractionalDigits) + 1) / 2;
  std::string text = "'";
  AppendDateTime(
      seconds == 0
          ? DateTime()
          : DateTime::FromEpochMicroseconds(seconds * kMicrosecondsPerSecond).value_or(DateTime()),
      0, &text);
  return text + fmt::format(".{:0{}}'", ReadBigEndian(fraction_size, reader), 2 * fraction_size);
}

std::optional<std::string> ReadText(size_t length_field_size, const SourceColumn& column,
                                    const DataType& type, ByteReader& reader) {
  std::string_view bytes = reader.ReadRaw(ReadLittleEndian(length_field_size, reader));
  std::string decoded_text;
  if (column.FindCharacterSet(type) == CharacterSet::kLatin1)
    bytes = decoded_text = DecodeLatin1(bytes);
  if (type.id != TypeId::kChar && !type.IsBinaryString() && bytes.size() > type.length &&
      IsChangedSilently(Value::String(bytes), DataType::Text(kLongTextLength), type)) {
    return std::nullopt;
  }
  // MySQL omits the padding of BINARY.
  if (type.id == TypeId::kChar && type.IsBinaryString() && bytes.size() < type.length) {
    return FormatStringLiteral(std::string(bytes).append(type.length - bytes.size(), '\0'));
  }
  return FormatStringLiteral(bytes);
}

// Turns a binary document into the text of a kJson value, without a JsonDocument of the whole.
class JsonReader {
 public:
  explicit JsonReader(std::string_view document)
      : document_(document), remaining_size_(2 * document.size()) {}

  std::string ReadDocument() {
    // MySQL stores this in a NOT NULL column without a value.
    if (document_.empty()) return "null";
    ReadValue(static_cast<JsonTag>(document_[0]), document_.substr(1), 1);
    return std::move(text_);
  }

  bool ok() const { return is_valid_; }

 private:
  void ReadValue(JsonTag tag, std::string_view bytes, int depth) {
    ByteReader reader(bytes);
    tag <= JsonTag::kLargeArray ? ReadContainer(tag, reader, depth)
                                : AppendScalar(ReadScalar(tag, reader));
    ChargeSize(bytes.size() - reader.remaining().size());
    is_valid_ &= reader.ok();
  }

  void AppendScalar(const JsonDocument& scalar) {
    const StatusOr<Value> value = MakeJsonValue(scalar);
    is_valid_ &= value.ok();
    if (value.ok()) text_ += value->GetString();
  }

  // In a malformed document, many offsets can refer to the same bytes.
  void ChargeSize(size_t size) {
    is_valid_ &= size <= remaining_size_;
    remaining_size_ -= std::min(size, remaining_size_);
  }

  void ReadContainer(JsonTag tag, ByteReader& reader, int depth) {
    const std::string_view bytes = reader.remaining();
    const bool is_object = tag <= JsonTag::kLargeObject;
    const size_t offset_size = tag == JsonTag::kLargeObject || tag == JsonTag::kLargeArray ? 4 : 2;
    const auto read_target = [&](ByteReader& entries) {
      return bytes.substr(std::min<size_t>(ReadLittleEndian(offset_size, entries), bytes.size()));
    };
    const uint64_t count = ReadLittleEndian(offset_size, reader);
    is_valid_ &= ReadLittleEndian(offset_size, reader) <= bytes.size() && count < bytes.size() &&
                 depth <= kMaxJsonDepth;
    ByteReader keys(reader.ReadRaw(is_object ? count * (offset_size + sizeof(uint16_t)) : 0));
    std::string_view previous_key;
    text_ += is_object ? '{' : '[';
    for (size_t i = 0; is_valid_ && reader.ok() && i < count; ++i) {
      if (i > 0) text_ += ", ";
      if (is_object) {
        const std::string_view target = read_target(keys);
        const std::string_view key = target.substr(0, keys.ReadFixed<uint16_t>());
        is_valid_ &= i == 0 || JsonKeyOrder()(previous_key, key);
        previous_key = key;
        ChargeSize(key.size());
        AppendScalar(key);
        text_ += ": ";
      }
      const auto value_tag = reader.ReadFixed<JsonTag>();
      ReadValue(
          value_tag,
          IsInlined(value_tag, offset_size) ? reader.ReadRaw(offset_size) : read_target(reader),
          depth + 1);
    }
    text_ += is_object ? '}' : ']';
  }

  static JsonDocument ReadScalar(JsonTag tag, ByteReader& reader) {
    if (tag >= JsonTag::kInt16 && tag <= JsonTag::kUint64) {
      const int index = static_cast<int>(tag) - static_cast<int>(JsonTag::kInt16);
      const size_t size = 2 << index / 2;
      if (index % 2 == 1) return ReadLittleEndian(size, reader);
      return ReadSignedInteger(size, reader);
    }
    if (tag == JsonTag::kDouble) return ReadFiniteNumber<double>(reader);
    if (tag == JsonTag::kString) return reader.ReadString();
    const auto code = reader.ReadFixed<uint8_t>();
    if (tag == JsonTag::kLiteral) return code == 0 ? JsonDocument() : JsonDocument(code == 1);
    ByteReader content(reader.ReadString());
    const auto [type, text] = ReadSqlScalar(static_cast<FieldType>(code), content);
    if (tag != JsonTag::kOpaque || !content.ok()) reader.MarkFailed();
    return JsonDocument::binary({text.begin(), text.end()}, static_cast<uint8_t>(type));
  }

  static std::pair<JsonSqlType, std::string> ReadSqlScalar(FieldType type, ByteReader& reader) {
    switch (type) {
      case FieldType::kNewDecimal: {
        const int precision = reader.ReadFixed<uint8_t>();
        return {JsonSqlType::kDecimal, ReadDecimal(precision, reader.ReadFixed<uint8_t>(), reader)};
      }
      case FieldType::kTime:
        return {JsonSqlType::kTime, FormatPackedTime(reader.ReadFixed<int64_t>())};
      case FieldType::kDate: {
        const std::string text = FormatPackedDateTime(reader.ReadFixed<uint64_t>());
        return {JsonSqlType::kDate, text.substr(0, text.find(' '))};
      }
      case FieldType::kDateTime:
      case FieldType::kTimestamp:
        return {type == FieldType::kDateTime ? JsonSqlType::kDateTime : JsonSqlType::kTimestamp,
                FormatPackedDateTime(reader.ReadFixed<uint64_t>())};
      default:
        return {type == FieldType::kBit ? JsonSqlType::kBit : JsonSqlType::kBlob,
                fmt::format("base64:type{}:{}", static_cast<int>(type),
                            FormatBase64(reader.remaining()))};
    }
  }

  const std::string_view document_;
  size_t remaining_size_;
  bool is_valid_ = true;
  std::string text_;
};

std::optional<std::string> ReadSourceLiteral(const SourceColumn& column,
                                             const DataType& target_type, ByteReader& reader) {
  const auto [first, second] = column.parameters;
  if (column.type_code == kTimestampTypeCode) return ReadTimestamp(first, reader);
  if (column.type_code == kDateTimeTypeCode)
    return QuoteString(FormatPackedDateTime(ReadPackedTemporal(5, first, reader)));
  if (column.type_code == kTimeTypeCode)
    return QuoteString(FormatPackedTime(ReadPackedTemporal(3, first, reader)));
  switch (static_cast<FieldType>(column.type_code)) {
    case FieldType::kTiny:
      return ReadInteger(1, column.IsUnsigned(target_type), reader);
    case FieldType::kShort:
      return ReadInteger(2, column.IsUnsigned(target_type), reader);
    case FieldType::kInt24:
      return ReadInteger(3, column.IsUnsigned(target_type), reader);
    case FieldType::kLong:
      return ReadInteger(4, column.IsUnsigned(target_type), reader);
    case FieldType::kLongLong:
      return ReadInteger(8, column.IsUnsigned(target_type), reader);
    case FieldType::kYear: {
      const auto year = reader.ReadFixed<uint8_t>();
      return fmt::to_string(year == 0 ? 0 : 1900 + year);
    }
    case FieldType::kBit:
      return fmt::to_string(ReadBigEndian(second + (first == 0 ? 0 : 1), reader));
    case FieldType::kNewDecimal:
      return ReadDecimal(first, second, reader);
    case FieldType::kFloat:
      return ReadFloatingPoint<float>(reader);
    case FieldType::kDouble:
      return ReadFloatingPoint<double>(reader);
    case FieldType::kDate: {
      const uint64_t date = ReadLittleEndian(3, reader);
      return fmt::format("'{:04}-{:02}-{:02}'", date >> 9, date >> 5 & 15, date & 31);
    }
    case FieldType::kVarchar:
      return ReadText(second == 0 ? 1 : 2, column, target_type, reader);
    case FieldType::kBlob:
      return ReadText(first, column, target_type, reader);
    case FieldType::kString: {
      const auto real_type = static_cast<FieldType>(first);
      if (real_type == FieldType::kEnum || real_type == FieldType::kSet) {
        return fmt::to_string(ReadLittleEndian(second, reader));
      }
      return ReadText(real_type == FieldType::kString ? 1 : 2, column, target_type, reader);
    }
    case FieldType::kJson: {
      JsonReader document(reader.ReadRaw(ReadLittleEndian(first, reader)));
      const std::string text = document.ReadDocument();
      if (!document.ok()) reader.MarkFailed();
      return fmt::format("{} {}", kDocumentIntroducer, QuoteString(text));
    }
    default:
      reader.MarkFailed();
      return "";
  }
}

}  // namespace

uint64_t ReadLittleEndian(size_t size, ByteReader& reader) {
  uint64_t value = 0;
  if (size > sizeof(value)) reader.MarkFailed();
  reader.ReadRaw(size).copy(reinterpret_cast<char*>(&value), size);
  return value;
}

std::optional<std::string> ReadLiteral(const SourceColumn& column, const DataType& target_type,
                                       ByteReader& reader) {
  std::optional<std::string> literal = ReadSourceLiteral(column, target_type, reader);
  if (!literal) return literal;
  // The search for a row must compare a text column with a text.
  if (column.IsNumberStoredAsText(target_type)) return QuoteString(*literal);
  if (static_cast<FieldType>(column.type_code) == FieldType::kJson && target_type.IsString()) {
    return fmt::format("CONVERT({} USING utf8mb4) COLLATE utf8mb4_0900_bin", *literal);
  }
  return literal;
}

}  // namespace twinleaf::binlog

#include "binlog/json_encoding.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <string_view>
#include <utility>
#include <vector>

#include "binlog/column_encoding.h"
#include "binlog/event.h"
#include "mysql/constants.h"

namespace twinleaf::binlog {
namespace {

using mysql::FieldType;

struct EncodedValue {
  JsonTag tag{};
  std::string bytes;
};

EncodedValue EncodeValue(const JsonDocument& document);

EncodedValue EncodeScalar(JsonTag tag, uint64_t bits, size_t size) {
  EncodedValue value{tag};
  ByteWriter writer(&value.bytes);
  WriteLittleEndian(bits, size, writer);
  return value;
}

EncodedValue EncodeInteger(const JsonDocument& document) {
  const auto bits = document.get<uint64_t>();
  if (document.is_number_unsigned()) {
    if (bits <= UINT16_MAX) return EncodeScalar(JsonTag::kUint16, bits, 2);
    if (bits <= UINT32_MAX) return EncodeScalar(JsonTag::kUint32, bits, 4);
    return EncodeScalar(JsonTag::kUint64, bits, 8);
  }
  const auto number = document.get<int64_t>();
  if (std::in_range<int16_t>(number)) return EncodeScalar(JsonTag::kInt16, bits, 2);
  if (std::in_range<int32_t>(number)) return EncodeScalar(JsonTag::kInt32, bits, 4);
  return EncodeScalar(JsonTag::kInt64, bits, 8);
}

// Returns the type of what it has written.
FieldType WriteSqlScalar(JsonSqlType type, const std::string& text, ByteWriter& writer) {
  if (type == JsonSqlType::kDecimal) {
    const Decimal number = Decimal::Parse(text).value_or(Decimal());
    const int precision = std::max(number.GetIntegerDigits(), 1) + number.scale();
    writer.WriteFixed<uint8_t>(precision);
    writer.WriteFixed<uint8_t>(number.scale());
    WritePackedDecimal(number, precision, number.scale(), writer);
    return FieldType::kNewDecimal;
  }
  if (type == JsonSqlType::kTime) {
    writer.WriteFixed(PackTime(ParseTime(text).value_or(ParsedTime()).value));
    return FieldType::kTime;
  }
  if (type >= JsonSqlType::kBit) {
    constexpr std::string_view kPrefix = "base64:type";
    absl::Base64Unescape(text.substr(text.rfind(':') + 1), writer.output());
    return static_cast<FieldType>(std::strtoul(text.c_str() + kPrefix.size(), nullptr, 10));
  }
  writer.WriteFixed(PackDateTime(ParseDateTime(text).value_or(ParsedDateTime()).value));
  if (type == JsonSqlType::kDate) return FieldType::kDate;
  return type == JsonSqlType::kDateTime ? FieldType::kDateTime : FieldType::kTimestamp;
}

EncodedValue EncodeContainer(const JsonDocument& document) {
  std::vector<std::string_view> keys;
  std::vector<EncodedValue> values;
  for (auto element = document.begin(); element != document.end(); ++element) {
    if (document.is_object()) keys.push_back(element.key());
    values.push_back(EncodeValue(*element));
  }
  size_t offset_size = 2;
  const auto get_header_size = [&] {
    return 2 * offset_size + keys.size() * (offset_size + 2) + values.size() * (1 + offset_size);
  };
  const auto compute_size = [&] {
    size_t size = get_header_size();
    for (const std::string_view key : keys) size += key.size();
    for (const auto& [tag, bytes] : values) size += IsInlined(tag, offset_size) ? 0 : bytes.size();
    return size;
  };
  EncodedValue container{document.is_object() ? JsonTag::kSmallObject : JsonTag::kSmallArray};
  if (compute_size() > UINT16_MAX) {
    offset_size = 4;
    container.tag = document.is_object() ? JsonTag::kLargeObject : JsonTag::kLargeArray;
  }
  ByteWriter writer(&container.bytes);
  WriteLittleEndian(values.size(), offset_size, writer);
  WriteLittleEndian(compute_size(), offset_size, writer);
  std::string payload;
  const auto add_payload = [&](std::string_view bytes) {
    WriteLittleEndian(get_header_size() + payload.size(), offset_size, writer);
    payload.append(bytes);
  };
  for (const std::string_view key : keys) {
    add_payload(key);
    writer.WriteFixed<uint16_t>(key.size());
  }
  for (const auto& [tag, bytes] : values) {
    writer.WriteFixed(tag);
    if (IsInlined(tag, offset_size)) {
      container.bytes.append(bytes).append(offset_size - bytes.size(), '\0');
    } else {
      add_payload(bytes);
    }
  }
  container.bytes.append(payload);
  return container;
}

EncodedValue EncodeValue(const JsonDocument& document) {
  if (document.is_structured()) return EncodeContainer(document);
  if (document.is_null()) return EncodeScalar(JsonTag::kLiteral, 0, 1);
  if (document.is_boolean())
    return EncodeScalar(JsonTag::kLiteral, document.get<bool>() ? 1 : 2, 1);
  if (document.is_number_integer()) return EncodeInteger(document);
  if (document.is_number_float()) {
    return EncodeScalar(JsonTag::kDouble, std::bit_cast<uint64_t>(document.get<double>()), 8);
  }
  EncodedValue value{document.is_string() ? JsonTag::kString : JsonTag::kOpaque};
  ByteWriter writer(&value.bytes);
  std::string content = GetJsonString(document).value_or("");
  if (!document.is_string()) {
    ByteWriter content_writer(&content);
    writer.WriteFixed(
        WriteSqlScalar(GetJsonSqlType(document), std::exchange(content, {}), content_writer));
  }
  writer.WriteString(content);
  return value;
}

}  // namespace

std::string EncodeBinaryJson(const JsonDocument& document) {
  EncodedValue value = EncodeValue(document);
  return static_cast<char>(value.tag) + std::move(value.bytes);
}

}  // namespace twinleaf::binlog

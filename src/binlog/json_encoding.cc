#include "binlog/json_encoding.h"

#include <algorithm>
#include <bit>
#include <string_view>
#include <utility>
#include <vector>

#include "binlog/column_encoding.h"
#include "binlog/event.h"
#include "mysql/constants.h"
#include "types/json_binary_scalar.h"
#include "types/json_visitor.h"

namespace twinleaf::binlog {
namespace {

using mysql::FieldType;

struct EncodedValue {
  JsonTag tag{};
  std::string bytes;
};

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
    JsonBinaryScalar scalar = ParseJsonBinaryScalar(text);
    *writer.output() = std::move(scalar.bytes);
    return static_cast<FieldType>(scalar.field_type);
  }
  writer.WriteFixed(PackDateTime(ParseDateTime(text).value_or(ParsedDateTime()).value));
  if (type == JsonSqlType::kDate) return FieldType::kDate;
  return type == JsonSqlType::kDateTime ? FieldType::kDateTime : FieldType::kTimestamp;
}

// Collects the elements of an array or an object in a compact form.
class ContainerBuilder {
 public:
  explicit ContainerBuilder(bool is_object) : is_object_(is_object) {}

  void AddKey(std::string_view key) {
    ByteWriter(&keys_).WriteString(key);
    small_payload_size_ += key.size();
    large_payload_size_ += key.size();
  }

  void AddValue(const EncodedValue& value) {
    ByteWriter writer(&values_);
    writer.WriteFixed(value.tag);
    writer.WriteString(value.bytes);
    ++count_;
    if (!IsInlined(value.tag, 2)) small_payload_size_ += value.bytes.size();
    if (!IsInlined(value.tag, 4)) large_payload_size_ += value.bytes.size();
  }

  EncodedValue Encode() const {
    const bool is_large = GetHeaderSize(2) + small_payload_size_ > UINT16_MAX;
    const size_t offset_size = is_large ? 4 : 2;
    const size_t header_size = GetHeaderSize(offset_size);
    const size_t size = header_size + (is_large ? large_payload_size_ : small_payload_size_);
    EncodedValue container{is_object_ ? JsonTag::kSmallObject : JsonTag::kSmallArray};
    if (is_large) container.tag = is_object_ ? JsonTag::kLargeObject : JsonTag::kLargeArray;
    container.bytes.reserve(size + sizeof(JsonTag));
    ByteWriter writer(&container.bytes);
    WriteLittleEndian(count_, offset_size, writer);
    WriteLittleEndian(size, offset_size, writer);
    std::string payload;
    payload.reserve(size - header_size);
    const auto add_payload = [&](std::string_view bytes) {
      WriteLittleEndian(header_size + payload.size(), offset_size, writer);
      payload.append(bytes);
    };
    for (ByteReader reader(keys_); !reader.empty();) {
      const std::string_view key = reader.ReadString();
      add_payload(key);
      writer.WriteFixed<uint16_t>(key.size());
    }
    for (ByteReader reader(values_); !reader.empty();) {
      const auto tag = reader.ReadFixed<JsonTag>();
      const std::string_view bytes = reader.ReadString();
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

 private:
  size_t GetHeaderSize(size_t offset_size) const {
    return 2 * offset_size + count_ * (1 + offset_size + (is_object_ ? offset_size + 2 : 0));
  }

  bool is_object_;
  size_t count_ = 0;
  std::string keys_;    // Each after its size.
  std::string values_;  // Each after its tag and size.
  // With offsets of 2 and of 4 bytes.
  size_t small_payload_size_ = 0;
  size_t large_payload_size_ = 0;
};

// `document` is no container.
EncodedValue EncodeValue(const JsonDocument& document) {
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

class DocumentEncoder final : public JsonVisitor {
 public:
  void BeginContainer(bool is_object) override { containers_.emplace_back(is_object); }
  void EndContainer() override {
    EncodedValue value = containers_.back().Encode();
    containers_.pop_back();
    AddValue(std::move(value));
  }
  void VisitKey(std::string_view key) override { containers_.back().AddKey(key); }
  void VisitScalar(const JsonDocument& scalar) override { AddValue(EncodeValue(scalar)); }

  EncodedValue TakeResult() { return std::move(result_); }

 private:
  void AddValue(EncodedValue value) {
    if (!containers_.empty()) return containers_.back().AddValue(value);
    result_ = std::move(value);
  }

  std::vector<ContainerBuilder> containers_;  // Those that are open.
  EncodedValue result_;
};

}  // namespace

std::string EncodeBinaryJson(const Value& value) {
  DocumentEncoder encoder;
  EncodedValue result = VisitJson(value, encoder) ? encoder.TakeResult() : EncodeValue(nullptr);
  return static_cast<char>(result.tag) + std::move(result.bytes);
}

}  // namespace twinleaf::binlog

#include "binlog/json_encoding.h"

#include <unicode/utf8.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "binlog/column_encoding.h"
#include "binlog/event.h"
#include "io/fiber.h"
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

// The sections of a container with offsets of 4 bytes. Each entry has a size in place of an offset.
template <typename Bytes>
struct ContainerParts {
  Bytes key_entries;
  Bytes value_entries;
  Bytes keys;
  Bytes values;
};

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

  // Adds the elements to `parts`.
  void AppendElements(ContainerParts<std::string>& parts) const {
    ByteWriter key_writer(&parts.key_entries);
    for (ByteReader reader(keys_); !reader.empty();) {
      const std::string_view key = reader.ReadString();
      key_writer.WriteFixed<uint32_t>(key.size());
      key_writer.WriteFixed<uint16_t>(key.size());
      parts.keys.append(key);
    }
    ByteWriter value_writer(&parts.value_entries);
    for (ByteReader reader(values_); !reader.empty();) {
      const auto tag = reader.ReadFixed<JsonTag>();
      const std::string_view bytes = reader.ReadString();
      value_writer.WriteFixed(tag);
      if (IsInlined(tag, 4)) {
        parts.value_entries.append(bytes).append(4 - bytes.size(), '\0');
      } else {
        value_writer.WriteFixed<uint32_t>(bytes.size());
        parts.values.append(bytes);
      }
    }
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
  // With `parts`, the outermost container has no result, and its elements go there.
  explicit DocumentEncoder(ContainerParts<std::string>* parts = nullptr) : parts_(parts) {}

  void BeginContainer(bool is_object) override { containers_.emplace_back(is_object); }
  void EndContainer() override {
    if (parts_ != nullptr && containers_.size() == 1) return containers_[0].AppendElements(*parts_);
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

  ContainerParts<std::string>* parts_;
  std::vector<ContainerBuilder> containers_;  // Those that are open.
  EncodedValue result_;
};

// Returns the offset after the string that starts at `offset` of `text`, or npos.
size_t FindStringEnd(std::string_view text, size_t offset) {
  for (++offset; offset < text.size(); offset += text[offset] == '\\' ? 2 : 1) {
    if (text[offset] == '"') return offset + 1;
  }
  return std::string_view::npos;
}

// `text` starts inside a string. Returns the offset of its closing quote, or else the last offset
// that is inside neither an escape sequence nor a character.
size_t FindStringPieceEnd(std::string_view text) {
  size_t end = 0;
  for (size_t offset = 0; offset < text.size();) {
    if (!U8_IS_TRAIL(text[offset])) end = offset;
    if (text[offset] == '"') break;
    offset += text[offset] != '\\' ? 1 : text.substr(offset).starts_with("\\u") ? 6 : 2;
  }
  return end;
}

// `text` starts at an element of a container. Returns the offset of the closing bracket, or else of
// the last comma between its elements, or npos.
size_t FindElementsEnd(std::string_view text) {
  size_t end = std::string_view::npos;
  int depth = 0;
  for (size_t offset = 0; offset < text.size();) {
    const char character = text[offset];
    if (character == '[' || character == '{') ++depth;
    if ((character == ']' || character == '}') && depth-- == 0) return offset;
    if (character == ',' && depth == 0) end = offset;
    offset = character == '"' ? FindStringEnd(text, offset) : offset + 1;
  }
  return end;
}

// Divides the strings and containers that exceed kJsonWindowSize, and passes everything else to a
// DocumentEncoder.
class SpilledDocumentEncoder {
 public:
  SpilledDocumentEncoder(const SpilledRange& text, const JsonSpillContext& context)
      : text_(text), context_(context), text_reader_(text.bytes.get()) {}

  StatusOr<SpilledRange> Encode() {
    Pieces pieces;
    TL_ASSIGN_OR_RETURN(const JsonTag tag, EncodeLargeValue(/*depth=*/0, pieces));
    if (offset_ != text_.size) return MakeIndivisibleError();
    const auto output = std::make_shared<spill::SpilledBytes>();
    TL_RETURN_IF_ERROR(output->Append(std::string(1, static_cast<char>(tag)), context_.spiller));
    for (const Piece& piece : pieces) {
      TL_ASSIGN_OR_RETURN(const std::string bytes, ReadPiece(piece));
      TL_RETURN_IF_ERROR(output->Append(bytes, context_.spiller));
    }
    return SpilledRange{output, 0, output->size()};
  }

 private:
  // A range of `scratch_`, with the result of at most one window.
  struct Piece {
    uint64_t offset = 0;
    uint64_t size = 0;
  };
  using Pieces = std::vector<Piece>;

  static Status MakeIndivisibleError() {
    return MakeError(errors::kUnsupported, "The JSON text cannot be encoded in pieces");
  }

  static uint64_t SumSizes(const Pieces& pieces) {
    uint64_t size = 0;
    for (const Piece& piece : pieces) size += piece.size;
    return size;
  }

  Status AddPiece(std::string_view bytes, Pieces& pieces) {
    if (bytes.empty()) return OkStatus();
    pieces.push_back({scratch_.size(), bytes.size()});
    return scratch_.Append(bytes, scratch_spiller_);
  }

  StatusOr<std::string> ReadPiece(Piece piece) const {
    TL_RETURN_IF_ERROR(context_.check_interrupt());
    std::string bytes;
    TL_RETURN_IF_ERROR(
        spill::SpilledBytes::Reader(&scratch_).AppendRange(piece.offset, piece.size, &bytes));
    return bytes;
  }

  // Reads the text from `offset_` on into `window_`. Each worker keeps the freed pages of its last
  // conversion for a while, so a window is small unless one element needs more.
  Status ReadWindow(size_t max_size = kJsonWindowSize / 8) {
    TL_RETURN_IF_ERROR(context_.check_interrupt());
    window_.clear();
    return text_reader_.AppendRange(text_.offset + offset_,
                                    std::min<uint64_t>(max_size, text_.size - offset_), &window_);
  }

  Status VisitText(const std::string& text, DocumentEncoder& encoder) const {
    bool is_valid = false;
    io::RunOnWorker(*context_.environment.workers,
                    [&] { is_valid = VisitJson(Value::Json(text), encoder); });
    return is_valid ? OkStatus() : MakeIndivisibleError();
  }

  // The following functions start at `offset_`, and advance it past what they have encoded.

  StatusOr<JsonTag> EncodeLargeValue(int depth, Pieces& output) {
    TL_RETURN_IF_ERROR(ReadWindow());
    // Only spaces are skipped, because a tab marks an SQL scalar.
    const size_t start = window_.find_first_not_of(' ');
    if (start == std::string::npos) return MakeIndivisibleError();
    const char character = window_[start];
    offset_ += start + 1;
    if (character == '"') {
      TL_RETURN_IF_ERROR(EncodeString(output));
      return JsonTag::kString;
    }
    if ((character != '[' && character != '{') || depth >= kMaxJsonDepth) {
      return MakeIndivisibleError();
    }
    TL_RETURN_IF_ERROR(EncodeContainer(/*is_object=*/character == '{', depth, output));
    return character == '{' ? JsonTag::kLargeObject : JsonTag::kLargeArray;
  }

  Status EncodeString(Pieces& output) {
    Pieces content;
    for (bool is_last = false; !is_last;) {
      TL_RETURN_IF_ERROR(ReadWindow());
      const size_t end = FindStringPieceEnd(window_);
      is_last = window_[end] == '"';
      if (end == 0 && !is_last) return MakeIndivisibleError();
      DocumentEncoder encoder;
      TL_RETURN_IF_ERROR(VisitText('"' + window_.substr(0, end) + '"', encoder));
      const EncodedValue value = encoder.TakeResult();
      TL_RETURN_IF_ERROR(AddPiece(ByteReader(value.bytes).ReadString(), content));
      offset_ += end + (is_last ? 1 : 0);
    }
    std::string header;
    ByteWriter(&header).WriteVarint(SumSizes(content));
    TL_RETURN_IF_ERROR(AddPiece(header, output));
    output.insert(output.end(), content.begin(), content.end());
    return OkStatus();
  }

  Status EncodeContainer(bool is_object, int depth, Pieces& output) {
    ContainerParts<Pieces> parts;
    for (char separator = ','; separator != (is_object ? '}' : ']'); ++offset_) {
      if (separator != ',') return MakeIndivisibleError();
      TL_RETURN_IF_ERROR(ReadWindow());
      size_t end = FindElementsEnd(window_);
      if (end == std::string::npos) {
        TL_RETURN_IF_ERROR(ReadWindow(kJsonWindowSize));
        end = FindElementsEnd(window_);
      }
      if (end != std::string::npos) {
        TL_RETURN_IF_ERROR(AddElements(is_object, window_.substr(0, end), parts));
        separator = window_[end];
        offset_ += end;
      } else {
        TL_RETURN_IF_ERROR(AddLargeElement(is_object, depth, parts));
        TL_RETURN_IF_ERROR(ReadWindow());
        separator = window_[0];
      }
    }
    return JoinParts(parts, output);
  }

  Status AddLargeElement(bool is_object, int depth, ContainerParts<Pieces>& parts) {
    if (is_object) {
      const size_t key_start = window_.find('"');
      const size_t key_end =
          key_start == std::string::npos ? key_start : FindStringEnd(window_, key_start);
      if (key_end == std::string::npos || window_[key_end] != ':') return MakeIndivisibleError();
      TL_RETURN_IF_ERROR(AddElements(is_object, window_.substr(0, key_end) + ": null", parts));
      parts.value_entries.pop_back();  // That of the null.
      offset_ += key_end + 1;
    }
    Pieces value;
    TL_ASSIGN_OR_RETURN(const JsonTag tag, EncodeLargeValue(depth + 1, value));
    std::string entry;
    ByteWriter(&entry).WriteFixed(tag);
    ByteWriter(&entry).WriteFixed<uint32_t>(SumSizes(value));
    parts.values.insert(parts.values.end(), value.begin(), value.end());
    return AddPiece(entry, parts.value_entries);
  }

  // `text` has whole elements of a container.
  Status AddElements(bool is_object, const std::string& text, ContainerParts<Pieces>& parts) {
    ContainerParts<std::string> elements;
    DocumentEncoder encoder(&elements);
    TL_RETURN_IF_ERROR(VisitText(is_object ? '{' + text + '}' : '[' + text + ']', encoder));
    TL_RETURN_IF_ERROR(AddPiece(elements.key_entries, parts.key_entries));
    TL_RETURN_IF_ERROR(AddPiece(elements.value_entries, parts.value_entries));
    TL_RETURN_IF_ERROR(AddPiece(elements.keys, parts.keys));
    return AddPiece(elements.values, parts.values);
  }

  Status JoinParts(const ContainerParts<Pieces>& parts, Pieces& output) {
    constexpr size_t kValueEntrySize = sizeof(JsonTag) + sizeof(uint32_t);
    const uint64_t count = SumSizes(parts.value_entries) / kValueEntrySize;
    const uint64_t entry_size = SumSizes(parts.key_entries) + SumSizes(parts.value_entries);
    const uint64_t payload_size = SumSizes(parts.keys) + SumSizes(parts.values);
    // With offsets of 2 bytes, the entries would take at least half of their size.
    if (entry_size / 2 + payload_size <= UINT16_MAX) return MakeIndivisibleError();
    uint64_t payload_offset = 2 * sizeof(uint32_t) + entry_size;
    std::string header;
    ByteWriter(&header).WriteFixed<uint32_t>(count);
    ByteWriter(&header).WriteFixed<uint32_t>(payload_offset + payload_size);
    TL_RETURN_IF_ERROR(AddPiece(header, output));
    for (const bool are_keys : {true, false}) {
      for (const Piece& piece : are_keys ? parts.key_entries : parts.value_entries) {
        TL_ASSIGN_OR_RETURN(const std::string entries, ReadPiece(piece));
        TL_RETURN_IF_ERROR(AddPiece(AssignOffsets(entries, are_keys, payload_offset), output));
      }
    }
    output.insert(output.end(), parts.keys.begin(), parts.keys.end());
    output.insert(output.end(), parts.values.begin(), parts.values.end());
    return OkStatus();
  }

  // Replaces the sizes in `entries` with offsets, and advances `payload_offset` by them.
  static std::string AssignOffsets(std::string_view entries, bool are_keys,
                                   uint64_t& payload_offset) {
    std::string result;
    ByteWriter writer(&result);
    for (ByteReader reader(entries); !reader.empty();) {
      const JsonTag tag = are_keys ? JsonTag::kString : reader.ReadFixed<JsonTag>();
      if (!are_keys) writer.WriteFixed(tag);
      const auto field = reader.ReadFixed<uint32_t>();
      writer.WriteFixed<uint32_t>(
          IsInlined(tag, 4) ? field : std::exchange(payload_offset, payload_offset + field));
      if (are_keys) writer.WriteFixed(reader.ReadFixed<uint16_t>());
    }
    return result;
  }

  const SpilledRange& text_;
  const JsonSpillContext& context_;
  spill::SpilledBytes::Reader text_reader_;
  uint64_t offset_ = 0;  // In `text_`.
  std::string window_;
  // A separate file is deleted at the end.
  spill::ChunkSpiller scratch_spiller_{&context_.environment, /*threshold=*/0};
  spill::SpilledBytes scratch_;
};

}  // namespace

std::string EncodeBinaryJson(const Value& value) {
  DocumentEncoder encoder;
  EncodedValue result = VisitJson(value, encoder) ? encoder.TakeResult() : EncodeValue(nullptr);
  return static_cast<char>(result.tag) + std::move(result.bytes);
}

StatusOr<SpilledRange> EncodeSpilledJson(const SpilledRange& text,
                                         const JsonSpillContext& context) {
  return SpilledDocumentEncoder(text, context).Encode();
}

}  // namespace twinleaf::binlog

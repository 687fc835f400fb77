#ifndef TWINLEAF_TRANSACTION_PROTOCOL_CODEC_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_CODEC_H_

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

#include "access/program.h"
#include "base/bytes.h"
#include "base/status.h"

// Declares the fields of a struct that Encode() and Decode() process, in this order.
#define TL_ENCODED_FIELDS(...)                       \
  auto GetFields() { return std::tie(__VA_ARGS__); } \
  auto GetFields() const { return std::tie(__VA_ARGS__); }

// The same for a struct whose fields follow those of `Base`.
#define TL_ENCODED_FIELDS_AFTER(Base, ...)                                      \
  auto GetFields() { return std::tie(static_cast<Base&>(*this), __VA_ARGS__); } \
  auto GetFields() const { return std::tie(static_cast<const Base&>(*this), __VA_ARGS__); }

// The encoding of messages, record headers and metadata values. Unlike Protobuf, it decodes without
// allocating: strings are views into the input, and lists of one element are inline.
namespace twinleaf::transaction {

template <typename T>
using List = absl::InlinedVector<T, 1>;

using PartitionList = absl::InlinedVector<PartitionId, 4>;
using TableVersionList = absl::InlinedVector<access::TableVersion, 4>;

// Collects small fields on the stack, because each append to a string checks and stores its size.
class FieldWriter {
 public:
  explicit FieldWriter(ByteWriter& output) : output_(output) {}

  // Unsigned integers, booleans and enums are varints.
  template <typename T>
  void Write(const T& value) {
    if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
      WriteVarint(static_cast<uint64_t>(value));
    } else if constexpr (std::is_same_v<T, std::string_view>) {
      WriteVarint(value.size());
      if (value.size() <= sizeof(buffer_) - size_) {
        size_ += value.copy(buffer_ + size_, value.size());
        return;
      }
      Flush();
      output_.WriteRaw(value);
    } else if constexpr (std::is_same_v<T, Status>) {
      if (value.ok()) return WriteVarint(1);  // As WriteStatus() does.
      Flush();
      WriteStatus(value, output_);
    } else if constexpr (std::is_same_v<T, access::TableVersion>) {
      WriteVarint(value.table_id);
      WriteVarint(value.version);
    } else if constexpr (requires { value.GetFields(); }) {
      std::apply([&](const auto&... fields) { (Write(fields), ...); }, value.GetFields());
    } else {
      WriteVarint(value.size());
      for (const auto& element : value) Write(element);
    }
  }

  // Writes `kSize` zero bytes, which the caller overwrites later. It must be the first call.
  template <size_t kSize>
  void ReservePrefix() {
    std::fill_n(buffer_, kSize, 0);
    size_ = kSize;
  }

  void Flush() {
    if (size_ != 0) output_.WriteRaw({buffer_, std::exchange(size_, 0)});
  }

 private:
  static constexpr size_t kMaxVarintSize = 10;

  [[gnu::always_inline]] void WriteVarint(uint64_t value) {
    if (size_ + kMaxVarintSize > sizeof(buffer_)) [[unlikely]] {
      Flush();
    }
    size_t size = size_;
    for (; value >= 0x80; value >>= 7) buffer_[size++] = static_cast<char>(value | 0x80);
    buffer_[size] = static_cast<char>(value);
    size_ = size + 1;
  }

  ByteWriter& output_;
  size_t size_ = 0;
  char buffer_[256];
};

template <typename T>
void Encode(const T& value, ByteWriter& writer) {
  FieldWriter fields(writer);
  fields.Write(value);
  fields.Flush();
}

// Appends the encodings of `values` to `output` as one string: their size, and then their bytes.
template <typename... Values>
void EncodeAsString(std::string* output, const Values&... values) {
  const size_t start = output->size();
  ByteWriter writer(output);
  FieldWriter fields(writer);
  fields.ReservePrefix<1>();
  (fields.Write(values), ...);
  fields.Flush();
  const size_t size = output->size() - start - 1;
  if (size < 0x80) {
    (*output)[start] = static_cast<char>(size);
    return;
  }
  std::string prefix;
  ByteWriter(&prefix).WriteVarint(size);
  output->replace(start, 1, prefix);
}

// Most fields take one byte, and need no call.
[[gnu::always_inline]] inline uint64_t DecodeVarint(ByteReader& reader) {
  if (reader.empty() || static_cast<uint8_t>(reader.remaining().front()) >= 0x80) {
    return reader.ReadVarint();
  }
  return static_cast<uint8_t>(reader.ReadRaw(1).front());
}

// The caller tests reader.ok(). An enum can receive a value that it does not name.
template <typename T>
void Decode(ByteReader& reader, T& value) {
  if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
    value = static_cast<T>(DecodeVarint(reader));
  } else if constexpr (std::is_same_v<T, std::string_view>) {
    value = reader.ReadRaw(DecodeVarint(reader));
  } else if constexpr (std::is_same_v<T, Status>) {
    value = ReadStatus(reader);
  } else if constexpr (std::is_same_v<T, access::TableVersion>) {
    value = {static_cast<TableId>(reader.ReadVarint()), reader.ReadVarint()};
  } else if constexpr (requires { value.GetFields(); }) {
    std::apply([&](auto&... fields) { (Decode(reader, fields), ...); }, value.GetFields());
  } else {
    for (size_t count = reader.ReadCount(); count > 0 && reader.ok(); --count) {
      Decode(reader, value.emplace_back());
    }
  }
}

// Decodes a struct that takes all of `bytes`, and returns false if they are malformed. Trailing
// fields are optional: those that `bytes` lacks keep their values, and further bytes are ignored.
// So such a struct can gain fields at its end. The structs nested in it cannot.
template <typename T>
bool DecodeFields(std::string_view bytes, T& value) {
  ByteReader reader(bytes);
  std::apply([&](auto&... fields) { ((reader.empty() ? void() : Decode(reader, fields)), ...); },
             value.GetFields());
  return reader.ok();
}

// Calls `visit(view)` for each string of `value`.
template <typename T, typename Visitor>
void VisitStrings(T& value, const Visitor& visit) {
  if constexpr (std::is_same_v<T, std::string_view>) {
    visit(value);
  } else if constexpr (requires { value.GetFields(); }) {
    std::apply([&](auto&... fields) { (VisitStrings(fields, visit), ...); }, value.GetFields());
  } else if constexpr (requires { value.begin(); }) {
    for (auto& element : value) VisitStrings(element, visit);
  }
}

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_CODEC_H_

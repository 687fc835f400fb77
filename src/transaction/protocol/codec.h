#ifndef TWINLEAF_TRANSACTION_PROTOCOL_CODEC_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_CODEC_H_

#include <absl/container/inlined_vector.h>

#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

#include "base/bytes.h"
#include "base/status.h"

// Declares the fields of a struct that Encode() and Decode() process, in this order.
#define TL_ENCODED_FIELDS(...)                       \
  auto GetFields() { return std::tie(__VA_ARGS__); } \
  auto GetFields() const { return std::tie(__VA_ARGS__); }

// The encoding of messages and metadata values. Unlike Protobuf, it decodes without allocating:
// strings are views into the input, and lists of one element are inline.
namespace twinleaf::transaction {

template <typename T>
using List = absl::InlinedVector<T, 1>;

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
      if (value.empty()) return;
      Flush();
      output_.WriteRaw(value);
    } else if constexpr (std::is_same_v<T, Status>) {
      Flush();
      WriteStatus(value, output_);
    } else if constexpr (requires { value.GetFields(); }) {
      std::apply([&](const auto&... fields) { (Write(fields), ...); }, value.GetFields());
    } else {
      WriteVarint(value.size());
      for (const auto& element : value) Write(element);
    }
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

// The caller tests reader.ok(). An enum can receive a value that it does not name.
template <typename T>
void Decode(ByteReader& reader, T& value) {
  if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
    value = static_cast<T>(reader.ReadVarint());
  } else if constexpr (std::is_same_v<T, std::string_view>) {
    value = reader.ReadString();
  } else if constexpr (std::is_same_v<T, Status>) {
    value = ReadStatus(reader);
  } else if constexpr (requires { value.GetFields(); }) {
    std::apply([&](auto&... fields) { (Decode(reader, fields), ...); }, value.GetFields());
  } else {
    for (size_t count = reader.ReadCount(); count > 0 && reader.ok(); --count) {
      Decode(reader, value.emplace_back());
    }
  }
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

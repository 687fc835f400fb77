#ifndef TWINLEAF_TYPES_VALUE_TAGS_H_
#define TWINLEAF_TYPES_VALUE_TAGS_H_

#include <array>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "types/value.h"

// The tags of types/row_encoding.h. Internal to this library.
namespace twinleaf {

// The first byte of a value gives its kind and, for all but long strings, its size. Numbers are
// little-endian.
enum ValueTag : uint8_t {
  kNullTag = 0x00,
  kIntTag = 0x01,   // Plus the size less 1; 1 to 8 bytes of two's complement.
  kUintTag = 0x09,  // Plus the size less 1; 1 to 8 bytes.
  kDoubleTag = 0x11,
  kDateTag = 0x12,  // The upper 4 bytes of the packed form.
  kDateTimeTag = 0x13,
  kTimestampTag = 0x14,
  kTimeTag = 0x15,
  kLongStringTag = 0x16,   // A varint size and the bytes. A short one is Value::IsMarked().
  kJsonTag = 0x17,         // Likewise.
  kLongDecimalTag = 0x18,  // Likewise, as text.
  kDecimalTag = 0x20,      // Plus the size less 1; the scale, then 1 to 8 bytes of coefficient.
  kSmallIntTag = 0x40,     // Plus the value, from 0 to 63.
  kShortStringTag = 0x80,  // Plus the size, from 0 to 127.
};

inline constexpr uint8_t kPrefixedSize = 0xfe;
inline constexpr uint8_t kInvalidSize = 0xff;

// The number of bytes that follow each tag.
inline constexpr auto kPayloadSizes = [] {
  std::array<uint8_t, 256> sizes{};
  for (int tag = 1; tag < kSmallIntTag; ++tag) sizes[tag] = kInvalidSize;
  for (int size = 1; size <= 8; ++size) {
    sizes[kIntTag + size - 1] = sizes[kUintTag + size - 1] = size;
    sizes[kDecimalTag + size - 1] = size + 1;
  }
  sizes[kDoubleTag] = sizes[kDateTimeTag] = sizes[kTimestampTag] = sizes[kTimeTag] = 8;
  sizes[kDateTag] = 4;
  sizes[kLongStringTag] = sizes[kJsonTag] = sizes[kLongDecimalTag] = kPrefixedSize;
  for (int size = 0; size < 0x80; ++size) sizes[kShortStringTag + size] = size;
  return sizes;
}();

// Of the tags from kDoubleTag to kTimeTag.
inline constexpr std::array kFixedSizeKinds = {ValueKind::kDouble, ValueKind::kDate,
                                               ValueKind::kDateTime, ValueKind::kTimestamp,
                                               ValueKind::kTime};

[[gnu::always_inline]] inline std::string_view ReadPayload(uint8_t tag, ByteReader& reader) {
  const uint8_t size = kPayloadSizes[tag];
  if (size < kPrefixedSize) [[likely]] {
    return reader.ReadRaw(size);
  }
  if (size == kPrefixedSize) return reader.ReadString();
  reader.MarkFailed();
  return {};
}

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_VALUE_TAGS_H_

#ifndef TWINLEAF_TYPES_VALUE_HEADER_H_
#define TWINLEAF_TYPES_VALUE_HEADER_H_

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "types/value.h"

// For code that passes over values in the format of types/row_encoding.h without loading them.
namespace twinleaf {

struct ValueHeader {
  static constexpr size_t kMaxSize = 11;

  uint64_t payload_size = 0;
  // kString or kJson if the payload is the bytes of a long value of that kind, and otherwise kNull.
  ValueKind long_kind = ValueKind::kNull;
};

// Reads up to the payload of a value. Invalid input marks the reader as failed.
ValueHeader ReadValueHeader(ByteReader& reader);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_VALUE_HEADER_H_

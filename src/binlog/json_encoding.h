#ifndef TWINLEAF_BINLOG_JSON_ENCODING_H_
#define TWINLEAF_BINLOG_JSON_ENCODING_H_

#include <cstdint>
#include <string>

#include "types/json.h"

namespace twinleaf::binlog {

// The first byte of a value in MySQL's binary JSON format. A small container has 16-bit offsets.
enum class JsonTag : uint8_t {
  kSmallObject = 0,
  kLargeObject = 1,
  kSmallArray = 2,
  kLargeArray = 3,
  kLiteral = 4,
  kInt16 = 5,
  kUint16 = 6,
  kInt32 = 7,
  kUint32 = 8,
  kInt64 = 9,
  kUint64 = 10,
  kDouble = 11,
  kString = 12,
  kOpaque = 15,
};

// Returns whether a container stores a value in place of its offset.
inline bool IsInlined(JsonTag tag, size_t offset_size) {
  return tag >= JsonTag::kLiteral &&
         tag <= (offset_size == 2 ? JsonTag::kUint16 : JsonTag::kUint32);
}

// `value` is a kJson value. It needs memory of about twice the size of the result.
std::string EncodeBinaryJson(const Value& value);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_JSON_ENCODING_H_

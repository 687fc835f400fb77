#ifndef TWINLEAF_BINLOG_JSON_ENCODING_H_
#define TWINLEAF_BINLOG_JSON_ENCODING_H_

#include <cstdint>
#include <functional>
#include <string>

#include "binlog/event.h"
#include "io/environment.h"
#include "spill/chunk_buffer.h"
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

// `value` is a kJson value. It needs memory of up to eight times the size of its text.
std::string EncodeBinaryJson(const Value& value);

// The most text that EncodeSpilledJson() converts at a time.
inline constexpr size_t kJsonWindowSize = size_t{512} << 10;

struct JsonSpillContext {
  const io::Environment& environment;
  spill::ChunkSpiller& spiller;             // For the result.
  std::function<Status()> check_interrupt;  // Called for each window. Its error ends the encoding.
};

// Returns the bytes of EncodeBinaryJson() for the text of a kJson value. Needs a fiber. Returns
// errors::kUnsupported if the text cannot be divided: if a key or an SQL scalar has about the size
// of a window or more, or the document is small or invalid.
StatusOr<SpilledRange> EncodeSpilledJson(const SpilledRange& text, const JsonSpillContext& context);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_JSON_ENCODING_H_

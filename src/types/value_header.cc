#include "types/value_header.h"

#include "types/value_tags.h"

namespace twinleaf {

ValueHeader ReadValueHeader(ByteReader& reader) {
  const auto tag = reader.ReadFixed<uint8_t>();
  const uint8_t size = kPayloadSizes[tag];
  if (size == kInvalidSize) reader.MarkFailed();
  ValueHeader header{size == kPrefixedSize ? reader.ReadVarint() : size};
  if (tag == kLongStringTag) header.long_kind = ValueKind::kString;
  if (tag == kJsonTag) header.long_kind = ValueKind::kJson;
  return header;
}

}  // namespace twinleaf

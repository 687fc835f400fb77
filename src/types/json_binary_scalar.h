#ifndef TWINLEAF_TYPES_JSON_BINARY_SCALAR_H_
#define TWINLEAF_TYPES_JSON_BINARY_SCALAR_H_

#include <string>
#include <string_view>

#include "types/json.h"

namespace twinleaf {

struct JsonBinaryScalar {
  int field_type = 0;  // MySQL's number for the SQL type that the value had.
  std::string bytes;
};

JsonDocument MakeJsonBinaryScalar(int field_type, std::string_view bytes);

// `text` is the result of GetJsonString() for a scalar of JsonSqlType::kBit or JsonSqlType::kBlob.
JsonBinaryScalar ParseJsonBinaryScalar(std::string_view text);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_JSON_BINARY_SCALAR_H_

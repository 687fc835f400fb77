#ifndef TWINLEAF_MYSQL_PARAMETERS_H_
#define TWINLEAF_MYSQL_PARAMETERS_H_

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "mysql/constants.h"
#include "types/value.h"

// The values that clients send in the binary protocol.
namespace twinleaf::mysql {

struct ParameterType {
  FieldType type = FieldType::kNull;
  bool is_unsigned = false;
};

// What a prepared statement remembers between the client's messages.
struct ParameterState {
  uint16_t count = 0;
  // Clients send the types only when they change. Query attributes follow the parameters.
  absl::InlinedVector<ParameterType, 8> types;
  // The parameters whose type is a BLOB, in ascending order. Their values are not text.
  std::vector<uint32_t> blob_indexes;
  // From COM_STMT_SEND_LONG_DATA, by parameter index.
  std::map<uint16_t, std::string> long_data;
};

// Decodes a COM_STMT_EXECUTE, given the `arguments` after its statement id, into `state->count`
// values. It ignores query attributes.
Status ReadParameters(std::string_view arguments, uint32_t capabilities, ParameterState* state,
                      Row* values);

// Returns whether the same `arguments` ask for a read-only cursor.
inline bool RequestsCursor(std::string_view arguments) {
  return !arguments.empty() && (arguments[0] & 0x01) != 0;
}

// Converts the text among `*values` from latin1. Parameters of the BLOB types are not text.
// Returns whether any value has changed.
bool DecodeLatin1Parameters(const ParameterState& state, Row* values);

// Returns the SQL text of a COM_QUERY, given the `arguments` after its command byte.
StatusOr<std::string_view> ReadQueryText(std::string_view arguments, uint32_t capabilities);

}  // namespace twinleaf::mysql

#endif  // TWINLEAF_MYSQL_PARAMETERS_H_

#ifndef TWINLEAF_EXPRESSION_FUNCTIONS_JSON_BUILDER_H_
#define TWINLEAF_EXPRESSION_FUNCTIONS_JSON_BUILDER_H_

#include <map>
#include <string>
#include <string_view>

#include "expression/call_cost.h"
#include "types/json.h"

namespace twinleaf::expression {

// Builds either an array or an object as text, which is much smaller than a tree, within the node's
// memory budget. The errors are those of MakeJsonValue() and ReserveResultMemory().
class JsonBuilder {
 public:
  Status AddElement(JsonDocument element);
  // Replaces an earlier member with that `key`.
  Status SetMember(std::string_view key, JsonDocument member);
  // Returns NULL if nothing was added. Call it once.
  StatusOr<Value> TakeValue();

 private:
  std::string text_;  // Without the closing bracket.
  std::map<std::string, std::string, JsonKeyOrder> members_;
  size_t members_size_ = 0;
  MemoryReservation memory_;
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_FUNCTIONS_JSON_BUILDER_H_

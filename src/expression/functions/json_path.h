#ifndef TWINLEAF_EXPRESSION_FUNCTIONS_JSON_PATH_H_
#define TWINLEAF_EXPRESSION_FUNCTIONS_JSON_PATH_H_

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "types/json.h"

namespace twinleaf::expression {

// A parsed path expression such as $.items[last].name. Internal to this library.
struct JsonPath {
  struct Index {
    // The result is negative or past the end if the array has no such element.
    int64_t Resolve(size_t array_size) const {
      return from_end ? static_cast<int64_t>(array_size) - 1 - offset : offset;
    }

    int64_t offset = 0;
    bool from_end = false;
  };

  struct Step {
    enum class Kind : uint8_t { kMember, kElement, kAnyMember, kAnyElement, kRange, kDescendants };

    Kind kind = Kind::kMember;
    std::string key;  // Of kMember.
    Index first;      // Of kElement and kRange.
    Index last;
  };

  // The error is 3143.
  static StatusOr<JsonPath> Parse(std::string_view text);

  // Returns the step to the member `key`, quoted if it is no identifier.
  static std::string FormatMemberStep(const std::string& key);

  // Returns whether the path can match several values.
  bool HasWildcard() const;

  // Returns the distinct matches, in document order.
  std::vector<JsonDocument*> Find(JsonDocument& root) const;

  std::vector<Step> steps;
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_FUNCTIONS_JSON_PATH_H_

#ifndef TWINLEAF_ACCESS_INCREMENT_H_
#define TWINLEAF_ACCESS_INCREMENT_H_

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

// Additions to numbers inside a stored value. They commute, so several open transactions can have
// them on one key. See journal/design/concurrent-increments.md.
namespace twinleaf::access {

struct Increment {
  uint32_t field = 0;
  int64_t amount = 0;  // Zero only requires that the field stays within the bounds.
  // The bounds of the field just after this addition, in whichever order the increments commit.
  int64_t min_result = std::numeric_limits<int64_t>::min();
  int64_t max_result = std::numeric_limits<int64_t>::max();
  // Unless the field is within these bounds before the addition, the update does not apply at all.
  int64_t min_matching_value = std::numeric_limits<int64_t>::min();
  int64_t max_matching_value = std::numeric_limits<int64_t>::max();
};

enum class IncrementResult : uint8_t {
  kApplied,
  kUnchanged,  // Applied, and all amounts are zero.
  kNoMatch,    // A field is outside its matching values, however other transactions end.
  kNeedsLock,  // Nothing is known. The caller must lock the key and read it.
};

// Finds the numbers in a stored value, without a schema. Thread-safe.
struct FieldCodec {
  // Returns nothing unless `value` has `field`, as a number that fits the result.
  std::optional<int64_t> (*get_field)(std::string_view value, uint32_t field) = nullptr;
  // Requires that get_field() finds `field`, and that the sum is within its range.
  void (*add_to_field)(uint32_t field, int64_t amount, std::string* value) = nullptr;
};

}  // namespace twinleaf::access

#endif  // TWINLEAF_ACCESS_INCREMENT_H_

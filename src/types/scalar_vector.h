#ifndef TWINLEAF_TYPES_SCALAR_VECTOR_H_
#define TWINLEAF_TYPES_SCALAR_VECTOR_H_

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "types/value.h"

namespace twinleaf {

inline constexpr size_t kMaxVectorSize = 128;

// How 64-bit scalars stand for values: as the number of an integer, which is below 2^63, the
// coefficient of a decimal, the bits of a double, the packed form of a date or time, or an index
// into `dictionary`.
struct ScalarFormat {
  bool operator==(const ScalarFormat&) const = default;

  bool IsInteger() const { return kind == ValueKind::kInt || kind == ValueKind::kUint; }
  bool IsExactNumber() const { return IsInteger() || kind == ValueKind::kDecimal; }
  bool IsTemporal() const { return kind >= ValueKind::kDate && kind <= ValueKind::kTime; }

  // Returns whether `value.GetInt()` is the scalar of the number, date or time `value`.
  bool Represents(const Value& value) const {
    return value.IsScalar(kind, scale) && (kind != ValueKind::kUint || value.GetInt() >= 0);
  }

  void DecodeScalar(int64_t scalar, Value* value) const {
    if (dictionary != nullptr) {
      *value = (*dictionary)[scalar];
    } else if (kind == ValueKind::kDecimal) {
      value->SetDecimal(scalar, scale);
    } else {
      value->SetScalar(kind, scalar);
    }
  }

  ValueKind kind = ValueKind::kNull;  // kNull only if all values are NULL.
  uint8_t scale = 0;
  const Row* dictionary = nullptr;  // Set for kString and kJson.
};

// The values of one column or expression for the rows of a batch, whose owner knows their number.
struct ScalarVector {
  void DecodeValue(size_t index, Value* value) const {
    is_null[index] != 0 ? value->SetNull() : format.DecodeScalar(scalars[index], value);
  }

  // Gives all rows the value of the first.
  void RepeatFirstValue() {
    std::ranges::fill(scalars, int64_t{scalars[0]});
    std::ranges::fill(is_null, uint8_t{is_null[0]});
  }

  ScalarFormat format;
  std::array<uint8_t, kMaxVectorSize> is_null{};  // Each is 0 or 1.
  std::array<int64_t, kMaxVectorSize> scalars{};  // Zero for NULL.
};

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_SCALAR_VECTOR_H_

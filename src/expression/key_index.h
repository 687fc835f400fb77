#ifndef TWINLEAF_EXPRESSION_KEY_INDEX_H_
#define TWINLEAF_EXPRESSION_KEY_INDEX_H_

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/status.h"
#include "types/data_type.h"
#include "types/value.h"

namespace twinleaf::expression {

// Where a row has the parts of a key, and their types.
class KeyLayout {
 public:
  struct Part {
    uint32_t slot = 0;
    DataType type;
  };

  KeyLayout() = default;
  // The key is the values at `slots` of rows whose types are `row_types`.
  KeyLayout(std::span<const DataType> row_types, std::span<const uint32_t> slots);

  // Adds a part whose slot is its index.
  void AddPart(DataType type) {
    parts_.push_back({static_cast<uint32_t>(parts_.size()), std::move(type)});
  }

  std::span<const Part> parts() const { return parts_; }

 private:
  std::vector<Part> parts_;
};

// Numbers the distinct keys that it is given, from 0. Keys are compared under their types'
// collations, and NULL equals NULL.
//
// A key of one integer, short decimal, date or time is hashed as it is. Other keys are encoded
// first, which is expensive for text, so while there are few of them a cache of recent values
// stands before that.
class KeyIndex {
 public:
  static constexpr size_t kNotFound = std::numeric_limits<size_t>::max();

  // `layout` must outlive this object.
  explicit KeyIndex(const KeyLayout& layout) : parts_(layout.parts()) {}

  size_t size() const { return size_; }

  size_t Find(RowView row) { return LookUpKey</*ShouldInsert=*/false>(row); }
  // A new key gets the previous size().
  size_t FindOrInsert(RowView row) { return LookUpKey</*ShouldInsert=*/true>(row); }

  // Returns bytes that are equal exactly for equal keys, and valid until the next call.
  std::string_view EncodeKey(RowView row);
  // Visits that encoding and the number of each key, in any order.
  Status VisitKeys(absl::FunctionRef<Status(std::string_view key, size_t index)> visit) const;

  // Includes the room that the next growth of the tables takes.
  size_t GetHeapSize() const { return heap_size_; }
  // Only for reserving room.
  auto& scalar_table() { return scalar_indexes_; }
  auto& encoded_table() { return encoded_indexes_; }

 private:
  // Returns whether `value` is identified by GetInt(), as its key is.
  static bool IsSignedScalar(const Value& value) {
    const ValueKind kind = value.kind();
    return kind == ValueKind::kInt || (kind >= ValueKind::kDate && kind <= ValueKind::kTime) ||
           (kind == ValueKind::kUint && value.GetInt() >= 0);
  }

  // Returns false if the key of `row` must be encoded.
  bool GetScalarKey(RowView row, int64_t* scalar) const {
    if (parts_.size() != 1) return false;
    const Value& value = row[parts_[0].slot];
    *scalar = value.GetInt();
    return IsSignedScalar(value) ||
           (value.kind() == ValueKind::kDecimal && GetCoefficient(value.GetDecimal(), scalar));
  }
  // Returns false unless `number` is exact with the scale of the key's type, and then has 64 bits.
  bool GetCoefficient(const Decimal& number, int64_t* coefficient) const;

  template <bool ShouldInsert>
  size_t LookUpKey(RowView row) {
    int64_t scalar = 0;
    if (!GetScalarKey(row, &scalar)) return LookUpInCache(row, ShouldInsert);
    if (const auto found = scalar_indexes_.find(scalar); found != scalar_indexes_.end()) {
      return found->second;
    }
    return ShouldInsert ? InsertScalar(scalar) : kNotFound;
  }

  size_t InsertScalar(int64_t scalar);
  size_t LookUpInCache(RowView row, bool should_insert);
  size_t LookUpEncodedKey(RowView row, bool should_insert);
  void EncodeParts(RowView row);  // Into `key_`.
  void ResizeCache();

  std::span<const KeyLayout::Part> parts_;
  size_t size_ = 0;
  size_t heap_size_ = 0;
  absl::flat_hash_map<int64_t, size_t> scalar_indexes_;
  absl::flat_hash_map<std::string, size_t> encoded_indexes_;
  std::string key_;
  // The lookups that had to encode their key.
  size_t miss_count_ = 0;
  // The size is zero or a power of two.
  std::vector<size_t> cached_indexes_;
  Row cached_values_;
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_KEY_INDEX_H_

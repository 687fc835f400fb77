#include "expression/key_index.h"

#include <algorithm>
#include <bit>

#include "types/key_encoding.h"

namespace twinleaf::expression {
namespace {

// A table is at least 7/16 full, and holds its old array as well while it grows.
constexpr size_t kSlotsPerKey = 3;

constexpr size_t kMissesPerCacheResize = 128;
// With fewer repetitions of its keys, filling the cache costs more than its hits save.
constexpr size_t kMinLookupsPerKey = 4;
constexpr size_t kCacheEntriesPerKey = 8;
constexpr size_t kMaxCacheEntryCount = 2048;
// Bounds the memory that the cache keeps alive.
constexpr size_t kMaxCachedKeySize = 512;

constexpr char kScalarTag = 's';
constexpr char kEncodedKeyTag = 'e';

std::string EncodeScalar(int64_t scalar) {
  return std::string(reinterpret_cast<const char*>(&scalar), sizeof(scalar)) + kScalarTag;
}

}  // namespace

KeyLayout::KeyLayout(std::span<const DataType> row_types, std::span<const uint32_t> slots) {
  for (const uint32_t slot : slots) parts_.push_back({slot, row_types[slot]});
}

bool KeyIndex::GetCoefficient(const Decimal& number, int64_t* coefficient) const {
  const DataType& type = parts_[0].type;
  if (type.id != TypeId::kDecimal) return false;
  if (number.scale() != type.scale) {
    const Decimal rescaled = number.Rescale(type.scale);
    return rescaled == number && GetCoefficient(rescaled, coefficient);
  }
  *coefficient = static_cast<int64_t>(number.coefficient());
  return !number.is_wide() && *coefficient == number.coefficient();
}

size_t KeyIndex::InsertScalar(int64_t scalar) {
  scalar_indexes_.emplace(scalar, size_);
  heap_size_ += kSlotsPerKey * sizeof(decltype(scalar_indexes_)::value_type);
  return size_++;
}

size_t KeyIndex::LookUpInCache(RowView row, bool should_insert) {
  if (cached_indexes_.empty()) {
    if (++miss_count_ % kMissesPerCacheResize == 0) ResizeCache();
    return LookUpEncodedKey(row, should_insert);
  }
  uint64_t hash = 0;
  for (const KeyLayout::Part& part : parts_) {
    hash = (hash ^ row[part.slot].HashRepresentation()) * 0x9e3779b97f4a7c15;
  }
  const size_t entry = hash >> (64 - std::countr_zero(cached_indexes_.size()));
  Value* const cached = cached_values_.data() + entry * parts_.size();
  bool is_hit = cached_indexes_[entry] != kNotFound;
  for (size_t i = 0; is_hit && i < parts_.size(); ++i) is_hit = cached[i] == row[parts_[i].slot];
  if (is_hit) return cached_indexes_[entry];

  const size_t index = LookUpEncodedKey(row, should_insert);
  if (index != kNotFound && key_.size() <= kMaxCachedKeySize) {
    cached_indexes_[entry] = index;
    for (size_t i = 0; i < parts_.size(); ++i) cached[i] = row[parts_[i].slot];
  }
  if (++miss_count_ % kMissesPerCacheResize == 0) ResizeCache();
  return index;
}

// The last byte tells the table.
std::string_view KeyIndex::EncodeKey(RowView row) {
  if (int64_t scalar = 0; GetScalarKey(row, &scalar)) return key_ = EncodeScalar(scalar);
  EncodeParts(row);
  return key_ += kEncodedKeyTag;
}

Status KeyIndex::VisitKeys(
    absl::FunctionRef<Status(std::string_view key, size_t index)> visit) const {
  for (const auto& [scalar, index] : scalar_indexes_)
    TL_RETURN_IF_ERROR(visit(EncodeScalar(scalar), index));
  for (const auto& [key, index] : encoded_indexes_)
    TL_RETURN_IF_ERROR(visit(key + kEncodedKeyTag, index));
  return OkStatus();
}

void KeyIndex::EncodeParts(RowView row) {
  key_.clear();
  for (const KeyLayout::Part& part : parts_) {
    AppendKeyPart(row[part.slot], part.type, SortOrder::kAscending, &key_);
  }
}

size_t KeyIndex::LookUpEncodedKey(RowView row, bool should_insert) {
  EncodeParts(row);
  if (!should_insert) {
    const auto found = encoded_indexes_.find(key_);
    return found == encoded_indexes_.end() ? kNotFound : found->second;
  }
  const auto [found, is_new] = encoded_indexes_.try_emplace(key_, size_);
  if (is_new) {
    ++size_;
    heap_size_ += kSlotsPerKey * sizeof(decltype(encoded_indexes_)::value_type) + key_.size();
  }
  return found->second;
}

void KeyIndex::ResizeCache() {
  const size_t key_count = encoded_indexes_.size();
  if (cached_indexes_.empty() && miss_count_ < kMinLookupsPerKey * key_count) return;
  // With more keys than entries, most lookups would pay for the cache and miss.
  const size_t entry_count =
      key_count == 0 || key_count > kMaxCacheEntryCount
          ? 0
          : std::min(std::bit_ceil(key_count * kCacheEntriesPerKey), kMaxCacheEntryCount);
  if (entry_count == cached_indexes_.size()) return;
  const size_t entry_size = sizeof(size_t) + parts_.size() * sizeof(Value);
  heap_size_ += (entry_count - cached_indexes_.size()) * entry_size;
  cached_indexes_ = std::vector<size_t>(entry_count, kNotFound);
  cached_values_ = Row(entry_count * parts_.size());
}

}  // namespace twinleaf::expression

#include "expression/batch/tuple_cache.h"

#include <algorithm>
#include <bit>

namespace twinleaf::expression {
namespace {

// The flags of an entry, followed by the NULL flag of each key.
constexpr int64_t kIsResultNull = 1;
constexpr int64_t kIsUsed = 2;
constexpr int kFirstKeyFlagIndex = 2;
constexpr size_t kHeaderWordCount = 2;

constexpr size_t kMaxKeyCount = 8;
constexpr size_t kFirstCapacity = 4 * kMaxVectorSize;
constexpr size_t kGrowthFactor = 4;
// The lookups of a larger table miss the processor's caches.
constexpr size_t kMaxCapacity = 32768;
// A useless cache is bypassed for this many times the rows that it took to find that out.
constexpr size_t kBypassFactor = 16;

}  // namespace

bool TupleCache::MapTuples(std::span<const ScalarVector* const> keys, size_t row_count,
                           ScalarVector& result, MissHandler handle_miss) {
  if (keys.size() > kMaxKeyCount || SkipBatchIfBypassed()) {
    for (size_t i = 0; i < row_count; ++i) {
      if (!handle_miss(i)) return false;
    }
    return true;
  }
  CheckFormats(keys);
  if (2 * (entry_count_ + row_count) >= capacity_) ReserveEntries(keys.size());
  lookup_count_ += row_count;
  if (keys.size() == 1) return LookUpTuples(keys.first<1>(), row_count, result, handle_miss);
  if (keys.size() == 2) return LookUpTuples(keys.first<2>(), row_count, result, handle_miss);
  return LookUpTuples(keys, row_count, result, handle_miss);
}

template <size_t KeyCount>
bool TupleCache::LookUpTuples(std::span<const ScalarVector* const, KeyCount> keys, size_t row_count,
                              ScalarVector& result, MissHandler handle_miss) {
  const size_t entry_size = kHeaderWordCount + keys.size();
  const int hash_shift = 64 - std::countr_zero(capacity_);
  const size_t index_mask = capacity_ - 1;
  int64_t* const words = words_.data();
  for (size_t row = 0; row < row_count; ++row) {
    int64_t flags = kIsUsed | kIsResultNull;
    uint64_t hash = 0;
    for (size_t i = 0; i < keys.size(); ++i) {
      flags |= int64_t{keys[i]->is_null[row]} << (kFirstKeyFlagIndex + i);
      const auto scalar = static_cast<uint64_t>(keys[i]->scalars[row]);
      hash = (std::rotl(hash, 23) ^ scalar ^ scalar >> 37) * 0x9e3779b97f4a7c15;
    }
    for (size_t index = hash >> hash_shift;; index = (index + 1) & index_mask) {
      int64_t* const entry = words + index * entry_size;
      bool is_match = (entry[0] | kIsResultNull) == flags;
      for (size_t i = 0; i < keys.size(); ++i)
        is_match &= entry[kHeaderWordCount + i] == keys[i]->scalars[row];
      if (is_match) [[likely]] {
        result.scalars[row] = entry[1];
        result.is_null[row] = entry[0] & kIsResultNull;
        break;
      }
      if (entry[0] != 0) continue;
      if (!handle_miss(row)) return false;
      entry[0] = (flags & ~kIsResultNull) | result.is_null[row];
      entry[1] = result.scalars[row];
      for (size_t i = 0; i < keys.size(); ++i) entry[kHeaderWordCount + i] = keys[i]->scalars[row];
      ++entry_count_;
      break;
    }
  }
  return true;
}

void TupleCache::Clear() {
  if (entry_count_ > 0) std::ranges::fill(words_, 0);
  entry_count_ = lookup_count_ = 0;
}

void TupleCache::CheckFormats(std::span<const ScalarVector* const> keys) {
  formats_.resize(keys.size());
  for (size_t i = 0; i < keys.size(); ++i) {
    const ScalarFormat& format = keys[i]->format;
    if (format == formats_[i] || format.kind == ValueKind::kNull) continue;
    if (formats_[i].kind != ValueKind::kNull) Clear();
    formats_[i] = format;
  }
}

void TupleCache::ReserveEntries(size_t key_count) {
  const size_t entry_size = (kHeaderWordCount + key_count) * sizeof(int64_t);
  if (capacity_ == 0) {
    capacity_ = kFirstCapacity;
    budget_->used_size += capacity_ * entry_size;
  } else if (capacity_ < kMaxCapacity &&
             budget_->TryReserve((kGrowthFactor - 1) * capacity_ * entry_size)) {
    capacity_ *= kGrowthFactor;
  } else if (lookup_count_ < 2 * entry_count_) {
    bypassed_batch_count_ = kBypassFactor * lookup_count_ / (kMaxVectorSize / 2);
  }
  words_.assign(capacity_ * entry_size / sizeof(int64_t), 0);
  entry_count_ = lookup_count_ = 0;
}

}  // namespace twinleaf::expression

#ifndef TWINLEAF_EXPRESSION_BATCH_TUPLE_CACHE_H_
#define TWINLEAF_EXPRESSION_BATCH_TUPLE_CACHE_H_

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "types/scalar_vector.h"

namespace twinleaf::expression {

// The bytes that the caches and dictionaries of one scan share.
struct CacheBudget {
  bool TryReserve(size_t size) {
    if (used_size + size > max_size) return false;
    used_size += size;
    return true;
  }

  size_t max_size = 0;
  size_t used_size = 0;
};

// Remembers the results of a function of some vectors, so that row-at-a-time code runs about once
// for each distinct tuple of values. It forgets all results when it is full, and is bypassed for a
// while if few of them were used again.
class TupleCache {
 public:
  // Sets element `index` of the result. Returns false to end the batch.
  using MissHandler = absl::FunctionRef<bool(size_t index)>;

  // `budget` must outlive this object.
  explicit TupleCache(CacheBudget* budget) : budget_(budget) {}
  TupleCache(const TupleCache&) = delete;
  TupleCache& operator=(const TupleCache&) = delete;
  ~TupleCache() { budget_->used_size -= words_.size() * sizeof(int64_t); }

  // Sets the first `row_count` scalars and NULL flags of `result`, in order. Every call passes the
  // same number of `keys`. Returns false if `handle_miss` does.
  bool MapTuples(std::span<const ScalarVector* const> keys, size_t row_count, ScalarVector& result,
                 MissHandler handle_miss);

  void Clear();

  // Returns whether the next batch would call its handler for every row. It then counts as mapped.
  bool SkipBatchIfBypassed() {
    if (bypassed_batch_count_ == 0) return false;
    --bypassed_batch_count_;
    return true;
  }

 private:
  template <size_t KeyCount>
  bool LookUpTuples(std::span<const ScalarVector* const, KeyCount> keys, size_t row_count,
                    ScalarVector& result, MissHandler handle_miss);
  void CheckFormats(std::span<const ScalarVector* const> keys);
  // Makes room for the tuples of one batch.
  void ReserveEntries(size_t key_count);

  CacheBudget* budget_;
  std::vector<ScalarFormat> formats_;
  // A hash table with linear probing. An entry has its flags, its result and its keys.
  std::vector<int64_t> words_;
  size_t capacity_ = 0;  // In entries; zero or a power of two.
  size_t entry_count_ = 0;
  size_t lookup_count_ = 0;  // Since the table was last empty.
  size_t bypassed_batch_count_ = 0;
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_BATCH_TUPLE_CACHE_H_

#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_FIELD_RANGE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_FIELD_RANGE_H_

#include <absl/numeric/int128.h>

#include <algorithm>
#include <cstdint>

#include "access/increment.h"

namespace twinleaf::transaction {

// Summarizes the undecided increments of one field, in constant space.
class FieldRange {
 public:
  explicit FieldRange(uint32_t field) : field_(field) {}

  // An increment has its lowest result after all decreases, and its highest after all increases.
  void Add(const access::Increment& increment) {
    const int64_t decrease = std::min<int64_t>(increment.amount, 0);
    const int64_t increase = std::max<int64_t>(increment.amount, 0);
    ++count_;
    decrease_sum_ += decrease;
    increase_sum_ += increase;
    lowest_allowed_ = std::max(lowest_allowed_, absl::int128(increment.min_result) - increase);
    highest_allowed_ = std::min(highest_allowed_, absl::int128(increment.max_result) - decrease);
  }

  // The bounds of `increment` stay in force until the range is empty.
  void Remove(const access::Increment& increment) {
    (increment.amount < 0 ? decrease_sum_ : increase_sum_) -= increment.amount;
    if (--count_ == 0) *this = FieldRange(field_);
  }

  // Returns whether all increments stay within their bounds if the field has `value` without them,
  // whichever of them commit, and in any order.
  bool AllowsValue(int64_t value) const {
    return value + decrease_sum_ >= lowest_allowed_ && value + increase_sum_ <= highest_allowed_;
  }

  // Returns false if the field, which has `value` without the increments, is outside the matching
  // values of `increment` whichever of them commit.
  bool CanMatch(int64_t value, const access::Increment& increment) const {
    return value + increase_sum_ >= increment.min_matching_value &&
           value + decrease_sum_ <= increment.max_matching_value;
  }

  uint32_t field() const { return field_; }

 private:
  uint32_t field_;
  uint32_t count_ = 0;
  absl::int128 decrease_sum_ = 0;
  absl::int128 increase_sum_ = 0;
  absl::int128 lowest_allowed_ = absl::Int128Min();
  absl::int128 highest_allowed_ = absl::Int128Max();
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_FIELD_RANGE_H_

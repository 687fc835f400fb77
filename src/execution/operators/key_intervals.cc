#include "execution/operators/key_intervals.h"

#include <algorithm>
#include <set>

#include "execution/operators/prefix_ranges.h"
#include "spill/key_prefix.h"
#include "types/key_encoding.h"

namespace twinleaf::execution {
namespace {

// A bounded integer shard key is enumerated up to this many values for each partition of the
// cluster. Beyond that, a seek in every partition costs less than the lookups.
constexpr size_t kMaxEnumeratedValuesPerPartition = 2;
constexpr size_t kMaxInlineIntervalCount = 8192;
// Beyond this many intervals, a search of a prefix index scans it, which bounds their memory.
constexpr size_t kMaxPrefixIntervalCount = size_t{1} << 17;

// Returns the index of the part that holds `column` among the first `part_count` of the index of
// `codec`, or `part_count`.
size_t FindPart(const IndexCodec& codec, size_t part_count, const catalog::IndexColumn& column) {
  const auto parts = std::span(codec.key_columns()).first(part_count);
  const auto found = std::ranges::find(parts, column.position, &catalog::IndexColumn::position);
  return found != parts.end() && found->prefix_length == column.prefix_length
             ? found - parts.begin()
             : part_count;
}

bool DeterminesPartition(const IndexCodec& codec, size_t part_count) {
  return !codec.routing_columns().empty() &&
         std::ranges::all_of(codec.routing_columns(), [&](const catalog::IndexColumn& column) {
           return FindPart(codec, part_count, column) < part_count;
         });
}

// Builds the intervals of IndexRanges, one range after another.
class IntervalBuilder {
 public:
  IntervalBuilder(const IndexCodec& codec, Frame& frame, KeyIntervals* intervals)
      : codec_(codec), columns_(codec.key_columns()), frame_(frame), intervals_(*intervals) {}

  // Adds an interval, unless no entry can match.
  Status AddRange(const plan::IndexRange& range, bool should_find_partition) {
    TL_ASSIGN_OR_RETURN(const bool can_match, EvaluatePrefix(range));
    if (!can_match) return OkStatus();
    for (const std::string& key : shorter_keys_)
      intervals_.push_back({.range = MakePrefixRange(key), .needs_truncated_text = true});
    return AddInterval(range, should_find_partition);
  }

  // Returns false as EvaluateRoutedRanges() does.
  StatusOr<bool> AddRoutedRange(const plan::IndexRange& range) {
    TL_ASSIGN_OR_RETURN(const bool can_match, EvaluatePrefix(range));
    if (!can_match) return true;
    if (GetPartCount() < range.prefix.size() || !shorter_keys_.empty()) return false;
    if (!DeterminesPartition(codec_, GetPartCount())) return EnumerateValues(range);
    TL_RETURN_IF_ERROR(AddInterval(range, /*should_find_partition=*/true));
    return true;
  }

 private:
  size_t GetPartCount() const { return part_offsets_.size() - 1; }
  const catalog::IndexColumn& GetNextColumn() const { return columns_[GetPartCount()]; }

  // Stops before an operand that gives no key or several. Returns false if no entry can match.
  StatusOr<bool> EvaluatePrefix(const plan::IndexRange& range) {
    if (range.guard != nullptr) {
      TL_ASSIGN_OR_RETURN(const bool is_enabled, frame_.TestCondition(range.guard));
      if (!is_enabled) return false;
    }
    prefix_ = codec_.key_prefix();
    part_offsets_.assign(1, prefix_.size());
    has_null_ = false;
    equal_ranges_.clear();
    shorter_keys_.clear();
    std::span<std::string> whole_keys;  // Those of `shorter_keys_` that the next part can follow.
    for (const plan::KeyValue& operand : range.prefix) {
      TL_ASSIGN_OR_RETURN(const KeyMatch match, EvaluateNextPart(operand.value));
      if (match == KeyMatch::kUnusable) break;
      if (match != KeyMatch::kExact && !(match == KeyMatch::kNull && operand.matches_null)) {
        return false;
      }
      if (match == KeyMatch::kExact && IsNextColumnTextPrefix()) {
        whole_keys = FindKeysOfEqualTexts();
        if (!equal_ranges_.empty()) break;
      } else {
        for (std::string& key : whole_keys) AppendNextPart(&key);
      }
      has_null_ = has_null_ || match == KeyMatch::kNull;
      ExtendPrefix();
    }
    return true;
  }

  bool IsNextColumnTextPrefix() const {
    const catalog::IndexColumn& column = GetNextColumn();
    const DataType& type = codec_.table().columns[column.position].type;
    return column.prefix_length != 0 && !type.IsBinaryString() &&
           !codec_.HasTruncatedSortKeys(column);
  }

  PrefixBound MakePrefixBound() const {
    const catalog::IndexColumn& column = GetNextColumn();
    return {prefix_, value_.GetString(), codec_.table().columns[column.position].type,
            column.prefix_length};
  }

  // Extends `shorter_keys_` for `value_`, and returns those that end with a whole part. Sets
  // `equal_ranges_` unless all other equal texts have the key of `value_`.
  std::span<std::string> FindKeysOfEqualTexts() {
    const PrefixBound bound = MakePrefixBound();
    if (!bound.has_expansions()) return {};
    if (intervals_.size() > kMaxPrefixIntervalCount) {
      equal_ranges_ = {MakePrefixRange(prefix_)};
      return {};
    }
    if (bound.is_truncated()) equal_ranges_ = {MakePrefixRange(bound.GetBeginKey())};
    const size_t offset = shorter_keys_.size();
    const size_t whole_count = bound.AppendShorterKeys(&shorter_keys_);
    return std::span(shorter_keys_).subspan(offset, whole_count);
  }

  void AddKeyRanges(std::vector<KeyRange> ranges, bool should_find_partition) {
    for (KeyRange& keys : ranges) {
      if (keys.begin >= keys.end) continue;
      intervals_.push_back({.range = std::move(keys),
                            .partition = should_find_partition ? FindPartition() : std::nullopt});
    }
  }

  // For bounds of a column for which IsNextColumnTextPrefix().
  Status AddPrefixIntervals(const plan::IndexRange& range, bool should_find_partition) {
    value_.SetNull();
    std::vector<KeyRange> ranges = {
        {MakeBoundary(prefix_, /*is_after=*/true), GetPrefixSuccessor(prefix_)}};
    for (const bool is_upper : {false, true}) {
      const std::optional<plan::Bound>& operand = is_upper ? range.upper : range.lower;
      if (!operand) continue;
      TL_ASSIGN_OR_RETURN(const KeyMatch match, EvaluateNextPart(operand->value));
      if (match == KeyMatch::kNull) return OkStatus();
      if (match == KeyMatch::kUnusable) continue;
      const PrefixBound bound = MakePrefixBound();
      (is_upper ? ranges[0].end : ranges[0].begin) =
          is_upper ? bound.GetEndKey() : bound.GetBeginKey();
      std::ranges::copy(bound.ListShorterRanges(), std::back_inserter(ranges));
    }
    AddKeyRanges(std::move(ranges), should_find_partition);
    return OkStatus();
  }

  void ExtendPrefix() {
    AppendNextPart(&prefix_);
    part_offsets_.push_back(prefix_.size());
  }

  // The bounds of `range` apply if the prefix has exactly its equalities.
  Status AddInterval(const plan::IndexRange& range, bool should_find_partition) {
    if (!equal_ranges_.empty()) {
      AddKeyRanges(std::exchange(equal_ranges_, {}), should_find_partition);
      return OkStatus();
    }
    if ((range.lower || range.upper) && GetPartCount() == range.prefix.size() &&
        GetPartCount() < columns_.size() && IsNextColumnTextPrefix()) {
      return AddPrefixIntervals(range, should_find_partition);
    }
    KeyInterval& interval = intervals_.emplace_back();
    interval.range.begin = prefix_;
    if (should_find_partition) interval.partition = FindPartition();
    const bool is_complete = GetPartCount() == columns_.size();
    interval.is_point =
        is_complete && (codec_.is_primary() || (codec_.index().is_unique && !has_null_));
    if (interval.is_point) return OkStatus();
    interval.range.end = GetPrefixSuccessor(prefix_);
    if (is_complete || GetPartCount() != range.prefix.size() ||
        (!range.lower && !range.upper && range.excluded.empty())) {
      return OkStatus();
    }
    TL_ASSIGN_OR_RETURN(const bool can_match, ApplyBounds(range, interval.range));
    if (!can_match) intervals_.pop_back();
    return can_match && !range.excluded.empty() ? ExcludeValues(range.excluded) : OkStatus();
  }

  // Splits the last interval around the entries whose next column has one of `values`.
  Status ExcludeValues(std::span<const plan::Expression> values) {
    if (GetNextColumn().prefix_length != 0) return OkStatus();
    std::set<std::string> excluded_prefixes;
    for (const plan::Expression& value : values) {
      TL_ASSIGN_OR_RETURN(const KeyMatch match, EvaluateNextPart(value));
      if (match == KeyMatch::kExact)
        excluded_prefixes.insert(MakeBoundary(prefix_, /*is_after=*/false));
    }
    KeyInterval rest = std::move(intervals_.back());
    intervals_.pop_back();
    for (const std::string& excluded : excluded_prefixes) {
      if (excluded >= rest.range.end) break;
      if (rest.range.begin < excluded) {
        intervals_.push_back({.range = {rest.range.begin, excluded}, .partition = rest.partition});
      }
      rest.range.begin = std::max(rest.range.begin, GetPrefixSuccessor(excluded));
    }
    if (rest.range.begin < rest.range.end) intervals_.push_back(std::move(rest));
    return OkStatus();
  }

  // Adds an interval for each value of the next column, an integer, within the bounds.
  StatusOr<bool> EnumerateValues(const plan::IndexRange& range) {
    TL_ASSIGN_OR_RETURN(const KeyMatch lower_match, EvaluateNextPart(range.lower->value));
    const Int128 lower = value_.GetInt128();
    TL_ASSIGN_OR_RETURN(const KeyMatch upper_match, EvaluateNextPart(range.upper->value));
    if (lower_match == KeyMatch::kNull || upper_match == KeyMatch::kNull) return true;
    if (lower_match == KeyMatch::kUnusable || upper_match == KeyMatch::kUnusable) return false;
    const Int128 first =
        lower + (IncludesBoundary(*range.lower, lower_match, KeyMatch::kRoundedUp) ? 0 : 1);
    const Int128 last =
        value_.GetInt128() -
        (IncludesBoundary(*range.upper, upper_match, KeyMatch::kRoundedDown) ? 0 : 1);
    if (last - first + 1 + intervals_.size() >
        kMaxEnumeratedValuesPerPartition * frame_.partition_count()) {
      return false;
    }
    for (Int128 number = first; number <= last; ++number) {
      value_.SetScalar(value_.kind(), static_cast<uint64_t>(number));
      ExtendPrefix();
      TL_RETURN_IF_ERROR(AddInterval(range, /*should_find_partition=*/true));
      part_offsets_.pop_back();
      prefix_.resize(part_offsets_.back());
    }
    return true;
  }

  StatusOr<KeyMatch> EvaluateNextPart(const plan::Expression& operand) {
    return EvaluateKeyValue(operand, codec_.table().columns[GetNextColumn().position].type, frame_,
                            &value_);
  }

  void AppendNextPart(std::string* key) const {
    codec_.AppendKeyPart(value_, GetNextColumn(), key);
  }

  // Returns the first key with the part `value_` after `prefix`, or the first key after them all.
  std::string MakeBoundary(std::string prefix, bool is_after) const {
    AppendNextPart(&prefix);
    return is_after ? GetPrefixSuccessor(prefix) : std::move(prefix);
  }

  // Returns whether the entries with the converted value are inside a bound. `inward` is the
  // rounding that moves the bound into the interval.
  bool IncludesBoundary(const plan::Bound& bound, KeyMatch match, KeyMatch inward) const {
    if (GetNextColumn().prefix_length != 0) return true;
    return match == KeyMatch::kExact ? bound.is_inclusive : match == inward;
  }

  StatusOr<bool> ApplyBounds(const plan::IndexRange& range, KeyRange& keys) {
    if (range.upper) {
      TL_ASSIGN_OR_RETURN(const KeyMatch match, EvaluateNextPart(range.upper->value));
      if (match == KeyMatch::kNull) return false;
      if (match != KeyMatch::kUnusable) {
        keys.end =
            MakeBoundary(keys.begin, IncludesBoundary(*range.upper, match, KeyMatch::kRoundedDown));
      }
    }
    KeyMatch match = KeyMatch::kUnusable;
    if (range.lower) {
      TL_ASSIGN_OR_RETURN(match, EvaluateNextPart(range.lower->value));
      if (match == KeyMatch::kNull) return false;
    }
    // Without a lower bound, the interval starts after the NULL entries.
    if (match == KeyMatch::kUnusable) value_.SetNull();
    keys.begin = MakeBoundary(std::move(keys.begin),
                              match == KeyMatch::kUnusable ||
                                  !IncludesBoundary(*range.lower, match, KeyMatch::kRoundedUp));
    return keys.begin < keys.end;
  }

  std::optional<PartitionId> FindPartition() {
    if (codec_.routing_columns().empty()) return std::nullopt;
    shard_key_.clear();
    for (const catalog::IndexColumn& routing : codec_.routing_columns()) {
      const size_t part = FindPart(codec_, GetPartCount(), routing);
      if (part == GetPartCount()) return std::nullopt;
      shard_key_.append(prefix_, part_offsets_[part],
                        part_offsets_[part + 1] - part_offsets_[part]);
    }
    return GetPartitionOfHash(HashShardKey(shard_key_), frame_.partition_count());
  }

  const IndexCodec& codec_;
  std::span<const catalog::IndexColumn> columns_;
  Frame& frame_;
  KeyIntervals& intervals_;
  std::string prefix_;
  std::string shard_key_;
  bool has_null_ = false;  // In `prefix_`.
  Value value_;
  std::vector<KeyRange> equal_ranges_;  // Of the operand after `prefix_`, if it gives several keys.
  std::vector<std::string> shorter_keys_;  // See PrefixBound::AppendShorterKeys().
  // Where each part of the equality prefix starts, and where the last ends.
  absl::InlinedVector<size_t, 8> part_offsets_;
};

// Sorts by key, or by partition and key, and merges the intervals that overlap.
void NormalizeIntervals(const IndexCodec& codec, KeyIntervals& intervals, bool is_by_partition) {
  if (intervals.size() < 2) return;
  // The intervals are large, so they are moved only once.
  struct Position {
    PartitionId group;
    uint32_t index;
    uint64_t key_prefix;  // The bytes after the id of the index, which decide most comparisons.
  };
  absl::InlinedVector<Position, 32> order(intervals.size());
  for (uint32_t i = 0; i < order.size(); ++i) {
    const std::string_view key = intervals[i].range.begin;
    order[i] = {is_by_partition ? intervals[i].partition.value_or(0) : 0, i,
                spill::LoadKeyPrefix(key.substr(codec.key_prefix().size()))};
  }
  std::ranges::sort(order, [&](Position left, Position right) {
    if (left.group != right.group) return left.group < right.group;
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    return intervals[left.index].range.begin < intervals[right.index].range.begin;
  });
  KeyIntervals result;
  result.reserve(intervals.size());
  for (size_t i = 0; i < order.size(); ++i) {
    KeyInterval& next = intervals[order[i].index];
    if (i == 0 || order[i].group != order[i - 1].group ||
        (result.back().is_point ? next.range.begin != result.back().range.begin
                                : next.range.begin >= result.back().range.end)) {
      result.push_back(std::move(next));
      continue;
    }
    // The end of a point is empty, and the merged interval has its key already.
    KeyInterval& merged = result.back();
    merged.is_point = merged.is_point && next.is_point;
    merged.needs_truncated_text = merged.needs_truncated_text && next.needs_truncated_text;
    if (merged.partition != next.partition) merged.partition.reset();
    if (next.range.end > merged.range.end) merged.range.end = std::move(next.range.end);
  }
  intervals = std::move(result);
}

// Calls NormalizeIntervals(), on another thread for a long list.
Status RunNormalization(const IndexCodec& codec, KeyIntervals& intervals, bool is_by_partition,
                        Frame& frame) {
  const auto normalize = [&] { NormalizeIntervals(codec, intervals, is_by_partition); };
  if (intervals.size() > kMaxInlineIntervalCount) [[unlikely]] {
    return frame.RunLongStep(/*memory_size=*/0, normalize);
  }
  normalize();
  return OkStatus();
}

}  // namespace

StatusOr<KeyMatch> EvaluateKeyValue(const plan::Expression& operand, const DataType& type,
                                    Frame& frame, Value* key_value) {
  Value value;
  TL_RETURN_IF_ERROR(frame.Evaluate(operand, &value));
  const KeyMatch match = ConvertToKeyValue(value, type, frame.evaluation(), key_value);
  if (match == KeyMatch::kNull) key_value->SetNull();
  return match;
}

Status EvaluateRanges(const IndexCodec& codec, std::span<const plan::IndexRange> ranges,
                      Frame& frame, KeyIntervals* intervals) {
  if (ranges.empty()) intervals->push_back({MakePrefixRange(codec.key_prefix())});
  IntervalBuilder builder(codec, frame, intervals);
  for (const plan::IndexRange& range : ranges) {
    TL_RETURN_IF_ERROR(builder.AddRange(range, /*should_find_partition=*/ranges.size() > 1));
  }
  return RunNormalization(codec, *intervals, /*is_by_partition=*/false, frame);
}

bool CanRouteRanges(const IndexCodec& codec, std::span<const plan::IndexRange> ranges) {
  const std::vector<catalog::IndexColumn>& parts = codec.key_columns();
  return !ranges.empty() && std::ranges::all_of(ranges, [&](const plan::IndexRange& range) {
    const size_t part_count = range.prefix.size();
    return DeterminesPartition(codec, part_count) ||
           (range.lower && range.upper && part_count < parts.size() &&
            codec.table().columns[parts[part_count].position].type.IsInteger() &&
            DeterminesPartition(codec, part_count + 1));
  });
}

StatusOr<bool> EvaluateRoutedRanges(const IndexCodec& codec,
                                    std::span<const plan::IndexRange> ranges, Frame& frame,
                                    KeyIntervals* intervals) {
  intervals->reserve(ranges.size());
  IntervalBuilder builder(codec, frame, intervals);
  for (const plan::IndexRange& range : ranges) {
    TL_ASSIGN_OR_RETURN(const bool is_routed, builder.AddRoutedRange(range));
    if (!is_routed) return false;
  }
  TL_RETURN_IF_ERROR(RunNormalization(codec, *intervals, /*is_by_partition=*/true, frame));
  return true;
}

bool AreRangesConstant(std::span<const plan::IndexRange> ranges) {
  const auto is_constant = [](const plan::Expression& value) {
    return !value->HasAny(expression::kUsesColumns | expression::kUsesSubqueries |
                          expression::kVolatile);
  };
  return std::ranges::all_of(ranges, [&](const plan::IndexRange& range) {
    return std::ranges::all_of(range.prefix, is_constant, &plan::KeyValue::value) &&
           (!range.lower || is_constant(range.lower->value)) &&
           (!range.upper || is_constant(range.upper->value)) &&
           std::ranges::all_of(range.excluded, is_constant) &&
           (!range.guard || is_constant(range.guard));
  });
}

}  // namespace twinleaf::execution

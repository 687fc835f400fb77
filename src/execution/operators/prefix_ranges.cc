#include "execution/operators/prefix_ranges.h"

#include <algorithm>

#include "types/key_encoding.h"
#include "types/utf8.h"

namespace twinleaf::execution {

PrefixBound::PrefixBound(std::string_view key_prefix, std::string_view text, const DataType& type,
                         uint32_t prefix_length)
    : key_(key_prefix), weights_offset_(key_prefix.size() + 1) {  // The part starts with a tag.
  const CollationInfo& collation = GetCollationInfo(type.collation);
  const std::string_view truncated = text.substr(0, GetPrefixSize(text, prefix_length));
  is_truncated_ = truncated.size() < text.size();
  has_expansions_ = collation.weighting >= Weighting::kIcuRoot;
  min_truncated_size_ =
      prefix_length - (collation.pads_with_spaces ? std::ranges::count(truncated, ' ') : 0);
  AppendKeyPart(Value::String(truncated), type, SortOrder::kAscending, &key_);
  AppendSortKey("", type.collation, &terminator_);
  if (collation.pads_with_spaces) {
    key_.resize(key_.size() - terminator_.size());
  } else {
    // The end of the key or of its first level.
    terminator_.resize(1);
    key_.resize(key_.find(terminator_, weights_offset_));
  }
}

std::string PrefixBound::GetEndKey() const {
  return GetPrefixSuccessor(is_truncated_ ? key_ : key_ + terminator_);
}

std::vector<KeyRange> PrefixBound::ListShorterRanges() const {
  return ListRanges(has_expansions_ ? 0 : key_.size() - weights_offset_);
}

std::vector<KeyRange> PrefixBound::ListEqualRanges() const {
  if (!has_expansions_) return {};
  // A decomposed letter has up to two accents. With all shorter prefixes, the locking reads of any
  // two values would conflict.
  constexpr size_t kMaxCharactersPerLetter = 3;
  std::vector<KeyRange> ranges = ListRanges(
      is_truncated_ ? (min_truncated_size_ + kMaxCharactersPerLetter - 1) / kMaxCharactersPerLetter
                    : min_truncated_size_);
  if (is_truncated_) ranges.push_back(MakePrefixRange(key_));
  return ranges;
}

std::vector<KeyRange> PrefixBound::ListRanges(size_t min_size) const {
  // Bounds the seeks and the memory: the last range covers all longer prefixes.
  constexpr size_t kMaxRangeCount = 64;
  std::vector<KeyRange> ranges;
  for (size_t size = weights_offset_ + min_size;
       size <= key_.size() && ranges.size() < kMaxRangeCount; ++size) {
    const bool is_last = ranges.size() + 1 == kMaxRangeCount;
    ranges.push_back(MakePrefixRange(key_.substr(0, size) + (is_last ? "" : terminator_)));
  }
  return ranges;
}

}  // namespace twinleaf::execution

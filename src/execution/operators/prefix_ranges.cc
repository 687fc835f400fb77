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
  has_several_levels_ = collation.weighting >= Weighting::kUca900Accents;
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
  std::vector<KeyRange> ranges;
  for (const std::string& key : ListKeys(has_expansions_ ? 0 : key_.size() - weights_offset_))
    ranges.push_back(MakePrefixRange(key));
  return ranges;
}

size_t PrefixBound::AppendShorterKeys(std::vector<std::string>* keys) const {
  std::vector<std::string> shorter_keys = ListKeys(0);
  const size_t whole_count = has_several_levels_ ? 0 : shorter_keys.size() - 1;
  // With one level, all primary weights give the key of this value itself.
  if (!has_several_levels_ && shorter_keys.back() == key_ + terminator_) shorter_keys.pop_back();
  std::ranges::move(shorter_keys, std::back_inserter(*keys));
  return whole_count;
}

std::vector<std::string> PrefixBound::ListKeys(size_t min_size) const {
  // Bounds the seeks and the memory: the last one covers all longer prefixes.
  constexpr size_t kMaxKeyCount = 128;
  std::vector<std::string> keys;
  for (size_t size = weights_offset_ + min_size; size <= key_.size() && keys.size() < kMaxKeyCount;
       ++size) {
    const bool is_last = keys.size() + 1 == kMaxKeyCount;
    keys.push_back(key_.substr(0, size) + (is_last ? "" : terminator_));
  }
  return keys;
}

}  // namespace twinleaf::execution

#ifndef TWINLEAF_EXECUTION_OPERATORS_PREFIX_RANGES_H_
#define TWINLEAF_EXECUTION_OPERATORS_PREFIX_RANGES_H_

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "execution/table_codec.h"

// Finds the keys of an index on the first characters of a text column. Truncation does not keep
// the order of the values: "ß" equals "ss", a combining accent has no primary weight, case decides
// only after all letters, and PAD SPACE sorts a prefix after its continuation with a tab. What
// does hold is that the primary weights of an entry are a prefix of those of its value.
namespace twinleaf::execution {

// A searched value.
class PrefixBound {
 public:
  // `key_prefix` has the key parts before the column, of which the index has `prefix_length`
  // characters.
  PrefixBound(std::string_view key_prefix, std::string_view text, const DataType& type,
              uint32_t prefix_length);

  // The entries of the values from this one on start at GetBeginKey(), and those of the values up
  // to this one end before GetEndKey(), except for the entries of ListShorterRanges().
  const std::string& GetBeginKey() const { return key_; }
  std::string GetEndKey() const;
  std::vector<KeyRange> ListShorterRanges() const;

  // If set, equal values can have different keys, because one character can equal several or none.
  bool has_expansions() const { return has_expansions_; }
  // Whether the value is longer than the prefix. If so, its equals can have any key that starts
  // with GetBeginKey().
  bool is_truncated() const { return is_truncated_; }

  // Appends the starts of the remaining keys of equal values: those of texts that have lost more
  // weights by their truncation. Returns how many of the first ones are whole key parts.
  size_t AppendShorterKeys(std::vector<std::string>* keys) const;

 private:
  // Returns the starts of the keys whose primary weights are a prefix of at least `min_size` bytes
  // of this value's.
  std::vector<std::string> ListKeys(size_t min_size) const;

  std::string key_;            // Of the truncated value, up to the end of its primary weights.
  std::string terminator_;     // What follows the primary weights in each key.
  size_t weights_offset_ = 0;  // In `key_`.
  bool has_several_levels_ = false;
  bool is_truncated_ = false;
  bool has_expansions_ = false;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_PREFIX_RANGES_H_

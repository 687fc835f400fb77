#ifndef TWINLEAF_TYPES_KEY_ENCODING_H_
#define TWINLEAF_TYPES_KEY_ENCODING_H_

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "types/conversion.h"
#include "types/data_type.h"
#include "types/value.h"

// Order-preserving keys and the shard hash. Both are stored formats.
namespace twinleaf {

enum class SortOrder : uint8_t { kAscending, kDescending };

// Appends one part of a key. Byte order equals the order of CompareValues(), values that compare
// equal have equal bytes, and no part is a prefix of another. So keys also serve for sorting,
// grouping, DISTINCT and hash joins. All integer types share one encoding, as do all DECIMAL types.
void AppendKeyPart(const Value& value, const DataType& type, SortOrder order, std::string* key);

// Removes an ascending part from the start of `*key`. Returns nothing unless it is an integer.
std::optional<Value> ReadIntegerKeyPart(std::string_view* key);

// Like an ascending AppendKeyPart(), with only the first `max_size` bytes of the sort key of
// `text`. A lower text never has a higher key.
void AppendTruncatedKeyPart(std::string_view text, Collation collation, size_t max_size,
                            std::string* key);

// Returns the XXH3 hash of the ascending key parts of a row's shard key.
uint64_t HashShardKey(std::string_view encoded_shard_key);

// Maps a shard hash to a partition number below `partition_count`.
inline uint32_t GetPartitionOfHash(uint64_t shard_hash, uint32_t partition_count) {
  return static_cast<uint32_t>(shard_hash % partition_count);
}

// How the operand of `column <operator> operand` relates to the values that a column can hold.
enum class KeyMatch : uint8_t {
  // The comparison gives the same result with the converted value.
  kExact,
  // No column value equals the operand, and none lies between it and the converted value, which is
  // below it (kRoundedDown) or above it (kRoundedUp). `=` matches nothing. A lower bound is
  // exclusive if rounded down and inclusive if rounded up; an upper bound is the reverse.
  kRoundedDown,
  kRoundedUp,
  // The operand is NULL, so only <=> can match.
  kNull,
  // Key order does not decide the comparison. Scan and filter.
  kUnusable,
};

// Returns whether a column's keys can serve comparisons with operands of type `operand`: not, for
// example, a text column with a number. With `is_range` the order must agree too, which excludes
// ENUM. It assumes that text is compared in the column's collation; expression::GetComparisonType
// tells. ConvertToKeyValue() can still give kUnusable for single values, such as an ambiguous local
// time.
bool CanUseKey(const DataType& column, const DataType& operand, bool is_range);

// Converts `operand` to a value for AppendKeyPart() with the type `column`, to route a statement or
// to bound a scan. The result need not be within the column's range or length.
KeyMatch ConvertToKeyValue(const Value& operand, const DataType& column,
                           const ConversionContext& context, Value* key_value);

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_KEY_ENCODING_H_

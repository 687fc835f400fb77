#ifndef TWINLEAF_BINLOG_COLUMN_ENCODING_H_
#define TWINLEAF_BINLOG_COLUMN_ENCODING_H_

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <utility>

#include "base/bytes.h"
#include "types/data_type.h"
#include "types/value.h"

// Columns and values in the form of MySQL's row events.
namespace twinleaf::binlog {

// Only the binary log has the types with fractional seconds.
inline constexpr uint8_t kTimestampTypeCode = 17;
inline constexpr uint8_t kDateTimeTypeCode = 18;
inline constexpr uint8_t kTimeTypeCode = 19;

inline constexpr int kMicrosecondBitCount = 24;

// Returns the bytes that a CHAR or VARCHAR can have.
inline uint32_t GetMaxStringSize(const DataType& type) {
  return type.length * GetCollationInfo(type.collation).max_bytes_per_character;
}

// Returns the number of digits and the size of each group of a stored DECIMAL.
absl::InlinedVector<std::pair<int, size_t>, 4> ListDecimalGroups(int precision, int scale);

// Writes the type code of a table map event to `types`, and its parameters to `parameters`.
void WriteColumnType(const DataType& type, ByteWriter& types, ByteWriter& parameters);

// `value` has `type`, and is not NULL.
void WriteColumnValue(const Value& value, const DataType& type, ByteWriter& writer);

// Writes MySQL's stored form of DECIMAL(`precision`, `scale`), in which `number` must fit.
void WritePackedDecimal(const Decimal& number, int precision, int scale, ByteWriter& writer);

// These return MySQL's integer forms, whose low 24 bits are microseconds.
int64_t PackDateTime(const DateTime& time);
int64_t PackTime(int64_t microseconds);

// Returns the bytes that precede a text of `type` in a row image.
size_t GetLengthFieldSize(const DataType& type);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_COLUMN_ENCODING_H_

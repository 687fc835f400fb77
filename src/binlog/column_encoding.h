#ifndef TWINLEAF_BINLOG_COLUMN_ENCODING_H_
#define TWINLEAF_BINLOG_COLUMN_ENCODING_H_

#include <cstdint>

#include "base/bytes.h"
#include "types/data_type.h"
#include "types/value.h"

// Columns and values in the form of MySQL's row events.
namespace twinleaf::binlog {

// Writes the type code of a table map event to `types`, and its parameters to `parameters`.
void WriteColumnType(const DataType& type, ByteWriter& types, ByteWriter& parameters);

// `value` has `type`, and is not NULL.
void WriteColumnValue(const Value& value, const DataType& type, ByteWriter& writer);

// Writes MySQL's stored form of DECIMAL(`precision`, `scale`), in which `number` must fit.
void WritePackedDecimal(const Decimal& number, int precision, int scale, ByteWriter& writer);

// These return MySQL's integer forms, whose low 24 bits are microseconds.
int64_t PackDateTime(const DateTime& time);
int64_t PackTime(int64_t microseconds);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_COLUMN_ENCODING_H_

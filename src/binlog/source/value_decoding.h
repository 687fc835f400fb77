#ifndef TWINLEAF_BINLOG_SOURCE_VALUE_DECODING_H_
#define TWINLEAF_BINLOG_SOURCE_VALUE_DECODING_H_

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "types/data_type.h"

// Reads the columns and values of another server's row events. Invalid input, and a type that
// Twinleaf lacks, mark the reader as failed.
namespace twinleaf::binlog {

struct SourceColumn {
  uint8_t type_code = 0;
  uint8_t parameters[2] = {};
};

// Reads the parameters of a column of a table map event.
SourceColumn ReadSourceColumn(uint8_t type_code, ByteReader& parameters);

// Returns the value as an SQL literal, with a TIMESTAMP in UTC. The events need not describe the
// signedness and the character set, so those are taken from `target_type`.
std::string ReadLiteral(const SourceColumn& column, const DataType& target_type,
                        ByteReader& reader);

uint64_t ReadLittleEndian(size_t size, ByteReader& reader);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_VALUE_DECODING_H_

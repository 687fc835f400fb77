#ifndef TWINLEAF_BINLOG_SOURCE_VALUE_DECODING_H_
#define TWINLEAF_BINLOG_SOURCE_VALUE_DECODING_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "binlog/source/source_column.h"
#include "types/data_type.h"

// Reads the values of another server's row events. Invalid input, and a type that
// Twinleaf lacks, mark the reader as failed.
namespace twinleaf::binlog {

// Precedes a string literal with the text of a kJson value. SQL has no literal that keeps the types
// of a document's scalars, so the executor of a statement must pass such a value as a parameter.
inline constexpr std::string_view kDocumentIntroducer = "_json_value";

// Returns the value as an SQL literal, with a TIMESTAMP in UTC. `column` must be stored exactly as
// `target_type`. Returns nothing if that type would remove the value's trailing spaces, which
// strict mode permits.
std::optional<std::string> ReadLiteral(const SourceColumn& column, const DataType& target_type,
                                       ByteReader& reader);

uint64_t ReadLittleEndian(size_t size, ByteReader& reader);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_VALUE_DECODING_H_

#ifndef TWINLEAF_BINLOG_SOURCE_SOURCE_COLUMN_H_
#define TWINLEAF_BINLOG_SOURCE_SOURCE_COLUMN_H_

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "types/data_type.h"

// The columns of another server's table map events.
namespace twinleaf::binlog {

// Returns the character set of MySQL's collation, or nothing if Twinleaf lacks that character set.
std::optional<CharacterSet> FindCharacterSetOfCollation(uint64_t collation_id);

struct SourceColumn {
  // These assume the property of `target_type` if the source does not log it.
  bool IsUnsigned(const DataType& target_type) const;
  // Returns nothing for a character set that Twinleaf lacks.
  std::optional<CharacterSet> FindCharacterSet(const DataType& target_type) const;

  // Returns whether a column of `target_type` stores each value unchanged or, in strict mode,
  // refuses it.
  bool IsStoredExactlyAs(const DataType& target_type) const;
  bool IsNumberStoredAsText(const DataType& target_type) const;

  uint8_t type_code = 0;
  uint8_t parameters[2] = {};
  // From the optional metadata. The name and the members need binlog_row_metadata = FULL.
  std::optional<bool> is_unsigned;
  std::optional<uint64_t> collation_id;
  std::string name;
  std::vector<std::string> members;
};

// Reads the parameters of a column.
SourceColumn ReadSourceColumn(uint8_t type_code, ByteReader& parameters);

// Adds the optional `metadata` of a table map event to `columns`. Returns false if it is malformed.
bool ReadOptionalMetadata(std::string_view metadata, std::span<SourceColumn> columns);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_SOURCE_COLUMN_H_

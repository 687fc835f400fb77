#ifndef TWINLEAF_MYSQL_ROW_FORMAT_H_
#define TWINLEAF_MYSQL_ROW_FORMAT_H_

#include <optional>

#include "mysql/packet.h"
#include "mysql/response.h"
#include "types/data_type.h"
#include "types/latin1.h"
#include "types/time_zone.h"
#include "types/value.h"

// Result columns and rows in the text and binary protocols.
namespace twinleaf::mysql {

struct RowFormat {
  bool is_binary = false;
  // Stands for character_set_results. Without one, each column reports its own collation.
  std::optional<Collation> result_collation = kDefaultCollation;
  TimeZone time_zone;
};

// Returns a definition without names.
ColumnDefinition DescribeColumn(const DataType& type, std::optional<Collation> result_collation);

// Writes one row of `column_count` values, in column order, into `message`.
class RowWriter {
 public:
  RowWriter(const RowFormat& format, size_t column_count, MessageWriter* message);

  void WriteValue(const Value& value, const DataType& type);

 private:
  RowFormat format_;
  MessageWriter* message_;
  size_t null_bit_offset_ = 0;  // Of the next column's bit, from the start of the output.
};

}  // namespace twinleaf::mysql

#endif  // TWINLEAF_MYSQL_ROW_FORMAT_H_

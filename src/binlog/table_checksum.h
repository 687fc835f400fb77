#ifndef TWINLEAF_BINLOG_TABLE_CHECKSUM_H_
#define TWINLEAF_BINLOG_TABLE_CHECKSUM_H_

#include <cstdint>
#include <string>
#include <vector>

#include "catalog/table.h"
#include "execution/statement.h"

namespace twinleaf::binlog {

// Computes what CHECKSUM TABLE returns in MySQL 8 for an InnoDB table: the sum of a CRC32 of each
// row in MySQL's record format.
class TableChecksum final : public execution::ResultSink {
 public:
  // `default_row` has the literal default of each visible column, or NULL.
  TableChecksum(const catalog::Table& table, RowView default_row);

  // `row` has the visible columns.
  Status AddRow(const execution::ResultRow& row) override;

  uint32_t value() const { return sum_; }

 private:
  struct Field {
    DataType type;
    std::string null_bytes;  // MySQL's record has the default where the value is NULL.
  };

  std::vector<Field> fields_;
  size_t first_null_bit_ = 0;
  std::string empty_null_bitmap_;
  std::string record_;
  uint32_t sum_ = 0;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_TABLE_CHECKSUM_H_

#ifndef TWINLEAF_BINLOG_TABLE_CHECKSUM_H_
#define TWINLEAF_BINLOG_TABLE_CHECKSUM_H_

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "catalog/table.h"
#include "execution/statement.h"
#include "sql/ast_expression.h"

namespace twinleaf::binlog {

// Returns the type of the hidden column in which MySQL holds the indexed `expression` of `table`.
// `result_type` is that of a query.
DataType GetHiddenColumnType(const catalog::Table& table, const sql::Expression& expression,
                             const DataType& result_type);

// Computes what CHECKSUM TABLE returns in MySQL 8 for an InnoDB table: the sum of a CRC32 of each
// row in MySQL's record format.
class TableChecksum final : public execution::ResultSink {
 public:
  // `default_row` has the literal default of each visible column, or NULL. `expression_types` are
  // those of GetHiddenColumnType().
  TableChecksum(const catalog::Table& table, RowView default_row,
                std::span<const DataType> expression_types);

  // `row` has the visible columns, and then the indexed expressions.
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

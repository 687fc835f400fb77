#ifndef TWINLEAF_AGGREGATOR_TABLE_STATISTICS_STATISTICS_COLUMNS_H_
#define TWINLEAF_AGGREGATOR_TABLE_STATISTICS_STATISTICS_COLUMNS_H_

#include <chrono>

#include "catalog/catalog.h"
#include "plan/table_statistics.h"

namespace twinleaf::aggregator {

class SqlThread;

// Fills the row counts, sizes and cardinalities of information_schema.TABLES and STATISTICS for one
// statement.
class StatisticsColumns {
 public:
  static bool Contains(const catalog::Table& virtual_table, uint32_t position);

  // Samples the table that `row` describes if it has no statistics. The values are NULL if that
  // fails, or once the statement has waited too long in total.
  void CompleteRow(const catalog::Table& virtual_table, const catalog::Catalog& catalog,
                   SqlThread& thread, Row& row);

 private:
  plan::StatisticsPointer WaitForStatistics(const catalog::TablePointer& table, SqlThread& thread);

  Duration remaining_wait_ = std::chrono::seconds(3);
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_TABLE_STATISTICS_STATISTICS_COLUMNS_H_

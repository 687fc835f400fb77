#include "aggregator/table_statistics/statistics_columns.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string_view>

#include "aggregator/sql_thread.h"

namespace twinleaf::aggregator {
namespace {

// Returns the distinct values of the first `part_count` columns of `index`.
double EstimateCardinality(const catalog::Index& index, size_t part_count,
                           const plan::TableStatistics& statistics) {
  if (index.is_unique && part_count >= index.columns.size()) return statistics.row_count;
  double count = 1;
  for (size_t part = 0; part < std::min(part_count, index.columns.size()); ++part) {
    const double distinct_count = statistics.columns[index.columns[part].position].distinct_count;
    // Long texts are not sampled.
    count *= distinct_count == 0 ? statistics.row_count : distinct_count;
  }
  return std::min(count, statistics.row_count);
}

}  // namespace

bool StatisticsColumns::Contains(const catalog::Table& virtual_table, uint32_t position) {
  const std::string_view name = virtual_table.columns[position].name;
  if (virtual_table.name == "STATISTICS") return name == "CARDINALITY";
  return virtual_table.name == "TABLES" && (name == "TABLE_ROWS" || name == "AVG_ROW_LENGTH" ||
                                            name == "DATA_LENGTH" || name == "INDEX_LENGTH");
}

void StatisticsColumns::CompleteRow(const catalog::Table& virtual_table,
                                    const catalog::Catalog& catalog, SqlThread& thread, Row& row) {
  const auto get_field = [&](std::string_view name) -> Value& {
    return row[std::ranges::find(virtual_table.columns, name, &catalog::Column::name) -
               virtual_table.columns.begin()];
  };
  const auto set_number = [&](std::string_view name, double number) {
    get_field(name) = Value::Uint(std::llround(number));
  };
  const catalog::TablePointer table =
      catalog.FindTable(get_field("TABLE_SCHEMA").GetString(), get_field("TABLE_NAME").GetString());
  if (table == nullptr) return;
  const plan::StatisticsPointer statistics = WaitForStatistics(table, thread);
  if (statistics == nullptr) {
    for (uint32_t position = 0; position < row.size(); ++position) {
      if (Contains(virtual_table, position)) row[position].SetNull();
    }
  } else if (virtual_table.name == "TABLES") {
    const std::vector<double>& sizes = statistics->index_sizes;
    set_number("TABLE_ROWS", statistics->row_count);
    set_number("AVG_ROW_LENGTH", sizes[0] / std::max(1.0, statistics->row_count));
    set_number("DATA_LENGTH", sizes[0]);
    set_number("INDEX_LENGTH", std::reduce(sizes.begin() + 1, sizes.end()));
  } else if (const catalog::Index* index = table->FindIndex(get_field("INDEX_NAME").GetString())) {
    set_number("CARDINALITY",
               EstimateCardinality(*index, get_field("SEQ_IN_INDEX").GetUint(), *statistics));
  }
}

plan::StatisticsPointer StatisticsColumns::WaitForStatistics(const catalog::TablePointer& table,
                                                             SqlThread& thread) {
  while (remaining_wait_ > Duration::zero()) {
    const auto result = thread.table_analyzer().FindStatistics(
        table, TableStatisticsCache::Purpose::kIntrospection);
    if (!result.is_pending) break;
    const MonotonicTime start_time = thread.GetTime();
    io::SleepFiber(kStatisticsPollInterval);
    remaining_wait_ -= thread.GetTime() - start_time;
  }
  return thread.server().table_statistics.FindLastSummary(*table);
}

}  // namespace twinleaf::aggregator

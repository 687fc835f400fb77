#include "aggregator/statements/analyze_statement.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "io/fiber.h"
#include "plan/table_statistics.h"

namespace twinleaf::aggregator {
namespace {

using catalog::Index;
using catalog::Table;

// A search for more rows would reach most partitions of a small cluster anyway.
constexpr double kMaxRowsPerValue = 64;
// No value then has over 3.2% of the rows, so no partition takes part in many more writes than the
// others.
constexpr double kMinValueCount = 1000;
// An existing lookup index may miss both limits by this factor, which exceeds the sampling error.
constexpr double kRetentionFactor = 4;

// Returns the length of the shortest selective prefix of `index`, or 0 if there is none.
uint32_t CountSelectiveParts(const Table& table, const Index& index,
                             const plan::TableStatistics& statistics, double tolerance) {
  for (uint32_t part = 0; part < index.CountWholeParts(); ++part) {
    const uint32_t position = index.columns[part].position;
    // Times are searched by ranges, and all rows that are written at once have the same one.
    if (table.columns[position].type.IsTemporal()) break;
    const plan::ColumnStatistics& column = statistics.columns[position];
    if (column.rows_per_value <=
        tolerance * std::min(kMaxRowsPerValue, column.non_null_row_count / kMinValueCount)) {
      return part + 1;
    }
  }
  return 0;
}

// Returns sql::AlterTable::lookup_part_counts.
std::map<uint32_t, uint32_t> ChooseLookups(const Table& table,
                                           const plan::TableStatistics& statistics) {
  std::map<uint32_t, uint32_t> part_counts;
  for (const Index& index : table.indexes) {
    if (index.is_hidden || index.is_invisible || index.is_declared_local) continue;
    const uint32_t min_count = CountSelectiveParts(table, index, statistics, kRetentionFactor);
    if (min_count != 0 && min_count <= index.lookup_part_count) continue;
    part_counts[index.id] = CountSelectiveParts(table, index, statistics, /*tolerance=*/1);
  }
  return part_counts;
}

std::vector<std::string> DescribeChanges(const Table& old_table, const Table& table) {
  std::vector<std::string> changes;
  for (const Index& index : table.indexes) {
    const auto old_index = std::ranges::find(old_table.indexes, index.id, &Index::id);
    if (old_index == old_table.indexes.end() ||
        old_index->lookup_part_count == index.lookup_part_count) {
      continue;
    }
    std::vector<std::string> names(index.lookup_part_count);
    for (size_t i = 0; i < names.size(); ++i) {
      names[i] = table.columns[index.columns[i].position].name;
    }
    changes.push_back(names.empty()
                          ? fmt::format("Index '{}' no longer has a lookup index", index.name)
                          : fmt::format("Index '{}' now has a lookup index on ({})", index.name,
                                        fmt::join(names, ", ")));
  }
  return changes;
}

}  // namespace

StatusOr<std::vector<std::string>> UpdateLookupIndexes(const Table& table,
                                                       const plan::TableStatistics& statistics,
                                                       const Request& request) {
  if (!table.IsSharded()) return std::vector<std::string>();

  const sql::TableName name{table.database, table.name};
  sql::AlterTable alter{.table = name, .lookup_part_counts = ChooseLookups(table, statistics)};
  TL_RETURN_IF_ERROR(ExecuteStatement(sql::DdlStatement{std::move(alter)}, request));
  request.session.PinMetadata();
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer changed, OpenTable(name, 0, request.session));
  return DescribeChanges(table, *changed);
}

}  // namespace twinleaf::aggregator

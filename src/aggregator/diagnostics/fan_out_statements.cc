#include "aggregator/diagnostics/fan_out_statements.h"

#include <algorithm>
#include <functional>
#include <map>
#include <string>
#include <utility>

namespace twinleaf::aggregator {

std::vector<Row> ListFanOutStatements(std::span<const PeerReply> replies) {
  std::map<std::pair<std::string, std::string>, std::vector<const StatementShape*>> groups;
  for (const PeerReply& reply : replies) {
    for (const StatementShape& shape : reply.shapes()) {
      groups[{shape.database(), shape.text()}].push_back(&shape);
    }
  }
  const auto make_text = [](const std::string& text) {
    return text.empty() ? Value::Null() : Value::String(text);
  };
  std::vector<Row> rows;
  for (const auto& [key, shapes] : groups) {
    // A thread that has not run the statement since a schema change has an obsolete cause.
    const StatementShape::FanOut& latest =
        std::ranges::max(shapes, {}, &StatementShape::catalog_version)->fan_out();
    uint64_t execution_count = 0;
    uint64_t partition_count = 0;
    for (const StatementShape* shape : shapes) {
      if (shape->fan_out().cause() != latest.cause()) continue;
      execution_count += shape->fan_out().execution_count();
      partition_count += shape->fan_out().partition_count();
    }
    if (execution_count == 0) continue;
    rows.push_back({make_text(key.first), make_text(key.second), Value::Uint(execution_count),
                    Value::Uint(partition_count), make_text(latest.cause()),
                    make_text(latest.suggested_ddl())});
  }
  constexpr size_t kTotalPartitionsColumn = 3;
  std::ranges::stable_sort(rows, std::greater(),
                           [](const Row& row) { return row[kTotalPartitionsColumn].GetUint(); });
  return rows;
}

}  // namespace twinleaf::aggregator

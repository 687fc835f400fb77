#ifndef TWINLEAF_BINLOG_TIME_ZONE_FINDER_H_
#define TWINLEAF_BINLOG_TIME_ZONE_FINDER_H_

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "catalog/table.h"
#include "expression/expression.h"

namespace twinleaf::binlog {

// In minutes east of UTC.
using UtcOffset = int16_t;

// Returns a value of `time_zone`, such as "+05:30". All have the same length.
std::string FormatUtcOffset(UtcOffset offset);

// A MySQL replica evaluates the generated columns and checks of each row image again, in the time
// zone of the last query event. The log lacks the writer's time zone, so this derives one from the
// row.
class TimeZoneFinder {
 public:
  // `table` must outlive this object.
  explicit TimeZoneFinder(const catalog::Table& table);

  bool HasDependentColumn() const { return !columns_.empty() || !checks_.empty(); }

  // Returns an offset that gives all `rows` their stored values and satisfies their checks:
  // `preferred_offset`, or else the smallest one, of whole quarters of an hour if possible.
  std::optional<UtcOffset> FindOffset(std::initializer_list<RowView> rows,
                                      UtcOffset preferred_offset) const;

 private:
  struct DependentColumn {
    uint32_t position = 0;
    expression::ExpressionPtr value;
  };

  bool HasStoredValues(RowView row, TimeZone time_zone) const;

  const catalog::Table& table_;
  std::vector<DependentColumn> columns_;
  std::vector<expression::ExpressionPtr> checks_;  // Those that depend on the time zone.
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_TIME_ZONE_FINDER_H_

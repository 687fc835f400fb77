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

// Returns a value of `time_zone`, such as "+05:30".
std::string FormatUtcOffset(UtcOffset offset);

// A UtcOffset, or a number above all offsets that stands for a zone with daylight saving time.
using TimeZoneCode = int16_t;

// Returns a value of `time_zone`.
std::string FormatTimeZone(TimeZoneCode code);

// A MySQL replica evaluates the generated columns and checks of each row image again, in the time
// zone of the last query event. The log lacks the writer's time zone, so this derives one from the
// row.
class TimeZoneFinder {
 public:
  // `table` must outlive this object.
  explicit TimeZoneFinder(const catalog::Table& table);

  bool HasDependentColumn() const { return !columns_.empty() || !checks_.empty(); }

  // Returns a time zone that gives all `rows` their stored values and satisfies their checks:
  // `preferred_zone`, or else the smallest offset, of whole quarters of an hour if possible.
  std::optional<TimeZoneCode> FindOffset(std::initializer_list<RowView> rows,
                                         TimeZoneCode preferred_zone) const;
  // For a `row` that no offset fits, returns the first that exists of: a named zone that fits, for
  // which a replica needs time zone tables; a zone that gives the STORED values, if possible one
  // that satisfies the checks; and an invalid name, which stops a replica.
  TimeZoneCode FindFallbackZone(RowView row, TimeZoneCode preferred_zone) const;
  // The same for an old image, by which a replica only finds its row. If no zone gives all STORED
  // values, one that gives those of the primary key suffices.
  TimeZoneCode FindFallbackZoneOfOldRow(RowView row, TimeZoneCode preferred_zone) const;

 private:
  struct DependentColumn {
    uint32_t position = 0;
    expression::ExpressionPtr value;
  };

  bool SatisfiesChecks(RowView row, TimeZone time_zone) const;
  // Returns nothing if the evaluation fails.
  std::optional<Value> ComputeValue(const DependentColumn& dependent, RowView row,
                                    TimeZone time_zone) const;
  bool HasStoredValues(RowView row, TimeZone time_zone) const;
  // Replaces the VIRTUAL values of `row`, and returns whether its STORED values follow from them.
  bool ComputeReplicaRow(TimeZone time_zone, Row& row) const;

  const catalog::Table& table_;
  std::vector<DependentColumn> columns_;
  // The visible ones of `columns_`, and the generated columns that read those.
  std::vector<DependentColumn> replica_columns_;
  std::vector<expression::ExpressionPtr> checks_;  // Those that depend on the time zone.
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_TIME_ZONE_FINDER_H_

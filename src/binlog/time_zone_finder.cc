#include "binlog/time_zone_finder.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <string_view>
#include <utility>

#include "binder/zoned_column.h"
#include "binlog/zone_names.h"
#include "ddl/definitions/column_definition.h"
#include "expression/evaluation_context.h"
#include "expression/settings_dependence.h"

namespace twinleaf::binlog {
namespace {

constexpr int kMaxOffset = 14 * 60;
constexpr TimeZoneCode kFirstNamedCode = kMaxOffset + 1;
constexpr TimeZoneCode kMissingZone = kFirstNamedCode + std::size(kZoneNames);
// A replica stops at this name with error 1298, whose message quotes it.
constexpr std::string_view kMissingZoneName = "no time zone gives the STORED values of a row";

using ZonePredicate = absl::FunctionRef<bool(TimeZone)>;

expression::EvaluationContext MakeReplicaContext(TimeZone time_zone) {
  expression::EvaluationContext context;
  context.time_zone = time_zone;
  context.strict = false;
  context.allow_zero_dates = context.allow_zero_date_parts = true;
  return context;
}

bool MatchesZone(int code, ZonePredicate matches) {
  const StatusOr<TimeZone> time_zone =
      code == 0 ? TimeZone() : TimeZone::Find(FormatTimeZone(static_cast<TimeZoneCode>(code)));
  return time_zone.ok() && matches(*time_zone);
}

std::optional<TimeZoneCode> SearchOffsets(TimeZoneCode preferred_zone, ZonePredicate matches) {
  if (MatchesZone(preferred_zone, matches)) return preferred_zone;
  for (const int step : {15, 1}) {
    for (int size = 0; size <= kMaxOffset; size += step) {
      for (const int offset : {size, -size}) {
        if (MatchesZone(offset, matches)) return static_cast<TimeZoneCode>(offset);
      }
    }
  }
  return std::nullopt;
}

std::optional<TimeZoneCode> SearchNamedZones(ZonePredicate matches) {
  for (int code = kFirstNamedCode; code < kFirstNamedCode + std::ssize(kZoneNames); ++code) {
    if (MatchesZone(code, matches)) return static_cast<TimeZoneCode>(code);
  }
  return std::nullopt;
}

}  // namespace

std::string FormatTimeZone(TimeZoneCode code) {
  if (code == kMissingZone) return std::string(kMissingZoneName);
  return code < kFirstNamedCode ? FormatUtcOffset(code)
                                : std::string(kZoneNames[code - kFirstNamedCode]);
}

std::string FormatUtcOffset(UtcOffset offset) {
  return fmt::format("{}{:02}:{:02}", offset < 0 ? '-' : '+', std::abs(offset) / 60,
                     std::abs(offset) % 60);
}

TimeZoneFinder::TimeZoneFinder(const catalog::Table& table) : table_(table) {
  std::vector<bool> is_zoned(table.columns.size());
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    const catalog::Column& column = table.columns[position];
    if (!column.IsGenerated()) continue;
    StatusOr<expression::ExpressionPtr> value =
        ddl::BindStoredExpression(*column.default_expression, table);
    if (!value.ok()) continue;
    is_zoned[position] = binder::DependsOnTimeZone(column, **value);
    if (is_zoned[position]) columns_.push_back({position, *value});
    VisitNodes(**value, [&](const expression::Expression& node) {
      if (node.kind() == expression::ExpressionKind::kColumn && is_zoned[node.index()])
        is_zoned[position] = true;
    });
    if (is_zoned[position] && !column.is_hidden) replica_columns_.push_back({position, *value});
  }
  for (const catalog::CheckConstraint& check : table.checks) {
    if (!check.is_enforced || check.state != catalog::SchemaState::kPublic) continue;
    // Unlike a WHERE clause, a check accepts NULL.
    StatusOr<expression::ExpressionPtr> condition =
        ddl::BindStoredExpression(fmt::format("({}) is not false", check.expression), table);
    if (condition.ok() && MayUseTimeZone(**condition)) checks_.push_back(*std::move(condition));
  }
}

bool TimeZoneFinder::SatisfiesChecks(RowView row, TimeZone time_zone) const {
  expression::EvaluationContext context = MakeReplicaContext(time_zone);
  return std::ranges::all_of(checks_, [&](const expression::ExpressionPtr& condition) {
    return condition->EvaluateCondition(row, context).value_or(false);
  });
}

std::optional<Value> TimeZoneFinder::ComputeValue(const DependentColumn& dependent, RowView row,
                                                  TimeZone time_zone) const {
  expression::EvaluationContext context = MakeReplicaContext(time_zone);
  const catalog::Column& column = table_.columns[dependent.position];
  Value value;
  if (!dependent.value->EvaluateForColumn(row, column.type, {column.name}, context, &value).ok())
    return std::nullopt;
  return value;
}

bool TimeZoneFinder::HasStoredValues(RowView row, TimeZone time_zone) const {
  return SatisfiesChecks(row, time_zone) &&
         std::ranges::all_of(columns_, [&](const DependentColumn& dependent) {
           return ComputeValue(dependent, row, time_zone) == row[dependent.position];
         });
}

bool TimeZoneFinder::ComputeReplicaRow(TimeZone time_zone, Row& row) const {
  for (const DependentColumn& dependent : replica_columns_) {
    std::optional<Value> value = ComputeValue(dependent, row, time_zone);
    if (table_.columns[dependent.position].IsVirtual()) {
      row[dependent.position] = std::move(value).value_or(Value());
    } else if (value != row[dependent.position]) {
      return false;
    }
  }
  return true;
}

std::optional<TimeZoneCode> TimeZoneFinder::FindOffset(std::initializer_list<RowView> rows,
                                                       TimeZoneCode preferred_zone) const {
  return SearchOffsets(preferred_zone, [&](TimeZone time_zone) {
    return std::ranges::all_of(rows, [&](RowView row) { return HasStoredValues(row, time_zone); });
  });
}

TimeZoneCode TimeZoneFinder::FindFallbackZone(RowView row, TimeZoneCode preferred_zone) const {
  if (const auto code =
          SearchNamedZones([&](TimeZone time_zone) { return HasStoredValues(row, time_zone); }))
    return *code;
  // Writers in several zones have computed the values.
  Row replica_row(row.begin(), row.end());
  for (const bool includes_checks : {true, false}) {
    const auto matches = [&](TimeZone time_zone) {
      return ComputeReplicaRow(time_zone, replica_row) &&
             (!includes_checks || SatisfiesChecks(replica_row, time_zone));
    };
    if (const auto code = SearchOffsets(preferred_zone, matches)) return *code;
    if (const auto code = SearchNamedZones(matches)) return *code;
  }
  return kMissingZone;
}

TimeZoneCode TimeZoneFinder::FindFallbackZoneOfOldRow(RowView row,
                                                      TimeZoneCode preferred_zone) const {
  const TimeZoneCode fallback_zone = FindFallbackZone(row, preferred_zone);
  // A replica that must stop at the new image does so with that reason.
  if (fallback_zone != kMissingZone || preferred_zone == kMissingZone) return fallback_zone;
  Row replica_row(row.begin(), row.end());
  const auto matches = [&](TimeZone time_zone) {
    for (const DependentColumn& dependent : replica_columns_) {
      replica_row[dependent.position] =
          ComputeValue(dependent, replica_row, time_zone).value_or(Value());
    }
    return std::ranges::all_of(table_.GetPrimaryIndex().columns, [&](const auto& part) {
      return replica_row[part.position] == row[part.position];
    });
  };
  if (const auto code = SearchOffsets(preferred_zone, matches)) return *code;
  return SearchNamedZones(matches).value_or(kMissingZone);
}

}  // namespace twinleaf::binlog

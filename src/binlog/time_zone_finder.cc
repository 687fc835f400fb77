#include "binlog/time_zone_finder.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <string_view>
#include <utility>

#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/mysql_table_copy.h"
#include "expression/evaluation_context.h"
#include "expression/settings_dependence.h"

namespace twinleaf::binlog {
namespace {

constexpr int kMaxOffset = 14 * 60;
constexpr TimeZoneCode kFirstNamedCode = kMaxOffset + 1;
// One zone for each set of rules that has changed its offset since 2015. The order is part of
// StoredFormat::kBinaryLog.
constexpr std::string_view kZoneNames[] = {"Europe/Berlin",
                                           "America/New_York",
                                           "America/Chicago",
                                           "America/Denver",
                                           "America/Los_Angeles",
                                           "Europe/London",
                                           "Europe/Athens",
                                           "Australia/Sydney",
                                           "Pacific/Auckland",
                                           "America/Halifax",
                                           "America/Anchorage",
                                           "America/Sao_Paulo",
                                           "America/Mexico_City",
                                           "America/Santiago",
                                           "Australia/Adelaide",
                                           "Africa/Cairo",
                                           "Africa/Casablanca",
                                           "Africa/Juba",
                                           "Africa/Khartoum",
                                           "Africa/Sao_Tome",
                                           "Africa/Windhoek",
                                           "America/Adak",
                                           "America/Asuncion",
                                           "America/Campo_Grande",
                                           "America/Cancun",
                                           "America/Caracas",
                                           "America/Chihuahua",
                                           "America/Ciudad_Juarez",
                                           "America/Coyhaique",
                                           "America/Dawson",
                                           "America/Fort_Nelson",
                                           "America/Grand_Turk",
                                           "America/Mazatlan",
                                           "America/Metlakatla",
                                           "America/Miquelon",
                                           "America/Montevideo",
                                           "America/Nuuk",
                                           "America/Ojinaga",
                                           "America/Port-au-Prince",
                                           "America/Punta_Arenas",
                                           "America/Scoresbysund",
                                           "America/St_Johns",
                                           "Antarctica/Casey",
                                           "Antarctica/Troll",
                                           "Antarctica/Vostok",
                                           "Asia/Almaty",
                                           "Asia/Amman",
                                           "Asia/Baku",
                                           "Asia/Barnaul",
                                           "Asia/Beirut",
                                           "Asia/Chita",
                                           "Asia/Damascus",
                                           "Asia/Famagusta",
                                           "Asia/Gaza",
                                           "Asia/Hovd",
                                           "Asia/Jerusalem",
                                           "Asia/Magadan",
                                           "Asia/Novosibirsk",
                                           "Asia/Pyongyang",
                                           "Asia/Qyzylorda",
                                           "Asia/Sakhalin",
                                           "Asia/Tehran",
                                           "Asia/Tomsk",
                                           "Asia/Ulaanbaatar",
                                           "Atlantic/Azores",
                                           "Australia/Lord_Howe",
                                           "Europe/Astrakhan",
                                           "Europe/Istanbul",
                                           "Europe/Saratov",
                                           "Europe/Volgograd",
                                           "Pacific/Apia",
                                           "Pacific/Chatham",
                                           "Pacific/Easter",
                                           "Pacific/Fiji",
                                           "Pacific/Norfolk",
                                           "Pacific/Tongatapu"};

}  // namespace

std::string FormatTimeZone(TimeZoneCode code) {
  return code < kFirstNamedCode ? FormatUtcOffset(code)
                                : std::string(kZoneNames[code - kFirstNamedCode]);
}

std::string FormatUtcOffset(UtcOffset offset) {
  return fmt::format("{}{:02}:{:02}", offset < 0 ? '-' : '+', std::abs(offset) / 60,
                     std::abs(offset) % 60);
}

TimeZoneFinder::TimeZoneFinder(const catalog::Table& table) : table_(table) {
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    const catalog::Column& column = table.columns[position];
    if (!column.IsGenerated()) continue;
    StatusOr<expression::ExpressionPtr> value =
        ddl::BindStoredExpression(*column.default_expression, table);
    if (value.ok() && ddl::DependsOnTimeZone(column, **value)) {
      columns_.push_back({position, *std::move(value)});
    }
  }
  for (const catalog::CheckConstraint& check : table.checks) {
    if (!check.is_enforced || check.state != catalog::SchemaState::kPublic) continue;
    // Unlike a WHERE clause, a check accepts NULL.
    StatusOr<expression::ExpressionPtr> condition =
        ddl::BindStoredExpression(fmt::format("({}) is not false", check.expression), table);
    if (condition.ok() && MayUseTimeZone(**condition)) checks_.push_back(*std::move(condition));
  }
}

bool TimeZoneFinder::HasStoredValues(RowView row, TimeZone time_zone) const {
  expression::EvaluationContext context;
  context.time_zone = time_zone;
  context.strict = false;
  context.allow_zero_dates = context.allow_zero_date_parts = true;
  for (const expression::ExpressionPtr& condition : checks_) {
    if (!condition->EvaluateCondition(row, context).value_or(false)) return false;
  }
  return std::ranges::all_of(columns_, [&](const DependentColumn& dependent) {
    const catalog::Column& column = table_.columns[dependent.position];
    Value value;
    return dependent.value->EvaluateForColumn(row, column.type, {column.name}, context, &value)
               .ok() &&
           value == row[dependent.position];
  });
}

std::optional<TimeZoneCode> TimeZoneFinder::FindNamedZone(RowView row) const {
  for (size_t i = 0; i < std::size(kZoneNames); ++i) {
    const StatusOr<TimeZone> time_zone = TimeZone::Find(kZoneNames[i]);
    if (time_zone.ok() && HasStoredValues(row, *time_zone))
      return static_cast<TimeZoneCode>(kFirstNamedCode + i);
  }
  return std::nullopt;
}

std::optional<TimeZoneCode> TimeZoneFinder::FindOffset(std::initializer_list<RowView> rows,
                                                       TimeZoneCode preferred_zone) const {
  const auto matches = [&](int code) {
    const StatusOr<TimeZone> time_zone =
        code == 0 ? TimeZone() : TimeZone::Find(FormatTimeZone(static_cast<TimeZoneCode>(code)));
    return time_zone.ok() &&
           std::ranges::all_of(rows, [&](RowView row) { return HasStoredValues(row, *time_zone); });
  };
  if (matches(preferred_zone)) return preferred_zone;
  for (const int step : {15, 1}) {
    for (int size = 0; size <= kMaxOffset; size += step) {
      for (const int offset : {size, -size}) {
        if (matches(offset)) return static_cast<TimeZoneCode>(offset);
      }
    }
  }
  return std::nullopt;
}

}  // namespace twinleaf::binlog

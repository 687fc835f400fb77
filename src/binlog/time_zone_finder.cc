#include "binlog/time_zone_finder.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "ddl/definitions/column_definition.h"
#include "expression/evaluation_context.h"
#include "expression/settings_dependence.h"

namespace twinleaf::binlog {

std::string FormatUtcOffset(UtcOffset offset) {
  return fmt::format("{}{:02}:{:02}", offset < 0 ? '-' : '+', std::abs(offset) / 60,
                     std::abs(offset) % 60);
}

TimeZoneFinder::TimeZoneFinder(const catalog::Table& table) : table_(table) {
  for (uint32_t position = 0; position < table.columns.size(); ++position) {
    const catalog::Column& column = table.columns[position];
    if (!column.IsGenerated() || column.is_hidden) continue;
    StatusOr<expression::ExpressionPtr> value =
        ddl::BindStoredExpression(*column.default_expression, table);
    if (!value.ok()) continue;
    // The assignment to the column is a conversion too.
    const DataType& type = (*value)->type();
    if (MayUseTimeZone(**value) ||
        (type.id == TypeId::kTimestamp) != (column.type.id == TypeId::kTimestamp) ||
        (column.type.IsTemporal() && !type.IsTemporal())) {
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

std::optional<UtcOffset> TimeZoneFinder::FindOffset(std::initializer_list<RowView> rows,
                                                    UtcOffset preferred_offset) const {
  constexpr int kMaxOffset = 14 * 60;
  const auto matches = [&](int offset) {
    const StatusOr<TimeZone> time_zone =
        offset == 0 ? TimeZone() : TimeZone::Find(FormatUtcOffset(static_cast<UtcOffset>(offset)));
    return time_zone.ok() &&
           std::ranges::all_of(rows, [&](RowView row) { return HasStoredValues(row, *time_zone); });
  };
  if (matches(preferred_offset)) return preferred_offset;
  for (const int step : {15, 1}) {
    for (int size = 0; size <= kMaxOffset; size += step) {
      for (const int offset : {size, -size}) {
        if (matches(offset)) return static_cast<UtcOffset>(offset);
      }
    }
  }
  return std::nullopt;
}

}  // namespace twinleaf::binlog

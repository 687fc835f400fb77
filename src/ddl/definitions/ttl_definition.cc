#include "ddl/definitions/ttl_definition.h"

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::ddl {
namespace {

void AddTtlTimeZone(TimeZone zone, catalog::Column& column) {
  if (std::ranges::count(column.ttl_time_zones, zone.GetName()) == 0)
    column.ttl_time_zones.emplace_back(zone.GetName());
}

Status SetNamedTimeZones(const std::vector<std::string>& names, ClusterVersion active_version,
                         catalog::Column& column) {
  if (column.type.id == TypeId::kTimestamp) {
    return MakeError(errors::kInvalidArgument,
                     "The TTL column '{}' is a TIMESTAMP, which takes no AT TIME ZONE",
                     column.name);
  }
  if (active_version < cluster_version::kPeakLoad)
    return MakeUnsupportedError("AT TIME ZONE in a TTL before FINALIZE UPGRADE");
  column.ttl_time_zones.clear();
  for (const std::string& name : names) {
    TL_ASSIGN_OR_RETURN(const TimeZone zone, TimeZone::Find(name));
    AddTtlTimeZone(zone, column);
  }
  return OkStatus();
}

// The application may store either UTC or its local time. An added zone only delays expiration.
void AddDefaultTimeZones(ChangeBuilder& builder, catalog::Column& column) {
  const TimeZone session_zone = builder.session().time_zone;
  if (session_zone.is_utc() && column.ttl_time_zones.empty()) return;
  if (builder.session().active_version < cluster_version::kPeakLoad) {
    builder.result().warnings.push_back(
        MakeError(errors::kInvalidArgument,
                  "The TTL takes column '{}' as UTC, not as time_zone '{}'; set the TTL again "
                  "after FINALIZE UPGRADE",
                  column.name, session_zone.GetName()));
    return;
  }
  AddTtlTimeZone(TimeZone(), column);
  AddTtlTimeZone(session_zone, column);
}

}  // namespace

Status SetTtl(const sql::TableOptions& options, const catalog::Table* old_table,
              catalog::Table& table, ChangeBuilder& builder) {
  std::optional<uint32_t> position = table.FindTtlColumn();
  if (const std::optional<sql::TtlOption>& ttl = options.ttl) {
    const std::optional<uint32_t> previous_position = position;
    position = ttl->interval.empty() ? std::nullopt : table.FindColumn(ttl->column);
    if (!position && !ttl->interval.empty())
      return MakeError(errors::kUnknownColumn, "Unknown column '{}' in 'TTL'", ttl->column);
    if (previous_position && previous_position != position) {
      table.columns[*previous_position].ttl_interval.clear();
      table.columns[*previous_position].ttl_time_zones.clear();
    }
    if (position) table.columns[*position].ttl_interval = ttl->interval;
  }
  if (!position) return OkStatus();

  catalog::Column& column = table.columns[*position];
  if (options.ttl && !options.ttl->time_zones.empty())
    return SetNamedTimeZones(options.ttl->time_zones, builder.session().active_version, column);
  if (column.type.id == TypeId::kTimestamp) {
    column.ttl_time_zones.clear();
    return OkStatus();
  }
  // The conversion of a TIMESTAMP stores the local time of the session.
  const std::optional<uint32_t> old_position =
      old_table == nullptr ? std::nullopt : old_table->FindColumnById(column.id);
  if (options.ttl ||
      (old_position && old_table->columns[*old_position].type.id == TypeId::kTimestamp)) {
    AddDefaultTimeZones(builder, column);
  }
  return OkStatus();
}

}  // namespace twinleaf::ddl

#include "ddl/backup/restore_point.h"

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "archive/recovery_point.h"
#include "archive/settings.h"
#include "base/errors.h"
#include "ddl/backup/log_archive.h"
#include "ddl/backup/wall_time_mapping.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/names.h"
#include "topology/change_log_state.h"
#include "types/temporal.h"

namespace twinleaf::ddl {
namespace {

using catalog::SchemaState;
using SequenceValues = std::map<catalog::StorageId, uint64_t>;

StatusOr<uint64_t> ParseTimestamp(const std::string& text, const TimeZone& time_zone) {
  const std::optional<ParsedDateTime> parsed = ParseDateTime(text);
  if (!parsed || parsed->has_trailing_text || !parsed->value.IsValid() ||
      parsed->value.HasZeroPart()) {
    return MakeError(errors::kInvalidArgument, "Incorrect DATETIME value for UNTIL: '{}'", text);
  }
  const DateTime value =
      parsed->utc_offset_seconds ? parsed->value : time_zone.ConvertToUtc(parsed->value);
  return std::max<int64_t>(0, value.ToEpochMicroseconds() -
                                  parsed->utc_offset_seconds.value_or(0) * kMicrosecondsPerSecond);
}

// How far the archive continues a backup.
struct LogEnd {
  uint64_t timestamp = UINT64_MAX;
  PartitionId partition = 0;  // One whose log ends there.
  bool is_gap = false;
  uint64_t wall_time = 0;
};

LogEnd FindLogEnd(const archive::Inventory& inventory, const ArchivePosition& position) {
  LogEnd end;
  PartitionId id = 0;
  for (const uint64_t timeline : position.timelines()) {
    const archive::LogRange* range = inventory.FindRange(id, timeline, position.start_timestamp());
    if (range == nullptr) return {0, id, true};
    if (range->closed_timestamp < end.timestamp) {
      end = {range->closed_timestamp, id, range != &inventory.GetRanges(id).back(),
             range->closed_wall_time};
    }
    ++id;
  }
  return end;
}

// Returns the commit timestamp of the context's `until_wall_time`, or the maximum if the log ends
// before that time. `reports` are those of the VERIFY tasks.
StatusOr<uint64_t> FindTimestamp(const OwnedJob& job, const archive::ArchiveFiles& files,
                                 const TaskContext& context, std::span<const TaskReport> reports) {
  const uint64_t moment = context.until_wall_time();
  std::vector<LogSummary::Crossing> crossings;
  uint64_t closed_timestamp = UINT64_MAX;
  bool has_earlier_release = false;
  for (const TaskReport& report : reports) {
    const LogSummary& log = report.log();
    crossings.insert(crossings.end(), log.crossings().begin(), log.crossings().end());
    closed_timestamp = std::min(closed_timestamp, log.closed_timestamp());
    has_earlier_release |= log.end_timestamp() == 0;
  }
  if (has_earlier_release) return std::max(moment, closed_timestamp);
  const std::vector<uint64_t> candidates = ListCandidateTimestamps(moment, std::move(crossings));
  if (candidates.size() <= 1) return candidates.empty() ? UINT64_MAX : candidates.front();
  // The leaves of release 0.4.0 logged their own clocks. The recovery points have a third one.
  std::vector<uint64_t> confirmed_candidates;
  for (const uint64_t timestamp : candidates) {
    TL_ASSIGN_OR_RETURN(
        const uint64_t wall_time,
        AccessStorage(
            job.resources(), [&] { return job.CheckInterrupt(); },
            [files, timestamp] { return archive::EstimateWallTime(files, timestamp); }));
    if (std::max(wall_time, moment) - std::min(wall_time, moment) < kMicrosecondsPerSecond / 2) {
      confirmed_candidates.push_back(timestamp);
    }
  }
  if (confirmed_candidates.size() == 1) return confirmed_candidates.front();
  return MakeError(
      errors::kInvalidArgument,
      "The time {} is ambiguous in log archive '{}', because the nodes' clocks differed "
      "or were set back. Restore an earlier or a later moment",
      FormatTimestamp(moment, job.session().time_zone), files.location().name());
}

SequenceValues CollectSequenceValues(const catalog::Database& backup,
                                     std::span<const TaskReport> reports) {
  SequenceValues values;
  for (const auto& [name, table] : backup.tables) {
    if (const std::optional<uint32_t> position = table->FindAutoIncrementColumn()) {
      values[table->columns[*position].sequence_id] = table->auto_increment_start;
    }
  }
  for (const TaskReport& report : reports) {
    for (const auto& [id, value] : report.log().sequence_values()) {
      values[id] = std::max(values[id], value);
    }
  }
  return values;
}

// Removes what only a running schema change or load needs.
void RemoveTransitionalParts(catalog::Table& table) {
  const auto is_transitional = [](const auto& part) { return part.state != SchemaState::kPublic; };
  std::erase_if(table.foreign_keys, is_transitional);
  std::erase_if(table.checks, is_transitional);
  std::erase_if(table.indexes, [&](const catalog::Index& index) {
    return is_transitional(index) && (index.is_hidden || !index.has_duplicates);
  });
  // They follow all other columns.
  while (IsInternalName(table.columns.back().name) &&
         !IsKeyColumn(table, table.columns.size() - 1)) {
    table.columns.pop_back();
  }
  table.lock.reset();
  table.change_settings.reset();
  table.pending_cutover = catalog::PendingCutover::kNone;
}

}  // namespace

StatusOr<std::vector<TaskReport>> LocateRestorePoint(const std::optional<std::string>& until,
                                                     const OwnedJob& job, TaskContext& context,
                                                     std::span<BackupTask> tasks,
                                                     LogVerifier verify_log,
                                                     StatementResult& result) {
  const Resources& resources = job.resources();
  const TimeZone& time_zone = job.session().time_zone;
  const ArchivePosition& position = context.archive_position();
  const std::string& archive_name = position.settings().location();
  if (archive_name.empty()) {
    return MakeError(errors::kInvalidArgument,
                     "UNTIL needs a backup that was made while log_archive was set, unlike '{}'",
                     context.backup_name());
  }
  const uint64_t now = ReadWallTime(resources);
  const uint64_t present_timestamp = resources.data_client->ReadClock();
  uint64_t moment = now;
  if (until.has_value()) {
    TL_ASSIGN_OR_RETURN(moment, ParseTimestamp(*until, time_zone));
    if (moment < position.end_wall_time()) {
      return MakeError(errors::kInvalidArgument, "Backup '{}' is from {}, which is after UNTIL",
                       context.backup_name(), FormatTimestamp(position.end_wall_time(), time_zone));
    }
  }
  TL_ASSIGN_OR_RETURN(
      const archive::ArchiveFiles files,
      archive::ArchiveFiles::Locate(resources.environment, resources.storage, position.settings()));
  const bool can_grow =
      moment <= now + kMicrosecondsPerSecond &&
      archive::ReadSettings(resources.control_client->GetMap()->state().catalog()).id() ==
          position.settings().id();
  LogEnd end;
  TL_ASSIGN_OR_RETURN(const archive::Inventory inventory,
                      WaitForInventory(
                          resources, files, [&] { return job.CheckInterrupt(); },
                          [&](const archive::Inventory& candidate) {
                            end = FindLogEnd(candidate, position);
                            const bool is_reached =
                                until ? end.wall_time >= moment &&
                                            end.timestamp >= position.end_timestamp()
                                      : end.timestamp >= present_timestamp;
                            return is_reached || end.is_gap || !can_grow;
                          }));
  if (end.timestamp < position.end_timestamp()) {
    return MakeError(errors::kInvalidArgument,
                     "Log archive '{}' lacks the log of partition {} from the time of backup '{}'",
                     archive_name, end.partition, context.backup_name());
  }
  Status end_status = MakeError(errors::kInvalidArgument, "Log archive '{}' {} {}, in partition {}",
                                archive_name, end.is_gap ? "has a gap after" : "ends at",
                                FormatTimestamp(end.wall_time, time_zone), end.partition);
  if (until && moment > end.timestamp) return end_status;
  if (!until && (end.is_gap || (can_grow && end.timestamp < present_timestamp))) {
    result.warnings.push_back(end_status);
  }
  context.set_until_wall_time(until ? moment : end.wall_time);
  // The timestamps usually follow the wall clocks. The first pass over the log shows if they did.
  context.set_until_timestamp(until ? std::clamp(moment, position.end_timestamp(), end.timestamp)
                                    : end.timestamp);
  for (BackupTask& task : tasks) {
    const uint64_t timeline = position.timelines(static_cast<int>(task.partition()));
    const std::vector<archive::Run>& runs =
        inventory.FindRange(task.partition(), timeline, position.start_timestamp())->runs;
    task.mutable_runs()->Assign(runs.begin(), runs.end());
  }
  TL_ASSIGN_OR_RETURN(std::vector<TaskReport> reports, verify_log());
  if (!until) return reports;
  TL_ASSIGN_OR_RETURN(uint64_t timestamp, FindTimestamp(job, files, context, reports));
  if (timestamp > end.timestamp) return end_status;
  timestamp = std::max(timestamp, position.end_timestamp());
  const bool starts_too_late = timestamp < context.until_timestamp();
  context.set_until_timestamp(timestamp);
  const bool ends_too_early = std::ranges::any_of(reports, [&](const TaskReport& report) {
    return report.log().end_timestamp() != 0 && report.log().end_timestamp() < timestamp;
  });
  if (starts_too_late || ends_too_early) return verify_log();
  return reports;
}

uint64_t ConvertToWallTime(uint64_t timestamp, const TaskContext& context) {
  return timestamp - context.until_timestamp() + context.until_wall_time();
}

StatusOr<catalog::Database> RebuildDefinitions(const catalog::Database& database,
                                               const Manifest& manifest,
                                               const topology::SchemaChangeAddress& last_change,
                                               std::span<const TaskReport> reports) {
  topology::CatalogState state;
  *state.mutable_entries() = manifest.catalog_entries();
  state.mutable_entries()->insert(manifest.replay_entries().begin(),
                                  manifest.replay_entries().end());
  std::vector<topology::SchemaChange> attempts;
  for (const TaskReport& report : reports) {
    for (const auto& attempt : report.log().schema_change_attempts()) {
      attempts.push_back(attempt.change());
    }
  }
  TL_RETURN_IF_ERROR(topology::ApplySchemaChanges(attempts, last_change, state));
  TL_ASSIGN_OR_RETURN(const catalog::CatalogPointer catalog, catalog::Catalog::Decode(state));
  if (catalog->FindDatabase(database.name) == nullptr) {
    return MakeError(errors::kUnknownDatabase,
                     "Database '{}' had been dropped at the time of UNTIL", database.name);
  }
  catalog::Database result = *catalog->FindDatabase(database.name);
  std::erase_if(result.tables,
                [](const auto& entry) { return IsUnfinishedTableName(entry.first); });
  SequenceValues sequence_values = CollectSequenceValues(database, reports);
  for (auto& [name, pointer] : result.tables) {
    catalog::Table table = *pointer;
    RemoveTransitionalParts(table);
    if (const std::optional<uint32_t> position = table.FindAutoIncrementColumn()) {
      table.auto_increment_start = std::max(table.auto_increment_start,
                                            sequence_values[table.columns[*position].sequence_id]);
    }
    pointer = std::make_shared<catalog::Table>(std::move(table));
  }
  return result;
}

}  // namespace twinleaf::ddl

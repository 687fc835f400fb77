#include "ddl/jobs/expiration_holds.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "ddl/jobs/row_expiration.h"
#include "ddl/parallel.h"
#include "execution/maintenance/schema_change.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kKeyPrefix = "expiration_hold/";
constexpr Duration kHoldLifetime = 6h;
constexpr Duration kUnfinishedHoldLifetime = 7 * 24h;
// A load has finished once its pause has outlasted its marker by this time. The locks of a failed
// aggregator, and those of connections that were interrupted together, end closer to each other.
constexpr Duration kCompletionDelay = 10s;
// A load whose pauses span this time is resumed after a failure, not repeated. Its children can
// then be incomplete although each has rows.
constexpr Duration kLongLoadDuration = 2min;
constexpr Duration kRenewalInterval = 1h;
// It exceeds the period in which the scheduler records a continuing pause.
constexpr Duration kMinInterruptionDuration = 5s;

// The wall times at which the master has recorded a pause.
struct Hold {
  bool IsLongLoad() const { return last_time != first_time; }

  WallTime first_time;
  WallTime last_time;
  bool is_unfinished = false;
  size_t child_count = 0;  // See AddExpirationHold().
};

std::string MakeKey(TableId id) { return fmt::format("{}{}", kKeyPrefix, id); }

std::string EncodeHold(const Hold& hold) {
  return fmt::format("{} {} {:d} {}", hold.first_time.time_since_epoch() / 1s,
                     hold.last_time.time_since_epoch() / 1s, hold.is_unfinished, hold.child_count);
}

std::optional<Hold> FindHold(const topology::ClusterMap& map, TableId id) {
  const auto& entries = map.state().catalog().entries();
  const auto entry = entries.find(MakeKey(id));
  if (entry == entries.end()) return std::nullopt;
  std::vector<std::string> fields = absl::StrSplit(entry->second, ' ');
  fields.resize(4, "0");
  size_t child_count = 0;
  int64_t first_seconds = 0;
  int64_t last_seconds = 0;
  if (!absl::SimpleAtoi(fields[3], &child_count) || !absl::SimpleAtoi(fields[0], &first_seconds) ||
      !absl::SimpleAtoi(fields[1], &last_seconds)) {
    return std::nullopt;
  }
  return Hold{WallTime(first_seconds * 1s), WallTime(last_seconds * 1s), fields[2] == "1",
              child_count};
}

// Returns whether `table` has children, and each of them has rows.
StatusOr<bool> HasLoadedChildren(const catalog::Table& table, const catalog::Catalog& catalog,
                                 access::DataClient& client) {
  const auto keys = catalog.GetReferencingKeys(table);
  for (const auto& [child, key] : keys) {
    TL_ASSIGN_OR_RETURN(const bool has_rows, execution::HasRows(client, child));
    if (!has_rows) return false;
  }
  return !keys.empty();
}

}  // namespace

std::string MakeLoadMarkerName(std::string_view name) { return fmt::format("{} load ", name); }

void AddExpirationHold(TableId id, size_t child_count, WallTime now, Step& step) {
  (*step.mutable_puts())[MakeKey(id)] = EncodeHold({now, now, /*is_unfinished=*/true, child_count});
}

ExpirationHolds::ExpirationHolds(const Resources& resources, CatalogStore& store)
    : resources_(resources), store_(store), fibers_(resources.environment.loop) {}

void ExpirationHolds::DiscardStaleState() {
  const uint64_t term = resources_.control_client->GetMap()->state().term();
  if (std::exchange(term_, term) == term) return;
  interruptions_.clear();
  marker_times_.clear();
  pass_times_.clear();
}

void ExpirationHolds::RecordPause(const catalog::Table& table) {
  DiscardStaleState();
  const std::optional<WallTime> now = resources_.control_client->GetConfirmedWallTime();
  const std::optional<Hold> hold = FindHold(*resources_.control_client->GetMap(), table.id);
  if (!now) return;
  bool is_unfinished = resources_.is_expiration_paused(
      {.database = table.database, .name = MakeLoadMarkerName(table.name)});
  if (is_unfinished) {
    marker_times_[MakeKey(table.id)] = *now;
  } else if (hold && hold->is_unfinished) {
    const WallTime marker_time = marker_times_.try_emplace(MakeKey(table.id), *now).first->second;
    // A remote pause can have a remote marker.
    is_unfinished =
        *now - marker_time < kCompletionDelay || !resources_.is_expiration_paused(table);
  }
  if (hold) {
    Interruptions& interruptions = interruptions_[MakeKey(table.id)];
    if (interruptions.hold_start_time != hold->first_time) interruptions = {hold->first_time, *now};
    const Duration duration = *now - std::exchange(interruptions.last_pause_time, *now);
    if (duration >= kMinInterruptionDuration) interruptions.total_duration += duration;
    if (*now - hold->last_time < (hold->IsLongLoad() ? kRenewalInterval : kLongLoadDuration)) {
      if (is_unfinished != hold->is_unfinished) {
        QueueChange(MakeKey(table.id),
                    EncodeHold({hold->first_time, hold->last_time, is_unfinished}));
      }
      return;
    }
  }
  QueueChange(MakeKey(table.id), EncodeHold({hold ? hold->first_time : *now, *now, is_unfinished}));
}

void ExpirationHolds::PollPause(const catalog::Table& table) {
  if (resources_.is_expiration_paused(table)) {
    paused_names_[table.id] = {table.database, table.name};
    return RecordPause(table);
  }
  const auto entry = paused_names_.find(table.id);
  if (entry == paused_names_.end()) return;
  const auto& [database, name] = entry->second;
  const catalog::Table former_table{.id = table.id, .database = database, .name = name};
  const std::optional<Hold> hold = FindHold(*resources_.control_client->GetMap(), table.id);
  if ((!hold || hold->is_unfinished) && resources_.is_expiration_paused(former_table))
    return RecordPause(former_table);
  paused_names_.erase(entry);
}

void ExpirationHolds::RecordPass(TableId id, WallTime start_time) {
  DiscardStaleState();
  if (!pending_changes_.contains(MakeKey(id)) &&
      !FindHold(*resources_.control_client->GetMap(), id)) {
    pass_times_[id] = start_time;
  }
}

void ExpirationHolds::DeleteObsoleteHolds(const catalog::Catalog& catalog) {
  const auto is_dropped = [&](const auto& entry) {
    return catalog.FindTable(entry.first) == nullptr;
  };
  std::erase_if(pass_times_, is_dropped);
  std::erase_if(paused_names_, is_dropped);
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  for (const auto& [key, value] : map->state().catalog().entries()) {
    TableId id = 0;
    if (!key.starts_with(kKeyPrefix) || !absl::SimpleAtoi(key.substr(kKeyPrefix.size()), &id))
      continue;
    const catalog::TablePointer table = catalog.FindTable(id);
    if (table == nullptr || !table->FindTtlColumn()) QueueChange(key, std::nullopt);
  }
}

StatusOr<bool> ExpirationHolds::CheckHold(const catalog::TablePointer& table,
                                          const catalog::Catalog& catalog) {
  DiscardStaleState();
  if (pending_changes_.contains(MakeKey(table->id))) return true;
  const std::optional<Hold> hold = FindHold(*resources_.control_client->GetMap(), table->id);
  if (!hold) return false;
  const std::optional<WallTime> now = resources_.control_client->GetConfirmedWallTime();
  if (!now || resources_.has_remote_expiration_pause(*table)) {
    RecordPause(*table);
    return true;
  }
  access::DataClient& client = *resources_.data_client;
  const Duration lifetime = hold->is_unfinished ? kUnfinishedHoldLifetime : kHoldLifetime;
  bool has_ended = *now - hold->last_time >= lifetime;
  // Recurring loads renew the hold, which would otherwise never end.
  if (const auto entry = interruptions_.find(MakeKey(table->id));
      entry != interruptions_.end() && entry->second.hold_start_time == hold->first_time) {
    has_ended |= entry->second.total_duration + (*now - entry->second.last_pause_time) >= lifetime;
  }
  has_ended |=
      hold->child_count != 0 && catalog.GetReferencingKeys(*table).size() >= hold->child_count;
  if (!has_ended && hold->is_unfinished) {
    if (reported_keys_.insert(MakeKey(table->id)).second) {
      spdlog::warn(
          "The TTL of table {} is paused for up to {} hours, because its load is unfinished",
          table->id, lifetime / 1h);
    }
    return true;
  }
  if (!has_ended && !hold->IsLongLoad()) {
    TL_ASSIGN_OR_RETURN(has_ended, HasLoadedChildren(*table, catalog, client));
  }
  if (has_ended) {
    QueueChange(MakeKey(table->id), std::nullopt);
    return false;
  }
  // The source has kept such a row, probably for a child. An application inserts none, but its rows
  // also expire between the last pass and the pause.
  WallTime cutoff_time = hold->first_time;
  if (const auto entry = pass_times_.find(table->id); entry != pass_times_.end())
    cutoff_time = std::min(cutoff_time, entry->second);
  return HasExpiredRow(client, *table, cutoff_time);
}

void ExpirationHolds::QueueChange(const std::string& key, std::optional<std::string> value) {
  if (!value) {
    interruptions_.erase(key);
    marker_times_.erase(key);
    reported_keys_.erase(key);
  }
  pending_changes_[key] = std::move(value);
  if (fibers_.size() == 0) fibers_.Start([this] { SubmitChanges(); });
}

void ExpirationHolds::SubmitChanges() {
  while (!pending_changes_.empty() && store_.IsMaster()) {
    const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
    if (!snapshot.ok()) break;
    catalog::CatalogEditor editor(*(*snapshot)->catalog);
    const auto changes = pending_changes_;
    for (const auto& [key, value] : changes) {
      if (value) {
        editor.PutEntry(key, *value);
      } else {
        editor.DeleteEntry(key);
      }
    }
    const Status status = store_.Submit(editor);
    if (HasErrorCode(status, errors::kVersionConflict) || IsTransient(status)) {
      io::SleepFiber(kRetryDelay);
      continue;
    }
    if (!status.ok()) {
      spdlog::warn("Cannot store the holds of row expiration: {:?}", GetMessage(status));
      break;
    }
    for (const auto& [key, value] : changes) {
      if (pending_changes_[key] == value) pending_changes_.erase(key);
    }
  }
  pending_changes_.clear();
}

}  // namespace twinleaf::ddl

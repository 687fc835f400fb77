#include "aggregator/replication/channel_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "binlog/schema_statements.h"
#include "catalog/entry_format.h"
#include "types/format.h"

namespace twinleaf::aggregator {
namespace {

using binlog::kReplicationDatabase;

constexpr std::string_view kChannelPrefix = "replication_channel/";

// The column lag_seconds has the lag. Since cluster_version::kSafetyFixes, a space and the Unix
// time of the write follow.
std::string FormatLag(std::optional<Duration> lag, const SqlThread& thread) {
  using std::chrono::seconds;
  constexpr int64_t kMaxLagSeconds = 999'999'999;
  if (!lag) return "";
  const int64_t lag_seconds = std::clamp<int64_t>(*lag / seconds(1), 0, kMaxLagSeconds);
  if (thread.GetClusterVersion() < cluster_version::kSafetyFixes)
    return fmt::to_string(lag_seconds);
  const Duration now = thread.environment().clock->GetWallTime().time_since_epoch();
  return fmt::format("{} {}", lag_seconds, std::chrono::ceil<seconds>(now).count());
}

std::optional<Duration> ParseLag(const std::string& text, const SqlThread& thread) {
  using std::chrono::seconds;
  const std::pair<std::string, std::string> fields = absl::StrSplit(text, ' ');
  uint32_t lag_seconds = 0;
  uint32_t write_time = 0;
  if (!absl::SimpleAtoi(fields.first, &lag_seconds)) return std::nullopt;
  if (!absl::SimpleAtoi(fields.second, &write_time)) return seconds(lag_seconds);
  const Duration age = thread.environment().clock->GetWallTime() - WallTime(seconds(write_time));
  return seconds(lag_seconds) + (age >= 2 * kChannelStatusPeriod ? age : Duration::zero());
}

}  // namespace

StatusOr<ChannelMap> ReadChannels(const SqlThread& thread) {
  ChannelMap channels;
  for (const auto& [key, bytes] : thread.control().GetMap()->state().catalog().entries()) {
    if (!key.starts_with(kChannelPrefix)) continue;
    TL_ASSIGN_OR_RETURN(channels[key.substr(kChannelPrefix.size())],
                        catalog::ParseEntry<ReplicationChannel>(bytes));
  }
  return channels;
}

void PutChannel(ReplicationChannel channel, catalog::CatalogEditor& editor) {
  editor.PutEntry(fmt::format("{}{}", kChannelPrefix, channel.name()),
                  catalog::SerializeEntry(channel));
}

void DeleteChannel(std::string_view name, catalog::CatalogEditor& editor) {
  editor.DeleteEntry(fmt::format("{}{}", kChannelPrefix, name));
}

Identity MakeChannelIdentity(const ReplicationChannel& channel) {
  return {.user = channel.account_name(),
          .account_host = channel.account_host(),
          .account_id = channel.account_id(),
          .is_replication_applier = true};
}

Identity MakeProgressIdentity() { return {.is_replication_applier = true}; }

bool IsBoundToCluster(const SqlThread& thread, const ReplicationChannel& channel) {
  return channel.cluster_id() == thread.control().GetMap()->state().cluster_id();
}

void BindToCluster(const SqlThread& thread, ReplicationChannel& channel) {
  if (IsBoundToCluster(thread, channel)) return;
  const topology::ClusterMapPointer map = thread.control().GetMap();
  channel.set_cluster_id(map->state().cluster_id());
  channel.set_loss_epoch_sum(topology::SumLossEpochs(map->state()));
}

Status CheckChannelPosition(const SqlThread& thread, const ReplicationChannel& channel) {
  const uint64_t loss_epoch_sum = topology::SumLossEpochs(thread.control().GetMap()->state());
  if (!channel.has_lost_position() &&
      (!IsBoundToCluster(thread, channel) || channel.loss_epoch_sum() == loss_epoch_sum)) {
    return OkStatus();
  }
  return MakeError(errors::kBinaryLogUnreadable,
                   "After a forced recovery, channel '{}' could repeat or skip transactions. Run "
                   "RESET REPLICA ALL, load a new dump of its source, and create the channel again",
                   channel.name());
}

Status CreateProgressTables(InternalSession& session) {
  for (const char* statement : {"CREATE DATABASE IF NOT EXISTS {} COLLATE utf8mb4_0900_bin",
                                "CREATE TABLE IF NOT EXISTS {}.applied_gtids (source_uuid CHAR(36) "
                                "PRIMARY KEY, gtids LONGTEXT NOT NULL)",
                                "CREATE TABLE IF NOT EXISTS {}.channels (name VARCHAR(64) PRIMARY "
                                "KEY, run_id BIGINT UNSIGNED NOT NULL, "
                                "connection_error BLOB, lag_seconds VARCHAR(20), update_count "
                                "BIGINT NOT NULL DEFAULT 0)"}) {
    TL_RETURN_IF_ERROR(
        session.Execute(fmt::format(fmt::runtime(statement), kReplicationDatabase)).status());
  }
  return OkStatus();
}

StatusOr<GtidSet> ReadAppliedGtids(InternalSession& session) {
  TL_RETURN_IF_ERROR(session.Execute("SET group_concat_max_len = 1000000000").status());
  TL_ASSIGN_OR_RETURN(
      const std::string text,
      session.QueryText(
          fmt::format("SELECT GROUP_CONCAT(gtids) FROM {}.applied_gtids", kReplicationDatabase)));
  return GtidSet::Parse(text);
}

Status AddAppliedGtids(const std::string& uuid, const GtidSet& gtids, InternalSession& session) {
  const std::string key = FormatUuid(uuid);
  TL_ASSIGN_OR_RETURN(
      const std::string old_text,
      session.QueryText(fmt::format("SELECT gtids FROM {}.applied_gtids WHERE source_uuid = '{}'",
                                    kReplicationDatabase, key)));
  TL_ASSIGN_OR_RETURN(GtidSet applied, GtidSet::Parse(old_text));
  GtidSet new_gtids = gtids;
  new_gtids.SubtractSet(applied);
  applied.AddSet(gtids);
  TL_ASSIGN_OR_RETURN(
      const uint64_t row_count,
      session.Execute(old_text.empty()
                          ? fmt::format("INSERT IGNORE INTO {}.applied_gtids VALUES ('{}', '{}')",
                                        kReplicationDatabase, key, applied.Format())
                          : fmt::format("UPDATE {}.applied_gtids SET gtids = '{}' WHERE "
                                        "source_uuid = '{}' AND gtids = {}",
                                        kReplicationDatabase, applied.Format(), key,
                                        QuoteString(old_text))));
  if (row_count == 1 && new_gtids == gtids) return OkStatus();
  return MakeError(errors::kRetryable, "Another connection has applied some of {}", gtids.Format());
}

Status AdmitChannelRun(const std::string& name, uint64_t run_id, InternalSession& session) {
  return session
      .Execute(fmt::format("REPLACE INTO {}.channels (name, run_id) VALUES ({}, {})",
                           kReplicationDatabase, QuoteString(name), run_id))
      .status();
}

Status WriteChannelStatus(const ReplicationChannel& channel, const ChannelStatus& status,
                          InternalSession& session) {
  TL_ASSIGN_OR_RETURN(const uint64_t row_count,
                      session.Execute(fmt::format(
                          "UPDATE {}.channels SET connection_error = {}, lag_seconds = '{}', "
                          "update_count = update_count + 1 WHERE name = {} AND run_id = {}",
                          kReplicationDatabase, FormatStringLiteral(status.connection_error),
                          FormatLag(status.lag, session.session().thread()),
                          QuoteString(channel.name()), channel.run_id())));
  if (row_count == 1) return OkStatus();
  return MakeError(errors::kRetryable, "The channel '{}' is being started or stopped",
                   channel.name());
}

StatusOr<ChannelStatus> ReadChannelStatus(const std::string& name, InternalSession& session) {
  const auto read_column = [&](std::string_view column) {
    return session.QueryText(fmt::format("SELECT {} FROM {}.channels WHERE name = {}", column,
                                         kReplicationDatabase, QuoteString(name)));
  };
  ChannelStatus status;
  TL_ASSIGN_OR_RETURN(status.connection_error, read_column("connection_error"));
  TL_ASSIGN_OR_RETURN(const std::string lag_text, read_column("lag_seconds"));
  status.lag = ParseLag(lag_text, session.session().thread());
  return status;
}

}  // namespace twinleaf::aggregator

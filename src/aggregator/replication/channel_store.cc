#include "aggregator/replication/channel_store.h"

#include <utility>

#include "binlog/schema_statements.h"
#include "catalog/entry_format.h"
#include "types/format.h"

namespace twinleaf::aggregator {
namespace {

using binlog::kReplicationDatabase;

constexpr std::string_view kChannelPrefix = "replication_channel/";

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
                          status.lag_seconds, QuoteString(channel.name()), channel.run_id())));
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
  TL_ASSIGN_OR_RETURN(status.lag_seconds, read_column("lag_seconds"));
  return status;
}

}  // namespace twinleaf::aggregator

#include <absl/strings/numbers.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>
#include <vector>

#include "aggregator/replication/binary_log.h"
#include "aggregator/replication/channel_store.h"
#include "aggregator/replication/dump_position.h"
#include "aggregator/statements/handlers.h"
#include "base/errors.h"
#include "ddl/names.h"
#include "mysql/secret.h"

namespace twinleaf::aggregator {
namespace {

using sql::ReplicationStatement;

Identity MakeApplierIdentity(const Session& session) {
  Identity identity = session.identity();
  identity.is_replication_applier = true;
  return identity;
}

// Returns the channel that `statement` names, or else all.
StatusOr<ChannelMap> SelectChannels(const ReplicationStatement& statement,
                                    const SqlThread& thread) {
  TL_ASSIGN_OR_RETURN(ChannelMap channels, ReadChannels(thread));
  if (!statement.channel) return channels;
  std::erase_if(channels, [&](const auto& entry) { return entry.first != statement.channel; });
  if (!channels.empty()) return channels;
  return MakeError(errors::kUnknownChannel, "Replica channel '{}' does not exist.",
                   *statement.channel);
}

Status CheckIsStopped(const ReplicationChannel& channel) {
  if (channel.run_id() == 0) return OkStatus();
  return MakeError(errors::kChannelIsRunning,
                   "This operation cannot be performed with a running replica; run STOP REPLICA "
                   "FOR CHANNEL '{}' first",
                   channel.name());
}

Status SetOption(const std::string& name, const std::string& value, std::string_view cluster_secret,
                 ReplicationChannel& channel) {
  constexpr size_t kMaxValueSize = 511;
  // They tune MySQL's implementation, and change no result.
  constexpr std::string_view kIgnoredOptions[] = {"get_source_public_key", "source_connect_retry",
                                                  "source_heartbeat_period", "source_retry_count"};
  uint32_t port = 0;
  if (value.size() > kMaxValueSize || (name == "source_port" && (!absl::SimpleAtoi(value, &port) ||
                                                                 port == 0 || port > UINT16_MAX))) {
    return MakeError(errors::kInvalidArgument, "The value of {} is invalid or too long", name);
  }
  if (name == "source_host") {
    channel.set_host(value);
  } else if (name == "source_port") {
    channel.set_port(port);
  } else if (name == "source_user") {
    channel.set_user(value);
  } else if (name == "source_password") {
    channel.set_encrypted_password(mysql::EncryptSecret(value, cluster_secret));
  } else if (name == "source_ssl") {
    channel.set_requires_tls(value != "0");
  } else if (name == "source_ssl_ca") {
    channel.set_certificate_authority(value);
  } else if (name == "ignore_schema_changes") {
    channel.set_ignores_statements(value != "0");
  } else if ((name != "source_auto_position" || value != "1") &&
             std::ranges::count(kIgnoredOptions, name) == 0) {
    return MakeUnsupportedError(fmt::format("this value of the replication option {}", name));
  }
  return OkStatus();
}

Status ChangeSource(const ReplicationStatement& statement, Session& session) {
  constexpr uint32_t kDefaultPort = 3306;
  const std::string name = statement.channel.value_or("");
  if (!name.empty() && !ddl::ValidateName(name, ddl::NameKind::kTable).ok()) {
    return MakeError(errors::kInvalidArgument,
                     "A channel name has at most 64 characters, and no trailing space");
  }
  return session.ChangeCatalog([&](const Metadata&, catalog::CatalogEditor& editor) -> Status {
    TL_ASSIGN_OR_RETURN(ChannelMap channels, ReadChannels(session.thread()));
    ReplicationChannel& channel = channels[name];
    TL_RETURN_IF_ERROR(CheckIsStopped(channel));
    channel.set_name(name);
    if (channel.port() == 0) channel.set_port(kDefaultPort);
    for (const auto& [option, value] : statement.options) {
      TL_RETURN_IF_ERROR(SetOption(
          option, value, session.thread().options().get_cluster_secrets().primary, channel));
    }
    if (channel.host().empty())
      return MakeError(errors::kInvalidArgument, "The channel needs a SOURCE_HOST");
    PutChannel(channel, editor);
    return OkStatus();
  });
}

Status StartOrStopChannels(const ReplicationStatement& statement, Session& session) {
  const bool is_start = statement.kind == ReplicationStatement::Kind::kStartReplica;
  // The internal session would wait for this one's locks.
  if (session.table_locks().HasLocks()) {
    return MakeError(errors::kInvalidArgument,
                     "Replication cannot be started or stopped by a session with table locks");
  }
  session.SynchronizeMetadata();
  TL_ASSIGN_OR_RETURN(ChannelMap channels, SelectChannels(statement, session.thread()));
  if (channels.empty()) {
    return is_start ? MakeError(errors::kNoReplicationSource,
                                "The server is not configured as replica; fix with CHANGE "
                                "REPLICATION SOURCE TO")
                    : OkStatus();
  }
  if (is_start) TL_RETURN_IF_ERROR(CheckDumpCoversTables(session));
  InternalSession internal_session(&session.thread(), MakeApplierIdentity(session));
  // A running channel has only the default roles, so only they may admit its start.
  if (!is_start) {
    TL_RETURN_IF_ERROR(internal_session.session().RunCommand([&] {
      internal_session.session().ActivateRoles(session.active_roles());
      return OkStatus();
    }));
  }
  TL_RETURN_IF_ERROR(CreateProgressTables(internal_session));
  TL_RETURN_IF_ERROR(
      session.ChangeCatalog([&](const Metadata&, catalog::CatalogEditor& editor) -> Status {
        TL_ASSIGN_OR_RETURN(channels, SelectChannels(statement, session.thread()));
        for (auto& [name, channel] : channels) {
          if (is_start == (channel.run_id() != 0)) continue;
          if (is_start) {
            TL_RETURN_IF_ERROR(CheckChannelPosition(session.thread(), channel));
            BindToCluster(session.thread(), channel);
          }
          channel.set_run_id(is_start ? (*session.thread().environment().random)() / 2 + 1 : 0);
          channel.set_account_name(session.identity().user);
          channel.set_account_host(session.identity().account_host);
          channel.set_account_id(session.identity().account_id);
          channel.clear_error_number();
          channel.clear_error_message();
          PutChannel(channel, editor);
        }
        return OkStatus();
      }));
  for (const auto& [name, channel] : channels) {
    TL_RETURN_IF_ERROR(AdmitChannelRun(name, channel.run_id(), internal_session));
  }
  return OkStatus();
}

Status RemoveChannels(const ReplicationStatement& statement, Session& session) {
  return session.ChangeCatalog([&](const Metadata&, catalog::CatalogEditor& editor) -> Status {
    TL_ASSIGN_OR_RETURN(const ChannelMap channels, SelectChannels(statement, session.thread()));
    for (const auto& [name, channel] : channels) {
      TL_RETURN_IF_ERROR(CheckIsStopped(channel));
      DeleteChannel(name, editor);
    }
    return OkStatus();
  });
}

Status ShowReplicaStatus(const ReplicationStatement& statement, const Request& request) {
  Session& session = request.session;
  TL_ASSIGN_OR_RETURN(const ChannelMap channels, SelectChannels(statement, session.thread()));
  std::vector<Row> rows;
  for (const auto& [name, channel] : channels) {
    GtidSet gtids;
    ChannelStatus status;
    const bool is_running = channel.run_id() != 0;
    if (!channel.account_name().empty()) {
      InternalSession internal_session(&session.thread(), MakeProgressIdentity());
      TL_ASSIGN_OR_RETURN(gtids, ReadAppliedGtids(internal_session));
      TL_ASSIGN_OR_RETURN(status,
                          is_running ? ReadChannelStatus(name, internal_session) : ChannelStatus());
    }
    gtids.AddSet(GetImportedGtids(session.metadata()));
    const bool is_connected = status.lag.has_value();
    rows.push_back(
        {Value::String(channel.host()), Value::String(channel.user()), Value::Uint(channel.port()),
         Value::String(is_connected ? "Yes"
                       : is_running ? "Connecting"
                                    : "No"),
         Value::String(is_running ? "Yes" : "No"),
         is_connected ? Value::Uint(*status.lag / std::chrono::seconds(1)) : Value::Null(),
         Value::String(status.connection_error), Value::Uint(channel.error_number()),
         Value::String(channel.error_message()), Value::String(gtids.Format()), Value::Uint(1),
         Value::String(name)});
  }
  return request.result.SendTable(
      {"Source_Host", "Source_User", "Source_Port", "Replica_IO_Running", "Replica_SQL_Running",
       "Seconds_Behind_Source", "Last_IO_Error", "Last_SQL_Errno", "Last_SQL_Error",
       "Executed_Gtid_Set", "Auto_Position", "Channel_Name"},
      rows);
}

}  // namespace

Status ExecuteStatement(const ReplicationStatement& statement, const Request& request) {
  using enum ReplicationStatement::Kind;
  Session& session = request.session;
  // The text can hold a password.
  if (statement.kind == kChangeSource) session.set_statement_text("CHANGE REPLICATION SOURCE");
  const bool is_show = statement.kind <= kShowReplicaStatus;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&] {
    Status status = CheckPrivileges(session.account(), privilege::kSuper);
    return status.ok() || !is_show
               ? status
               : CheckPrivileges(session.account(), privilege::kReplicationClient);
  }));
  if (!is_show) TL_RETURN_IF_ERROR(session.transaction().Commit());
  switch (statement.kind) {
    case kShowBinaryLogStatus:
      return ShowBinaryLogStatus(request);
    case kShowBinaryLogs:
      return ShowBinaryLogs(request);
    case kShowReplicaStatus:
      return ShowReplicaStatus(statement, request);
    case kChangeSource:
      return ChangeSource(statement, session);
    case kResetReplica:
      return RemoveChannels(statement, session);
    default:
      return StartOrStopChannels(statement, session);
  }
}

}  // namespace twinleaf::aggregator

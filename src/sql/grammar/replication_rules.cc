// The binary log, and replication from another server.

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

using ReplicationKind = ReplicationStatement::Kind;

constexpr std::pair<std::string_view, ReplicationKind> kPhrases[] = {
    {"SHOW BINARY LOG STATUS", ReplicationKind::kShowBinaryLogStatus},
    {"SHOW MASTER STATUS", ReplicationKind::kShowBinaryLogStatus},
    {"SHOW BINARY LOGS", ReplicationKind::kShowBinaryLogs},
    {"SHOW MASTER LOGS", ReplicationKind::kShowBinaryLogs},
    {"SHOW REPLICA STATUS", ReplicationKind::kShowReplicaStatus},
    {"SHOW SLAVE STATUS", ReplicationKind::kShowReplicaStatus},
    {"CHANGE REPLICATION SOURCE TO", ReplicationKind::kChangeSource},
    {"START REPLICA", ReplicationKind::kStartReplica},
    {"STOP REPLICA", ReplicationKind::kStopReplica},
    {"RESET REPLICA ALL", ReplicationKind::kResetReplica},
};

std::pair<std::string, std::string> ReadSourceOption(TokenStream& tokens) {
  std::string name = tokens.ReadLowerCaseName();
  tokens.Expect("=");
  return {std::move(name), tokens.Peek().kind == TokenKind::kString
                               ? tokens.ReadString()
                               : std::to_string(tokens.ReadInteger())};
}

}  // namespace

std::optional<ReplicationStatement> AcceptReplicationStatement(TokenStream& tokens) {
  for (const auto& [phrase, kind] : kPhrases) {
    if (!tokens.Accept(phrase)) continue;
    ReplicationStatement statement{kind};
    if (kind == ReplicationKind::kChangeSource)
      statement.options = ReadList(tokens, ReadSourceOption);
    tokens.RefuseAny({"IO_THREAD", "SQL_THREAD", "UNTIL", "USER"}, std::string(phrase) + " ");
    if (tokens.Accept("FOR CHANNEL")) statement.channel = tokens.ReadName();
    return statement;
  }
  return std::nullopt;
}

}  // namespace twinleaf::sql

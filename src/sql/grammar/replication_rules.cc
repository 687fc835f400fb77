// The binary log, and replication from another server.

#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

using Kind = ReplicationStatement::Kind;

constexpr std::pair<std::string_view, Kind> kPhrases[] = {
    {"SHOW BINARY LOG STATUS", Kind::kShowBinaryLogStatus},
    {"SHOW MASTER STATUS", Kind::kShowBinaryLogStatus},
    {"SHOW BINARY LOGS", Kind::kShowBinaryLogs},
    {"SHOW MASTER LOGS", Kind::kShowBinaryLogs},
    {"SHOW REPLICA STATUS", Kind::kShowReplicaStatus},
    {"SHOW SLAVE STATUS", Kind::kShowReplicaStatus},
    {"CHANGE REPLICATION SOURCE TO", Kind::kChangeSource},
    {"START REPLICA", Kind::kStartReplica},
    {"STOP REPLICA", Kind::kStopReplica},
    {"RESET REPLICA ALL", Kind::kResetReplica},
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
    if (kind == Kind::kChangeSource) statement.options = ReadList(tokens, ReadSourceOption);
    tokens.RefuseAny({"IO_THREAD", "SQL_THREAD", "UNTIL", "USER"}, std::string(phrase) + " ");
    if (tokens.Accept("FOR CHANNEL")) statement.channel = tokens.ReadName();
    return statement;
  }
  return std::nullopt;
}

}  // namespace twinleaf::sql

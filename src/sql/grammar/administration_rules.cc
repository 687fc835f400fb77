// Accounts, privileges and cluster administration.

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

AccountStatement::Account ReadAccountName(TokenStream& tokens) { return {ReadUserName(tokens)}; }

AccountStatement::Account ReadAccount(TokenStream& tokens) {
  AccountStatement::Account account{ReadUserName(tokens)};
  if (tokens.Accept("IDENTIFIED")) {
    if (tokens.Accept("WITH")) account.plugin = tokens.ReadLowerCaseName();
    tokens.RefuseAny({"AS", "BY RANDOM PASSWORD"}, "IDENTIFIED ");
    if (tokens.Accept("BY")) {
      account.password = tokens.ReadString();
    } else if (account.plugin.empty()) {
      tokens.FailSyntax();
    }
  }
  return account;
}

void ReadRetainClause(TokenStream& tokens, AccountStatement::Account& account) {
  if (tokens.Accept("RETAIN CURRENT PASSWORD"))
    account.secondary_password = SecondaryPassword::kRetainCurrent;
}

AccountStatement::Account ReadAlteredAccount(TokenStream& tokens) {
  AccountStatement::Account account = ReadAccount(tokens);
  if (account.password) {
    ReadRetainClause(tokens, account);
  } else if (tokens.Accept("DISCARD OLD PASSWORD")) {
    account.secondary_password = SecondaryPassword::kDiscard;
  }
  return account;
}

void ReadAccountOptions(TokenStream& tokens, AccountStatement& statement) {
  if (statement.kind == AccountStatement::Kind::kCreateUser && tokens.Accept("DEFAULT ROLE")) {
    statement.default_roles = ReadList(tokens, ReadUserName);
  }
  if (tokens.Accept("REQUIRE SSL")) {
    statement.requires_tls = true;
  } else if (tokens.Accept("REQUIRE NONE")) {
    statement.requires_tls = false;
  }
  if (tokens.Accept("WITH MAX_USER_CONNECTIONS")) {
    statement.max_connection_count = std::min<uint64_t>(tokens.ReadInteger(), UINT32_MAX);
  }
  if (tokens.Accept("ACCOUNT LOCK")) {
    statement.is_locked = true;
  } else if (tokens.Accept("ACCOUNT UNLOCK")) {
    statement.is_locked = false;
  }
  tokens.RefuseAny({"REQUIRE", "WITH", "MAX_QUERIES_PER_HOUR", "MAX_UPDATES_PER_HOUR",
                    "MAX_CONNECTIONS_PER_HOUR", "PASSWORD", "DEFAULT ROLE", "COMMENT"},
                   "the account option ");
}

std::string ReadPrivilege(TokenStream& tokens) {
  if (tokens.AcceptAny({"ALL PRIVILEGES", "ALL"})) return "ALL";
  std::string name = tokens.ReadName();
  while (tokens.Peek().kind == TokenKind::kWord && !tokens.IsAny({"ON", "TO", "FROM"})) {
    name += " " + tokens.ReadName();
  }
  if (tokens.Is("(")) tokens.FailUnsupported("column privileges");
  return absl::AsciiStrToUpper(name);
}

TableName ReadPrivilegeObject(TokenStream& tokens) {
  tokens.Accept("TABLE");
  const auto read_part = [&]() -> std::string {
    if (tokens.Accept("*")) return "*";
    std::string name = tokens.ReadIdentifier();
    // A stored grant could not tell this name from the wildcard.
    if (name == "*") tokens.FailUnsupported("privileges on a database or table named `*`");
    return name;
  };
  TableName object{.name = read_part()};
  if (tokens.Accept(".")) object.database = std::exchange(object.name, read_part());
  return object;
}

void ReadPrivilegeChange(TokenStream& tokens, AccountStatement& statement) {
  const bool is_grant = statement.kind == AccountStatement::Kind::kGrant;
  statement.privileges = ReadList(tokens, ReadPrivilege);
  if (tokens.Accept("ON")) {
    if (tokens.IsAny({"FUNCTION", "PROCEDURE"})) {
      statement.routine_type = absl::AsciiStrToUpper(tokens.ReadName());
    }
    statement.object = ReadPrivilegeObject(tokens);
    if (!statement.routine_type.empty() && statement.object.name == "*") tokens.FailSyntax();
  } else if (!is_grant && statement.privileges.front() == "ALL") {
    statement.object = {"*", "*"};
    statement.revokes_all_objects = true;
  }
  tokens.Expect(is_grant ? "TO" : "FROM");
  statement.accounts = ReadList(tokens, ReadAccountName);
  statement.with_grant_option = is_grant && tokens.Accept("WITH GRANT OPTION");
}

// A node is a quoted name or address, optionally followed by :port, or a bare name such as leaf-0.
std::string ReadNodeName(TokenStream& tokens) {
  std::string name = tokens.ReadName();
  while (tokens.IsAny({":", "-"})) {
    name += tokens.Advance().text;
    name += tokens.Peek().kind == TokenKind::kInteger ? std::string(tokens.Advance().text)
                                                      : tokens.ReadName();
  }
  return name;
}

struct ClusterCommand {
  std::string_view phrase;
  ClusterStatement::Kind kind;
  bool takes_nodes = false;
};

constexpr ClusterCommand kClusterCommands[] = {
    {"ADD LEAF", ClusterStatement::Kind::kAddLeaf, true},
    {"REMOVE LEAF", ClusterStatement::Kind::kRemoveLeaf, true},
    {"DETACH LEAF", ClusterStatement::Kind::kDetachLeaf, true},
    {"ATTACH LEAF", ClusterStatement::Kind::kAttachLeaf, true},
    {"REMOVE AGGREGATOR", ClusterStatement::Kind::kRemoveAggregator, true},
    {"REBALANCE PARTITIONS", ClusterStatement::Kind::kRebalancePartitions},
    {"MOVE PARTITION", ClusterStatement::Kind::kMovePartition},
    {"RESTORE REDUNDANCY", ClusterStatement::Kind::kRestoreRedundancy},
    {"AGGREGATOR SET AS MASTER", ClusterStatement::Kind::kSetAsMaster},
    {"CHECK REPLICAS", ClusterStatement::Kind::kCheckReplicas},
    {"FINALIZE UPGRADE", ClusterStatement::Kind::kFinalizeUpgrade},
    {"ALTER INSTANCE RELOAD TLS", ClusterStatement::Kind::kReloadTls},
    {"ALTER INSTANCE ROTATE PASSWORD KEY", ClusterStatement::Kind::kRotatePasswordKey},
    {"SHOW LOG ARCHIVE", ClusterStatement::Kind::kShowLogArchive},
    {"START STANDBY FROM", ClusterStatement::Kind::kStartStandby},
    {"PROMOTE STANDBY", ClusterStatement::Kind::kPromoteStandby},
    {"SHOW STANDBY STATUS", ClusterStatement::Kind::kShowStandbyStatus},
};

}  // namespace

UserName ReadUserName(TokenStream& tokens) {
  if (tokens.AcceptAny({"CURRENT_USER ( )", "CURRENT_USER", "USER ( )"})) {
    return {.is_current_user = true};
  }
  UserName user{tokens.ReadName()};
  if (tokens.Accept("@")) user.host = ReadVariableName(tokens);
  return user;
}

std::optional<AccountStatement> AcceptAccountStatement(TokenStream& tokens) {
  using Kind = AccountStatement::Kind;
  AccountStatement statement;
  if (tokens.IsAny({"GRANT", "REVOKE"})) {
    statement.kind = tokens.Is("GRANT") ? Kind::kGrant : Kind::kRevoke;
    tokens.Advance();
    statement.has_existence_condition = tokens.Accept("IF EXISTS");
    ReadPrivilegeChange(tokens, statement);
  } else if (tokens.Accept("SET PASSWORD")) {
    statement.kind = Kind::kAlterUser;
    UserName user = tokens.Accept("FOR") ? ReadUserName(tokens) : UserName{.is_current_user = true};
    tokens.Expect("=");
    statement.accounts.push_back({std::move(user), tokens.ReadString()});
    ReadRetainClause(tokens, statement.accounts.back());
  } else if (tokens.Accept("CREATE ROLE")) {
    statement.has_existence_condition = tokens.Accept("IF NOT EXISTS");
    statement.accounts = ReadList(tokens, ReadAccountName);
    statement.is_locked = true;
  } else if (tokens.IsAny({"CREATE USER", "ALTER USER", "DROP USER", "DROP ROLE"})) {
    if (tokens.Is("ALTER")) statement.kind = Kind::kAlterUser;
    if (tokens.Is("DROP")) statement.kind = Kind::kDropUser;
    tokens.Advance();
    tokens.Advance();
    statement.has_existence_condition =
        tokens.Accept(statement.kind == Kind::kCreateUser ? "IF NOT EXISTS" : "IF EXISTS");
    statement.accounts =
        ReadList(tokens, statement.kind == Kind::kAlterUser ? ReadAlteredAccount : ReadAccount);
    if (statement.kind != Kind::kDropUser) ReadAccountOptions(tokens, statement);
  } else {
    return std::nullopt;
  }
  return statement;
}

std::optional<ClusterStatement> AcceptClusterStatement(TokenStream& tokens) {
  const bool is_explain = tokens.Is("EXPLAIN");
  for (const ClusterCommand& command : kClusterCommands) {
    if (!tokens.Is(command.phrase, is_explain ? 1 : 0)) continue;
    tokens.Accept("EXPLAIN");
    tokens.Expect(command.phrase);
    ClusterStatement statement{.kind = command.kind, .is_explain = is_explain};
    if (command.takes_nodes) statement.nodes = ReadList(tokens, ReadNodeName);
    if (command.kind == ClusterStatement::Kind::kStartStandby) {
      statement.location = tokens.ReadString();
    }
    if (command.kind == ClusterStatement::Kind::kMovePartition) {
      statement.partition_id = tokens.ReadInteger();
      tokens.Expect("TO");
      statement.nodes = {ReadNodeName(tokens)};
      return statement;
    }
    statement.is_forced = tokens.Accept("FORCE");
    return statement;
  }
  return std::nullopt;
}

}  // namespace twinleaf::sql

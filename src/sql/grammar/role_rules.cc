// Statements that grant, revoke and activate roles.

#include <utility>

#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

using RoleKind = RoleStatement::Kind;

// Returns whether a list of account names follows `offset`, and then `keyword`.
bool IsRoleList(const TokenStream& tokens, size_t offset, std::string_view keyword) {
  if (tokens.Is("ALL", offset)) return false;
  do {
    offset += tokens.Is("@", offset + 1) ? 3 : 1;
  } while (tokens.Is(",", offset++));
  return tokens.Is(keyword, offset - 1);
}

void ReadRoleSelection(TokenStream& tokens, RoleStatement& statement) {
  if (tokens.Accept("NONE")) return;
  statement.selects_other_roles = tokens.Accept("ALL");
  if (!statement.selects_other_roles ||
      (statement.kind == RoleKind::kSet && tokens.Accept("EXCEPT"))) {
    statement.roles = ReadList(tokens, ReadUserName);
  }
}

}  // namespace

std::optional<RoleStatement> AcceptRoleStatement(TokenStream& tokens) {
  RoleStatement statement;
  if (tokens.Is("GRANT") && IsRoleList(tokens, 1, "TO")) {
    tokens.Advance();
    statement = {RoleKind::kGrant, ReadList(tokens, ReadUserName)};
    tokens.Expect("TO");
    statement.accounts = ReadList(tokens, ReadUserName);
    statement.with_admin_option = tokens.Accept("WITH ADMIN OPTION");
  } else if (tokens.Is("REVOKE") && IsRoleList(tokens, tokens.Is("IF EXISTS", 1) ? 3 : 1, "FROM")) {
    tokens.Advance();
    statement = {.kind = RoleKind::kRevoke, .if_exists = tokens.Accept("IF EXISTS")};
    statement.roles = ReadList(tokens, ReadUserName);
    tokens.Expect("FROM");
    statement.accounts = ReadList(tokens, ReadUserName);
  } else if (tokens.Accept("SET ROLE DEFAULT")) {
    statement.kind = RoleKind::kReset;
  } else if (tokens.Accept("SET ROLE")) {
    statement.kind = RoleKind::kSet;
    ReadRoleSelection(tokens, statement);
  } else if (tokens.Accept("SET DEFAULT ROLE")) {
    statement.kind = RoleKind::kSetDefault;
    ReadRoleSelection(tokens, statement);
    tokens.Expect("TO");
    statement.accounts = ReadList(tokens, ReadUserName);
  } else if (tokens.Is("ALTER USER") && IsRoleList(tokens, 2, "DEFAULT ROLE")) {
    tokens.Expect("ALTER USER");
    statement = {.kind = RoleKind::kSetDefault, .accounts = {ReadUserName(tokens)}};
    tokens.Expect("DEFAULT ROLE");
    ReadRoleSelection(tokens, statement);
  } else {
    return std::nullopt;
  }
  return statement;
}

}  // namespace twinleaf::sql

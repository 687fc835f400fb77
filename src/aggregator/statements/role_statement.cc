#include <algorithm>
#include <string>

#include "aggregator/statements/handlers.h"
#include "base/errors.h"
#include "catalog/entry_format.h"

namespace twinleaf::aggregator {
namespace {

using RoleStatementKind = sql::RoleStatement::Kind;

StatusOr<const Account*> GetAccount(const AccountDirectory& directory, const AccountName& name) {
  if (const Account* account = directory.Find(name.user, name.host)) return account;
  return MakeError(errors::kUnknownAuthorizationId, "Unknown authorization ID {}", name.Quote());
}

// Returns the roles of `account` that the statement selects.
StatusOr<RoleSet> SelectRoles(const sql::RoleStatement& statement, const RoleSet& named_roles,
                              const Account& account) {
  if (!statement.selects_other_roles) {
    TL_RETURN_IF_ERROR(CheckRolesAreGranted(account, named_roles));
    return named_roles;
  }
  RoleSet roles = ListGrantedRoles(account);
  for (const AccountName& role : named_roles) roles.erase(role);
  return roles;
}

Status Authorize(RoleStatementKind kind, const RoleSet& roles, const RoleSet& targets,
                 const Account& actor) {
  if (kind == RoleStatementKind::kSetDefault) {
    const bool is_own_account = targets == RoleSet{{actor.name(), actor.host()}};
    return is_own_account ? OkStatus() : CheckPrivileges(actor, privilege::kCreateUser);
  }
  return CheckAdminOption(actor, roles);
}

Status GrantRole(const AccountName& name, bool with_admin_option, const AccountDirectory& directory,
                 Account& account) {
  const AccountName grantee{account.name(), account.host()};
  if (directory.ExpandRoles({name}).contains(grantee)) {
    return MakeError(errors::kRoleCycle,
                     "User account {} is directly or indirectly granted to the role {}. The GRANT "
                     "would create a loop in the role graph.",
                     grantee.Quote(), name.Quote());
  }
  Account::Role role = RemoveRole(name, account).value_or(Account::Role());
  role.set_name(name.user);
  role.set_host(name.host);
  role.set_has_admin_option(with_admin_option);
  *account.add_roles() = role;
  return OkStatus();
}

Status ApplyToAccount(const sql::RoleStatement& statement, const RoleSet& named_roles,
                      const AccountDirectory& directory, Account& account) {
  if (statement.kind == RoleStatementKind::kSetDefault) {
    TL_ASSIGN_OR_RETURN(const RoleSet roles, SelectRoles(statement, named_roles, account));
    for (Account::Role& role : *account.mutable_roles()) {
      role.set_is_default(roles.contains({role.name(), role.host()}));
    }
    return OkStatus();
  }
  for (const AccountName& role : named_roles) {
    if (!statement.if_exists) TL_RETURN_IF_ERROR(GetAccount(directory, role).status());
    if (statement.kind == RoleStatementKind::kGrant) {
      TL_RETURN_IF_ERROR(GrantRole(role, statement.with_admin_option, directory, account));
    } else {
      RemoveRole(role, account);
    }
  }
  return OkStatus();
}

}  // namespace

Status ExecuteStatement(const sql::RoleStatement& statement, const Request& request) {
  Session& session = request.session;
  const RoleSet roles = ResolveAccountNames(statement.roles, session.account());
  if (statement.kind == RoleStatementKind::kSet || statement.kind == RoleStatementKind::kReset) {
    const Account& account = session.GetStoredAccount();
    TL_ASSIGN_OR_RETURN(RoleSet selected_roles, SelectRoles(statement, roles, account));
    session.ActivateRoles(statement.kind == RoleStatementKind::kReset ? ListDefaultRoles(account)
                                                                      : std::move(selected_roles));
    return OkStatus();
  }
  TL_RETURN_IF_ERROR(session.transaction().PrepareDefinitionChange());
  session.SynchronizeMetadata();
  const RoleSet targets = ResolveAccountNames(statement.accounts, session.account());
  const Account actor = session.account();
  TL_RETURN_IF_ERROR(Authorize(statement.kind, roles, targets, actor));
  TL_RETURN_IF_ERROR(session.table_locks().AdmitDefinitionChange());
  return session.ChangeCatalog([&](const Metadata& metadata,
                                   catalog::CatalogEditor& editor) -> Status {
    for (const AccountName& target : targets) {
      TL_ASSIGN_OR_RETURN(const Account* stored_account, GetAccount(metadata.accounts, target));
      if (statement.kind != RoleStatementKind::kGrant) {
        TL_RETURN_IF_ERROR(metadata.accounts.CheckChangeIsAllowed(actor, target));
      }
      Account account = *stored_account;
      TL_RETURN_IF_ERROR(ApplyToAccount(statement, roles, metadata.accounts, account));
      editor.PutEntry(MakeAccountKey(target.user, target.host), catalog::SerializeEntry(account));
    }
    return OkStatus();
  });
}

}  // namespace twinleaf::aggregator

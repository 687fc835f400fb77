#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "aggregator/statements/handlers.h"
#include "base/errors.h"
#include "catalog/entry_format.h"
#include "catalog/routine.h"
#include "mysql/password.h"
#include "sql/parser.h"
#include "types/latin1.h"
#include "types/utf8.h"

namespace twinleaf::aggregator {
namespace {

using AccountStatementKind = sql::AccountStatement::Kind;
using AccountMap = std::map<std::string, Account>;

constexpr size_t kMaxUserNameSize = 32;
constexpr size_t kMaxHostSize = 255;
constexpr size_t kMaxObjectNameLength = 64;
// By AccountStatementKind.
constexpr std::string_view kOperationNames[] = {"CREATE USER", "ALTER USER", "DROP USER", "GRANT",
                                                "REVOKE"};

struct Target {
  std::string name;
  std::string host;
  std::optional<std::string> password_record;
  uint64_t new_account_id = 0;
  sql::SecondaryPassword secondary_password = sql::SecondaryPassword::kUnchanged;
  bool has_plugin = false;
};

Status MakeOperationError(AccountStatementKind kind, const Target& target, std::string_view cause) {
  return MakeError(errors::kAccountOperationFailed, "Operation {} failed for '{}'@'{}': {}",
                   kOperationNames[static_cast<size_t>(kind)], target.name, target.host, cause);
}

Status ValidateAccount(const sql::AccountStatement::Account& account, const Target& target) {
  // Clients that start with the older plugin are switched to the newer one.
  if (!account.plugin.empty() && account.plugin != "caching_sha2_password" &&
      account.plugin != "mysql_native_password") {
    return MakeUnsupportedError(fmt::format("authentication plugin {}", account.plugin));
  }
  if (target.name.empty()) return MakeUnsupportedError("anonymous accounts");
  if (target.name.size() > kMaxUserNameSize || target.host.size() > kMaxHostSize) {
    return MakeError(errors::kNameTooLong,
                     "A user name has at most {} bytes, and a host at most {}", kMaxUserNameSize,
                     kMaxHostSize);
  }
  for (size_t offset = 0; offset < target.name.size();) {
    if (DecodeCharacter(target.name, &offset) >= kInvalidCharacterBase) {
      return MakeError(errors::kInvalidCharacterString,
                       "Byte {} of the user name is not valid UTF-8", offset);
    }
  }
  if (target.host != "localhost" &&
      target.host.find_first_not_of("0123456789abcdef.:%_") != std::string::npos) {
    return MakeUnsupportedError("account hosts other than localhost and IP address patterns");
  }
  return OkStatus();
}

StatusOr<std::vector<Target>> ResolveTargets(const sql::AccountStatement& statement,
                                             const Session& session) {
  std::vector<Target> targets;
  for (const sql::AccountStatement::Account& account : statement.accounts) {
    const AccountName current = session.GetCurrentAccountName();
    targets.push_back(account.user.is_current_user ? Target{current.user, current.host}
                                                   : Target{account.user.name, account.user.host});
    TL_RETURN_IF_ERROR(ValidateAccount(account, targets.back()));
    targets.back().secondary_password = account.secondary_password;
    targets.back().has_plugin = !account.plugin.empty();
    targets.back().new_account_id = (*session.thread().environment().random)();
  }
  return targets;
}

StatusOr<Account::Grant> ResolveGrant(const sql::AccountStatement& statement,
                                      const Session& session) {
  TL_ASSIGN_OR_RETURN(const std::string database,
                      session.ResolveDatabase(statement.object.database));
  if (database == kAnyObject && statement.object.database.empty()) {
    return MakeUnsupportedError("grants on a database named `*`");
  }
  // REVOKE can still remove a longer name that an earlier release has stored.
  for (const std::string& name : {database, statement.object.name}) {
    if (statement.kind == AccountStatementKind::kGrant &&
        CountCharacters(name) - std::ranges::count(name, '\\') > kMaxObjectNameLength) {
      return MakeError(errors::kIdentifierTooLong, "Identifier name '{}' is too long", name);
    }
  }
  Account::Grant grant;
  grant.set_database(database);
  grant.set_routine_type(statement.routine_type);
  const bool is_routine = !statement.routine_type.empty();
  grant.set_table(is_routine ? catalog::FoldRoutineName(statement.object.name)
                             : statement.object.name);
  const Privileges all = GetAllPrivileges(grant);
  Privileges privileges = statement.with_grant_option ? privilege::kGrantOption : 0;
  for (const std::string& name : statement.privileges) {
    TL_ASSIGN_OR_RETURN(const Privileges bits, name == "ALL" ? all : FindPrivilege(name));
    privileges |= bits;
    if ((is_routine || (name != "ALL" && (bits & privilege::kForRoutines) != 0)) &&
        session.thread().GetClusterVersion() < cluster_version::kPeakLoad) {
      return MakeUnsupportedError("privileges for routines before FINALIZE UPGRADE");
    }
  }
  const Privileges excess = privileges & ~(all | privilege::kGrantOption);
  if (is_routine ? excess != 0 || database == kAnyObject
                 : (excess & privilege::kForRoutines) != 0) {
    return MakeError({1144, "42000"},
                     "Illegal GRANT/REVOKE command: {} does not apply to this object",
                     FormatPrivileges(excess));
  }
  if (excess != 0) {
    return MakeError(errors::kIncorrectUsage, "{} can be granted only on *.*",
                     FormatPrivileges(excess));
  }
  SetGrantPrivileges(privileges, grant);
  return grant;
}

Status Authorize(const sql::AccountStatement& statement, const std::vector<Target>& targets,
                 const Account::Grant& grant, const Account& actor) {
  TL_RETURN_IF_ERROR(CheckAdminOption(actor, ResolveAccountNames(statement.default_roles, actor)));
  if (!grant.database().empty()) {
    TL_RETURN_IF_ERROR(CheckGrantOption(actor, grant));
    if (std::ranges::none_of(statement.accounts,
                             [](const auto& account) { return account.password.has_value(); })) {
      return OkStatus();
    }
  }
  const bool is_own_password =
      statement.kind == AccountStatementKind::kAlterUser && !statement.requires_tls &&
      !statement.is_locked && !statement.max_connection_count &&
      targets[0].secondary_password == sql::SecondaryPassword::kUnchanged && targets.size() == 1 &&
      targets[0].name == actor.name() && targets[0].host == actor.host();
  return is_own_password ? OkStatus() : CheckPrivileges(actor, privilege::kCreateUser);
}

// As in MySQL, REVOKE ALL ON *.* also removes the grants on databases and tables.
bool RevokesAllGrants(const sql::AccountStatement& statement, const Account::Grant& grant) {
  return statement.revokes_all_objects ||
         (statement.kind == AccountStatementKind::kRevoke && grant.database() == kAnyObject &&
          statement.privileges.front() == "ALL");
}

Status ApplyGrant(const sql::AccountStatement& statement, const Account::Grant& grant,
                  Account& account) {
  if (statement.kind == AccountStatementKind::kGrant) {
    AddGrant(grant, account);
    return OkStatus();
  }
  // Every account has USAGE on *.*.
  if (RevokeGrant(grant, account) || statement.has_existence_condition ||
      grant.database() == kAnyObject) {
    return OkStatus();
  }
  return MakeError(
      grant.routine_type().empty() ? errors::kNoSuchGrant : errors::kNoSuchRoutineGrant,
      "There is no such grant defined for user '{}' on host '{}'", account.name(), account.host());
}

// Leaves the privileges for routines to those grants that imply them, as the previous release can
// store no others.
void ClearRoutinePrivileges(Account& account) {
  for (Account::Grant& grant : *account.mutable_grants()) {
    grant.set_privileges(grant.privileges() & ~privilege::kForRoutines);
  }
  auto& grants = *account.mutable_grants();
  grants.erase(std::remove_if(grants.begin(), grants.end(),
                              [](const Account::Grant& held) { return held.privileges() == 0; }),
               grants.end());
}

Status ApplyPasswords(const Target& target, Account& account) {
  if (target.secondary_password == sql::SecondaryPassword::kDiscard)
    account.clear_secondary_password_record();
  if (!target.password_record) {
    if (!target.has_plugin || account.password_record().empty()) return OkStatus();
    // MySQL replaces the password with an empty one that has expired.
    return MakeUnsupportedError("expired passwords; add BY 'password' to IDENTIFIED WITH");
  }
  if (target.secondary_password == sql::SecondaryPassword::kRetainCurrent) {
    if (account.password_record().empty()) {
      return MakeError(errors::kEmptySecondaryPassword,
                       "Empty password can not be retained as second password for user '{}'@'{}'.",
                       target.name, target.host);
    }
    if (target.password_record->empty()) {
      return MakeError(
          errors::kEmptyPrimaryPassword,
          "Current password can not be retained for user '{}'@'{}' because new password is empty.",
          target.name, target.host);
    }
    account.set_secondary_password_record(account.password_record());
  }
  if (target.password_record->empty()) account.clear_secondary_password_record();
  account.set_password_record(*target.password_record);
  return OkStatus();
}

Status ApplyToAccount(const sql::AccountStatement& statement, const Target& target,
                      const Account::Grant& grant, AccountMap& accounts) {
  const std::string key = MakeAccountKey(target.name, target.host);
  const bool exists = accounts.contains(key);
  if (exists == (statement.kind == AccountStatementKind::kCreateUser)) {
    if (statement.has_existence_condition) return OkStatus();
    return MakeOperationError(statement.kind, target,
                              exists ? "the account exists" : "the account does not exist");
  }
  if (statement.kind == AccountStatementKind::kDropUser) {
    accounts.erase(key);
    return OkStatus();
  }
  Account& account = accounts[key];
  account.set_name(target.name);
  account.set_host(target.host);
  TL_RETURN_IF_ERROR(ApplyPasswords(target, account));
  if (statement.is_locked) account.set_is_locked(*statement.is_locked);
  if (statement.max_connection_count)
    account.set_max_connection_count(*statement.max_connection_count);
  if (statement.kind == AccountStatementKind::kCreateUser) account.set_id(target.new_account_id);
  for (const AccountName& name : ResolveAccountNames(statement.default_roles, account)) {
    const std::string role_key = MakeAccountKey(name.user, name.host);
    if (role_key == key || !accounts.contains(role_key)) {
      return MakeError(errors::kUnknownUser, "Authorization ID {} does not exist.", name.Quote());
    }
    Account::Role& role = *account.add_roles();
    role.set_name(name.user);
    role.set_host(name.host);
    role.set_is_default(true);
  }
  if (statement.requires_tls) account.set_requires_tls(*statement.requires_tls);
  if (RevokesAllGrants(statement, grant)) {
    account.clear_grants();
  } else if (!grant.database().empty()) {
    TL_RETURN_IF_ERROR(ApplyGrant(statement, grant, account));
  }
  return OkStatus();
}

bool HasAdministrator(const AccountMap& accounts, bool allows_tls) {
  return std::ranges::any_of(accounts, [allows_tls](const auto& entry) {
    return IsAdministrator(entry.second) && !entry.second.is_locked() &&
           (allows_tls || !entry.second.requires_tls());
  });
}

}  // namespace

Status ExecuteStatement(const sql::AccountStatement& statement, const Request& request) {
  Session& session = request.session;
  session.set_statement_text(kOperationNames[static_cast<size_t>(statement.kind)]);  // No password.
  TL_RETURN_IF_ERROR(session.transaction().PrepareDefinitionChange());
  TL_ASSIGN_OR_RETURN(std::vector<Target> targets, ResolveTargets(statement, session));
  Account::Grant grant;
  if ((statement.kind == AccountStatementKind::kGrant ||
       statement.kind == AccountStatementKind::kRevoke) &&
      !statement.revokes_all_objects) {
    TL_ASSIGN_OR_RETURN(grant, ResolveGrant(statement, session));
  }
  session.SynchronizeMetadata();
  const Account actor = session.account();
  TL_RETURN_IF_ERROR(Authorize(statement, targets, grant, actor));
  if (const bool is_function = statement.routine_type == "FUNCTION";
      statement.kind == AccountStatementKind::kGrant && !statement.routine_type.empty() &&
      !session.metadata().catalog->FindRoutine(is_function, grant.database(), grant.table())) {
    return catalog::MakeUnknownRoutineError(is_function, grant.database(), statement.object.name);
  }
  TL_RETURN_IF_ERROR(session.table_locks().AdmitDefinitionChange());
  SqlThread& thread = session.thread();
  // The client proves its password in the bytes of its own character set.
  const bool is_latin1 = session.settings().is_client_latin1;
  io::RunOnWorker(*thread.environment().workers, [&] {
    for (size_t i = 0; i < targets.size(); ++i) {
      if (const std::optional<std::string>& password = statement.accounts[i].password) {
        targets[i].password_record =
            mysql::CreatePasswordRecord(is_latin1 ? EncodeLatin1(*password) : *password,
                                        thread.options().get_cluster_secrets().primary);
      }
    }
  });
  return session.ChangeCatalog([&](const Metadata& metadata, catalog::CatalogEditor& editor) {
    AccountMap accounts = metadata.accounts.accounts();
    const bool allows_tls = thread.options().tls_context != nullptr ||
                            !HasAdministrator(accounts, /*allows_tls=*/false);
    std::set<std::string> keys;
    for (const Target& target : targets) {
      if (statement.kind != AccountStatementKind::kCreateUser &&
          (statement.kind != AccountStatementKind::kGrant || target.password_record)) {
        TL_RETURN_IF_ERROR(
            metadata.accounts.CheckChangeIsAllowed(actor, {target.name, target.host}));
      }
      TL_RETURN_IF_ERROR(ApplyToAccount(statement, target, grant, accounts));
      keys.insert(MakeAccountKey(target.name, target.host));
      if (statement.kind != AccountStatementKind::kDropUser) continue;
      for (auto& [key, account] : accounts) {
        if (RemoveRole({target.name, target.host}, account)) keys.insert(key);
      }
    }
    for (const std::string& key : keys) {
      if (const auto found = accounts.find(key); found != accounts.end()) {
        if (thread.GetClusterVersion() < cluster_version::kPeakLoad)
          ClearRoutinePrivileges(found->second);
        editor.PutEntry(key, catalog::SerializeEntry(found->second));
      } else if (metadata.accounts.accounts().contains(key)) {
        editor.DeleteEntry(key);
      }
    }
    if (HasAdministrator(accounts, allows_tls)) return OkStatus();
    return MakeOperationError(
        statement.kind, targets.back(),
        fmt::format(
            "no account with ALL PRIVILEGES and GRANT OPTION would remain{}",
            allows_tls ? "" : " that can log in to this aggregator, which has no TLS certificate"));
  });
}

}  // namespace twinleaf::aggregator

#include "aggregator/accounts/accounts.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "catalog/entry_format.h"
#include "catalog/routine.h"
#include "sql/formatter.h"
#include "types/collation.h"
#include "types/utf8.h"

namespace twinleaf::aggregator {
namespace {

constexpr std::string_view kAccountPrefix = "account/";

constexpr PrivilegeDefinition kPrivilegeNames[] = {
    {privilege::kSelect, "SELECT", "Select_priv"},
    {privilege::kInsert, "INSERT", "Insert_priv"},
    {privilege::kUpdate, "UPDATE", "Update_priv"},
    {privilege::kDelete, "DELETE", "Delete_priv"},
    {privilege::kCreate, "CREATE", "Create_priv"},
    {privilege::kDrop, "DROP", "Drop_priv"},
    {privilege::kReload, "RELOAD", "Reload_priv"},
    {privilege::kProcess, "PROCESS", "Process_priv"},
    {privilege::kReferences, "REFERENCES", "References_priv"},
    {privilege::kIndex, "INDEX", "Index_priv"},
    {privilege::kAlter, "ALTER", "Alter_priv"},
    {privilege::kShowDatabases, "SHOW DATABASES", "Show_db_priv"},
    {privilege::kSuper, "SUPER", "Super_priv"},
    {privilege::kCreateTemporaryTables, "CREATE TEMPORARY TABLES", "Create_tmp_table_priv"},
    {privilege::kLockTables, "LOCK TABLES", "Lock_tables_priv"},
    {privilege::kExecute, "EXECUTE", "Execute_priv"},
    {privilege::kReplicationSlave, "REPLICATION SLAVE", "Repl_slave_priv"},
    {privilege::kReplicationClient, "REPLICATION CLIENT", "Repl_client_priv"},
    {privilege::kCreateView, "CREATE VIEW", "Create_view_priv"},
    {privilege::kShowView, "SHOW VIEW", "Show_view_priv"},
    {privilege::kCreateRoutine, "CREATE ROUTINE", "Create_routine_priv"},
    {privilege::kAlterRoutine, "ALTER ROUTINE", "Alter_routine_priv"},
    {privilege::kCreateUser, "CREATE USER", "Create_user_priv"},
    {privilege::kTrigger, "TRIGGER", "Trigger_priv"},
    {privilege::kBackupAdmin, "BACKUP_ADMIN", "Backup_admin_priv"},
    {privilege::kGrantOption, "GRANT OPTION", "Grant_priv"},
};

bool MatchPattern(std::string_view text, std::string_view pattern) {
  return MatchLike(text, pattern, "\\", Collation::kBinary);
}

// "_" is a wildcard only in a name that is evidently a pattern.
bool HasPattern(const Account::Grant& grant) {
  return grant.table() == kAnyObject && grant.database().find_first_of("%\\") != std::string::npos;
}

bool CoversDatabase(const Account::Grant& grant, std::string_view database) {
  const std::string& name = grant.database();
  if (!HasPattern(grant)) return name == kAnyObject || name == database;
  return database != kAnyObject && MatchPattern(database, name);
}

struct PatternPrefix {
  std::string text;  // Before the first wildcard, without escapes.
  bool has_wildcard = false;
};

PatternPrefix GetPatternPrefix(std::string_view pattern) {
  PatternPrefix prefix;
  for (size_t i = 0; i < pattern.size(); ++i) {
    prefix.has_wildcard = pattern[i] == '%' || pattern[i] == '_';
    if (prefix.has_wildcard) break;
    if (pattern[i] == '\\' && i + 1 < pattern.size()) ++i;
    prefix.text += pattern[i];
  }
  return prefix;
}

// Of a grant on a database. As in MySQL, it rises with the position of the first wildcard.
size_t GetSpecificity(const Account::Grant& grant) {
  if (!HasPattern(grant)) return SIZE_MAX;
  if (grant.database() == "%") return 0;
  const PatternPrefix prefix = GetPatternPrefix(grant.database());
  return prefix.has_wildcard ? 1 + prefix.text.size() : SIZE_MAX;
}

bool AdmitsHost(const Account& account, std::string_view client_host) {
  return account.host() == "localhost" ? IsLoopbackHost(client_host)
                                       : MatchPattern(client_host, account.host());
}

std::string QuoteObject(std::string_view name) {
  return name == kAnyObject ? std::string(name) : sql::QuoteIdentifier(name);
}

// Converts the privileges of `grant` to or from their stored form.
Privileges InvertImpliedPrivileges(Privileges privileges, const Account::Grant& grant) {
  const bool implies_routines = grant.table() == kAnyObject &&
                                (privileges & privilege::kAllOnTable) == privilege::kAllOnTable;
  return implies_routines ? privileges ^ privilege::kForRoutines : privileges;
}

// ALL PRIVILEGES of an older format includes the privileges that were added since.
void UpgradeAccount(Account& account) {
  constexpr uint32_t kFirstVersionWithReload = 4;
  if (account.format_version() >= kFirstVersionWithReload) return;
  for (Account::Grant& grant : *account.mutable_grants()) {
    const Privileges on_object = grant.privileges() | privilege::kCreateTemporaryTables;
    if ((on_object & privilege::kAllOnTable) == privilege::kAllOnTable)
      grant.set_privileges(on_object);
    const Privileges upgraded = grant.privileges() | privilege::kReload |
                                privilege::kReplicationSlave | privilege::kReplicationClient |
                                privilege::kShowDatabases;
    if (((upgraded | privilege::kForRoutines) & privilege::kAll) == privilege::kAll)
      grant.set_privileges(upgraded);
  }
}

template <typename Predicate>
RoleSet ListRoles(const Account& account, Predicate is_listed) {
  RoleSet roles;
  for (const Account::Role& role : account.roles()) {
    if (is_listed(role)) roles.insert({role.name(), role.host()});
  }
  return roles;
}

}  // namespace

std::span<const PrivilegeDefinition> GetPrivilegeDefinitions() { return kPrivilegeNames; }

StatusOr<Privileges> FindPrivilege(std::string_view name) {
  if (name == "USAGE") return 0;
  for (const auto& [bit, privilege_name, column] : kPrivilegeNames) {
    if (privilege_name == name) return bit;
  }
  return MakeUnsupportedError(fmt::format("the {} privilege", name));
}

std::string FormatPrivileges(Privileges privileges) {
  std::vector<std::string_view> names;
  for (const auto& [bit, name, column] : kPrivilegeNames) {
    if (privileges & bit) names.push_back(name);
  }
  return names.empty() ? "USAGE" : fmt::to_string(fmt::join(names, ", "));
}

Privileges GetGrantPrivileges(const Account::Grant& grant) {
  return InvertImpliedPrivileges(grant.privileges(), grant);
}

void SetGrantPrivileges(Privileges privileges, Account::Grant& grant) {
  grant.set_privileges(InvertImpliedPrivileges(privileges, grant));
}

Privileges GetAllPrivileges(const Account::Grant& grant) {
  if (!grant.routine_type().empty()) return privilege::kAllOnRoutine;
  if (grant.database() == kAnyObject) return privilege::kAll;
  return grant.table() == kAnyObject ? privilege::kAllOnDatabase : privilege::kAllOnTable;
}

Privileges GetPrivileges(const Account& account, std::string_view database, std::string_view table,
                         std::string_view routine_type) {
  Privileges privileges = 0;
  Privileges database_privileges = 0;
  size_t max_specificity = 0;
  for (const Account::Grant& grant : account.grants()) {
    if (!CoversDatabase(grant, database)) continue;
    if (grant.database() == kAnyObject || grant.table() != kAnyObject) {
      if (grant.table() == kAnyObject ||
          (grant.table() == table && grant.routine_type() == routine_type)) {
        privileges |= GetGrantPrivileges(grant);
      }
    } else if (const size_t specificity = GetSpecificity(grant); specificity >= max_specificity) {
      if (specificity > max_specificity) database_privileges = 0;
      max_specificity = specificity;
      database_privileges |= GetGrantPrivileges(grant);
    }
  }
  return privileges | database_privileges;
}

Status CheckPrivileges(const Account& account, Privileges required, std::string_view database,
                       std::string_view table) {
  const Privileges missing = required & ~GetPrivileges(account, database, table);
  if (missing == 0) [[likely]] {
    return OkStatus();
  }
  if (database == kAnyObject) {
    return MakeError(errors::kPrivilegeRequired,
                     "Access denied; you need the {} privilege(s) for this operation",
                     FormatPrivileges(missing));
  }
  if (table == kAnyObject) {
    return MakeError(errors::kDatabaseAccessDenied,
                     "Access denied for user '{}'@'{}' to database '{}'", account.name(),
                     account.host(), database);
  }
  return MakeError(errors::kTableAccessDenied, "{} command denied to user '{}'@'{}' for table '{}'",
                   FormatPrivileges(missing), account.name(), account.host(), table);
}

Status CheckRoutinePrivileges(const Account& account, Privileges required,
                              std::string_view routine_type, std::string_view database,
                              std::string_view name) {
  const Privileges missing =
      required & ~GetPrivileges(account, database, catalog::FoldRoutineName(name), routine_type);
  if (missing == 0) return OkStatus();
  return MakeError(
      errors::kRoutineAccessDenied, "{} command denied to user '{}'@'{}' for routine '{}.{}'",
      ToLowerAscii(FormatPrivileges(missing)), account.name(), account.host(), database, name);
}

bool IsAdministrator(const Account& account) {
  return GetPrivileges(account, kAnyObject, kAnyObject) ==
         (privilege::kAll | privilege::kGrantOption);
}

Status CheckGrantOption(const Account& account, const Account::Grant& grant) {
  Privileges required = GetGrantPrivileges(grant) | privilege::kGrantOption;
  if (!grant.routine_type().empty()) {
    return CheckRoutinePrivileges(account, required, grant.routine_type(), grant.database(),
                                  grant.table());
  }
  if (!HasPattern(grant))
    return CheckPrivileges(account, required, grant.database(), grant.table());
  const PatternPrefix prefix = GetPatternPrefix(grant.database());
  if (!prefix.has_wildcard) return CheckPrivileges(account, required, prefix.text);
  // A pattern can cover more databases than another one that matches its text.
  for (const Account::Grant& held : account.grants()) {
    if (HasPattern(held) && held.database() == grant.database())
      required &= ~GetGrantPrivileges(held);
  }
  return CheckPrivileges(account, required);
}

bool IsVisible(const Account& account, std::string_view database, std::string_view table) {
  // As in MySQL, these show a database, but not its tables.
  const Privileges ignored =
      table == kAnyObject
          ? 0
          : privilege::kCreateTemporaryTables | privilege::kLockTables | privilege::kForRoutines;
  if (GetPrivileges(account, database, table) & privilege::kAllOnDatabase & ~ignored) return true;
  return table == kAnyObject &&
         std::ranges::any_of(account.grants(), [&](const Account::Grant& grant) {
           return (grant.privileges() & privilege::kAllOnDatabase) != 0 &&
                  grant.database() == database && grant.table() != kAnyObject;
         });
}

Account::Grant* FindGrant(const Account::Grant& object, Account& account) {
  for (Account::Grant& held : *account.mutable_grants()) {
    if (held.database() == object.database() && held.table() == object.table() &&
        held.routine_type() == object.routine_type()) {
      return &held;
    }
  }
  return nullptr;
}

void AddGrant(const Account::Grant& grant, Account& account) {
  if (Account::Grant* held = FindGrant(grant, account)) {
    SetGrantPrivileges(GetGrantPrivileges(*held) | GetGrantPrivileges(grant), *held);
  } else if (grant.privileges() != 0) {
    *account.add_grants() = grant;
  }
}

bool RevokeGrant(const Account::Grant& grant, Account& account) {
  Account::Grant* found = FindGrant(grant, account);
  if (found == nullptr) return false;
  SetGrantPrivileges(GetGrantPrivileges(*found) & ~GetGrantPrivileges(grant), *found);
  auto& grants = *account.mutable_grants();
  grants.erase(std::remove_if(grants.begin(), grants.end(),
                              [](const Account::Grant& held) { return held.privileges() == 0; }),
               grants.end());
  return true;
}

std::string AccountName::Quote() const {
  return sql::QuoteIdentifier(user) + "@" + sql::QuoteIdentifier(host);
}

RoleSet ResolveAccountNames(std::span<const sql::UserName> names, const Account& current) {
  RoleSet resolved;
  for (const sql::UserName& name : names) {
    resolved.insert(name.is_current_user ? AccountName{current.name(), current.host()}
                                         : AccountName{name.name, name.host});
  }
  return resolved;
}

std::string FormatRoles(const RoleSet& roles) {
  std::string text;
  for (const AccountName& role : roles) text += (text.empty() ? "" : ",") + role.Quote();
  return text.empty() ? "NONE" : text;
}

Status CheckAdminOption(const Account& account, RoleSet roles) {
  for (const Account::Role& role : account.roles()) {
    if (role.has_admin_option()) roles.erase({role.name(), role.host()});
  }
  return roles.empty() ? OkStatus() : CheckPrivileges(account, privilege::kSuper);
}

RoleSet ListGrantedRoles(const Account& account) {
  return ListRoles(account, [](const Account::Role&) { return true; });
}

RoleSet ListDefaultRoles(const Account& account) {
  return ListRoles(account, [](const Account::Role& role) { return role.is_default(); });
}

Status CheckRolesAreGranted(const Account& account, const RoleSet& roles) {
  const RoleSet granted_roles = ListGrantedRoles(account);
  for (const AccountName& role : roles) {
    if (granted_roles.contains(role)) continue;
    return MakeError(errors::kRoleNotGranted, "{} is not granted to {}", role.Quote(),
                     AccountName{account.name(), account.host()}.Quote());
  }
  return OkStatus();
}

std::optional<Account::Role> RemoveRole(const AccountName& name, Account& account) {
  auto& roles = *account.mutable_roles();
  const auto found = std::find_if(roles.begin(), roles.end(), [&](const Account::Role& role) {
    return role.name() == name.user && role.host() == name.host;
  });
  if (found == roles.end()) return std::nullopt;
  Account::Role removed = *found;
  roles.erase(found);
  return removed;
}

std::vector<std::string> FormatGrants(const Account& account, const Account& account_with_roles) {
  const auto format_grant = [&](Privileges held, const Account::Grant& object) {
    const Privileges listed = held & ~privilege::kGrantOption;
    const std::string& type = object.routine_type();
    return fmt::format(
        "GRANT {} ON {}{}.{} TO {}{}",
        type.empty() && listed == GetAllPrivileges(object) ? "ALL PRIVILEGES"
                                                           : FormatPrivileges(listed),
        type.empty() ? "" : type + " ", QuoteObject(object.database()), QuoteObject(object.table()),
        AccountName{account.name(), account.host()}.Quote(),
        held == listed ? "" : " WITH GRANT OPTION");
  };
  Account::Grant cluster;
  cluster.set_database(std::string(kAnyObject));
  cluster.set_table(std::string(kAnyObject));
  std::vector<std::string> rows = {
      format_grant(GetPrivileges(account_with_roles, kAnyObject, kAnyObject), cluster)};
  for (const Account::Grant& grant : account_with_roles.grants()) {
    if (grant.database() != kAnyObject)
      rows.push_back(format_grant(GetGrantPrivileges(grant), grant));
  }
  for (const bool is_admin : {false, true}) {
    const RoleSet roles = ListRoles(
        account, [&](const Account::Role& role) { return role.has_admin_option() == is_admin; });
    if (roles.empty()) continue;
    rows.push_back(fmt::format("GRANT {} TO {}{}", FormatRoles(roles),
                               AccountName{account.name(), account.host()}.Quote(),
                               is_admin ? " WITH ADMIN OPTION" : ""));
  }
  return rows;
}

std::string SerializeCredentials(Account account) {
  account.clear_grants();
  account.clear_roles();
  account.clear_max_connection_count();
  account.clear_format_version();
  return account.SerializeAsString();
}

bool IsLoopbackHost(std::string_view host) { return host.starts_with("127.") || host == "::1"; }

// The size makes the key unambiguous, because names can contain any character.
std::string MakeAccountKey(std::string_view name, std::string_view host) {
  return fmt::format("{}{}/{}/{}", kAccountPrefix, name.size(), name, host);
}

StatusOr<AccountDirectory> AccountDirectory::Decode(const topology::CatalogState& state) {
  AccountDirectory directory;
  for (const auto& [key, bytes] : state.entries()) {
    if (!key.starts_with(kAccountPrefix)) continue;
    TL_ASSIGN_OR_RETURN(directory.accounts_[key], catalog::ParseEntry<Account>(bytes));
    UpgradeAccount(directory.accounts_[key]);
    if (IsAdministrator(directory.accounts_[key])) directory.administrator_keys_.push_back(key);
  }
  return directory;
}

const Account* AccountDirectory::Find(std::string_view name, std::string_view host) const {
  const auto found = accounts_.find(MakeAccountKey(name, host));
  return found == accounts_.end() ? nullptr : &found->second;
}

const Account* AccountDirectory::FindDefiner(std::string_view name, std::string_view host) const {
  if (const Account* account = Find(name, host)) return account;
  return FindForLogin(name, host == "localhost" ? "127.0.0.1" : host);
}

RoleSet AccountDirectory::ExpandRoles(RoleSet roles) const {
  RoleSet expanded;
  while (!roles.empty()) {
    const AccountName name = roles.extract(roles.begin()).value();
    const Account* role = Find(name.user, name.host);
    if (role != nullptr && expanded.insert(name).second) roles.merge(ListGrantedRoles(*role));
  }
  return expanded;
}

Account AccountDirectory::MergeRoles(const Account& account, RoleSet roles) const {
  const RoleSet granted_roles = ListGrantedRoles(account);
  std::erase_if(roles, [&](const AccountName& role) { return !granted_roles.contains(role); });
  Account merged = account;
  for (const AccountName& name : ExpandRoles(std::move(roles))) {
    const Account& role = *Find(name.user, name.host);
    for (const Account::Grant& grant : role.grants()) AddGrant(grant, merged);
    merged.mutable_roles()->MergeFrom(role.roles());
  }
  return merged;
}

Status AccountDirectory::CheckChangeIsAllowed(const Account& actor,
                                              const AccountName& target) const {
  const Account* account = Find(target.user, target.host);
  if (account == nullptr || (target.user == actor.name() && target.host == actor.host())) {
    return OkStatus();
  }
  const Privileges held =
      GetPrivileges(MergeRoles(*account, ListGrantedRoles(*account)), kAnyObject, kAnyObject);
  return CheckPrivileges(actor, held & privilege::kSuper);
}

StatusOr<const Account*> AccountDirectory::GetCreator(const catalog::View& view) const {
  const Account* creator = FindDefiner(view.creator_name, view.creator_host);
  if (creator == nullptr) {
    return MakeError(
        errors::kUnknownDefiner,
        "The definer '{}'@'{}' of view '{}.{}' does not exist; ALTER VIEW gives it another",
        view.creator_name, view.creator_host, view.database, view.name);
  }
  return creator;
}

Status AccountDirectory::CheckCreatorPrivileges(const catalog::View& view) const {
  if (view.is_invoker) return OkStatus();
  // An older view without sources may be a restored one.
  if (view.sources.empty() && (view.is_restored || !view.is_creator_current_user))
    return OkStatus();
  TL_ASSIGN_OR_RETURN(const Account* creator, GetCreator(view));
  for (const auto& [database, name] : view.sources) {
    if (GetPrivileges(*creator, database, name) & privilege::kSelect) continue;
    if (GetPrivileges(MergeDefaultRoles(*creator), database, name) & privilege::kSelect) continue;
    return MakeError(
        errors::kInvalidView,
        "The definer '{}'@'{}' of view '{}.{}' lacks the SELECT privilege on one of its tables",
        view.creator_name, view.creator_host, view.database, view.name);
  }
  return OkStatus();
}

const Account* AccountDirectory::FindForLogin(std::string_view name,
                                              std::string_view client_host) const {
  const auto get_specificity = [](const Account& account) {
    // As in MySQL, "%" comes after every other pattern.
    return std::pair(account.host().find_first_of("%_"), account.host() != "%");
  };
  const std::string prefix = MakeAccountKey(name, "");
  const Account* best = nullptr;
  for (auto entry = accounts_.lower_bound(prefix);
       entry != accounts_.end() && entry->first.starts_with(prefix); ++entry) {
    const Account& account = entry->second;
    if (AdmitsHost(account, client_host) &&
        (best == nullptr || get_specificity(account) > get_specificity(*best))) {
      best = &account;
    }
  }
  return best;
}

const Account* AccountDirectory::FindHiddenAdministrator(std::string_view name,
                                                         std::string_view client_host) const {
  const Account* hidden = nullptr;
  for (const std::string& key : administrator_keys_) {
    const Account& account = accounts_.at(key);
    if (account.is_locked() || !AdmitsHost(account, client_host)) continue;
    if (FindForLogin(account.name(), client_host) == &account) return nullptr;
    if (account.name() == name) hidden = &account;
  }
  return hidden;
}

}  // namespace twinleaf::aggregator

#include "aggregator/accounts/accounts.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "catalog/entry_format.h"
#include "sql/formatter.h"
#include "types/collation.h"

namespace twinleaf::aggregator {
namespace {

constexpr std::string_view kAccountPrefix = "account/";

constexpr std::pair<Privileges, std::string_view> kPrivilegeNames[] = {
    {privilege::kSelect, "SELECT"},
    {privilege::kInsert, "INSERT"},
    {privilege::kUpdate, "UPDATE"},
    {privilege::kDelete, "DELETE"},
    {privilege::kCreate, "CREATE"},
    {privilege::kDrop, "DROP"},
    {privilege::kReload, "RELOAD"},
    {privilege::kProcess, "PROCESS"},
    {privilege::kReferences, "REFERENCES"},
    {privilege::kIndex, "INDEX"},
    {privilege::kAlter, "ALTER"},
    {privilege::kSuper, "SUPER"},
    {privilege::kLockTables, "LOCK TABLES"},
    {privilege::kReplicationSlave, "REPLICATION SLAVE"},
    {privilege::kReplicationClient, "REPLICATION CLIENT"},
    {privilege::kCreateView, "CREATE VIEW"},
    {privilege::kShowView, "SHOW VIEW"},
    {privilege::kCreateUser, "CREATE USER"},
    {privilege::kTrigger, "TRIGGER"},
    {privilege::kBackupAdmin, "BACKUP_ADMIN"},
    {privilege::kGrantOption, "GRANT OPTION"},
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

std::string QuoteObject(std::string_view name) {
  return name == kAnyObject ? std::string(name) : sql::QuoteIdentifier(name);
}

// ALL PRIVILEGES of an older format includes the privileges that were added since.
void UpgradeAccount(Account& account) {
  constexpr uint32_t kFirstVersionWithReload = 4;
  if (account.format_version() >= kFirstVersionWithReload) return;
  for (Account::Grant& grant : *account.mutable_grants()) {
    const Privileges upgraded = grant.privileges() | privilege::kReload |
                                privilege::kReplicationSlave | privilege::kReplicationClient;
    if ((upgraded & privilege::kAll) == privilege::kAll) grant.set_privileges(upgraded);
  }
}

}  // namespace

StatusOr<Privileges> FindPrivilege(std::string_view name) {
  if (name == "USAGE") return 0;
  for (const auto& [bit, privilege_name] : kPrivilegeNames) {
    if (privilege_name == name) return bit;
  }
  return MakeUnsupportedError(fmt::format("the {} privilege", name));
}

std::string FormatPrivileges(Privileges privileges) {
  std::vector<std::string_view> names;
  for (const auto& [bit, name] : kPrivilegeNames) {
    if (privileges & bit) names.push_back(name);
  }
  return names.empty() ? "USAGE" : fmt::to_string(fmt::join(names, ", "));
}

Privileges GetPrivileges(const Account& account, std::string_view database,
                         std::string_view table) {
  Privileges privileges = 0;
  Privileges database_privileges = 0;
  size_t max_specificity = 0;
  for (const Account::Grant& grant : account.grants()) {
    if (!CoversDatabase(grant, database)) continue;
    if (grant.database() == kAnyObject || grant.table() != kAnyObject) {
      if (grant.table() == kAnyObject || grant.table() == table) privileges |= grant.privileges();
    } else if (const size_t specificity = GetSpecificity(grant); specificity >= max_specificity) {
      if (specificity > max_specificity) database_privileges = 0;
      max_specificity = specificity;
      database_privileges |= grant.privileges();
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

bool IsAdministrator(const Account& account) {
  return GetPrivileges(account, kAnyObject, kAnyObject) ==
         (privilege::kAll | privilege::kGrantOption);
}

Status CheckGrantOption(const Account& account, const Account::Grant& grant) {
  Privileges required = grant.privileges() | privilege::kGrantOption;
  if (!HasPattern(grant))
    return CheckPrivileges(account, required, grant.database(), grant.table());
  const PatternPrefix prefix = GetPatternPrefix(grant.database());
  if (!prefix.has_wildcard) return CheckPrivileges(account, required, prefix.text);
  // A pattern can cover more databases than another one that matches its text.
  for (const Account::Grant& held : account.grants()) {
    if (HasPattern(held) && held.database() == grant.database()) required &= ~held.privileges();
  }
  return CheckPrivileges(account, required);
}

bool IsVisible(const Account& account, std::string_view database, std::string_view table) {
  if (GetPrivileges(account, database, table) & privilege::kAllOnObject) return true;
  return table == kAnyObject &&
         std::ranges::any_of(account.grants(), [&](const Account::Grant& grant) {
           return (grant.privileges() & privilege::kAllOnObject) != 0 &&
                  grant.database() == database && grant.table() != kAnyObject;
         });
}

std::vector<std::string> FormatGrants(const Account& account) {
  const auto format_grant = [&](Privileges held, std::string_view database,
                                std::string_view table) {
    const Privileges listed = held & ~privilege::kGrantOption;
    const Privileges all = database == kAnyObject ? privilege::kAll : privilege::kAllOnObject;
    return fmt::format(
        "GRANT {} ON {}.{} TO {}@{}{}", listed == all ? "ALL PRIVILEGES" : FormatPrivileges(listed),
        QuoteObject(database), QuoteObject(table), sql::QuoteIdentifier(account.name()),
        sql::QuoteIdentifier(account.host()), held == listed ? "" : " WITH GRANT OPTION");
  };
  std::vector<std::string> rows = {
      format_grant(GetPrivileges(account, kAnyObject, kAnyObject), kAnyObject, kAnyObject)};
  for (const Account::Grant& grant : account.grants()) {
    if (grant.database() == kAnyObject) continue;
    rows.push_back(format_grant(grant.privileges(), grant.database(), grant.table()));
  }
  return rows;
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
  }
  return directory;
}

const Account* AccountDirectory::Find(std::string_view name, std::string_view host) const {
  const auto found = accounts_.find(MakeAccountKey(name, host));
  return found == accounts_.end() ? nullptr : &found->second;
}

Status AccountDirectory::CheckCreatorPrivileges(const catalog::View& view) const {
  if (view.sources.empty()) return OkStatus();
  const Account* creator = Find(view.creator_name, view.creator_host);
  if (creator == nullptr) {
    return MakeError(
        errors::kUnknownDefiner,
        "The definer '{}'@'{}' of view '{}.{}' does not exist; ALTER VIEW gives it another",
        view.creator_name, view.creator_host, view.database, view.name);
  }
  for (const auto& [database, name] : view.sources) {
    if (GetPrivileges(*creator, database, name) & privilege::kSelect) continue;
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
    return account.host().find_first_of("%_");
  };
  const std::string prefix = MakeAccountKey(name, "");
  const Account* best = nullptr;
  for (auto entry = accounts_.lower_bound(prefix);
       entry != accounts_.end() && entry->first.starts_with(prefix); ++entry) {
    const Account& account = entry->second;
    const bool is_match = account.host() == "localhost" ? IsLoopbackHost(client_host)
                                                        : MatchPattern(client_host, account.host());
    if (is_match && (best == nullptr || get_specificity(account) > get_specificity(*best))) {
      best = &account;
    }
  }
  return best;
}

}  // namespace twinleaf::aggregator

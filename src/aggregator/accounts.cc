#include "aggregator/accounts.h"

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
    {privilege::kProcess, "PROCESS"},
    {privilege::kReferences, "REFERENCES"},
    {privilege::kIndex, "INDEX"},
    {privilege::kAlter, "ALTER"},
    {privilege::kSuper, "SUPER"},
    {privilege::kLockTables, "LOCK TABLES"},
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
bool CoversDatabase(const Account::Grant& grant, std::string_view database) {
  const std::string& name = grant.database();
  if (name == kAnyObject || name == database) return true;
  return database != kAnyObject && grant.table() == kAnyObject &&
         name.find_first_of("%\\") != std::string::npos && MatchPattern(database, name);
}

std::string QuoteObject(std::string_view name) {
  return name == kAnyObject ? std::string(name) : sql::QuoteIdentifier(name);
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
  for (const Account::Grant& grant : account.grants()) {
    if (CoversDatabase(grant, database) &&
        (grant.table() == kAnyObject || grant.table() == table)) {
      privileges |= grant.privileges();
    }
  }
  return privileges;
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

bool IsVisible(const Account& account, std::string_view database, std::string_view table) {
  return std::ranges::any_of(account.grants(), [&](const Account::Grant& grant) {
    return (grant.privileges() & privilege::kAllOnObject) != 0 && CoversDatabase(grant, database) &&
           (table == kAnyObject || grant.table() == kAnyObject || grant.table() == table);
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

bool IsLoopbackHost(std::string_view host) {
  return host.starts_with("127.") || host == "::1" || host.starts_with("::ffff:127.");
}

// The size makes the key unambiguous, because names can contain any character.
std::string MakeAccountKey(std::string_view name, std::string_view host) {
  return fmt::format("{}{}/{}/{}", kAccountPrefix, name.size(), name, host);
}

StatusOr<AccountDirectory> AccountDirectory::Decode(const topology::CatalogState& state) {
  AccountDirectory directory;
  for (const auto& [key, bytes] : state.entries()) {
    if (!key.starts_with(kAccountPrefix)) continue;
    TL_ASSIGN_OR_RETURN(directory.accounts_[key], catalog::ParseEntry<Account>(bytes));
  }
  return directory;
}

const Account* AccountDirectory::Find(std::string_view name, std::string_view host) const {
  const auto found = accounts_.find(MakeAccountKey(name, host));
  return found == accounts_.end() ? nullptr : &found->second;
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

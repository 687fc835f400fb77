#ifndef TWINLEAF_AGGREGATOR_ACCOUNTS_ACCOUNTS_H_
#define TWINLEAF_AGGREGATOR_ACCOUNTS_ACCOUNTS_H_

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "aggregator/catalog_entries.pb.h"
#include "base/status.h"
#include "catalog/catalog.h"
#include "sql/ast.h"
#include "topology/cluster_map.pb.h"

// Accounts and their privileges.
namespace twinleaf::aggregator {

// The bits are a stored format.
using Privileges = uint32_t;

namespace privilege {
inline constexpr Privileges kSelect = 1U << 0;
inline constexpr Privileges kInsert = 1U << 1;
inline constexpr Privileges kUpdate = 1U << 2;
inline constexpr Privileges kDelete = 1U << 3;
inline constexpr Privileges kCreate = 1U << 4;
inline constexpr Privileges kDrop = 1U << 5;
inline constexpr Privileges kReferences = 1U << 6;
inline constexpr Privileges kIndex = 1U << 7;
inline constexpr Privileges kAlter = 1U << 8;
inline constexpr Privileges kLockTables = 1U << 9;
inline constexpr Privileges kCreateView = 1U << 10;
inline constexpr Privileges kShowView = 1U << 11;
inline constexpr Privileges kTrigger = 1U << 12;
inline constexpr Privileges kCreateTemporaryTables = 1U << 13;
inline constexpr Privileges kGrantOption = 1U << 15;
// The rest can be granted only on *.*.
inline constexpr Privileges kProcess = 1U << 16;
inline constexpr Privileges kSuper = 1U << 17;
inline constexpr Privileges kCreateUser = 1U << 18;
inline constexpr Privileges kBackupAdmin = 1U << 19;
inline constexpr Privileges kReload = 1U << 20;
inline constexpr Privileges kReplicationSlave = 1U << 21;
inline constexpr Privileges kReplicationClient = 1U << 22;
inline constexpr Privileges kShowDatabases = 1U << 23;
// These cannot be granted on a table. Since cluster_version::kPeakLoad.
inline constexpr Privileges kExecute = 1U << 24;
inline constexpr Privileges kCreateRoutine = 1U << 25;
inline constexpr Privileges kAlterRoutine = 1U << 26;
inline constexpr Privileges kForRoutines = kExecute | kCreateRoutine | kAlterRoutine;

// ALL PRIVILEGES on a routine, a table, a database and *.*.
inline constexpr Privileges kAllOnRoutine = kExecute | kAlterRoutine;
inline constexpr Privileges kAllOnTable = (kCreateTemporaryTables << 1) - 1;
inline constexpr Privileges kAllOnDatabase = kAllOnTable | kForRoutines;
inline constexpr Privileges kAll = kAllOnDatabase | kProcess | kSuper | kCreateUser | kBackupAdmin |
                                   kReload | kReplicationSlave | kReplicationClient |
                                   kShowDatabases;
}  // namespace privilege

inline constexpr std::string_view kAnyObject = "*";

struct PrivilegeDefinition {
  Privileges bit = 0;
  std::string_view name;
  std::string_view column;  // In the table mysql.user.
};
std::span<const PrivilegeDefinition> GetPrivilegeDefinitions();

// `name` is in upper case, and not "ALL".
StatusOr<Privileges> FindPrivilege(std::string_view name);
std::string FormatPrivileges(Privileges privileges);

// A grant of all table privileges on a database or on *.* stores privilege::kForRoutines inverted.
// So ALL PRIVILEGES has the same stored form in all cluster versions, and includes them.
Privileges GetGrantPrivileges(const Account::Grant& grant);
// Requires the other fields of `grant`.
void SetGrantPrivileges(Privileges privileges, Account::Grant& grant);
// Returns what ALL PRIVILEGES stands for on the object of `grant`.
Privileges GetAllPrivileges(const Account::Grant& grant);

// Returns what `account` holds on a table, a database (`table` is kAnyObject) or the cluster (both
// are kAnyObject), through grants at that level or above. Of those on matching databases, only the
// most specific count. With a `routine_type`, `table` is the folded name of such a routine.
Privileges GetPrivileges(const Account& account, std::string_view database, std::string_view table,
                         std::string_view routine_type = {});

// Returns MySQL's error unless GetPrivileges() includes all of `required`.
Status CheckPrivileges(const Account& account, Privileges required,
                       std::string_view database = kAnyObject, std::string_view table = kAnyObject);

// The same for the routine `name`, which need not exist.
Status CheckRoutinePrivileges(const Account& account, Privileges required,
                              std::string_view routine_type, std::string_view database,
                              std::string_view name);

// Returns whether `account` has ALL PRIVILEGES and GRANT OPTION on the cluster.
bool IsAdministrator(const Account& account);

// Fails unless `account` may give or revoke `grant`.
Status CheckGrantOption(const Account& account, const Account::Grant& grant);

// Returns whether `account` may know of the object: it holds any privilege on it or inside it.
bool IsVisible(const Account& account, std::string_view database,
               std::string_view table = kAnyObject);

// Returns the grant of `account` on the database and table of `object`, or null.
Account::Grant* FindGrant(const Account::Grant& object, Account& account);
void AddGrant(const Account::Grant& grant, Account& account);
// Returns false if `account` has no grant on the object of `grant`.
bool RevokeGrant(const Account::Grant& grant, Account& account);

struct AccountName {
  auto operator<=>(const AccountName&) const = default;
  std::string Quote() const;

  std::string user;
  std::string host;
};
using RoleSet = std::set<AccountName>;

// CURRENT_USER stands for `current`.
RoleSet ResolveAccountNames(std::span<const sql::UserName> names, const Account& current);
std::string FormatRoles(const RoleSet& roles);
// Fails unless `account` may grant or revoke all of `roles`.
Status CheckAdminOption(const Account& account, RoleSet roles);
// These four consider only the roles that were granted to `account` itself.
RoleSet ListGrantedRoles(const Account& account);
RoleSet ListDefaultRoles(const Account& account);
Status CheckRolesAreGranted(const Account& account, const RoleSet& roles);
std::optional<Account::Role> RemoveRole(const AccountName& name, Account& account);

// Returns the rows of SHOW GRANTS.
std::vector<std::string> FormatGrants(const Account& account, const Account& account_with_roles);

bool IsLoopbackHost(std::string_view host);
std::string MakeAccountKey(std::string_view name, std::string_view host);
// Returns the parts of `account` that decide whether a login succeeds.
std::string SerializeCredentials(Account account);

// The accounts of one catalog version.
class AccountDirectory {
 public:
  static StatusOr<AccountDirectory> Decode(const topology::CatalogState& state);

  // Returns null if there is no account with exactly this `name` and `host`.
  const Account* Find(std::string_view name, std::string_view host) const;

  // Returns the most specific account that admits `name` from the IP address `client_host`.
  const Account* FindForLogin(std::string_view name, std::string_view client_host) const;

  // Returns an administrator `name` that admits `client_host`, if more specific accounts keep all
  // administrators from that address. Otherwise returns null.
  const Account* FindHiddenAdministrator(std::string_view name, std::string_view client_host) const;

  // Returns the account that DEFINER = `name`@`host` denotes, or null. As in MySQL, `host` can also
  // match the host pattern of an account.
  const Account* FindDefiner(std::string_view name, std::string_view host) const;

  // Returns those of `roles` that exist, and all that are granted to them, at any depth.
  RoleSet ExpandRoles(RoleSet roles) const;
  // Returns `account` with the grants and admin options of those `roles` that are granted to it.
  Account MergeRoles(const Account& account, RoleSet roles) const;
  Account MergeDefaultRoles(const Account& account) const {
    return MergeRoles(account, ListDefaultRoles(account));
  }

  // Fails if `target` has SUPER, also through a role, and `actor` does not.
  Status CheckChangeIsAllowed(const Account& actor, const AccountName& target) const;

  // Fails with errors::kUnknownDefiner if the account that created `view` does not exist.
  StatusOr<const Account*> GetCreator(const catalog::View& view) const;
  // Fails unless the account that created `view` may still read its sources.
  Status CheckCreatorPrivileges(const catalog::View& view) const;

  const std::map<std::string, Account>& accounts() const { return accounts_; }

 private:
  std::map<std::string, Account> accounts_;  // By MakeAccountKey().
  std::vector<std::string> administrator_keys_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_ACCOUNTS_ACCOUNTS_H_

#include "aggregator/accounts/privilege_tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <string_view>

#include "types/utf8.h"

namespace twinleaf::aggregator {
namespace {

// Values by column name. A table takes those of its columns.
using Fields = std::map<std::string_view, std::string>;

std::string FormatFlag(bool is_set) { return is_set ? "Y" : "N"; }

class RowBuilder {
 public:
  explicit RowBuilder(const catalog::Table& table) : table_(table) {}

  void AddAccount(const Account& account) {
    // A password record is as sensitive as a hash, so only its presence is shown.
    fields_ = {{"GRANTEE", fmt::format("'{}'@'{}'", account.name(), account.host())},
               {"TABLE_CATALOG", "def"},
               {"ssl_type", account.requires_tls() ? "ANY" : ""},
               {"max_user_connections", std::to_string(account.max_connection_count())},
               {"plugin", "caching_sha2_password"},
               {"authentication_string", account.password_record().empty() ? "" : "*"},
               {"password_expired", "N"},
               {"account_locked", FormatFlag(account.is_locked())}};
    for (const char* column : {"User", "USER", "TO_USER"}) fields_[column] = account.name();
    for (const char* column : {"Host", "HOST", "TO_HOST"}) fields_[column] = account.host();
    for (const char* column : {"max_questions", "max_updates", "max_connections"})
      fields_[column] = "0";
    if (table_.name == "user" || table_.name == "USER_PRIVILEGES") {
      AddPrivileges(GetPrivileges(account, kAnyObject, kAnyObject));
    }
    for (const Account::Grant& grant : account.grants()) {
      if (grant.database() != kAnyObject) AddGrant(grant);
    }
    for (const Account::Role& role : account.roles()) AddRole(role);
  }

  std::vector<Row> TakeRows() { return std::move(rows_); }

 private:
  void AddGrant(const Account::Grant& grant) {
    fields_["Db"] = fields_["TABLE_SCHEMA"] = grant.database();
    fields_["Table_name"] = fields_["TABLE_NAME"] = grant.table();
    fields_["Routine_name"] = grant.table();
    fields_["Routine_type"] = grant.routine_type();
    if (!grant.routine_type().empty() ? table_.name == "procs_priv"
        : grant.table() == kAnyObject
            ? table_.name == "db" || table_.name == "SCHEMA_PRIVILEGES"
            : table_.name == "tables_priv" || table_.name == "TABLE_PRIVILEGES") {
      AddPrivileges(GetGrantPrivileges(grant));
    }
  }

  void AddRole(const Account::Role& role) {
    fields_["FROM_USER"] = fields_["DEFAULT_ROLE_USER"] = role.name();
    fields_["FROM_HOST"] = fields_["DEFAULT_ROLE_HOST"] = role.host();
    fields_["WITH_ADMIN_OPTION"] = FormatFlag(role.has_admin_option());
    if (table_.name == "role_edges" || (table_.name == "default_roles" && role.is_default()))
      AddRow();
  }

  // Adds one row to a table of the database mysql, and one for each privilege to any other.
  void AddPrivileges(Privileges privileges) {
    std::vector<std::string_view> names;
    std::vector<std::string> set_members;
    for (const auto& [bit, name, column] : GetPrivilegeDefinitions()) {
      fields_[column] = FormatFlag((privileges & bit) != 0);
      if ((privileges & bit) == 0) continue;
      if (bit != privilege::kGrantOption) names.push_back(name);
      set_members.push_back(
          bit == privilege::kGrantOption ? "Grant" : name[0] + ToLowerAscii(name.substr(1)));
    }
    std::ranges::replace(set_members, std::string("Create view"),
                         "Create View");  // As MySQL spells it.
    std::ranges::replace(set_members, std::string("Alter routine"), "Alter Routine");
    fields_["Table_priv"] = fields_["Proc_priv"] = fmt::to_string(fmt::join(set_members, ","));
    if (table_.database == "mysql") return AddRow();
    fields_["IS_GRANTABLE"] = (privileges & privilege::kGrantOption) != 0 ? "YES" : "NO";
    if (names.empty()) names = {"USAGE"};
    for (const std::string_view name : names) {
      fields_["PRIVILEGE_TYPE"] = name;
      AddRow();
    }
  }

  void AddRow() {
    Row& row = rows_.emplace_back();
    for (const catalog::Column& column : table_.columns) {
      const auto field = fields_.find(column.name);
      const bool is_flag = column.name.ends_with("_priv") && column.name != "Column_priv";
      row.push_back(Value::String(field != fields_.end() ? field->second : is_flag ? "N" : ""));
    }
  }

  const catalog::Table& table_;
  Fields fields_;
  std::vector<Row> rows_;
};

}  // namespace

std::vector<Row> ListPrivilegeRows(const catalog::Table& table, const AccountDirectory& directory,
                                   const Account& reader) {
  const bool lists_all =
      table.database == "mysql" || CheckPrivileges(reader, privilege::kSelect, "mysql").ok();
  RowBuilder builder(table);
  for (const auto& [key, account] : directory.accounts()) {
    if (lists_all || key == MakeAccountKey(reader.name(), reader.host()))
      builder.AddAccount(account);
  }
  return builder.TakeRows();
}

}  // namespace twinleaf::aggregator

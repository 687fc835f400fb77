// The tables that describe accounts, roles and privileges.

#include <utility>

#include "introspection/virtual_table.h"

namespace twinleaf::introspection {
namespace {

void GenerateRows(MetadataSource& source, RowWriter& writer) {
  source.catalog();  // The accounts are part of it, so the statement must confirm its version.
  writer.AddRows(source.session().ListPrivilegeRows(writer.table()));
}

constexpr VirtualTable kPrivilegeTables[] = {
    {"USER_PRIVILEGES", "GRANTEE TABLE_CATALOG PRIVILEGE_TYPE IS_GRANTABLE", GenerateRows},
    {"SCHEMA_PRIVILEGES", "GRANTEE TABLE_CATALOG TABLE_SCHEMA:name PRIVILEGE_TYPE IS_GRANTABLE",
     GenerateRows},
    {"TABLE_PRIVILEGES",
     "GRANTEE TABLE_CATALOG TABLE_SCHEMA:name TABLE_NAME:name PRIVILEGE_TYPE IS_GRANTABLE",
     GenerateRows},
    {"COLUMN_PRIVILEGES",
     "GRANTEE TABLE_CATALOG TABLE_SCHEMA:name TABLE_NAME:name COLUMN_NAME PRIVILEGE_TYPE "
     "IS_GRANTABLE"},
};

constexpr VirtualTable kGrantTables[] = {
    {"user",
     "Host User:name Select_priv Insert_priv Update_priv Delete_priv Create_priv Drop_priv "
     "Reload_priv Shutdown_priv Process_priv File_priv Grant_priv References_priv Index_priv "
     "Alter_priv Show_db_priv Super_priv Create_tmp_table_priv Lock_tables_priv Execute_priv "
     "Repl_slave_priv Repl_client_priv Create_view_priv Show_view_priv Create_routine_priv "
     "Alter_routine_priv Create_user_priv Event_priv Trigger_priv Create_tablespace_priv ssl_type "
     "ssl_cipher x509_issuer x509_subject max_questions:int max_updates:int max_connections:int "
     "max_user_connections:int plugin authentication_string password_expired account_locked",
     GenerateRows},
    {"db",
     "Host Db:name User:name Select_priv Insert_priv Update_priv Delete_priv Create_priv Drop_priv "
     "Grant_priv References_priv Index_priv Alter_priv Create_tmp_table_priv Lock_tables_priv "
     "Create_view_priv Show_view_priv Create_routine_priv Alter_routine_priv Execute_priv "
     "Event_priv Trigger_priv",
     GenerateRows},
    {"tables_priv", "Host Db:name User:name Table_name:name Table_priv Column_priv", GenerateRows},
    {"columns_priv", "Host Db:name User:name Table_name:name Column_name Column_priv"},
    {"procs_priv", "Host Db:name User:name Routine_name Routine_type Proc_priv", GenerateRows},
    {"role_edges", "FROM_HOST FROM_USER:name TO_HOST TO_USER:name WITH_ADMIN_OPTION", GenerateRows},
    {"default_roles", "HOST USER:name DEFAULT_ROLE_HOST DEFAULT_ROLE_USER:name", GenerateRows},
};

}  // namespace

std::span<const VirtualTable> GetPrivilegeTables() { return kPrivilegeTables; }
std::span<const VirtualTable> GetGrantTables() { return kGrantTables; }

}  // namespace twinleaf::introspection

#include "aggregator/statements/account_backup.h"

#include <vector>

#include "aggregator/accounts/accounts.h"
#include "aggregator/accounts/foreign_roles.h"
#include "base/errors.h"
#include "catalog/entry_format.h"
#include "mysql/password.h"

namespace twinleaf::aggregator {

StatusOr<std::map<std::string, std::string>> ExportAccounts(Session& session) {
  session.SynchronizeMetadata();
  TL_RETURN_IF_ERROR(CheckPrivileges(session.account(), privilege::kAll | privilege::kGrantOption));
  std::map<std::string, std::string> entries;
  for (auto [key, account] : session.metadata().accounts.accounts()) {
    entries[key] = catalog::SerializeEntry(account);
  }
  return entries;
}

Status ImportAccounts(const std::map<std::string, std::string>& entries, Session& session) {
  if (entries.empty()) return OkStatus();
  topology::CatalogState state;
  state.mutable_entries()->insert(entries.begin(), entries.end());
  TL_ASSIGN_OR_RETURN(const AccountDirectory backup, AccountDirectory::Decode(state));
  std::vector<Status> notes;
  std::vector<Status> warnings;
  TL_RETURN_IF_ERROR(
      session.ChangeCatalog([&](const Metadata& metadata, catalog::CatalogEditor& editor) {
        notes.clear();
        warnings.clear();
        for (auto [key, account] : backup.accounts()) {
          if (metadata.accounts.accounts().contains(key)) {
            notes.push_back(MakeError({3163, "HY000"}, "Authorization ID '{}'@'{}' already exists.",
                                      account.name(), account.host()));
          } else {
            // The sessions of a dropped account recognize it by its id.
            account.set_id((*session.thread().environment().random)());
            RemoveForeignRoles(backup, metadata.accounts, account, warnings);
            editor.PutEntry(key, catalog::SerializeEntry(account));
          }
        }
        return OkStatus();
      }));
  for (const Status& warning : warnings) session.evaluation().warnings.Add(warning);
  for (const Status& note : notes) session.evaluation().warnings.Add(note, Warning::Level::kNote);
  if (const Status status = CheckPasswordsAreReadable(state, session); !status.ok()) {
    session.evaluation().warnings.Add(status);
  }
  return OkStatus();
}

Status CheckPasswordsAreReadable(const topology::CatalogState& origin, Session& session) {
  TL_ASSIGN_OR_RETURN(const AccountDirectory directory, AccountDirectory::Decode(origin));
  const mysql::ClusterSecrets secrets = session.thread().options().get_cluster_secrets();
  const auto& local_accounts = session.metadata().accounts.accounts();
  for (const auto& [key, account] : directory.accounts()) {
    const auto local = local_accounts.find(key);
    if ((local != local_accounts.end() &&
         local->second.password_record() != account.password_record()) ||
        mysql::ReencryptPasswordRecord(account.password_record(), secrets)) {
      continue;
    }
    return MakeError(errors::kInternal,
                     "The password of '{}'@'{}' was set under another cluster secret, so such "
                     "accounts can log in here only over TLS. Make that secret the secondary "
                     "secret of all nodes",
                     account.name(), account.host());
  }
  return OkStatus();
}

}  // namespace twinleaf::aggregator

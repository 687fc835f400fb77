#include "aggregator/statements/account_backup.h"

#include <vector>

#include "aggregator/accounts/accounts.h"
#include "base/errors.h"
#include "catalog/entry_format.h"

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
  TL_RETURN_IF_ERROR(
      session.ChangeCatalog([&](const Metadata& metadata, catalog::CatalogEditor& editor) {
        notes.clear();
        for (auto [key, account] : backup.accounts()) {
          if (metadata.accounts.accounts().contains(key)) {
            notes.push_back(MakeError({3163, "HY000"}, "Authorization ID '{}'@'{}' already exists.",
                                      account.name(), account.host()));
          } else {
            // The sessions of a dropped account recognize it by its id.
            account.set_id((*session.thread().environment().random)());
            editor.PutEntry(key, catalog::SerializeEntry(account));
          }
        }
        return OkStatus();
      }));
  for (const Status& note : notes) session.evaluation().warnings.Add(note, Warning::Level::kNote);
  return OkStatus();
}

}  // namespace twinleaf::aggregator

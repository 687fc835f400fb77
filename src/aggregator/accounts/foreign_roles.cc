#include "aggregator/accounts/foreign_roles.h"

#include "base/errors.h"
#include "catalog/entry_format.h"

namespace twinleaf::aggregator {

void RemoveForeignRoles(const AccountDirectory& origin, const AccountDirectory& current,
                        Account& account, std::vector<Status>& warnings) {
  for (const AccountName& name : ListGrantedRoles(account)) {
    const Account* former = origin.Find(name.user, name.host);
    const Account* role = current.Find(name.user, name.host);
    if (former == nullptr || role == nullptr || (role->id() != 0 && role->id() == former->id()) ||
        FormatGrants(*role, *role) == FormatGrants(*former, *former)) {
      continue;
    }
    RemoveRole(name, account);
    warnings.push_back(
        MakeError(errors::kRoleNotGranted,
                  "{} is not granted to {}, because that name belongs to another account now",
                  name.Quote(), AccountName{account.name(), account.host()}.Quote()));
  }
}

StatusOr<std::vector<Status>> RemoveForeignRoles(const topology::CatalogState& local,
                                                 topology::CatalogState& origin) {
  TL_ASSIGN_OR_RETURN(const AccountDirectory current, AccountDirectory::Decode(local));
  TL_ASSIGN_OR_RETURN(const AccountDirectory directory, AccountDirectory::Decode(origin));
  std::vector<Status> warnings;
  for (auto [key, account] : directory.accounts()) {
    if (current.accounts().contains(key)) continue;
    const size_t warning_count = warnings.size();
    RemoveForeignRoles(directory, current, account, warnings);
    if (warnings.size() == warning_count) continue;
    (*origin.mutable_entries())[key] = catalog::SerializeEntry(account);
  }
  return warnings;
}

}  // namespace twinleaf::aggregator

#ifndef TWINLEAF_AGGREGATOR_ACCOUNTS_FOREIGN_ROLES_H_
#define TWINLEAF_AGGREGATOR_ACCOUNTS_FOREIGN_ROLES_H_

#include <vector>

#include "aggregator/accounts/accounts.h"

// An account stores its roles by name. When it arrives from a backup or from a standby's source,
// such a name can belong to another account, whose privileges it never had.
namespace twinleaf::aggregator {

// Removes those roles from `account`, which is one of `origin`, and adds a warning for each.
void RemoveForeignRoles(const AccountDirectory& origin, const AccountDirectory& current,
                        Account& account, std::vector<Status>& warnings);

// Does so for each account of `origin` that `local` lacks, and returns the warnings.
StatusOr<std::vector<Status>> RemoveForeignRoles(const topology::CatalogState& local,
                                                 topology::CatalogState& origin);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_ACCOUNTS_FOREIGN_ROLES_H_

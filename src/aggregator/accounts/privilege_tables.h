#ifndef TWINLEAF_AGGREGATOR_ACCOUNTS_PRIVILEGE_TABLES_H_
#define TWINLEAF_AGGREGATOR_ACCOUNTS_PRIVILEGE_TABLES_H_

#include <vector>

#include "aggregator/accounts/accounts.h"
#include "catalog/table.h"
#include "types/value.h"

namespace twinleaf::aggregator {

// Returns the rows of `table`, which introspection/privilege_tables.cc declares. The caller checks
// the privilege for a table of the database mysql. Unless `reader` has SELECT on that database, the
// tables of information_schema describe only `reader`.
std::vector<Row> ListPrivilegeRows(const catalog::Table& table, const AccountDirectory& directory,
                                   const Account& reader);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_ACCOUNTS_PRIVILEGE_TABLES_H_

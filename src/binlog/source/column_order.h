#ifndef TWINLEAF_BINLOG_SOURCE_COLUMN_ORDER_H_
#define TWINLEAF_BINLOG_SOURCE_COLUMN_ORDER_H_

#include <optional>

#include "binlog/source/source_statement.h"
#include "sql/ast_ddl.h"

namespace twinleaf::binlog {

// Returns a column of `catalog` to which `change`, the parsed `statement`, gives another position
// or other numbers of members. Tables and columns that `catalog` lacks do not count.
std::optional<OrderDifference> CompareColumnOrder(const SourceStatement& statement,
                                                  const sql::DdlStatement& change,
                                                  const catalog::Catalog& catalog);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_COLUMN_ORDER_H_

#ifndef TWINLEAF_DDL_DEFINITIONS_MYSQL_TABLE_COPY_H_
#define TWINLEAF_DDL_DEFINITIONS_MYSQL_TABLE_COPY_H_

#include <cstdint>
#include <string>
#include <vector>

#include "catalog/table.h"
#include "sql/ast_ddl.h"

// If an ALTER TABLE of MySQL 8.4 copies the rows, it computes all STORED columns again, in the time
// zone of its session. Twinleaf does the same, so that a source and its replica keep equal rows.
namespace twinleaf::ddl {

// A logged ALTER TABLE has the time zone of its session if one of these holds for a column that it
// computes or converts. `column` of `table` is generated, or has an expression as its default.
bool MayComputeWithTimeZone(const catalog::Table& table, const catalog::Column& column);
bool MayConvertWithTimeZone(const DataType& old_type, const DataType& type);

// Returns the positions of the visible STORED columns whose values depend on the time zone.
std::vector<uint32_t> ListZonedStoredColumns(const catalog::Table& table);

// Returns the name of the condition that a generated `column` of a key has its new values already.
inline std::string MakeValueConditionName(const catalog::Column& column) {
  return "value of " + column.name + " ";
}

// Returns whether the types differ at most in NULL and in the M and D of FLOAT(M,D) or DOUBLE(M,D).
// MySQL then keeps the stored values, unless it copies the table.
inline bool HaveSameFloatingPointFormat(const DataType& left, const DataType& right) {
  return left.IsFloatingPoint() && left.id == right.id && left.is_unsigned == right.is_unsigned;
}

// Returns whether MySQL can give a column of `old_type` the `type` without converting its values.
bool IsChangedInPlace(const DataType& old_type, const DataType& type, bool is_indexed);

// Compares the parts of indexes in two versions of a table, by the ids of their columns.
bool HaveSameParts(const catalog::Table& table, const catalog::Index& index,
                   const catalog::Table& other_table, const catalog::Index& other_index);

inline bool RequestsRebuild(const sql::TableOptions& options) {
  return options.requests_rebuild || options.has_dynamic_row_format.has_value();
}

// Returns whether the columns, the indexes or the combination of the clauses of `statement` make
// MySQL copy the rows of `old_table` to get `table`. A changed column has the same id in both.
// `is_strict` is true for a strict SQL mode.
bool NeedsTableCopy(const sql::AlterTable& statement, const catalog::Table& old_table,
                    const catalog::Table& table, bool is_strict);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_MYSQL_TABLE_COPY_H_

#ifndef TWINLEAF_DDL_DEFINITIONS_TABLE_EDITOR_H_
#define TWINLEAF_DDL_DEFINITIONS_TABLE_EDITOR_H_

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "catalog/table.h"
#include "ddl/definitions/change_builder.h"
#include "sql/ast_ddl.h"

// The parts of CREATE TABLE and ALTER TABLE that edit a definition in memory. Errors are MySQL's.
namespace twinleaf::ddl {

inline constexpr std::string_view kPrimaryIndexName = "PRIMARY";
inline constexpr size_t kMaxColumnCount = 1017;

// Inserts a column with a new id, and a new sequence if it is AUTO_INCREMENT, at `position`.
Status InsertColumn(const sql::ColumnDefinition& definition, uint32_t position,
                    catalog::Table& table, ChangeBuilder& builder);

// Gives `table` these `columns`, and updates all positions by the ids of the columns. A missing
// column leaves its indexes, and an index without columns is removed.
void ReplaceColumns(std::vector<catalog::Column> columns, catalog::Table& table);

Status ValidateNewIndexName(std::string_view name, const catalog::Table& table);

// These do nothing if the statement lacks the clause.
Status SetShardKey(const std::vector<std::string>& names, const sql::TableOptions& options,
                   catalog::Table& table);
void SetRowFormat(const sql::TableOptions& options, catalog::Table& table,
                  const ChangeBuilder& builder);

// Adds the indexes and constraints of `elements`, but not its columns. A primary key becomes a
// unique index named PRIMARY at the end of the indexes. `old_keys` are those before the statement.
Status AddConstraints(const sql::TableElements& elements, catalog::Table& table,
                      ChangeBuilder& builder, std::span<const catalog::ForeignKey> old_keys = {});

// Makes the index named PRIMARY, or else a new hidden key, the one that stores the rows. Derives
// the shard key from it unless the table has an explicit one. The table must have no hidden parts.
void ChoosePrimaryIndex(catalog::Table& table, ChangeBuilder& builder);
// The reverse: removes the hidden key and indexes, and leaves the order of the others arbitrary.
void RemoveHiddenParts(catalog::Table& table);

// Gives all indexes, sequences and materialized views new ids, which name empty key ranges.
void ReplaceStorage(catalog::Table& table, ChangeBuilder& builder);

// Removes the prefix lengths that cover whole columns, and makes the unique indexes global that
// need it.
void NormalizeIndexes(catalog::Table& table);

// Returns whether `type` is a string type other than ENUM and SET.
inline bool IsText(const DataType& type) { return type.IsString() && !type.HasMembers(); }

// Returns whether the first columns of an index of `table` are `columns`, in full.
bool HasIndexOn(const catalog::Table& table, std::span<const uint32_t> columns);

// Returns the stored expression `text` with each column name passed through `rename`.
StatusOr<std::string> RenameColumns(std::string_view text,
                                    const std::function<std::string(const std::string&)>& rename);

// Returns whether a check of `table` has DEFAULT() of `column`.
bool IsDefaultChecked(const catalog::Table& table, const catalog::Column& column);

// Returns whether the column at `position` is in the primary key or in the shard key.
bool IsKeyColumn(const catalog::Table& table, uint32_t position);
// Returns whether stored keys or checks depend on the weights of that column's collation.
bool DependsOnWeights(const catalog::Table& table, uint32_t position);
// Returns whether the keys of `type` are equal for other texts than in MySQL.
bool HasLegacyEquality(const DataType& type);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_TABLE_EDITOR_H_

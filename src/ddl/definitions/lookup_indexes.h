#ifndef TWINLEAF_DDL_DEFINITIONS_LOOKUP_INDEXES_H_
#define TWINLEAF_DDL_DEFINITIONS_LOOKUP_INDEXES_H_

#include "catalog/catalog.h"
#include "catalog/table.h"
#include "ddl/definitions/change_builder.h"

// A statement edits a definition without its lookup indexes, and derives them at the end from
// Index::lookup_part_count. See journal/design/lookup-indexes.md.
namespace twinleaf::ddl {

void RemoveLookupIndexes(catalog::Table& table);

// A lookup index keeps its storage if `old_table`, which is optional, has it for the same index id.
// A foreign key gets a new one only under auto_global_indexes, because every write of a child then
// needs the partition of its parent.
void AddLookupIndexes(const catalog::Table* old_table, catalog::Table& table,
                      ChangeBuilder& builder);

// Requests what makes Table::HasRoutedIndex() true, unless an index on `key` is LOCAL or the parent
// is not sharded. `key` is a foreign key of `child`, whose indexes must be normalized.
void RequestLookupIndex(const catalog::ForeignKey& key, const catalog::Catalog& catalog,
                        catalog::Table& child);

// Withdraws the requests of the foreign keys that `old_table` has and `table` lacks.
void ReleaseLookupIndexes(const catalog::Table& old_table, catalog::Table& table);

bool HasForeignKeyLookupIndex(const catalog::Table& table);

// Adds the steps that drop the lookup indexes of the foreign keys of `table`, which the job has
// locked.
Status PlanLookupIndexRemoval(const catalog::TablePointer& table, ChangeBuilder& builder);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_LOOKUP_INDEXES_H_

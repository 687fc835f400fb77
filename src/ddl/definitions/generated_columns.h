#ifndef TWINLEAF_DDL_DEFINITIONS_GENERATED_COLUMNS_H_
#define TWINLEAF_DDL_DEFINITIONS_GENERATED_COLUMNS_H_

#include <cstdint>

#include "base/cluster_version.h"
#include "base/status.h"
#include "catalog/table.h"
#include "ddl/definitions/dependency_graph.h"
#include "sql/ast_ddl.h"

// The definitions of generated columns. An expression in an index is a hidden one. Errors are
// MySQL's.
namespace twinleaf::ddl {

// Applies the GENERATED ALWAYS clause of `definition`, which must have one.
Status SetGeneration(const sql::ColumnDefinition& definition, catalog::Column& column);

// Appends the hidden column for a key part of an index of `kind`, and returns its position.
StatusOr<uint32_t> AddIndexExpression(const sql::Expression& expression,
                                      sql::IndexDefinition::Kind kind, catalog::Table& table);
// Removes those columns that no index has any more.
void RemoveUnusedIndexExpressions(catalog::Table& table);
// Derives their types again from those of their inputs.
Status UpdateIndexExpressionTypes(catalog::Table& table);

bool HasGeneratedColumn(const catalog::Table& table);
// Call it if nodes with `active_version` compute all generated values of `table`.
void MarkGeneratedValuesCurrent(ClusterVersion active_version, catalog::Table& table);

// Returns whether the column at `position` is on either side of a foreign key. `graph` has the keys
// that reference its table.
bool IsInForeignKey(uint32_t position, const DependencyGraph& graph);

// Returns whether the column at `position` is in a primary, shard or foreign key, so that no ALTER
// TABLE can generate other values for it. `graph` has the keys that reference `table`.
bool IdentifiesRows(const catalog::Table& table, uint32_t position, const DependencyGraph& graph);

// Returns the first problem of the generated column at `position`.
Status ValidateGeneratedColumn(const catalog::Table& table, uint32_t position,
                               const DependencyGraph& graph);

// Returns the error for dropping or renaming `input` of the generated `column`.
Status MakeGenerationInputError(const catalog::Column& column, const catalog::Column& input);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_GENERATED_COLUMNS_H_

#ifndef TWINLEAF_EXECUTION_MIGRATIONS_LEGACY_COLLATIONS_H_
#define TWINLEAF_EXECUTION_MIGRATIONS_LEGACY_COLLATIONS_H_

#include "base/status.h"
#include "catalog/table.h"
#include "execution/table_codec.h"
#include "expression/expression.h"

// What writes must do for the columns that still have the collation weights of release 0.2.0.
namespace twinleaf::execution {

struct ParentLink;

// Fails if `row` is a duplicate of `existing_row` only by the weights of a legacy collation. The
// index cannot hold both, and merging or skipping the row would lose it.
Status CheckLegacyDuplicate(const IndexCodec& codec, RowView row, RowView existing_row);

// Returns the value of ParentLink::compares_both_weights.
bool UsesBothWeights(const catalog::Table& child, const catalog::Table& parent,
                     const ParentLink& link);

// Returns false if `link` compares both weights, and `parent_row` has the key of `child_row` under
// only one of them.
bool MatchesByBothWeights(const ParentLink& link, RowView child_row, RowView parent_row);

// If two columns have different versions of one collation, their comparison has the legacy weights.
// This then appends their equality under the current weights to `conditions`.
Status AddCurrentEquality(const expression::Expression& left, const expression::Expression& right,
                          expression::ExpressionList* conditions);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MIGRATIONS_LEGACY_COLLATIONS_H_

#ifndef TWINLEAF_OPTIMIZER_MIGRATIONS_LEGACY_KEY_RANGES_H_
#define TWINLEAF_OPTIMIZER_MIGRATIONS_LEGACY_KEY_RANGES_H_

#include <cstdint>
#include <optional>

#include "optimizer/logical_names.h"

// Index searches that involve a column with the collation weights of release 0.2.0.
namespace twinleaf::optimizer {

// Returns whether `column` is compared with `value` by the legacy version of its own collation. Its
// index then omits only matches that MySQL does not have either, and a join must not become a scan
// while the tables are converted one after the other.
bool HasLegacyOperand(const Expression& column, const Expression& value);

// In ICU's weights, a run of U+FFFF sorts after a single byte 0xff. If `column` has those weights,
// returns the number of such bytes that the upper bound of a LIKE prefix needs.
std::optional<uint32_t> GetLegacySuffixLength(const DataType& column);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_MIGRATIONS_LEGACY_KEY_RANGES_H_

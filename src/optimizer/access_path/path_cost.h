#ifndef TWINLEAF_OPTIMIZER_ACCESS_PATH_PATH_COST_H_
#define TWINLEAF_OPTIMIZER_ACCESS_PATH_PATH_COST_H_

#include "optimizer/access_path/access_path.h"

namespace twinleaf::optimizer {

inline constexpr double kSecondaryIndexFactor = 2;  // Each entry leads to a read of its row.
inline constexpr double kGlobalIndexFactor = 5;     // That row is in another partition.
inline constexpr double kOrderedFactor = 0.4;       // The rows need no sort.

// Replaces the guessed cost of `path`, and the number of entries in its ranges, by estimates from
// statistics. `conjuncts` are all conditions on the table `source`.
void EstimatePath(const Source& source, const ExpressionList& conjuncts, const OrderRequest& order,
                  Estimator& estimator, AccessPath& path);

}  // namespace twinleaf::optimizer

#endif  // TWINLEAF_OPTIMIZER_ACCESS_PATH_PATH_COST_H_

#ifndef TWINLEAF_EXECUTION_OPERATORS_LOCK_FILTER_H_
#define TWINLEAF_EXECUTION_OPERATORS_LOCK_FILTER_H_

#include <memory>

#include "access/program.h"
#include "execution/table_codec.h"
#include "expression/evaluation_context.h"
#include "plan/node.h"

// The filter of a scan as a part of its range locks. See plan::RowLock::is_filtered.
namespace twinleaf::execution {

// Returns whether the filter of `scan` is a deterministic function of the stored row, and reads a
// column that the scan's ranges do not restrict.
bool CanFilterLocks(const plan::Scan& scan);

// Returns a copy of that filter which outlives the run, or null if `evaluation` has too large
// parameters. `decoder` decodes the filter's columns into slots below `slot_count`.
std::shared_ptr<access::RowFilter> MakeLockFilter(const plan::Scan& scan,
                                                  const EntryDecoder& decoder, size_t slot_count,
                                                  const expression::EvaluationContext& evaluation);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_LOCK_FILTER_H_

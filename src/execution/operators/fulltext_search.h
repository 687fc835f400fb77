#ifndef TWINLEAF_EXECUTION_OPERATORS_FULLTEXT_SEARCH_H_
#define TWINLEAF_EXECUTION_OPERATORS_FULLTEXT_SEARCH_H_

#include <absl/functional/function_ref.h>

#include <string_view>

#include "base/status.h"
#include "execution/frame.h"
#include "plan/node.h"

// Reads the full-text indexes of a plan::Scan in the frame's current partition.
namespace twinleaf::execution {

// Returns false if a search of `scan` finds all rows, or if its index may disagree with the rows
// that the transaction sees.
StatusOr<bool> CanUseFulltextIndexes(const plan::Scan& scan, Frame& frame);

// Calls `visit` with the key of each row of `scan.fulltext_searches`, in the order of
// `scan.direction`. With `locks_ranges`, no other row can start to match until the transaction
// ends.
Status VisitFulltextRows(const plan::Scan& scan, bool locks_ranges, Frame& frame,
                         absl::FunctionRef<Status(std::string_view)> visit);

// Returns the operator of a scan with `counts_documents`.
OperatorPointer MakeDocumentCounter(const plan::Scan& scan);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_FULLTEXT_SEARCH_H_

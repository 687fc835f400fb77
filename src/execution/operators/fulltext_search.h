#ifndef TWINLEAF_EXECUTION_OPERATORS_FULLTEXT_SEARCH_H_
#define TWINLEAF_EXECUTION_OPERATORS_FULLTEXT_SEARCH_H_

#include <string>
#include <vector>

#include "base/status.h"
#include "execution/frame.h"
#include "execution/memory_budget.h"
#include "plan/node.h"

// Reads the full-text indexes of a plan::Scan in the frame's current partition.
namespace twinleaf::execution {

// Returns false if a search of `scan` finds all rows, or if its index may disagree with the rows
// that the transaction sees.
StatusOr<bool> CanUseFulltextIndexes(const plan::Scan& scan, Frame& frame);

// Returns the sorted keys of the rows of `scan.fulltext_searches`. With `locks_ranges`, no other
// row can start to match until the transaction ends. `charge` gets their memory.
StatusOr<std::vector<std::string>> FindFulltextRows(const plan::Scan& scan, bool locks_ranges,
                                                    Frame& frame, MemoryCharge& charge);

// Returns the operator of a scan with `counts_documents`.
OperatorPointer MakeDocumentCounter(const plan::Scan& scan);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_FULLTEXT_SEARCH_H_

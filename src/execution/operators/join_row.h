#ifndef TWINLEAF_EXECUTION_OPERATORS_JOIN_ROW_H_
#define TWINLEAF_EXECUTION_OPERATORS_JOIN_ROW_H_

#include <utility>

#include "base/errors.h"
#include "execution/frame.h"

namespace twinleaf::execution {

// The most left rows that a batched join buffers.
inline constexpr size_t kMaxJoinBatchSize = 8192;

// Joins the left row in the slots with the rows that `run_right` produces.
template <typename RunRight>
Status JoinRow(const plan::Join& node, Frame& frame, RunRight run_right, RowConsumer consume) {
  using enum plan::Join::Kind;
  bool has_match = false;
  Status status = run_right([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const bool is_match, frame.TestCondition(node.condition));
    if (!is_match) return OkStatus();
    const bool is_first = !std::exchange(has_match, true);
    if (node.kind == kSingle && !is_first) {
      return MakeError(errors::kSubqueryHasSeveralRows, "Subquery returns more than 1 row");
    }
    return node.kind == kAnti || node.kind == kSingle || (node.kind == kSemi && !is_first)
               ? OkStatus()
               : consume();
  });
  if (status.ok() && has_match && node.kind == kSingle) return consume();
  if (!status.ok() || has_match || node.kind == kInner || node.kind == kSemi) return status;
  for (const plan::Slot slot : node.right_slots) frame[slot].SetNull();
  return consume();
}

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_JOIN_ROW_H_

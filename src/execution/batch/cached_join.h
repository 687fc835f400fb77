#ifndef TWINLEAF_EXECUTION_BATCH_CACHED_JOIN_H_
#define TWINLEAF_EXECUTION_BATCH_CACHED_JOIN_H_

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "execution/operator_builder.h"

namespace twinleaf::execution {

// Passes batches through a join with a hash table or a reference table. It joins one left row for
// each distinct key, and adds the right columns to the batch. A batch in which a row has several
// matches is joined one row at a time.
class CachedJoin {
 public:
  // Passes the results for the left row in the slots to its argument.
  using RowJoiner = absl::FunctionRef<Status(RowConsumer)>;

  CachedJoin(const plan::Join& node, OperatorBuilder& builder);

  // Implements Operator::RunBatches() for a join of any kind.
  Status RunBatches(Frame& frame, const Operator& left, RowJoiner join_row, RowConsumer consume,
                    BatchConsumer consume_batch) const;

 private:
  struct Matches;

  // These return false if the result for a key cannot be cached.
  bool CollectSlots(const plan::Node& right);
  bool AddInputs(const plan::Expression& expression);

  bool JoinBatch(Frame& frame, RowJoiner join_row, Matches& matches, ScanBatch& batch) const;
  bool FindMatch(Frame& frame, RowJoiner join_row, Matches& matches, size_t index) const;

  plan::Slots inputs_;
  plan::Slots outputs_;
  bool is_cacheable_ = false;
  bool depends_on_partition_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_BATCH_CACHED_JOIN_H_

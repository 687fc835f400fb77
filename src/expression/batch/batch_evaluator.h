#ifndef TWINLEAF_EXPRESSION_BATCH_BATCH_EVALUATOR_H_
#define TWINLEAF_EXPRESSION_BATCH_BATCH_EVALUATOR_H_

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>

#include "expression/batch/tuple_cache.h"
#include "expression/expression.h"
#include "types/scalar_vector.h"

namespace twinleaf::expression {

// Skips a step for twice as many batches after each of its consecutive failures.
class FailureBackoff {
 public:
  // Returns the result of `step`, or false if it is skipped.
  template <typename Step>
  bool TryStep(Step step) {
    if (remaining_count_ > 0) {
      --remaining_count_;
      return false;
    }
    const bool has_succeeded = step();
    remaining_count_ = period_ = has_succeeded ? 0 : std::min(2 * period_ + 1, kMaxPeriod);
    return has_succeeded;
  }

 private:
  static constexpr uint32_t kMaxPeriod = 1023;

  uint32_t period_ = 0;
  uint32_t remaining_count_ = 0;
};

// Returns whether a BatchEvaluator accepts `expression`: it has no effect, and within one run its
// result depends only on the row.
bool IsBatchable(const Expression& expression);

// Evaluates expressions for all rows of a batch. A node without a kernel runs its row-at-a-time
// code once for each distinct tuple of its columns.
//
// The evaluation is speculative. If any row raises an error or a warning, or has a result that no
// scalar can hold, there is no result and no diagnostic. The caller must then evaluate the rows one
// at a time. See docs/internals/batch-scans.md.
class BatchEvaluator {
 public:
  BatchEvaluator(const BatchEvaluator&) = delete;
  BatchEvaluator& operator=(const BatchEvaluator&) = delete;

  size_t row_count() const { return row_count_; }
  CacheBudget* cache_budget() { return &cache_budget_; }

  // These correspond to Expression's Compute(), Evaluate() and EvaluateCondition(). The first may
  // give decimals trailing zeros, and the last gives a nonzero scalar for true. They return null if
  // there is no result, and otherwise a vector that is valid until the rows change. They
  // may overwrite the slots of the batch's columns. `node` must outlive this object.
  const ScalarVector* ComputeVector(const Expression& node);
  const ScalarVector* EvaluateVector(const Expression& node);
  const ScalarVector* EvaluateCondition(const Expression& node);

  // Returns the values of `slot`, or null if they do not fit a vector.
  virtual const ScalarVector* GetColumn(uint32_t slot) = 0;
  // Gives `slot` the value that it has in row `index`. Returns false if that is malformed.
  virtual bool LoadSlot(uint32_t slot, size_t index) = 0;

  // Runs `step` and discards its warnings. Returns whether it has succeeded without any.
  bool RunSpeculatively(absl::FunctionRef<bool()> step);

 protected:
  // `slots` and `context` must outlive this object.
  BatchEvaluator(std::span<Value> slots, EvaluationContext* context, size_t max_cache_size);
  ~BatchEvaluator();

  // Invalidates all vectors.
  void ReplaceRows(size_t row_count) {
    row_count_ = row_count;
    ++generation_;
  }
  uint64_t generation() const { return generation_; }

 private:
  enum class Mode : uint8_t { kCompute, kEvaluate, kCondition };
  struct NodeState;

  NodeState& GetNodeState(const Expression& node, Mode mode);
  const ScalarVector* ComputeInMode(const Expression& node, Mode mode);
  bool RunKernel(const Expression& node, Mode mode, ScalarVector& result);
  bool ComputeRows(const Expression& node, Mode mode, NodeState& state);
  bool ComputeRow(const Expression& node, Mode mode, NodeState& state, size_t index);

  std::span<Value> slots_;
  EvaluationContext& context_;
  size_t row_count_ = 0;
  uint64_t generation_ = 1;
  CacheBudget cache_budget_;
  // By the address of the node plus the mode.
  absl::flat_hash_map<uintptr_t, std::unique_ptr<NodeState>> node_states_;
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_BATCH_BATCH_EVALUATOR_H_

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "execution/batch/cached_join.h"
#include "execution/operator_builder.h"
#include "execution/operators/batched_call.h"
#include "execution/operators/join_row.h"
#include "execution/operators/prefetching_join.h"

namespace twinleaf::execution {
namespace {

class NestedLoopJoinOperator : public Operator {
 public:
  NestedLoopJoinOperator(const plan::Join& node, OperatorBuilder& builder)
      : left_(builder.Build(node.left)),
        right_(builder.BuildRepeated(node.right)),
        node_(node),
        cached_join_(node, builder) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_RETURN_IF_ERROR(CheckStackSpace());
    const auto run_right = [&](RowConsumer visit) { return right_->Run(frame, visit); };
    return left_->Run(frame, [&] { return JoinRow(node_, frame, run_right, consume); });
  }

  Status RunBatches(Frame& frame, RowConsumer consume, BatchConsumer consume_batch) const override {
    TL_RETURN_IF_ERROR(CheckStackSpace());
    const auto run_right = [&](RowConsumer visit) { return right_->Run(frame, visit); };
    const auto join_row = [&](RowConsumer visit) {
      return JoinRow(node_, frame, run_right, visit);
    };
    return cached_join_.RunBatches(frame, *left_, join_row, consume, consume_batch);
  }

 private:
  OperatorPointer left_;
  OperatorPointer right_;
  plan::Join node_;
  CachedJoin cached_join_;
};

// Looks up each distinct value of the right side's inputs once, as long as the results fit in
// memory, unless the fragment locks or is volatile.
class BatchedJoinOperator : public Operator {
 public:
  BatchedJoinOperator(const plan::Join& node, OperatorBuilder& builder)
      : left_(builder.Build(node.left)),
        node_(node),
        remote_(std::get<plan::Remote>(node.right->operation)),
        call_(remote_, builder) {
    // Below a limit, an unused lookup in all partitions costs more than a further call.
    const auto* left = std::get_if<plan::Remote>(&node.left->operation);
    if (left != nullptr && left->pagination && remote_.route.kind == plan::Route::Kind::kAll) {
      first_batch_size_ = 8;
      batch_growth_factor_ = 2;
    }
    if (node.first_batch_size != 0) {
      first_batch_size_ = node.first_batch_size;
      batch_growth_factor_ = 2;
    }
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_RETURN_IF_ERROR(CheckStackSpace());
    if (node_.repeats_until_matched) return RunUntilMatched(frame, consume);
    Joiner joiner(*this, frame, consume);
    TL_RETURN_IF_ERROR(left_->Run(frame, [&] { return joiner.AddLeftRow(); }));
    return joiner.JoinBatch();
  }

 private:
  // Concurrent writers do not restore the same entries this often in a row.
  static constexpr int kMaxEqualAttemptCount = 64;

  // See plan::Join::repeats_until_matched. All left rows form one batch.
  Status RunUntilMatched(Frame& frame, RowConsumer consume) const {
    PartitionArguments previous_arguments;
    for (int equal_count = 0; equal_count < kMaxEqualAttemptCount;) {
      Joiner joiner(*this, frame, consume);
      TL_RETURN_IF_ERROR(left_->Run(frame, [&] { return joiner.AddLeftRow(); }));
      if (!joiner.lookups().HasPendingLookups()) return OkStatus();

      TL_RETURN_IF_ERROR(joiner.lookups().RouteLookups());
      equal_count = joiner.lookups().arguments() == previous_arguments ? equal_count + 1 : 0;
      previous_arguments = joiner.lookups().arguments();
      TL_RETURN_IF_ERROR(joiner.lookups().FetchRows());
      if (joiner.lookups().HasRowForEachLookup()) return joiner.JoinFetchedRows();
    }
    return MakeError(errors::kCorruption, "A global unique index has an entry without a row");
  }

  // The state of one start of the join.
  class Joiner {
   public:
    Joiner(const BatchedJoinOperator& join, Frame& frame, RowConsumer consume)
        : join_(join),
          frame_(frame),
          consume_(consume),
          left_rows_(frame, *join.node_.batched_left_slots),
          lookups_(join.call_, frame) {}

    BatchedCall::Lookups& lookups() { return lookups_; }

    // Ends with the same left row in the slots, as the left side expects.
    Status AddLeftRow() {
      TL_ASSIGN_OR_RETURN(const size_t lookup, lookups_.FindOrAddLookup());
      if (!lookups_.HasPendingLookups()) return JoinLeftRow(lookup);
      left_lookups_.push_back(lookup);
      TL_RETURN_IF_ERROR(left_rows_.SaveRow());
      if (join_.node_.repeats_until_matched) return OkStatus();
      if (const auto& limit = join_.node_.claim_limit) {
        TL_ASSIGN_OR_RETURN(const uint64_t end, EvaluateLimitEnd(*limit, frame_));
        batch_size_ = std::min(end - match_count_, kMaxJoinBatchSize);
      }
      if (left_rows_.size() < batch_size_ && !lookups_.IsCallFull()) return OkStatus();
      batch_size_ = std::min(batch_size_ * join_.batch_growth_factor_, kMaxJoinBatchSize);
      return JoinBatch();
    }

    Status JoinBatch() {
      if (!lookups_.HasPendingLookups()) return OkStatus();
      TL_RETURN_IF_ERROR(lookups_.FetchRows());
      return JoinFetchedRows();
    }

    Status JoinFetchedRows() {
      for (size_t row = 0; row < left_rows_.size(); ++row) {
        TL_RETURN_IF_ERROR(left_rows_.RestoreRow(row));
        TL_RETURN_IF_ERROR(JoinLeftRow(left_lookups_[row]));
      }
      left_rows_.Clear();
      left_lookups_.clear();
      lookups_.TrimResults();
      return OkStatus();
    }

   private:
    Status JoinLeftRow(size_t lookup) {
      const auto run_right = [&](RowConsumer visit) {
        return lookups_.VisitRows(lookup, [&] {
          ++match_count_;
          return visit();
        });
      };
      return JoinRow(join_.node_, frame_, run_right, consume_);
    }

    const BatchedJoinOperator& join_;
    Frame& frame_;
    RowConsumer consume_;
    // The batch. It starts with the first row that needs a call.
    size_t batch_size_ = join_.first_batch_size_;
    uint64_t match_count_ = 0;  // Of all batches.
    RowBuffer left_rows_;
    std::vector<size_t> left_lookups_;
    BatchedCall::Lookups lookups_;
  };

  OperatorPointer left_;
  plan::Join node_;
  const plan::Remote& remote_;  // Owned by `node_`.
  BatchedCall call_;
  // Batches start small, so that a LIMIT above the join does not pay for unused lookups.
  size_t first_batch_size_ = 64;
  size_t batch_growth_factor_ = 4;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Join& node, OperatorBuilder& builder) {
  if (node.batched_left_slots && !builder.remote_factory()) {
    if (std::holds_alternative<plan::Remote>(node.right->operation)) {
      return std::make_unique<BatchedJoinOperator>(node, builder);
    }
    if (OperatorPointer join = MakePrefetchingJoin(node, builder)) return join;
  }
  return std::make_unique<NestedLoopJoinOperator>(node, builder);
}

}  // namespace twinleaf::execution

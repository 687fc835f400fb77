#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "execution/malformed_error.h"
#include "execution/operator_builder.h"
#include "execution/operators/partition_lookup.h"
#include "execution/operators/remote_call.h"
#include "execution/row_buffer.h"

namespace twinleaf::execution {
namespace {

// Joins the left row in the slots with the rows that `run_right` produces.
template <typename RunRight>
Status JoinRow(const plan::Join& node, Frame& frame, RunRight run_right, RowConsumer consume) {
  using enum plan::Join::Kind;
  bool has_match = false;
  Status status = run_right([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const bool is_match, frame.TestCondition(node.condition));
    if (!is_match) return OkStatus();
    const bool is_first = !std::exchange(has_match, true);
    return node.kind == kAnti || (node.kind == kSemi && !is_first) ? OkStatus() : consume();
  });
  if (!status.ok() || has_match || node.kind == kInner || node.kind == kSemi) return status;
  for (const plan::Slot slot : node.right_slots) frame[slot].SetNull();
  return consume();
}

class NestedLoopJoinOperator : public Operator {
 public:
  NestedLoopJoinOperator(const plan::Join& node, OperatorBuilder& builder)
      : left_(builder.Build(node.left)), right_(builder.BuildRepeated(node.right)), node_(node) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_RETURN_IF_ERROR(CheckStackSpace());
    const auto run_right = [&](RowConsumer visit) { return right_->Run(frame, visit); };
    return left_->Run(frame, [&] { return JoinRow(node_, frame, run_right, consume); });
  }

 private:
  OperatorPointer left_;
  OperatorPointer right_;
  plan::Join node_;
};

// Looks up each distinct value of the right side's inputs once, as long as the results fit in
// memory, unless the fragment locks or is volatile.
class BatchedJoinOperator : public Operator {
 public:
  BatchedJoinOperator(const plan::Join& node, OperatorBuilder& builder)
      : left_(builder.Build(node.left)),
        node_(node),
        remote_(std::get<plan::Remote>(node.right->operation)),
        call_(MakeBatchFragment(remote_), builder) {
    builder.CountCall(/*is_repeated=*/true);
    if (remote_.route.lookup != nullptr) partition_finder_.emplace(*remote_.route.lookup, builder);
    // Below a limit, an unused lookup in all partitions costs more than a further call.
    const auto* left = std::get_if<plan::Remote>(&node.left->operation);
    if (left != nullptr && left->pagination && remote_.route.kind == plan::Route::Kind::kAll) {
      first_batch_size_ = 8;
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
  static constexpr size_t kMaxBatchSize = 8192;
  static constexpr size_t kMaxArgumentSize = size_t{1} << 20;
  // Concurrent writers do not restore the same entries this often in a row.
  static constexpr int kMaxEqualAttemptCount = 64;

  // See plan::Join::repeats_until_matched. All left rows form one batch.
  Status RunUntilMatched(Frame& frame, RowConsumer consume) const {
    PartitionArguments previous_arguments;
    for (int equal_count = 0; equal_count < kMaxEqualAttemptCount;) {
      Joiner joiner(*this, frame, consume);
      TL_RETURN_IF_ERROR(left_->Run(frame, [&] { return joiner.AddLeftRow(); }));
      if (joiner.arguments().empty()) return OkStatus();
      TL_RETURN_IF_ERROR(joiner.FetchRightRows());
      if (joiner.HasRowForEachLookup()) return joiner.JoinFetchedRows();
      equal_count = joiner.arguments() == previous_arguments ? equal_count + 1 : 0;
      previous_arguments = joiner.arguments();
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
          right_rows_(frame, join.remote_.outputs),
          charge_(frame.memory()) {}

    // Ends with the same left row in the slots, as the left side expects.
    Status AddLeftRow() {
      TL_ASSIGN_OR_RETURN(const size_t lookup, FindOrAddLookup());
      if (IsBatchEmpty()) return JoinLeftRow(lookup);
      left_lookups_.push_back(lookup);
      TL_RETURN_IF_ERROR(left_rows_.SaveRow());
      if (join_.node_.repeats_until_matched) return OkStatus();
      if (left_rows_.size() < batch_size_ && argument_size_ < kMaxArgumentSize) return OkStatus();
      batch_size_ = std::min(batch_size_ * join_.batch_growth_factor_, kMaxBatchSize);
      return JoinBatch();
    }

    Status JoinBatch() {
      if (IsBatchEmpty()) return OkStatus();
      TL_RETURN_IF_ERROR(FetchRightRows());
      return JoinFetchedRows();
    }

    const PartitionArguments& arguments() const { return arguments_; }

    // Requires that no lookup has several rows.
    bool HasRowForEachLookup() const { return right_rows_.size() == chains_.size(); }

    Status FetchRightRows() {
      if (partition_searches_) TL_RETURN_IF_ERROR(RouteLookups(*partition_searches_));
      partition_searches_.reset();
      TL_RETURN_IF_ERROR(charge_.Resize(GetIndexSize()));
      TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                          join_.call_.Start(frame_, MakeTargets(arguments_), /*is_last=*/false));
      return ReadRecords(*result, [&](ByteReader& reader) -> Status {
        const std::optional<uint64_t> lookup = ReadRecordHeader(reader, frame_);
        if (!lookup) return OkStatus();
        if (*lookup >= chains_.size()) return MakeMalformedError("row from a leaf");
        frame_.ReadSlots(join_.remote_.outputs, reader);
        chains_.AddRow(*lookup);
        TL_RETURN_IF_ERROR(charge_.Resize(GetIndexSize()));
        return right_rows_.SaveRow();
      });
    }

    Status JoinFetchedRows() {
      for (size_t row = 0; row < left_rows_.size(); ++row) {
        TL_RETURN_IF_ERROR(left_rows_.RestoreRow(row));
        TL_RETURN_IF_ERROR(JoinLeftRow(left_lookups_[row]));
      }
      left_rows_.Clear();
      left_lookups_.clear();
      arguments_.clear();
      argument_size_ = 0;
      if (!join_.call_.is_repeatable() ||
          GetIndexSize() + right_rows_.GetUsedSize() > GetCacheSizeLimit()) {
        lookups_.clear();
        input_size_ = 0;
        chains_.Clear();
        right_rows_.Clear();
      }
      return OkStatus();
    }

   private:
    // Returns the chain that has, or will have, the right rows for the left row in the slots.
    StatusOr<size_t> FindOrAddLookup() {
      TL_RETURN_IF_ERROR(frame_.Compute(join_.remote_.bindings));
      inputs_.clear();
      frame_.WriteSlots(join_.remote_.inputs, &inputs_);
      if (join_.call_.is_repeatable()) {
        const auto [entry, is_new] = lookups_.try_emplace(inputs_, chains_.size());
        if (!is_new) return entry->second;
        input_size_ += inputs_.size() + kHashEntrySize;
      }
      const size_t lookup = chains_.AddChain();
      if (join_.partition_finder_) {
        if (!partition_searches_) partition_searches_.emplace(*join_.partition_finder_, frame_);
        TL_RETURN_IF_ERROR(partition_searches_->AddSearch());
        unrouted_lookups_.emplace_back(lookup, inputs_);
        argument_size_ += (1 + inputs_.size()) * frame_.partition_count();
        return lookup;
      }
      Targets targets;
      TL_RETURN_IF_ERROR(FindTargets(join_.remote_.route, frame_, &targets));
      AddArguments(lookup, inputs_, targets);
      argument_size_ += (1 + inputs_.size()) * targets.size();
      return lookup;
    }

    Status RouteLookups(PartitionFinder::Batch& searches) {
      TL_RETURN_IF_ERROR(searches.RunSearches());
      for (size_t i = 0; i < unrouted_lookups_.size(); ++i) {
        const auto& [lookup, inputs] = unrouted_lookups_[i];
        AddArguments(lookup, inputs, searches.GetTargets(i));
      }
      unrouted_lookups_.clear();
      return OkStatus();
    }

    void AddArguments(size_t lookup, std::string_view inputs, const Targets& targets) {
      for (const access::Target& target : targets) {
        ByteWriter writer(&arguments_[target.partition]);
        writer.WriteVarint(lookup);
        writer.WriteRaw(inputs);
      }
    }

    bool IsBatchEmpty() const { return arguments_.empty() && unrouted_lookups_.empty(); }

    Status JoinLeftRow(size_t lookup) {
      const auto run_right = [&](RowConsumer visit) {
        return chains_.VisitRows(lookup, right_rows_, visit);
      };
      return JoinRow(join_.node_, frame_, run_right, consume_);
    }

    size_t GetIndexSize() const { return input_size_ + chains_.GetHeapSize(); }

    const BatchedJoinOperator& join_;
    Frame& frame_;
    RowConsumer consume_;
    // The batch. It starts with the first row that needs a call.
    size_t batch_size_ = join_.first_batch_size_;
    RowBuffer left_rows_;
    std::vector<size_t> left_lookups_;
    PartitionArguments arguments_;
    size_t argument_size_ = 0;  // An upper bound.
    // With Route::lookup: the searches, and the chain and the inputs of each.
    std::optional<PartitionFinder::Batch> partition_searches_;
    std::vector<std::pair<size_t, std::string>> unrouted_lookups_;
    // The results, by the encoded inputs.
    absl::flat_hash_map<std::string, size_t> lookups_;
    size_t input_size_ = 0;
    RowChains chains_;
    RowBuffer right_rows_;
    MemoryCharge charge_;
    std::string inputs_;
  };

  OperatorPointer left_;
  plan::Join node_;
  const plan::Remote& remote_;  // Owned by `node_`.
  FragmentCall call_;
  std::optional<PartitionFinder> partition_finder_;
  // Batches start small, so that a LIMIT above the join does not pay for unused lookups.
  size_t first_batch_size_ = 64;
  size_t batch_growth_factor_ = 4;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Join& node, OperatorBuilder& builder) {
  if (node.batched_left_slots) return std::make_unique<BatchedJoinOperator>(node, builder);
  return std::make_unique<NestedLoopJoinOperator>(node, builder);
}

}  // namespace twinleaf::execution

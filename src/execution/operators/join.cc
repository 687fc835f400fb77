#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "execution/malformed_error.h"
#include "execution/operator_builder.h"
#include "execution/operators/batch_size.h"
#include "execution/operators/remote_call.h"
#include "execution/operators/switch.h"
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

// See plan::Join::releases_unused_locks.
class LockReleasingJoinOperator : public Operator {
 public:
  LockReleasingJoinOperator(const plan::Join& node, OperatorBuilder& builder)
      : left_(builder.Build(node.left)),
        first_state_index_(builder.state_count()),
        right_(builder.BuildRepeated(node.right)),
        end_state_index_(builder.state_count()) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    access::DataSession& session = frame.channel()->session();
    return left_->Run(frame, [&]() -> Status {
      const uint64_t savepoint = session.CreateSavepoint();
      bool has_match = false;
      TL_RETURN_IF_ERROR(right_->Run(frame, [&] {
        has_match = true;
        return consume();
      }));
      if (has_match) return OkStatus();
      session.ReleaseTriedLocks(savepoint);
      // The rows that `right_` has buffered may have lost their locks.
      for (uint32_t i = first_state_index_; i < end_state_index_; ++i) frame.GetState(i).reset();
      return OkStatus();
    });
  }

 private:
  OperatorPointer left_;
  uint32_t first_state_index_;
  OperatorPointer right_;
  uint32_t end_state_index_;
};

// Finds the new rows in passes that each have all rows of the previous one, in any order.
class RepeatedRows {
 public:
  RepeatedRows(Frame& frame, const plan::Slots& slots)
      : frame_(frame), slots_(slots), charge_(frame.memory()) {}

  // Returns whether this pass now has more copies of the row in the slots than any earlier one.
  StatusOr<bool> AddRow() {
    TL_RETURN_IF_ERROR(frame_.CountRow());
    std::string row;
    frame_.WriteSlots(slots_, &row);
    const auto [entry, is_inserted] = counts_.try_emplace(std::move(row));
    if (is_inserted) TL_RETURN_IF_ERROR(charge_.Add(entry->first.size() + kHashEntrySize));
    Counts& counts = entry->second;
    if (counts.pass_index != pass_index_) counts = {pass_index_, 0, counts.in_pass};
    ++row_count_;
    return ++counts.in_pass > counts.in_previous_pass;
  }

  // Returns the number of rows in the pass.
  uint64_t EndPass() {
    ++pass_index_;
    return std::exchange(row_count_, 0);
  }

 private:
  struct Counts {
    uint64_t pass_index = 0;
    uint64_t in_pass = 0;
    uint64_t in_previous_pass = 0;
  };

  Frame& frame_;
  const plan::Slots& slots_;
  MemoryCharge charge_;
  std::map<std::string, Counts> counts_;
  uint64_t pass_index_ = 0;
  uint64_t row_count_ = 0;
};

// Looks up each distinct value of the right side's inputs once, as long as the results fit in
// memory, unless the fragment locks or is volatile.
class BatchedJoinOperator : public Operator {
 public:
  BatchedJoinOperator(const plan::Join& node, OperatorBuilder& builder)
      : left_(builder.Build(node.left)),
        node_(node),
        remote_(FindRemote(*node.right)),
        call_(MakeBatchFragment(), builder) {
    builder.CountCall(/*is_repeated=*/true);
    if (const auto* choice = std::get_if<plan::Switch>(&node.right->operation)) {
      fallback_.emplace(*choice, builder);
    }
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_RETURN_IF_ERROR(CheckStackSpace());
    TL_ASSIGN_OR_RETURN(const size_t batch_size, GetFirstBatchSize(node_.row_goal, frame));
    Joiner joiner(*this, frame, consume, batch_size);
    TL_RETURN_IF_ERROR(left_->Run(frame, [&] { return joiner.AddLeftRow(); }));
    return joiner.JoinBatch();
  }

 private:
  static constexpr uint64_t kMatchLimitGrowthFactor = 8;
  static constexpr size_t kMaxArgumentSize = size_t{1} << 20;

  // The state of one start of the join.
  class Joiner {
   public:
    Joiner(const BatchedJoinOperator& join, Frame& frame, RowConsumer consume, size_t batch_size)
        : join_(join),
          frame_(frame),
          consume_(consume),
          batch_size_(batch_size),
          left_rows_(frame, *join.node_.batched_left_slots),
          right_rows_(frame, join.remote_.outputs),
          charge_(frame.memory()) {}

    // Ends with the same left row in the slots, as the left side expects.
    Status AddLeftRow() {
      if (arguments_.empty() && join_.fallback_ && join_.fallback_->IsDue(frame_)) {
        TL_ASSIGN_OR_RETURN(const bool is_joined, TryJoinWithFallback(*join_.fallback_));
        if (is_joined) return OkStatus();
      }
      TL_ASSIGN_OR_RETURN(const size_t lookup, FindOrAddLookup());
      if (arguments_.empty()) return JoinLeftRow(lookup);
      left_lookups_.push_back(lookup);
      TL_RETURN_IF_ERROR(left_rows_.SaveRow());
      if (left_rows_.size() < batch_size_ && argument_size_ < kMaxArgumentSize) return OkStatus();
      batch_size_ = GetNextBatchSize(batch_size_);
      return JoinBatch();
    }

    Status JoinBatch() {
      if (arguments_.empty()) return OkStatus();
      const double earlier_cost = Fallback::GetStatementCost(frame_);
      TL_RETURN_IF_ERROR(FetchRightRows());
      if (join_.fallback_) {
        join_.fallback_->AddCost(frame_, Fallback::GetStatementCost(frame_) - earlier_cost +
                                             static_cast<double>(std::exchange(seek_count_, 0)));
      }
      for (size_t row = 0; row < left_rows_.size(); ++row) {
        left_rows_.RestoreRow(row);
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
    StatusOr<bool> TryJoinWithFallback(const Fallback& fallback) {
      bool has_run = true;
      const auto run_right = [&](RowConsumer visit) -> Status {
        TL_ASSIGN_OR_RETURN(has_run, fallback.TryRun(frame_, visit));
        return has_run ? OkStatus() : StopRows();
      };
      Status status = JoinRow(join_.node_, frame_, run_right, consume_);
      if (has_run) TL_RETURN_IF_ERROR(status);
      return has_run;
    }

    // Returns the chain that has, or will have, the right rows for the left row in the slots.
    StatusOr<size_t> FindOrAddLookup() {
      if (arguments_.empty()) match_limit_ = next_match_limit_;
      TL_RETURN_IF_ERROR(EncodeInputs(match_limit_));
      if (join_.call_.is_repeatable()) {
        const auto [entry, is_new] = lookups_.try_emplace(inputs_, chains_.size());
        if (!is_new) return entry->second;
        input_size_ += inputs_.size() + kHashEntrySize;
      }
      const size_t lookup = chains_.AddChain();
      TL_ASSIGN_OR_RETURN(const size_t target_count, RouteLookup(lookup, arguments_));
      argument_size_ += (1 + inputs_.size()) * target_count;
      seek_count_ += target_count;
      return lookup;
    }

    // Sets `inputs_` for the left row in the slots.
    Status EncodeInputs(uint64_t match_limit) {
      if (join_.node_.match_limit)
        frame_[join_.node_.match_limit->slot] = Value::Int(static_cast<int64_t>(match_limit));
      TL_RETURN_IF_ERROR(frame_.Compute(join_.remote_.bindings));
      inputs_.clear();
      frame_.WriteSlots(join_.remote_.inputs, &inputs_);
      return OkStatus();
    }

    // Adds `inputs_` to the arguments of its partitions, and returns their number.
    StatusOr<size_t> RouteLookup(size_t lookup, PartitionArguments& arguments) {
      Targets targets;
      TL_RETURN_IF_ERROR(FindTargets(join_.remote_.route, frame_, &targets));
      for (const access::Target& target : targets) {
        ByteWriter writer(&arguments[target.partition]);
        writer.WriteVarint(lookup);
        writer.WriteRaw(inputs_);
      }
      return targets.size();
    }

    // Visits the matches of the left row in the slots, also those beyond plan::Join::match_limit.
    Status VisitMatches(size_t lookup, RowConsumer visit) {
      if (!join_.node_.match_limit) return chains_.VisitRows(lookup, right_rows_, visit);
      uint64_t row_count = 0;
      TL_RETURN_IF_ERROR(chains_.VisitRows(lookup, right_rows_, [&] {
        ++row_count;
        return visit();
      }));
      if (row_count < match_limit_) return OkStatus();
      RepeatedRows rows(frame_, join_.remote_.outputs);
      TL_RETURN_IF_ERROR(
          chains_.VisitRows(lookup, right_rows_, [&] { return rows.AddRow().status(); }));
      for (uint64_t limit = match_limit_; rows.EndPass() >= limit;) {
        limit *= kMatchLimitGrowthFactor;
        next_match_limit_ = std::max(next_match_limit_, limit);
        TL_RETURN_IF_ERROR(RepeatLookup(limit, rows, visit));
      }
      return OkStatus();
    }

    Status RepeatLookup(uint64_t limit, RepeatedRows& rows, RowConsumer visit) {
      PartitionArguments arguments;
      TL_RETURN_IF_ERROR(EncodeInputs(limit));
      TL_RETURN_IF_ERROR(RouteLookup(0, arguments).status());
      TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                          join_.call_.Start(frame_, MakeTargets(arguments), /*is_last=*/false));
      return ReadRecords(*result, [&](ByteReader& reader) -> Status {
        if (!ReadRecordHeader(reader, frame_)) return OkStatus();
        frame_.ReadSlots(join_.remote_.outputs, reader);
        if (!reader.ok()) return MakeMalformedError("row from a leaf");
        TL_ASSIGN_OR_RETURN(const bool is_new, rows.AddRow());
        return is_new ? visit() : OkStatus();
      });
    }

    Status FetchRightRows() {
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

    Status JoinLeftRow(size_t lookup) {
      const auto run_right = [&](RowConsumer visit) { return VisitMatches(lookup, visit); };
      return JoinRow(join_.node_, frame_, run_right, consume_);
    }

    size_t GetIndexSize() const { return input_size_ + chains_.GetHeapSize(); }

    const BatchedJoinOperator& join_;
    Frame& frame_;
    RowConsumer consume_;
    // The batch. It starts with the first row that needs a call.
    size_t batch_size_;
    RowBuffer left_rows_;
    std::vector<size_t> left_lookups_;
    PartitionArguments arguments_;
    size_t argument_size_ = 0;
    size_t seek_count_ = 0;
    uint64_t match_limit_ = 0;
    uint64_t next_match_limit_ =
        join_.node_.match_limit.value_or(plan::MatchLimit()).first_row_count;
    // The results, by the encoded inputs.
    absl::flat_hash_map<std::string, size_t> lookups_;
    size_t input_size_ = 0;
    RowChains chains_;
    RowBuffer right_rows_;
    MemoryCharge charge_;
    std::string inputs_;
  };

  static const plan::Remote& FindRemote(const plan::Node& right) {
    const auto* choice = std::get_if<plan::Switch>(&right.operation);
    return std::get<plan::Remote>((choice != nullptr ? *choice->input : right).operation);
  }

  Fragment MakeBatchFragment() const {
    Fragment fragment = MakeSelectFragment(remote_);
    fragment.releases_unused_locks = node_.releases_unused_locks;
    fragment.action = Fragment::Action::kSelectBatch;
    return fragment;
  }

  OperatorPointer left_;
  plan::Join node_;
  const plan::Remote& remote_;  // Owned by `node_`.
  FragmentCall call_;
  std::optional<Fallback> fallback_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Join& node, OperatorBuilder& builder) {
  if (node.batched_left_slots) return std::make_unique<BatchedJoinOperator>(node, builder);
  if (node.releases_unused_locks) return std::make_unique<LockReleasingJoinOperator>(node, builder);
  return std::make_unique<NestedLoopJoinOperator>(node, builder);
}

}  // namespace twinleaf::execution

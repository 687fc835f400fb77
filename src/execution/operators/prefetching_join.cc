#include "execution/operators/prefetching_join.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "execution/operators/batched_call.h"
#include "execution/operators/join_row.h"

namespace twinleaf::execution {
namespace {

constexpr size_t kFirstBatchSize = 64;
constexpr size_t kBatchGrowthFactor = 4;

// What one start of the join shares with the calls of its right side.
struct PrefetchState : OperatorState {
  std::deque<BatchedCall::Lookups> lookups;  // One for each call.
  bool is_trial = false;
  // The call that lacked a result for the current left row. The inputs of other calls are then
  // unreliable.
  std::optional<size_t> incomplete_call;
  Status status;  // Of collecting lookups.
};

// Stands for a Remote of the right side.
class PrefetchedCallOperator : public Operator {
 public:
  PrefetchedCallOperator(uint32_t state_index, size_t call_index)
      : state_index_(state_index), call_index_(call_index) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    auto& state = static_cast<PrefetchState&>(*frame.GetState(state_index_));
    if (state.incomplete_call.value_or(call_index_) != call_index_) return OkStatus();
    BatchedCall::Lookups& lookups = state.lookups[call_index_];
    const StatusOr<size_t> lookup = lookups.FindOrAddLookup();
    state.status.Update(lookup.status());
    if (lookup.ok() && lookups.IsPending(*lookup) && (!state.is_trial || lookups.IsCallFull())) {
      state.status.Update(lookups.FetchRows());
    }
    TL_RETURN_IF_ERROR(state.status);
    if (!lookups.IsPending(*lookup)) return lookups.VisitRows(*lookup, consume);
    state.incomplete_call = call_index_;
    return OkStatus();
  }

 private:
  uint32_t state_index_;
  size_t call_index_;
};

class PrefetchingJoinOperator : public Operator {
 public:
  PrefetchingJoinOperator(plan::Join node, OperatorBuilder& builder)
      : node_(std::move(node)), state_index_(builder.AllocateState()) {
    builder.set_remote_factory([&](const plan::Remote& remote) {
      calls_.emplace_back(remote, builder);
      return std::make_unique<PrefetchedCallOperator>(state_index_, calls_.size() - 1);
    });
    right_ = builder.BuildRepeated(node_.right);
    builder.set_remote_factory(nullptr);
    if (HasRepeatableCalls()) left_ = builder.Build(node_.left);
  }

  bool HasRepeatableCalls() const {
    return std::ranges::all_of(calls_, &BatchedCall::is_repeatable);
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_RETURN_IF_ERROR(CheckStackSpace());
    auto& state = static_cast<PrefetchState&>(
        *(frame.GetState(state_index_) = std::make_unique<PrefetchState>()));
    for (const BatchedCall& call : calls_) state.lookups.emplace_back(call, frame);
    RowBuffer left_rows(frame, *node_.batched_left_slots);
    size_t batch_size = node_.first_batch_size != 0 ? node_.first_batch_size : kFirstBatchSize;
    // Ends with the last left row in the slots, as the left side expects.
    const auto join_batch = [&]() -> Status {
      const size_t earlier_size = GetResultSize(state);
      TL_RETURN_IF_ERROR(PrefetchRows(left_rows, state));
      const auto run_right = [&](RowConsumer visit) { return right_->Run(frame, visit); };
      for (size_t row = 0; row < left_rows.size(); ++row) {
        TL_RETURN_IF_ERROR(left_rows.RestoreRow(row));
        TL_RETURN_IF_ERROR(JoinRow(node_, frame, run_right, consume));
      }
      // The results of the next batch should fit in memory.
      const size_t max_batch_size =
          batch_size * GetCacheSizeLimit() / (1 + GetResultSize(state) - earlier_size);
      batch_size = std::clamp<size_t>(max_batch_size, 1,
                                      std::min(batch_size * kBatchGrowthFactor, kMaxJoinBatchSize));
      left_rows.Clear();
      for (BatchedCall::Lookups& lookups : state.lookups) lookups.TrimResults();
      return OkStatus();
    };
    TL_RETURN_IF_ERROR(left_->Run(frame, [&]() -> Status {
      TL_RETURN_IF_ERROR(left_rows.SaveRow());
      return left_rows.size() < batch_size ? OkStatus() : join_batch();
    }));
    TL_RETURN_IF_ERROR(join_batch());
    frame.GetState(state_index_).reset();
    return OkStatus();
  }

 private:
  static size_t GetResultSize(const PrefetchState& state) {
    size_t size = 0;
    for (const BatchedCall::Lookups& lookups : state.lookups) size += lookups.GetUsedSize();
    return size;
  }

  Status PrefetchRows(RowBuffer& left_rows, PrefetchState& state) const {
    for (size_t pass = 0; pass < calls_.size(); ++pass) {
      TL_RETURN_IF_ERROR(RunTrialPass(left_rows, state));
      if (std::ranges::none_of(state.lookups, &BatchedCall::Lookups::HasPendingLookups)) break;
      for (BatchedCall::Lookups& lookups : state.lookups) {
        if (lookups.HasPendingLookups()) TL_RETURN_IF_ERROR(lookups.FetchRows());
      }
    }
    return OkStatus();
  }

  // The warnings and errors of the right side come from incomplete results, or occur again later.
  Status RunTrialPass(RowBuffer& left_rows, PrefetchState& state) const {
    Frame& frame = left_rows.frame();
    WarningList warnings = frame.evaluation().warnings;
    state.is_trial = true;
    for (size_t row = 0; row < left_rows.size(); ++row) {
      TL_RETURN_IF_ERROR(left_rows.RestoreRow(row));
      Status status = right_->Run(frame, [] { return OkStatus(); });
      if (IsInterruption(status)) return status;
      TL_RETURN_IF_ERROR(state.status);
      state.incomplete_call.reset();
    }
    state.is_trial = false;
    frame.evaluation().warnings = std::move(warnings);
    return OkStatus();
  }

  static bool IsInterruption(const Status& status) {
    return HasErrorCode(status, errors::kInterrupted) ||
           HasErrorCode(status, errors::kStatementTimeout);
  }

  plan::Join node_;
  uint32_t state_index_;
  std::deque<BatchedCall> calls_;
  OperatorPointer left_;
  OperatorPointer right_;
};

}  // namespace

OperatorPointer MakePrefetchingJoin(const plan::Join& node, OperatorBuilder& builder) {
  auto join = std::make_unique<PrefetchingJoinOperator>(node, builder);
  return join->HasRepeatableCalls() ? std::move(join) : nullptr;
}

}  // namespace twinleaf::execution

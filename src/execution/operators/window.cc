#include <algorithm>
#include <string>
#include <vector>

#include "base/errors.h"
#include "execution/operator_builder.h"
#include "execution/row_buffer.h"
#include "types/comparison.h"

namespace twinleaf::execution {
namespace {

using BoundKind = plan::FrameBound::Kind;
using FunctionKind = plan::WindowFunction::Kind;

// Row indexes from `begin` to `end`, exclusive.
struct WindowRange {
  bool operator==(const WindowRange&) const = default;

  size_t begin = 0;
  size_t end = 0;
};

// Orders an order key and the boundary of a RANGE frame, whose types can differ. Neither is NULL.
int CompareWithBoundary(const Value& key, const Value& boundary, const DataType& key_type,
                        TimeZone time_zone) {
  if (key_type.IsNumeric()) return CompareNumbers(key, boundary);
  const auto get_ordinal = [&](const Value& value) {
    return key_type.HasDate() ? GetLocalDateTime(value, time_zone).Pack() : value.GetInt();
  };
  const int64_t left = get_ordinal(key);
  const int64_t right = get_ordinal(boundary);
  return left < right ? -1 : static_cast<int>(left > right);
}

// The rows of one window partition.
class WindowPartition {
 public:
  WindowPartition(const plan::Window& node, Frame& frame)
      : node_(node), frame_(frame), rows_(frame, node.slots), suffix_charge_(frame.memory()) {}

  Status AddRow() {
    key_.clear();
    frame_.AppendKey(node_.order_keys, &key_);
    starts_peer_group_.push_back(key_ != previous_key_);
    std::swap(key_, previous_key_);
    return rows_.SaveRow();
  }

  // Computes the functions, passes the rows on, and leaves the partition empty.
  Status EmitRows(RowConsumer consume) {
    std::vector<RunningAggregate> aggregates(node_.functions.size());
    Row results(node_.functions.size());
    starts_peer_group_.push_back(true);
    for (peer_group_ = 0, peers_ = {}; peers_.end < rows_.size(); ++peer_group_) {
      peers_ = {peers_.end, peers_.end + 1};
      for (; !starts_peer_group_[peers_.end]; ++peers_.end) TL_RETURN_IF_ERROR(frame_.CountRow());
      for (row_ = peers_.begin; row_ < peers_.end; ++row_) {
        TL_RETURN_IF_ERROR(frame_.CountRow());
        for (size_t i = 0; i < results.size(); ++i) {
          TL_RETURN_IF_ERROR(ComputeFunction(node_.functions[i], aggregates[i], &results[i]));
        }
        TL_RETURN_IF_ERROR(rows_.RestoreRow(row_));
        for (size_t i = 0; i < results.size(); ++i) frame_[node_.functions[i].slot] = results[i];
        TL_RETURN_IF_ERROR(consume());
      }
    }
    rows_.Clear();
    starts_peer_group_.clear();
    return OkStatus();
  }

 private:
  // An aggregate over a frame that slides forward. `state` covers `rows`, the end of the frame. The
  // rows before it are covered by partial results: suffixes[i] is that of the last i + 1 of them.
  // When the frame's start passes `rows.begin`, all its rows become suffixes. So each row is added
  // twice at most, whatever the width of the frame.
  struct RunningAggregate {
    expression::AggregateState state;
    WindowRange rows;
    Row suffixes;
    WindowRange previous_frame;
  };

  // A narrower frame is cheaper to aggregate from scratch.
  static constexpr size_t kMinSuffixCount = 8;

  Status EvaluateAt(size_t row, const plan::Expression& expression, Value* result) {
    TL_RETURN_IF_ERROR(rows_.RestoreRow(row));
    return frame_.Evaluate(expression, result);
  }

  StatusOr<uint64_t> EvaluateCount(const plan::Expression& expression) {
    TL_RETURN_IF_ERROR(rows_.RestoreRow(row_));
    return EvaluateRowCount(expression, frame_);
  }

  Status ComputeFunction(const plan::WindowFunction& function, RunningAggregate& aggregate,
                         Value* result) {
    const auto row_count = static_cast<double>(rows_.size());
    switch (function.kind) {
      case FunctionKind::kRowNumber:
        return SetInteger(function, row_ + 1, result);
      case FunctionKind::kRank:
        return SetInteger(function, peers_.begin + 1, result);
      case FunctionKind::kDenseRank:
        return SetInteger(function, peer_group_ + 1, result);
      case FunctionKind::kPercentRank:
        result->SetDouble(static_cast<double>(peers_.begin) / std::max(row_count - 1, 1.0));
        return OkStatus();
      case FunctionKind::kCumulativeDistribution:
        result->SetDouble(static_cast<double>(peers_.end) / row_count);
        return OkStatus();
      case FunctionKind::kNtile:
        return ComputeNtile(function, result);
      case FunctionKind::kLag:
      case FunctionKind::kLead:
        return ComputeNeighbor(function, result);
      case FunctionKind::kAggregate:
        return ComputeAggregate(function, aggregate, result);
      case FunctionKind::kFirstValue:
      case FunctionKind::kLastValue:
      case FunctionKind::kNthValue:
        break;
    }
    return ComputeFrameValue(function, result);
  }

  Status SetInteger(const plan::WindowFunction& function, uint64_t number, Value* result) {
    result->SetScalar(GetValueKind(frame_.GetType(function.slot)), number);
    return OkStatus();
  }

  Status ComputeNtile(const plan::WindowFunction& function, Value* result) {
    TL_ASSIGN_OR_RETURN(const uint64_t bucket_count, EvaluateCount(function.arguments[0]));
    if (bucket_count == 0)
      return MakeError(errors::kInvalidArgument, "Incorrect arguments to ntile");
    // The first buckets have one row more than the others.
    const uint64_t small_size = rows_.size() / bucket_count;
    const uint64_t large_count = rows_.size() % bucket_count;
    const bool is_in_large_bucket = row_ < large_count * (small_size + 1);
    const uint64_t bucket =
        is_in_large_bucket ? row_ / (small_size + 1) : (row_ - large_count) / small_size;
    return SetInteger(function, bucket + 1, result);
  }

  Status ComputeNeighbor(const plan::WindowFunction& function, Value* result) {
    TL_ASSIGN_OR_RETURN(const uint64_t distance, EvaluateCount(function.arguments[1]));
    const bool is_lag = function.kind == FunctionKind::kLag;
    if (distance > (is_lag ? row_ : rows_.size() - 1 - row_)) {
      return EvaluateAt(row_, function.arguments[2], result);
    }
    return EvaluateAt(is_lag ? row_ - distance : row_ + distance, function.arguments[0], result);
  }

  Status ComputeFrameValue(const plan::WindowFunction& function, Value* result) {
    TL_ASSIGN_OR_RETURN(const WindowRange frame, FindFrame(function));
    const size_t size = frame.end - frame.begin;
    uint64_t position = function.kind == FunctionKind::kLastValue ? size : 1;
    if (function.kind == FunctionKind::kNthValue) {
      TL_ASSIGN_OR_RETURN(position, EvaluateCount(function.arguments[1]));
      if (position == 0) {
        return MakeError(errors::kInvalidArgument, "Incorrect arguments to nth_value");
      }
    }
    if (size == 0 || position > size) {
      result->SetNull();
      return OkStatus();
    }
    return EvaluateAt(frame.begin + position - 1, function.arguments[0], result);
  }

  Status ComputeAggregate(const plan::WindowFunction& function, RunningAggregate& running,
                          Value* result) {
    TL_ASSIGN_OR_RETURN(const WindowRange frame, FindFrame(function));
    if (frame == std::exchange(running.previous_frame, frame) && row_ > 0) {
      return OkStatus();  // `*result` still holds the value of the previous row.
    }
    const expression::Aggregate& aggregate = *function.aggregate;
    if (frame.begin > running.rows.begin || frame.end < running.rows.end ||
        running.rows.begin - frame.begin > running.suffixes.size()) {
      TL_RETURN_IF_ERROR(RestartAggregate(aggregate, frame, running));
    }
    for (; running.rows.end < frame.end; ++running.rows.end) {
      TL_RETURN_IF_ERROR(AddRowAt(running.rows.end, aggregate, running.state));
    }
    expression::EvaluationContext& evaluation = frame_.evaluation();
    if (frame.begin == running.rows.begin)
      return aggregate.Finalize(running.state, evaluation, result);
    expression::AggregateState total;
    TL_RETURN_IF_ERROR(aggregate.MergePartial(
        running.suffixes[running.rows.begin - frame.begin - 1], evaluation, total));
    TL_RETURN_IF_ERROR(
        aggregate.MergePartial(aggregate.ExportPartial(running.state), evaluation, total));
    return aggregate.Finalize(total, evaluation, result);
  }

  Status RestartAggregate(const expression::Aggregate& aggregate, WindowRange frame,
                          RunningAggregate& running) {
    // The partial results of a function that collects its values would take quadratic memory.
    const bool is_collecting =
        aggregate.call().distinct || expression::CollectsValues(aggregate.call());
    const size_t start =
        is_collecting || frame.end - frame.begin < kMinSuffixCount ? frame.begin : frame.end;
    running = {.rows = {start, start}, .previous_frame = frame};
    for (size_t row = start; row > frame.begin; --row) {
      expression::AggregateState state;
      TL_RETURN_IF_ERROR(AddRowAt(row - 1, aggregate, state));
      if (row < start) {
        TL_RETURN_IF_ERROR(
            aggregate.MergePartial(running.suffixes.back(), frame_.evaluation(), state));
      }
      running.suffixes.push_back(aggregate.ExportPartial(state));
    }
    return suffix_charge_.Resize(node_.functions.size() * GetRowSize(running.suffixes));
  }

  Status AddRowAt(size_t row, const expression::Aggregate& aggregate,
                  expression::AggregateState& state) {
    TL_RETURN_IF_ERROR(frame_.CountRow());
    TL_RETURN_IF_ERROR(rows_.RestoreRow(row));
    return aggregate.Add(frame_.slots(), frame_.evaluation(), state);
  }

  StatusOr<WindowRange> FindFrame(const plan::WindowFunction& function) {
    TL_ASSIGN_OR_RETURN(const size_t begin, FindBoundary(function, /*is_end=*/false));
    TL_ASSIGN_OR_RETURN(const size_t end, FindBoundary(function, /*is_end=*/true));
    return WindowRange{begin, std::max(begin, end)};
  }

  // Returns the first row of the frame, or with `is_end` the first row after it.
  StatusOr<size_t> FindBoundary(const plan::WindowFunction& function, bool is_end) {
    const plan::FrameBound& bound = is_end ? function.end : function.start;
    if (bound.kind == BoundKind::kUnboundedPreceding) return 0;
    if (bound.kind == BoundKind::kUnboundedFollowing) return rows_.size();
    if (function.is_range_frame) return FindRangeBoundary(bound, is_end);
    const size_t current = is_end ? row_ + 1 : row_;
    if (bound.kind == BoundKind::kCurrentRow) return current;
    TL_ASSIGN_OR_RETURN(const uint64_t distance, EvaluateCount(bound.value));
    return bound.kind == BoundKind::kPreceding
               ? current - std::min(distance, current)
               : current + std::min(distance, rows_.size() - current);
  }

  StatusOr<size_t> FindRangeBoundary(const plan::FrameBound& bound, bool is_end) {
    const size_t peer_boundary = is_end ? peers_.end : peers_.begin;
    if (bound.kind == BoundKind::kCurrentRow) return peer_boundary;
    const plan::SortKey& key = node_.order_keys.front();
    Value boundary;
    TL_RETURN_IF_ERROR(EvaluateAt(row_, bound.value, &boundary));
    if (frame_[key.slot].is_null() || boundary.is_null()) return peer_boundary;
    const auto is_before_boundary = [&] {
      const Value& value = frame_[key.slot];
      int order = value.is_null() ? -1
                                  : CompareWithBoundary(value, boundary, frame_.GetType(key.slot),
                                                        frame_.evaluation().time_zone);
      if (key.is_descending) order = -order;
      return order < 0 || (order == 0 && is_end);
    };
    size_t low = 0;
    for (size_t high = rows_.size(); low < high;) {
      const size_t middle = low + (high - low) / 2;
      TL_RETURN_IF_ERROR(rows_.RestoreRow(middle));
      if (is_before_boundary()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  const plan::Window& node_;
  Frame& frame_;
  RowBuffer rows_;
  MemoryCharge suffix_charge_;
  // Peers are rows with equal order keys.
  std::vector<bool> starts_peer_group_;  // By row.
  std::string key_;
  std::string previous_key_;
  // The row that is being computed.
  size_t row_ = 0;
  size_t peer_group_ = 0;
  WindowRange peers_;
};

class WindowOperator : public Operator {
 public:
  WindowOperator(const plan::Window& node, OperatorBuilder& builder)
      : input_(builder.Build(node.input)), node_(node) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    WindowPartition partition(node_, frame);
    RowBuffer next_row(frame, node_.slots);
    std::string key;
    std::string previous_key;
    TL_RETURN_IF_ERROR(input_->Run(frame, [&]() -> Status {
      key.clear();
      frame.AppendKey(node_.partition_keys, &key);
      if (key != previous_key) {
        std::swap(key, previous_key);
        next_row.Clear();
        TL_RETURN_IF_ERROR(next_row.SaveRow());
        TL_RETURN_IF_ERROR(partition.EmitRows(consume));
        TL_RETURN_IF_ERROR(next_row.RestoreRow(0));
      }
      return partition.AddRow();
    }));
    return partition.EmitRows(consume);
  }

 private:
  OperatorPointer input_;
  plan::Window node_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Window& node, OperatorBuilder& builder) {
  return std::make_unique<WindowOperator>(node, builder);
}

}  // namespace twinleaf::execution

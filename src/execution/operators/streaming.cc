// The operators that buffer no rows.

#include <utility>
#include <vector>

#include "base/errors.h"
#include "execution/batch/scan_batch.h"
#include "execution/operator_builder.h"
#include "execution/operators/foldable_expression.h"

namespace twinleaf::execution {
namespace {

class ValuesOperator : public Operator {
 public:
  explicit ValuesOperator(plan::Values node) : node_(std::move(node)) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    for (const std::vector<plan::Expression>& row : node_.rows) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      for (size_t i = 0; i < row.size(); ++i) {
        TL_RETURN_IF_ERROR(frame.Evaluate(row[i], &frame[node_.slots[i]]));
      }
      TL_RETURN_IF_ERROR(consume());
    }
    return OkStatus();
  }

 private:
  plan::Values node_;
};

class FilterOperator : public Operator {
 public:
  FilterOperator(const plan::Filter& node, OperatorBuilder& builder)
      : input_(builder.Build(node.input)),
        condition_(node.condition, builder),
        conjuncts_(expression::SplitConjunction(node.condition)) {
    builder.NoteSideEffects(node.condition);
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    return input_->Run(frame, [&] { return FilterRow(frame, consume); });
  }

  Status RunBatches(Frame& frame, RowConsumer consume, BatchConsumer consume_batch) const override {
    return input_->RunBatches(
        frame, [&] { return FilterRow(frame, consume); },
        [&](ScanBatch* batch) {
          return batch->ApplyConjuncts(conjuncts_) && batch->row_count() > 0 ? consume_batch(batch)
                                                                             : OkStatus();
        });
  }

 private:
  Status FilterRow(Frame& frame, RowConsumer consume) const {
    TL_ASSIGN_OR_RETURN(const bool is_selected, frame.TestCondition(condition_.Get(frame)));
    return is_selected ? consume() : OkStatus();
  }

  OperatorPointer input_;
  FoldableExpression condition_;
  expression::ExpressionList conjuncts_;
};

class ProjectOperator : public Operator {
 public:
  ProjectOperator(const plan::Project& node, OperatorBuilder& builder)
      : input_(builder.Build(node.input)), computations_(node.computations) {
    for (const plan::Computation& computation : computations_) {
      builder.NoteSideEffects(computation.value);
      is_batchable_ &= expression::IsBatchable(*computation.value);
    }
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    return input_->Run(frame, [&] { return ProjectRow(frame, consume); });
  }

  Status RunBatches(Frame& frame, RowConsumer consume, BatchConsumer consume_batch) const override {
    if (!is_batchable_) return Run(frame, consume);
    return input_->RunBatches(
        frame, [&] { return ProjectRow(frame, consume); },
        [&](ScanBatch* batch) {
          for (const plan::Computation& computation : computations_) {
            const ScalarVector* const values = batch->EvaluateVector(*computation.value);
            if (values == nullptr) return OkStatus();
            batch->AddComputedColumn(computation.slot, *values);
          }
          return consume_batch(batch);
        });
  }

 private:
  Status ProjectRow(Frame& frame, RowConsumer consume) const {
    TL_RETURN_IF_ERROR(frame.Compute(computations_));
    return consume();
  }

  OperatorPointer input_;
  std::vector<plan::Computation> computations_;
  bool is_batchable_ = true;
};

class GroupingSetsOperator : public Operator {
 public:
  GroupingSetsOperator(const plan::GroupingSets& node, OperatorBuilder& builder)
      : input_(builder.Build(node.input)), node_(node) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    return input_->Run(frame, [&]() -> Status {
      for (size_t set = 0; set < node_.sets.size(); ++set) {
        TL_RETURN_IF_ERROR(frame.CountRow());
        WriteKeys(set, frame);
        TL_RETURN_IF_ERROR(consume());
      }
      return OkStatus();
    });
  }

 private:
  void WriteKeys(size_t set, Frame& frame) const {
    frame[node_.set_index] = Value::Int(static_cast<int64_t>(set));
    for (size_t i = 0; i < node_.keys.size(); ++i) {
      if ((node_.sets[set] >> i & 1) != 0) {
        frame[node_.keys[i]] = frame[node_.values[i]];
      } else {
        frame[node_.keys[i]].SetNull();
      }
    }
  }

  OperatorPointer input_;
  plan::GroupingSets node_;
};

class LimitOperator : public Operator {
 public:
  LimitOperator(const plan::Limit& node, OperatorBuilder& builder)
      : input_(builder.Build(node.input)), limit_(node.limit), is_partial_(node.is_partial) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_ASSIGN_OR_RETURN(const uint64_t end, EvaluateLimitEnd(limit_, frame));
    if (end == 0 && !limit_.reads_all_rows) return OkStatus();
    uint64_t offset = 0;
    if (!is_partial_) {
      TL_ASSIGN_OR_RETURN(offset, EvaluateRowCount(limit_.offset, frame));
    }
    uint64_t row_count = 0;
    Status status = input_->Run(frame, [&]() -> Status {
      if (row_count >= offset && row_count < end) TL_RETURN_IF_ERROR(consume());
      return ++row_count == end && !limit_.reads_all_rows ? StopRows() : OkStatus();
    });
    if (limit_.reads_all_rows) {
      frame.evaluation().skipped_row_count =
          std::min(row_count, offset) + (row_count - std::min(row_count, end));
      return status;
    }
    if (limit_.counts_skipped_rows && !is_partial_)
      frame.evaluation().skipped_row_count = std::min(row_count, offset);
    return row_count == end ? OkStatus() : std::move(status);
  }

 private:
  OperatorPointer input_;
  plan::RowLimit limit_;
  bool is_partial_;
};

// See plan::Limit::group_keys.
class GroupLimitOperator : public Operator {
 public:
  GroupLimitOperator(const plan::Limit& node, OperatorBuilder& builder)
      : input_(builder.Build(node.input)), limit_(node.limit), keys_(node.group_keys) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_ASSIGN_OR_RETURN(const uint64_t end, EvaluateLimitEnd(limit_, frame));
    uint64_t group_count = 0;
    std::string key;
    std::string previous_key;
    Status status = input_->Run(frame, [&] {
      key.swap(previous_key);
      key.clear();
      frame.AppendKey(keys_, &key);
      if (group_count == 0 || key != previous_key) ++group_count;
      return group_count > end ? StopRows() : consume();
    });
    return group_count > end ? OkStatus() : std::move(status);
  }

 private:
  OperatorPointer input_;
  plan::RowLimit limit_;
  plan::Slots keys_;
};

class AppendOperator : public Operator {
 public:
  AppendOperator(const plan::Append& node, OperatorBuilder& builder) {
    for (const plan::NodePointer& input : node.inputs) inputs_.push_back(builder.Build(input));
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    TL_RETURN_IF_ERROR(CheckStackSpace());
    for (const OperatorPointer& input : inputs_) TL_RETURN_IF_ERROR(input->Run(frame, consume));
    return OkStatus();
  }

 private:
  std::vector<OperatorPointer> inputs_;
};

class EachPartitionOperator : public Operator {
 public:
  EachPartitionOperator(const plan::EachPartition& node, OperatorBuilder& builder)
      : input_(builder.BuildRepeated(node.input)) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    return VisitPartitions(frame, [&] { return input_->Run(frame, consume); });
  }

  Status RunBatches(Frame& frame, RowConsumer consume, BatchConsumer consume_batch) const override {
    return VisitPartitions(frame,
                           [&] { return input_->RunBatches(frame, consume, consume_batch); });
  }

 private:
  template <typename RunInput>
  static Status VisitPartitions(Frame& frame, RunInput run_input) {
    const auto [begin, end] = frame.partition_range();
    for (size_t index = begin; index < end; ++index) {
      frame.SelectPartition(index);
      Status status = run_input();
      if (!status.ok() && status != SkipPartition()) return status;
    }
    return OkStatus();
  }

  OperatorPointer input_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Values& node, OperatorBuilder& /*builder*/) {
  return std::make_unique<ValuesOperator>(node);
}

OperatorPointer MakeOperator(const plan::Filter& node, OperatorBuilder& builder) {
  return std::make_unique<FilterOperator>(node, builder);
}

OperatorPointer MakeOperator(const plan::Project& node, OperatorBuilder& builder) {
  return std::make_unique<ProjectOperator>(node, builder);
}

OperatorPointer MakeOperator(const plan::GroupingSets& node, OperatorBuilder& builder) {
  return std::make_unique<GroupingSetsOperator>(node, builder);
}

OperatorPointer MakeOperator(const plan::Limit& node, OperatorBuilder& builder) {
  if (!node.group_keys.empty()) return std::make_unique<GroupLimitOperator>(node, builder);
  return std::make_unique<LimitOperator>(node, builder);
}

OperatorPointer MakeOperator(const plan::Append& node, OperatorBuilder& builder) {
  return std::make_unique<AppendOperator>(node, builder);
}

OperatorPointer MakeOperator(const plan::EachPartition& node, OperatorBuilder& builder) {
  return std::make_unique<EachPartitionOperator>(node, builder);
}

}  // namespace twinleaf::execution

#include "execution/operators/lock_filter.h"

#include <algorithm>
#include <map>
#include <vector>

#include "base/errors.h"

namespace twinleaf::execution {
namespace {

// Each partition of a statement keeps a copy of the filter until the transaction ends.
constexpr size_t kMaxLockFilterSize = 64 << 10;
// About 1 ms. The writes of other transactions evaluate the filter without yielding.
constexpr uint64_t kMaxLockFilterWork = 128 << 10;
// Folding a filter repays itself from this many rows on.
constexpr uint64_t kLockFilterFoldingRowCount = 32;

class LockFilter final : public access::RowFilter, private expression::EvaluationHost {
 public:
  LockFilter(plan::Expression filter, EntryDecoder decoder, size_t slot_count,
             const expression::EvaluationContext& evaluation, size_t memory_size)
      : filter_(std::move(filter)),
        decoder_(std::move(decoder)),
        slots_(slot_count),
        parameters_(evaluation.parameters.begin(), evaluation.parameters.end()),
        memory_size_(memory_size) {
    static_cast<ConversionContext&>(evaluation_) = evaluation;
    evaluation_.parameters = parameters_;
    evaluation_.host = this;
  }

  bool MayMatch(std::string_view row) override {
    if (++row_count_ == kLockFilterFoldingRowCount) {
      work_ = 0;
      // The run states of the unfolded nodes are keyed by their addresses.
      unfolded_filter_ = std::exchange(filter_, FoldInvariants(filter_, evaluation_));
    }
    work_ = 0;
    const bool may_match = !decoder_.Decode(row, slots_).ok() ||
                           filter_->EvaluateCondition(slots_, evaluation_).value_or(true);
    evaluation_.warnings.Clear();
    if (row.size() > kMaxLockFilterSize) std::ranges::fill(slots_, Value());
    return may_match;
  }

  size_t GetMemorySize() const override { return memory_size_; }

 private:
  static Status MakeTooSlowError() {
    return MakeErrorFromText(errors::kInterrupted, "the filter of a lock takes too long");
  }

  Status ReportWork(uint64_t work) override {
    work_ += work;
    return work_ <= kMaxLockFilterWork ? OkStatus() : MakeTooSlowError();
  }
  Status RunLongStep(size_t /*memory_size*/, absl::FunctionRef<void()> /*step*/) override {
    return MakeTooSlowError();
  }
  std::shared_ptr<void>& GetRunState(const void* owner) override { return run_states_[owner]; }

  plan::Expression filter_;
  plan::Expression unfolded_filter_;
  EntryDecoder decoder_;
  Row slots_;
  Row parameters_;
  size_t memory_size_;
  expression::EvaluationContext evaluation_;
  std::map<const void*, std::shared_ptr<void>> run_states_;
  uint64_t row_count_ = 0;
  uint64_t work_ = 0;
};

}  // namespace

bool CanFilterLocks(const plan::Scan& scan) {
  if (scan.index != 0 || scan.filter == nullptr ||
      scan.filter->HasAny(expression::kUsesOuterReferences | expression::kUsesSubqueries |
                          expression::kVolatile | expression::kNeedsSession)) {
    return false;
  }
  size_t part_count = scan.ranges.empty() ? 0 : scan.table->GetPrimaryIndex().columns.size();
  for (const plan::IndexRange& range : scan.ranges)
    part_count = std::min(part_count, range.prefix.size() + (range.lower || range.upper ? 1 : 0));
  const auto restricted_parts = std::span(scan.table->GetPrimaryIndex().columns).first(part_count);
  bool reads_only_row = true;
  bool reads_other_column = false;
  VisitNodes(*scan.filter, [&](const expression::Expression& node) {
    if (node.kind() != expression::ExpressionKind::kColumn) return;
    const auto column = std::ranges::find(scan.columns, node.index(), &plan::ColumnSlot::slot);
    if (column == scan.columns.end()) {
      reads_only_row = false;
    } else if (std::ranges::count(restricted_parts, column->column,
                                  &catalog::IndexColumn::position) == 0) {
      reads_other_column = true;
    }
  });
  return reads_only_row && reads_other_column;
}

std::shared_ptr<access::RowFilter> MakeLockFilter(const plan::Scan& scan,
                                                  const EntryDecoder& decoder, size_t slot_count,
                                                  const expression::EvaluationContext& evaluation) {
  size_t size = sizeof(LockFilter) + slot_count * sizeof(Value) +
                scan.filter->node_count() * sizeof(expression::Expression);
  for (const Value& parameter : evaluation.parameters)
    size += sizeof(Value) + parameter.GetHeapSize();
  if (size > kMaxLockFilterSize) return nullptr;
  return std::make_shared<LockFilter>(scan.filter, decoder, slot_count, evaluation, size);
}

}  // namespace twinleaf::execution

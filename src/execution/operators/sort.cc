#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "execution/batch/scan_batch.h"
#include "execution/operator_builder.h"
#include "execution/row_sorter.h"
#include "types/comparison.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

// The rows of one start of a sort.
class SortBuffer {
 public:
  // Only the first `limit` rows of the order are needed.
  SortBuffer(const plan::Sort& node, Frame& frame, uint64_t limit)
      : node_(node), frame_(frame), limit_(limit), sorter_(frame, limit) {}

  Status AddRow() {
    if (is_truncated_ && IsFirstKeyBeyondLimit()) return RejectRow();
    entry_.clear();
    frame_.AppendKey(node_.keys, &entry_);
    if (is_truncated_ && entry_ >= last_key_) return RejectRow();

    const size_t key_size = entry_.size();
    frame_.WriteSlots(node_.slots, &entry_);
    const std::string_view entry = entry_;
    TL_RETURN_IF_ERROR(sorter_.AddEntry(entry.substr(0, key_size), entry.substr(key_size)));
    // A current last key ends the scans of sorted partitions early. Each truncation copies the
    // rows.
    constexpr uint64_t kMaxPageSize = 512;
    const uint64_t spare_count =
        node_.has_sorted_partitions && limit_ <= kMaxPageSize ? limit_ / 4 : limit_;
    const uint64_t count = sorter_.buffered_entry_count();
    return count >= limit_ && count - limit_ >= spare_count ? Truncate() : OkStatus();
  }

  // IsFirstKeyBeyondLimit() for a batch.
  void RemoveRowsBeyondLimit(ScanBatch& batch) const {
    if (!is_truncated_) return;
    const plan::SortKey& key = node_.keys.front();
    const ScalarVector* const values = batch.GetColumn(key.slot);
    if (values == nullptr) return;
    const ScalarFormat format = values->format;
    const bool are_scalars_ordered =
        (format.IsExactNumber() || format.IsTemporal()) && format.Represents(last_first_key_);
    const int64_t last = last_first_key_.GetInt();
    ScalarVector is_needed;
    for (size_t i = 0, count = batch.row_count(); i < count; ++i) {
      if (are_scalars_ordered && values->is_null[i] == 0) {
        is_needed.scalars[i] =
            key.is_descending ? values->scalars[i] >= last : values->scalars[i] <= last;
      } else {
        values->DecodeValue(i, &frame_[key.slot]);
        is_needed.scalars[i] = !IsFirstKeyBeyondLimit();
      }
    }
    batch.FilterRows(is_needed);
  }

  Status EmitRows(RowConsumer consume) {
    return sorter_.VisitEntries([&](std::string_view /*key*/, std::string_view row) {
      ByteReader reader(row);
      frame_.ReadSlots(node_.slots, reader);
      return consume();
    });
  }

 private:
  // Saves most rows of a top-N the encoding of their key.
  bool IsFirstKeyBeyondLimit() const {
    const plan::SortKey& key = node_.keys.front();
    const int order = CompareValues(frame_[key.slot], last_first_key_, frame_.GetType(key.slot));
    return key.is_descending ? order < 0 : order > 0;
  }

  Status RejectRow() const { return node_.has_sorted_partitions ? SkipPartition() : OkStatus(); }

  // Keeps the first `limit_` rows. The last of them then rejects most new rows by key alone.
  Status Truncate() {
    TL_ASSIGN_OR_RETURN(const Cursor::Entry last, sorter_.Truncate());
    is_truncated_ = true;
    last_key_ = last.key;
    ByteReader last_row(last.value);
    for (const plan::Slot slot : node_.slots) {
      ReadValue(last_row, &last_first_key_);
      if (slot == node_.keys.front().slot) break;
    }
    return OkStatus();
  }

  const plan::Sort& node_;
  Frame& frame_;
  uint64_t limit_;
  RowSorter sorter_;
  std::string entry_;
  bool is_truncated_ = false;
  // Of row `limit_`, after a truncation.
  std::string last_key_;
  Value last_first_key_;
};

class SortOperator : public Operator {
 public:
  SortOperator(const plan::Sort& node, OperatorBuilder& builder)
      : input_(builder.Build(node.input)), node_(node) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    uint64_t limit = std::numeric_limits<uint64_t>::max();
    if (node_.top) {
      TL_ASSIGN_OR_RETURN(limit, EvaluateLimitEnd(*node_.top, frame));
      if (limit == 0) return OkStatus();
    }
    if (const auto [begin, end] = frame.partition_range();
        node_.has_sorted_partitions && !node_.top && end - begin == 1) {
      return input_->Run(frame, consume);
    }
    SortBuffer buffer(node_, frame, limit);
    const auto add_row = [&] { return buffer.AddRow(); };
    const auto filter_batch = [&](ScanBatch* batch) {
      buffer.RemoveRowsBeyondLimit(*batch);
      return OkStatus();
    };
    TL_RETURN_IF_ERROR(node_.top && !node_.has_sorted_partitions
                           ? input_->RunBatches(frame, add_row, filter_batch)
                           : input_->Run(frame, add_row));
    return buffer.EmitRows(consume);
  }

 private:
  OperatorPointer input_;
  plan::Sort node_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Sort& node, OperatorBuilder& builder) {
  return std::make_unique<SortOperator>(node, builder);
}

}  // namespace twinleaf::execution

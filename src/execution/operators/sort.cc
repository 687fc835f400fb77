#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "execution/operator_builder.h"
#include "execution/operators/key_prefix.h"
#include "types/comparison.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

// Encoded rows, each preceded by its sort key. They are sorted in short runs as they arrive, and
// merged at the end, so that no step keeps the thread from its other work for long.
class SortBuffer {
 public:
  // Only the first `limit` rows of the order are needed.
  SortBuffer(const plan::Sort& node, Frame& frame, uint64_t limit)
      : node_(node), frame_(frame), limit_(limit), charge_(frame.memory()) {}

  Status AddRow() {
    if (is_truncated_ && IsFirstKeyBeyondLimit()) return RejectRow();
    TL_RETURN_IF_ERROR(frame_.GrowAhead(bytes_));
    TL_RETURN_IF_ERROR(frame_.GrowAhead(entries_));
    Entry entry{.offset = bytes_.size()};
    frame_.AppendKey(node_.keys, &bytes_);
    entry.key_size = bytes_.size() - entry.offset;
    if (is_truncated_ && GetKey(entry) >= GetKey(entries_[limit_ - 1])) {
      bytes_.resize(entry.offset);
      return RejectRow();
    }
    entry.key_prefix = LoadKeyPrefix(GetKey(entry));
    frame_.WriteSlots(node_.slots, &bytes_);
    entry.size = bytes_.size() - entry.offset;
    entries_.push_back(entry);
    if (entries_.size() - run_starts_.back() == kRunSize) EndRun();
    if (entries_.size() / 2 >= limit_) TL_RETURN_IF_ERROR(Truncate());
    return charge_.Resize(bytes_.capacity() + entries_.capacity() * sizeof(Entry));
  }

  Status EmitRows(RowConsumer consume) {
    return MergeRuns([&](const Entry& entry) {
      ByteReader reader(std::string_view(bytes_).substr(entry.offset + entry.key_size));
      frame_.ReadSlots(node_.slots, reader);
      return consume();
    });
  }

 private:
  struct Entry {
    size_t offset = 0;
    size_t key_size = 0;
    size_t size = 0;
    uint64_t key_prefix = 0;  // The first bytes of the key, which decide most comparisons.
  };

  // The unread entries of a run.
  struct Run {
    size_t next;
    size_t end;
  };

  static constexpr size_t kRunSize = 8192;

  std::string_view GetKey(const Entry& entry) const {
    return {bytes_.data() + entry.offset, entry.key_size};
  }

  // Saves most rows of a top-N the encoding of their key.
  bool IsFirstKeyBeyondLimit() const {
    const plan::SortKey& key = node_.keys.front();
    const int order = CompareValues(frame_[key.slot], last_first_key_, frame_.GetType(key.slot));
    return key.is_descending ? order < 0 : order > 0;
  }

  Status RejectRow() const { return node_.has_sorted_partitions ? SkipPartition() : OkStatus(); }

  // Offsets break ties, which makes the sort stable.
  bool Precedes(const Entry& left, const Entry& right) const {
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    const int order = GetKey(left).compare(GetKey(right));
    return order != 0 ? order < 0 : left.offset < right.offset;
  }

  void EndRun() {
    std::ranges::sort(
        std::span(entries_).subspan(run_starts_.back()),
        [this](const Entry& left, const Entry& right) { return Precedes(left, right); });
    run_starts_.push_back(entries_.size());
  }

  // Calls `visit` with the first `limit_` entries in order.
  Status MergeRuns(absl::FunctionRef<Status(const Entry&)> visit) {
    if (entries_.size() > run_starts_.back()) EndRun();
    absl::InlinedVector<Run, 2> heap;
    for (size_t i = 1; i < run_starts_.size(); ++i)
      heap.push_back({run_starts_[i - 1], run_starts_[i]});
    const auto is_later = [this](Run left, Run right) {
      return Precedes(entries_[right.next], entries_[left.next]);
    };
    std::ranges::make_heap(heap, is_later);
    for (uint64_t count = 0; count < limit_ && !heap.empty(); ++count) {
      std::ranges::pop_heap(heap, is_later);
      TL_RETURN_IF_ERROR(frame_.CountRow());
      TL_RETURN_IF_ERROR(visit(entries_[heap.back().next++]));
      if (heap.back().next == heap.back().end) {
        heap.pop_back();
      } else {
        std::ranges::push_heap(heap, is_later);
      }
    }
    return OkStatus();
  }

  // Keeps the first `limit_` rows. The last of them then rejects most new rows by key alone.
  Status Truncate() {
    std::string kept_bytes;
    std::vector<Entry> kept_entries;
    TL_RETURN_IF_ERROR(MergeRuns([&](const Entry& entry) {
      kept_entries.push_back({kept_bytes.size(), entry.key_size, entry.size, entry.key_prefix});
      kept_bytes.append(bytes_, entry.offset, entry.size);
      return OkStatus();
    }));
    bytes_.assign(kept_bytes);
    entries_.assign(kept_entries.begin(), kept_entries.end());
    run_starts_ = {0, entries_.size()};
    is_truncated_ = true;
    ByteReader last_row(
        std::string_view(bytes_).substr(entries_.back().offset + entries_.back().key_size));
    for (const plan::Slot slot : node_.slots) {
      ReadValue(last_row, &last_first_key_);
      if (slot == node_.keys.front().slot) break;
    }
    return OkStatus();
  }

  const plan::Sort& node_;
  Frame& frame_;
  uint64_t limit_;
  MemoryCharge charge_;
  std::string bytes_;
  std::vector<Entry> entries_;
  // The last is that of the run that is not sorted yet.
  absl::InlinedVector<size_t, 2> run_starts_ = {0};
  bool is_truncated_ = false;
  Value last_first_key_;  // Of row `limit_`, after a truncation.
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
    SortBuffer buffer(node_, frame, limit);
    TL_RETURN_IF_ERROR(input_->Run(frame, [&] { return buffer.AddRow(); }));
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

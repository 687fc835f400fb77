#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "execution/operator_builder.h"

namespace twinleaf::execution {
namespace {

class SortIfSmallOperator : public Operator {
 public:
  SortIfSmallOperator(const plan::SortIfSmall& node, OperatorBuilder& builder)
      : input_(builder.Build(node.input)), node_(node) {}

  Status Run(Frame& frame, RowConsumer consume) const override {
    std::string bytes;
    std::vector<Entry> entries;
    MemoryCharge charge(frame.memory());
    bool is_small = true;
    const auto emit_entries = [&]() -> Status {
      for (const Entry& entry : entries) {
        ByteReader reader(std::string_view(bytes).substr(entry.row_offset));
        frame.ReadSlots(node_.slots, reader);
        TL_RETURN_IF_ERROR(consume());
      }
      return OkStatus();
    };
    TL_RETURN_IF_ERROR(input_->Run(frame, [&]() -> Status {
      if (!is_small) return consume();
      size_t size = bytes.size();
      for (const plan::Slot slot : node_.slots) size += frame[slot].GetHeapSize();
      is_small = entries.size() < plan::SortIfSmall::kMaxRowCount &&
                 size <= plan::SortIfSmall::kMaxSize && charge.Resize(size).ok();
      if (is_small) {
        Entry& entry = entries.emplace_back(Entry{bytes.size()});
        frame.AppendKey(node_.keys, &bytes);
        entry.row_offset = bytes.size();
        frame.WriteSlots(node_.slots, &bytes);
        return OkStatus();
      }
      Row row(node_.slots.size());
      SwapRow(row, frame);
      TL_RETURN_IF_ERROR(emit_entries());
      SwapRow(row, frame);
      std::string().swap(bytes);
      charge.Release(charge.size());
      return consume();
    }));
    if (!is_small) return OkStatus();
    std::ranges::sort(entries, {}, [&](const Entry& entry) {
      return std::pair(
          std::string_view(bytes).substr(entry.key_offset, entry.row_offset - entry.key_offset),
          entry.key_offset);
    });
    return emit_entries();
  }

 private:
  struct Entry {
    size_t key_offset = 0;
    size_t row_offset = 0;
  };

  void SwapRow(Row& row, Frame& frame) const {
    for (size_t i = 0; i < row.size(); ++i) std::swap(row[i], frame[node_.slots[i]]);
  }

  OperatorPointer input_;
  plan::SortIfSmall node_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::SortIfSmall& node, OperatorBuilder& builder) {
  return std::make_unique<SortIfSmallOperator>(node, builder);
}

}  // namespace twinleaf::execution

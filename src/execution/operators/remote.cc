#include <algorithm>
#include <string>
#include <vector>

#include "execution/malformed_error.h"
#include "execution/operator_builder.h"
#include "execution/operators/remote_call.h"

namespace twinleaf::execution {
namespace {

class RemoteOperator : public Operator {
 public:
  RemoteOperator(const plan::Remote& node, OperatorBuilder& builder)
      : node_(node), call_(node_, MakeSelectFragment(node), builder) {
    builder.CountCall(/*is_repeated=*/node.pagination || node.route.lookup != nullptr);
  }

  Status Run(Frame& frame, RowConsumer consume) const override {
    return node_.pagination ? ReadPages(*node_.pagination, frame, consume)
                            : ReadRows(frame, consume);
  }

 private:
  // The sizes of the batches of a join, which therefore need no row of the next page.
  static constexpr int64_t kFirstPageSize = 64;
  static constexpr int64_t kMaxPageSize = 8192;

  Status ReadPages(const plan::Pagination& pagination, Frame& frame, RowConsumer consume) const {
    Value last_key = Value::Null();
    for (int64_t size = kFirstPageSize;; size = std::min(4 * size, kMaxPageSize)) {
      frame[pagination.previous_key] = last_key;
      frame[pagination.page_size] = Value::Int(size);
      int64_t row_count = 0;
      Status status = ReadRows(frame, [&]() -> Status {
        if (row_count + 1 == size) last_key = frame[pagination.key];
        TL_RETURN_IF_ERROR(consume());
        return ++row_count == size ? StopRows() : OkStatus();
      });
      if (row_count < size) return status;
    }
  }

  Status ReadRows(Frame& frame, RowConsumer consume) const {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result, call_.Start(frame, frame.is_single_call()));
    if (!node_.merge_keys.empty() && result->GetStreamCount() > 1) {
      return MergeStreams(*result, frame, consume);
    }
    return ReadRecords(*result, [&](ByteReader& reader) -> Status {
      if (!ReadRecordHeader(reader, frame)) return OkStatus();
      frame.ReadSlots(node_.outputs, reader);
      if (!reader.ok()) return MakeMalformedError("row from a leaf");
      TL_RETURN_IF_ERROR(frame.CountRow());
      return consume();
    });
  }

  // The next row of one stream.
  struct StreamHead {
    size_t stream = 0;
    ByteReader reader{{}};
    std::string key;
    Row row;
  };

  void SwapRow(StreamHead& head, Frame& frame) const {
    for (size_t i = 0; i < head.row.size(); ++i) std::swap(head.row[i], frame[node_.outputs[i]]);
  }

  // Returns false at the end of the stream.
  StatusOr<bool> AdvanceStream(access::CallResult& result, StreamHead& head, Frame& frame) const {
    do {
      if (!head.reader.ok()) return MakeMalformedError("output of a leaf");
      if (head.reader.empty()) {
        TL_ASSIGN_OR_RETURN(const std::string_view chunk, result.ReadChunk(head.stream));
        if (chunk.empty()) return false;
        head.reader = ByteReader(chunk);
      }
    } while (!ReadRecordHeader(head.reader, frame));
    frame.ReadSlots(node_.outputs, head.reader);
    if (!head.reader.ok()) return MakeMalformedError("row from a leaf");
    head.key.clear();
    frame.AppendKey(node_.merge_keys, &head.key);
    head.row.resize(node_.outputs.size());
    SwapRow(head, frame);
    return true;
  }

  Status MergeStreams(access::CallResult& result, Frame& frame, RowConsumer consume) const {
    std::vector<StreamHead> heads(result.GetStreamCount());
    std::vector<StreamHead*> heap;
    for (size_t stream = 0; stream < heads.size(); ++stream) {
      heads[stream].stream = stream;
      TL_ASSIGN_OR_RETURN(const bool has_row, AdvanceStream(result, heads[stream], frame));
      if (has_row) heap.push_back(&heads[stream]);
    }
    const auto is_later = [](const StreamHead* left, const StreamHead* right) {
      const int order = left->key.compare(right->key);
      return order != 0 ? order > 0 : left->stream > right->stream;
    };
    std::ranges::make_heap(heap, is_later);
    while (!heap.empty()) {
      std::ranges::pop_heap(heap, is_later);
      StreamHead& head = *heap.back();
      SwapRow(head, frame);
      TL_RETURN_IF_ERROR(frame.CountRow());
      TL_RETURN_IF_ERROR(consume());
      TL_ASSIGN_OR_RETURN(const bool has_row, AdvanceStream(result, head, frame));
      if (has_row) {
        std::ranges::push_heap(heap, is_later);
      } else {
        heap.pop_back();
      }
    }
    return OkStatus();
  }

  plan::Remote node_;
  RoutedCall call_;
};

}  // namespace

OperatorPointer MakeOperator(const plan::Remote& node, OperatorBuilder& builder) {
  if (node.route.locks_all_copies) builder.NoteLockOfAllCopies();
  return std::make_unique<RemoteOperator>(node, builder);
}

}  // namespace twinleaf::execution

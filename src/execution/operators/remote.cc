#include <absl/functional/function_ref.h>

#include <algorithm>
#include <string>
#include <variant>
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
  // Other transactions take the candidates of SKIP LOCKED while a page is consumed, and only a
  // new page skips their rows. So each stream returns a part of the limit, which grows slowly.
  static constexpr int64_t kClaimedRowsPerPageRow = 3;
  static constexpr int64_t kCandidatePageSizeIncrement = 2;

  Status ReadPages(const plan::Pagination& pagination, Frame& frame, RowConsumer consume) const {
    Value last_key = Value::Null();
    int64_t size = pagination.first_page_size != 0 ? pagination.first_page_size : kFirstPageSize;
    if (pagination.claim_limit) {
      TL_ASSIGN_OR_RETURN(const uint64_t limit, EvaluateLimitEnd(*pagination.claim_limit, frame));
      size = std::min(kMaxPageSize, 1 + static_cast<int64_t>(limit / kClaimedRowsPerPageRow));
    }
    while (true) {
      frame[pagination.previous_key] = last_key;
      frame[pagination.page_size] = Value::Int(size);
      TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                          call_.Start(frame, frame.is_single_call()));
      // The merged rows have no gap until a stream has returned its last row of a full page.
      std::vector<int64_t> row_counts(result->GetStreamCount());
      bool has_next_page = false;
      Status status = MergeStreams(*result, frame, [&](size_t stream) -> Status {
        if (++row_counts[stream] < size) return consume();
        last_key = frame[pagination.key];
        TL_RETURN_IF_ERROR(consume());
        has_next_page = true;
        return StopRows();
      });
      if (!has_next_page) return status;
      const int64_t growth_factor = size < kFirstPageSize ? 2 : 4;
      size = std::min(
          pagination.claim_limit ? size + kCandidatePageSizeIncrement : growth_factor * size,
          kMaxPageSize);
    }
  }

  Status ReadRows(Frame& frame, RowConsumer consume) const {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result, call_.Start(frame, frame.is_single_call()));
    if (!node_.merge_keys.empty() && result->GetStreamCount() > 1) {
      return MergeStreams(*result, frame, [&](size_t /*stream*/) { return consume(); });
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

  Status MergeStreams(access::CallResult& result, Frame& frame,
                      absl::FunctionRef<Status(size_t stream)> consume) const {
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
      TL_RETURN_IF_ERROR(consume(head.stream));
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
  if (builder.remote_factory()) return builder.remote_factory()(node);
  if (node.route.locks_all_copies) builder.NoteLockOfAllCopies();
  return std::make_unique<RemoteOperator>(node, builder);
}

}  // namespace twinleaf::execution

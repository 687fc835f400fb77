#ifndef TWINLEAF_TRANSACTION_CLIENT_READ_RESULT_H_
#define TWINLEAF_TRANSACTION_CLIENT_READ_RESULT_H_

#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "base/node_memory.h"
#include "transaction/client/session_state.h"

namespace twinleaf::transaction {

// The streams of a read-only call, and their flow control. The window of a stream doubles with each
// chunk that is read, as far as the memory budget allows, so the unread streams stay small.
class ReadResult final : public access::CallResult {
 public:
  explicit ReadResult(SessionState* session)
      : session_(session), batch_(session->router, &session->waiter) {}

  size_t GetStreamCount() const override { return batch_.requests().size(); }
  StatusOr<std::string_view> ReadChunk(size_t stream_index) override;

  // Accounts for a long result, or fails with errors::kOutOfMemory. Called once every request has a
  // reply, with their Call::window_size.
  Status ReserveWindows(size_t window_size);

  RequestBatch& batch() { return batch_; }

 private:
  struct Stream {
    size_t window_size = 0;
    size_t reserved_size = 0;  // Its part of `stream_memory_`.
    bool is_being_read = false;
    MemoryReservation joined_chunk_memory;
  };

  Status JoinChunkParts(size_t stream_index);
  // Sets the request's `current_chunk`, which is empty at the end of the stream.
  Status ReceiveChunk(size_t stream_index);
  void GrowWindow(Stream& stream);
  bool TryReserve(Stream& stream, size_t size);

  SessionState* session_;
  RequestBatch batch_;
  std::vector<Stream> streams_;  // Empty for a short result.
  size_t active_stream_count_ = 0;
  StreamReservation stream_memory_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_READ_RESULT_H_

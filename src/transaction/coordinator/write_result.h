#ifndef TWINLEAF_TRANSACTION_COORDINATOR_WRITE_RESULT_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_WRITE_RESULT_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "access/data_session.h"
#include "base/node_memory.h"
#include "transaction/coordinator/session_state.h"

namespace twinleaf::transaction {

// The outputs of a write call. A long one is fetched from its leaf as it is read.
class WriteResult final : public access::CallResult {
 public:
  WriteResult(SessionState* session, size_t stream_count)
      : session_(*session), streams_(stream_count) {}

  size_t GetStreamCount() const override { return streams_.size(); }
  StatusOr<std::string_view> ReadChunk(size_t stream_index) override;

  // Takes the outputs of the successful `request`, which is a part of the call `call_number`.
  void TakeOutputs(uint64_t call_number, Request& request);

  std::string* GetLastChunk(size_t stream_index) { return &streams_[stream_index].last_chunk; }

 private:
  struct Stream {
    std::string last_chunk;
    bool has_ended = false;
    // See FetchOutput.
    PartitionId partition = 0;
    uint64_t part_count = 0;
    uint64_t next_part_index = 0;
    std::string fetched_chunk;
    MemoryReservation memory;
  };

  Status FetchChunk(Stream& stream);

  SessionState& session_;
  uint64_t call_number_ = 0;
  List<Stream> streams_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_WRITE_RESULT_H_

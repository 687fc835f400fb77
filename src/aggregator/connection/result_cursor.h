#ifndef TWINLEAF_AGGREGATOR_CONNECTION_RESULT_CURSOR_H_
#define TWINLEAF_AGGREGATOR_CONNECTION_RESULT_CURSOR_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "aggregator/connection/client_channel.h"
#include "aggregator/connection/message_memory.h"

namespace twinleaf::aggregator {

// The encoded rows of a prepared statement's result, which the client reads with COM_STMT_FETCH.
class ResultCursor {
 public:
  // `memory` must outlive the cursor.
  explicit ResultCursor(MessageMemory* memory) : memory_(memory) {}
  ResultCursor(const ResultCursor&) = delete;
  ResultCursor& operator=(const ResultCursor&) = delete;
  ~ResultCursor() { memory_->Resize(memory_->size() - counted_size_).IgnoreError(); }

  // Stores the row that `write` produces. Returns false if the cursor is now over its memory limit.
  bool AddRow(absl::FunctionRef<void(mysql::MessageWriter&)> write);

  // Sends the next `max_row_count` rows, or all that remain. Waits while the client is behind.
  Status SendRows(uint64_t max_row_count, ClientChannel& channel);

  uint64_t remaining_row_count() const { return remaining_row_count_; }

 private:
  MessageMemory* memory_;
  // Each row starts at sequence number zero.
  std::string packets_;
  size_t counted_size_ = 0;
  size_t sent_size_ = 0;
  uint64_t remaining_row_count_ = 0;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_CONNECTION_RESULT_CURSOR_H_

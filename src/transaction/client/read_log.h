#ifndef TWINLEAF_TRANSACTION_CLIENT_READ_LOG_H_
#define TWINLEAF_TRANSACTION_CLIENT_READ_LOG_H_

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "transaction/client/session_state.h"

namespace twinleaf::transaction {

// The read calls of a short transaction with their answers, so that they can be validated at
// another timestamp. It gives up on large and on streamed ones.
class ReadLog {
 public:
  // Sends a call, and waits for the first reply to each request of the batch.
  using Sender = absl::FunctionRef<Status(const Invocation&, RequestBatch&)>;

  // `batch` has the unread replies to `invocation`.
  void AddRead(std::shared_ptr<const access::Program> program, const Invocation& invocation,
               const RequestBatch& batch);
  // The transaction has depended on its snapshot in a way that the log does not describe.
  void MarkIncomplete();

  // Repeats all calls, and returns whether their answers are the same. `batch` is empty before and
  // after.
  bool ValidateReads(RequestBatch& batch, Sender send) const;

 private:
  struct Read {
    std::shared_ptr<const access::Program> program;
    std::string arguments;
    std::string answers;
  };

  std::vector<Read> reads_;
  size_t size_ = 0;
  bool is_complete_ = true;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_CLIENT_READ_LOG_H_

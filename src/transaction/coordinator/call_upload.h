#ifndef TWINLEAF_TRANSACTION_COORDINATOR_CALL_UPLOAD_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_CALL_UPLOAD_H_

#include <absl/functional/function_ref.h>

#include <cstddef>

#include "transaction/coordinator/request_batch.h"
#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

// Returns whether a call would occupy a link, or the loop that loads its program, for too long.
inline bool IsLargeCall(const access::Program& program, size_t argument_size) {
  return program.code.size() > size_t{32} << 10 || argument_size > size_t{1} << 20;
}

// Sends the call that `encode_call` writes, and its program, as CallPart messages, and suspends the
// fiber while the shard is behind. `request` is in flight. Returns early if it ends, or if the
// statement is interrupted; the caller then cancels it like any other.
void UploadCall(const access::Program& program, size_t argument_size,
                absl::FunctionRef<void(ByteWriter&)> encode_call, Request& request,
                StatementWaiter& waiter, io::WorkerPool& compute_workers);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_CALL_UPLOAD_H_

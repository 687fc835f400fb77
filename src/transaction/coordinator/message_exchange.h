#ifndef TWINLEAF_TRANSACTION_COORDINATOR_MESSAGE_EXCHANGE_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_MESSAGE_EXCHANGE_H_

#include <string>
#include <utility>

#include "base/errors.h"
#include "transaction/coordinator/request_batch.h"
#include "transaction/coordinator/session_state.h"

namespace twinleaf::transaction {

// Sends `message` and returns the chunk of its reply.
template <typename Message>
StatusOr<std::string> ExchangeMessage(SessionState& session, Link* link, Message message) {
  RequestBatch batch(session.router, &session.waiter);
  batch.AddTarget(link, 0);
  Request& request = batch.requests()[0];
  session.router->StartRequest(request);
  message.request_id = request.id;
  link->channel.Send(message);
  const Request* failed = batch.Wait(
      true, [](const Request& sent) { return !sent.has_reply; }, NeedsRerouting);
  TL_RETURN_IF_ERROR(session.waiter.interruption);
  if (failed != nullptr) {
    return MakeError(errors::kRetryable,
                     "a leaf with the transaction's snapshot or writes in partition {} has "
                     "failed; try again",
                     message.partition);
  }
  TL_RETURN_IF_ERROR(request.status);
  return request.outputs.empty() ? std::string() : std::move(request.outputs[0]);
}

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_MESSAGE_EXCHANGE_H_

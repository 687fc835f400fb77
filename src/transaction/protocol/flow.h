#ifndef TWINLEAF_TRANSACTION_PROTOCOL_FLOW_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_FLOW_H_

#include <cstdint>

#include "io/flow_id.h"
#include "transaction/protocol/codec.h"

// The terms of admission control that coordinators and shards share. See
// docs/internals/admission.md.
namespace twinleaf::transaction {

// The shape of a call is a hash of the first program of its transaction or statement. Programs that
// their coordinator has not seen before share one value, so that unique statements cannot multiply
// their share.
using io::FlowId;

// What a shard permits one link to send of one flow.
struct CallWindow {
  // The calls that may have been sent and not be known to have begun. Zero means the default.
  uint32_t limit = 0;
  // The shard is not overloaded, so statements beyond the limit wait instead of being refused.
  bool allows_burst = false;
  // The limit is zero for this time. It slows down a flow with more links than calls in its queue.
  uint32_t pause_microseconds = 0;
  TL_ENCODED_FIELDS(limit, allows_burst, pause_microseconds)
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_FLOW_H_

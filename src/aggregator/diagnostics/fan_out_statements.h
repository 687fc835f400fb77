#ifndef TWINLEAF_AGGREGATOR_DIAGNOSTICS_FAN_OUT_STATEMENTS_H_
#define TWINLEAF_AGGREGATOR_DIAGNOSTICS_FAN_OUT_STATEMENTS_H_

#include <span>
#include <vector>

#include "aggregator/peer_messages.pb.h"
#include "types/value.h"

// information_schema.FAN_OUT_STATEMENTS.
namespace twinleaf::aggregator {

// `replies` have the shapes of all threads.
std::vector<Row> ListFanOutStatements(std::span<const PeerReply> replies);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_DIAGNOSTICS_FAN_OUT_STATEMENTS_H_

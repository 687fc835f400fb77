#ifndef TWINLEAF_AGGREGATOR_DIAGNOSTICS_FAN_OUT_STATEMENTS_H_
#define TWINLEAF_AGGREGATOR_DIAGNOSTICS_FAN_OUT_STATEMENTS_H_

#include <cstdint>
#include <span>
#include <vector>

#include "aggregator/peer_messages.pb.h"
#include "aggregator/session/session.h"
#include "planner/fan_out_advice.h"
#include "types/value.h"

// information_schema.FAN_OUT_STATEMENTS.
namespace twinleaf::aggregator {

// `advice` is that of a new plan of `shape`.
void SetFanOutAdvice(const planner::FanOutAdvice& advice, uint64_t catalog_version,
                     StatementShape& shape);

// Counts an execution if its calls had at least as many targets as there are partitions.
void CountFanOut(uint64_t target_count, Session& session, StatementShape& shape);

// `replies` have the shapes of all threads.
std::vector<Row> ListFanOutStatements(std::span<const PeerReply> replies);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_DIAGNOSTICS_FAN_OUT_STATEMENTS_H_

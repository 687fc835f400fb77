#ifndef TWINLEAF_AGGREGATOR_DIAGNOSTICS_TABLE_VALUES_H_
#define TWINLEAF_AGGREGATOR_DIAGNOSTICS_TABLE_VALUES_H_

#include <string_view>
#include <vector>

#include "aggregator/session/session.h"

// What the tables about the server's activity share.
namespace twinleaf::aggregator {

// Sends `request` to all threads of all aggregators. Adds a warning if one does not answer.
std::vector<PeerReply> AskAllThreads(const PeerRequest& request, Session& session);

// Returns NULL if `text` is empty.
Value MakeOptionalString(std::string_view text);

// Returns the session's local time of `age` ago.
Value FormatPastTime(const Session& session, Duration age);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_DIAGNOSTICS_TABLE_VALUES_H_

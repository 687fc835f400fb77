#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_COLLATION_VERSION_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_COLLATION_VERSION_H_

#include <string_view>

#include "aggregator/session/session.h"

namespace twinleaf::aggregator {

// Fails if the connection or the statement `text` uses a collation that a node of the previous
// release could not decode in a plan or a definition.
Status CheckCollationVersions(std::string_view text, const Session& session);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_COLLATION_VERSION_H_

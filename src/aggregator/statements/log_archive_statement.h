#ifndef TWINLEAF_AGGREGATOR_STATEMENTS_LOG_ARCHIVE_STATEMENT_H_
#define TWINLEAF_AGGREGATOR_STATEMENTS_LOG_ARCHIVE_STATEMENT_H_

#include <cstdint>
#include <string_view>

#include "aggregator/statements/handlers.h"
#include "base/status.h"

// The caller has checked the privileges.
namespace twinleaf::aggregator {

// Archives the logs at `location` from now on, or stops if it is empty. Returns once all partitions
// are being archived. If they are not, it restores the previous setting and fails.
Status SetLogArchive(std::string_view location, Session& session);
Status SetLogArchiveExpiry(uint64_t seconds, Session& session);

// Sends the ranges of time that the archive has without a gap.
Status ShowLogArchive(const Request& request);

// Waits until the archive has the last records of the copies that have left their leaves since
// `before`, which was the map at `start_timestamp`. It adds a warning after a timeout.
Status WaitForLogOfRemovedLeaves(const topology::ClusterMap& before, uint64_t start_timestamp,
                                 Session& session);

// Tells a FORCE command which partitions the archive can restore.
Status AddBaseCopies(Session& session, topology::NodeChange& change);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_STATEMENTS_LOG_ARCHIVE_STATEMENT_H_

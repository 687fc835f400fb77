#ifndef TWINLEAF_MONITORING_PHASE_REPORT_H_
#define TWINLEAF_MONITORING_PHASE_REPORT_H_

#include <nlohmann/json.hpp>

#include "aggregator/aggregator_server.h"
#include "topology/cluster_map.h"

// One aggregator's time by phase, as JSON. docs/operations/monitoring.md describes the fields.
namespace twinleaf::monitoring {

// Returns the last minutes and the slow leaves, for the status page.
nlohmann::json BuildLatencyReport(const aggregator::LatencyHistory& history, MonotonicTime now);

// Returns the totals since the start, by the duration of the statements and by leaf.
nlohmann::json BuildPhaseReport(const aggregator::AggregatorServer& server,
                                const topology::ClusterMap& map);

}  // namespace twinleaf::monitoring

#endif  // TWINLEAF_MONITORING_PHASE_REPORT_H_

#ifndef TWINLEAF_MONITORING_METRICS_H_
#define TWINLEAF_MONITORING_METRICS_H_

#include <prometheus/metric_family.h>

#include <string>
#include <string_view>
#include <vector>

#include "aggregator/diagnostics/latency_history.h"
#include "aggregator/statistics.h"
#include "archive/statistics.h"
#include "topology/cluster_status.h"

namespace twinleaf::monitoring {

// The answer to one Prometheus scrape. docs/operations/monitoring.md lists the metrics.
class MetricSet {
 public:
  void AddNodeMetrics(const topology::ClusterMap& map);
  void AddServerMetrics(const aggregator::ServerStatistics& statistics);
  void AddPhaseMetrics(const aggregator::PhaseHistograms& histograms,
                       const std::vector<aggregator::SlowLeaf>& slow_leaves);
  void AddClusterMetrics(const topology::ClusterStatus& status);
  void AddLeafMetrics(const topology::ClusterStatus& status);
  void AddArchiveMetrics(const std::vector<const archive::Statistics*>& archivers);

  std::string Serialize() const;

 private:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  prometheus::ClientMetric& AddSample(std::string_view name, std::string_view help,
                                      prometheus::MetricType type, Labels labels);
  void AddGauge(std::string_view name, std::string_view help, double value, Labels labels = {});
  void AddCounter(std::string_view name, std::string_view help, double value, Labels labels = {});

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace twinleaf::monitoring

#endif  // TWINLEAF_MONITORING_METRICS_H_

#include "monitoring/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "monitoring/status_report.h"
#include "topology/failure_domains.h"
#include "topology/placement.h"

namespace twinleaf::monitoring {

void MetricSet::AddNodeMetrics(const topology::ClusterMap& map) {
  AddGauge("map_version", "The version of the cluster map that this node has.", map.version());
}

void MetricSet::AddServerMetrics(const aggregator::ServerStatistics& statistics) {
  constexpr auto& kBounds = aggregator::DurationHistogram::kUpperBoundsMicroseconds;
  const auto add_histogram = [&](const char* name, const char* help,
                                 const aggregator::DurationHistogram& source,
                                 std::vector<prometheus::ClientMetric::Label> labels = {}) {
    auto& histogram =
        AddSample(name, help, prometheus::MetricType::Histogram, std::move(labels)).histogram;
    histogram.sample_sum = source.total_nanoseconds.value() / 1e9;
    for (size_t j = 0; j < source.buckets.size(); ++j) {
      histogram.sample_count += source.buckets[j].value();
      histogram.bucket.push_back(
          {histogram.sample_count, j < kBounds.size() ? kBounds[j] / 1e6 : INFINITY});
    }
  };
  for (size_t i = 0; i < statistics.statements.size(); ++i) {
    add_histogram("statement_duration_seconds", "The duration of statements.",
                  statistics.statements[i],
                  {{"class", std::string(aggregator::kStatementClassNames[i])}});
  }
  add_histogram("binlog_lag_seconds",
                "The time from a commit until a reader of the binary log is sent it.",
                statistics.binary_log_lag);
  add_histogram("binlog_index_lag_seconds", "The delay of the binary log's index of files.",
                statistics.binary_log_index_lag);
  AddGauge("standby_lag_seconds", "On the master of a standby, the age of the applied state.",
           statistics.standby_lag_microseconds.value() / 1e6);
  AddGauge("binlog_readers", "Connections that read the binary log.",
           statistics.binary_log_reader_count.value());
  for (const auto& [kind, counter] : {std::pair("retryable", &statistics.retryable_error_count),
                                      {"outcome_unknown", &statistics.unknown_outcome_count},
                                      {"other", &statistics.other_error_count}}) {
    AddCounter("statement_errors_total", "Statements that failed.", counter->value(),
               {{"kind", kind}});
  }
  AddCounter("plan_cache_misses_total", "Statements that had to be planned.",
             statistics.planned_statement_count.value());
  AddGauge("connections", "Open client connections.", statistics.open_connection_count.value());
  AddCounter("connections_accepted_total", "Client connections that were accepted.",
             statistics.accepted_connection_count.value());
  AddCounter("connections_refused_total", "Client connections that were refused.",
             statistics.refused_connection_count.value());
  AddCounter("login_failures_total", "Logins that failed.", statistics.failed_login_count.value());
}

void MetricSet::AddPhaseMetrics(const aggregator::PhaseHistograms& histograms,
                                const std::vector<aggregator::SlowLeaf>& slow_leaves) {
  for (size_t i = 0; i < histograms.size(); ++i) {
    const std::string class_name(aggregator::kStatementClassNames[i]);
    const aggregator::PhaseHistogram::Bucket sum = histograms[i].SumBuckets();
    AddCounter("statements_total", "Statements that have ended.", sum.count.value(),
               {{"class", class_name}});
    for (size_t phase = 0; phase < kPhaseCount; ++phase) {
      AddCounter("statement_phase_seconds_total", "The time of those statements, by phase.",
                 sum.nanoseconds[phase].value() / 1e9,
                 {{"class", class_name}, {"phase", std::string(kPhaseNames[phase])}});
    }
  }
  for (const aggregator::SlowLeaf& leaf : slow_leaves) {
    AddGauge("slow_leaf_delay_seconds",
             "The mean delay of the requests of a leaf that is much slower than the others.",
             std::chrono::duration<double>(leaf.delay).count(),
             {{"leaf", leaf.name},
              {"phase", std::string(kPhaseNames[static_cast<size_t>(leaf.phase)])}});
  }
}

void MetricSet::AddClusterMetrics(const topology::ClusterStatus& status) {
  const topology::ClusterState& state = status.map->state();
  AddGauge("master_available", "Whether a master with a quorum answers.", status.master_id != 0);
  AddGauge("partitions", "All partitions.", status.partitions.size());
  AddGauge("partitions_unavailable", "Partitions that refuse service.",
           status.CountUnavailablePartitions());
  AddGauge("partitions_single_copy", "Partitions that serve with one copy.",
           status.CountSingleCopyPartitions());
  AddGauge("partitions_witness_log_gap",
           "Partitions with acknowledged writes that only one leaf has, because witnesses were "
           "full or have failed.",
           std::ranges::count_if(state.partitions(), &topology::Partition::has_witness_log_gap));
  AddGauge("failure_domains_critical", "Failure domains whose loss would stop service.",
           std::ranges::count_if(topology::AnalyzeFailureDomains(status), [](const auto& entry) {
             return !entry.second.outage_cause.empty();
           }));
  AddGauge("partitions_unsettled", "Partitions whose copies are not where they belong.",
           topology::CountUnsettledPartitions(state));
  for (const auto& [role, name] :
       {std::pair(topology::Node::AGGREGATOR, "aggregator"), {topology::Node::LEAF, "leaf"}}) {
    uint32_t unreachable_count = 0;
    uint32_t degraded_count = 0;
    for (const topology::Node& node : state.nodes()) {
      unreachable_count += node.role() == role && !status.map_versions.contains(node.id());
      degraded_count += node.role() == role && node.is_degraded();
    }
    AddGauge("nodes_unreachable", "Nodes that do not answer.", unreachable_count, {{"role", name}});
    AddGauge("nodes_degraded", "Nodes with a starved CPU or faulty storage.", degraded_count,
             {{"role", name}});
  }
  for (const topology::Node& node : state.nodes()) {
    if (const auto offset = status.FindClockOffsetMicroseconds(node.id())) {
      AddGauge("clock_offset_seconds", "How far the node's wall clock is ahead of the master's.",
               *offset / 1e6, {{"node", node.name()}});
    }
  }
}

void MetricSet::AddLeafMetrics(const topology::ClusterStatus& status) {
  for (const auto& [id, leaf] : SummarizeLeaves(status)) {
    const Labels labels = {{"leaf", leaf.node->name()}};
    AddGauge("leaf_up", "Whether the leaf answers.", leaf.is_reachable, labels);
    AddGauge("leaf_primary_partitions", "Partitions of which the leaf is the primary.",
             leaf.primary_count, labels);
    AddGauge("leaf_catch_up_remaining_bytes", "What the leaf has still to copy.",
             leaf.total_bytes - std::min(leaf.copied_bytes, leaf.total_bytes), labels);
    if (!leaf.is_reachable) continue;
    const topology::NodeHealth& health = status.health_reports.at(id);
    AddGauge("leaf_scheduling_delay_seconds", "How late the leaf's control thread runs.",
             health.scheduling_delay_microseconds() / 1e6, labels);
    AddGauge("leaf_log_sync_seconds", "The mean duration of recent log writes.",
             health.log_sync_microseconds() / 1e6, labels);
    AddGauge("leaf_write_stalled", "Whether the leaf refuses writes until compaction catches up.",
             health.is_write_stalled(), labels);
    AddCounter("leaf_requests_total", "Requests that the leaf has answered.",
               leaf.load.request_count(), labels);
    AddCounter("leaf_request_seconds_total",
               "The time from their arrival to their answer, without waits for the replica.",
               leaf.GetOwnMicroseconds() / 1e6, labels);
    for (const Phase phase : kLeafPhases) {
      auto phase_labels = labels;
      phase_labels.push_back({"phase", std::string(kPhaseNames[static_cast<size_t>(phase)])});
      AddCounter("leaf_phase_seconds_total", "The time of those requests, by phase.",
                 leaf.GetPhaseMicroseconds(phase) / 1e6, phase_labels);
    }
    AddCounter("leaf_shed_requests_total", "Requests that the leaf refused under overload.",
               leaf.load.shed_request_count(), labels);
    for (const auto& [cause, count] : leaf.load.refusal_counts()) {
      auto cause_labels = labels;
      cause_labels.insert(cause_labels.end(), {"cause", cause});
      AddCounter("leaf_refusals_total", "The shed requests, by cause.", count, cause_labels);
    }
  }
}

void MetricSet::AddArchiveMetrics(const std::vector<const archive::Statistics*>& archivers) {
  archive::Statistics total;
  for (const archive::Statistics* archiver : archivers) {
    total.lag_microseconds = std::max<uint64_t>(total.lag_microseconds, archiver->lag_microseconds);
    total.written_byte_count += archiver->written_byte_count;
    total.failure_count += archiver->failure_count;
    total.gap_count += archiver->gap_count;
  }
  AddGauge("log_archive_lag_seconds", "The age of the last moment that the leaf has archived.",
           total.lag_microseconds / 1e6);
  AddGauge("log_archive_gaps", "Gaps in the archive. Only the primary of partition 0 counts them.",
           total.gap_count);
  AddCounter("log_archive_written_bytes_total", "What the leaf has written to the log archive.",
             total.written_byte_count);
  AddCounter("log_archive_failures_total", "Failed attempts to write or maintain the log archive.",
             total.failure_count);
}

std::string MetricSet::Serialize() const {
  return prometheus::TextSerializer().Serialize(families_);
}

prometheus::ClientMetric& MetricSet::AddSample(std::string_view name, std::string_view help,
                                               prometheus::MetricType type, Labels labels) {
  const std::string full_name = "twinleaf_" + std::string(name);
  auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    family = families_.insert(family, {full_name, std::string(help), type});
  }
  prometheus::ClientMetric& sample = family->metric.emplace_back();
  sample.label = std::move(labels);
  return sample;
}

void MetricSet::AddGauge(std::string_view name, std::string_view help, double value,
                         Labels labels) {
  AddSample(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void MetricSet::AddCounter(std::string_view name, std::string_view help, double value,
                           Labels labels) {
  AddSample(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value = value;
}

}  // namespace twinleaf::monitoring

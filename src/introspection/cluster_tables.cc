// The tables that describe nodes, partitions and background work.

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>
#include <functional>
#include <map>

#include "ddl/jobs/job.h"
#include "ddl/recovery/data_loss_report.h"
#include "execution/views/view_merge.h"
#include "introspection/virtual_table.h"
#include "planner/views/view_binding.h"
#include "topology/cluster_event.h"
#include "topology/failure_domains.h"
#include "topology/placement.h"

namespace twinleaf::introspection {
namespace {

using topology::ClusterStatus;
using topology::Node;

Cell GetNodeName(const topology::ClusterMap& map, NodeId id) {
  const Node* node = map.FindNode(id);
  return node == nullptr ? Cell(std::nullopt) : node->name();
}

std::string_view GetNodeState(const ClusterStatus& status, const Node& node) {
  if (node.is_degraded() && status.map_versions.contains(node.id())) return "degraded";
  if (node.is_down()) return "offline";
  if (!status.map_versions.contains(node.id())) return "unresponsive";
  return node.is_stopping() ? "stopping" : "online";
}

// Returns NULL if the node has no report.
template <typename Report, typename Projection>
Cell GetReportField(const std::map<NodeId, Report>& reports, NodeId id, Projection projection) {
  const auto found = reports.find(id);
  return found == reports.end() ? Cell(std::nullopt) : std::invoke(projection, found->second);
}

Cell GetMapVersion(const ClusterStatus& status, const Node& node) {
  return GetReportField(status.map_versions, node.id(), std::identity());
}

Cell GetClusterVersion(const ClusterStatus& status, const Node& node) {
  return GetReportField(status.cluster_versions, node.id(), std::identity());
}

// These two are NULL for a node that last ran a release before 0.4.0.
Cell GetRelease(const Node& node) { return NullUnless(!node.release().empty(), node.release()); }

Cell GetMaxClusterVersion(const Node& node) {
  return NullUnless(node.max_cluster_version() != 0, node.max_cluster_version());
}

Cell GetClockOffset(const ClusterStatus& status, const Node& node) {
  const std::optional<int64_t> offset = status.FindClockOffsetMicroseconds(node.id());
  return NullUnless(offset.has_value(), Value::Int(offset.value_or(0)));
}

std::string_view FormatIsVoter(const topology::ClusterMap& map, const Node& node) {
  return FormatBoolean(std::ranges::count(map.state().voter_ids(), node.id()) != 0);
}

Cell FormatUtcTime(int64_t microseconds) {
  return NullUnless(microseconds != 0,
                    absl::FormatTime("%Y-%m-%d %H:%M:%E6S", absl::FromUnixMicros(microseconds),
                                     absl::UTCTimeZone()));
}

void GenerateLeaves(MetadataSource& source, RowWriter& writer) {
  struct CopyCounts {
    uint32_t primary = 0;
    uint32_t replica = 0;
    uint32_t stale = 0;
  };
  const ClusterStatus& status = source.GetClusterStatus();
  std::map<NodeId, uint64_t> request_rates;
  for (const topology::PartitionStatus& partition : status.partitions) {
    for (const auto& [node_id, copy] : partition.copies) {
      if (copy.has_requests_per_second()) request_rates[node_id] += copy.requests_per_second();
    }
  }
  std::map<NodeId, CopyCounts> counts;
  for (const topology::Partition& partition : status.map->state().partitions()) {
    for (const topology::Copy& copy : partition.copies()) {
      CopyCounts& count = counts[copy.node_id()];
      ++(copy.node_id() == partition.primary_node_id() ? count.primary
         : copy.in_sync()                              ? count.replica
                                                       : count.stale);
    }
  }
  for (const Node* leaf : topology::GetLeavesByName(status.map->state())) {
    const CopyCounts& count = counts[leaf->id()];
    writer.AddRow(
        {leaf->name(), leaf->address(), GetNodeState(status, *leaf),
         absl::AsciiStrToLower(Node::Assignment_Name(leaf->assignment())),
         GetNodeName(*status.map, leaf->partner_id()), leaf->failure_domain(), count.primary,
         count.replica, count.stale, FormatIsVoter(*status.map, *leaf),
         GetMapVersion(status, *leaf), GetClockOffset(status, *leaf), GetRelease(*leaf),
         GetClusterVersion(status, *leaf), GetMaxClusterVersion(*leaf),
         GetReportField(status.disk_usages, leaf->id(), &topology::DiskUsage::stored_bytes),
         GetReportField(request_rates, leaf->id(), std::identity()),
         GetReportField(status.health_reports, leaf->id(), &topology::NodeHealth::cpu_percent),
         GetReportField(status.disk_usages, leaf->id(), &topology::DiskUsage::free_bytes)});
  }
}

void GenerateAggregators(MetadataSource& source, RowWriter& writer) {
  const ClusterStatus& status = source.GetClusterStatus();
  std::vector<const Node*> aggregators;
  for (const Node& node : status.map->state().nodes()) {
    if (node.role() == Node::AGGREGATOR) aggregators.push_back(&node);
  }
  std::ranges::sort(aggregators, {}, [](const Node* node) {
    return std::pair<size_t, std::string_view>(node->name().size(), node->name());
  });
  for (const Node* node : aggregators) {
    writer.AddRow({node->name(), node->address(), node->mysql_address(),
                   GetNodeState(status, *node), node->id() == status.master_id ? "master" : "child",
                   node->failure_domain(), FormatIsVoter(*status.map, *node),
                   GetMapVersion(status, *node), GetClockOffset(status, *node), GetRelease(*node),
                   GetClusterVersion(status, *node), GetMaxClusterVersion(*node)});
  }
}

void GenerateFailureDomains(MetadataSource& source, RowWriter& writer) {
  for (const auto& [name, domain] : topology::AnalyzeFailureDomains(source.GetClusterStatus())) {
    const bool is_survivable = domain.outage_cause.empty();
    writer.AddRow({name, domain.aggregator_count, domain.leaf_count, domain.voter_count,
                   domain.sole_partition_count, FormatBoolean(is_survivable),
                   NullUnless(!is_survivable, domain.outage_cause)});
  }
}

std::string_view GetPartitionState(const topology::PartitionStatus& partition) {
  if (!partition.is_serving) return "unavailable";
  return partition.live_copy_count < 2 ? "single copy" : "healthy";
}

void GeneratePartitions(MetadataSource& source, RowWriter& writer) {
  const ClusterStatus& status = source.GetClusterStatus();
  for (PartitionId id = 0; id < status.partitions.size(); ++id) {
    const topology::Partition& partition = status.map->GetPartition(id);
    const topology::PartitionStatus& report = status.partitions[id];
    // While a partition moves it has more than one other copy; an in-sync one is reported first.
    const topology::Copy* replica = nullptr;
    for (const topology::Copy& copy : partition.copies()) {
      if (copy.node_id() == partition.primary_node_id()) continue;
      if (replica == nullptr || (copy.in_sync() && !replica->in_sync())) replica = &copy;
    }
    const auto primary_report = report.copies.find(partition.primary_node_id());
    const bool has_primary_report = primary_report != report.copies.end();
    const topology::CopyStatus& primary =
        has_primary_report ? primary_report->second : topology::CopyStatus::default_instance();
    uint64_t copied_bytes = 0;
    for (const auto& [node_id, copy] : report.copies) copied_bytes += copy.copied_bytes();
    writer.AddRow({id, GetPartitionState(report),
                   GetNodeName(*status.map, partition.primary_node_id()),
                   GetNodeName(*status.map, replica == nullptr ? 0 : replica->node_id()),
                   FormatBoolean(replica != nullptr && replica->in_sync()), partition.epoch(),
                   NullUnless(has_primary_report, primary.committed_lsn()), copied_bytes,
                   NullUnless(primary.has_data_bytes(), primary.data_bytes()),
                   NullUnless(primary.has_requests_per_second(), primary.requests_per_second())});
  }
}

void GenerateEvents(MetadataSource& source, RowWriter& writer) {
  const topology::ClusterMapPointer map = source.GetMap();
  const bool can_read_all_tables = source.session().IsReadable("*", "*");
  for (const topology::ClusterEvent& event : map->state().events()) {
    writer.AddRow({FormatUtcTime(event.time_microseconds()), event.map_version(), event.kind(),
                   event.node_name(),
                   can_read_all_tables ? event.detail() : topology::GetPublicDetail(event)});
  }
}

void GenerateDataLoss(MetadataSource& source, RowWriter& writer) {
  const topology::ClusterMapPointer map = source.GetMap();
  const auto reports = ddl::ListDataLossReports(map->state().catalog());
  if (!reports.ok()) return;
  for (const ddl::DataLossReport& report : *reports) {
    const ddl::LossSummary loss = ddl::SummarizeLoss(report);
    const bool is_complete =
        &report != &reports->back() ||
        !map->state().catalog().entries().contains(ddl::kOpenDataLossReportKey);
    for (const auto& finding : report.findings()) {
      const bool has_table = !finding.table_name().empty();
      if (has_table && !source.IsListed(finding.database(), finding.table_name())) continue;
      writer.AddRow({report.id(),
                     absl::AsciiStrToLower(ddl::DataLossReport::Finding::Kind_Name(finding.kind())),
                     NullUnless(has_table, finding.database()),
                     NullUnless(has_table, finding.table_name()), loss.partitions,
                     FormatUtcTime(loss.begin_microseconds), FormatUtcTime(loss.end_microseconds),
                     FormatBoolean(is_complete), ddl::DescribeFinding(report, loss, finding)});
    }
  }
}

std::string DescribeCurrentTask(const ddl::Job& job) {
  if (job.is_queued()) return "wait for other jobs";
  if (job.owner_node_id() != 0) return "copy rows";
  if (job.steps(0).tasks().empty()) return "wait for older transactions";
  const ddl::RowTask& task = job.steps(0).tasks(0);
  std::string text = absl::AsciiStrToLower(ddl::RowTask::Kind_Name(task.kind()));
  std::ranges::replace(text, '_', ' ');
  return std::string(absl::StripAsciiWhitespace(text + " " + task.name()));
}

// The message can quote stored values.
std::string DescribeJobError(const ddl::Job& job, const SessionSource& session) {
  const Status error = ddl::DecodeStatus(job.step_error().empty() ? job.error() : job.step_error());
  if (session.IsReadable(job.database(), job.table_name())) return std::string(GetMessage(error));
  return fmt::format("Error {}; its message needs the SELECT privilege",
                     GetErrorCode(error).number);
}

void AddJob(const ddl::Job& job, uint32_t partition_count, const SessionSource& session,
            RowWriter& writer) {
  uint64_t row_count = job.row_count();
  uint32_t finished_count = job.cursors().empty() ? 0 : partition_count;
  for (const ddl::Cursor& cursor : job.cursors()) {
    row_count += cursor.row_count();
    finished_count -= cursor.end_partition() - cursor.partition();
  }
  const bool has_ended = ddl::HasEnded(job);
  writer.AddRow({job.id(), job.operation(), job.database(),
                 NullUnless(!job.table_name().empty(), job.table_name()),
                 absl::AsciiStrToLower(ddl::Job::State_Name(job.state())),
                 has_ended ? Cell(std::nullopt) : DescribeCurrentTask(job), job.steps_size(),
                 row_count, NullUnless(!has_ended, 100 * finished_count / partition_count),
                 FormatUtcTime(job.start_time_microseconds()),
                 FormatUtcTime(job.end_time_microseconds()),
                 job.error().empty() && job.step_error().empty() ? Cell(std::nullopt)
                                                                 : DescribeJobError(job, session)});
}

void GenerateSchemaJobs(MetadataSource& source, RowWriter& writer) {
  const topology::ClusterMapPointer map = source.GetMap();
  const StatusOr<ddl::JobMap> jobs = ddl::DecodeJobs(map->state().catalog());
  writer.Fail(jobs.status());
  if (!jobs.ok()) return;
  for (const auto& [id, job] : *jobs) {
    if (source.IsListed(job.database(), job.table_name()))
      AddJob(job, map->partition_count(), source.session(), writer);
  }
}

Status AddMaterializedView(const catalog::View& view, MetadataSource& source, RowWriter& writer) {
  const catalog::TablePointer table = source.catalog().FindTable(view.materialized_table_id);
  const auto& views = table->materialized_views;
  const auto position =
      std::ranges::find(views, view.name, &catalog::MaterializedView::name) - views.begin();
  TL_ASSIGN_OR_RETURN(const plan::ViewDefinition definition,
                      planner::BindMaterializedView(table, position));
  access::DataClient& client = source.session().GetDataClient();
  TL_ASSIGN_OR_RETURN(const execution::ViewStatus status,
                      execution::ReadViewStatus(client, definition));
  const bool is_ready =
      views[position].is_readable && status.built_partition_count == client.GetPartitionCount();
  writer.AddRow({view.database, view.name,
                 NullUnless(source.session().IsVisible(table->database, table->name), table->name),
                 is_ready ? "ready" : "building", status.built_partition_count,
                 status.unmerged_entry_count});
  return OkStatus();
}

void GenerateMaterializedViews(MetadataSource& source, RowWriter& writer) {
  for (const catalog::View* view : source.ListViews()) {
    if (view->materialized_table_id != 0 && writer.status().ok())
      writer.Fail(AddMaterializedView(*view, source, writer));
  }
}

constexpr VirtualTable kClusterTables[] = {
    {"LEAVES",
     "NAME ADDRESS STATE ASSIGNMENT PARTNER FAILURE_DOMAIN PRIMARY_COUNT:int REPLICA_COUNT:int "
     "STALE_COPY_COUNT:int IS_VOTER MAP_VERSION:int CLOCK_OFFSET_MICROSECONDS:signed "
     "RELEASE_VERSION CLUSTER_VERSION:int MAX_CLUSTER_VERSION:int DATA_BYTES:int "
     "REQUESTS_PER_SECOND:int CPU_PERCENT:int FREE_DISK_BYTES:int",
     GenerateLeaves},
    {"AGGREGATORS",
     "NAME ADDRESS MYSQL_ADDRESS STATE ROLE FAILURE_DOMAIN IS_VOTER MAP_VERSION:int "
     "CLOCK_OFFSET_MICROSECONDS:signed "
     "RELEASE_VERSION CLUSTER_VERSION:int MAX_CLUSTER_VERSION:int",
     GenerateAggregators},
    {"FAILURE_DOMAINS",
     "NAME AGGREGATOR_COUNT:int LEAF_COUNT:int VOTER_COUNT:int SOLE_PARTITION_COUNT:int "
     "IS_LOSS_SURVIVABLE OUTAGE_CAUSE",
     GenerateFailureDomains},
    {"CLUSTER_PARTITIONS",
     "PARTITION_ID:int STATE PRIMARY_LEAF REPLICA_LEAF IS_REPLICA_IN_SYNC EPOCH:int "
     "COMMITTED_LSN:int COPIED_BYTES:int DATA_BYTES:int REQUESTS_PER_SECOND:int",
     GeneratePartitions},
    {"CLUSTER_EVENTS", "EVENT_TIME:time MAP_VERSION:int KIND NODE DETAIL", GenerateEvents},
    {"DATA_LOSS",
     "FORCE_ID:int KIND TABLE_SCHEMA:name TABLE_NAME:name PARTITIONS START_TIME:time "
     "END_TIME:time IS_COMPLETE DETAIL",
     GenerateDataLoss},
    {"SCHEMA_JOBS",
     "JOB_ID:int OPERATION TABLE_SCHEMA:name TABLE_NAME:name STATE CURRENT_TASK "
     "REMAINING_STEP_COUNT:int PROCESSED_ROW_COUNT:int TASK_PERCENT:int START_TIME:time "
     "END_TIME:time "
     "ERROR",
     GenerateSchemaJobs},
    {"MATERIALIZED_VIEWS",
     "TABLE_SCHEMA:name TABLE_NAME:name SOURCE_TABLE_NAME:name STATE BUILT_PARTITION_COUNT:int "
     "UNMERGED_ENTRY_COUNT:int",
     GenerateMaterializedViews},
};

}  // namespace

std::span<const VirtualTable> GetClusterTables() { return kClusterTables; }

}  // namespace twinleaf::introspection

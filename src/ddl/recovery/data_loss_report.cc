#include "ddl/recovery/data_loss_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <span>

#include "base/identifiers.h"
#include "catalog/entry_format.h"
#include "types/format.h"

namespace twinleaf::ddl {
namespace {

using Finding = DataLossReport::Finding;

constexpr std::string_view kReportKeyPrefix = "data_loss/";
constexpr size_t kMaxTableCountPerWarning = 50;

std::string FormatRanges(const std::set<PartitionId>& ids) {
  std::string text;
  for (const PartitionId id : ids) {
    if (id == 0 || !ids.contains(id - 1)) {
      text += fmt::format("{}{}", text.empty() ? "" : ", ", id);
    } else if (!ids.contains(id + 1)) {
      text += fmt::format("-{}", id);
    }
  }
  return text;
}

std::string FormatTime(int64_t microseconds) {
  const DateTime time = DateTime::FromEpochMicroseconds(microseconds).value_or(DateTime());
  return FormatValue(Value::FromDateTime(time), DataType::Temporal(TypeId::kDateTime, 6));
}

std::string FormatInterval(const LossSummary& loss) {
  const std::string end = FormatTime(loss.end_microseconds);
  return loss.begin_microseconds == 0
             ? fmt::format("before {} UTC", end)
             : fmt::format("between {} and {} UTC", FormatTime(loss.begin_microseconds), end);
}

std::string FormatTableName(const Finding& finding) {
  return fmt::format("'{}.{}'", finding.database(), finding.table_name());
}

std::string DescribeLostWrites(const LossSummary& loss, std::span<const std::string> table_names) {
  return fmt::format("Partitions {} may have lost the writes {} to {}", loss.partitions,
                     FormatInterval(loss), fmt::join(table_names, ", "));
}

}  // namespace

std::string MakeDataLossReportKey(uint64_t id) { return fmt::format("{}{}", kReportKeyPrefix, id); }

StatusOr<std::vector<DataLossReport>> ListDataLossReports(const topology::CatalogState& catalog) {
  std::vector<DataLossReport> reports;
  for (const auto& [key, value] : catalog.entries()) {
    if (!key.starts_with(kReportKeyPrefix)) continue;
    TL_ASSIGN_OR_RETURN(reports.emplace_back(), catalog::ParseEntry<DataLossReport>(value));
  }
  std::ranges::sort(reports, {}, &DataLossReport::id);
  return reports;
}

LossSummary SummarizeLoss(const DataLossReport& report) {
  LossSummary loss{.begin_microseconds = INT64_MAX};
  std::set<PartitionId> partition_ids;
  for (const DataLossReport::Interval& interval : report.intervals()) {
    partition_ids.insert(interval.partition_id());
    loss.begin_timestamp = std::min(loss.begin_timestamp, interval.begin_timestamp());
    loss.begin_microseconds = std::min(loss.begin_microseconds, interval.begin_microseconds());
    loss.end_microseconds = std::max(loss.end_microseconds, interval.end_microseconds());
  }
  loss.partitions = FormatRanges(partition_ids);
  return loss;
}

std::string DescribeFinding(const DataLossReport& report, const LossSummary& loss,
                            const Finding& finding) {
  const std::string table_name = FormatTableName(finding);
  const std::string row_table = fmt::format("'{}.{}'", kRecoveryDatabase, report.row_table_name());
  switch (finding.kind()) {
    case Finding::LOST_WRITES:
      return DescribeLostWrites(loss, {&table_name, 1});
    case Finding::MOVED_ROWS:
      return fmt::format(
          "Rows of table {} whose keys changed {} may be missing or exist twice; compare the table "
          "with a backup",
          table_name, FormatInterval(loss));
    case Finding::CUT_TRANSACTIONS:
      return fmt::format(
          "Table {} keeps {} row changes of transactions {} that have lost their other parts; {} "
          "lists up to {} such changes",
          table_name, finding.row_count(), FormatInterval(loss), row_table, kMaxCutRowCount);
    case Finding::CUT_LOAD:
      return fmt::format("Table {} may keep only a part of the rows that were loaded {}",
                         table_name, FormatInterval(loss));
    case Finding::IN_DOUBT_TRANSACTIONS:
      return finding.table_name().empty()
                 ? fmt::format("The outcome of transactions was in doubt; {} lists them", row_table)
                 : fmt::format(
                       "The outcome of {} row changes of table {} was in doubt; {} lists them",
                       finding.row_count(), table_name, row_table);
    case Finding::UNVERIFIED_WRITES:
      return fmt::format(
          "The disk image of partitions {} predates a failover whose log position is unknown, "
          "so its last writes {} may include some that got error 1213",
          FormatRanges({finding.partition_ids().begin(), finding.partition_ids().end()}),
          FormatInterval(loss));
    default:
      return fmt::format(
          "The logs of partitions {} lack some of the commits {}, so transactions may remain in "
          "part without being listed",
          FormatRanges({finding.partition_ids().begin(), finding.partition_ids().end()}),
          FormatInterval(loss));
  }
}

std::vector<std::string> ListNewWarnings(const DataLossReport& report) {
  const LossSummary loss = SummarizeLoss(report);
  std::vector<std::string> warnings;
  std::vector<std::string> table_names;
  for (const Finding& finding : report.findings()) {
    if (finding.is_announced()) continue;
    if (finding.kind() == Finding::LOST_WRITES) {
      table_names.push_back(FormatTableName(finding));
    } else {
      warnings.push_back(DescribeFinding(report, loss, finding));
    }
  }
  for (std::span<const std::string> names = table_names; !names.empty();) {
    const size_t count = std::min(names.size(), kMaxTableCountPerWarning);
    warnings.push_back(DescribeLostWrites(loss, names.first(count)) +
                       "; see information_schema.DATA_LOSS");
    names = names.subspan(count);
  }
  return warnings;
}

}  // namespace twinleaf::ddl

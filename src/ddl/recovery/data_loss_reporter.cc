#include "ddl/recovery/data_loss_reporter.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "catalog/entry_format.h"
#include "ddl/recovery/reported_rows.h"
#include "execution/recovery/key_change_record.h"
#include "topology/partition_rules.h"
#include "types/key_encoding.h"

namespace twinleaf::ddl {
namespace {

using access::ReportedBranch;
using catalog::Catalog;
using catalog::CatalogEditor;
using Finding = DataLossReport::Finding;
using std::chrono::microseconds;

constexpr uint64_t kRetainedReportCount = 16;
constexpr size_t kMaxReportBatchSize = 256 << 10;

Finding& FindOrAddFinding(DataLossReport& report, Finding::Kind kind, const std::string& database,
                          const std::string& table_name) {
  for (Finding& finding : *report.mutable_findings()) {
    if (finding.kind() == kind && finding.table_name() == table_name &&
        finding.database() == database) {
      return finding;
    }
  }
  Finding& finding = *report.add_findings();
  finding.set_kind(kind);
  finding.set_database(database);
  finding.set_table_name(table_name);
  return finding;
}

uint64_t HashBranch(const ReportedBranch& branch) {
  return HashShardKey(branch.transaction_id) + branch.partition;
}

// Returns whether the interval is new.
bool AddInterval(const access::LostInterval& interval, DataLossReport& report) {
  const auto is_same = [&interval](const DataLossReport::Interval& stored) {
    return stored.partition_id() == interval.partition &&
           stored.loss_epoch() == interval.loss_epoch;
  };
  if (std::ranges::any_of(report.intervals(), is_same)) return false;
  DataLossReport::Interval& stored = *report.add_intervals();
  stored.set_partition_id(interval.partition);
  stored.set_loss_epoch(interval.loss_epoch);
  stored.set_begin_timestamp(interval.begin_timestamp);
  stored.set_end_timestamp(interval.end_timestamp);
  stored.set_begin_microseconds(interval.begin_time.time_since_epoch() / microseconds(1));
  stored.set_end_microseconds(interval.end_time.time_since_epoch() / microseconds(1));
  return true;
}

}  // namespace

std::vector<PartitionId> ListServingPartitions(const topology::ClusterState& state) {
  std::vector<PartitionId> ids;
  for (int id = 0; id < state.partitions_size(); ++id) {
    if (IsServing(state.partitions(id), MakeLeafLookup(state))) ids.push_back(id);
  }
  return ids;
}

Status DataLossReporter::RecordLostIntervals() {
  std::vector<PartitionId> forced_ids;
  for (int id = 0; id < state_.partitions_size(); ++id) {
    const topology::Partition& partition = state_.partitions(id);
    if (partition.unrepaired_epoch() == 0) continue;
    if (!IsServing(partition, MakeLeafLookup(state_))) {
      return MakeError(errors::kRetryable, "the forced partition {} has not started", id);
    }
    forced_ids.push_back(id);
  }
  if (forced_ids.empty()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const std::vector<access::LostInterval> intervals,
                      resources_.data_client->GetForcedRecovery()->MeasureLostIntervals(
                          forced_ids, ListServingPartitions(state_)));
  return UpdateReport([&](const Catalog& catalog, CatalogEditor&, DataLossReport& report) {
    bool has_new_interval = false;
    for (const auto& interval : intervals) has_new_interval |= AddInterval(interval, report);
    if (!has_new_interval) return;
    for (const PartitionId id : forced_ids) {
      if (!state_.partitions(static_cast<int>(id)).has_unverified_tail()) continue;
      Finding& finding = FindOrAddFinding(report, Finding::UNVERIFIED_WRITES, "", "");
      finding.add_partition_ids(id);
      finding.clear_is_announced();
    }
    for (const auto& [id, table] : catalog.tables()) {
      // The repair copies a reference table from a partition that has lost nothing.
      if (table->is_reference && std::ssize(forced_ids) < state_.partitions_size()) continue;
      FindOrAddFinding(report, Finding::LOST_WRITES, table->database, table->name)
          .clear_is_announced();
    }
  });
}

Status DataLossReporter::DecideTransactions() {
  TL_ASSIGN_OR_RETURN(const access::RecoveryScope scope, MakeScope());
  return resources_.data_client->GetForcedRecovery()->DecideTransactions(scope);
}

Status DataLossReporter::RecordCutTransactions() {
  TL_ASSIGN_OR_RETURN(const access::RecoveryScope scope, MakeScope());
  TL_ASSIGN_OR_RETURN(const std::vector<PartitionId> ids_with_gap,
                      resources_.data_client->GetForcedRecovery()->ReportCutTransactions(scope));
  return UpdateReport([&](const Catalog& catalog, CatalogEditor&, DataLossReport& report) {
    AddRowCounts(report);
    for (const TableId id : loaded_table_ids_) {
      if (const catalog::TablePointer table = catalog.FindTable(id)) {
        FindOrAddFinding(report, Finding::CUT_LOAD, table->database, table->name);
      }
    }
    if (ids_with_gap.empty()) return;
    FindOrAddFinding(report, Finding::LOG_GAP, "", "")
        .mutable_partition_ids()
        ->Assign(ids_with_gap.begin(), ids_with_gap.end());
  });
}

Status DataLossReporter::RecordUncertainMoves(const catalog::Table& table) {
  return UpdateReport([&table](const Catalog&, CatalogEditor&, DataLossReport& report) {
    FindOrAddFinding(report, Finding::MOVED_ROWS, table.database, table.name);
  });
}

Status DataLossReporter::AnnounceFindings(
    absl::FunctionRef<Status(std::vector<std::string>)> announce) {
  TL_ASSIGN_OR_RETURN(const DataLossReport stored, ReadReport());
  std::vector<std::string> warnings = ListNewWarnings(stored);
  if (warnings.empty()) return OkStatus();
  TL_RETURN_IF_ERROR(announce(std::move(warnings)));
  return UpdateReport([](const Catalog&, CatalogEditor&, DataLossReport& report) {
    for (Finding& finding : *report.mutable_findings()) finding.set_is_announced(true);
  });
}

Status DataLossReporter::CloseReport() {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, SynchronizeAsMaster());
  TL_ASSIGN_OR_RETURN(DataLossReport report, ReadReport());
  CatalogEditor editor(*snapshot->catalog);
  editor.DeleteEntry(kOpenDataLossReportKey);
  editor.PutEntry(MakeDataLossReportKey(report.id()), catalog::SerializeEntry(report));
  if (report.id() > kRetainedReportCount) {
    editor.DeleteEntry(MakeDataLossReportKey(report.id() - kRetainedReportCount));
  }
  return store_.Submit(editor);
}

// A deposed master must not open a report again that its successor has closed.
StatusOr<SnapshotPointer> DataLossReporter::SynchronizeAsMaster() {
  TL_ASSIGN_OR_RETURN(SnapshotPointer snapshot, store_.Synchronize());
  if (resources_.control_client->GetMap()->state().term() == state_.term()) return snapshot;
  return MakeError(errors::kInterrupted, "The master has changed");
}

StatusOr<DataLossReport> DataLossReporter::ReadReport() const {
  const topology::CatalogState& catalog = resources_.control_client->GetMap()->state().catalog();
  if (const auto entry = catalog.entries().find(kOpenDataLossReportKey);
      entry != catalog.entries().end()) {
    return catalog::ParseEntry<DataLossReport>(entry->second);
  }
  TL_ASSIGN_OR_RETURN(const std::vector<DataLossReport> reports, ListDataLossReports(catalog));
  DataLossReport report;
  report.set_id(reports.empty() ? 1 : reports.back().id() + 1);
  return report;
}

Status DataLossReporter::UpdateReport(ReportEdit edit) {
  while (true) {
    TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, SynchronizeAsMaster());
    TL_ASSIGN_OR_RETURN(DataLossReport report, ReadReport());
    const std::string old_entry = catalog::SerializeEntry(report);
    CatalogEditor editor(*snapshot->catalog);
    edit(*snapshot->catalog, editor, report);
    std::string entry = catalog::SerializeEntry(report);
    if (entry == old_entry) return OkStatus();
    editor.PutEntry(kOpenDataLossReportKey, std::move(entry));
    Status status = store_.Submit(editor);
    if (!HasErrorCode(status, errors::kVersionConflict)) return status;
  }
}

StatusOr<access::RecoveryScope> DataLossReporter::MakeScope() {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, SynchronizeAsMaster());
  TL_ASSIGN_OR_RETURN(const DataLossReport report, ReadReport());
  access::RecoveryScope scope{
      .available_partitions = ListServingPartitions(state_),
      .report_branches = [this](const auto& branches) { return StoreBranches(branches); },
      .report_load = [this](TableId id) { loaded_table_ids_.insert(id); }};
  for (const DataLossReport::Interval& interval : report.intervals()) {
    scope.intervals.push_back({interval.partition_id(), interval.loss_epoch(),
                               interval.begin_timestamp(), interval.end_timestamp()});
  }
  // One copy of a reference table stands for all. Each attempt must choose the same one, so it need
  // not be available.
  std::optional<PartitionId> reference_partition;
  for (int id = 0; id < state_.partitions_size() && !reference_partition; ++id) {
    if (std::ranges::count(scope.intervals, id, &access::LostInterval::partition) == 0) {
      reference_partition = id;
    }
  }
  catalog_ = snapshot->catalog;
  TL_ASSIGN_OR_RETURN(
      tables_, ReportedTables::Create(*snapshot, reference_partition, resources_.environment));
  // The repair makes indexes consistent, so only rows can remain in part.
  scope.key_prefixes = tables_.ListKeyPrefixes();
  scope.key_change_prefix = execution::MakeKeyChangePrefix();
  return scope;
}

Status DataLossReporter::StoreBranches(const std::vector<ReportedBranch>& branches) {
  // A cut branch can have only key change records, or a further copy of reference rows.
  const auto is_listed = [this](const ReportedBranch& branch) {
    return (!branch.IsCut() && branch.first_write_index.value_or(0) == 0) ||
           tables_.HasChanges(branch);
  };
  for (const ReportedBranch& branch : branches) {
    if (branch.first_write_index == 0) next_change_indexes_.erase(HashBranch(branch));
  }
  if (std::ranges::none_of(branches, is_listed)) return OkStatus();
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer row_table, FindOrCreateRowTable());
  access::DataClient& client = *resources_.data_client;
  ReportedRowEncoder encoder(*row_table, client.GetPartitionCount());
  auto batch = std::make_unique<execution::RepairTransaction>(client, *row_table);
  size_t batch_size = 0;
  bool has_in_doubt_branch = false;
  for (const ReportedBranch& branch : branches) {
    if (!is_listed(branch)) continue;
    const bool is_cut = branch.IsCut();
    has_in_doubt_branch |= !is_cut;
    const std::vector<ReportedChange> changes = tables_.ListChanges(branch);
    // The keys of the rows must be the same if a later attempt gets other fragments, or none.
    uint64_t first_index = 0;
    uint64_t end_index = UINT64_MAX;
    if (branch.first_write_index) {
      uint64_t& next_index = next_change_indexes_[HashBranch(branch)];
      end_index = next_index + changes.size();
      first_index = std::exchange(next_index, end_index);
    }
    // Above the limit, a repeated branch only raises the counts.
    uint64_t stored_count = 0;
    if (cut_row_count_ < kMaxCutRowCount) {
      uint64_t& count = stored_change_counts_[HashBranch(branch)];
      stored_count = std::exchange(count, std::max(count, end_index));
    }
    for (size_t index = 0; index < std::max<size_t>(changes.size(), 1); ++index) {
      const ReportedChange* change = changes.empty() ? nullptr : &changes[index];
      const uint64_t change_index = first_index + index;
      if (change_index < stored_count) continue;
      ++row_counts_[{is_cut ? Finding::CUT_TRANSACTIONS : Finding::IN_DOUBT_TRANSACTIONS,
                     change == nullptr ? 0 : change->table->id}];
      if (is_cut && ++cut_row_count_ > kMaxCutRowCount) continue;
      const execution::StoredEntry entry = encoder.EncodeRow(branch, change_index, change);
      batch->PutEntry(entry);
      batch_size += entry.value.size();
      if (batch_size < kMaxReportBatchSize) continue;
      TL_RETURN_IF_ERROR(batch->Finish(OkStatus()));
      batch = std::make_unique<execution::RepairTransaction>(client, *row_table);
      batch_size = 0;
    }
  }
  TL_RETURN_IF_ERROR(batch->Finish(OkStatus()));
  // A later attempt would find the cut transactions again, but not one that is about to end.
  if (!has_in_doubt_branch) return OkStatus();
  return UpdateReport(
      [this](const Catalog&, CatalogEditor&, DataLossReport& report) { AddRowCounts(report); });
}

StatusOr<catalog::TablePointer> DataLossReporter::FindOrCreateRowTable() {
  catalog::TablePointer table;
  while (table == nullptr) {
    TL_RETURN_IF_ERROR(
        UpdateReport([&](const Catalog& catalog, CatalogEditor& editor, DataLossReport& report) {
          table = FindReportedRowTable(catalog, report);
          if (table == nullptr) CreateReportedRowTable(catalog, editor, report);
        }));
  }
  return table;
}

void DataLossReporter::AddRowCounts(DataLossReport& report) const {
  const auto add_counts = [&](TableId id, const std::string& database, const std::string& name) {
    for (const Finding::Kind kind : {Finding::CUT_TRANSACTIONS, Finding::IN_DOUBT_TRANSACTIONS}) {
      const auto count = row_counts_.find({kind, id});
      if (count == row_counts_.end()) continue;
      Finding& finding = FindOrAddFinding(report, kind, database, name);
      finding.set_row_count(std::max(finding.row_count(), count->second));
    }
  };
  for (const auto& [id, table] : catalog_->tables()) add_counts(id, table->database, table->name);
  add_counts(0, "", "");
}

}  // namespace twinleaf::ddl

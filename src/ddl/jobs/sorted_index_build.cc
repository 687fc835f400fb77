#include "ddl/jobs/sorted_index_build.h"

#include <algorithm>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "ddl/jobs/job.h"
#include "ddl/parallel.h"
#include "execution/maintenance/bulk_load.h"
#include "execution/maintenance/key_scan.h"

namespace twinleaf::ddl {
namespace {

constexpr uint64_t kLargePartitionRowCount = 8192;
constexpr uint32_t kSampledPartitionCount = 32;
constexpr size_t kConcurrentRunCount = 8;

bool BuildsIndex(const Step& step) {
  return std::ranges::count(step.tasks(), RowTask::BUILD_INDEX, &RowTask::kind) != 0;
}

Step& InsertReversibleStep(int index, Job& job) {
  Step& step = InsertStep({}, index, job);
  step.set_is_reversible(true);
  return step;
}

}  // namespace

bool IsTableLarge(access::DataClient& client, const catalog::Table& table) {
  for (PartitionId id = 0; id < std::min(client.GetPartitionCount(), kSampledPartitionCount);
       ++id) {
    const StatusOr<execution::ScannedKeys> scanned = execution::ScanKeys(
        client, table, {.partition = id, .max_row_count = kLargePartitionRowCount});
    // An unavailable or overloaded partition can have any size.
    if (!scanned.ok() || !scanned->next_key.empty()) return true;
  }
  return false;
}

void PlanSortedIndexBuild(const catalog::Table& table, ChangeBuilder& builder) {
  Job& job = builder.job();
  // The step before the first build makes the new indexes delete-only.
  const int index =
      static_cast<int>(std::ranges::find_if(job.steps(), BuildsIndex) - job.steps().begin()) - 1;
  if (index < 0 || index + 1 == job.steps_size() || !job.steps(index).tasks().empty() ||
      table.is_reference || !table.CheckUniqueKeys().ok() || !builder.IsTableLarge(table)) {
    return;
  }
  Step& delete_only = *job.mutable_steps(index);
  Step& write_only = *job.mutable_steps(index + 1);
  RowTask task;
  task.set_definition(delete_only.tables(0).definition());
  task.set_storage_id(builder.AllocateId());
  task.set_change_log_id(builder.AllocateId());
  task.set_extract_id(builder.AllocateId());
  const auto add_task = [&](RowTask::Kind kind, Step& step) {
    task.set_kind(kind);
    *step.add_tasks() = task;
  };

  add_task(RowTask::DELETE_CHANGED_ENTRIES, delete_only);
  delete_only.mutable_tables(0)->add_obsolete_load_ids(task.storage_id());
  write_only.mutable_tables(0)->add_obsolete_storage_ids(task.extract_id());
  for (RowTask& build : *write_only.mutable_tasks()) {
    if (build.kind() == RowTask::BUILD_INDEX) build.set_change_log_id(task.change_log_id());
  }
  job.mutable_steps(index + 2)->set_ended_change_log_id(task.change_log_id());

  Step& sorting = InsertReversibleStep(index, job);
  AddVersionChange(table.id, sorting);
  add_task(RowTask::SORT_INDEX_ENTRIES, sorting);
  task.clear_definition();
  add_task(RowTask::MERGE_RUNS, sorting);
  Step& ingestion = InsertReversibleStep(index + 1, job);
  AddVersionChange(table.id, ingestion);
  ingestion.mutable_tables(0)->add_ingested_load_ids(task.storage_id());

  Step& rollback = *job.mutable_rollback_steps()->rbegin();
  rollback.set_ended_change_log_id(task.change_log_id());
  rollback.mutable_tables(0)->add_obsolete_load_ids(task.storage_id());
  rollback.mutable_tables(0)->add_obsolete_storage_ids(task.extract_id());
}

void AbandonSortedIndexBuild(Job& job) {
  job.clear_cursors();
  job.clear_row_count();
  job.clear_loss_epoch_sum();
  job.mutable_steps()->DeleteSubrange(1, 1);
  job.mutable_steps(1)->clear_tasks();
  for (RowTask& task : *job.mutable_steps(2)->mutable_tasks()) task.clear_change_log_id();
  job.mutable_steps(1)->set_ended_change_log_id(job.steps(3).ended_change_log_id());
}

Status CheckSortedIndexBuild(const Job& job, const topology::ClusterState& state) {
  if (!job.has_loss_epoch_sum() || job.loss_epoch_sum() == topology::SumLossEpochs(state)) {
    return OkStatus();
  }
  return MakeError(errors::kRetryable,
                   "The new indexes of table '{}' were discarded, because FORCE recovered a "
                   "partition while they were built; try again",
                   job.table_name());
}

StatusOr<execution::SortedIndexBuild> DecodeSortedIndexBuild(const RowTask& task,
                                                             const catalog::Table& table) {
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer stored, catalog::DecodeTable(task.definition()));
  auto definition = std::make_shared<catalog::Table>(*stored);
  definition->version = table.version;
  return execution::SortedIndexBuild{std::move(definition), task.storage_id(), task.extract_id(),
                                     task.change_log_id()};
}

Status SortIndexEntries(const Resources& resources, const execution::SortedIndexBuild& build,
                        expression::EvaluationHost& host, execution::TablePosition& position) {
  access::DataClient& client = *resources.data_client;
  execution::TablePosition next = position;
  TL_ASSIGN_OR_RETURN(const std::vector<std::string> runs,
                      execution::MakeIndexRuns(client, build, host, next));
  TL_RETURN_IF_ERROR(
      RunInParallel(resources.environment.loop, runs.size(), kConcurrentRunCount, [&](size_t i) {
        // Concurrent batches start at different partitions.
        const PartitionId target = (position.partition + i) % runs.size();
        return runs[target].empty()
                   ? OkStatus()
                   : execution::StoreRun(client, *build.table, target, runs[target]);
      }));
  position = std::move(next);
  return OkStatus();
}

}  // namespace twinleaf::ddl

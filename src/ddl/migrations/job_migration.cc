#include "ddl/migrations/job_migration.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "catalog/entry_format.h"
#include "ddl/recovery/rewrite_history.h"

namespace twinleaf::ddl {
namespace {

bool HasTask(const Step& step, RowTask::Kind kind) {
  return std::ranges::count(step.tasks(), kind, &RowTask::kind) != 0;
}

// Releases before 0.3.0 stored no `rewrite`. `table` is the definition of the job's current step.
void ReconstructRewrite(catalog::Table table, Job& job) {
  constexpr uint64_t kMaxReversibleVersionCount = 3;
  RowTask task;
  for (const catalog::Column& column : table.columns) {
    const bool is_key = &column == &table.columns[table.GetPrimaryIndex().columns[0].position];
    if (column.is_hidden && !is_key && (column.generation_expression || column.sequence_id != 0)) {
      task.add_column_ids(column.id);
    }
  }
  if (task.column_ids().empty() && FindNewPrimaryIndex(table) == nullptr) return;
  // At most the version from before the job.
  table.version -= std::min(table.version - 1, kMaxReversibleVersionCount);
  job.mutable_rewrite()->set_definition(catalog::EncodeTable(table));
  *job.mutable_rewrite()->mutable_task() = task;
}

}  // namespace

bool NeedsMigration(const Job& job) { return job.format_version() < catalog::kFormatVersion; }

Status MigrateJob(Job job, const catalog::Catalog& catalog, JobEditor& editor) {
  const bool checks_loaded_keys = std::ranges::any_of(
      job.steps(), [](const Step& step) { return HasTask(step, RowTask::CHECK_LOADED_KEYS); });
  if (checks_loaded_keys && IsReversible(job)) {
    return editor.RollBackJob(std::move(job),
                              MakeError(errors::kInterrupted, "An upgrade has cancelled the load"));
  }
  const catalog::TablePointer table = catalog.FindTable(job.table_id());
  if (table != nullptr && IsReversible(job) && !job.has_rewrite()) {
    if (table->change_settings) {
      ReconstructRewrite(*table, job);
    } else if (!HasTask(job.steps(0), RowTask::REWRITE_ROWS)) {
      RecordRewrite(job);
    }
  }
  editor.PutJob(std::move(job));
  return OkStatus();
}

}  // namespace twinleaf::ddl

#include "ddl/jobs/job.h"

#include <algorithm>
#include <utility>

#include "access/data_session.h"
#include "catalog/entry_format.h"
#include "ddl/names.h"
#include "ddl/recovery/rewrite_history.h"

namespace twinleaf::ddl {
namespace {

constexpr std::string_view kJobPrefix = "job/";
// A waiting statement must still find its job's result after it has skipped some map versions.
constexpr size_t kRetainedJobCount = 100;

std::string MakeJobKey(uint64_t id) { return fmt::format("{}{}", kJobPrefix, id); }

int64_t ConvertToMicroseconds(WallTime time) {
  return std::chrono::duration_cast<std::chrono::microseconds>(time.time_since_epoch()).count();
}

// Other jobs do not displace a rewrite, because a repair may need it.
bool IsRewriteRetained(const Job& job, const JobMap& jobs) {
  const auto later_count =
      std::count_if(jobs.upper_bound(job.id()), jobs.end(),
                    [](const auto& entry) { return entry.second.has_rewrite(); });
  return job.rewrite().retains_former_rows() || job.rewrite().is_needed_by_stale_copy() ||
         std::cmp_less(later_count, kRetainedJobCount);
}

// See SharedStatement::source.
bool BelongsToLastSharedStatement(const Job& job, const JobMap& jobs) {
  return job.shared_source_hash() != 0 && job.state() == Job::SUCCEEDED &&
         std::none_of(jobs.upper_bound(job.id()), jobs.end(), [&](const auto& entry) {
           return entry.second.shared_source_hash() == job.shared_source_hash() &&
                  entry.second.shared_statement_hash() != job.shared_statement_hash();
         });
}

TableChange& FindOrAddChange(TableId table_id, Step& step) {
  for (TableChange& change : *step.mutable_tables()) {
    if (change.table_id() == table_id) return change;
  }
  TableChange& change = *step.add_tables();
  change.set_table_id(table_id);
  return change;
}

}  // namespace

const Job* CatalogSnapshot::FindJob(uint64_t id) const {
  const auto found = jobs.find(id);
  return found == jobs.end() ? nullptr : &found->second;
}

const Job* CatalogSnapshot::FindJobByToken(uint64_t token) const {
  const auto found =
      std::ranges::find(jobs, token, [](const auto& entry) { return entry.second.token(); });
  return found == jobs.end() ? nullptr : &found->second;
}

StatusOr<JobMap> DecodeJobs(const topology::CatalogState& state) {
  JobMap jobs;
  for (const auto& [key, bytes] : state.entries()) {
    if (!key.starts_with(kJobPrefix)) continue;
    TL_ASSIGN_OR_RETURN(Job job, catalog::ParseEntry<Job>(bytes));
    if (!HasEnded(job) && job.steps().empty()) {
      return MakeError(errors::kCorruption, "The running schema job {} has no steps", job.id());
    }
    const uint64_t id = job.id();
    jobs[id] = std::move(job);
  }
  return jobs;
}

std::string EncodeStatus(const Status& status) {
  std::string bytes;
  ByteWriter writer(&bytes);
  WriteStatus(status, writer);
  return bytes;
}

Status DecodeStatus(std::string_view bytes) {
  ByteReader reader(bytes);
  return ReadStatus(reader);
}

TableChange& AddDefinition(const catalog::Table& table, Step& step) {
  TableChange& change = FindOrAddChange(table.id, step);
  change.set_definition(catalog::EncodeTable(table));
  return change;
}

void AddDrop(const catalog::Table& table, Step& step) {
  TableChange& change = FindOrAddChange(table.id, step);
  change.set_is_dropped(true);
  for (const catalog::StorageId id : table.GetStorageIds()) change.add_obsolete_storage_ids(id);
}

TableChange& AddVersionChange(TableId table_id, Step& step) {
  return FindOrAddChange(table_id, step);
}

void AddEntries(const catalog::CatalogEditor& editor, Step& step) {
  step.mutable_puts()->insert(editor.change().puts().begin(), editor.change().puts().end());
  step.mutable_deletes()->MergeFrom(editor.change().deletes());
}

Step& InsertStep(Step step, int index, Job& job) {
  *job.add_steps() = std::move(step);
  for (int i = job.steps_size() - 1; i > index; --i) job.mutable_steps()->SwapElements(i, i - 1);
  return *job.mutable_steps(index);
}

StatusOr<catalog::TablePointer> ApplyTableChange(const TableChange& change,
                                                 catalog::TablePointer table) {
  if (change.is_dropped()) return nullptr;
  if (!change.definition().empty()) {
    TL_ASSIGN_OR_RETURN(table, catalog::DecodeTable(change.definition()));
  }
  if (table == nullptr || change.new_database().empty()) return table;
  auto moved_table = std::make_shared<catalog::Table>(*table);
  moved_table->database = change.new_database();
  for (catalog::ForeignKey& key : moved_table->foreign_keys) {
    if (IsInternalName(key.parent_database)) key.parent_database.pop_back();
  }
  return moved_table;
}

StatusOr<uint64_t> JobEditor::StartJob(Job job) {
  const uint64_t id = snapshot_.catalog->version() + 1;
  job.set_id(id);
  RecordRewrite(job);
  job.set_start_time_microseconds(ConvertToMicroseconds(now_));
  size_t job_count = snapshot_.jobs.size();
  for (const auto& [old_id, old_job] : snapshot_.jobs) {
    if (job_count <= kRetainedJobCount) break;
    // A job that ran for long and has just ended is among the oldest, but is still awaited.
    const bool is_recent =
        ConvertToMicroseconds(now_ - std::chrono::seconds(2)) < old_job.end_time_microseconds();
    if (!HasEnded(old_job) || (is_recent && job_count <= 2 * kRetainedJobCount)) continue;
    // ForcedRecoveryJob finds the former rows of a dropped table only through their job.
    const bool has_rewrite =
        old_job.rewrite().retains_former_rows() ||
        (old_job.has_rewrite() && snapshot_.catalog->FindTable(old_job.table_id()) != nullptr);
    const bool is_retained = (has_rewrite && IsRewriteRetained(old_job, snapshot_.jobs)) ||
                             BelongsToLastSharedStatement(old_job, snapshot_.jobs);
    if (!is_retained) editor_.DeleteEntry(MakeJobKey(old_id));
    --job_count;
  }
  TL_RETURN_IF_ERROR(PublishFirstStep(std::move(job)));
  return id;
}

Status JobEditor::AdvanceJob(Job job) {
  for (const Cursor& cursor : job.cursors())
    job.set_row_count(job.row_count() + cursor.row_count());
  job.clear_cursors();
  job.clear_owner_node_id();
  if (job.steps(0).tasks_size() > 1) {
    job.mutable_steps(0)->mutable_tasks()->DeleteSubrange(0, 1);
    PutJob(std::move(job));
    return OkStatus();
  }
  job.mutable_steps()->DeleteSubrange(0, 1);
  return PublishFirstStep(std::move(job));
}

Status JobEditor::RollBackJob(Job job, const Status& reason) {
  job.set_state(Job::ROLLING_BACK);
  job.clear_rewrite();
  job.set_error(EncodeStatus(reason));
  job.clear_cursors();
  job.clear_owner_node_id();
  job.mutable_steps()->Swap(job.mutable_rollback_steps());
  job.clear_rollback_steps();
  return PublishFirstStep(std::move(job));
}

void JobEditor::PutJob(Job job) {
  editor_.PutEntry(MakeJobKey(job.id()), catalog::SerializeEntry(job));
}

void JobEditor::DeleteJob(uint64_t id) { editor_.DeleteEntry(MakeJobKey(id)); }

Status JobEditor::PublishFirstStep(Job job) {
  bool has_work = false;
  if (!job.steps().empty()) {
    Step& step = *job.mutable_steps(0);
    for (const auto& [key, value] : step.puts()) editor_.PutEntry(key, value);
    for (const std::string& key : step.deletes()) editor_.DeleteEntry(key);
    step.clear_puts();
    step.clear_deletes();
    has_work = job.steps_size() > 1 || !step.tasks().empty() || job.owner_node_id() != 0 ||
               step.ended_change_log_id() != 0 || step.fences_views();
    for (TableChange& change : *step.mutable_tables()) {
      catalog::TablePointer table = snapshot_.catalog->FindTable(change.table_id());
      has_work |= table != nullptr;
      for (const catalog::StorageId id : change.obsolete_storage_ids()) {
        editor_.DeleteEntry(access::MakeMapCounterKey(id));
      }
      change.set_version(table == nullptr ? 1 : table->version + 1);
      if (change.is_dropped()) {
        editor_.DeleteTable(change.table_id());
        continue;
      }
      TL_ASSIGN_OR_RETURN(table, ApplyTableChange(change, table));
      change.clear_definition();
      if (table == nullptr) continue;
      catalog::Table next_table = *table;
      next_table.version = change.version();
      if (change.has_lock_storage_id()) next_table.lock.reset();
      if (change.lock_storage_id() != 0) next_table.lock = {table->id, change.lock_storage_id()};
      editor_.PutTable(next_table);
    }
  }
  if (!has_work) {
    job.set_state(job.state() == Job::RUNNING ? Job::SUCCEEDED : Job::FAILED);
    job.set_end_time_microseconds(ConvertToMicroseconds(now_));
    job.clear_steps();
    job.clear_rollback_steps();
    job.clear_locked_table_ids();
    job.clear_reserved_names();
    job.clear_user_lock_names();
  }
  PutJob(std::move(job));
  return OkStatus();
}

}  // namespace twinleaf::ddl

#include "ddl/jobs/cutover_completer.h"

#include <algorithm>
#include <set>
#include <vector>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "ddl/jobs/row_task.h"
#include "ddl/parallel.h"
#include "execution/maintenance/schema_version_check.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;
using catalog::PendingCutover;

constexpr Duration kPollPeriod = 2ms;
// The fence may be waiting for the caller's own transaction.
constexpr Duration kCutoverTimeout = 2s;
// The job usually ends its fence within this time, which saves that of each SQL thread.
constexpr Duration kFenceDelay = 50ms;

// Returns the ids of `tables`, and of those in which their foreign keys can make a writer lock
// rows. Adds those of the parents to `parent_ids` too.
std::set<TableId> FindLockedTables(const catalog::Catalog& catalog,
                                   std::span<const catalog::TablePointer> tables,
                                   std::set<TableId>& parent_ids) {
  std::set<TableId> ids;
  // Each table has the key through which a cascade reaches it. That parent's row is written.
  std::set<const catalog::ForeignKey*> followed_keys;
  std::vector<catalog::ForeignKeyReference> pending;
  for (const catalog::TablePointer& table : tables) pending.push_back({table});
  while (!pending.empty()) {
    const catalog::ForeignKeyReference reference = pending.back();
    pending.pop_back();
    ids.insert(reference.child->id);
    for (const catalog::ForeignKeyReference& next : catalog.GetReferencingKeys(*reference.child)) {
      if (followed_keys.insert(next.foreign_key).second) pending.push_back(next);
    }
    for (const catalog::ForeignKey& key : reference.child->foreign_keys) {
      const catalog::TablePointer parent =
          catalog.FindPermanentTable(key.parent_database, key.parent_table);
      if (parent != nullptr && &key != reference.foreign_key) parent_ids.insert(parent->id);
    }
  }
  ids.insert(parent_ids.begin(), parent_ids.end());
  return ids;
}

// Returns whether statements wait for the fence of the table of `change`.
bool IsAwaited(const TableChange& change) { return change.is_replaced() || change.has_new_child(); }

bool IsCutover(const Step& step) {
  return !step.is_reversible() &&
         (step.fences_views() || std::ranges::any_of(step.tables(), IsAwaited));
}

// Returns the current step of `job` if it is a cutover, the next one if the current one drains its
// tables, and otherwise null.
const Step* FindCutover(const Job& job) {
  if (job.state() != Job::RUNNING) return nullptr;
  const Step& step = job.steps(job.steps(0).ends_under_table_lock() ? 1 : 0);
  return IsCutover(step) ? &step : nullptr;
}

// Returns whether a statement uses a definition of `step`, a cutover of `job`.
bool UsesCutover(const StatementObjects& objects, const catalog::Catalog& catalog, const Job& job,
                 const Step& step) {
  const auto is_named = [&](TableId id) {
    return std::ranges::count(objects.tables, id, &catalog::Table::id) != 0;
  };
  std::set<TableId> parent_ids;
  const std::set<TableId> locked_ids = objects.locks_rows
                                           ? FindLockedTables(catalog, objects.tables, parent_ids)
                                           : std::set<TableId>();
  const auto is_used_table = [&](const TableChange& change) {
    const TableId id = change.table_id();
    return (change.is_replaced() && (is_named(id) || locked_ids.contains(id))) ||
           (change.has_new_parent() && objects.locks_rows && is_named(id));
  };
  const auto is_used_view = [&](const ObjectName& name) {
    return std::ranges::any_of(objects.views, [&](const planner::TableUse& view) {
      return view.database == name.database() && view.name == name.name();
    });
  };
  return std::ranges::any_of(step.tables(), is_used_table) ||
         std::ranges::any_of(job.reserved_names(), is_used_view);
}

// Returns whether the current step of `job` waits for the transaction of `objects` because of a
// table of `cutover`.
bool DelaysCutover(const StatementObjects& objects, const Job& job, const Step& cutover) {
  const bool is_published = &cutover == &job.steps(0);
  return std::ranges::any_of(job.steps(0).tables(), [&](const TableChange& current) {
    if (!objects.has_written_older_version({current.table_id(), current.version()})) return false;
    const auto change =
        std::ranges::find(cutover.tables(), current.table_id(), &TableChange::table_id);
    return change != cutover.tables().end() &&
           (change->is_replaced() || (is_published && change->has_new_child()));
  });
}

}  // namespace

Status RaiseViewBarrier(const catalog::Catalog& catalog, access::DataClient& client) {
  return client.RaiseTableBarrier({execution::kViewBarrierId, catalog.version()}, {});
}

Status RestartSequence(const Resources& resources, const catalog::Catalog& catalog,
                       TableId table_id, const Step& step) {
  const auto found = std::ranges::find(step.tasks(), RowTask::RESTART_SEQUENCE, &RowTask::kind);
  if (found == step.tasks().end()) return OkStatus();
  const catalog::TablePointer table = catalog.FindTable(table_id);
  RowTask task = *found;
  task.set_name(table->columns[*table->FindAutoIncrementColumn()].name);
  Cursor cursor;
  return RunTaskBatch(resources, *resources.data_client->CreateSession(), catalog, table, task,
                      cursor, [] { return OkStatus(); });
}

Status CutoverCompleter::CompleteCutovers(const catalog::Catalog& catalog,
                                          std::span<const catalog::TablePointer> tables,
                                          std::span<const TableId> write_only_ids,
                                          bool is_insertion, bool locks_former_keys) {
  if (settled_version_ == catalog.version()) return OkStatus();
  if (std::ranges::all_of(catalog.tables(), [](const auto& entry) {
        return entry.second->pending_cutover == PendingCutover::kNone;
      })) {
    settled_version_ = catalog.version();
    attempts_.clear();
    return OkStatus();
  }
  std::set<TableId> parent_ids;
  for (const TableId id : FindLockedTables(catalog, tables, parent_ids)) {
    const catalog::TablePointer table = catalog.FindTable(id);
    const bool is_named = std::ranges::count(tables, id, &catalog::Table::id) != 0;
    const bool changes_key = table->pending_cutover == PendingCutover::kPrimaryKey;
    const std::optional<uint32_t> id_column =
        table->pending_cutover != PendingCutover::kNone && is_insertion && is_named
            ? table->FindAutoIncrementColumn()
            : std::nullopt;
    if (!changes_key && !id_column) continue;
    const bool locks_unwritten_rows =
        parent_ids.contains(id) || (is_named && std::ranges::count(write_only_ids, id) == 0);
    bool is_required = id_column && execution::NeedsLeases({*table, *id_column});
    if (is_required) {
      TL_ASSIGN_OR_RETURN(is_required, RestartsSequence(id));
    }
    Status status = WaitForCutover(table, is_required);
    if (status.ok()) continue;
    if (is_required) return status;
    if (changes_key && locks_unwritten_rows && !locks_former_keys) {
      return MakeRetryError(access::RetryReason::kTableIsBusy, "{}", GetMessage(status));
    }
  }
  return OkStatus();
}

bool CutoverCompleter::HasTimedOutCutover() const {
  return std::ranges::any_of(attempts_, [](const auto& entry) {
    return entry.second->has_timed_out && entry.second->result != OkStatus();
  });
}

Status CutoverCompleter::CheckCutoverSteps(const catalog::Catalog& catalog,
                                           const StatementObjects& objects) {
  if (fenced_version_ == catalog.version()) return OkStatus();
  // It is at least as new as `catalog`, and a job leaves a step only after its fence.
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  if (!snapshot.ok()) return OkStatus();  // No job runs.
  bool has_cutover = false;
  for (const auto& [id, job] : (*snapshot)->jobs) {
    const Step* cutover = FindCutover(job);
    has_cutover |= cutover != nullptr;
    if (cutover == nullptr || !UsesCutover(objects, catalog, job, *cutover)) continue;
    if (DelaysCutover(objects, job, *cutover)) {
      return MakeError(errors::kRetryable,
                       "Table definition has changed: {} '{}.{}' waits for this transaction; try "
                       "restarting transaction",
                       job.operation(), job.database(), job.table_name());
    }
    if (cutover != &job.steps(0)) continue;
    Status status = PollFence(job);
    if (status.ok()) continue;
    // The fence can also wait for the transaction's checks of foreign keys, or for a writer that
    // needs one of its rows. No deadlock detector sees that.
    if (step_attempts_[{job.id(), job.steps_size()}]->has_timed_out && objects.may_hold_row_locks) {
      return MakeError(errors::kRetryable,
                       "{}, and may be waiting for this transaction; try restarting transaction",
                       GetMessage(status));
    }
    return status;
  }
  if (has_cutover) return OkStatus();
  fenced_version_ = catalog.version();
  step_attempts_.clear();
  return OkStatus();
}

Status CutoverCompleter::PollFence(const Job& job) {
  std::shared_ptr<Attempt>& entry = step_attempts_[{job.id(), job.steps_size()}];
  const std::optional<Status> result = entry == nullptr ? std::nullopt : entry->result;
  if (result && result->ok()) return OkStatus();
  if (entry == nullptr || result) {
    entry = std::make_shared<Attempt>();
    fibers_.Start([this, job, attempt = entry] {
      io::Timer timer(resources_.environment.loop);
      timer.Start(kCutoverTimeout, [&] { attempt->has_timed_out = true; });
      attempt->result = FenceStep(job);
    });
  }
  const std::string message =
      fmt::format("{} '{}.{}' has not finished", job.operation(), job.database(), job.table_name());
  if (!result) return MakeRetryError(access::RetryReason::kTableIsBusy, "{}", message);
  return MakeError(errors::kRetryable, "{}: {}; try restarting transaction", message,
                   GetMessage(*result));
}

Status CutoverCompleter::FenceStep(const Job& job) {
  io::SleepFiber(kFenceDelay);
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  const Job* current_job = snapshot->FindJob(job.id());
  if (current_job == nullptr || current_job->steps_size() < job.steps_size()) return OkStatus();
  access::DataClient& client = *resources_.data_client;
  TL_RETURN_IF_ERROR(store_.WaitForDistribution());
  if (job.steps(0).fences_views()) TL_RETURN_IF_ERROR(RaiseViewBarrier(*snapshot->catalog, client));
  for (const TableChange& change : job.steps(0).tables()) {
    if (!IsAwaited(change)) continue;
    TL_RETURN_IF_ERROR(client.RaiseTableBarrier({change.table_id(), change.version()}, {}));
  }
  return OkStatus();
}

// The job keeps that task until the sequence has passed all stored values.
StatusOr<bool> CutoverCompleter::RestartsSequence(TableId table_id) {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  return std::ranges::any_of(snapshot->jobs, [table_id](const auto& entry) {
    const Job& job = entry.second;
    return !HasEnded(job) && job.table_id() == table_id &&
           std::ranges::count(job.steps(0).tasks(), RowTask::RESTART_SEQUENCE, &RowTask::kind) != 0;
  });
}

Status CutoverCompleter::WaitForCutover(const catalog::TablePointer& table, bool is_required) {
  std::shared_ptr<Attempt> attempt = attempts_[table->id];
  const bool is_first = attempt == nullptr || attempt->version != table->version;
  if (is_first || (attempt->result && !attempt->result->ok())) {
    attempt = attempts_[table->id] =
        std::make_shared<Attempt>(Attempt{.version = table->version, .has_timed_out = !is_first});
    fibers_.Start([this, table, attempt] { attempt->result = RunCutover(table); });
  }
  for (Duration elapsed{};
       !attempt->result && elapsed < kCutoverTimeout && (is_required || !attempt->has_timed_out);
       elapsed += kPollPeriod) {
    io::SleepFiber(kPollPeriod);
  }
  attempt->has_timed_out |= !attempt->result;
  Status status = attempt->result.value_or(
      MakeError(errors::kRetryable, "transactions with the previous definition are still open"));
  if (!IsTransient(status) || HasErrorCode(status, errors::kStaleSchema)) return status;
  return MakeError(errors::kRetryable,
                   "ALTER TABLE '{}' has not finished: {}; try restarting transaction", table->name,
                   GetMessage(status));
}

Status CutoverCompleter::RunCutover(const catalog::TablePointer& table) {
  access::DataClient& client = *resources_.data_client;
  TL_RETURN_IF_ERROR(store_.WaitForDistribution());
  TL_RETURN_IF_ERROR(client.RaiseTableBarrier({table->id, table->version}, {}));
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  for (const auto& [id, job] : snapshot->jobs) {
    if (HasEnded(job) || job.table_id() != table->id) continue;
    TL_RETURN_IF_ERROR(RestartSequence(resources_, *snapshot->catalog, table->id, job.steps(0)));
  }
  return OkStatus();
}

}  // namespace twinleaf::ddl

#include "ddl/jobs/row_expiration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <span>
#include <string>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/jobs/leaf_worker.h"
#include "ddl/names.h"
#include "ddl/parallel.h"
#include "execution/maintenance/key_scan.h"
#include "execution/statement.h"
#include "execution/table_codec.h"
#include "io/long_work.h"
#include "locking/background_use.h"
#include "sql/formatter.h"
#include "sql/parser.h"
#include "types/conversion.h"

namespace twinleaf::ddl {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSchedulingInterval = 1s;
constexpr Duration kMinPassInterval = 5s;
// A pass that deletes nothing is followed by a pause of this many times its duration.
constexpr int kIdleFactor = 50;
constexpr Duration kDeletionTime = 1ms;  // What the deletion of a row may take.
constexpr Duration kMaxPassInterval = 6h;
constexpr Duration kMaxHeldInterval = 10min;
constexpr size_t kMaxConcurrentPassCount = 2;
constexpr uint64_t kMaxScannedRowCount = 64 << 10;
// A partition that is unavailable or locked for longer waits for the next pass.
constexpr RetryLimits kPassLimits{.stall_timeout = 20s, .memory_timeout = 15s};
// The TablePosition::timeout_shift from which a pass skips a row that alone has exceeded a timeout.
// The attempts with lower shifts must fit in `kPassLimits`.
constexpr uint32_t kMaxLockWaitShift = 2;
constexpr uint32_t kMaxStatementTimeoutShift = 6;

// Returns the value of `expression` in `zone`, or nothing if that is out of range.
std::optional<DateTime> EvaluateInTimeZone(const expression::Expression& expression, TimeZone zone,
                                           WallTime now) {
  expression::EvaluationContext evaluation;
  evaluation.strict = true;
  evaluation.statement_time = now;
  evaluation.time_zone = zone;
  Value value;
  if (!expression.Evaluate({}, evaluation, &value).ok() || value.is_null()) return std::nullopt;
  return value.GetDateTime();
}

// Returns the highest local time in `zone` that has expired, or nothing if none has. `cutoff` is
// "now() - interval ...". A change of the UTC offset shortens no row's lifetime.
std::optional<DateTime> ComputeLocalCutoff(const expression::Expression& cutoff, TimeZone zone,
                                           WallTime now) {
  const std::optional<DateTime> utc = EvaluateInTimeZone(cutoff, TimeZone(), now);
  if (!utc || zone.is_utc()) return utc;
  const std::optional<DateTime> by_calendar = EvaluateInTimeZone(cutoff, zone, now);
  if (!by_calendar || utc->year == 0) return std::nullopt;
  // If the local time will be repeated, lower values can be of later instants.
  const DateTime local = zone.ConvertToLocal(*utc);
  const int64_t repetition_microseconds =
      zone.ConvertToLatestUtc(local).ToEpochMicroseconds() - utc->ToEpochMicroseconds();
  return DateTime::FromEpochMicroseconds(std::min(
      by_calendar->ToEpochMicroseconds(), local.ToEpochMicroseconds() - repetition_microseconds));
}

StatusOr<execution::ColumnFilter> MakeExpirationFilter(const catalog::Table& table,
                                                       expression::EvaluationContext& evaluation) {
  const std::optional<uint32_t> ttl_position = table.FindTtlColumn();
  if (!ttl_position) return MakeError(errors::kCorruption, "Table '{}' has no TTL", table.name);
  const uint32_t position = *ttl_position;
  const catalog::Column& column = table.columns[position];
  execution::ColumnFilter filter{position};
  // NULL and the zero date never expire.
  execution::AppendIndexKeyPart(GetZeroValue(column.type), column, 0, &filter.range.begin);
  filter.range.begin += '\0';
  filter.range.end = filter.range.begin;
  TL_ASSIGN_OR_RETURN(const expression::ExpressionPtr expression,
                      BindStoredExpression("now() - interval " + column.ttl_interval, table));
  std::vector<TimeZone> zones(column.ttl_time_zones.empty() ? 1 : 0);
  for (const std::string& name : column.ttl_time_zones) {
    TL_ASSIGN_OR_RETURN(zones.emplace_back(), TimeZone::Find(name));
  }
  // No value is older than a cutoff outside the range of the type.
  int64_t packed_cutoff = INT64_MAX;
  for (const TimeZone zone : zones) {
    const std::optional<DateTime> local_cutoff =
        ComputeLocalCutoff(*expression, zone, evaluation.statement_time);
    if (!local_cutoff) return filter;
    packed_cutoff = std::min(packed_cutoff, local_cutoff->Pack());
  }
  Value cutoff = Value::FromDateTime(DateTime::Unpack(packed_cutoff));
  if (AssignToColumn(expression->type(), column.type, {column.name, 1}, evaluation, &cutoff).ok()) {
    filter.range.end.clear();
    execution::AppendIndexKeyPart(cutoff, column, 0, &filter.range.end);
    filter.range.end += '\0';
  }
  return filter;
}

bool IsRestricted(const Status& status) {
  return HasErrorCode(status, errors::kRowIsReferenced) ||
         HasErrorCode(status, errors::kCascadeTooDeep);
}

bool IsFinalTimeout(const Status& status, uint32_t timeout_shift) {
  return (HasErrorCode(status, errors::kLockWaitTimeout) && timeout_shift >= kMaxLockWaitShift) ||
         (HasErrorCode(status, errors::kStatementTimeout) &&
          timeout_shift >= kMaxStatementTimeoutShift);
}

// Bisects `keys` to isolate the rows whose cascades fail. Updates `row_error` with the errors of
// those that no foreign key restricts.
Status DeleteUnrestrictedRows(std::span<const std::string> keys,
                              absl::FunctionRef<Status(std::span<const std::string>)> delete_rows,
                              Status& row_error) {
  if (keys.empty()) return OkStatus();
  Status status = delete_rows(keys);
  if (status.ok() || IsTransient(status)) return status;
  if (keys.size() == 1) {
    if (!IsRestricted(status)) row_error.Update(status);
    return OkStatus();
  }
  TL_RETURN_IF_ERROR(DeleteUnrestrictedRows(keys.first(keys.size() / 2), delete_rows, row_error));
  return DeleteUnrestrictedRows(keys.subspan(keys.size() / 2), delete_rows, row_error);
}

}  // namespace

Status ExpireRows(const Resources& resources, const catalog::Catalog& catalog,
                  const catalog::TablePointer& table, uint32_t max_row_count,
                  execution::TablePosition& position) {
  // A deletion from the first copy of a reference table reaches all copies.
  if (table->is_reference && position.partition != 0) {
    position.AdvanceTo("");
    return OkStatus();
  }
  access::DataClient& client = *resources.data_client;
  expression::EvaluationContext evaluation;
  evaluation.strict = true;
  const std::optional<WallTime> now = resources.control_client->GetConfirmedWallTime();
  if (!now) return MakeError(errors::kRetryable, "No other node has confirmed the wall time yet");
  evaluation.statement_time = *now;
  TL_ASSIGN_OR_RETURN(const execution::ColumnFilter filter,
                      MakeExpirationFilter(*table, evaluation));
  TL_ASSIGN_OR_RETURN(const execution::ScannedKeys scanned,
                      execution::ScanKeys(client, *table,
                                          {position.partition, position.key, filter,
                                           kMaxScannedRowCount, max_row_count}));
  if (!scanned.keys.empty()) {
    // The plan has the rules for the tables that foreign key actions change.
    TL_ASSIGN_OR_RETURN(const sql::Statement statement,
                        sql::ParseStatement("DELETE FROM " + sql::QuoteIdentifier(table->name)));
    TL_ASSIGN_OR_RETURN(
        const planner::StatementPlan plan,
        planner::PlanStatement(statement, {.catalog = &catalog, .database = table->database}));
    const plan::WriteTarget& target = std::get<plan::Modify>(plan.statement.body).targets.front();
    const std::unique_ptr<access::DataSession> session = client.CreateSession();
    session->SetAdmittedCatalogVersion(catalog.version());
    execution::StatementContext context{.client = &client,
                                        .session = session.get(),
                                        .sequences = resources.sequences,
                                        .evaluation = &evaluation};
    // It lets a large cascade spill.
    io::LongWorkScheduler long_work(resources.environment);
    context.long_work = &long_work;
    const auto delete_rows = [&](std::span<const std::string> keys) {
      return execution::DeleteRowBatch(context, catalog, target, keys, filter, position);
    };
    Status row_error;
    const Status status = DeleteUnrestrictedRows(scanned.keys, delete_rows, row_error);
    if (!status.ok() && !IsFinalTimeout(status, position.timeout_shift)) return status;
    row_error.Update(status);
    if (!row_error.ok()) {
      spdlog::warn("The TTL of table {} keeps rows of partition {} whose deletion gets error {}",
                   table->id, position.partition, GetErrorCode(row_error).number);
    }
  }
  position.AdvanceTo(scanned.next_key);
  return OkStatus();
}

StatusOr<bool> HasExpiredRow(access::DataClient& client, const catalog::Table& table,
                             WallTime time) {
  expression::EvaluationContext evaluation;
  evaluation.strict = true;
  evaluation.statement_time = time;
  TL_ASSIGN_OR_RETURN(const execution::ColumnFilter filter,
                      MakeExpirationFilter(table, evaluation));
  for (execution::TablePosition position; position.partition < client.GetPartitionCount();) {
    TL_ASSIGN_OR_RETURN(
        const execution::ScannedKeys scanned,
        execution::ScanKeys(client, table,
                            {position.partition, position.key, filter, kMaxScannedRowCount, 1}));
    if (!scanned.keys.empty()) return true;
    position.AdvanceTo(scanned.next_key);
  }
  return false;
}

ExpirationScheduler::ExpirationScheduler(const Resources& resources, CatalogStore& store,
                                         jobs::TaskService& tasks)
    : resources_(resources),
      store_(store),
      tasks_(tasks),
      holds_(resources, store),
      timer_(resources.environment.loop),
      fibers_(resources.environment.loop, kMaxConcurrentPassCount) {
  timer_.StartPeriodic(kSchedulingInterval, [this] { StartDuePasses(); });
}

catalog::TablePointer ExpirationScheduler::FindExpiringTable(TableId id) {
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  if (!store_.IsMaster() || !snapshot.ok()) return nullptr;
  const catalog::TablePointer table = (*snapshot)->catalog->FindTable(id);
  // RESTORE and loads count the rows of their internal tables.
  const bool expires_rows = table != nullptr && table->FindTtlColumn() &&
                            !IsInternalName(table->database) && !IsInternalName(table->name) &&
                            !IsUnfinishedTableName(table->name);
  return expires_rows ? table : nullptr;
}

void ExpirationScheduler::StartDuePasses() {
  if (!store_.IsMaster()) return;
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  if (!snapshot.ok()) return;
  const MonotonicTime now = resources_.environment.clock->GetMonotonicTime();
  const catalog::Catalog& catalog = *(*snapshot)->catalog;
  if (std::exchange(catalog_version_, catalog.version()) != catalog.version()) {
    for (const auto& [id, table] : catalog.tables()) {
      if (table->FindTtlColumn()) due_times_.try_emplace(id, now);
    }
    std::erase_if(due_times_, [&](const auto& entry) {
      return entry.second != MonotonicTime::max() && FindExpiringTable(entry.first) == nullptr;
    });
    holds_.DeleteObsoleteHolds(catalog);
  }
  for (auto& [id, due_time] : due_times_) {
    const catalog::TablePointer table = catalog.FindTable(id);
    if (table != nullptr) holds_.PollPause(*table);
    if (due_time > now) continue;
    // A pass that waited for a lock would delay those of other tables.
    if (table != nullptr && resources_.register_expiration(*table)->HasConflictingLock()) continue;
    due_time = MonotonicTime::max();
    fibers_.StartOrQueue([this, table_id = id] { RunPass(table_id); });
  }
}

Status ExpirationScheduler::RunSlice(TableId id, FallbackLimiter& limiter, Cursor& cursor) {
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  const catalog::TablePointer table = FindExpiringTable(id);
  if (table == nullptr || resources_.is_read_only()) {
    cursor.set_partition(cursor.end_partition());
    return OkStatus();
  }
  if (resources_.has_remote_expiration_pause(*table)) {
    holds_.RecordPause(*table);
    cursor.set_partition(cursor.end_partition());
    return OkStatus();
  }
  // A leaf that has missed a table lock does not refuse its own job thread.
  const std::unique_ptr<locking::BackgroundUse> use = resources_.register_expiration(*table);
  RowTask task;
  task.set_kind(RowTask::EXPIRE_ROWS);
  task.set_admitted_catalog_version(snapshot->catalog->version());
  const auto check_cancellation = [&] {
    return use->HasConflictingLock()
               ? MakeError(errors::kRetryable, "A lock conflicts with the TTL of table {}", id)
               : OkStatus();
  };
  TL_RETURN_IF_ERROR(check_cancellation());
  return RunSliceWithFallback(
      resources_, tasks_, limiter, *snapshot->catalog, table, task,
      resources_.environment.clock->GetMonotonicTime() + kCheckpointInterval, cursor,
      check_cancellation);
}

bool ExpirationScheduler::IsHeld(TableId id) {
  const catalog::TablePointer table = FindExpiringTable(id);
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  return table != nullptr && snapshot.ok() &&
         holds_.CheckHold(table, *(*snapshot)->catalog).value_or(true);
}

void ExpirationScheduler::RunPass(TableId id) {
  const io::Clock& clock = *resources_.environment.clock;
  const MonotonicTime start_time = clock.GetMonotonicTime();
  if (IsHeld(id)) {
    const MonotonicTime now = clock.GetMonotonicTime();
    due_times_[id] =
        now + std::clamp(kIdleFactor * (now - start_time), kMinPassInterval, kMaxHeldInterval);
    return;
  }
  const std::optional<WallTime> start_wall_time = resources_.control_client->GetConfirmedWallTime();
  FallbackLimiter limiter(&clock);
  Duration scan_time{};  // The sum over all cursors.
  const auto run_slice = [&](Cursor& cursor) {
    const MonotonicTime slice_time = clock.GetMonotonicTime();
    const uint64_t earlier_count = cursor.row_count();
    const Status status = RunSlice(id, limiter, cursor);
    // Deletions and retries are not overhead, so they earn no pause.
    const Duration deletion_time =
        kDeletionTime * static_cast<int64_t>(cursor.row_count() - earlier_count);
    if (status.ok()) scan_time += clock.GetMonotonicTime() - slice_time - deletion_time;
    return ConvertStaleSchemaError(status);
  };
  const Cursors ranges = MakePassCursors(*resources_.control_client->GetMap());
  Status status;
  uint64_t deleted_count = 0;
  const auto run_range = [&](size_t index) {
    const Cursor& range = ranges[static_cast<int>(index)];
    // An error in one partition must not keep the rows of the others.
    for (PartitionId partition = range.partition(); partition < range.end_partition();
         ++partition) {
      Cursors cursors = MakeCursors(partition, partition + 1);
      status.Update(RunTask(resources_.environment, {.run_batch = run_slice, .limits = kPassLimits},
                            cursors, 1));
      deleted_count += cursors[0].row_count();
    }
    return OkStatus();
  };
  RunInParallel(resources_.environment.loop, ranges.size(), ranges.size(), run_range).IgnoreError();
  const MonotonicTime now = clock.GetMonotonicTime();
  if (!status.ok()) {
    spdlog::warn("The TTL of table {} has skipped rows after error {}", id,
                 GetErrorCode(status).number);
  } else if (start_wall_time) {
    holds_.RecordPass(id, *start_wall_time);
  }
  if (deleted_count != 0) {
    spdlog::info("The TTL of table {} has deleted {} rows in {} ms", id, deleted_count,
                 (now - start_time) / 1ms);
  }
  scan_time -= limiter.wait_time();
  due_times_[id] =
      now + std::clamp(kIdleFactor * scan_time / ranges.size(), kMinPassInterval, kMaxPassInterval);
}

}  // namespace twinleaf::ddl

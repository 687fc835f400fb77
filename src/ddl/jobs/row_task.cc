#include "ddl/jobs/row_task.h"

#include <algorithm>
#include <bit>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "binder/transitional_value.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/jobs/job.h"
#include "ddl/jobs/row_expiration.h"
#include "ddl/jobs/sorted_index_build.h"
#include "ddl/jobs/view_maintenance.h"
#include "ddl/load/bulk_load.h"
#include "ddl/parallel.h"
#include "execution/maintenance/schema_change.h"
#include "execution/recovery/key_change_record.h"
#include "execution/sequences/sequence_allocators.h"
#include "execution/statement.h"
#include "execution/write/transitional_columns.h"
#include "expression/evaluation_context.h"
#include "io/long_work.h"
#include "planner/planner.h"
#include "sql/formatter.h"
#include "sql/parser.h"
#include "types/conversion.h"

namespace twinleaf::ddl {
namespace {

// A batch holds its row locks for a few milliseconds. See journal/design/online-schema-changes.md.
constexpr uint32_t kMaxBatchRowCount = 1024;
constexpr uint32_t kMaxBatchSizeShift = std::countr_zero(kMaxBatchRowCount);
constexpr uint32_t kMaxTimeoutShift = 8;

struct ValueSink final : execution::ResultSink {
  Status AddRow(const execution::ResultRow& row) override {
    value = row[0];
    return OkStatus();
  }

  Value value;
};

// Keeps the expressions of a job from blocking its thread's loop.
class JobEvaluationHost final : public expression::EvaluationHost {
 public:
  JobEvaluationHost(const io::Environment& environment, absl::FunctionRef<Status()> check_interrupt)
      : long_work_(environment), check_interrupt_(check_interrupt) {}

  Status ReportWork(uint64_t work) override {
    constexpr uint64_t kWorkPerTimeSlice = 128 << 10;
    slice_work_ += work;
    if (slice_work_ < kWorkPerTimeSlice) return OkStatus();
    slice_work_ = 0;
    io::YieldFiber();
    return check_interrupt_();
  }

  Status RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) override {
    return long_work_.RunInterruptibleStep("A step of the schema job", memory_size, step,
                                           check_interrupt_);
  }

  std::shared_ptr<void>& GetRunState(const void* owner) override { return states_[owner]; }

 private:
  io::LongWorkScheduler long_work_;
  absl::FunctionRef<Status()> check_interrupt_;
  std::map<const void*, std::shared_ptr<void>> states_;
  uint64_t slice_work_ = 0;
};

class Batch {
 public:
  Batch(const Resources& resources, access::DataSession& session,
        const catalog::TablePointer& table, const RowTask& task, uint32_t max_row_count,
        execution::TablePosition& position)
      : resources_(resources),
        session_(session),
        table_(table),
        task_(task),
        max_row_count_(max_row_count),
        position_(position),
        evaluation_(execution::MakeChangeContext(*table, resources.environment.clock->GetWallTime(),
                                                 (*resources.environment.random)())) {}

  Status Run(const catalog::Catalog& catalog, expression::EvaluationHost& host) {
    evaluation_.host = &host;
    switch (task_.kind()) {
      case RowTask::REWRITE_ROWS:
        return RewriteRows();
      case RowTask::BUILD_INDEX:
        return BuildIndex();
      case RowTask::SORT_INDEX_ENTRIES: {
        TL_ASSIGN_OR_RETURN(const auto build, DecodeSortedIndexBuild(task_, *table_));
        return SortIndexEntries(resources_, build, host, position_);
      }
      case RowTask::DELETE_CHANGED_ENTRIES: {
        TL_ASSIGN_OR_RETURN(const auto build, DecodeSortedIndexBuild(task_, *table_));
        return execution::DeleteChangedEntries(*resources_.data_client, build, max_row_count_,
                                               position_);
      }
      case RowTask::BUILD_VIEW:
        return BuildView(resources_, table_, task_.storage_id(), position_);
      case RowTask::EXPIRE_ROWS:
        return ExpireRows(resources_, catalog, table_, max_row_count_, position_);
      case RowTask::VALIDATE_FOREIGN_KEY:
        return ValidateForeignKey(catalog);
      case RowTask::VALIDATE_CHECK:
        return ValidateCheck();
      case RowTask::REQUIRE_EMPTY:
        return VisitRows([this](RowView) { return DecodeStatus(task_.failure()); });
      case RowTask::ADVANCE_SEQUENCE:
        return AdvanceSequence(catalog);
      case RowTask::RESTART_SEQUENCE:
        if (position_.partition == 0) TL_RETURN_IF_ERROR(RestartSequence(catalog));
        position_.partition = resources_.data_client->GetPartitionCount();
        return OkStatus();
      case RowTask::EQUALIZE_ALLOCATORS:
        if (position_.partition == 0) TL_RETURN_IF_ERROR(EqualizeAllocators());
        position_.partition = resources_.data_client->GetPartitionCount();
        return OkStatus();
      default:
        return MakeMismatchError();
    }
  }

 private:
  Status MakeMismatchError() const {
    return MakeError(errors::kCorruption,
                     "A schema job's task of kind {} does not match table '{}'",
                     static_cast<int>(task_.kind()), table_->name);
  }

  Status VisitRows(absl::FunctionRef<Status(RowView)> visit) {
    return execution::ValidateRowBatch(*resources_.data_client, session_, table_, visit,
                                       max_row_count_, position_)
        .status();
  }

  Status RewriteRows() {
    std::vector<std::pair<uint32_t, expression::ExpressionPtr>> assignments;
    for (const catalog::ColumnId id : task_.column_ids()) {
      const std::optional<uint32_t> position = table_->FindColumnById(id);
      if (!position.has_value()) return MakeMismatchError();
      const catalog::Column& column = table_->columns[*position];
      const auto bind = [&](const std::string& text) {
        return BindStoredExpression(text, *table_);
      };
      TL_ASSIGN_OR_RETURN(expression::ExpressionPtr value,
                          column.generation_expression ? binder::BindTransitionalValue(column, bind)
                                                       : bind("NULL"));
      assignments.emplace_back(*position, std::move(value));
    }
    const DataType sequence_type = DataType::BigInt(/*is_unsigned=*/true);
    uint64_t row_number = position_.row_count;
    const auto update = [&](std::span<Value> row) -> Status {
      ++row_number;
      for (const auto& [position, value] : assignments) {
        const catalog::Column& column = table_->columns[position];
        const AssignmentTarget target{GetDeclaredName(column), row_number};
        Value& stored = row[position];
        if (value->kind() == expression::ExpressionKind::kColumn) {
          TL_RETURN_IF_ERROR(execution::ConvertIntoColumn(row[value->index()], value->type(),
                                                          column, target, evaluation_, &stored));
        } else if (column.sequence_id == 0) {
          const Status status =
              value->EvaluateForColumn(row, column.type, target, evaluation_, &stored);
          if (status.ok()) continue;
          TL_ASSIGN_OR_RETURN(const uint32_t kept,
                              execution::FindKeptColumn(*table_, column, status));
          stored = row[kept];
        }
        if (column.sequence_id == 0 || !stored.is_null()) continue;
        TL_ASSIGN_OR_RETURN(const uint64_t number,
                            resources_.sequences->GenerateForStoredRow(*resources_.data_client,
                                                                       {*table_, position}));
        stored = Value::Uint(number);
        TL_RETURN_IF_ERROR(
            AssignToColumn(sequence_type, column.type, target, evaluation_, &stored));
      }
      return OkStatus();
    };
    return execution::RewriteRowBatch(*resources_.data_client, session_, table_, update,
                                      max_row_count_, position_, evaluation_.host)
        .status();
  }

  Status BuildIndex() {
    const auto index = std::ranges::find(table_->indexes, task_.storage_id(), &catalog::Index::id);
    if (index == table_->indexes.end()) return MakeMismatchError();
    return execution::BackfillIndexBatch(*resources_.data_client, session_, table_, *index,
                                         max_row_count_, position_, task_.change_log_id(),
                                         evaluation_.host)
        .status();
  }

  Status ValidateForeignKey(const catalog::Catalog& catalog) {
    const auto key =
        std::ranges::find(table_->foreign_keys, task_.name(), &catalog::ForeignKey::name);
    if (key == table_->foreign_keys.end()) return MakeMismatchError();
    return execution::ValidateForeignKeyBatch(*resources_.data_client, session_, catalog, table_,
                                              *key, max_row_count_, position_)
        .status();
  }

  Status ValidateCheck() {
    const auto check = std::ranges::find_if(table_->checks, [this](const auto& candidate) {
      return candidate.state == catalog::SchemaState::kWriteOnly && candidate.name == task_.name();
    });
    if (check == table_->checks.end()) return MakeMismatchError();
    TL_ASSIGN_OR_RETURN(const auto violation,
                        BindStoredExpression(fmt::format("not ({})", check->expression), *table_));
    evaluation_.strict = false;
    return VisitRows([&](RowView row) -> Status {
      TL_ASSIGN_OR_RETURN(const bool is_violated, violation->EvaluateCondition(row, evaluation_));
      return is_violated ? DecodeStatus(task_.failure()) : OkStatus();
    });
  }

  Status AdvanceSequence(const catalog::Catalog& catalog) {
    if (task_.column_ids_size() != 1) return MakeMismatchError();
    const std::optional<uint32_t> position = table_->FindColumnById(task_.column_ids(0));
    if (!position.has_value()) return MakeMismatchError();
    // An update can move a row behind this pass, but not out of a snapshot.
    if (table_->columns[*position].sequence_id == task_.storage_id() &&
        !table_->columns[*position].is_hidden && position_.partition == 0 &&
        position_.key.empty()) {
      TL_RETURN_IF_ERROR(RestartSequence(catalog));
    }
    Int128 maximum = 0;
    TL_RETURN_IF_ERROR(VisitRows([&](RowView row) {
      if (!row[*position].is_null()) maximum = std::max(maximum, ConvertToInteger(row[*position]));
      return OkStatus();
    }));
    return AdvancePast(*position, maximum);
  }

  Status RestartSequence(const catalog::Catalog& catalog) {
    const std::optional<uint32_t> position = table_->FindColumn(task_.name());
    if (!position.has_value()) return MakeMismatchError();
    execution::StatementContext context{
        .client = resources_.data_client, .session = &session_, .evaluation = &evaluation_};
    const std::string query =
        fmt::format("SELECT MAX({}) FROM {}", sql::QuoteIdentifier(task_.name()),
                    sql::QuoteIdentifier(table_->name));
    TL_ASSIGN_OR_RETURN(const Value maximum, QueryValue(query, catalog, table_->database, context));
    return AdvancePast(*position, ConvertToInteger(maximum));
  }

  Status EqualizeAllocators() {
    const std::optional<uint32_t> position = table_->FindAutoIncrementColumn();
    if (!position.has_value()) return MakeMismatchError();
    execution::SequenceAllocators allocators(*resources_.data_client, {*table_, *position});
    TL_ASSIGN_OR_RETURN(const auto summary, allocators.RaiseAll(0));
    // An aggregator keeps an old leased block unless an allocator is above it.
    const bool has_leases = summary.highest != 0 && execution::NeedsLeases({*table_, *position});
    return allocators.RaiseAllOrFail(summary.highest + (has_leases ? 1 : 0));
  }

  Status AdvancePast(uint32_t position, Int128 maximum) {
    if (maximum <= 0) return OkStatus();
    catalog::Table table = *table_;  // The published version may not have the sequence yet.
    table.auto_increment_start = 1;  // Nor its start value.
    table.columns[position].sequence_id = task_.storage_id();
    table.columns[position].sequence_mode =
        static_cast<catalog::SequenceMode>(task_.sequence_mode());
    return resources_.sequences->AdvancePast(*resources_.data_client, {table, position},
                                             static_cast<uint64_t>(maximum));
  }

  const Resources& resources_;
  access::DataSession& session_;
  const catalog::TablePointer& table_;
  const RowTask& task_;
  const uint32_t max_row_count_;
  execution::TablePosition& position_;
  expression::EvaluationContext evaluation_;
};

}  // namespace

StatusOr<Value> QueryValue(std::string_view text, const catalog::Catalog& catalog,
                           std::string_view database, execution::StatementContext& context) {
  TL_ASSIGN_OR_RETURN(const sql::Statement query, sql::ParseStatement(text, {}));
  TL_ASSIGN_OR_RETURN(const planner::StatementPlan plan,
                      planner::PlanStatement(query, {.catalog = &catalog, .database = database}));
  TL_ASSIGN_OR_RETURN(const auto executable, execution::CompileStatement(plan.statement, catalog));
  ValueSink sink;
  TL_RETURN_IF_ERROR(executable->Execute(context, &sink).status());
  return sink.value;
}

Status RaiseTableBarrier(const TableChange& change, access::DataClient& client) {
  if (change.version() == 1) return OkStatus();
  std::vector<KeyRange> ranges;
  for (const catalog::StorageId id : change.obsolete_storage_ids()) {
    ranges.push_back(execution::GetStorageRange(id));
    ranges.push_back(MakePrefixRange(execution::MakeKeyChangePrefix(id)));
  }
  for (const access::LoadId id : change.obsolete_load_ids())
    ranges.push_back(access::GetLoadRange(id));
  for (const access::LoadId id : change.ingested_load_ids()) {
    // An open transaction with the previous version may be waiting for these rows, so the ingestion
    // must not wait for it.
    TL_RETURN_IF_ERROR(
        client.RaiseTableBarrierAndIngest({change.table_id(), change.version() - 1}, id));
  }
  return client.RaiseTableBarrier({change.table_id(), change.version()}, ranges);
}

Status RunTaskBatch(const Resources& resources, access::DataSession& session,
                    const catalog::Catalog& catalog, const catalog::TablePointer& table,
                    const RowTask& task, Cursor& cursor,
                    absl::FunctionRef<Status()> check_interrupt) {
  if (task.kind() == RowTask::INGEST_RUNS || task.kind() == RowTask::MERGE_RUNS) {
    const access::LoadStage stage =
        task.kind() == RowTask::MERGE_RUNS ? access::LoadStage::kBuild : access::LoadStage::kIngest;
    TL_RETURN_IF_ERROR(
        AdvanceRuns(resources, *table, task.storage_id(), stage, cursor, check_interrupt));
    cursor.set_partition(cursor.end_partition());
    return OkStatus();
  }
  execution::TablePosition position{cursor.partition(), cursor.key(), cursor.row_count()};
  const uint32_t shift = std::min(cursor.batch_size_shift(), kMaxBatchSizeShift + kMaxTimeoutShift);
  position.timeout_shift = shift - std::min(shift, kMaxBatchSizeShift);
  const uint32_t max_row_count = std::max(kMaxBatchRowCount >> shift, 1U);
  JobEvaluationHost host(resources.environment, check_interrupt);
  const Status status =
      Batch(resources, session, table, task, max_row_count, position).Run(catalog, host);
  if (HasErrorCode(status, errors::kLockWaitTimeout) ||
      HasErrorCode(status, errors::kStatementTimeout)) {
    cursor.set_batch_size_shift(shift + 2);
  }
  TL_RETURN_IF_ERROR(status);
  if (shift > 0) cursor.set_batch_size_shift(shift - 1);
  cursor.set_partition(std::min(position.partition, cursor.end_partition()));
  cursor.set_key(position.key);
  cursor.set_row_count(position.row_count);
  return OkStatus();
}

Status RunPacedBatch(const Resources& resources, const catalog::Catalog& catalog,
                     const catalog::TablePointer& table, const RowTask& task, Cursor& cursor,
                     absl::FunctionRef<Status()> check_interrupt) {
  const io::Clock& clock = *resources.environment.clock;
  const MonotonicTime start_time = clock.GetMonotonicTime();
  TL_RETURN_IF_ERROR(RunTaskBatch(resources, *resources.data_client->CreateSession(), catalog,
                                  table, task, cursor, check_interrupt));
  if (!cursor.key().empty())
    io::SleepFiber(std::min(clock.GetMonotonicTime() - start_time, kRetryDelay));
  return OkStatus();
}

}  // namespace twinleaf::ddl

#include "aggregator/statements/run_loader.h"

#include <algorithm>
#include <map>
#include <memory>
#include <utility>

#include "aggregator/statements/generated_tables.h"
#include "aggregator/statements/planned_statement.h"
#include "base/batch_limit.h"
#include "base/errors.h"
#include "base/interruption.h"
#include "base/node_memory.h"
#include "ddl/load/bulk_load.h"
#include "ddl/parallel.h"
#include "io/fiber.h"

namespace twinleaf::aggregator {
namespace {

// Longer runs make the merges cheaper.
constexpr size_t kBatchSizeFactor = 4;
// Each batch in flight keeps at most one worker busy.
constexpr size_t kMinConcurrentBatchCount = 3;
constexpr size_t kMaxConcurrentBatchCount = 8;

// A batch takes several times its size as text, values and runs.
constexpr size_t kMemoryPerBatchByte = 8;
// The part of that for the runs and their messages. The text and the values count themselves.
constexpr size_t kRunMemoryPerBatchByte = 3;
constexpr size_t kMinBatchSize = size_t{128} << 10;
constexpr Duration kMemoryPollPeriod = std::chrono::milliseconds(1);

// Batches shrink as the first half of the memory budget fills, so concurrent loads share it.
size_t FitBatchSize(size_t max_size) {
  const size_t limit = GetMemoryBudget() / 2;
  const size_t free_size = limit - std::min(limit, GetReservedMemory());
  return std::min(max_size, std::max(free_size / kMemoryPerBatchByte, kMinBatchSize));
}

size_t GetConcurrentBatchCount(const SqlThread& thread) {
  return std::clamp(2 * thread.server().threads.size(), kMinConcurrentBatchCount,
                    kMaxConcurrentBatchCount);
}

// Returns whether the conversion of a row can take arbitrarily long.
bool CallsFunctions(const sql::Statement& load, const catalog::Table& table) {
  return !std::get<sql::LoadDataStatement>(load.node).assignments.empty() ||
         !table.checks.empty() ||
         std::ranges::any_of(table.columns, [](const catalog::Column& column) {
           return column.default_expression.value_or("").find('(') != std::string::npos;
         });
}

bool HasSubquery(const sql::ExpressionPointer& expression) {
  return expression != nullptr &&
         (expression->query != nullptr || std::ranges::any_of(expression->arguments, HasSubquery));
}

// Lets the fibers of one loop pass a section in the order of their indexes, from 0 on.
class OrderedSection {
 public:
  void Enter(uint64_t index) {
    if (index == next_index_) return;
    io::FiberEvent event;
    waiters_[index] = &event;
    event.Wait();
  }

  void Leave() {
    if (const auto waiter = waiters_.extract(++next_index_)) waiter.mapped()->Notify();
  }

 private:
  uint64_t next_index_ = 0;
  std::map<uint64_t, io::FiberEvent*> waiters_;
};

// Splits the file on the session's thread. Workers convert, encode and sort the batches.
class RunPipeline {
 public:
  RunPipeline(const ExecutablePlan& plan, const catalog::Table& table, access::LoadId load_id,
              RecordBatchReader& batches, const Request& request, ddl::ProgressReporter report,
              bool calls_functions, bool has_subquery)
      : plan_(plan),
        table_(table),
        load_id_(load_id),
        batches_(batches),
        request_(request),
        thread_(request.session.thread()),
        report_(report),
        calls_functions_(calls_functions),
        has_subquery_(has_subquery) {}

  StatusOr<execution::StatementResult> Run() {
    // One transaction keeps the rows that subqueries have read locked until the last batch. A
    // second one could wait behind a writer that waits for the first. `generated_tables_` also
    // serves only one fiber at a time.
    const size_t fiber_count =
        has_subquery_ || ReadsTables(plan_) ? 1 : GetConcurrentBatchCount(thread_);
    std::vector<std::unique_ptr<access::DataSession>> sessions(fiber_count);
    ddl::RunInParallel(thread_.environment().loop, fiber_count, fiber_count, [&](size_t index) {
      sessions[index] = thread_.data_client().CreateSession();
      if (ReadsTables(plan_)) sessions[index]->BeginTransaction(access::Isolation::kReadCommitted);
      while (!is_finished_) LoadNextBatch(*sessions[index]);
      return OkStatus();
    }).IgnoreError();
    if (!errors_.empty()) return errors_.begin()->second;
    if (ReadsTables(plan_)) TL_RETURN_IF_ERROR(ddl::ConvertBatchError(sessions[0]->Commit()));
    return total_;
  }

  uint64_t entry_count() const { return entry_count_; }

 private:
  class BatchWriter final : public execution::BulkWriter {
   public:
    BatchWriter(RunPipeline& pipeline, uint64_t index, const RecordBatch& batch,
                execution::StatementContext& context)
        : pipeline_(pipeline), index_(index), batch_(batch), context_(context) {}

    Status ConvertRows(bool is_self_contained, absl::FunctionRef<Status()> convert) override {
      Status status;
      if (!is_self_contained) {
        EnterIdSection();
        return convert();
      }
      auto check_interrupt = std::exchange(context_.check_interrupt, [] {
        return IsStepInterrupted() ? MakeErrorFromText(errors::kInterrupted, "") : OkStatus();
      });
      io::LongWorkScheduler* long_work = std::exchange(context_.long_work, nullptr);
      const auto step = [&] { status = convert(); };
      if (!pipeline_.calls_functions_) {
        pipeline_.RunOnWorker(step);
      } else if (Status interruption = long_work->RunInterruptibleStep(
                     "A load", 0, step, [&] { return check_interrupt(); });
                 !interruption.ok()) {
        status = std::move(interruption);
      }
      context_.check_interrupt = std::move(check_interrupt);
      context_.long_work = long_work;
      EnterIdSection();
      return status;
    }

    Status WriteRows(RowView values) override {
      LeaveIdSection();
      const catalog::Table& table = pipeline_.table_;
      execution::RunBuilder builder(table, pipeline_.thread_.data_client().GetPartitionCount());
      builder.set_max_fulltext_size(BatchLimit::GetMaxSize());
      while (true) {
        const uint64_t earlier_run_count = index_ + pipeline_.extra_run_count_;
        pipeline_.RunOnWorker([&] {
          for (; !values.empty(); values = values.subspan(table.columns.size()))
            builder.AddRow(values.first(table.columns.size()));
          builder.Finish(pipeline_.load_id_, batch_.GetLines(), earlier_run_count);
        });
        TL_RETURN_IF_ERROR(
            ddl::StoreRuns(pipeline_.thread_.schema_service().resources(), table, builder));
        if (!builder.HasRemainingEntries()) break;
        ++pipeline_.extra_run_count_;
        TL_RETURN_IF_ERROR(context_.check_interrupt());
      }
      pipeline_.entry_count_ += builder.GetEntryCount();
      return OkStatus();
    }

    // Every batch must pass the section once, also after an error.
    void LeaveIdSection() {
      EnterIdSection();
      if (!std::exchange(has_left_, true)) pipeline_.id_section_.Leave();
    }

   private:
    void EnterIdSection() {
      if (!std::exchange(has_entered_, true)) pipeline_.id_section_.Enter(index_);
    }

    RunPipeline& pipeline_;
    const uint64_t index_;
    const RecordBatch& batch_;
    execution::StatementContext& context_;
    bool has_entered_ = false;
    bool has_left_ = false;
  };

  void RunOnWorker(Task task) { io::RunOnWorker(*thread_.environment().workers, std::move(task)); }

  void LoadNextBatch(access::DataSession& data) {
    RecordBatch batch;
    const uint64_t index = batch_count_++;
    input_section_.Enter(index);
    // A batch of one large row cannot shrink.
    while (running_batch_count_ > 0 && GetReservedMemory() > GetMemoryBudget() / 2) {
      io::SleepFiber(kMemoryPollPeriod);
    }
    ++running_batch_count_;
    const bool was_finished = is_finished_;
    Status status = was_finished ? OkStatus() : report_(total_.matched_rows);
    batches_.set_batch_size(FitBatchSize(max_batch_size_));
    MemoryReservation run_memory;
    run_memory.ForceResize(kRunMemoryPerBatchByte * batches_.batch_size());
    if (status.ok() && !was_finished) status = batches_.ReadBatch(batch);
    run_memory.ForceResize(std::max(run_memory.size(), kRunMemoryPerBatchByte * batch.GetSize()));
    const bool has_batch = status.ok() && !was_finished && !batch.empty();
    if (!has_batch) is_finished_ = true;
    input_section_.Leave();

    execution::StatementContext context = MakeStatementContext(plan_, request_);
    BatchWriter writer(*this, index, batch, context);
    context.bulk_writer = &writer;
    context.session = &data;
    if (has_batch) status = ExecuteBatch(batch, context);
    if (!status.ok()) {
      is_finished_ = true;
      errors_[index] = std::move(status);
    }
    writer.LeaveIdSection();
    --running_batch_count_;
  }

  Status ExecuteBatch(RecordBatch& batch, execution::StatementContext& context) {
    expression::EvaluationContext evaluation = *context.evaluation;
    evaluation.warnings.Clear();
    evaluation.statement_time = statement_time_;
    context.evaluation = &evaluation;
    LoadTableReader tables(&batch, &generated_tables_);
    context.virtual_tables = &tables;
    const StatusOr<execution::StatementResult> outcome =
        plan_.executable->Execute(context, nullptr);
    if (!outcome.ok()) return batch.AddLineNumber(ddl::ConvertBatchError(outcome.status()));
    AddBatchResult(*outcome, total_);
    request_.session.evaluation().warnings.Append(evaluation.warnings);
    return OkStatus();
  }

  const ExecutablePlan& plan_;
  const catalog::Table& table_;
  const access::LoadId load_id_;
  RecordBatchReader& batches_;
  const Request& request_;
  SqlThread& thread_;
  ddl::ProgressReporter report_;
  const bool calls_functions_;
  const bool has_subquery_;
  GeneratedTableReader generated_tables_{&request_.session};
  const WallTime statement_time_ = request_.session.GetStatementTime();
  const size_t max_batch_size_ = batches_.batch_size();
  OrderedSection input_section_;
  OrderedSection id_section_;  // Ids are generated in the order of the file.
  uint64_t batch_count_ = 0;
  uint64_t extra_run_count_ = 0;  // Beyond the first run of each batch.
  uint64_t entry_count_ = 0;
  size_t running_batch_count_ = 0;
  bool is_finished_ = false;
  std::map<uint64_t, Status> errors_;  // By the index of the batch.
  execution::StatementResult total_;
};

}  // namespace

StatusOr<std::optional<execution::StatementResult>> LoadThroughRuns(
    const sql::Statement& statement, const catalog::TablePointer& table, RecordBatchReader& batches,
    const Request& request) {
  Session& session = request.session;
  std::optional<execution::StatementResult> total;
  const auto load_rows = [&](const catalog::Catalog& catalog, access::LoadId load_id,
                             ddl::ProgressReporter report) -> StatusOr<ddl::LoadSize> {
    planner::PlanContext context = MakePlanContext(session, request.parameters);
    catalog::Catalog visible_catalog = catalog;
    for (const auto& [database, tables] : context.catalog->temporary_tables()) {
      for (const auto& [name, temporary_table] : tables)
        visible_catalog.AddTemporaryTable(temporary_table);
    }
    context.catalog = &visible_catalog;
    TL_ASSIGN_OR_RETURN(const PlanPointer plan, BuildPlan(statement, context));
    TL_RETURN_IF_ERROR(CheckPlanPrivileges(*plan, session));
    const catalog::TablePointer current = catalog.FindTable(table->id);
    // A cached block can have an id that a client has used, and no batch is repeated for that.
    if (const auto column = current->FindAutoIncrementColumn()) {
      session.thread().server().sequences.DiscardBlock({*current, *column});
    }
    const size_t max_batch_size =
        GetMemoryBudget() / kMemoryPerBatchByte / GetConcurrentBatchCount(session.thread());
    batches.set_batch_size(std::min(kBatchSizeFactor * batches.batch_size(), max_batch_size));
    TL_RETURN_IF_ERROR(batches.CountGeneratedIds([&] { return report(0); }));
    RunPipeline pipeline(
        *plan, *current, load_id, batches, request, report, CallsFunctions(statement, *current),
        std::ranges::any_of(std::get<sql::LoadDataStatement>(statement.node).assignments,
                            HasSubquery, &sql::Assignment::value));
    TL_ASSIGN_OR_RETURN(total, pipeline.Run());
    return ddl::LoadSize{total->matched_rows, pipeline.entry_count()};
  };
  const ddl::SessionContext context{
      .admit_changed_tables = [&session](auto) { return session.CheckServerIsWritable(); },
      .user_locks = session.user_locks().ListLocks(),
      .check_interrupt = [&session] { return session.CheckInterrupt(); },
      .omits_binary_log = session.transaction().data().omits_binary_log()};
  TL_RETURN_IF_ERROR(
      session.thread().schema_service().LoadSortedRuns(table, load_rows, context).status());
  return total;
}

}  // namespace twinleaf::aggregator

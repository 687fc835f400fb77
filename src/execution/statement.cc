#include "execution/statement.h"

#include <utility>
#include <variant>
#include <vector>

#include "access/retry_reason.h"
#include "base/batch_limit.h"
#include "base/errors.h"
#include "execution/statement_body.h"
#include "expression/call_cost.h"
#include "types/key_encoding.h"

namespace twinleaf::execution {
namespace {

constexpr int kMaxAttemptCount = 10;
// This many lost deadlocks do not count as attempts. See journal/design/lock-order.md.
constexpr int kUncountedDeadlockCount = 23;
constexpr size_t kMaxHeldRowCount = 1024;

class QueryBody : public StatementBody {
 public:
  QueryBody(const plan::Query& node, OperatorBuilder& builder)
      : root_(builder.Build(node.root)),
        outputs_(node.outputs),
        found_row_count_(node.found_row_count) {}

  StatusOr<StatementResult> Run(Frame& frame, ResultSink* sink) const override {
    StatementResult result;
    // Rows are held back while the statement may have to start again.
    std::vector<Row> held_rows;
    BatchLimit held_limit(kMaxHeldRowCount);
    size_t held_size = 0;
    const auto send_row = [&](RowView row) {
      ++result.affected_rows;
      return sink->AddRow({row, outputs_});
    };
    const auto send_held_rows = [&]() -> Status {
      for (const Row& row : std::exchange(held_rows, {})) TL_RETURN_IF_ERROR(send_row(row));
      held_limit.Reset();
      return OkStatus();
    };
    Status status = root_->Run(frame, [&]() -> Status {
      if (result.affected_rows > 0 || !frame.channel()->MayRestart()) {
        if (!held_rows.empty()) TL_RETURN_IF_ERROR(send_held_rows());
        return send_row(frame.slots());
      }
      const size_t heap_size = SumHeapSizes(frame.slots(), outputs_);
      held_size += heap_size;
      const bool has_called = frame.channel()->call_count() != 0;
      if (!held_limit.TryAddRow(heap_size + frame.slots().size_bytes()) ||
          (!has_called && held_size > kMaxUnreservedRowSize)) {
        if (!frame.channel()->TryPreventRestart()) {
          return MakeRetryError(access::RetryReason::kSnapshotConflict,
                                "a long result needs a pinned snapshot");
        }
        TL_RETURN_IF_ERROR(send_held_rows());
        return send_row(frame.slots());
      }
      Row& row = held_rows.emplace_back(frame.slots().size());
      for (const plan::Slot slot : outputs_) row[slot] = frame.slots()[slot];
      return OkStatus();
    });
    if (status.ok()) status = send_held_rows();
    result.matched_rows = found_row_count_
                              ? frame[*found_row_count_].GetUint()
                              : result.affected_rows + frame.evaluation().skipped_row_count;
    if (status.ok()) return result;
    if (!access::GetRetryReason(status) || result.affected_rows == 0) return status;
    return MakeError(errors::kRetryable,
                     "A concurrent change interrupted the query after its first rows: {}",
                     GetMessage(status));
  }

 private:
  OperatorPointer root_;
  plan::Slots outputs_;
  std::optional<plan::Slot> found_row_count_;
};

StatusOr<StatementBodyPointer> MakeBody(const plan::Query& node,
                                        const catalog::Catalog& /*catalog*/,
                                        OperatorBuilder& builder) {
  return std::make_unique<QueryBody>(node, builder);
}

// `local_time` is an element of plan::Statement::assumed_local_times.
bool MayBeAmbiguous(const plan::Expression& local_time,
                    const expression::EvaluationContext& evaluation) {
  if (evaluation.time_zone.is_utc()) return false;
  // The name of a fixed offset has a colon.
  if (local_time == nullptr)
    return evaluation.time_zone.GetName().find(':') == std::string_view::npos;
  Value value;
  Value key;
  return !EvaluateIfShort(*local_time, evaluation, &value).ok() ||
         ConvertToKeyValue(value, DataType::Temporal(TypeId::kTimestamp), evaluation, &key) ==
             KeyMatch::kUnusable;
}

bool WritesReferenceTable(const plan::Statement& statement) {
  const auto is_reference = [](const plan::WriteTarget& target) {
    return target.table->is_reference;
  };
  if (const auto* insert = std::get_if<plan::Insert>(&statement.body)) {
    return is_reference(insert->target);
  }
  const auto* modify = std::get_if<plan::Modify>(&statement.body);
  return modify != nullptr && std::ranges::any_of(modify->targets, is_reference);
}

class StatementRunner : public CompiledStatement {
 public:
  Status Compile(const plan::Statement& statement, const catalog::Catalog& catalog) {
    OperatorBuilder builder(statement.slot_types, statement.subqueries, &layout_);
    TL_ASSIGN_OR_RETURN(
        body_, std::visit([&](const auto& node) { return MakeBody(node, catalog, builder); },
                          statement.body));
    literal_checks_ = statement.literal_checks;
    plan_warnings_ = statement.warnings;
    advance_reads_ = statement.advance_reads;
    table_locks_ = catalog.table_locks();
    is_single_call_ = builder.MakesSingleCall();
    has_side_effects_ = builder.has_side_effects();
    locks_all_copies_ = builder.locks_all_copies() || WritesReferenceTable(statement);
    if (statement.repeated_time_plan != nullptr) {
      assumed_local_times_ = statement.assumed_local_times;
      TL_ASSIGN_OR_RETURN(repeated_time_plan_,
                          CompileStatement(*statement.repeated_time_plan, catalog));
    }
    return OkStatus();
  }

  StatusOr<StatementResult> Execute(StatementContext& context, ResultSink* sink) const override {
    if (std::ranges::any_of(assumed_local_times_, [&](const plan::Expression& local_time) {
          return MayBeAmbiguous(local_time, *context.evaluation);
        })) {
      return repeated_time_plan_->Execute(context, sink);
    }
    WarningList& warnings = context.evaluation->warnings;
    if (plan_warnings_.count() != 0) warnings.Append(plan_warnings_);
    const WarningList earlier_warnings = warnings;
    for (const plan::Expression& check : literal_checks_) {
      Value unused;
      TL_RETURN_IF_ERROR(check->Evaluate({}, *context.evaluation, &unused));
      warnings = earlier_warnings;
    }
    // The writer of a reference table would lose all of them against overlapping readers.
    int uncounted_deadlock_count = locks_all_copies_ ? 0 : kUncountedDeadlockCount;
    for (int attempt = 1;; ++attempt) {
      StatusOr<StatementResult> result = RunAttempt(attempt, context, sink);
      if (result.ok() || !access::GetRetryReason(result.status()) ||
          context.enclosing_channel != nullptr) {
        return result;
      }
      warnings = earlier_warnings;
      context.evaluation->skipped_row_count = 0;
      if (context.undo_side_effects) TL_RETURN_IF_ERROR(context.undo_side_effects());
      if (!access::NeedsRestart(result.status())) return result;
      if (access::GetRetryReason(result.status()) == access::RetryReason::kDeadlock &&
          attempt > 1 && uncounted_deadlock_count > 0) {
        --uncounted_deadlock_count;
        --attempt;
      }
    }
  }

 private:
  StatusOr<StatementResult> RunAttempt(int attempt, StatementContext& context,
                                       ResultSink* sink) const {
    const bool can_run_again = !has_side_effects_ || context.undo_side_effects != nullptr;
    CallChannel channel(context.session, context.client->GetPartitionCount(),
                        {.is_restartable = attempt == 1 && !has_side_effects_,
                         .restarts_after_deadlock = attempt < kMaxAttemptCount && can_run_again,
                         .locks_all_copies = locks_all_copies_,
                         .timeout = context.timeout,
                         .lock_wait_timeout = context.lock_wait_timeout},
                        table_locks_);
    if (context.encloses_statements) channel.ExpectNestedCalls();
    if (context.enclosing_channel != nullptr) channel.NestInside(context.enclosing_channel);
    Frame frame(layout_, context, channel, is_single_call_ && !context.encloses_statements);
    context.channel = &channel;
    StatusOr<StatementResult> result = RunBody(frame, sink);
    context.channel = nullptr;
    Status status = result.status();
    if (attempt == kMaxAttemptCount) status = ConvertToFinalError(status);
    status = channel.Finish(std::move(status));
    if (status.ok()) {
      result->partition_access_count = channel.target_count();
      result->call_count = channel.call_count();
      result->read_row_count = channel.read_row_count();
    } else {
      result = std::move(status);
    }
    if (context.check_outcome && !access::GetRetryReason(result.status())) {
      TL_RETURN_IF_ERROR(context.check_outcome(result));
    }
    return result;
  }

  StatusOr<StatementResult> RunBody(Frame& frame, ResultSink* sink) const {
    for (const plan::Expression& subquery : advance_reads_) {
      Value unused;
      Status status = frame.Evaluate(subquery, &unused);
      if (status.ok()) continue;
      // A cardinality violation or data exception counts only if a row needs the subquery.
      const ErrorCode code = GetErrorCode(status);
      const std::string_view state = code.GetSqlState();
      if (!state.starts_with("21") && !state.starts_with("22")) return status;
    }
    return body_->Run(frame, sink);
  }

  static Status ConvertToFinalError(const Status& status) {
    if (access::GetRetryReason(status) == access::RetryReason::kGeneratedValueExists) {
      return MakeErrorFromText(errors::kDuplicateEntry, GetMessage(status));
    }
    if (!access::NeedsRestart(status)) return status;
    return MakeError(errors::kRetryable,
                     "The statement found no consistent snapshot in {} attempts: {}",
                     kMaxAttemptCount, GetMessage(status));
  }

  FrameLayout layout_;
  StatementBodyPointer body_;
  std::vector<plan::Expression> literal_checks_;
  WarningList plan_warnings_;
  std::vector<plan::Expression> advance_reads_;
  std::vector<plan::Expression> assumed_local_times_;
  CompiledStatementPointer repeated_time_plan_;
  std::vector<catalog::TableLock> table_locks_;
  bool is_single_call_ = false;
  bool has_side_effects_ = false;
  bool locks_all_copies_ = false;
};

}  // namespace

StatusOr<CompiledStatementPointer> CompileStatement(const plan::Statement& statement,
                                                    const catalog::Catalog& catalog) {
  auto runner = std::make_shared<StatementRunner>();
  TL_RETURN_IF_ERROR(runner->Compile(statement, catalog));
  return runner;
}

}  // namespace twinleaf::execution

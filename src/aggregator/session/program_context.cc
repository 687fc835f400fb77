// The members of Session with which stored programs run their statements.

#include <tuple>
#include <utility>

#include "aggregator/programs/program_state.h"
#include "aggregator/programs/routine_call.h"
#include "aggregator/session/session.h"
#include "base/errors.h"
#include "catalog/routine.h"

namespace twinleaf::aggregator {
namespace {

// Gives `variable` a value, and returns its former one.
StatusOr<Value> ExchangeVariable(const VariableDefinition& variable, std::string_view text,
                                 SystemVariables& variables) {
  Value former = variables.Get(variable);
  if (former.GetString() != text) TL_RETURN_IF_ERROR(variables.Set(variable, Value::String(text)));
  return former;
}

}  // namespace

ProgramState& Session::programs() {
  if (program_state_ == nullptr) program_state_ = std::make_shared<ProgramState>();
  return *program_state_;
}

AccountName Session::GetCurrentAccountName() const {
  return definer_.value_or(AccountName{identity_.user, identity_.account_host});
}

Status Session::CheckProgramInterrupt() {
  // Other statements may wait for the locks.
  const io::WorkClass long_class =
      transaction_.MayHoldLocks() ? io::WorkClass::kStatement : io::WorkClass::kLongQuery;
  const MonotonicTime now = time_slice_.YieldIfExpired(*thread_->environment().clock, long_class);
  return GetInterruptStatus(now, deadline_);
}

Status Session::RunNestedStatement(const ResultWriter* result,
                                   absl::FunctionRef<Status()> execute) {
  ShapePointer outer_shape = std::exchange(shape_, nullptr);
  const StatementClass outer_class = std::exchange(statement_class_, StatementClass::kOther);
  const MonotonicTime outer_start_time = std::exchange(start_time_, thread_->GetTime());
  const PhaseTimes earlier_times = timer_->GetTimes(start_time_);
  const uint64_t outer_access_count = std::exchange(partition_access_count_, 0);
  const uint64_t outer_read_count = std::exchange(read_row_count_, 0);
  const io::TimeSlice outer_slice = std::exchange(time_slice_, {});
  const std::string_view outer_text = statement_text_;
  const MonotonicTime outer_deadline = deadline_;
  if (!is_in_function_) {
    PinMetadata();
    statement_time_.reset();
    transaction_.set_statement_start_time(start_time_);
  }
  has_assigned_insert_id_ = false;
  const bool is_in_transaction = transaction_.IsOpen() || !settings().autocommit;

  Status status = table_locks_.CheckValidity();
  if (status.ok()) status = execute();
  // No leaf checks the table locks for a read.
  if (status.ok()) status = table_locks_.CheckValidity();

  if (shape_ != nullptr) {
    const MonotonicTime now = thread_->GetTime();
    PhaseTimes times = timer_->GetTimes(now);
    times -= earlier_times;
    AddToShape(times, now, status, result);
  }
  RecordOutcome(status, result);
  if (is_in_function_) {
    compiler_.EndStatement();
  } else {
    ReleaseStatementState(status);
    if (HasErrorCode(status, errors::kRetryable)) transaction_.RefuseWrites(is_in_transaction);
  }
  set_shape(std::move(outer_shape), outer_class);
  CountAccesses(outer_access_count, outer_read_count);
  start_time_ = outer_start_time;
  time_slice_ = outer_slice;
  statement_text_ = outer_text;
  deadline_ = outer_deadline;
  return status;
}

Status Session::RunAsDefiner(std::string_view name, std::string_view host,
                             absl::FunctionRef<Status()> run) {
  const auto find_definer = [&] { return metadata_->accounts.FindDefiner(name, host); };
  if (find_definer() == nullptr) SynchronizeMetadata();
  const Account* account = find_definer();
  if (account == nullptr) {
    return MakeError(errors::kUnknownDefiner,
                     "The user specified as a definer ('{}'@'{}') does not exist", name, host);
  }
  std::optional<AccountName> outer_definer =
      std::exchange(definer_, AccountName{account->name(), account->host()});
  std::string outer_name = std::exchange(account_name_, account->name() + '@' + account->host());
  RoleSet outer_roles = std::move(active_roles_);
  active_roles_.clear();
  ActivateRoles(ListDefaultRoles(*account));
  Status status = run();
  definer_ = std::move(outer_definer);
  account_name_ = std::move(outer_name);
  ActivateRoles(std::move(outer_roles));
  return status;
}

Status Session::RunInRoutineContext(const catalog::Routine& routine,
                                    absl::FunctionRef<Status()> run) {
  static const VariableDefinition& mode = **FindVariable("sql_mode");
  static const VariableDefinition& collation = **FindVariable("collation_connection");
  TL_ASSIGN_OR_RETURN(const Value outer_mode,
                      ExchangeVariable(mode, routine.sql_mode(), variables_));
  const StatusOr<Value> outer_collation =
      ExchangeVariable(collation, routine.connection_collation(), variables_);
  Status status = outer_collation.status();
  if (status.ok()) {
    std::string outer_database = std::exchange(database_, routine.database());
    const PreparedSettings* const outer_settings = std::exchange(prepared_settings_, nullptr);
    status = routine.is_invoker()
                 ? run()
                 : RunAsDefiner(routine.definer_name(), routine.definer_host(), run);
    prepared_settings_ = outer_settings;
    database_ = std::move(outer_database);
    status.Update(ExchangeVariable(collation, outer_collation->GetString(), variables_).status());
  }
  status.Update(ExchangeVariable(mode, outer_mode.GetString(), variables_).status());
  return status;
}

StatusOr<Value> Session::CallStoredFunction(const expression::StoredFunctionCall& call) {
  // The calling statement is in the middle of an evaluation, and keeps all of its state.
  expression::EvaluationContext outer_evaluation = std::exchange(evaluation_, {});
  evaluation_.session = this;
  StatementCompiler outer_compiler = std::exchange(compiler_, StatementCompiler(thread_));
  const auto outer_state = std::tuple(last_error_, row_count_, found_row_count_, last_insert_id_,
                                      has_assigned_insert_id_, is_in_function_);
  last_error_ = OkStatus();
  is_in_function_ = true;
  Value result;
  const auto run = [&]() -> Status {
    TL_ASSIGN_OR_RETURN(result, CallFunction(call, *this));
    return OkStatus();
  };
  const Status status =
      call.caller_name.empty() ? run() : RunAsDefiner(call.caller_name, call.caller_host, run);
  std::tie(last_error_, row_count_, found_row_count_, last_insert_id_, has_assigned_insert_id_,
           is_in_function_) = outer_state;
  compiler_ = std::move(outer_compiler);
  outer_evaluation.warnings.Append(evaluation_.warnings);
  evaluation_ = std::move(outer_evaluation);
  has_failed_function_ = !status.ok();
  TL_RETURN_IF_ERROR(status);
  return result;
}

}  // namespace twinleaf::aggregator

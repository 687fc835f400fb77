#include "aggregator/programs/routine_call.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <memory>
#include <numeric>
#include <utility>
#include <vector>

#include "aggregator/connection/connection_memory.h"
#include "aggregator/programs/embedded_statements.h"
#include "aggregator/programs/interpreter.h"
#include "aggregator/programs/routine_frame.h"
#include "io/fiber.h"

namespace twinleaf::aggregator {
namespace {

using CompiledRoutinePointer = std::shared_ptr<const ddl::CompiledRoutine>;

// About 0.5 ms of parsing.
constexpr size_t kMaxInlineRoutineSize = size_t{8} << 10;
// An upper bound for the syntax tree of ordinary SQL.
constexpr size_t kTreeBytesPerRoutineByte = 96;
// A routine that is called with more of the stack in use continues on another fiber. So each
// statement has nearly a whole stack, at any depth.
constexpr size_t kMaxCallerStackSize = size_t{64} << 10;

Status CheckExecutePrivilege(bool is_function, std::string_view database, std::string_view name,
                             const Session& session) {
  return CheckRoutinePrivileges(session.account(), privilege::kExecute,
                                catalog::GetRoutineType(is_function), database, name);
}

StatusOr<CompiledRoutinePointer> GetCompiledRoutine(const catalog::RoutinePointer& routine,
                                                    Session& session) {
  planner::PlanCache<ddl::CompiledRoutine>& cache = session.thread().statements().routines();
  const planner::PlanContext context{.catalog = session.metadata().catalog.get(),
                                     .database = routine->database()};
  const std::string key = catalog::MakeRoutineId(routine->is_function(), routine->name());
  // A search for an older catalog would empty the cache.
  const auto is_current = [&] {
    return context.catalog->version() == session.thread().GetMetadata()->version();
  };
  if (CompiledRoutinePointer cached = is_current() ? cache.Find(key, context) : nullptr)
    return cached;
  const size_t text_size = routine->parameter_list().size() + routine->body().size();
  const size_t tree_size = text_size * kTreeBytesPerRoutineByte;
  StatusOr<ddl::CompiledRoutine> compiled;
  const auto compile = [&] { compiled = ddl::CompileRoutine(routine); };
  if (text_size <= kMaxInlineRoutineSize) {
    compile();
  } else {
    TL_RETURN_IF_ERROR(
        session.thread().long_work().RunStep("Parsing the routine", tree_size, compile));
  }
  TL_RETURN_IF_ERROR(compiled.status());
  auto result = std::make_shared<const ddl::CompiledRoutine>(*std::move(compiled));
  if (is_current()) cache.Insert(key, context, result, tree_size);
  return result;
}

StatusOr<CompiledRoutinePointer> OpenRoutine(bool is_function, const sql::TableName& name,
                                             Session& session) {
  TL_ASSIGN_OR_RETURN(const std::string database, session.ResolveDatabase(name.database));
  catalog::RoutinePointer routine;
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata([&]() -> Status {
    TL_RETURN_IF_ERROR(CheckExecutePrivilege(is_function, database, name.name, session));
    routine = session.metadata().catalog->FindRoutine(is_function, database, name.name);
    return routine ? OkStatus()
                   : catalog::MakeUnknownRoutineError(is_function, database, name.name);
  }));
  return GetCompiledRoutine(routine, session);
}

Status CheckCallDepth(const catalog::Routine& routine, Session& session) {
  size_t depth = 0;
  uint64_t recursion_depth = 0;
  for (const RoutineFrame* frame = session.programs().frame; frame; frame = frame->caller()) {
    const catalog::Routine& caller = *frame->routine().definition;
    ++depth;
    recursion_depth += caller.is_function() == routine.is_function() &&
                       caller.name() == routine.name() && caller.database() == routine.database();
  }
  if (routine.is_function() && recursion_depth > 0) {
    return MakeError(errors::kRecursiveFunction,
                     "Recursive stored functions and triggers are not allowed.");
  }
  if (const uint64_t limit = session.settings().max_procedure_recursion_depth;
      recursion_depth > limit) {
    return MakeError(errors::kRoutineRecursionLimit,
                     "Recursive limit {} (as set by the max_sp_recursion_depth variable) was "
                     "exceeded for routine {}",
                     limit, routine.name());
  }
  if (depth < kMaxCallDepth) return OkStatus();
  return MakeError(errors::kNestingTooDeep, "At most {} routines can run inside each other",
                   kMaxCallDepth);
}

// Calls `run`, on another fiber if the stack of this one is in use.
Status RunWithFreeStack(absl::FunctionRef<Status()> run, RoutineFrame& frame, Session& session) {
  if (io::GetUsedStackSize() <= kMaxCallerStackSize) return run();
  if (!io::CanStartFibers(1)) {
    return MakeError(errors::kNestingTooDeep, "The aggregator has no stack for a further routine");
  }
  TL_RETURN_IF_ERROR(frame.ChargeMemory(2 * kMaxCallerStackSize));
  Status status;
  io::FiberEvent finished;
  io::FiberGroup fibers(session.thread().environment().loop);
  fibers.Start([&, timer = io::FindPhaseTimer()] {
    const io::PhaseTimerScope timer_scope(timer);
    status = run();
    finished.Notify();
  });
  finished.Wait();
  return status;
}

// Runs the routine of `frame`, whose parameters have their values.
StatusOr<Value> RunRoutine(RoutineFrame& frame, const Request& request) {
  Session& session = request.session;
  const catalog::Routine& definition = *frame.routine().definition;
  TL_RETURN_IF_ERROR(CheckCallDepth(definition, session));
  TL_RETURN_IF_ERROR(frame.ChargeMemory(frame.routine().variable_types.size() * sizeof(Value)));
  Value result;
  const auto interpret = [&]() -> Status {
    // As in MySQL, the definer needs the privilege too.
    if (!definition.is_invoker()) {
      TL_RETURN_IF_ERROR(CheckExecutePrivilege(definition.is_function(), definition.database(),
                                               definition.name(), session));
    }
    TL_ASSIGN_OR_RETURN(result, InterpretRoutine(frame, session, request.result));
    return OkStatus();
  };
  RoutineFrame* const caller = std::exchange(session.programs().frame, &frame);
  const Status status = RunWithFreeStack(
      [&] { return session.RunInRoutineContext(definition, interpret); }, frame, session);
  session.programs().frame = caller;
  TL_RETURN_IF_ERROR(status);
  return result;
}

// Returns the variable that an OUT argument names. That is a parameter marker if the client gets
// it.
const sql::Expression& GetOutputTarget(const sql::Expression& argument, const Request& request) {
  const bool is_marker =
      argument.kind == sql::Expression::Kind::kParameter && !argument.variable_slot;
  return is_marker && !request.parameter_variables.empty()
             ? *request.parameter_variables[argument.parameter_index]
             : argument;
}

Status CheckArguments(const sql::CallStatement& call, const ddl::CompiledRoutine& routine,
                      const Request& request) {
  const catalog::Routine& definition = *routine.definition;
  const sql::Program& program = *routine.program;
  if (program.sends_results && !request.session.IsInFunction() &&
      (request.result.capabilities() & mysql::capability::kMultiResults) == 0) {
    return MakeError(errors::kResultSetNotAllowed,
                     "PROCEDURE {}.{} can't return a result set in the given context",
                     definition.database(), definition.name());
  }
  if (call.arguments.size() != program.parameter_count) {
    return MakeError(errors::kRoutineArgumentCount,
                     "Incorrect number of arguments for PROCEDURE {}.{}; expected {}, got {}",
                     definition.database(), definition.name(), program.parameter_count,
                     call.arguments.size());
  }
  for (uint32_t slot = 0; slot < program.parameter_count; ++slot) {
    const sql::Expression::Kind kind = call.arguments[slot]->kind;
    if (!program.variables[slot].is_output || kind == sql::Expression::Kind::kParameter ||
        kind == sql::Expression::Kind::kUserVariable) {
      continue;
    }
    return MakeError(errors::kOutputArgumentNotVariable,
                     "OUT or INOUT argument {} for routine {}.{} is not a variable or NEW "
                     "pseudo-variable in BEFORE trigger",
                     slot + 1, definition.database(), definition.name());
  }
  return OkStatus();
}

// Those of a prepared statement of the binary protocol form a last result set.
[[gnu::noinline]] Status ReturnOutputParameters(const sql::CallStatement& call,
                                                const RoutineFrame& frame, const Request& request) {
  Session& session = request.session;
  const sql::Program& program = *frame.routine().program;
  std::vector<planner::ResultColumn> columns;
  Row row;
  for (uint32_t slot = 0; slot < program.parameter_count; ++slot) {
    if (!program.variables[slot].is_output) continue;
    const sql::Expression& target = GetOutputTarget(*call.arguments[slot], request);
    TypedValue output = frame.GetVariable(slot);
    if (target.variable_slot || target.kind == sql::Expression::Kind::kUserVariable) {
      TL_RETURN_IF_ERROR(AssignToTarget(target, std::move(output), session));
    } else {
      columns.push_back({program.variables[slot].name, std::move(output.type)});
      row.push_back(std::move(output.value));
    }
  }
  if (row.empty() ||
      (request.result.capabilities() & mysql::capability::kPreparedMultiResults) == 0) {
    return OkStatus();
  }
  ResultWriter result = request.result.CreateNested(
      session.settings().result_collation, session.settings().time_zone,
      mysql::server_status::kMoreResults | mysql::server_status::kOutputParameters);
  const ResultColumns result_columns(std::move(columns));
  std::vector<plan::Slot> slots(row.size());
  std::iota(slots.begin(), slots.end(), 0);
  result.BeginRows(&result_columns, session.GetStatusFlags());
  TL_RETURN_IF_ERROR(result.AddRow({row, slots}));
  result.Finish(OkStatus(), session.GetStatusFlags(), session.evaluation().warnings.count());
  return OkStatus();
}

// Returns whether a client's retry loop would repeat a statement that fails with `status`.
bool AsksForRetry(const Status& status) {
  if (status.ok()) return false;
  const ErrorCode code = GetErrorCode(status);
  return code.number == errors::kRetryable.number ||
         (code.GetSqlState().starts_with("40") && code != errors::kOutcomeUnknown);
}

}  // namespace

Status CallProcedure(const sql::CallStatement& call, std::string_view plan_key,
                     const Request& request) {
  Session& session = request.session;
  session.ClearDiagnostics();
  TL_ASSIGN_OR_RETURN(CompiledRoutinePointer routine,
                      OpenRoutine(/*is_function=*/false, call.procedure, session));
  TL_RETURN_IF_ERROR(CheckArguments(call, *routine, request));
  RoutineFrame frame(std::move(routine), &session);
  {
    TL_ASSIGN_OR_RETURN(std::vector<TypedValue> arguments,
                        EvaluateOperands(call.arguments, plan_key, request));
    for (uint32_t slot = 0; slot < arguments.size(); ++slot) {
      if (!frame.routine().program->variables[slot].is_input) continue;
      TL_RETURN_IF_ERROR(frame.AssignVariable(slot, std::move(arguments[slot])));
    }
  }
  TL_RETURN_IF_ERROR(RunRoutine(frame, request).status());
  request.result.affected_row_count = std::max<int64_t>(session.GetRowCount(), 0);
  return ReturnOutputParameters(call, frame, request);
}

StatusOr<Value> CallFunction(const expression::StoredFunctionCall& call, Session& session) {
  TL_ASSIGN_OR_RETURN(CompiledRoutinePointer routine,
                      OpenRoutine(/*is_function=*/true,
                                  {std::string(call.database), std::string(call.name)}, session));
  // The statement has moved to a newer catalog since it was planned.
  if (routine->program->parameter_count != call.arguments.size() ||
      catalog::EncodeRoutineType(call.result_type.WithNullable(true)) !=
          routine->definition->result_type()) {
    return MakeError(errors::kRetryable, "FUNCTION {}.{} has changed; try restarting transaction",
                     call.database, call.name);
  }
  RoutineFrame frame(std::move(routine), &session);
  for (uint32_t slot = 0; slot < call.arguments.size(); ++slot) {
    TL_RETURN_IF_ERROR(
        frame.AssignVariable(slot, {call.arguments[slot], call.argument_types[slot]}));
  }
  ResultWriter no_result(/*channel=*/nullptr, &session.thread().long_work(), /*capabilities=*/0,
                         {});
  return RunRoutine(frame, {session, no_result, {}});
}

Status ExecuteStatement(const sql::CallStatement& statement, const Request& request) {
  Session& session = request.session;
  // Dynamic SQL of a procedure.
  if (session.programs().frame != nullptr) return CallProcedure(statement, {}, request);
  // The reserve interrupts a statement, and then reports that it has had no effect.
  if (session.uses_reserve()) return MakeCommandLimitError();
  session.set_shape(std::make_shared<const Shape>(session.GetDatabase(), session.statement_text(),
                                                  session.settings().dialect),
                    StatementClass::kOther);
  TransactionControl& transaction = session.transaction();
  const uint64_t commit_count = transaction.commit_count();
  Status status = CallProcedure(statement, {}, request);
  session.programs().has_unfinished_rows = false;
  const bool asks_for_retry = AsksForRetry(status);
  if (asks_for_retry) transaction.Rollback();
  transaction.EndProgram(/*reports_rollback=*/asks_for_retry);
  if (!asks_for_retry || transaction.commit_count() == commit_count) return status;
  // Some retry loops search the message for these words.
  const std::string cause = absl::StrReplaceAll(
      status.message(), {{"; try restarting transaction", ""}, {"Deadlock found", "A deadlock"}});
  return MakeError(errors::kCallPartlyCommitted,
                   "The CALL has committed a part of its work, and the rest was rolled back. Do "
                   "not repeat it unless the procedure is idempotent. The cause: {}",
                   cause);
}

}  // namespace twinleaf::aggregator

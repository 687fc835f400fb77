#include "aggregator/programs/interpreter.h"

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "access/retry_reason.h"
#include "aggregator/programs/conditions.h"
#include "aggregator/programs/cursor_rows.h"
#include "aggregator/programs/embedded_statements.h"
#include "aggregator/programs/routine_call.h"
#include "aggregator/statements/dispatch.h"
#include "types/conversion.h"

namespace twinleaf::aggregator {
namespace {

// Where execution continues after a step.
struct Continuation {
  enum class Kind : uint8_t { kNextStep, kLeave, kIterate, kReturn };

  bool IsNextStep() const { return kind == Kind::kNextStep; }
  bool Leaves(uint32_t own_label) const { return kind == Kind::kLeave && label == own_label; }

  Kind kind = Kind::kNextStep;
  uint32_t label = 0;
};

// The blocks whose handlers apply to a step, from the innermost one.
struct HandlerScope {
  const sql::BlockStep& block;
  const HandlerScope* outer;
};

class Interpreter {
 public:
  Interpreter(RoutineFrame& frame, Session& session, ResultWriter& result)
      : frame_(frame), session_(session), result_(result), cursors_(program_.cursors.size()) {}

  StatusOr<Value> RunBody() {
    TL_ASSIGN_OR_RETURN(const Continuation end, RunSteps(program_.body, nullptr));
    if (!program_.result_type || end.kind == Continuation::Kind::kReturn) {
      return std::move(return_value_);
    }
    return MakeError(errors::kFunctionEndedWithoutReturn, "FUNCTION {} ended without RETURN",
                     frame_.routine().definition->name());
  }

 private:
  // An error ends the routine, because the handlers have been searched where it arose.
  using Outcome = StatusOr<Continuation>;

  Outcome RunSteps(const sql::ProgramSteps& steps, const HandlerScope* scope) {
    for (const sql::ProgramStep& step : steps) {
      TL_RETURN_IF_ERROR(session_.CheckProgramInterrupt());
      Outcome outcome = std::visit([&](const auto& node) { return Run(node, scope); }, step.node);
      if (!outcome.ok() || !outcome->IsNextStep()) return outcome;
    }
    return Continuation{};
  }

  Outcome Run(const sql::BlockStep& block, const HandlerScope* scope) {
    const HandlerScope own_scope{block, scope};
    Outcome outcome = RunSteps(block.initializers, scope);
    if (outcome.ok() && outcome->IsNextStep()) {
      outcome = RunSteps(block.body, block.handlers.empty() ? scope : &own_scope);
    }
    for (const uint32_t cursor : block.cursors) cursors_[cursor].reset();
    return outcome.ok() && outcome->Leaves(block.label) ? Continuation{} : outcome;
  }

  Outcome Run(const sql::AssignmentStep& step, const HandlerScope* scope) {
    for (uint32_t slot = step.first_slot; slot < step.first_slot + step.slot_count; ++slot) {
      StatusOr<TypedValue> value = Evaluate(step.value, /*is_assignment=*/true);
      if (!value.ok()) frame_.ClearVariable(slot);
      Outcome outcome = CompleteStep(
          value.ok() ? frame_.AssignVariable(slot, *std::move(value)) : value.status(), scope);
      if (!outcome.ok() || !outcome->IsNextStep()) return outcome;
    }
    return Continuation{};
  }

  // As in MySQL, a CONTINUE handler for a condition of IF, CASE or a loop continues after its END.
  Outcome Run(const sql::ChoiceStep& choice, const HandlerScope* scope) {
    for (const sql::EmbeddedExpression& selector : choice.selectors) {
      const StatusOr<std::optional<size_t>> index = EvaluateIndex(selector);
      if (auto handled = HandleConditions(index.status(), scope)) return *std::move(handled);
      if (*index) return RunSteps(choice.branches[**index], scope);
    }
    if (choice.default_branch) return RunSteps(*choice.default_branch, scope);
    return CompleteStep(
        MakeErrorFromText(errors::kCaseNotFound, "Case not found for CASE statement"), scope);
  }

  // Returns nothing if the loop goes on.
  std::optional<Outcome> TestLoopCondition(const std::optional<sql::EmbeddedExpression>& condition,
                                           size_t final_value, const HandlerScope* scope) {
    if (!condition) return std::nullopt;
    const StatusOr<std::optional<size_t>> value = EvaluateIndex(*condition);
    if (auto handled = HandleConditions(value.status(), scope)) return handled;
    return *value == final_value ? std::optional<Outcome>(Continuation{}) : std::nullopt;
  }

  Outcome Run(const sql::LoopStep& loop, const HandlerScope* scope) {
    while (true) {
      if (auto end = TestLoopCondition(loop.while_condition, 0, scope)) return *std::move(end);
      TL_ASSIGN_OR_RETURN(const Continuation next, RunSteps(loop.body, scope));
      if (next.kind == Continuation::Kind::kIterate && next.label == loop.label) continue;
      if (!next.IsNextStep()) return next.Leaves(loop.label) ? Continuation{} : next;
      if (auto end = TestLoopCondition(loop.until_condition, 1, scope)) return *std::move(end);
    }
  }

  static Outcome Run(const sql::JumpStep& jump, const HandlerScope* /*scope*/) {
    return Continuation{jump.is_iterate ? Continuation::Kind::kIterate : Continuation::Kind::kLeave,
                        jump.label};
  }

  Outcome Run(const sql::CursorStep& step, const HandlerScope* scope) {
    return CompleteStep(UseCursor(step), scope);
  }

  Outcome Run(const sql::ReturnStep& step, const HandlerScope* scope) {
    if (Status status = SetReturnValue(step.value); !status.ok())
      return CompleteStep(status, scope);
    return Continuation{Continuation::Kind::kReturn};
  }

  Outcome Run(const sql::EmbeddedStatement& embedded, const HandlerScope* scope) {
    const Status status = RunStatement(embedded);
    // The conditions that it leaves are those of an earlier step.
    if (status.ok() && ReadsDiagnostics(*embedded.statement)) return Continuation{};
    ++clearing_step_count_;
    return CompleteStep(status, scope);
  }

  ResultWriter CreateResultWriter() const {
    return result_.CreateNested(session_.settings().result_collation,
                                session_.settings().time_zone);
  }

  // The functions from here on have large stack frames, which nested blocks must not multiply.

  [[gnu::noinline]] Status RunStatement(const sql::EmbeddedStatement& embedded) {
    if (session_.IsInFunction())
      TL_RETURN_IF_ERROR(sql::CheckAllowedInFunction(*embedded.statement));
    ResultWriter result = CreateResultWriter();
    const Row parameters = frame_.CopyParameters(embedded.inputs);
    const Request request{session_, result, parameters};
    const auto* call = std::get_if<sql::CallStatement>(&embedded.statement->node);
    Status status = session_.RunNestedStatement(&result, [&] {
      return call != nullptr ? CallProcedure(*call, embedded.inputs.plan_key, request)
                             : ExecuteEmbedded(embedded, request);
    });
    if (!result.has_rows()) return status;
    state_.has_unfinished_rows = !status.ok();
    TL_RETURN_IF_ERROR(status);
    result.Finish(status, session_.GetStatusFlags(), session_.evaluation().warnings.count());
    return WaitForClient();
  }

  Status WaitForClient() {
    ClientChannel& channel = result_.channel();
    return channel.IsOutputFull() ? channel.WaitForOutputSpace() : OkStatus();
  }

  void ClearDiagnostics() {
    session_.ClearDiagnostics();
    ++clearing_step_count_;
  }

  [[gnu::noinline]] StatusOr<TypedValue> Evaluate(const sql::EmbeddedExpression& embedded,
                                                  bool is_assignment) {
    ClearDiagnostics();
    const Row parameters = frame_.CopyParameters(embedded.inputs);
    const Request request{.session = session_,
                          .result = result_,
                          .parameters = parameters,
                          .is_assignment = is_assignment};
    std::vector<TypedValue> values;
    TL_RETURN_IF_ERROR(session_.RunNestedStatement(nullptr, [&]() -> Status {
      TL_ASSIGN_OR_RETURN(
          values, EvaluateOperands({&embedded.expression, 1}, embedded.inputs.plan_key, request));
      return OkStatus();
    }));
    return std::move(values[0]);
  }

  // Returns nothing for NULL.
  [[gnu::noinline]] StatusOr<std::optional<size_t>> EvaluateIndex(
      const sql::EmbeddedExpression& embedded) {
    TL_ASSIGN_OR_RETURN(const TypedValue result, Evaluate(embedded, /*is_assignment=*/false));
    if (result.value.is_null()) return std::nullopt;
    return static_cast<size_t>(ConvertToInteger(result.value));
  }

  [[gnu::noinline]] Status SetReturnValue(const sql::EmbeddedExpression& embedded) {
    const catalog::Routine& definition = *frame_.routine().definition;
    TL_ASSIGN_OR_RETURN(TypedValue value, Evaluate(embedded, /*is_assignment=*/true));
    TL_ASSIGN_OR_RETURN(
        return_value_,
        ConvertForVariable(std::move(value), catalog::DecodeRoutineType(definition.result_type()),
                           definition.name(), session_));
    return OkStatus();
  }

  [[gnu::noinline]] Status UseCursor(const sql::CursorStep& step) {
    ClearDiagnostics();
    std::unique_ptr<CursorRows>& cursor = cursors_[step.cursor];
    if (step.kind == sql::CursorStep::Kind::kOpen) {
      if (cursor != nullptr) return MakeError(errors::kCursorIsOpen, "Cursor is already open");
      TL_ASSIGN_OR_RETURN(cursor, OpenCursor(program_.cursors[step.cursor]));
      return OkStatus();
    }
    if (cursor == nullptr) return MakeError(errors::kCursorIsClosed, "Cursor is not open");
    if (step.kind == sql::CursorStep::Kind::kClose) {
      cursor.reset();
      return OkStatus();
    }
    if (step.target_slots.size() != cursor->types().size()) {
      return MakeError(errors::kFetchCountMismatch, "Incorrect number of FETCH variables");
    }
    TL_ASSIGN_OR_RETURN(Row row, cursor->ReadRow());
    if (row.empty()) {
      return MakeError(errors::kNoData, "No data - zero rows fetched, selected, or processed");
    }
    for (size_t i = 0; i < row.size(); ++i) {
      TL_RETURN_IF_ERROR(
          frame_.AssignVariable(step.target_slots[i], {std::move(row[i]), cursor->types()[i]}));
    }
    return OkStatus();
  }

  StatusOr<std::unique_ptr<CursorRows>> OpenCursor(const sql::EmbeddedStatement& query) {
    auto rows = std::make_unique<CursorRows>(session_.thread().environment());
    ResultWriter unused_result = CreateResultWriter();
    const Row parameters = frame_.CopyParameters(query.inputs);
    TL_RETURN_IF_ERROR(session_.RunNestedStatement(nullptr, [&]() -> Status {
      TL_ASSIGN_OR_RETURN(std::vector<DataType> types,
                          RunEmbeddedQuery(query, {session_, unused_result, parameters}, *rows));
      return rows->Finish(std::move(types));
    }));
    return rows;
  }

  bool CanBeHandled(const Status& error) {
    // A handler that repeated a commit with an unknown outcome could apply it twice.
    if (HasErrorCode(error, errors::kOutcomeUnknown)) return false;
    // The calling statement must fail or start again.
    if (session_.IsInFunction() &&
        (HasErrorCode(error, errors::kRetryable) || access::GetRetryReason(error))) {
      return false;
    }
    return session_.CheckProgramInterrupt().ok();
  }

  Outcome CompleteStep(const Status& status, const HandlerScope* scope) {
    return HandleConditions(status, scope).value_or(Continuation{});
  }

  // Runs the handler for the error `status`, or else for the last warning that has one. Returns
  // nothing if the step has succeeded and no handler has run.
  [[gnu::noinline]] std::optional<Outcome> HandleConditions(const Status& status,
                                                            const HandlerScope* scope) {
    if (status.ok() && (scope == nullptr || session_.evaluation().warnings.count() == 0)) {
      return std::nullopt;
    }
    if (!status.ok()) {
      if (!CanBeHandled(status)) return status;
      session_.set_last_error(status);
    }
    HandlerActivation activation{ReadDiagnosticsArea(session_)};
    const std::vector<Condition>& conditions = activation.stacked_area.conditions;
    const size_t first_index = status.ok() ? 0 : conditions.size() - 1;
    for (size_t index = conditions.size(); index-- > first_index;) {
      for (const HandlerScope* owner = scope; owner != nullptr; owner = owner->outer) {
        const sql::ConditionHandler* handler = FindHandler(owner->block, conditions[index]);
        if (handler == nullptr) continue;
        activation.condition_index = index;
        return RunHandler(*handler, *owner, activation);
      }
    }
    return status.ok() ? std::nullopt : std::optional<Outcome>(status);
  }

  Outcome RunHandler(const sql::ConditionHandler& handler, const HandlerScope& owner,
                     const HandlerActivation& activation) {
    if (std::exchange(state_.has_unfinished_rows, false)) {
      const uint16_t flags = session_.GetStatusFlags() | mysql::server_status::kMoreResults;
      result_.channel().Send(mysql::WriteEndOfRows, mysql::Completion{.status_flags = flags},
                             result_.capabilities());
      TL_RETURN_IF_ERROR(WaitForClient());
    }
    const HandlerActivation* outer_activation = frame_.active_handler();
    const uint64_t clearing_step_count = clearing_step_count_;
    frame_.set_active_handler(&activation);
    Outcome outcome = RunSteps(handler.body, owner.outer);
    frame_.set_active_handler(outer_activation);
    // Only the conditions of the handler's own steps outlast it.
    if (outcome.ok() && clearing_step_count_ == clearing_step_count) ClearDiagnostics();
    if (!outcome.ok() || !outcome->IsNextStep() || !handler.exits_block) return outcome;
    return Continuation{Continuation::Kind::kLeave, owner.block.label};
  }

  RoutineFrame& frame_;
  Session& session_;
  ResultWriter& result_;
  ProgramState& state_ = session_.programs();
  const sql::Program& program_ = *frame_.routine().program;
  std::vector<std::unique_ptr<CursorRows>> cursors_;  // Null unless they are open.
  uint64_t clearing_step_count_ = 0;  // The steps that have cleared the diagnostics.
  Value return_value_;
};

}  // namespace

StatusOr<Value> InterpretRoutine(RoutineFrame& frame, Session& session, ResultWriter& result) {
  return Interpreter(frame, session, result).RunBody();
}

}  // namespace twinleaf::aggregator

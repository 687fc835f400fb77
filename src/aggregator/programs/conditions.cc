#include "aggregator/programs/conditions.h"

#include <algorithm>
#include <utility>

#include "aggregator/programs/embedded_statements.h"
#include "aggregator/programs/routine_frame.h"
#include "aggregator/statements/handlers.h"
#include "types/conversion.h"
#include "types/format.h"
#include "types/utf8.h"

namespace twinleaf::aggregator {
namespace {

using sql::DiagnosticsItem;

constexpr size_t kMaxMessageTextLength = 128;
constexpr size_t kMaxConditionItemLength = 64;

// A warning has only its number. These are the ones that have another SQLSTATE than HY000.
ErrorCode FindWarningCode(uint16_t number) {
  constexpr ErrorCode kCodes[] = {
      errors::kNullNotAllowed,  errors::kTableExists,     errors::kBadTable,
      errors::kDuplicateEntry,  errors::kNothingToDrop,   errors::kSubqueryHasSeveralRows,
      errors::kOutOfRange,      errors::kDataTruncated,   errors::kIncorrectValue,
      errors::kRoutineExists,   errors::kUnknownRoutine,  errors::kNoData,
      errors::kDivisionByZero,  errors::kDataTooLong,     errors::kDateTimeOverflow,
      errors::kRowIsReferenced, errors::kNoReferencedRow, errors::kInvalidLogarithm,
      errors::kInvalidJsonCast, errors::kSignaledWarning};
  const auto* found = std::ranges::find(kCodes, number, &ErrorCode::number);
  return found == std::end(kCodes) ? ErrorCode(number, "HY000") : *found;
}

bool MatchesCondition(const sql::ConditionValue& value, const Condition& condition) {
  const std::string_view state = condition.code.GetSqlState();
  switch (value.kind) {
    case sql::ConditionValue::Kind::kErrorNumber:
      return value.error_number == condition.code.number;
    case sql::ConditionValue::Kind::kSqlState:
      return value.sql_state == state;
    case sql::ConditionValue::Kind::kWarning:
      return state.starts_with("01") || condition.level == Condition::Level::kWarning;
    case sql::ConditionValue::Kind::kNotFound:
      return state.starts_with("02");
    case sql::ConditionValue::Kind::kException:
      break;
  }
  return condition.level == Condition::Level::kError && !state.starts_with("01") &&
         !state.starts_with("02");
}

// Gives `condition` the defaults of a SIGNAL with `state`. An existing message stays.
void ApplySqlState(std::string_view state, Condition& condition) {
  const bool is_warning = state.starts_with("01");
  const bool is_not_found = state.starts_with("02");
  const ErrorCode standard = is_warning     ? errors::kSignaledWarning
                             : is_not_found ? errors::kSignaledNotFound
                                            : errors::kSignaledException;
  condition.code = {standard.number, state};
  condition.level = is_warning ? Condition::Level::kWarning : Condition::Level::kError;
  if (!condition.message.empty()) return;
  condition.message =
      fmt::format("Unhandled user-defined {} condition",
                  is_warning ? "warning" : (is_not_found ? "not found" : "exception"));
}

Status SetConditionItem(DiagnosticsItem item, const TypedValue& operand, Condition& condition,
                        Session& session) {
  const char* name = sql::kDiagnosticsItemNames[static_cast<size_t>(item)];
  std::string text = FormatValue(operand.value, operand.type, session.settings().time_zone);
  const bool is_number = item == DiagnosticsItem::kErrorNumber;
  const Int128 number = is_number && !operand.value.is_null() ? ConvertToInteger(operand.value) : 1;
  if (operand.value.is_null() || number < 1 || number > UINT16_MAX) {
    return MakeError(errors::kWrongVariableValue, "Variable '{}' can't be set to the value of '{}'",
                     name, text.substr(0, GetPrefixSize(text, kMaxMessageTextLength)));
  }
  if (is_number) {
    condition.code.number = static_cast<uint16_t>(number);
    return OkStatus();
  }
  const bool is_message = item == DiagnosticsItem::kMessageText;
  const size_t size =
      GetPrefixSize(text, is_message ? kMaxMessageTextLength : kMaxConditionItemLength);
  if (size < text.size()) {
    if (session.settings().plan.is_strict) {
      return MakeError(errors::kConditionItemTooLong, "Data too long for condition item '{}'",
                       name);
    }
    session.evaluation().warnings.Add(
        MakeError({1647, "HY000"}, "Data truncated for condition item '{}'", name));
    text.resize(size);
  }
  (is_message ? condition.message : condition.items[item]) = std::move(text);
  return OkStatus();
}

void AddAsWarning(const Condition& condition, Session& session) {
  const bool is_note = condition.level == Condition::Level::kNote;
  session.evaluation().warnings.Add({is_note ? Warning::Level::kNote : Warning::Level::kWarning,
                                     condition.code.number, condition.message});
}

const HandlerActivation* FindActiveHandler(Session& session) {
  const RoutineFrame* frame = session.programs().frame;
  return frame == nullptr ? nullptr : frame->active_handler();
}

TypedValue DescribeInteger(int64_t number) { return {Value::Int(number), DataType::BigInt()}; }

TypedValue GetConditionItem(const Condition& condition, DiagnosticsItem item) {
  if (item == DiagnosticsItem::kErrorNumber) return DescribeInteger(condition.code.number);
  const auto found = condition.items.find(item);
  std::string_view text = found == condition.items.end() ? std::string_view() : found->second;
  if (item == DiagnosticsItem::kMessageText) text = condition.message;
  if (item == DiagnosticsItem::kSqlState) text = condition.code.GetSqlState();
  return {Value::String(text), DataType::Text()};
}

// The classes and subclasses that start with 0 to 4 or A to H belong to the SQL standard.
void AddOrigins(Condition& condition) {
  const auto is_standard = [](char first) {
    return first <= '4' || (first >= 'A' && first <= 'H');
  };
  const std::string_view state = condition.code.GetSqlState();
  condition.items[DiagnosticsItem::kClassOrigin] = is_standard(state[0]) ? "ISO 9075" : "MySQL";
  condition.items[DiagnosticsItem::kSubclassOrigin] =
      is_standard(state[0]) || state.ends_with("000") ? "ISO 9075" : "MySQL";
}

}  // namespace

DiagnosticsArea ReadDiagnosticsArea(Session& session) {
  DiagnosticsArea area{.row_count = session.GetRowCount()};
  const std::optional<Condition>& signaled = session.programs().signaled_condition;
  const auto add = [&](Condition condition) {
    const bool is_signaled = signaled && signaled->code.number == condition.code.number &&
                             signaled->level == condition.level &&
                             signaled->message == condition.message;
    AddOrigins(condition);
    area.conditions.push_back(is_signaled ? *signaled : condition);
  };
  for (const Warning& warning : session.evaluation().warnings.stored()) {
    const bool is_note = warning.level == Warning::Level::kNote;
    add({is_note ? Condition::Level::kNote : Condition::Level::kWarning,
         FindWarningCode(warning.code), warning.message});
  }
  if (const Status& error = session.last_error(); !error.ok()) {
    add({Condition::Level::kError, GetErrorCode(error), std::string(GetMessage(error))});
  }
  return area;
}

const sql::ConditionHandler* FindHandler(const sql::BlockStep& block, const Condition& condition) {
  const sql::ConditionHandler* best = nullptr;
  sql::ConditionValue::Kind best_kind{};
  for (const sql::ConditionHandler& handler : block.handlers) {
    for (const sql::ConditionValue& value : handler.conditions) {
      // Of the handlers for classes, the first one wins.
      const auto kind = std::min(value.kind, sql::ConditionValue::Kind::kWarning);
      if (!MatchesCondition(value, condition) || (best != nullptr && kind >= best_kind)) continue;
      best = &handler;
      best_kind = kind;
    }
  }
  return best;
}

Status ExecuteStatement(const sql::SignalStatement& statement, const Request& request) {
  Session& session = request.session;
  Condition condition;
  if (statement.is_resignal) {
    const HandlerActivation* handler = FindActiveHandler(session);
    if (handler == nullptr) {
      return MakeError(errors::kResignalWithoutHandler, "RESIGNAL when handler not active");
    }
    const std::vector<Condition>& stacked = handler->stacked_area.conditions;
    for (size_t i = 0; i < stacked.size(); ++i) {
      if (i != handler->condition_index || !statement.sql_state.empty())
        AddAsWarning(stacked[i], session);
    }
    condition = stacked[handler->condition_index];
  }
  if (!statement.sql_state.empty()) ApplySqlState(statement.sql_state, condition);
  TL_ASSIGN_OR_RETURN(const std::vector<TypedValue> values,
                      EvaluateOperands(statement.values, {}, request));
  for (size_t i = 0; i < values.size(); ++i) {
    TL_RETURN_IF_ERROR(SetConditionItem(statement.items[i], values[i], condition, session));
  }
  session.programs().signaled_condition = condition;
  if (condition.level == Condition::Level::kError) {
    return MakeErrorFromText(condition.code, condition.message);
  }
  AddAsWarning(condition, session);
  return OkStatus();
}

Status ExecuteStatement(const sql::GetDiagnosticsStatement& statement, const Request& request) {
  Session& session = request.session;
  const HandlerActivation* handler = FindActiveHandler(session);
  if (statement.is_stacked && handler == nullptr) {
    return MakeError(errors::kStackedDiagnosticsWithoutHandler,
                     "GET STACKED DIAGNOSTICS when handler not active");
  }
  const DiagnosticsArea area =
      statement.is_stacked ? handler->stacked_area : ReadDiagnosticsArea(session);
  const auto condition_count = static_cast<int64_t>(area.conditions.size());
  const auto assign_items = [&]() -> Status {
    const Condition* condition = nullptr;
    if (statement.condition_number != nullptr) {
      TL_ASSIGN_OR_RETURN(const std::vector<TypedValue> operands,
                          EvaluateOperands({&statement.condition_number, 1}, {}, request));
      const Int128 number = operands[0].value.is_null() ? 0 : ConvertToInteger(operands[0].value);
      if (number < 1 || number > condition_count) {
        return MakeError(errors::kInvalidConditionNumber, "Invalid condition number");
      }
      condition = &area.conditions[static_cast<size_t>(number) - 1];
    }
    for (size_t i = 0; i < statement.items.size(); ++i) {
      const DiagnosticsItem item = statement.items[i];
      TL_RETURN_IF_ERROR(AssignToTarget(
          *statement.targets[i],
          condition != nullptr
              ? GetConditionItem(*condition, item)
              : DescribeInteger(item == DiagnosticsItem::kRowCount ? area.row_count
                                                                   : condition_count),
          session));
    }
    return OkStatus();
  };
  // As in MySQL, the statement's own errors only join the conditions.
  if (const Status status = assign_items(); !status.ok()) session.evaluation().warnings.Add(status);
  return OkStatus();
}

}  // namespace twinleaf::aggregator

// Conditions, SIGNAL, RESIGNAL and GET DIAGNOSTICS.

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "sql/grammar/program_scope.h"
#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

// Reads an item from `first` to `last`.
DiagnosticsItem ReadDiagnosticsItem(TokenStream& tokens, DiagnosticsItem first,
                                    DiagnosticsItem last) {
  for (auto index = static_cast<size_t>(first); index <= static_cast<size_t>(last); ++index) {
    if (tokens.Accept(kDiagnosticsItemNames[index])) return static_cast<DiagnosticsItem>(index);
  }
  tokens.FailSyntax();
  return first;
}

// Reads a literal or a variable.
ExpressionPointer ReadSimpleValue(TokenStream& tokens) {
  using enum Expression::Kind;
  if (tokens.IsAny({"(", "?"})) tokens.FailSyntax();
  ExpressionPointer value = ReadPrimary(tokens);
  if (std::ranges::count(std::array{kLiteral, kParameter, kColumn, kUserVariable, kSystemVariable},
                         value->kind) == 0) {
    tokens.FailSyntax();
  }
  return value;
}

ConditionValue ReadNamedCondition(TokenStream& tokens) {
  const std::string name = tokens.ReadIdentifier();
  const ConditionValue* value = tokens.scope() ? tokens.scope()->FindCondition(name) : nullptr;
  if (value != nullptr) return *value;
  tokens.Fail(MakeError(errors::kUnknownCondition, "Undefined CONDITION: {}", name));
  return {};
}

}  // namespace

ConditionValue ReadConditionValue(TokenStream& tokens) {
  if (!tokens.Accept("SQLSTATE")) {
    const uint64_t number = tokens.ReadInteger();
    if (number == 0) {
      tokens.Fail(MakeError(errors::kIncorrectLiteral, "Incorrect CONDITION value: '0'"));
    }
    return {ConditionValue::Kind::kErrorNumber, number};
  }
  tokens.Accept("VALUE");
  std::string state = tokens.ReadString();
  const auto is_valid = [](char byte) {
    return absl::ascii_isdigit(byte) || absl::ascii_isupper(byte);
  };
  // The class 00 stands for success.
  if (state.size() != 5 || state.starts_with("00") || !std::ranges::all_of(state, is_valid)) {
    tokens.Fail(MakeError(errors::kInvalidSqlState, "Bad SQLSTATE: '{}'", state.substr(0, 64)));
  }
  return {.kind = ConditionValue::Kind::kSqlState, .sql_state = std::move(state)};
}

ConditionValue ReadHandledCondition(TokenStream& tokens) {
  if (tokens.Accept("SQLWARNING")) return {ConditionValue::Kind::kWarning};
  if (tokens.Accept("NOT FOUND")) return {ConditionValue::Kind::kNotFound};
  if (tokens.Accept("SQLEXCEPTION")) return {ConditionValue::Kind::kException};
  return tokens.IsIdentifier() ? ReadNamedCondition(tokens) : ReadConditionValue(tokens);
}

std::optional<SignalStatement> AcceptSignal(TokenStream& tokens) {
  SignalStatement signal{.is_resignal = tokens.Is("RESIGNAL")};
  if (!tokens.AcceptAny({"SIGNAL", "RESIGNAL"})) return std::nullopt;
  if (!signal.is_resignal || (!tokens.Is("SET") && !tokens.IsAtEnd())) {
    signal.sql_state =
        (tokens.Is("SQLSTATE") ? ReadConditionValue(tokens) : ReadNamedCondition(tokens)).sql_state;
    if (signal.sql_state.empty()) {
      tokens.Fail(MakeError(errors::kSignalWithoutSqlState,
                            "SIGNAL/RESIGNAL can only use a CONDITION defined with SQLSTATE"));
    }
  }
  if (!tokens.Accept("SET")) return signal;
  do {
    const DiagnosticsItem item =
        ReadDiagnosticsItem(tokens, DiagnosticsItem::kClassOrigin, DiagnosticsItem::kErrorNumber);
    if (std::ranges::count(signal.items, item) != 0) {
      tokens.Fail(MakeError(errors::kDuplicateConditionItem,
                            "Duplicate condition information item '{}'",
                            kDiagnosticsItemNames[static_cast<size_t>(item)]));
    }
    tokens.Expect("=");
    signal.items.push_back(item);
    signal.values.push_back(ReadSimpleValue(tokens));
  } while (tokens.Accept(","));
  return signal;
}

std::optional<GetDiagnosticsStatement> AcceptGetDiagnostics(TokenStream& tokens) {
  using enum DiagnosticsItem;
  if (!tokens.Accept("GET")) return std::nullopt;
  GetDiagnosticsStatement statement{.is_stacked = tokens.Is("STACKED")};
  tokens.AcceptAny({"CURRENT", "STACKED"});
  tokens.Expect("DIAGNOSTICS");
  if (tokens.Accept("CONDITION")) statement.condition_number = ReadSimpleValue(tokens);
  do {
    statement.targets.push_back(ReadVariableTarget(tokens));
    tokens.Expect("=");
    statement.items.push_back(statement.condition_number != nullptr
                                  ? ReadDiagnosticsItem(tokens, kClassOrigin, kSqlState)
                                  : ReadDiagnosticsItem(tokens, kConditionCount, kRowCount));
  } while (tokens.Accept(","));
  return statement;
}

}  // namespace twinleaf::sql

#include "binder/stored_function.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "binder/expression_binder.h"
#include "binder/json_scalar.h"
#include "catalog/routine.h"

namespace twinleaf::binder {
namespace {

StatusOr<FunctionEffects> FindFunctionEffects(const catalog::Routine& function,
                                              BindingState& state) {
  FunctionEffects effects = FunctionEffects::kComputes;
  std::set<const catalog::Routine*> visited = {&function};
  for (std::vector<const catalog::Routine*> pending = {&function}; !pending.empty();) {
    const catalog::Routine& routine = *pending.back();
    pending.pop_back();
    if (routine.writes_tables()) return FunctionEffects::kWritesTables;
    if (routine.names_tables()) effects = FunctionEffects::kReadsTables;
    TL_RETURN_IF_ERROR(state.statement.ChargeWork(routine.callees_size()));
    for (const catalog::Routine::Callee& name : routine.callees()) {
      const catalog::RoutinePointer callee = state.context.catalog->FindRoutine(
          name.is_function(), name.database().empty() ? routine.database() : name.database(),
          name.name());
      if (callee != nullptr && visited.insert(callee.get()).second) pending.push_back(callee.get());
    }
  }
  return effects;
}

}  // namespace

bool IsBuiltInFunction(std::string_view name) {
  return name == "grouping" || name == kJsonScalarFunctionName ||
         (expression::FindFunctionId(name) != expression::FunctionId::kNone &&
          !expression::IsInternalFunction(name));
}

StatusOr<Expression> TryBindStoredFunction(const sql::Expression& node, Scope& scope,
                                           ExpressionBinder& expressions, BindingState& state) {
  const bool is_qualified = !node.database.empty();
  if (!is_qualified && IsBuiltInFunction(node.name)) return nullptr;
  if (state.context.catalog == nullptr) {
    if (!is_qualified) return nullptr;
    return MakeUnsupportedError("stored functions in the definition of a table");
  }
  const std::string_view database = is_qualified ? node.database : state.database;
  const catalog::RoutinePointer function =
      state.context.catalog->FindRoutine(/*is_function=*/true, database, node.name);
  if (function == nullptr) {
    if (!is_qualified) return nullptr;
    return catalog::MakeUnknownRoutineError(/*is_function=*/true, database, node.name);
  }
  if (std::cmp_not_equal(node.arguments.size(), function->parameters_size())) {
    return MakeError(errors::kRoutineArgumentCount,
                     "Incorrect number of arguments for FUNCTION {}.{}; expected {}, got {}",
                     database, function->name(), function->parameters_size(),
                     node.arguments.size());
  }
  const auto make_text = [](std::string_view text) {
    return expression::MakeConstant(Value::String(text));
  };
  ExpressionList arguments = {
      make_text(database), make_text(function->name()),
      make_text(state.view == nullptr ? "" : state.view->creator_name),
      make_text(state.view == nullptr ? "" : state.view->creator_host),
      expression::MakeConstant(Value::Null(), catalog::DecodeRoutineType(function->result_type()))};
  for (int i = 0; i < function->parameters_size(); ++i) {
    const ParameterType type = ParameterType::Derive(
        catalog::DecodeRoutineType(function->parameters(i).type()), ParameterType::Usage::kInput);
    TL_ASSIGN_OR_RETURN(arguments.emplace_back(),
                        expressions.BindInContext(*node.arguments[i], type, scope));
  }
  TL_ASSIGN_OR_RETURN(const FunctionEffects effects, FindFunctionEffects(*function, state));
  state.properties.function_effects = std::max(state.properties.function_effects, effects);
  // As in MySQL, a function that is declared DETERMINISTIC may be called once for equal arguments.
  const bool has_effects =
      !function->is_deterministic() || effects == FunctionEffects::kWritesTables;
  if (has_effects) ++state.statement.volatile_call_count;
  return expression::MakeCall(has_effects ? expression::FunctionId::kStoredFunctionWithEffects
                                          : expression::FunctionId::kStoredFunction,
                              std::move(arguments));
}

}  // namespace twinleaf::binder

#ifndef TWINLEAF_EXPRESSION_COERCION_RULE_H_
#define TWINLEAF_EXPRESSION_COERCION_RULE_H_

#include <functional>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "expression/expression.h"

// The terms in which rules.cc states its rules. Internal to this directory.
namespace twinleaf::expression {

// A call while the rules change it. It has at least one argument, and a count that `function`
// accepts.
struct Call {
  FunctionId function = FunctionId::kNone;
  ExpressionList arguments;
  bool is_stored = false;
  // If a rule sets it, it takes the place of the call, and no further rule applies.
  ExpressionPtr replacement;
  // If set, it is applied to the bound call.
  std::function<StatusOr<ExpressionPtr>(const ExpressionPtr&)> result_cast;
};

using Condition = std::function<bool(const Call&)>;
using Action = std::function<Status(Call&)>;

// `action` applies to each call of one of `functions` for which `condition` holds.
struct Rule {
  FunctionSet functions = {};
  Condition condition;
  Action action;
};

// Returns all rules in the order in which they apply. Each sees the casts of the earlier ones.
std::span<const Rule> GetCoercionRules();

// A test of an operand or of a Call, which &&, || and ! combine.
template <typename Test>
struct Predicate {
  constexpr explicit Predicate(Test function) : test(function) {}
  bool operator()(const auto& subject) const { return test(subject); }

  Test test;
};

template <typename Left, typename Right>
constexpr auto operator&&(Predicate<Left> left, Predicate<Right> right) {
  return Predicate([=](const auto& subject) { return left(subject) && right(subject); });
}
template <typename Left, typename Right>
constexpr auto operator||(Predicate<Left> left, Predicate<Right> right) {
  return Predicate([=](const auto& subject) { return left(subject) || right(subject); });
}
template <typename Test>
constexpr auto operator!(Predicate<Test> test) {
  return Predicate([=](const auto& subject) { return !test(subject); });
}

inline constexpr Predicate kAlways([](const auto& /*subject*/) { return true; });

// Selects arguments of a call by their index.
using Position = bool (*)(const Call& call, size_t index);

inline constexpr Position kEach = [](const Call& /*call*/, size_t /*index*/) { return true; };
inline constexpr Position kFirst = [](const Call& /*call*/, size_t index) { return index == 0; };
inline constexpr Position kLast = [](const Call& call, size_t index) {
  return index + 1 == call.arguments.size();
};
// The items are the arguments that the first one is compared with.
inline constexpr Position kItems = [](const Call& call, size_t index) {
  return call.function == FunctionId::kSimpleCase
             ? index % 2 == 1 && index + 1 < call.arguments.size()
             : index > 0;
};

// These make a condition from a `test` of operands.
constexpr auto Any(Position position, auto test) {
  return Predicate([=](const Call& call) {
    for (size_t i = 0; i < call.arguments.size(); ++i) {
      if (position(call, i) && test(call.arguments[i])) return true;
    }
    return false;
  });
}
constexpr auto Any(auto test) { return Any(kEach, test); }
constexpr auto All(Position position, auto test) { return !Any(position, !test); }
constexpr auto First(auto test) {
  return Predicate([=](const Call& call) { return test(call.arguments[0]); });
}
// The call must have two arguments or more.
constexpr auto Second(auto test) {
  return Predicate([=](const Call& call) { return test(call.arguments[1]); });
}

using OperandTest = std::function<bool(const ExpressionPtr&)>;
using OperandCast = std::function<StatusOr<ExpressionPtr>(const ExpressionPtr&, const Call&)>;

Action MakeCastAction(Position position, OperandTest test, OperandCast cast);

// Replaces each argument at `position` that passes `test` by `cast(argument)` or
// `cast(argument, call)`.
template <typename Function>
Action Cast(Position position, OperandTest test, Function cast) {
  if constexpr (std::is_invocable_v<Function, ExpressionPtr>) {
    return MakeCastAction(position, std::move(test),
                          [cast = std::move(cast)](const ExpressionPtr& operand,
                                                   const Call& /*call*/) { return cast(operand); });
  } else {
    return MakeCastAction(position, std::move(test), std::move(cast));
  }
}

// Sets Call::result_cast.
Action CastResult(StatusOr<ExpressionPtr> (*cast)(const ExpressionPtr& result));

// Sets Call::replacement. `rewrite` returns null to keep the call.
Action Replace(StatusOr<ExpressionPtr> (*rewrite)(const Call& call));

// Fails with error 1235. `construct` must be a static string.
Action Refuse(std::string_view construct);

struct Step {
  Condition condition;
  Action action;
};

// Applies each of `steps` whose condition holds.
Action ApplyEach(std::vector<Step> steps);
// Applies only the first such step.
Action ApplyFirst(std::vector<Step> steps);
// Applies `action` to a call with two arguments, and then again as if they were swapped.
Action ApplyToBothSides(Action action);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_COERCION_RULE_H_

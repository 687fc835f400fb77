#include "expression/coercion/rule.h"

#include <utility>

#include "base/errors.h"

namespace twinleaf::expression {

Action MakeCastAction(Position position, OperandTest test, OperandCast cast) {
  return [position, test = std::move(test), cast = std::move(cast)](Call& call) -> Status {
    for (size_t i = 0; i < call.arguments.size(); ++i) {
      if (!position(call, i) || !test(call.arguments[i])) continue;
      TL_ASSIGN_OR_RETURN(call.arguments[i], cast(call.arguments[i], call));
    }
    return OkStatus();
  };
}

Action CastResult(StatusOr<ExpressionPtr> (*cast)(const ExpressionPtr& result)) {
  return [cast](Call& call) {
    call.result_cast = cast;
    return OkStatus();
  };
}

Action Replace(StatusOr<ExpressionPtr> (*rewrite)(const Call& call)) {
  return [rewrite](Call& call) -> Status {
    TL_ASSIGN_OR_RETURN(call.replacement, rewrite(call));
    return OkStatus();
  };
}

Action Refuse(std::string_view construct) {
  return [construct](Call& /*call*/) { return MakeUnsupportedError(construct); };
}

Action ApplyEach(std::vector<Step> steps) {
  return [steps = std::move(steps)](Call& call) -> Status {
    for (const Step& step : steps) {
      if (step.condition(call)) TL_RETURN_IF_ERROR(step.action(call));
    }
    return OkStatus();
  };
}

Action ApplyFirst(std::vector<Step> steps) {
  return [steps = std::move(steps)](Call& call) {
    for (const Step& step : steps) {
      if (step.condition(call)) return step.action(call);
    }
    return OkStatus();
  };
}

Action ApplyToBothSides(Action action) {
  return [action = std::move(action)](Call& call) -> Status {
    for (int side = 0; side < 2; ++side) {
      TL_RETURN_IF_ERROR(action(call));
      std::swap(call.arguments[0], call.arguments[1]);
    }
    return OkStatus();
  };
}

}  // namespace twinleaf::expression

#include "binder/enum_extrema.h"

#include <algorithm>
#include <utility>

namespace twinleaf::binder {

using expression::FunctionId;

Expression RestoreExtremumMembers(const Expression& value, const LogicalQuery& query) {
  if (!IsColumn(value) || !value->type().IsString()) return value;
  const auto aggregate =
      std::ranges::find(query.aggregates, value->index(), &plan::AggregateOutput::slot);
  if (aggregate == query.aggregates.end()) return value;
  const expression::AggregateCall& call = aggregate->function->call();
  if ((call.function != FunctionId::kMin && call.function != FunctionId::kMax) ||
      !IsColumn(call.arguments[0]) || !call.arguments[0]->type().HasMembers()) {
    return value;
  }
  return expression::MakeCast(value, call.arguments[0]->type().WithNullable(true));
}

void RestoreExtremumMembers(LogicalQuery& query, SlotTable& slots) {
  for (Output& output : query.outputs) {
    Expression value = RestoreExtremumMembers(output.value, query);
    if (value != output.value) ReplaceOutput(std::move(value), output, slots);
  }
}

}  // namespace twinleaf::binder

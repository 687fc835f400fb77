#include "planner/bound_query.h"

#include <algorithm>
#include <iterator>

#include "base/errors.h"
#include "planner/key_ranges.h"

namespace twinleaf::planner {

SlotSet JoinGroup::GetSlots() const {
  SlotSet slots;
  for (const SourcePointer& source : sources) AddAll(source->slots, &slots);
  return slots;
}

void JoinGroup::Append(JoinGroup other) {
  std::ranges::move(other.sources, std::back_inserter(sources));
  std::ranges::move(other.conditions, std::back_inserter(conditions));
}

SlotSet GetComputedSlots(const BoundQuery& query) {
  SlotSet slots;
  for (const plan::AggregateOutput& aggregate : query.aggregates) slots.insert(aggregate.slot);
  for (const BoundWindow& window : query.windows) {
    for (const plan::WindowFunction& function : window.functions) slots.insert(function.slot);
  }
  return slots;
}

bool CanPushIntoQuery(const Expression& conjunct, const BoundQuery& query) {
  if (query.limit || query.is_volatile || (query.is_grouped && query.group_keys.empty()) ||
      query.has_rollup || conjunct->HasAny(expression::kUsesSubqueries | expression::kVolatile)) {
    return false;
  }
  const SlotSet slots = GetSlots(conjunct);
  const SlotSet from_slots = query.from.GetSlots();
  const ExpressionList& operands = conjunct->arguments();
  return std::ranges::all_of(query.outputs, [&](const Output& output) {
    if (!slots.contains(output.slot)) return true;
    const auto is_output = [&](const Expression& key) { return IsSameValue(key, output.value); };
    if (!from_slots.contains(output.slot) ||
        (query.is_grouped && std::ranges::none_of(query.group_keys, is_output)) ||
        std::ranges::any_of(query.windows, [&](const BoundWindow& window) {
          return std::ranges::none_of(window.partition_keys, is_output);
        })) {
      return false;
    }
    // Strings of one group can differ, and only their own collation does not see it.
    return !(query.is_grouped || query.is_distinct || !query.windows.empty()) ||
           !output.value->type().IsString() ||
           (conjunct->IsCall("=") &&
            ((is_output(operands[0]) && CanCompareByKey(operands[0], operands[1], false)) ||
             (is_output(operands[1]) && CanCompareByKey(operands[1], operands[0], false))));
  });
}

bool HasSubqueryCondition(const JoinGroup& group) {
  return std::ranges::any_of(group.conditions, [](const Expression& condition) {
    return condition->HasAny(expression::kUsesSubqueries);
  });
}

SourcePointer MakeDerivedSource(BoundQueryPointer query) {
  auto source = std::make_shared<Source>();
  source->kind = Source::Kind::kDerived;
  for (const Output& output : query->outputs) source->slots.insert(output.slot);
  source->query = std::move(query);
  return source;
}

Expression ConvertTo(const Expression& value, const DataType& type) {
  const DataType& source = value->type();
  if (source.id == TypeId::kNull || source.WithNullable(type.nullable) == type) return value;
  return expression::MakeCast(value, type);
}

Status PlanningState::ChargeWork(size_t units) {
  work += units;
  if (work <= max_work) return OkStatus();
  return MakeError(errors::kStatementTooLarge,
                   "The statement is too complex: its views, common table expressions and "
                   "subqueries expand to more than {} planning steps",
                   max_work);
}

bool PlanningState::TryChargeWork(size_t units) {
  if (status.ok()) status = ChargeWork(units);
  return status.ok();
}

Expression PlanningState::Unwrap(StatusOr<Expression> result) {
  status.Update(result.status());
  return result.ok() ? *std::move(result) : expression::MakeConstant(Value::Null());
}

Status PlanningState::ChargeCopy(const Expression& value) {
  for (const Expression& argument : value->arguments()) {
    TL_RETURN_IF_ERROR(ChargeWork(1));
    TL_RETURN_IF_ERROR(ChargeCopy(argument));
  }
  return OkStatus();
}

}  // namespace twinleaf::planner

#include "logical/query.h"

#include <algorithm>
#include <iterator>

namespace twinleaf::logical {

using expression::FunctionId;

bool JoinGroup::HasOrderedSource() const {
  return std::ranges::any_of(sources, [](const SourcePointer& source) {
    return source->query != nullptr && !source->is_subquery && !source->query->order.empty();
  });
}

bool IsMaterialized(const LogicalQuery& query) {
  return query.is_grouped || query.having || !query.windows.empty() || query.is_distinct ||
         query.limit;
}

SlotSet JoinGroup::GetSlots() const {
  SlotSet slots;
  for (const SourcePointer& source : sources) AddAll(source->slots, &slots);
  return slots;
}

void JoinGroup::Append(JoinGroup other) {
  std::ranges::move(other.sources, std::back_inserter(sources));
  std::ranges::move(other.conditions, std::back_inserter(conditions));
}

SlotSet GetWindowSlots(const LogicalQuery& query) {
  SlotSet slots;
  for (const LogicalWindow& window : query.windows) {
    for (const plan::WindowFunction& function : window.functions) slots.insert(function.slot);
  }
  return slots;
}

SlotSet GetComputedSlots(const LogicalQuery& query) {
  SlotSet slots = GetWindowSlots(query);
  for (const plan::AggregateOutput& aggregate : query.aggregates) slots.insert(aggregate.slot);
  return slots;
}

Expression MakeOutputReference(const Output& output) {
  return expression::MakeColumn(output.slot, output.column.type, output.column.name,
                                output.value->coercibility());
}

StatusOr<Expression> ConvertToMergedType(const Expression& value, const DataType& type) {
  const DataType& source = value->type();
  if (source.IsFloatingPoint() && source.scale < kFloatingScale && type.IsString()) {
    // Drops the trailing zeros.
    return ConvertTo(ConvertTo(ConvertTo(value, DataType::Text()), DataType::Double()), type);
  }
  if (source.id == TypeId::kBit && type.IsString()) {
    return ConvertTo(ConvertTo(value, DataType::BigInt(/*is_unsigned=*/true)),
                     DataType::Varchar(kLongTextLength, type.collation));
  }
  if (!type.IsString() || type.IsBinaryString() || !source.IsString() ||
      GetCollationInfo(source.collation).character_set <=
          GetCollationInfo(type.collation).character_set) {
    return ConvertTo(value, type);
  }
  TL_ASSIGN_OR_RETURN(
      const Expression checked,
      expression::MakeCall(FunctionId::kConvertibleText,
                           {value, expression::MakeConstant(Value::String(""), type)}));
  return ConvertTo(checked, type);
}

SourcePointer MakeDerivedSource(LogicalQueryPointer query) {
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

Expression MakeGroupKey(const Expression& value) {
  const DataType& type = value->type();
  return type.id == TypeId::kSet && std::ranges::count(*type.members, "") > 0
             ? expression::MakeCast(value, DataType::Varchar(kLongTextLength, type.collation))
             : value;
}

void AddOutput(Expression value, ResultColumn column, const SlotSet& own_slots, LogicalQuery& query,
               SlotTable& slots) {
  const bool has_slot = IsColumn(value) && (own_slots.contains(value->index()) ||
                                            GetComputedSlots(query).contains(value->index()));
  const Slot slot = has_slot ? value->index() : slots.Add(value->type(), column.name);
  column.type = value->type();
  query.outputs.push_back({std::move(value), slot, std::move(column)});
}

void ReplaceOutput(Expression value, Output& output, SlotTable& slots) {
  output.column.type = value->type();
  output.slot = slots.Add(output.column.type, slots.GetName(output.slot));
  output.value = std::move(value);
}

}  // namespace twinleaf::logical

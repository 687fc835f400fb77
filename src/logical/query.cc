#include "logical/query.h"

#include <algorithm>
#include <iterator>

namespace twinleaf::logical {
namespace {

// Adds the columns that identify a row of `group`, and calls BreakWindowTies() for its queries.
void CollectRowKeys(const JoinGroup& group, ExpressionList* keys) {
  for (const SourcePointer& source : group.sources) {
    if (source->is_subquery) continue;
    CollectRowKeys(source->group, keys);
    for (const Branch& branch : source->branches) BreakWindowTies(*branch.query);
    if (source->kind == Source::Kind::kDerived) {
      BreakWindowTies(*source->query);
      for (const Output& output : source->query->outputs)
        keys->push_back(MakeOutputReference(output));
    } else if (source->kind == Source::Kind::kTable) {
      for (const catalog::IndexColumn& part : source->table->GetPrimaryIndex().columns) {
        keys->push_back(expression::MakeColumn(source->first_slot + part.position,
                                               source->table->columns[part.position].type));
      }
    }
  }
}

}  // namespace

bool JoinGroup::HasOrderedSource() const {
  return std::ranges::any_of(sources, [](const SourcePointer& source) {
    return source->query != nullptr && !source->is_subquery && !source->query->order.empty();
  });
}

bool IsMaterialized(const LogicalQuery& query) {
  return query.is_grouped || query.having || !query.windows.empty() || query.is_distinct ||
         query.limit;
}

void BreakWindowTies(LogicalQuery& query) {
  ExpressionList keys;
  CollectRowKeys(query.from, &keys);
  if (query.from.HasOrderedSource()) return;  // The peers keep that order.
  for (LogicalWindow& window : query.windows) {
    // No condition is pushed below a window without keys, so its plans are equal.
    if (window.partition_keys.empty() && window.order_keys.empty()) continue;
    window.tie_breakers = query.is_grouped ? query.group_keys : keys;
  }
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

SlotSet GetComputedSlots(const LogicalQuery& query) {
  SlotSet slots;
  for (const plan::AggregateOutput& aggregate : query.aggregates) slots.insert(aggregate.slot);
  for (const LogicalWindow& window : query.windows) {
    for (const plan::WindowFunction& function : window.functions) slots.insert(function.slot);
  }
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
      expression::MakeCall("convertible_text",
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

}  // namespace twinleaf::logical

#include "binder/semi_join.h"

#include <algorithm>
#include <utility>

#include "types/key_encoding.h"

namespace twinleaf::binder {

bool TryAddSemiJoin(const Expression& conjunct, const LogicalStatement& statement,
                    JoinGroup& group) {
  constexpr size_t kMaxJoinedSourceCount = 32;
  if (conjunct->kind() != ExpressionKind::kSubquery ||
      group.sources.size() >= kMaxJoinedSourceCount) {
    return false;
  }
  const LogicalSubquery& subquery = statement.subqueries[conjunct->index()];
  if (subquery.in_operands.empty() || !subquery.outer_slots.empty()) return false;
  const std::vector<Output>& outputs = subquery.query->outputs;
  for (size_t i = 0; i < outputs.size(); ++i) {
    const Expression& operand = subquery.in_operands[i];
    if (!IsColumn(operand) || !HaveSameKeyEncoding(operand->type(), outputs[i].column.type)) {
      return false;
    }
  }
  LogicalQueryPointer rows = subquery.query;
  if (rows->limit) {
    rows = std::make_shared<LogicalQuery>();
    rows->from.sources.push_back(MakeDerivedSource(subquery.query));
    for (const Output& output : outputs) {
      rows->outputs.push_back(
          {statement.slots.MakeReference(output.slot), output.slot, output.column});
    }
  }
  rows->is_distinct = true;
  group.Append(
      {{MakeDerivedSource(std::move(rows))}, expression::SplitConjunction(subquery.value)});
  group.sources.back()->is_subquery = true;
  return true;
}

void InheritOrder(LogicalQuery& query, SlotTable& slots) {
  const std::vector<SourcePointer>& sources = query.from.sources;
  if (sources.size() < 2 || sources[0]->kind != Source::Kind::kDerived || sources[0]->is_subquery ||
      !std::ranges::all_of(std::span(sources).subspan(1), &Source::is_subquery) ||
      !query.order.empty() || query.is_grouped || query.is_distinct || !query.windows.empty()) {
    return;
  }
  LogicalQuery& inner = *sources[0]->query;
  for (const OrderKey& key : inner.order) {
    auto output = std::ranges::find_if(
        inner.outputs, [&](const Output& item) { return IsSameValue(item.value, key.value); });
    if (output == inner.outputs.end()) {
      if (inner.is_distinct) break;
      AddOutput(key.value, {.name = "order"}, inner.from.GetSlots(), inner, slots);
      output = std::prev(inner.outputs.end());
      sources[0]->slots.insert(output->slot);
    }
    query.order.push_back({MakeOutputReference(*output), key.is_descending});
  }
}

}  // namespace twinleaf::binder

#include "binder/semi_join.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "types/key_encoding.h"

namespace twinleaf::binder {
namespace {

using expression::FunctionId;

// Returns a type for the values of a subquery, in which they compare with `column` as `value` does,
// and in which different values never equal the same row.
std::optional<DataType> FindDistinctType(const Expression& column, const Expression& value) {
  const DataType& key = column->type();
  const DataType& type = value->type();
  const auto is_exact_number = [](const DataType& number) {
    return number.id == TypeId::kDecimal ||
           (number.IsInteger() && number.id != TypeId::kYear && number.id != TypeId::kBit);
  };
  if (is_exact_number(key) && is_exact_number(type)) return type;
  const StatusOr<DataType> comparison = expression::GetComparisonType(*column, *value);
  if (!comparison.ok() || !logical::IsPlainText(type)) return std::nullopt;
  if (is_exact_number(key) && comparison->id == TypeId::kDouble) return DataType::Double();
  if (!logical::IsPlainText(key) || comparison->collation != key.collation) return std::nullopt;
  return DataType::Text(kLongTextLength, key.collation);
}

// Returns a block that selects the outputs of `query`.
LogicalQueryPointer MakeEnclosingBlock(const LogicalQueryPointer& query, const SlotTable& slots) {
  auto block = std::make_shared<LogicalQuery>();
  block->from.sources.push_back(MakeDerivedSource(query));
  for (const Output& output : query->outputs) {
    block->outputs.push_back({slots.MakeReference(output.slot), output.slot, output.column});
  }
  return block;
}

}  // namespace

bool TryAddSemiJoin(const Expression& conjunct, LogicalStatement& statement, JoinGroup& group) {
  constexpr size_t kMaxJoinedSourceCount = 32;
  if (conjunct->kind() != ExpressionKind::kSubquery ||
      group.sources.size() >= kMaxJoinedSourceCount) {
    return false;
  }
  const LogicalSubquery& subquery = statement.subqueries[conjunct->index()];
  if (subquery.in_operands.empty() || !subquery.outer_slots.empty()) return false;
  const std::vector<Output>& outputs = subquery.query->outputs;
  ExpressionList links = expression::SplitConjunction(subquery.value);
  std::vector<std::pair<size_t, DataType>> conversions;
  for (size_t i = 0; i < outputs.size(); ++i) {
    const Expression& operand = subquery.in_operands[i];
    if (!IsColumn(operand)) return false;
    if (HaveSameKeyEncoding(operand->type(), outputs[i].column.type)) continue;
    // Another link has conversions of its own.
    if (links.size() != outputs.size() || !links[i]->IsCall(FunctionId::kEqual) ||
        !std::ranges::all_of(links[i]->arguments(), IsColumn)) {
      return false;
    }
    const Expression value = MakeOutputReference(outputs[i]);
    const std::optional<DataType> type = FindDistinctType(operand, value);
    if (!type) return false;
    if (*type != value->type()) conversions.emplace_back(i, *type);
  }
  LogicalQueryPointer rows = subquery.query;
  if (rows->limit || !conversions.empty()) rows = MakeEnclosingBlock(rows, statement.slots);
  for (const auto& [index, type] : conversions) {
    Output& output = rows->outputs[index];
    ReplaceOutput(expression::MakeCast(output.value, type), output, statement.slots);
    StatusOr<Expression> link = expression::MakeCall(
        FunctionId::kEqual, {subquery.in_operands[index], MakeOutputReference(output)});
    if (!link.ok()) return false;
    links[index] = *std::move(link);
  }
  rows->is_distinct = true;
  group.Append({{MakeDerivedSource(std::move(rows))}, std::move(links)});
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

#include "optimizer/rewrite/single_rows.h"

#include <algorithm>
#include <utility>

#include "logical/traversal.h"
#include "optimizer/access_path/key_ranges.h"
#include "optimizer/join_order/row_estimates.h"
#include "optimizer/rewrite/join_simplification.h"

namespace twinleaf::optimizer {
namespace {

constexpr size_t kMaxSingleRowSourceCount = 8;

// Returns whether `conjunct` equates the column in `slot` with one key that reads no
// `unread_slots`.
bool SelectsOneKey(const Expression& conjunct, Slot slot, const SlotSet& unread_slots) {
  for (size_t side = 0; side < 2 && conjunct->IsCall(expression::FunctionId::kEqual); ++side) {
    const Expression& column = conjunct->arguments()[side];
    const Expression& value = conjunct->arguments()[1 - side];
    if (IsColumn(column) && column->index() == slot && !ReadsAny(value, unread_slots) &&
        plan::IsEqualityOfKeys(column->type(), value->type()) &&
        CanCompareByKey(column, value, /*is_range=*/false)) {
      return true;
    }
  }
  return false;
}

bool HasSingleRow(const Source& source, const ExpressionList& conjuncts,
                  const SlotSet& unread_slots) {
  if (!CanBeJoinedNext(source, unread_slots)) return false;
  if (source.kind == Source::Kind::kDerived) return HasAtMostOneRow(*source.query, {});
  const auto is_fixed = [&](const catalog::IndexColumn& column) {
    return std::ranges::any_of(conjuncts, [&](const Expression& conjunct) {
      return SelectsOneKey(conjunct, source.first_slot + column.position, unread_slots);
    });
  };
  return source.kind == Source::Kind::kTable &&
         std::ranges::any_of(source.usable_indexes, [&](uint32_t position) {
           const catalog::Index& index = source.table->indexes[position];
           return index.is_unique && std::ranges::all_of(index.columns, is_fixed);
         });
}

}  // namespace

std::optional<SingleRowSplit> SplitOffSingleRows(const LogicalQuery& query,
                                                 const ExpressionList& conjuncts,
                                                 const LogicalStatement& statement) {
  const auto has_lock = [](const Source* table) { return table->lock.has_value(); };
  if (query.is_grouped || query.is_distinct || !query.windows.empty() ||
      query.from.sources.size() > kMaxSingleRowSourceCount || statement.volatile_call_count != 0 ||
      statement.assigns_variables || statement.default_lock ||
      std::ranges::any_of(ListTables(query), has_lock)) {
    return std::nullopt;
  }
  SingleRowSplit split{.rest = query};
  JoinGroup& rest = split.rest.from;
  rest.Append({.conditions = conjuncts});
  SimplifyJoins(rest);
  SlotSet unread_slots = rest.GetSlots();
  for (auto source = rest.sources.begin(); source != rest.sources.end();) {
    if (!HasSingleRow(**source, rest.conditions, unread_slots)) {
      ++source;
      continue;
    }
    unread_slots = Subtract(unread_slots, (*source)->slots);
    split.row.sources.push_back(*source);
    rest.sources.erase(source);
    source = rest.sources.begin();
  }
  if (split.row.sources.empty() ||
      std::ranges::none_of(rest.sources, [&](const SourcePointer& source) {
        return CanBeJoinedNext(*source, unread_slots);
      })) {
    return std::nullopt;
  }
  split.row.conditions = FindUsableConjuncts(rest.conditions, unread_slots);
  std::erase_if(rest.conditions,
                [&](const Expression& conjunct) { return !ReadsAny(conjunct, unread_slots); });
  const SlotSet row_slots = split.row.GetSlots();
  std::erase_if(split.rest.order, [&](const OrderKey& key) {
    return IsColumn(key.value) && ReadsAny(key.value, row_slots);
  });
  return split;
}

}  // namespace twinleaf::optimizer

#include "optimizer/rewrite/limit_ties.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <vector>

#include "logical/traversal.h"
#include "optimizer/access_path/access_path.h"

namespace twinleaf::optimizer {
namespace {

// Returns keys that identify a row of `table`, which is the only source of `query`.
std::vector<OrderKey> ListRowKeys(const LogicalQuery& query, const Source& table,
                                  const SlotTable& slots) {
  OrderRequest order{.has_limit = true};
  for (const OrderKey& key : query.order) {
    if (!IsColumn(key.value)) break;
    order.keys.push_back({key.value->index(), key.is_descending});
  }
  const AccessPath path = ChooseAccessPath(table, query.from.conditions, order);
  const bool is_backward = path.is_ordered && path.direction != ScanDirection::kForward;
  std::vector<OrderKey> keys;
  for (const uint32_t position : {path.index, 0U}) {
    const catalog::Index& index = table.table->indexes[position];
    bool is_row_key = index.is_unique;
    for (const catalog::IndexColumn& part : index.columns) {
      const Slot slot = table.first_slot + part.position;
      is_row_key &= !table.table->columns[part.position].type.nullable;
      if (!IsFixed(slot, table, query.from.conditions))
        keys.push_back({slots.MakeReference(slot), part.is_descending != is_backward});
    }
    if (is_row_key) break;
  }
  return keys;
}

// Returns keys in which two rows of `query` differ unless their outputs are equal.
std::vector<OrderKey> ListTieKeys(const LogicalQuery& query, const SlotTable& slots) {
  const Source& source = *query.from.sources[0];
  if (query.from.sources.size() == 1 && source.kind == Source::Kind::kTable && !query.is_grouped &&
      !query.is_distinct) {
    return ListRowKeys(query, source, slots);
  }
  std::vector<OrderKey> keys;
  if (query.is_grouped && !query.is_distinct && !query.rollup &&
      std::ranges::all_of(query.group_keys, [](const Expression& key) { return IsColumn(key); })) {
    for (const Expression& key : query.group_keys) keys.push_back({key});
    return keys;
  }
  for (const Output& output : query.outputs) {
    if (output.value->HasAny(expression::kUsesColumns)) keys.push_back({output.value});
  }
  return keys;
}

// The sources of a join, apart from its subqueries.
struct JoinOrder {
  // Set operations, recursions, JSON_TABLE() and windows give their rows an order of their own.
  std::vector<const Source*> sequential_sources;
  // They identify the rows of the other sources. The sort is stable, so it keeps those orders.
  std::vector<OrderKey> keys;
};

std::optional<JoinOrder> FindJoinOrder(const LogicalQuery& query, const SlotTable& slots);

bool IsSequential(const Source& source, const SlotTable& slots) {
  using enum Source::Kind;
  if (source.kind != kDerived)
    return source.kind == kAppend || source.kind == kRecursion || source.kind == kJsonTable;
  return (!source.query->windows.empty() && !source.query->is_distinct) ||
         FindJoinOrder(*source.query, slots);
}

void AddSources(const JoinGroup& group, const SlotTable& slots, JoinOrder& order) {
  for (const SourcePointer& source : group.sources) {
    if (source->is_subquery) continue;
    if (source->kind == Source::Kind::kOuterJoin) {
      AddSources(source->group, slots, order);
    } else if (IsSequential(*source, slots)) {
      order.sequential_sources.push_back(source.get());
    } else if (source->kind == Source::Kind::kTable) {
      for (const catalog::IndexColumn& part : source->table->GetPrimaryIndex().columns)
        order.keys.push_back({slots.MakeReference(source->first_slot + part.position)});
    } else {
      for (const Slot slot : source->slots) order.keys.push_back({slots.MakeReference(slot)});
    }
  }
}

// Returns nothing unless the rows of `query` have the order of a sequential source.
std::optional<JoinOrder> FindJoinOrder(const LogicalQuery& query, const SlotTable& slots) {
  if (!query.order.empty() || query.is_grouped || !query.windows.empty()) return std::nullopt;
  JoinOrder order;
  AddSources(query.from, slots, order);
  // A plan can join two such sources in either order, unless one reads the rows of other sources.
  const auto independent_count = std::ranges::count_if(
      order.sequential_sources, [](const Source* source) { return source->lateral_slots.empty(); });
  if (order.sequential_sources.empty() || independent_count > 1 ||
      (query.is_distinct && !order.keys.empty())) {
    return std::nullopt;
  }
  return order;
}

void AppendSortKey(OrderKey key, LogicalQuery& query) {
  if (std::ranges::none_of(query.order, [&](const OrderKey& other) {
        return IsSameValue(other.value, key.value);
      })) {
    query.order.push_back(std::move(key));
  }
}

// BreakLimitTies(), also if the LIMIT belongs to an enclosing block.
void BreakTies(LogicalQuery& query, const SlotTable& slots) {
  // Without sort keys, the rows of a sorted derived table keep its order.
  if (query.has_tie_order || query.outputs.empty() || query.is_volatile ||
      query.from.sources.empty() || (query.order.empty() && query.from.HasOrderedSource())) {
    return;
  }
  // Applications rely on that order, as in `... UNION ALL SELECT 'default' LIMIT 1`, and a sort
  // would not stop a recursion.
  if (std::optional<JoinOrder> order = FindJoinOrder(query, slots)) {
    for (const Source* source : order->sequential_sources) {
      if (source->query != nullptr) BreakTies(*source->query, slots);
      for (const auto* branches : {&source->branches, &source->steps}) {
        for (const logical::Branch& branch : *branches) BreakTies(*branch.query, slots);
      }
    }
    for (OrderKey& key : order->keys) AppendSortKey(std::move(key), query);
    query.has_tie_order = true;
    return;
  }
  if (query.order.empty() && !query.windows.empty() && !query.is_distinct) {
    // As in MySQL, each window sorts the rows of the preceding one, and they keep that order.
    for (const logical::LogicalWindow& window : std::views::reverse(query.windows)) {
      for (const Expression& key : window.partition_keys) AppendSortKey({key}, query);
      for (const OrderKey& key : window.order_keys) AppendSortKey(key, query);
    }
  }
  for (OrderKey& key : ListTieKeys(query, slots)) AppendSortKey(std::move(key), query);
}

}  // namespace

void BreakLimitTies(LogicalQuery& query, const SlotTable& slots) {
  if (query.limit) BreakTies(query, slots);
}

void BreakTiesOfRepeatedSubqueries(const LogicalQuery& root, const LogicalStatement& statement) {
  // A block is visited for its first two uses, so the subqueries of a repeated one are repeated
  // too.
  std::map<const LogicalQuery*, int> use_counts;
  std::vector<const LogicalQuery*> pending = {&root};
  const auto count_use = [&](const expression::Expression& node) {
    if (node.kind() != ExpressionKind::kSubquery) return;
    const LogicalQuery* const query = statement.subqueries[node.index()].query.get();
    if (++use_counts[query] <= 2) pending.push_back(query);
  };
  while (!pending.empty()) {
    const LogicalQuery* const query = pending.back();
    pending.pop_back();
    VisitAllNodes(*query, count_use);
  }
  for (const logical::LogicalSubquery& subquery : statement.subqueries) {
    if (use_counts[subquery.query.get()] < 2) continue;
    BreakLimitTies(*subquery.query, statement.slots);
    for (LogicalQuery* const block : ListNestedBlocks(*subquery.query))
      BreakLimitTies(*block, statement.slots);
  }
}

}  // namespace twinleaf::optimizer

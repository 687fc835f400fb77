#include "optimizer/rewrite/limit_ties.h"

#include <algorithm>
#include <map>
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

}  // namespace

void BreakLimitTies(LogicalQuery& query, const SlotTable& slots) {
  // Without sort keys, the rows of a sorted derived table keep its order.
  if (!query.limit || query.outputs.empty() || query.is_volatile || query.from.sources.empty() ||
      (query.order.empty() && query.from.HasOrderedSource())) {
    return;
  }
  std::vector<OrderKey> keys;
  if (const Source& source = *query.from.sources[0]; query.from.sources.size() == 1 &&
                                                     source.kind == Source::Kind::kTable &&
                                                     !query.is_grouped && !query.is_distinct) {
    keys = ListRowKeys(query, source, slots);
  } else {
    for (const Output& output : query.outputs) {
      if (output.value->HasAny(expression::kUsesColumns)) keys.push_back({output.value});
    }
  }
  for (OrderKey& key : keys) {
    if (std::ranges::none_of(query.order, [&](const OrderKey& other) {
          return IsSameValue(other.value, key.value);
        }))
      query.order.push_back(std::move(key));
  }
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

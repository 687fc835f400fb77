#include "optimizer/rewrite/evaluation_order.h"

#include <algorithm>
#include <set>
#include <utility>

#include "optimizer/access_path/input_requirements.h"

namespace twinleaf::optimizer {
namespace {

using expression::FunctionId;

// Returns whether the conditions of `query` read a user variable that its select list assigns.
bool ReadsAssignedVariable(const LogicalQuery& query) {
  std::set<std::string_view> names;
  for (const Output& output : query.outputs) {
    VisitNodes(*output.value, [&](const expression::Expression& node) {
      if (node.IsCall(FunctionId::kSetUserVariable))
        names.insert(node.arguments()[0]->constant().GetString());
    });
  }
  bool is_read = false;
  for (const Expression& conjunct : query.from.conditions) {
    VisitNodes(*conjunct, [&](const expression::Expression& node) {
      is_read |= (node.IsCall(FunctionId::kGetUserVariable) ||
                  node.IsCall(FunctionId::kGetDecimalVariable)) &&
                 names.contains(node.arguments()[0]->constant().GetString());
    });
  }
  return is_read;
}

// Returns whether the primary key or a forced index has the order of `query`. MySQL may sort
// instead of reading any other index, and then filters all rows first.
bool HasCertainIndexOrder(const LogicalQuery& query) {
  return std::ranges::any_of(query.from.sources, [&](const SourcePointer& source) {
    if (source->kind != Source::Kind::kTable) return false;
    Source table = *source;
    if (!table.has_forced_index) table.usable_indexes = {0};
    OrderRequest order = GetOrderRequest(query);
    order.has_limit |= table.has_forced_index;  // Otherwise a sort would be cheaper.
    return ChooseAccessPath(
               table, query.from.sources.size() == 1 ? query.from.conditions : ExpressionList(),
               order)
        .is_ordered;
  });
}

}  // namespace

std::optional<OrderedAssignments> DeferAssignments(const LogicalQuery& query,
                                                   const LogicalStatement& statement) {
  if (statement.volatile_call_count == 0 || (!query.limit && query.order.empty()) ||
      query.is_grouped || query.is_distinct || query.having || query.counting_limit ||
      !query.windows.empty() || !std::ranges::all_of(query.order, IsColumn, &OrderKey::value)) {
    return std::nullopt;
  }
  const auto assigns = [&](const Expression& conjunct) {
    bool has_assignment = false;
    VisitNodes(*conjunct, [&](const expression::Expression& node) {
      has_assignment |= node.IsCall(FunctionId::kSetUserVariable) ||
                        node.IsCall(FunctionId::kSetLastInsertId) ||
                        (node.kind() == ExpressionKind::kSubquery && statement.assigns_variables &&
                         statement.subqueries[node.index()].query->is_volatile);
    });
    return has_assignment;
  };
  const bool has_assigning_condition = std::ranges::any_of(query.from.conditions, assigns);
  if (!has_assigning_condition && !(HasCertainIndexOrder(query) && ReadsAssignedVariable(query)))
    return std::nullopt;
  // Without its limit, such a scan would lock the rows of all other workers.
  if (std::ranges::any_of(query.from.sources, [](const SourcePointer& source) {
        return source->lock && source->lock->wait == plan::RowLock::Wait::kSkipLocked;
      }))
    return std::nullopt;
  LogicalQuery sorted = query;
  sorted.limit.reset();
  sorted.outputs.clear();
  sorted.from.conditions.clear();
  ExpressionList deferred;
  for (const Expression& conjunct : query.from.conditions) {
    const bool is_deferred = assigns(conjunct) || (statement.assigns_variables &&
                                                   conjunct->HasAny(expression::kNeedsSession));
    (is_deferred ? deferred : sorted.from.conditions).push_back(conjunct);
  }
  OrderRequest order = GetOrderRequest(query);
  order.has_limit = true;
  const auto has_ordered_index = [&](const SourcePointer& source) {
    return source->kind == Source::Kind::kTable &&
           (ChooseAccessPath(*source, {}, order).is_ordered ||
            (query.from.sources.size() == 1 &&
             ChooseAccessPath(*source, sorted.from.conditions, order).is_ordered));
  };
  if (!order.keys.empty() && std::ranges::none_of(query.from.sources, has_ordered_index))
    return std::nullopt;
  return OrderedAssignments{std::move(sorted), std::move(deferred)};
}

std::vector<OrderKey> GetWindowInputOrder(const LogicalQuery& query) {
  bool depends_on_order = false;
  for (const LogicalWindow& window : query.windows) {
    if (!window.partition_keys.empty() || !window.order_keys.empty()) return {};
    for (const plan::WindowFunction& function : window.functions) {
      depends_on_order |= function.aggregate == nullptr || !function.is_range_frame;
    }
  }
  if (!depends_on_order || query.from.sources.empty() || query.rollup) return {};
  // Such a query keeps the order of its derived table.
  if (query.from.HasOrderedSource() &&
      (query.is_grouped || query.is_distinct || query.from.sources.size() > 1))
    return {};
  std::vector<OrderKey> keys = query.is_grouped ? std::vector<OrderKey>() : query.order;
  for (const Expression& key : query.group_keys) keys.push_back({key});
  const SlotSet input_slots = query.from.GetSlots();
  const auto is_known_before_windows = [&](const OrderKey& key) {
    return !key.value->HasAny(expression::kVolatile) &&
           Subtract(GetSlots(key.value), input_slots).empty();
  };
  if (!std::ranges::all_of(keys, is_known_before_windows)) keys.clear();
  return keys;
}

}  // namespace twinleaf::optimizer

// Plans the clauses above the joins, and splits them between leaves and the aggregator.

#include <algorithm>
#include <set>
#include <utility>

#include "planner/optimizer/eager_aggregation.h"
#include "planner/optimizer/input_requirements.h"
#include "planner/optimizer/optimizer.h"

namespace twinleaf::planner {
namespace {

using expression::MakeConstant;
using plan::Computation;

constexpr double kGroupSize = 10;
constexpr double kLimitedRowCount = 100;

// Each MIN or MAX that is read from an end of an index takes a call.
constexpr size_t kMaxExtremumCount = 4;

// Returns `value` with the volatile expressions of `computed` replaced by their slots, so that an
// alias of RAND() has one value in all clauses.
StatusOr<Expression> ReuseVolatileValues(const Expression& value,
                                         const std::vector<Computation>& computed) {
  if (!value->HasAny(expression::kVolatile)) return value;
  return expression::Rewrite(value, [&](const Expression& node) {
    const auto found = std::ranges::find(computed, node, &Computation::value);
    return found == computed.end()
               ? nullptr
               : expression::MakeColumn(found->slot, node->type(), {}, node->coercibility());
  });
}

void ListArguments(expression::AggregateCall& call, std::vector<Expression*>* values) {
  for (Expression& argument : call.arguments) values->push_back(&argument);
  for (auto& key : call.order_by) values->push_back(&key.expression);
}

// Returns whether the conditions of `query` read a user variable that its select list assigns.
bool ReadsAssignedVariable(const BoundQuery& query) {
  std::set<std::string_view> names;
  for (const Output& output : query.outputs) {
    VisitNodes(*output.value, [&](const expression::Expression& node) {
      if (node.IsCall("set_user_variable"))
        names.insert(node.arguments()[0]->constant().GetString());
    });
  }
  bool is_read = false;
  for (const Expression& conjunct : query.from.conditions) {
    VisitNodes(*conjunct, [&](const expression::Expression& node) {
      is_read |= (node.IsCall("get_user_variable") || node.IsCall("get_decimal_variable")) &&
                 names.contains(node.arguments()[0]->constant().GetString());
    });
  }
  return is_read;
}

// MySQL may sort instead of reading another index, and then filters all rows first.
bool HasPrimaryKeyOrder(const BoundQuery& query) {
  return std::ranges::any_of(query.from.sources, [&](const SourcePointer& source) {
    if (source->kind != Source::Kind::kTable) return false;
    Source table = *source;
    table.usable_indexes = {0};
    return ChooseAccessPath(
               table, query.from.sources.size() == 1 ? query.from.conditions : ExpressionList(),
               GetOrderRequest(query))
        .is_ordered;
  });
}

// As in MySQL, windows without keys get their rows in the query's order, if that matters to them.
bool SortsBeforeWindows(const BoundQuery& query) {
  if (query.is_grouped || query.is_distinct || query.from.sources.empty() ||
      (query.from.sources.size() > 1 && query.from.HasOrderedSource())) {
    return false;
  }
  bool depends_on_order = false;
  for (const BoundWindow& window : query.windows) {
    if (!window.partition_keys.empty() || !window.order_keys.empty()) return false;
    for (const plan::WindowFunction& function : window.functions) {
      depends_on_order |= function.aggregate == nullptr || !function.is_range_frame;
    }
  }
  return depends_on_order && std::ranges::none_of(query.order, [&](const OrderKey& key) {
           return key.value->HasAny(expression::kVolatile) ||
                  !Subtract(GetSlots(key.value), query.from.sources[0]->slots).empty();
         });
}

ExpressionList MakeGroupKeys(ExpressionList values) {
  std::ranges::transform(values, values.begin(), MakeGroupKey);
  return values;
}

}  // namespace

void ApplyOrderAndLimit(const std::vector<plan::SortKey>& keys,
                        const std::optional<plan::RowLimit>& limit, Stream& stream,
                        bool is_partial) {
  if (keys.empty() && !limit) return;
  const bool is_split = stream.IsSplit();
  const bool has_sorted_partitions = is_split && stream.is_ordered;
  if (is_split) {
    if (limit && stream.is_ordered) stream.Push(plan::Limit{.limit = *limit, .is_partial = true});
    stream.EndPartition();
    if (keys.empty()) stream.Push(plan::Limit{.limit = *limit, .is_partial = true});
  }
  if (!keys.empty() && !stream.is_ordered) {
    stream.Push(
        plan::Sort{.keys = keys, .top = limit, .has_sorted_partitions = has_sorted_partitions});
  }
  if (is_split) stream.Gather(keys);
  if (!limit) return;
  stream.Push(plan::Limit{.limit = *limit, .is_partial = is_partial});
  stream.row_count = std::min(stream.row_count, kLimitedRowCount);
}

plan::NodePointer Optimizer::PlanRoot(const BoundQuery& query) {
  Stream stream = PlanQuery(query, {});
  stream.Close();
  return std::move(stream.node);
}

Stream Optimizer::PlanQuery(const BoundQuery& query, const Request& request) {
  if (!ChargeWork(1 + query.outputs.size() / 16)) return Stream::MakeSingleRow();
  if (std::optional<Stream> ordered = PlanOrderedAssignments(query, request))
    return *std::move(ordered);
  Stream stream = PlanInput(query, request);
  std::vector<Computation> computed;
  if (query.is_grouped) {
    plan::Aggregate aggregate{
        .keys = ComputeSlots(MakeGroupKeys(query.group_keys), computed, stream),
        .aggregates = query.aggregates,
        .has_default_row = query.group_keys.empty()};
    ApplyAggregate(std::move(aggregate), stream);
  }
  if (query.having != nullptr) {
    if (query.having->HasAny(expression::kVolatile)) {
      ComputeOutputs(query, /*only_volatile=*/true, computed, stream);
    }
    stream.residual =
        expression::SplitConjunction(Unwrap(ReuseVolatileValues(query.having, computed)));
    ApplyResidual(stream);
  }
  if (SortsBeforeWindows(query))
    ApplyOrderAndLimit(ComputeSortKeys(query.order, computed, stream), std::nullopt, stream);
  for (const BoundWindow& window : query.windows) ApplyWindow(window, computed, stream);
  if (query.is_distinct) {
    ComputeOutputs(query, /*only_volatile=*/false, computed, stream);
    ExpressionList outputs;
    for (const Output& output : query.outputs)
      outputs.push_back(state_.slots.MakeReference(output.slot));
    const plan::Slots slots = ComputeSlots(MakeGroupKeys(std::move(outputs)), computed, stream);
    const SlotSet keys(slots.begin(), slots.end());
    ApplyAggregate({.keys = {keys.begin(), keys.end()}}, stream);
  }
  ApplyOrderAndLimit(ComputeSortKeys(query.order, computed, stream), query.limit, stream);
  if (query.counting_limit) {
    stream.Close();
    stream.node = MakeNode(plan::Limit{stream.node, *query.counting_limit});
  }
  if (!query.is_distinct) ComputeOutputs(query, /*only_volatile=*/false, computed, stream);
  return stream;
}

std::optional<Stream> Optimizer::PlanOrderedAssignments(const BoundQuery& query,
                                                        const Request& request) {
  if (state_.volatile_call_count == 0 || (!query.limit && query.order.empty()) ||
      query.is_grouped || query.is_distinct || query.having || query.counting_limit ||
      !query.windows.empty() || !std::ranges::all_of(query.order, IsColumn, &OrderKey::value)) {
    return std::nullopt;
  }
  const auto assigns = [&](const Expression& conjunct) {
    bool has_assignment = false;
    VisitNodes(*conjunct, [&](const expression::Expression& node) {
      has_assignment |= node.IsCall("set_user_variable") || node.IsCall("set_last_insert_id") ||
                        (node.kind() == ExpressionKind::kSubquery && state_.assigns_variables &&
                         state_.subqueries[node.index()].query->is_volatile);
    });
    return has_assignment;
  };
  const bool has_assigning_condition = std::ranges::any_of(query.from.conditions, assigns);
  if (!has_assigning_condition && !(HasPrimaryKeyOrder(query) && ReadsAssignedVariable(query)))
    return std::nullopt;
  // Without its limit, such a scan would lock the rows of all other workers.
  if (std::ranges::any_of(query.from.sources, [](const SourcePointer& source) {
        return source->lock && source->lock->wait == plan::RowLock::Wait::kSkipLocked;
      }))
    return std::nullopt;
  BoundQuery sorted = query;
  sorted.limit.reset();
  sorted.outputs.clear();
  sorted.from.conditions.clear();
  ExpressionList deferred;
  for (const Expression& conjunct : query.from.conditions) {
    const bool is_deferred = assigns(conjunct) || (state_.assigns_variables &&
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
  Stream stream = PlanQuery(sorted, request);
  stream.Close();
  ApplyFilter(deferred, stream);
  ApplyOrderAndLimit({}, query.limit, stream);
  std::vector<Computation> computed;
  ComputeOutputs(query, /*only_volatile=*/false, computed, stream);
  return stream;
}

Stream Optimizer::PlanInput(const BoundQuery& query, const Request& request) {
  JoinGroup group = query.from;
  group.Append({.conditions = request.conjuncts});
  const OrderRequest order = GetOrderRequest(query);
  if (!request.run_count) subquery_rewriter_.RewriteConditions(group, order.has_limit);

  const auto extrema =
      query.group_keys.empty() ? GetExtremumOrders(query) : std::vector<plan::SortKey>();
  if (extrema.size() == 1) return PlanExtremum(query, group, extrema[0], request);
  const auto has_index = [&](plan::SortKey key) {
    const Source& table = *group.sources[0];
    return table.kind == Source::Kind::kTable && !table.lock &&
           ChooseAccessPath(table, group.conditions, {{key}, true}).is_ordered;
  };
  if (!extrema.empty() && extrema.size() <= kMaxExtremumCount && group.sources.size() == 1 &&
      state_.subqueries.empty() && !query.is_volatile && !request.run_count &&
      std::ranges::all_of(extrema, has_index)) {
    Stream stream{.produced_slots = group.GetSlots()};
    plan::Append ends;
    for (const plan::SortKey key : extrema) {
      Stream end = PlanExtremum(query, group, key, request);
      end.Close();
      stream.cost += end.cost;
      ends.inputs.push_back(std::move(end.node));
    }
    stream.node = MakeNode(std::move(ends));
    return stream;
  }

  Stream stream = PlanFilteredGroup(query, group, order, request);
  ApplyLooseScan(query, stream);
  if (stream.is_ordered && !order.keys.empty()) ApplyGroupLimit(query, stream);
  return stream;
}

Stream Optimizer::PlanExtremum(const BoundQuery& query, const JoinGroup& group, plan::SortKey order,
                               const Request& request) {
  const Expression column =
      expression::MakeColumn(order.slot, state_.slots.GetType(order.slot).WithNullable(true),
                             state_.slots.GetName(order.slot));
  const Expression is_null = Unwrap(expression::MakeCall("is_null", {column}));
  const Expression has_value = Unwrap(expression::MakeCall("not", {is_null}));
  const plan::RowLimit limit{MakeConstant(Value::Int(1))};
  const OrderRequest first_row{{order}, /*has_limit=*/true};
  // Otherwise each partition would lock its own extreme.
  if (const Source* table = group.sources.size() == 1 ? group.sources[0].get() : nullptr;
      table != nullptr && table->kind == Source::Kind::kTable && table->lock &&
      table->lock->wait == plan::RowLock::Wait::kSkipLocked &&
      ChooseAccessPath(*table, group.conditions, first_row).is_ordered) {
    BoundQuery claim{.from = group, .order = {{column, order.is_descending}}, .limit = limit};
    claim.from.conditions.push_back(has_value);
    return PlanQuery(claim, {.run_count = request.run_count, .outer_slots = request.outer_slots});
  }
  Stream stream = PlanFilteredGroup(query, group, first_row, request);
  if (stream.is_ordered) {
    ApplyFilter({has_value}, stream);
    stream.Push(plan::Limit{.limit = limit});
  }
  return stream;
}

Stream Optimizer::PlanFilteredGroup(const BoundQuery& query, const JoinGroup& group,
                                    const OrderRequest& order, const Request& request) {
  Stream stream = PlanGroup(group, order, request);
  if (!request.run_count) stream = ReduceLocks(query, group, order, std::move(stream));
  if (order.has_limit && !stream.residual.empty()) ApplyPagination(state_.slots, stream);
  ApplyResidual(stream);
  return stream;
}

plan::Slots Optimizer::ComputeSlots(const ExpressionList& values,
                                    std::vector<Computation>& computed, Stream& stream) {
  plan::Slots slots;
  std::vector<Computation> added;
  for (const Expression& value : values) {
    const auto found = std::ranges::find_if(
        computed, [&](const Computation& other) { return IsSameValue(other.value, value); });
    if (IsColumn(value) || found != computed.end()) {
      slots.push_back(IsColumn(value) ? value->index() : found->slot);
      continue;
    }
    slots.push_back(state_.slots.Add(value->type(), fmt::format("key{}", computed.size() + 1)));
    added.push_back({slots.back(), Unwrap(ReuseVolatileValues(value, computed))});
    computed.push_back({slots.back(), value});
  }
  ApplyProjection(std::move(added), stream);
  return slots;
}

std::vector<plan::SortKey> Optimizer::ComputeSortKeys(const std::vector<OrderKey>& keys,
                                                      std::vector<Computation>& computed,
                                                      Stream& stream) {
  ExpressionList values;
  values.reserve(keys.size());
  for (const OrderKey& key : keys) values.push_back(key.value);
  std::vector<plan::SortKey> sort_keys;
  for (const Slot slot : ComputeSlots(values, computed, stream)) {
    sort_keys.push_back({slot, keys[sort_keys.size()].is_descending});
  }
  return sort_keys;
}

void Optimizer::ComputeOutputs(const BoundQuery& query, bool only_volatile,
                               std::vector<Computation>& computed, Stream& stream) {
  std::vector<Computation> added;
  const size_t earlier_count = computed.size();
  for (const Output& output : query.outputs) {
    const Expression& value = output.value;
    if ((IsColumn(value) && value->index() == output.slot) ||
        (only_volatile && !value->HasAny(expression::kVolatile))) {
      continue;
    }
    const auto earlier_end = computed.begin() + earlier_count;
    const auto found = std::find_if(computed.begin(), earlier_end, [&](const Computation& other) {
      return IsSameValue(other.value, value);
    });
    if (found == earlier_end) {
      added.push_back({output.slot, value});
      computed.push_back(added.back());
    } else if (found->slot != output.slot) {
      added.push_back({output.slot, state_.slots.MakeReference(found->slot)});
    }
  }
  ApplyProjection(std::move(added), stream);
}

void Optimizer::ApplyProjection(std::vector<Computation> computations, Stream& stream) {
  if (computations.empty()) return;
  std::vector<Expression*> values;
  for (Computation& computation : computations) {
    values.push_back(&computation.value);
    stream.produced_slots.insert(computation.slot);
  }
  Lower(values, stream);
  stream.Push(plan::Project{.computations = std::move(computations)});
}

void Optimizer::ApplyAggregate(plan::Aggregate aggregate, Stream& stream) {
  std::vector<expression::AggregateCall> calls;
  calls.reserve(aggregate.aggregates.size());
  for (const plan::AggregateOutput& output : aggregate.aggregates) {
    calls.push_back(output.function->call());
  }
  std::vector<Expression*> arguments;
  for (expression::AggregateCall& call : calls) ListArguments(call, &arguments);
  Lower(arguments, stream);
  for (size_t i = 0; i < calls.size(); ++i) {
    StatusOr<expression::AggregatePtr> function = expression::MakeAggregate(std::move(calls[i]));
    status_.Update(function.status());
    if (function.ok()) aggregate.aggregates[i].function = *std::move(function);
  }
  if (aggregate.has_default_row ? stream.IsSplit() : !stream.IsPartitionedBy(aggregate.keys)) {
    plan::Aggregate partial = aggregate;
    partial.phase = plan::Aggregate::Phase::kPartial;
    partial.has_default_row = false;
    if (plan::NodePointer input = state_.volatile_call_count == 0
                                      ? AggregateBeforeJoins(stream.node, aggregate)
                                      : nullptr) {
      stream.node = std::move(input);
      partial.phase = plan::Aggregate::Phase::kAfterJoin;
    }
    stream.EndPartition();
    stream.Push(std::move(partial));
    stream.Gather();
    aggregate.phase = plan::Aggregate::Phase::kFinal;
  } else if (!stream.is_open && state_.volatile_call_count == 0) {
    if (plan::NodePointer input = AggregateBeforeJoins(stream.node, aggregate)) {
      stream.node = std::move(input);
      aggregate.phase = plan::Aggregate::Phase::kFinal;
    }
  }
  if (aggregate.has_default_row) {
    // The columns of the default row are NULL, whatever its partition.
    for (ExpressionList& values : stream.partition_key) {
      std::erase_if(
          values, [&](const Expression& value) { return ReadsAny(value, stream.produced_slots); });
    }
  }
  for (const plan::AggregateOutput& output : aggregate.aggregates) {
    stream.produced_slots.insert(output.slot);
  }
  stream.row_count = aggregate.keys.empty() ? 1 : std::max(1.0, stream.row_count / kGroupSize);
  stream.is_ordered &= aggregate.aggregates.empty();
  stream.Push(std::move(aggregate));
}

void Optimizer::ApplyWindow(const BoundWindow& window, std::vector<Computation>& computed,
                            Stream& stream) {
  plan::Window node{
      .partition_keys = ComputeSlots(MakeGroupKeys(window.partition_keys), computed, stream),
      .order_keys = ComputeSortKeys(window.order_keys, computed, stream),
      .functions = window.functions};
  std::vector<expression::AggregateCall> calls(node.functions.size());
  std::vector<Expression*> arguments;
  for (size_t i = 0; i < calls.size(); ++i) {
    plan::WindowFunction& function = node.functions[i];
    if (function.aggregate) calls[i] = function.aggregate->call();
    ListArguments(calls[i], &arguments);
    for (Expression& argument : function.arguments) arguments.push_back(&argument);
    arguments.push_back(&function.start.value);
    arguments.push_back(&function.end.value);
  }
  std::vector<plan::SortKey> keys;
  for (const Slot slot : node.partition_keys) keys.push_back({slot});
  keys.insert(keys.end(), node.order_keys.begin(), node.order_keys.end());
  for (const Slot slot : ComputeSlots(window.tie_breakers, computed, stream))
    keys.push_back({slot});
  stream.is_ordered = false;
  // The leaves sort in any case. A sort that ends on the aggregator closes the stream.
  const bool may_need_aggregator = std::ranges::any_of(arguments, [](const Expression* value) {
    return *value && (*value)->HasAny(expression::kUsesSubqueries | expression::kNeedsSession);
  });
  if (stream.IsPartitionedBy(node.partition_keys) && !may_need_aggregator) {
    if (!keys.empty()) stream.Push(plan::Sort{.keys = std::move(keys)});
  } else {
    ApplyOrderAndLimit(keys, std::nullopt, stream);
    stream.Close();
  }
  Lower(arguments, stream);
  for (size_t i = 0; i < calls.size(); ++i) {
    plan::WindowFunction& function = node.functions[i];
    stream.produced_slots.insert(function.slot);
    if (!function.aggregate) continue;
    StatusOr<expression::AggregatePtr> lowered = expression::MakeAggregate(std::move(calls[i]));
    status_.Update(lowered.status());
    if (lowered.ok()) function.aggregate = *std::move(lowered);
  }
  stream.Push(std::move(node));
}

}  // namespace twinleaf::planner

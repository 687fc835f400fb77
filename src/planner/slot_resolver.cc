#include "planner/slot_resolver.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace twinleaf::planner {
namespace {

// Each fragment has all slots of the statement.
constexpr size_t kMaxFragmentSlotCount = 4'000'000;

plan::Slots ConvertToList(const SlotSet& slots) { return {slots.begin(), slots.end()}; }

void AddKeys(const std::vector<plan::SortKey>& keys, SlotSet* slots) {
  for (const plan::SortKey& key : keys) slots->insert(key.slot);
}

SlotSet Unite(SlotSet left, const SlotSet& right) {
  AddAll(right, &left);
  return left;
}

}  // namespace

plan::NodePointer SlotResolver::ResolveRoot(const plan::NodePointer& root,
                                            const SlotSet& required) {
  plan::NodePointer resolved = root;
  Resolve(resolved, required);
  return resolved;
}

StatusOr<std::vector<plan::Subquery>> SlotResolver::TakeSubqueries() {
  TL_RETURN_IF_ERROR(status_);
  if (fragment_count_ * slots_.size() > kMaxFragmentSlotCount) {
    return MakeError(
        errors::kStatementTooLarge,
        "The statement is too complex: {} separate reads times {} columns and values exceeds {}",
        fragment_count_, slots_.size(), kMaxFragmentSlotCount);
  }
  return std::move(subqueries_);
}

void SlotResolver::ResolveExpression(Expression& value, SlotSet* read_slots) {
  if (value != nullptr && value->HasAny(expression::kUsesSubqueries)) {
    StatusOr<Expression> resolved = expression::Rewrite(value, [&](const Expression& node) {
      return node->kind() == ExpressionKind::kSubquery ? ResolveSubquery(node) : nullptr;
    });
    status_.Update(resolved.status());
    if (resolved.ok()) value = *std::move(resolved);
  }
  CollectSlots(value, read_slots);
}

Expression SlotResolver::ResolveSubquery(const Expression& node) {
  Expression& reference = resolved_references_[node->index()];
  if (reference != nullptr) return reference;
  plan::Subquery subquery = planned_subqueries_[node->index()];
  SlotSet read_slots;
  ResolveExpression(subquery.value, &read_slots);
  const Usage usage = ResolveInput(subquery.root, {}, read_slots);
  subqueries_.push_back(std::move(subquery));
  reference = expression::MakeSubquery(subqueries_.size() - 1, node->type(),
                                       slots_.MakeReferences(usage.outer), node->coercibility());
  return reference;
}

void SlotResolver::ResolveAggregate(expression::AggregatePtr& function, SlotSet* read_slots) {
  expression::AggregateCall call = function->call();
  for (Expression& argument : call.arguments) ResolveExpression(argument, read_slots);
  for (auto& key : call.order_by) ResolveExpression(key.expression, read_slots);
  StatusOr<expression::AggregatePtr> resolved = expression::MakeAggregate(std::move(call));
  status_.Update(resolved.status());
  if (resolved.ok()) function = *std::move(resolved);
}

SlotResolver::Usage SlotResolver::Resolve(plan::NodePointer& node, const SlotSet& required) {
  // A node can be part of several plans, so it is copied.
  auto copy = std::make_shared<plan::Node>(*node);
  node = copy;
  return std::visit([&](auto& operation) { return ResolveOperation(operation, required); },
                    copy->operation);
}

SlotResolver::Usage SlotResolver::ResolveInput(plan::NodePointer& input, SlotSet required,
                                               const SlotSet& read_slots) {
  Usage usage = Resolve(input, Unite(std::move(required), read_slots));
  AddAll(Subtract(read_slots, usage.written), &usage.outer);
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveScan(std::vector<plan::ColumnSlot>& columns,
                                              const SlotSet& required, const SlotSet& read_slots) {
  std::erase_if(columns, [&](const plan::ColumnSlot& column) {
    return !required.contains(column.slot) && !read_slots.contains(column.slot);
  });
  Usage usage;
  for (const plan::ColumnSlot& column : columns) usage.written.insert(column.slot);
  usage.outer = Subtract(read_slots, usage.written);
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Scan& scan, const SlotSet& required) {
  SlotSet read_slots;
  ResolveExpression(scan.filter, &read_slots);
  const auto resolve_ranges = [&](std::vector<plan::IndexRange>& ranges) {
    for (plan::IndexRange& range : ranges) {
      for (plan::KeyValue& part : range.prefix) ResolveExpression(part.value, &read_slots);
      if (range.lower) ResolveExpression(range.lower->value, &read_slots);
      if (range.upper) ResolveExpression(range.upper->value, &read_slots);
      for (Expression& value : range.excluded) ResolveExpression(value, &read_slots);
      ResolveExpression(range.guard, &read_slots);
    }
  };
  resolve_ranges(scan.ranges);
  for (plan::IndexUnion& alternative : scan.alternatives) {
    for (plan::IndexSearch& search : alternative) resolve_ranges(search.ranges);
  }
  ResolveExpression(scan.previous_key, &read_slots);
  ResolveExpression(scan.last_key, &read_slots);
  Usage usage = ResolveScan(scan.columns, required, read_slots);
  if (scan.key_slot) usage.written.insert(*scan.key_slot);
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::VirtualScan& scan,
                                                   const SlotSet& required) {
  SlotSet read_slots;
  ResolveExpression(scan.filter, &read_slots);
  return ResolveScan(scan.columns, required, read_slots);
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Values& values, const SlotSet&) {
  Usage usage{.written = {values.slots.begin(), values.slots.end()}};
  for (ExpressionList& row : values.rows) {
    for (Expression& value : row) ResolveExpression(value, &usage.outer);
  }
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Filter& filter, const SlotSet& required) {
  SlotSet read_slots;
  ResolveExpression(filter.condition, &read_slots);
  return ResolveInput(filter.input, required, read_slots);
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Project& project,
                                                   const SlotSet& required) {
  SlotSet read_slots;
  SlotSet written;
  std::vector<plan::Computation> used;
  const auto may_have_effects = [&](const Expression& value) {
    bool result = value->HasAny(expression::kVolatile);
    if (!value->HasAny(expression::kUsesSubqueries)) return result;
    VisitNodes(*value, [&](const expression::Expression& node) {
      result |= node.kind() == ExpressionKind::kSubquery &&
                !planned_subqueries_[node.index()].is_deterministic;
    });
    return result;
  };
  for (auto item = project.computations.rbegin(); item != project.computations.rend(); ++item) {
    if (!required.contains(item->slot) && !read_slots.contains(item->slot) &&
        !may_have_effects(item->value)) {
      continue;
    }
    ResolveExpression(item->value, &read_slots);
    written.insert(item->slot);
    used.push_back(std::move(*item));
  }
  project.computations.assign(used.rbegin(), used.rend());
  Usage usage =
      ResolveInput(project.input, Subtract(required, written), Subtract(read_slots, written));
  AddAll(written, &usage.written);
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Join& join, const SlotSet& required) {
  SlotSet read_slots;
  ResolveExpression(join.condition, &read_slots);
  const Usage right = ResolveInput(join.right, required, read_slots);
  const SlotSet left_required = Unite(Subtract(required, right.written), right.outer);
  Usage usage = ResolveInput(join.left, left_required, right.outer);
  join.right_slots = ConvertToList(Intersect(required, right.written));
  if (join.batched_left_slots) {
    join.batched_left_slots = ConvertToList(Intersect(left_required, usage.written));
  }
  AddAll(right.written, &usage.written);
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Materialize& materialize,
                                                   const SlotSet& required) {
  SlotSet build_slots;
  SlotSet probe_slots;
  for (plan::HashKey& key : materialize.keys) {
    ResolveExpression(key.build, &build_slots);
    ResolveExpression(key.probe, &probe_slots);
  }
  const SlotSet saved = materialize.is_shared
                            ? SlotSet(materialize.slots.begin(), materialize.slots.end())
                            : required;
  const Usage input = ResolveInput(materialize.input, saved, build_slots);
  Usage usage{Intersect(saved, input.written), Unite(input.outer, probe_slots)};
  materialize.slots = ConvertToList(usage.written);
  materialize.dependencies = ConvertToList(input.outer);
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::GroupingSets& grouping,
                                                   const SlotSet& required) {
  SlotSet written(grouping.keys.begin(), grouping.keys.end());
  written.insert(grouping.set_index);
  Usage usage = ResolveInput(grouping.input, Subtract(required, written),
                             {grouping.values.begin(), grouping.values.end()});
  AddAll(written, &usage.written);
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Aggregate& aggregate,
                                                   const SlotSet& required) {
  const SlotSet keys(aggregate.keys.begin(), aggregate.keys.end());
  SlotSet results;
  SlotSet arguments;
  for (plan::AggregateOutput& output : aggregate.aggregates) {
    results.insert(output.slot);
    ResolveAggregate(output.function, &arguments);
  }

  const SlotSet others = Subtract(required, results);
  Usage usage = ResolveInput(aggregate.input, others,
                             Unite(keys, aggregate.MergesStates() ? results : arguments));
  const SlotSet carried = Subtract(Intersect(others, usage.written), keys);
  // A key from an outer query is the same in all rows.
  std::erase_if(aggregate.keys, [&](Slot slot) { return !usage.written.contains(slot); });
  aggregate.carried = ConvertToList(carried);
  usage.written = Unite(Unite(Intersect(keys, usage.written), carried), results);
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Sort& sort, const SlotSet& required) {
  SlotSet keys;
  AddKeys(sort.keys, &keys);
  Usage usage = ResolveInput(sort.input, required, keys);
  usage.written = Intersect(Unite(required, keys), usage.written);
  sort.slots = ConvertToList(Unite(usage.written, keys));
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Limit& limit, const SlotSet& required) {
  return ResolveInput(
      limit.input, required,
      Unite({limit.group_keys.begin(), limit.group_keys.end()}, GetSlots(limit.limit.count)));
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Window& window, const SlotSet& required) {
  SlotSet read_slots(window.partition_keys.begin(), window.partition_keys.end());
  AddKeys(window.order_keys, &read_slots);
  SlotSet results;
  for (plan::WindowFunction& function : window.functions) {
    results.insert(function.slot);
    if (function.aggregate) ResolveAggregate(function.aggregate, &read_slots);
    for (Expression& argument : function.arguments) ResolveExpression(argument, &read_slots);
    ResolveExpression(function.start.value, &read_slots);
    ResolveExpression(function.end.value, &read_slots);
  }
  Usage usage = ResolveInput(window.input, Subtract(required, results), read_slots);
  usage.written = Intersect(Unite(required, read_slots), usage.written);
  window.slots = ConvertToList(Unite(usage.written, read_slots));
  AddAll(results, &usage.written);
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Append& append, const SlotSet& required) {
  Usage usage;
  for (plan::NodePointer& input : append.inputs) {
    const Usage branch = Resolve(input, required);
    AddAll(Intersect(required, branch.written), &usage.written);
    AddAll(branch.outer, &usage.outer);
  }
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Recursion& recursion, const SlotSet&) {
  const SlotSet row(recursion.slots.begin(), recursion.slots.end());
  Usage usage = Resolve(recursion.anchor, row);
  AddAll(Subtract(Resolve(recursion.step, row).outer,
                  {recursion.previous_slots.begin(), recursion.previous_slots.end()}),
         &usage.outer);
  return usage;
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::EachPartition& each,
                                                   const SlotSet& required) {
  return Resolve(each.input, required);
}

SlotResolver::Usage SlotResolver::ResolveOperation(plan::Remote& remote, const SlotSet& required) {
  ++fragment_count_;
  SlotSet outputs = required;
  AddKeys(remote.merge_keys, &outputs);
  Usage usage = Resolve(remote.fragment, outputs);
  usage.written = Intersect(outputs, usage.written);
  std::erase_if(remote.merge_keys,
                [&](const plan::SortKey& key) { return !usage.written.contains(key.slot); });
  remote.outputs = ConvertToList(usage.written);
  remote.inputs = ConvertToList(usage.outer);
  if (remote.pagination) {
    usage.outer.erase(remote.pagination->previous_key);
    usage.outer.erase(remote.pagination->page_size);
  }
  for (ExpressionList& key : remote.route.keys) {
    for (Expression& value : key) ResolveExpression(value, &usage.outer);
  }
  std::erase_if(remote.bindings, [&](const plan::Computation& binding) {
    return usage.outer.erase(binding.slot) == 0;
  });
  for (plan::Computation& binding : remote.bindings) ResolveExpression(binding.value, &usage.outer);
  return usage;
}

}  // namespace twinleaf::planner

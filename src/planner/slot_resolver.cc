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

Status SlotResolver::ResolveRoot(plan::NodePointer& root, const SlotSet& required) {
  return Resolve(root, required).status();
}

StatusOr<std::vector<plan::Subquery>> SlotResolver::TakeSubqueries() {
  if (fragment_count_ * slots_.size() > kMaxFragmentSlotCount) {
    return MakeError(
        errors::kStatementTooLarge,
        "The statement is too complex: {} separate reads times {} columns and values exceeds {}",
        fragment_count_, slots_.size(), kMaxFragmentSlotCount);
  }
  return std::move(subqueries_);
}

Status SlotResolver::ResolveExpression(Expression& value, SlotSet* read_slots) {
  if (value != nullptr && value->HasAny(expression::kUsesSubqueries)) {
    StatusOr<Expression> subquery = value;
    const auto replace_subquery = [&](const Expression& node) {
      if (!subquery.ok() || node->kind() != ExpressionKind::kSubquery) return Expression();
      subquery = ResolveSubquery(node);
      return subquery.value_or(node);
    };
    TL_ASSIGN_OR_RETURN(value, expression::Rewrite(value, replace_subquery));
    TL_RETURN_IF_ERROR(subquery.status());
  }
  CollectSlots(value, read_slots);
  return OkStatus();
}

StatusOr<Expression> SlotResolver::ResolveSubquery(const Expression& node) {
  Expression& reference = resolved_references_[node->index()];
  if (reference != nullptr) return reference;
  plan::Subquery subquery = planned_subqueries_[node->index()];
  SlotSet read_slots;
  TL_RETURN_IF_ERROR(ResolveExpression(subquery.value, &read_slots));
  TL_ASSIGN_OR_RETURN(const Usage usage, ResolveInput(subquery.root, {}, read_slots));
  subqueries_.push_back(std::move(subquery));
  reference = expression::MakeSubquery(subqueries_.size() - 1, node->type(),
                                       slots_.MakeReferences(usage.outer), node->coercibility());
  return reference;
}

Status SlotResolver::ResolveAggregate(expression::AggregatePtr& function, SlotSet* read_slots) {
  expression::AggregateCall call = function->call();
  for (Expression& argument : call.arguments)
    TL_RETURN_IF_ERROR(ResolveExpression(argument, read_slots));
  for (auto& key : call.order_by) TL_RETURN_IF_ERROR(ResolveExpression(key.expression, read_slots));
  TL_ASSIGN_OR_RETURN(function, expression::MakeAggregate(std::move(call)));
  return OkStatus();
}

StatusOr<SlotResolver::Usage> SlotResolver::Resolve(plan::NodePointer& node,
                                                    const SlotSet& required) {
  // A node can be part of several plans, so it is copied.
  auto copy = std::make_shared<plan::Node>(*node);
  node = copy;
  return std::visit([&](auto& operation) { return ResolveOperation(operation, required); },
                    copy->operation);
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveInput(plan::NodePointer& input, SlotSet required,
                                                         const SlotSet& read_slots) {
  TL_ASSIGN_OR_RETURN(Usage usage, Resolve(input, Unite(std::move(required), read_slots)));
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

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Scan& scan,
                                                             const SlotSet& required) {
  SlotSet read_slots;
  TL_RETURN_IF_ERROR(ResolveExpression(scan.filter, &read_slots));
  const auto resolve_ranges = [&](std::vector<plan::IndexRange>& ranges) -> Status {
    for (plan::IndexRange& range : ranges) {
      for (plan::KeyValue& part : range.prefix)
        TL_RETURN_IF_ERROR(ResolveExpression(part.value, &read_slots));
      if (range.lower) TL_RETURN_IF_ERROR(ResolveExpression(range.lower->value, &read_slots));
      if (range.upper) TL_RETURN_IF_ERROR(ResolveExpression(range.upper->value, &read_slots));
      for (Expression& value : range.excluded)
        TL_RETURN_IF_ERROR(ResolveExpression(value, &read_slots));
      TL_RETURN_IF_ERROR(ResolveExpression(range.guard, &read_slots));
    }
    return OkStatus();
  };
  TL_RETURN_IF_ERROR(resolve_ranges(scan.ranges));
  for (plan::IndexUnion& alternative : scan.alternatives) {
    for (plan::IndexSearch& search : alternative) TL_RETURN_IF_ERROR(resolve_ranges(search.ranges));
  }
  TL_RETURN_IF_ERROR(ResolveExpression(scan.previous_key, &read_slots));
  TL_RETURN_IF_ERROR(ResolveExpression(scan.last_key, &read_slots));
  for (plan::FulltextSearch& search : scan.fulltext_searches)
    TL_RETURN_IF_ERROR(ResolveExpression(search.text, &read_slots));
  Usage usage = ResolveScan(scan.columns, required, read_slots);
  if (scan.key_slot) usage.written.insert(*scan.key_slot);
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::VirtualScan& scan,
                                                             const SlotSet& required) {
  SlotSet read_slots;
  TL_RETURN_IF_ERROR(ResolveExpression(scan.filter, &read_slots));
  return ResolveScan(scan.columns, required, read_slots);
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::ViewScan& scan,
                                                             const SlotSet& required) {
  SlotSet read_slots;
  TL_RETURN_IF_ERROR(ResolveExpression(scan.filter, &read_slots));
  // The fallback has the same filter and aggregates.
  return Resolve(scan.fallback, required);
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::JsonTable& table,
                                                             const SlotSet&) {
  Usage usage{.written = {table.slots.begin(), table.slots.end()}};
  TL_RETURN_IF_ERROR(ResolveExpression(table.document, &usage.outer));
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Values& values, const SlotSet&) {
  Usage usage{.written = {values.slots.begin(), values.slots.end()}};
  for (ExpressionList& row : values.rows) {
    for (Expression& value : row) TL_RETURN_IF_ERROR(ResolveExpression(value, &usage.outer));
  }
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Filter& filter,
                                                             const SlotSet& required) {
  SlotSet read_slots;
  TL_RETURN_IF_ERROR(ResolveExpression(filter.condition, &read_slots));
  return ResolveInput(filter.input, required, read_slots);
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Project& project,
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
    TL_RETURN_IF_ERROR(ResolveExpression(item->value, &read_slots));
    written.insert(item->slot);
    used.push_back(std::move(*item));
  }
  project.computations.assign(used.rbegin(), used.rend());
  TL_ASSIGN_OR_RETURN(Usage usage, ResolveInput(project.input, Subtract(required, written),
                                                Subtract(read_slots, written)));
  AddAll(written, &usage.written);
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Join& join,
                                                             const SlotSet& required) {
  SlotSet read_slots;
  TL_RETURN_IF_ERROR(ResolveExpression(join.condition, &read_slots));
  TL_ASSIGN_OR_RETURN(const Usage right, ResolveInput(join.right, required, read_slots));
  const SlotSet left_required = Unite(Subtract(required, right.written), right.outer);
  TL_ASSIGN_OR_RETURN(Usage usage, ResolveInput(join.left, left_required, right.outer));
  join.right_slots = ConvertToList(Intersect(required, right.written));
  if (join.batched_left_slots) {
    join.batched_left_slots = ConvertToList(Intersect(left_required, usage.written));
  }
  AddAll(right.written, &usage.written);
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Materialize& materialize,
                                                             const SlotSet& required) {
  SlotSet build_slots;
  SlotSet probe_slots;
  for (plan::HashKey& key : materialize.keys) {
    TL_RETURN_IF_ERROR(ResolveExpression(key.build, &build_slots));
    TL_RETURN_IF_ERROR(ResolveExpression(key.probe, &probe_slots));
  }
  const SlotSet saved = materialize.is_shared
                            ? SlotSet(materialize.slots.begin(), materialize.slots.end())
                            : required;
  TL_ASSIGN_OR_RETURN(const Usage input, ResolveInput(materialize.input, saved, build_slots));
  Usage usage{Intersect(saved, input.written), Unite(input.outer, probe_slots)};
  materialize.slots = ConvertToList(usage.written);
  materialize.dependencies = ConvertToList(input.outer);
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::GroupingSets& grouping,
                                                             const SlotSet& required) {
  SlotSet written(grouping.keys.begin(), grouping.keys.end());
  written.insert(grouping.set_index);
  TL_ASSIGN_OR_RETURN(Usage usage, ResolveInput(grouping.input, Subtract(required, written),
                                                {grouping.values.begin(), grouping.values.end()}));
  AddAll(written, &usage.written);
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Aggregate& aggregate,
                                                             const SlotSet& required) {
  const SlotSet keys(aggregate.keys.begin(), aggregate.keys.end());
  SlotSet results;
  SlotSet arguments;
  for (plan::AggregateOutput& output : aggregate.aggregates) {
    results.insert(output.slot);
    TL_RETURN_IF_ERROR(ResolveAggregate(output.function, &arguments));
  }

  const SlotSet others = Subtract(required, results);
  TL_ASSIGN_OR_RETURN(Usage usage,
                      ResolveInput(aggregate.input, others,
                                   Unite(keys, aggregate.MergesStates() ? results : arguments)));
  const SlotSet carried = Subtract(Intersect(others, usage.written), keys);
  // A key from an outer query is the same in all rows.
  std::erase_if(aggregate.keys, [&](Slot slot) { return !usage.written.contains(slot); });
  aggregate.carried = ConvertToList(carried);
  usage.written = Unite(Unite(Intersect(keys, usage.written), carried), results);
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Sort& sort,
                                                             const SlotSet& required) {
  SlotSet keys;
  AddKeys(sort.keys, &keys);
  TL_ASSIGN_OR_RETURN(Usage usage, ResolveInput(sort.input, required, keys));
  usage.written = Intersect(Unite(required, keys), usage.written);
  sort.slots = ConvertToList(Unite(usage.written, keys));
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::SortIfSmall& sort,
                                                             const SlotSet& required) {
  SlotSet keys;
  AddKeys(sort.keys, &keys);
  TL_ASSIGN_OR_RETURN(Usage usage, ResolveInput(sort.input, required, keys));
  usage.written = Intersect(required, usage.written);
  sort.slots = ConvertToList(usage.written);
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Limit& limit,
                                                             const SlotSet& required) {
  return ResolveInput(
      limit.input, required,
      Unite({limit.group_keys.begin(), limit.group_keys.end()}, GetSlots(limit.limit.count)));
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Window& window,
                                                             const SlotSet& required) {
  SlotSet read_slots(window.partition_keys.begin(), window.partition_keys.end());
  AddKeys(window.order_keys, &read_slots);
  SlotSet results;
  for (plan::WindowFunction& function : window.functions) {
    results.insert(function.slot);
    if (function.aggregate) TL_RETURN_IF_ERROR(ResolveAggregate(function.aggregate, &read_slots));
    for (Expression& argument : function.arguments)
      TL_RETURN_IF_ERROR(ResolveExpression(argument, &read_slots));
    TL_RETURN_IF_ERROR(ResolveExpression(function.start.value, &read_slots));
    TL_RETURN_IF_ERROR(ResolveExpression(function.end.value, &read_slots));
  }
  TL_ASSIGN_OR_RETURN(Usage usage,
                      ResolveInput(window.input, Subtract(required, results), read_slots));
  usage.written = Intersect(Unite(required, read_slots), usage.written);
  window.slots = ConvertToList(Unite(usage.written, read_slots));
  AddAll(results, &usage.written);
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Append& append,
                                                             const SlotSet& required) {
  Usage usage;
  for (plan::NodePointer& input : append.inputs) {
    TL_ASSIGN_OR_RETURN(const Usage branch, Resolve(input, required));
    AddAll(Intersect(required, branch.written), &usage.written);
    AddAll(branch.outer, &usage.outer);
  }
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Recursion& recursion,
                                                             const SlotSet&) {
  const SlotSet row(recursion.slots.begin(), recursion.slots.end());
  TL_ASSIGN_OR_RETURN(Usage usage, Resolve(recursion.anchor, row));
  TL_ASSIGN_OR_RETURN(const Usage step, Resolve(recursion.step, row));
  AddAll(Subtract(step.outer, {recursion.previous_slots.begin(), recursion.previous_slots.end()}),
         &usage.outer);
  return usage;
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::EachPartition& each,
                                                             const SlotSet& required) {
  return Resolve(each.input, required);
}

StatusOr<SlotResolver::Usage> SlotResolver::ResolveOperation(plan::Remote& remote,
                                                             const SlotSet& required) {
  ++fragment_count_;
  has_unrouted_call_ |= remote.route.keys.empty() || remote.route.IsUnsharded();
  SlotSet outputs = required;
  AddKeys(remote.merge_keys, &outputs);
  TL_ASSIGN_OR_RETURN(Usage usage, Resolve(remote.fragment, outputs));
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
    for (Expression& value : key) TL_RETURN_IF_ERROR(ResolveExpression(value, &usage.outer));
  }
  if (remote.route.lookup != nullptr) {
    auto lookup = std::make_shared<plan::PartitionLookup>(*remote.route.lookup);
    SlotSet shard_key;
    for (const Expression& column : lookup->shard_key) CollectSlots(column, &shard_key);
    TL_ASSIGN_OR_RETURN(const Usage lookup_usage, ResolveOperation(lookup->entries, shard_key));
    AddAll(Subtract(lookup_usage.outer, {lookup->max_entry_count}), &usage.outer);
    remote.route.lookup = std::move(lookup);
  }
  std::erase_if(remote.bindings, [&](const plan::Computation& binding) {
    return usage.outer.erase(binding.slot) == 0;
  });
  for (plan::Computation& binding : remote.bindings)
    TL_RETURN_IF_ERROR(ResolveExpression(binding.value, &usage.outer));
  return usage;
}

}  // namespace twinleaf::planner

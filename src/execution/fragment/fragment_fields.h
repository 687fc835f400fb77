#ifndef TWINLEAF_EXECUTION_FRAGMENT_FRAGMENT_FIELDS_H_
#define TWINLEAF_EXECUTION_FRAGMENT_FRAGMENT_FIELDS_H_

#include <algorithm>
#include <optional>
#include <vector>

#include "execution/fragment/fragment.h"
#include "plan/statement.h"

// Lists the fields of each plan structure, and its invariants, once for both directions. An archive
// writes the fields that it is given, or reads into them. Only fragment.cc includes this file.
namespace twinleaf::execution {

template <typename Archive>
void TransferSlots(Archive& archive, plan::Slots& slots) {
  archive.TransferSize(slots);
  for (plan::Slot& slot : slots) archive.TransferSlot(slot);
}

template <typename Archive, typename T>
void Transfer(Archive& archive, std::vector<T>& elements);

template <typename Archive, typename T>
void Transfer(Archive& archive, std::optional<T>& optional);

template <typename Archive>
void Transfer(Archive& archive, plan::Expression& expression) {
  archive.TransferExpression(expression);
}

template <typename Archive>
void TransferOptional(Archive& archive, plan::Expression& expression) {
  bool is_present = expression != nullptr;
  archive.TransferBool(is_present);
  if (is_present) archive.TransferExpression(expression);
}

template <typename Archive>
void Transfer(Archive& archive, plan::NodePointer& node) {
  archive.TransferNode(node);
}

template <typename Archive>
void Transfer(Archive& archive, plan::KeyValue& key) {
  Transfer(archive, key.value);
  archive.TransferBool(key.matches_null);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Bound& bound) {
  Transfer(archive, bound.value);
  archive.TransferBool(bound.is_inclusive);
}

template <typename Archive>
void Transfer(Archive& archive, plan::IndexRange& range) {
  Transfer(archive, range.prefix);
  Transfer(archive, range.lower);
  Transfer(archive, range.upper);
  Transfer(archive, range.excluded);
  TransferOptional(archive, range.guard);
}

template <typename Archive>
void Transfer(Archive& archive, plan::IndexSearch& search) {
  archive.TransferNumber(search.index);
  Transfer(archive, search.ranges);
}

template <typename Archive>
void Transfer(Archive& archive, plan::FulltextSearch& search) {
  archive.TransferNumber(search.index);
  Transfer(archive, search.text);
  archive.TransferBool(search.is_boolean);
  TransferOptional(archive, search.finds_all_rows);
}

template <typename Archive>
void Transfer(Archive& archive, plan::ColumnSlot& column) {
  archive.TransferNumber(column.column);
  archive.TransferSlot(column.slot);
}

template <typename Archive>
void Transfer(Archive& archive, plan::RowLock& lock) {
  archive.TransferEnum(lock.mode, access::LockMode::kExclusive);
  archive.TransferEnum(lock.wait, plan::RowLock::Wait::kSkipLocked);
  archive.TransferBool(lock.is_acquired);
  archive.TransferEnum(lock.retention, access::LockRetention::kIfPresent);
  if (archive.version().IncludesField(cluster_version::kPeakLoad, lock.is_filtered))
    archive.TransferBool(lock.is_filtered);
  archive.RecordWrite();
}

template <typename Archive>
void Transfer(Archive& archive, plan::Scan& scan) {
  archive.TransferTable(scan.table);
  archive.TransferNumber(scan.index);
  if (!archive.Require(scan.table != nullptr && scan.index < scan.table->indexes.size())) return;
  Transfer(archive, scan.ranges);
  archive.TransferEnum(scan.direction, ScanDirection::kBackward);
  Transfer(archive, scan.columns);
  TransferOptional(archive, scan.filter);
  Transfer(archive, scan.lock);
  bool has_key_slot = scan.key_slot.has_value();
  archive.TransferBool(has_key_slot);
  if (has_key_slot) archive.TransferSlot(scan.key_slot.emplace(scan.key_slot.value_or(0)));
  TransferOptional(archive, scan.last_key);
  archive.TransferBool(scan.has_routed_intervals);
  TransferOptional(archive, scan.previous_key);
  Transfer(archive, scan.alternatives);
  archive.TransferBool(scan.stops_early);
  archive.TransferNumber(scan.distinct_part_count);
  const std::vector<catalog::Index>& indexes = scan.table->indexes;
  Transfer(archive, scan.fulltext_searches);
  if (!scan.fulltext_searches.empty()) archive.TransferBool(scan.counts_documents);
  archive.Require(!indexes[scan.index].is_fulltext && (has_key_slot || !scan.counts_documents));
  for (const plan::FulltextSearch& search : scan.fulltext_searches)
    archive.Require(scan.index == 0 && search.index < indexes.size() &&
                    indexes[search.index].is_fulltext);
  const auto require_key_parts = [&](uint32_t index, std::span<const plan::IndexRange> ranges,
                                     size_t part_count) {
    for (const plan::IndexRange& range : ranges)
      part_count = std::max(part_count, range.prefix.size());
    archive.Require(index < indexes.size() &&
                    part_count <= plan::GetKeyColumns(*scan.table, indexes[index]).size());
  };
  require_key_parts(scan.index, scan.ranges, scan.distinct_part_count);
  for (const plan::IndexUnion& alternative : scan.alternatives) {
    for (const plan::IndexSearch& search : alternative)
      require_key_parts(search.index, search.ranges, 0);
  }
  for (const plan::ColumnSlot& column : scan.columns) {
    archive.Require(column.column < scan.table->columns.size());
  }
}

template <typename Archive>
void Transfer(Archive& archive, plan::Values& values) {
  TransferSlots(archive, values.slots);
  Transfer(archive, values.rows);
  for (const auto& row : values.rows) archive.Require(row.size() == values.slots.size());
}

template <typename Archive>
void Transfer(Archive& archive, plan::Filter& filter) {
  Transfer(archive, filter.input);
  Transfer(archive, filter.condition);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Computation& computation) {
  archive.TransferSlot(computation.slot);
  Transfer(archive, computation.value);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Project& project) {
  Transfer(archive, project.input);
  Transfer(archive, project.computations);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Join& join) {
  archive.TransferEnum(join.kind, plan::Join::Kind::kAnti);
  Transfer(archive, join.left);
  Transfer(archive, join.right);
  TransferOptional(archive, join.condition);
  TransferSlots(archive, join.right_slots);
}

template <typename Archive>
void Transfer(Archive& archive, plan::HashKey& key) {
  Transfer(archive, key.build);
  Transfer(archive, key.probe);
  archive.TransferType(key.type);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Materialize& materialize) {
  Transfer(archive, materialize.input);
  TransferSlots(archive, materialize.slots);
  Transfer(archive, materialize.keys);
  TransferSlots(archive, materialize.dependencies);
}

template <typename Archive>
void Transfer(Archive& archive, plan::GroupingSets& grouping) {
  Transfer(archive, grouping.input);
  TransferSlots(archive, grouping.values);
  TransferSlots(archive, grouping.keys);
  archive.TransferSize(grouping.sets);
  for (uint32_t& set : grouping.sets) archive.TransferNumber(set);
  archive.TransferSlot(grouping.set_index);
  archive.Require(grouping.keys.size() == grouping.values.size() &&
                  grouping.keys.size() <= plan::GroupingSets::kMaxKeyCount);
}

template <typename Archive>
void Transfer(Archive& archive, plan::AggregateOutput& output) {
  archive.TransferSlot(output.slot);
  archive.TransferAggregate(output.function);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Aggregate& aggregate) {
  Transfer(archive, aggregate.input);
  archive.TransferEnum(aggregate.phase, plan::Aggregate::Phase::kFinal);
  TransferSlots(archive, aggregate.keys);
  TransferSlots(archive, aggregate.carried);
  Transfer(archive, aggregate.aggregates);
  archive.TransferBool(aggregate.has_default_row);
}

template <typename Archive>
void Transfer(Archive& archive, plan::ViewScan::Output& output) {
  Transfer(archive, output.aggregate);
  archive.TransferEnum(output.source, plan::ViewScan::Output::Source::kSampleRow);
  archive.TransferNumber(output.measure_index);
}

template <typename Archive>
void Transfer(Archive& archive, plan::ViewScan::Requirement& required) {
  Transfer(archive, required.value);
  Transfer(archive, required.constant);
}

template <typename Archive>
void Transfer(Archive& archive, plan::ViewScan& scan) {
  archive.TransferViewDefinition(scan.definition);
  if (!archive.Require(scan.definition.table != nullptr)) return;
  TransferSlots(archive, scan.input_slots);
  Transfer(archive, scan.key_ranges);
  TransferOptional(archive, scan.filter);
  Transfer(archive, scan.outputs);
  Transfer(archive, scan.requirements);
  Transfer(archive, scan.fallback);
  archive.Require(scan.input_slots.size() == scan.definition.view().input_column_ids.size());
  for (const plan::IndexRange& range : scan.key_ranges) {
    archive.Require(range.prefix.size() <= scan.definition.keys.size());
  }
  for (const plan::ViewScan::Output& output : scan.outputs) {
    archive.Require(output.source != plan::ViewScan::Output::Source::kMeasure ||
                    output.measure_index < scan.definition.measures.size());
  }
}

template <typename Archive>
void Transfer(Archive& archive, plan::SortKey& key) {
  archive.TransferSlot(key.slot);
  archive.TransferBool(key.is_descending);
}

template <typename Archive>
void Transfer(Archive& archive, plan::RowLimit& limit) {
  Transfer(archive, limit.count);
  TransferOptional(archive, limit.offset);
  archive.TransferBool(limit.counts_skipped_rows);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Sort& sort) {
  Transfer(archive, sort.input);
  Transfer(archive, sort.keys);
  TransferSlots(archive, sort.slots);
  Transfer(archive, sort.top);
  archive.TransferBool(sort.has_sorted_partitions);
  archive.Require(!sort.keys.empty() && std::ranges::count(sort.slots, sort.keys[0].slot) > 0);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Limit& limit) {
  Transfer(archive, limit.input);
  Transfer(archive, limit.limit);
  archive.TransferBool(limit.is_partial);
  TransferSlots(archive, limit.group_keys);
}

template <typename Archive>
void Transfer(Archive& archive, plan::FrameBound& bound) {
  archive.TransferEnum(bound.kind, plan::FrameBound::Kind::kUnboundedFollowing);
  if (bound.kind == plan::FrameBound::Kind::kPreceding ||
      bound.kind == plan::FrameBound::Kind::kFollowing) {
    Transfer(archive, bound.value);
  }
}

template <typename Archive>
void Transfer(Archive& archive, plan::WindowFunction& function) {
  using Kind = plan::WindowFunction::Kind;
  archive.TransferSlot(function.slot);
  archive.TransferEnum(function.kind, Kind::kNthValue);
  if (function.kind == Kind::kAggregate) archive.TransferAggregate(function.aggregate);
  Transfer(archive, function.arguments);
  archive.TransferBool(function.is_range_frame);
  Transfer(archive, function.start);
  Transfer(archive, function.end);
  size_t argument_count = function.kind >= Kind::kNtile ? 1 : 0;
  if (function.kind == Kind::kNthValue) argument_count = 2;
  if (function.kind == Kind::kLag || function.kind == Kind::kLead) argument_count = 3;
  archive.Require(function.arguments.size() >= argument_count);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Window& window) {
  Transfer(archive, window.input);
  TransferSlots(archive, window.partition_keys);
  Transfer(archive, window.order_keys);
  TransferSlots(archive, window.slots);
  Transfer(archive, window.functions);
  for (const plan::WindowFunction& function : window.functions) {
    const bool has_offset = function.start.value != nullptr || function.end.value != nullptr;
    archive.Require(!function.is_range_frame || !has_offset || !window.order_keys.empty());
  }
}

template <typename Archive>
void Transfer(Archive& archive, plan::Append& append) {
  Transfer(archive, append.inputs);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Recursion& recursion) {
  Transfer(archive, recursion.anchor);
  Transfer(archive, recursion.step);
  TransferSlots(archive, recursion.slots);
  TransferSlots(archive, recursion.previous_slots);
  archive.TransferBool(recursion.is_distinct);
  archive.Require(recursion.slots.size() == recursion.previous_slots.size());
}

template <typename Archive>
void Transfer(Archive& archive, plan::EachPartition& each_partition) {
  Transfer(archive, each_partition.input);
}

// These four run only on aggregators.
template <typename Archive>
void Transfer(Archive& archive, plan::SortIfSmall& /*sort*/) {
  archive.Require(false);
}

template <typename Archive>
void Transfer(Archive& archive, plan::JsonTable& /*table*/) {
  archive.Require(false);
}

template <typename Archive>
void Transfer(Archive& archive, plan::VirtualScan& /*scan*/) {
  archive.Require(false);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Remote& /*remote*/) {
  archive.Require(false);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Subquery& subquery) {
  archive.TransferEnum(subquery.kind, plan::Subquery::Kind::kAny);
  Transfer(archive, subquery.root);
  if (subquery.kind != plan::Subquery::Kind::kExists) Transfer(archive, subquery.value);
  archive.TransferBool(subquery.is_deterministic);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Assignment& assignment) {
  archive.TransferNumber(assignment.column);
  Transfer(archive, assignment.value);
}

template <typename Archive>
void Transfer(Archive& archive, plan::Check& check) {
  archive.TransferString(check.name);
  Transfer(archive, check.condition);
}

template <typename Archive>
void Transfer(Archive& archive, plan::WriteTarget& target) {
  archive.RecordWrite();
  archive.TransferTable(target.table);
  TransferSlots(archive, target.row);
  archive.Require(target.table != nullptr && target.row.size() == target.table->columns.size());
  for (auto* assignments :
       {&target.assignments, &target.automatic_assignments, &target.generated_columns}) {
    Transfer(archive, *assignments);
    for (const plan::Assignment& assignment : *assignments) {
      archive.Require(assignment.column < target.row.size());
    }
  }
  Transfer(archive, target.checks);
  archive.TransferBool(target.reads_old_values);
}

template <typename Archive>
void Transfer(Archive& archive, Fragment& fragment) {
  using Action = Fragment::Action;
  archive.TransferEnum(fragment.action, Action::kInsert);
  if (fragment.action != Action::kInsert) Transfer(archive, fragment.root);
  TransferSlots(archive, fragment.inputs);
  archive.TransferBool(fragment.spans_partitions);
  if (fragment.action == Action::kSelect || fragment.action == Action::kSelectBatch) {
    TransferSlots(archive, fragment.outputs);
    return;
  }
  Transfer(archive, fragment.target);
  archive.TransferBool(fragment.is_ignore);
  archive.TransferBool(fragment.has_joins);
  if (fragment.action != Action::kInsert) return;
  TransferSlots(archive, fragment.proposed_row);
  archive.TransferEnum(fragment.on_duplicate, plan::Insert::OnDuplicate::kUpdate);
  archive.Require(fragment.proposed_row.size() == fragment.target.row.size());
}

template <typename Archive, typename T>
void Transfer(Archive& archive, std::vector<T>& elements) {
  archive.TransferSize(elements);
  for (T& element : elements) Transfer(archive, element);
}

template <typename Archive, typename T>
void Transfer(Archive& archive, std::optional<T>& optional) {
  bool is_present = optional.has_value();
  archive.TransferBool(is_present);
  if (!is_present) return;
  if (!optional) optional.emplace();
  Transfer(archive, *optional);
}

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_FRAGMENT_FRAGMENT_FIELDS_H_

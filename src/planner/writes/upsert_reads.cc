#include "planner/writes/upsert_reads.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "optimizer/access_path/access_path.h"
#include "optimizer/access_path/input_requirements.h"
#include "optimizer/access_path/key_ranges.h"
#include "optimizer/join_order/row_estimates.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;

// Visits the groups in `source`, at any depth, but not those of subqueries.
void VisitGroups(const Source& source, absl::FunctionRef<void(const JoinGroup&)> visit) {
  const auto visit_tree = [&](const JoinGroup& group) {
    visit(group);
    for (const SourcePointer& inner : group.sources) VisitGroups(*inner, visit);
  };
  visit_tree(source.query != nullptr ? source.query->from : source.group);
  for (const auto* branches : {&source.branches, &source.steps}) {
    for (const Branch& branch : *branches) visit_tree(branch.query->from);
  }
}

std::vector<const Source*> FindTables(const Source& source, TableId target) {
  std::vector<const Source*> tables;
  const auto add_if_target = [&](const Source& item) {
    if (item.kind == Source::Kind::kTable && item.table->id == target) tables.push_back(&item);
  };
  add_if_target(source);
  VisitGroups(source, [&](const JoinGroup& group) {
    for (const SourcePointer& inner : group.sources) add_if_target(*inner);
  });
  return tables;
}

bool IsCorrelated(const Source& source, const SlotSet& outer_slots) {
  bool is_correlated = false;
  VisitGroups(source, [&](const JoinGroup& group) {
    for (const Expression& condition : group.conditions)
      is_correlated |= ReadsAny(condition, outer_slots);
  });
  return is_correlated;
}

bool HasConstantKey(const Source& table, const LogicalSubquery& subquery) {
  ExpressionList conditions = subquery.query->from.conditions;
  if (!subquery.in_operands.empty()) conditions.push_back(subquery.value);
  std::erase_if(conditions, [&](const Expression& condition) {
    return !Subtract(GetSlots(condition), table.slots).empty();
  });
  return std::ranges::any_of(table.table->indexes, [&](const catalog::Index& index) {
    return optimizer::IsUniqueKeyFixed(index, table, conditions);
  });
}

// Returns whether `extremum` is at an end of one range of `index` that decides all `conditions`.
bool IsAtEndOfRange(const Source& table, uint32_t index, const ExpressionList& conditions,
                    Slot extremum) {
  const plan::Slots key = optimizer::GetOrderedKeySlots(table, index);
  const auto last = std::ranges::find(key, extremum);
  const auto is_fixed = [&](Slot slot) { return optimizer::IsFixed(slot, table, conditions); };
  const auto is_range = [&](const Expression& conjunct) {
    if (!ReadsAny(conjunct, table.slots)) return true;
    const bool is_negated_bound =
        conjunct->IsCall(FunctionId::kNot) &&
        conjunct->arguments()[0]->IsCall({FunctionId::kLess, FunctionId::kLessOrEqual,
                                          FunctionId::kGreater, FunctionId::kGreaterOrEqual,
                                          FunctionId::kIsNull});
    const Expression& condition = is_negated_bound ? conjunct->arguments()[0] : conjunct;
    return condition->IsCall({FunctionId::kEqual, FunctionId::kNullSafeEqual, FunctionId::kLess,
                              FunctionId::kLessOrEqual, FunctionId::kGreater,
                              FunctionId::kGreaterOrEqual, FunctionId::kBetween,
                              FunctionId::kIsNull}) &&
           std::any_of(key.begin(), last + 1, [&](Slot slot) {
             return !optimizer::FindKeyRanges({slot}, {condition}, table.slots, 0).empty();
           });
  };
  return last != key.end() && std::all_of(key.begin(), last, is_fixed) &&
         std::ranges::all_of(conditions, is_range);
}

bool ReadsOnlyEndsOfIndexes(const Source& table, const LogicalSubquery& subquery) {
  const LogicalQuery& query = *subquery.query;
  const std::vector<plan::SortKey> extrema = optimizer::GetExtremumOrders(query);
  return !extrema.empty() && query.group_keys.empty() && query.from.sources.size() == 1 &&
         subquery.outer_slots.empty() && std::ranges::all_of(extrema, [&](plan::SortKey extremum) {
           return std::ranges::any_of(table.usable_indexes, [&](uint32_t index) {
             return IsAtEndOfRange(table, index, query.from.conditions, extremum.slot);
           });
         });
}

}  // namespace

bool HasTable(const JoinGroup& group, TableId target) {
  return std::ranges::any_of(group.sources, [&](const SourcePointer& source) {
    return !FindTables(*source, target).empty();
  });
}

bool IsReadInAdvance(const LogicalSubquery& subquery, TableId target, RowView parameters) {
  return std::ranges::all_of(subquery.query->from.sources, [&](const SourcePointer& source) {
    if (FindTables(*source, target).empty()) return true;
    if (source->kind == Source::Kind::kDerived) {
      return optimizer::HasAtMostOneRow(*source->query, parameters) &&
             !IsCorrelated(*source, subquery.outer_slots);
    }
    // MySQL merges no derived table of the target.
    return source->kind == Source::Kind::kTable &&
           (HasConstantKey(*source, subquery) ||
            (!source->is_merged && ReadsOnlyEndsOfIndexes(*source, subquery)));
  });
}

std::vector<const Source*> FindRepeatedReads(const LogicalSubquery& subquery, TableId target) {
  std::vector<const Source*> tables;
  for (const SourcePointer& source : subquery.query->from.sources) {
    const bool is_repeated = source->kind == Source::Kind::kTable
                                 ? !source->is_merged && !source->merged_alias.empty()
                                 : source->kind != Source::Kind::kOuterJoin &&
                                       IsCorrelated(*source, subquery.outer_slots);
    if (is_repeated) std::ranges::copy(FindTables(*source, target), std::back_inserter(tables));
  }
  return tables;
}

}  // namespace twinleaf::planner

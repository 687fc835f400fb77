#include "logical/functional_dependence.h"

#include <algorithm>

#include "types/copied_number.h"

namespace twinleaf::logical {
namespace {

using expression::FunctionId;

// Rows that agree in `determinants` agree in `dependents`.
struct Dependency {
  SlotSet determinants;
  SlotSet dependents;
};

void CollectDependencies(const JoinGroup& group, const SlotSet* nullable_slots,
                         std::vector<Dependency>* dependencies);

void CollectTableDependencies(const Source& source, const SlotSet& compared_slots,
                              std::vector<Dependency>* dependencies) {
  for (const catalog::Index& index : source.table->indexes) {
    if (!index.is_unique || index.state != catalog::SchemaState::kPublic) continue;
    SlotSet key;
    for (const catalog::IndexColumn& column : index.columns) {
      const Slot slot = source.first_slot + column.position;
      if (!source.table->columns[column.position].type.nullable || compared_slots.contains(slot)) {
        key.insert(slot);
      }
    }
    if (key.size() == index.columns.size()) dependencies->push_back({key, source.slots});
  }
}

// `preserved_slots` decide whether an outer join replaces the rows of `source` with NULL.
void CollectDerivedDependencies(const Source& source, const SlotSet& preserved_slots,
                                std::vector<Dependency>* dependencies) {
  const LogicalQuery& query = *source.query;
  CollectDependencies(query.from, nullptr, dependencies);
  SlotSet key;
  size_t selected_key_count = 0;
  for (const Expression& value : query.group_keys) {
    const auto output = std::ranges::find_if(
        query.outputs, [&](const Output& item) { return IsSameValue(item.value, value); });
    if (output == query.outputs.end()) continue;
    key.insert(output->slot);
    ++selected_key_count;
  }
  if (query.is_grouped && selected_key_count == query.group_keys.size()) {
    if (key.empty()) key = preserved_slots;
    AddAll(source.lateral_slots, &key);
    dependencies->push_back({key, source.slots});
  }
  for (const Output& output : query.outputs) {
    if (!output.value->HasAny(expression::kVolatile)) {
      dependencies->push_back({GetSlots(output.value), {output.slot}});
    }
  }
}

// Returns the column that binder::RoundComparedColumns() has rounded to `value`, or else `value`.
Expression RemoveRounding(const Expression& value) {
  if (value->kind() != ExpressionKind::kCast || !value->arguments()[0]->IsCall(FunctionId::kRound))
    return value;
  const ExpressionList& arguments = value->arguments()[0]->arguments();
  const DataType& type = arguments[0]->type();
  const bool keeps_scale = HasFixedDigits(type) && arguments.size() == 2 &&
                           arguments[1]->constant() == Value::Int(type.scale);
  return keeps_scale ? arguments[0] : value;
}

// `nullable_slots` is set if `group` is the nullable side of an outer join.
void CollectDependencies(const JoinGroup& group, const SlotSet* nullable_slots,
                         std::vector<Dependency>* dependencies) {
  // Whether a row of the preserved side has a match depends on all its columns that ON reads.
  SlotSet preserved_slots;
  if (nullable_slots != nullptr) {
    for (const Expression& condition : group.conditions) CollectSlots(condition, &preserved_slots);
    preserved_slots = Subtract(preserved_slots, *nullable_slots);
  }
  SlotSet compared_slots;
  for (const Expression& condition : group.conditions) {
    if (!condition->IsCall(FunctionId::kEqual) || condition->HasAny(expression::kVolatile))
      continue;
    for (size_t side = 0; side < 2; ++side) {
      const Expression column = RemoveRounding(condition->arguments()[side]);
      if (!IsColumn(column) || preserved_slots.contains(column->index())) continue;
      compared_slots.insert(column->index());
      dependencies->push_back({preserved_slots, {column->index()}});
      CollectSlots(condition->arguments()[1 - side], &dependencies->back().determinants);
    }
  }
  for (const SourcePointer& source : group.sources) {
    if (source->kind == Source::Kind::kTable) {
      CollectTableDependencies(*source, compared_slots, dependencies);
    } else if (source->kind == Source::Kind::kDerived) {
      CollectDerivedDependencies(*source, preserved_slots, dependencies);
    } else if (source->kind == Source::Kind::kOuterJoin) {
      CollectDependencies(source->group, &source->slots, dependencies);
    }
  }
}

// Adds the slots of `group` and of its derived tables. Those of enclosing queries are constant.
void CollectOwnSlots(const JoinGroup& group, SlotSet* slots) {
  AddAll(group.GetSlots(), slots);
  for (const SourcePointer& source : group.sources) {
    CollectOwnSlots(source->group, slots);
    if (source->query == nullptr) continue;
    CollectOwnSlots(source->query->from, slots);
    AddAll(GetComputedSlots(*source->query), slots);
    if (const auto& rollup = source->query->rollup) {
      slots->insert(rollup->keys.begin(), rollup->keys.end());
      slots->insert(rollup->level);
    }
  }
}

}  // namespace

SlotSet FindVaryingSlots(const LogicalQuery& query, bool has_rollup) {
  std::vector<Dependency> dependencies;
  CollectDependencies(query.from, nullptr, &dependencies);
  SlotSet varying;
  CollectOwnSlots(query.from, &varying);
  for (const Expression& key : query.group_keys) {
    if (IsColumn(key)) varying.erase(key->index());
  }
  if (has_rollup) return varying;
  for (size_t previous_size = 0; previous_size != varying.size();) {
    previous_size = varying.size();
    for (const Dependency& dependency : dependencies) {
      if (Intersect(dependency.determinants, varying).empty()) {
        for (const Slot slot : dependency.dependents) varying.erase(slot);
      }
    }
  }
  return varying;
}

}  // namespace twinleaf::logical

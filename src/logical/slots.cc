#include "logical/slots.h"

#include <algorithm>

namespace twinleaf::logical {

Slot SlotTable::Add(DataType type, std::string name, Coercibility coercibility) {
  coercibilities_.push_back(coercibility);
  types_.push_back(std::move(type));
  names_.push_back(std::move(name));
  return types_.size() - 1;
}

Expression SlotTable::MakeReference(Slot slot) const {
  return expression::MakeColumn(slot, types_[slot], names_[slot], coercibilities_[slot]);
}

ExpressionList SlotTable::MakeReferences(const SlotSet& slots) const {
  ExpressionList references;
  for (const Slot slot : slots) references.push_back(MakeReference(slot));
  return references;
}

std::vector<DataType> SlotTable::GetRuntimeTypes() const {
  std::vector<DataType> types = types_;
  for (DataType& type : types) type.nullable = true;
  return types;
}

void CollectSlots(const Expression& value, SlotSet* slots) {
  if (value == nullptr || !value->HasAny(expression::kUsesColumns)) return;
  if (IsColumn(value)) slots->insert(value->index());
  for (const Expression& argument : value->arguments()) CollectSlots(argument, slots);
}

SlotSet GetSlots(const Expression& value) {
  SlotSet slots;
  CollectSlots(value, &slots);
  return slots;
}

bool ReadsAny(const Expression& value, const SlotSet& slots) {
  if (!value->HasAny(expression::kUsesColumns)) return false;
  if (IsColumn(value)) return slots.contains(value->index());
  return std::ranges::any_of(value->arguments(),
                             [&](const Expression& argument) { return ReadsAny(argument, slots); });
}

bool IsSameValue(const Expression& left, const Expression& right) {
  if (IsColumn(left) && IsColumn(right)) return left->index() == right->index();
  return left == right ||
         (!left->HasAny(expression::kVolatile) && expression::AreEqual(*left, *right));
}

void AddAll(const SlotSet& source, SlotSet* destination) {
  destination->insert(boost::container::ordered_unique_range, source.begin(), source.end());
}

SlotSet Intersect(const SlotSet& left, const SlotSet& right) {
  SlotSet result;
  for (const Slot slot : left) {
    if (right.contains(slot)) result.insert(result.end(), slot);
  }
  return result;
}

SlotSet Subtract(const SlotSet& left, const SlotSet& right) {
  SlotSet result;
  for (const Slot slot : left) {
    if (!right.contains(slot)) result.insert(result.end(), slot);
  }
  return result;
}

}  // namespace twinleaf::logical

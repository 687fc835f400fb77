#ifndef TWINLEAF_LOGICAL_SLOTS_H_
#define TWINLEAF_LOGICAL_SLOTS_H_

#include <boost/container/flat_set.hpp>
#include <string>
#include <vector>

#include "plan/node.h"

namespace twinleaf::logical {

using expression::Coercibility;
using expression::ExpressionKind;
using expression::ExpressionList;
using plan::Expression;
using plan::Slot;
using SlotSet = boost::container::flat_set<Slot>;

// The columns of one statement. Each column that is read or computed has one id in all stages of
// planning, its slot, which is also the index of its value while the statement runs.
class SlotTable {
 public:
  // `name` is for EXPLAIN and error messages.
  Slot Add(DataType type, std::string name, Coercibility coercibility = Coercibility::kImplicit);
  Expression MakeReference(Slot slot) const;
  ExpressionList MakeReferences(const SlotSet& slots) const;

  const DataType& GetType(Slot slot) const { return types_[slot]; }
  const std::string& GetName(Slot slot) const { return names_[slot]; }
  size_t size() const { return types_.size(); }

  // Returns all types as nullable ones, because an outer join can set any slot to NULL.
  std::vector<DataType> GetRuntimeTypes() const;

 private:
  std::vector<DataType> types_;
  std::vector<std::string> names_;
  std::vector<Coercibility> coercibilities_;
};

inline bool IsColumn(const Expression& value) { return value->kind() == ExpressionKind::kColumn; }

// Adds the slots that `value`, which may be null, reads. Those of its subqueries are included.
void CollectSlots(const Expression& value, SlotSet* slots);
SlotSet GetSlots(const Expression& value);
bool ReadsAny(const Expression& value, const SlotSet& slots);

// Like AreEqual(), but two references to one slot are equal even if one is nullable.
bool IsSameValue(const Expression& left, const Expression& right);

void AddAll(const SlotSet& source, SlotSet* destination);
SlotSet Intersect(const SlotSet& left, const SlotSet& right);
SlotSet Subtract(const SlotSet& left, const SlotSet& right);

}  // namespace twinleaf::logical

#endif  // TWINLEAF_LOGICAL_SLOTS_H_

#include "optimizer/rewrite/join_simplification.h"

#include <algorithm>
#include <map>
#include <utility>

#include "optimizer/access_path/key_ranges.h"
#include "optimizer/rewrite/implied_conditions.h"

namespace twinleaf::optimizer {
namespace {

using expression::FunctionId;
using expression::kUsesSubqueries;
using expression::kVolatile;

// Returns whether `conjunct` cannot be true if all of `slots` are NULL.
bool RejectsNulls(const Expression& conjunct, const SlotSet& slots) {
  const auto is_null = [&](const Expression& value) {
    return IsColumn(value) && slots.contains(value->index());
  };
  const ExpressionList& arguments = conjunct->arguments();
  if (conjunct->IsCall(expression::kRelations) && !conjunct->IsCall(FunctionId::kNullSafeEqual)) {
    return is_null(arguments[0]) || is_null(arguments[1]);
  }
  if (conjunct->IsCall({FunctionId::kIn, FunctionId::kBetween, FunctionId::kLike}))
    return is_null(arguments[0]);
  return conjunct->IsCall(FunctionId::kNot) && arguments[0]->IsCall(FunctionId::kIsNull) &&
         is_null(arguments[0]->arguments()[0]);
}

// Turns the outer joins whose unmatched rows would be filtered out into inner joins.
void SimplifyOuterJoins(JoinGroup& group) {
  for (size_t i = 0; i < group.sources.size();) {
    const SourcePointer source = group.sources[i];
    if (source->kind != Source::Kind::kOuterJoin ||
        std::ranges::none_of(group.conditions, [&](const Expression& conjunct) {
          return RejectsNulls(conjunct, source->slots);
        })) {
      ++i;
      continue;
    }
    const JoinGroup& inner = source->group;
    group.sources.insert(group.sources.erase(group.sources.begin() + i), inner.sources.begin(),
                         inner.sources.end());
    group.conditions.insert(group.conditions.end(), inner.conditions.begin(),
                            inner.conditions.end());
    i = 0;
  }
}

// Given `a = b` and `a = constant`, adds `b = constant`, so that either table can be read first.
void PropagateConstants(ExpressionList& conjuncts, const SlotSet& own_slots) {
  std::map<Slot, Expression> constants;
  std::vector<std::pair<Expression, Expression>> equal_columns;
  for (const Expression& conjunct : conjuncts) {
    if (!conjunct->IsCall(FunctionId::kEqual) || conjunct->HasAny(kVolatile | kUsesSubqueries))
      continue;
    for (size_t side = 0; side < 2; ++side) {
      const Expression& column = conjunct->arguments()[side];
      const Expression& value = conjunct->arguments()[1 - side];
      if (!IsColumn(column) || !own_slots.contains(column->index())) continue;
      if (!ReadsAny(value, own_slots)) {
        if (CanCompareByKey(column, value, false)) constants.emplace(column->index(), value);
      } else if (IsColumn(value) && HaveSameKeyEncoding(column->type(), value->type())) {
        equal_columns.emplace_back(column, value);
      }
    }
  }
  for (size_t previous_size = 0; previous_size != constants.size();) {
    previous_size = constants.size();
    for (const auto& [known, column] : equal_columns) {
      const auto constant = constants.find(known->index());
      if (constant == constants.end() || constants.contains(column->index()) ||
          !CanCompareByKey(column, constant->second, false)) {
        continue;
      }
      constants.emplace(column->index(), constant->second);
      if (auto equality = expression::MakeCall(FunctionId::kEqual, {column, constant->second});
          equality.ok()) {
        conjuncts.push_back(*std::move(equality));
      }
    }
  }
}

}  // namespace

bool KeepsOnlyUnmatchedRows(const Source& source, const ExpressionList& conjuncts) {
  return std::ranges::any_of(conjuncts, [&](const Expression& conjunct) {
    if (!conjunct->IsCall(FunctionId::kIsNull) || !IsColumn(conjunct->arguments()[0])) return false;
    const Slot slot = conjunct->arguments()[0]->index();
    return std::ranges::any_of(source.group.sources, [&](const SourcePointer& inner) {
      if (inner->kind != Source::Kind::kTable || !inner->slots.contains(slot)) return false;
      const DataType& type = inner->table->columns[slot - inner->first_slot].type;
      // IS NULL also selects the zero date of a NOT NULL column.
      if (type.HasDate()) return false;
      return !type.nullable ||
             std::ranges::any_of(source.group.conditions, [&](const Expression& condition) {
               return RejectsNulls(condition, {slot});
             });
    });
  });
}

void SimplifyJoins(JoinGroup& group) {
  SimplifyOuterJoins(group);
  if (group.sources.size() < 2) return;
  AddConditionsImpliedByDisjunctions(group);
  PropagateConstants(group.conditions, group.GetSlots());
}

}  // namespace twinleaf::optimizer

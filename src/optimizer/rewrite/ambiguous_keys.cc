#include "optimizer/rewrite/ambiguous_keys.h"

#include <algorithm>
#include <optional>

#include "optimizer/access_path/access_path.h"
#include "optimizer/access_path/key_ranges.h"

namespace twinleaf::optimizer {
namespace {

using expression::FunctionId;
using expression::MakeCall;
using expression::MakeConstant;

// A quick test that most conjuncts fail.
bool HasAmbiguousType(const Expression& value) {
  return value->type().id == TypeId::kTimestamp || value->type().IsFloatingPoint() ||
         std::ranges::any_of(value->arguments(), HasAmbiguousType);
}

bool HasColumn(const catalog::Index& index, uint32_t position) {
  return std::ranges::count(index.columns, position, &catalog::IndexColumn::position) > 0;
}

// Returns the value that `conjunct` gives for the key column in `slot`, if it may equal several.
std::optional<plan::KeyValue> FindAmbiguousValue(const Source& source, Slot slot,
                                                 const Expression& conjunct) {
  const catalog::Table& table = *source.table;
  const uint32_t position = slot - source.first_slot;
  if (std::ranges::count(table.shard_key, position) == 0 &&
      std::ranges::none_of(table.indexes,
                           [&](const auto& index) { return HasColumn(index, position); })) {
    return std::nullopt;
  }
  std::optional<plan::KeyValue> key;
  for (const plan::IndexRange& range : FindKeyRanges({slot}, {conjunct}, source.slots, 0)) {
    if (range.prefix.empty() || (key && !IsSameValue(key->value, range.prefix[0].value)))
      return std::nullopt;
    if (!key || range.prefix[0].matches_null) key = range.prefix[0];
  }
  return key && MayEqualSeveralKeys(key->value->type(), table.columns[position].type)
             ? key
             : std::nullopt;
}

// Returns whether `conjuncts` give constants for a whole unique key, and each such key has the
// column in `slot`.
bool IsInConstantUniqueKey(const Source& source, Slot slot, ExpressionList conjuncts) {
  std::erase_if(conjuncts, [&](const Expression& conjunct) {
    return !Subtract(GetSlots(conjunct), source.slots).empty();
  });
  bool has_key = false;
  for (const uint32_t position : source.usable_indexes) {
    const catalog::Index& index = source.table->indexes[position];
    if (!IsUniqueKeyFixed(index, source, conjuncts)) continue;
    if (!HasColumn(index, slot - source.first_slot)) return false;
    has_key = true;
  }
  return has_key;
}

// Returns a condition that is true if `column` equals `key`, and that gives two ranges of it, or
// one with `is_first_instant`.
StatusOr<Expression> MakeKeyCondition(const Expression& column, const plan::KeyValue& key,
                                      bool is_first_instant) {
  ExpressionList terms;
  for (const bool is_second : {false, true}) {
    Expression value = key.value;
    if (column->type().id == TypeId::kTimestamp) {
      TL_ASSIGN_OR_RETURN(value, MakeCall(FunctionId::kTimestampOperand,
                                          {value, MakeConstant(Value::Bool(is_second))}));
    } else if (is_second) {
      // A route of two distinct expressions asks all partitions if a value gives no single key.
      TL_ASSIGN_OR_RETURN(value, MakeCall(FunctionId::kCoalesce, {value}));
    }
    TL_ASSIGN_OR_RETURN(terms.emplace_back(),
                        MakeCall(key.matches_null ? FunctionId::kNullSafeEqual : FunctionId::kEqual,
                                 {column, value}));
  }
  return is_first_instant ? terms[0] : MakeCall(FunctionId::kOr, std::move(terms));
}

}  // namespace

StatusOr<ExpressionList> ExpandAmbiguousKeys(const Source& source, const ExpressionList& conjuncts,
                                             const LogicalStatement& statement,
                                             ExpressionList* assumed_local_times) {
  const unsigned varying_properties = expression::kUsesColumns | expression::kUsesSubqueries |
                                      (statement.assigns_variables ? expression::kNeedsSession : 0);
  ExpressionList result = conjuncts;
  for (size_t i = 0; i < conjuncts.size(); ++i) {
    if (!HasAmbiguousType(conjuncts[i])) continue;
    for (const Slot slot : Intersect(GetSlots(conjuncts[i]), source.slots)) {
      const std::optional<plan::KeyValue> key = FindAmbiguousValue(source, slot, conjuncts[i]);
      if (!key) continue;
      const Expression column = statement.slots.MakeReference(slot);
      const bool is_time = column->type().id == TypeId::kTimestamp;
      if (is_time && assumed_local_times != nullptr) {
        assumed_local_times->push_back(key->value->HasAny(varying_properties) ? nullptr
                                                                              : key->value);
        continue;
      }
      TL_ASSIGN_OR_RETURN(
          result.emplace_back(),
          MakeKeyCondition(column, *key,
                           is_time && IsInConstantUniqueKey(source, slot, conjuncts)));
      // In this form, the conjunct only filters.
      TL_ASSIGN_OR_RETURN(result[i], MakeCall(FunctionId::kIsTrue, {conjuncts[i]}));
    }
  }
  return result;
}

}  // namespace twinleaf::optimizer

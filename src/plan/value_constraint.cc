#include "plan/value_constraint.h"

#include <algorithm>
#include <utility>

#include "types/key_encoding.h"

namespace twinleaf::plan {
namespace {

using Ranges = std::vector<KeyRange>;

// Gives every range an end.
constexpr std::string_view kKeyPrefix = "v";

Ranges IntersectRanges(const Ranges& left, const Ranges& right) {
  Ranges parts;
  for (const KeyRange& first : left) {
    for (const KeyRange& second : right) {
      if (std::max(first.begin, second.begin) >= std::min(first.end, second.end)) continue;
      parts.push_back({std::max(first.begin, second.begin), std::min(first.end, second.end)});
    }
  }
  std::ranges::sort(parts, {}, &KeyRange::begin);
  Ranges merged;
  for (KeyRange& part : parts) {
    if (merged.empty() || part.begin >= merged.back().end) {
      merged.push_back(std::move(part));
    } else if (part.end > merged.back().end) {
      merged.back().end = std::move(part.end);
    }
  }
  return merged;
}

class RangeEvaluator {
 public:
  RangeEvaluator(const DataType& type, expression::EvaluationContext& context)
      : type_(type), context_(context) {}

  Ranges EvaluateRange(const IndexRange& range) {
    if (range.guard && !range.guard->EvaluateCondition({}, context_).value_or(true)) return {};
    const KeyRange all = MakePrefixRange(kKeyPrefix);
    if (!range.prefix.empty()) {
      const KeyMatch match = EvaluateOperand(range.prefix[0].value);
      if (match == KeyMatch::kUnusable) return {all};
      const bool can_match =
          match == KeyMatch::kExact || (match == KeyMatch::kNull && range.prefix[0].matches_null);
      return can_match ? Ranges{operand_} : Ranges();
    }
    return range.lower || range.upper || !range.excluded.empty() ? EvaluateBounds(range, all)
                                                                 : Ranges{all};
  }

 private:
  Ranges EvaluateBounds(const IndexRange& range, const KeyRange& all) {
    KeyRange keys{GetPrefixSuccessor(EncodeValueKey(Value::Null(), type_)), all.end};
    for (const bool is_upper : {false, true}) {
      const std::optional<Bound>& bound = is_upper ? range.upper : range.lower;
      if (!bound) continue;
      const KeyMatch match = EvaluateOperand(bound->value);
      if (match == KeyMatch::kNull) return {};
      if (match == KeyMatch::kUnusable) continue;
      const bool is_inclusive = bound->is_inclusive || match != KeyMatch::kExact;
      (is_upper ? keys.end : keys.begin) = is_inclusive == is_upper ? operand_.end : operand_.begin;
    }
    Ranges result = {std::move(keys)};
    for (const Expression& value : range.excluded) {
      if (EvaluateOperand(value) != KeyMatch::kExact) continue;
      result = IntersectRanges(result, {{all.begin, operand_.begin}, {operand_.end, all.end}});
    }
    return result;
  }

  // Sets `operand_` to the range of the converted value.
  KeyMatch EvaluateOperand(const Expression& operand) {
    Value value;
    Value converted;
    if (!operand->Evaluate({}, context_, &value).ok()) return KeyMatch::kUnusable;
    const KeyMatch match = ConvertToKeyValue(value, type_, context_, &converted);
    if (match == KeyMatch::kNull) converted.SetNull();
    if (match != KeyMatch::kUnusable) operand_ = MakePrefixRange(EncodeValueKey(converted, type_));
    return match;
  }

  const DataType& type_;
  expression::EvaluationContext& context_;
  KeyRange operand_;
};

}  // namespace

std::string EncodeValueKey(const Value& value, const DataType& type) {
  std::string key(kKeyPrefix);
  AppendKeyPart(value, type, SortOrder::kAscending, &key);
  return key;
}

std::vector<KeyRange> EvaluateConstraint(const ValueConstraint& constraint,
                                         expression::EvaluationContext& context) {
  RangeEvaluator evaluator(constraint.type, context);
  Ranges result = {MakePrefixRange(kKeyPrefix)};
  for (const std::vector<IndexRange>& term : constraint.terms) {
    Ranges alternatives;
    for (const IndexRange& range : term) {
      std::ranges::move(evaluator.EvaluateRange(range), std::back_inserter(alternatives));
    }
    result = IntersectRanges(result, alternatives);
  }
  return result;
}

}  // namespace twinleaf::plan

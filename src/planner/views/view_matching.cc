#include "planner/views/view_matching.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "binder/created_text.h"
#include "optimizer/access_path/key_ranges.h"
#include "planner/views/time_buckets.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;
using Requirements = std::vector<plan::ViewScan::Requirement>;

constexpr unsigned kUnsupportedProperties =
    expression::kUsesSubqueries | expression::kVolatile | expression::kNeedsSession;

// Compares an expression of the query with one of the view. A parameter matches a constant, if
// `required` is not null, and is then added to it.
bool AreEquivalent(const Expression& value, const Expression& stored,
                   const plan::Slots& input_slots, Requirements* required) {
  if (IsColumn(stored)) return IsColumn(value) && value->index() == input_slots[stored->index()];
  const DataType& type = value->type();
  if (value->kind() == ExpressionKind::kParameter && stored->kind() == ExpressionKind::kConstant) {
    if (required == nullptr || type.collation != stored->type().collation ||
        type.IsHexLiteral() != stored->type().IsHexLiteral()) {
      return false;
    }
    required->push_back({value, stored});
    return true;
  }
  if (stored->arguments().empty()) return AreEqual(*value, *stored);
  // The length of a call's result can depend on whether its literals have become parameters.
  DataType stored_type = stored->type().WithNullable(type.nullable);
  if (stored->kind() == ExpressionKind::kCall) stored_type.length = type.length;
  return value->kind() == stored->kind() && value->function_id() == stored->function_id() &&
         type == stored_type &&
         std::ranges::equal(value->arguments(), stored->arguments(),
                            [&](const Expression& left, const Expression& right) {
                              return AreEquivalent(left, right, input_slots, required);
                            });
}

void CollectNestedConditions(const JoinGroup& group, ExpressionList& values) {
  for (const SourcePointer& source : group.sources) {
    values.insert(values.end(), source->group.conditions.begin(), source->group.conditions.end());
    CollectNestedConditions(source->group, values);
  }
}

// Returns the expressions of `query` other than its FROM clause and its aggregates. Some are null.
ExpressionList ListLaterExpressions(const LogicalQuery& query) {
  ExpressionList values = query.group_keys;
  const auto add_all = [&](const ExpressionList& list) {
    values.insert(values.end(), list.begin(), list.end());
  };
  values.push_back(query.having);
  add_all(query.subquery_inputs);
  if (query.rollup) {
    for (const plan::Computation& input : query.rollup->inputs) values.push_back(input.value);
  }
  for (const Output& output : query.outputs) values.push_back(output.value);
  for (const OrderKey& key : query.order) values.push_back(key.value);
  for (const LogicalWindow& window : query.windows) {
    add_all(window.partition_keys);
    add_all(window.tie_breakers);
    for (const OrderKey& key : window.order_keys) values.push_back(key.value);
    for (const plan::WindowFunction& function : window.functions) {
      add_all(function.arguments);
      if (function.aggregate == nullptr) continue;
      add_all(function.aggregate->call().arguments);
      for (const auto& key : function.aggregate->call().order_by) values.push_back(key.expression);
    }
  }
  return values;
}

class ViewMatcher {
 public:
  ViewMatcher(const plan::ViewDefinition& definition, const Source& source)
      : scan_{.definition = definition}, source_(source) {
    for (const catalog::ColumnId id : definition.view().input_column_ids) {
      scan_.input_slots.push_back(source.first_slot + source.table->FindColumnById(id).value_or(0));
    }
  }

  std::optional<plan::ViewScan> Match(const LogicalQuery& query, const JoinGroup& from) {
    ExpressionList values = from.conditions;
    for (const Expression& term : expression::SplitConjunction(scan_.definition.filter)) {
      const auto found = std::ranges::find_if(
          values, [&](const Expression& value) { return MatchExpression(value, term); });
      if (found == values.end()) return std::nullopt;
      values.erase(found);
    }
    std::erase_if(values, [this](const Expression& value) { return RequireWholeBuckets(value); });
    CollectNestedConditions(from, values);
    const auto is_determined = [this](const Expression& value) {
      return IsDeterminedByKeys(value);
    };
    const auto add_output = [this](const plan::AggregateOutput& output) {
      return AddOutput(output);
    };
    if (!std::ranges::all_of(values, is_determined) ||
        !std::ranges::all_of(ListLaterExpressions(query), is_determined) ||
        !std::ranges::all_of(query.aggregates, add_output)) {
      return std::nullopt;
    }
    return std::move(scan_);
  }

 private:
  // The definition's created texts have the default collation. The keys of a group's rows have
  // equal bytes, so the collation of the result matters only for a minimum or maximum.
  bool MatchExpression(const Expression& value, const Expression& stored) {
    if (MatchExactly(value, stored)) return true;
    const Expression plain_value = binder::RemoveUnusedCollations(value);
    return plain_value != value && MatchExactly(plain_value, stored);
  }

  bool MatchExactly(const Expression& value, const Expression& stored) {
    Requirements& required = scan_.requirements;
    const size_t old_count = required.size();
    if (AreEquivalent(value, stored, scan_.input_slots, &required)) return true;
    required.resize(old_count);
    return false;
  }

  // Returns whether `conjunct` is a time range, which the scan then requires to have whole groups.
  bool RequireWholeBuckets(const Expression& conjunct) {
    const std::optional<BucketRange> range = MatchBucketRange(conjunct, scan_);
    if (!range || IsDeterminedByKeys(conjunct)) return false;
    for (const Expression& condition : range->alignment_conditions) {
      scan_.requirements.push_back({condition, expression::MakeConstant(Value::Bool(true))});
    }
    return true;
  }

  bool IsDeterminedByKeys(const Expression& value) {
    if (value == nullptr || !ReadsAny(value, source_.slots)) return true;
    const auto is_match = [&](const Expression& key) { return MatchExpression(value, key); };
    const auto is_determined = [this](const Expression& argument) {
      return IsDeterminedByKeys(argument);
    };
    return std::ranges::any_of(scan_.definition.keys, is_match) ||
           (!IsColumn(value) && std::ranges::all_of(value->arguments(), is_determined));
  }

  bool AddOutput(const plan::AggregateOutput& aggregate) {
    using OutputSource = plan::ViewScan::Output::Source;
    const expression::AggregateCall& call = aggregate.function->call();
    const FunctionId function = GetMeasureFunction(call);
    if (function == FunctionId::kCount &&
        std::ranges::all_of(call.arguments,
                            [this](const Expression& value) { return IsNeverNull(value); })) {
      scan_.outputs.push_back({aggregate, OutputSource::kRowCount});
      return true;
    }
    const auto& measures = scan_.definition.measures;
    for (uint32_t i = 0; function != FunctionId::kNone && i < measures.size(); ++i) {
      const expression::AggregateCall& measure = measures[i]->call();
      if ((function == measure.function || function == FunctionId::kCount) &&
          (function != FunctionId::kMin ||
           call.arguments[0]->type().collation == measure.arguments[0]->type().collation) &&
          MatchExpression(call.arguments[0], measure.arguments[0])) {
        scan_.outputs.push_back({aggregate, OutputSource::kMeasure, i});
        return true;
      }
    }
    const bool ignores_duplicates =
        function == FunctionId::kMin || (call.distinct && !CollectsValues(call));
    scan_.outputs.push_back({aggregate, OutputSource::kSampleRow});
    return ignores_duplicates &&
           std::ranges::all_of(call.arguments, [this](const Expression& value) {
             return !value->HasAny(kUnsupportedProperties) &&
                    Subtract(GetSlots(value), source_.slots).empty() && IsDeterminedByKeys(value);
           });
  }

  bool IsNeverNull(const Expression& value) const {
    if (value->kind() == ExpressionKind::kConstant) return !value->constant().is_null();
    return IsColumn(value) && source_.slots.contains(value->index()) && !value->type().nullable;
  }

  plan::ViewScan scan_;
  const Source& source_;
};

// Returns the conditions on a time bucket that follow from `conjunct`. They hold only for valid
// bounds, which `scan` ensures only if it requires their alignment.
ExpressionList GetBucketConditions(const Expression& conjunct, const plan::ViewScan& scan) {
  const BucketRange range = MatchBucketRange(conjunct, scan).value_or(BucketRange());
  const auto is_required = [&](const Expression& condition) {
    return std::ranges::any_of(scan.requirements, [&](const plan::ViewScan::Requirement& required) {
      return IsSameValue(required.value, condition);
    });
  };
  return std::ranges::all_of(range.alignment_conditions, is_required) ? range.key_conditions
                                                                      : ExpressionList();
}

}  // namespace

FunctionId GetMeasureFunction(const expression::AggregateCall& call) {
  if (call.function == FunctionId::kMin || call.function == FunctionId::kMax)
    return FunctionId::kMin;
  if (call.distinct) return FunctionId::kNone;
  if (call.function == FunctionId::kSum || call.function == FunctionId::kAvg)
    return FunctionId::kSum;
  return call.function == FunctionId::kCount ? FunctionId::kCount : FunctionId::kNone;
}

std::optional<plan::ViewScan> MatchView(const plan::ViewDefinition& definition,
                                        const LogicalQuery& query, const JoinGroup& from,
                                        const Source& source) {
  return ViewMatcher(definition, source).Match(query, from);
}

StatusOr<std::vector<plan::IndexRange>> FindViewRanges(const plan::ViewScan& scan,
                                                       const ExpressionList& conjuncts,
                                                       const Source& source, SlotTable& slots) {
  const ExpressionList& keys = scan.definition.keys;
  plan::Slots key_slots;
  SlotSet unknown_slots = source.slots;
  for (const Expression& key : keys) {
    // A comparison can see other digits of a computed number than the stored key has.
    if (!IsColumn(key) && key->type().IsNumeric() && !key->type().IsInteger()) break;
    key_slots.push_back(
        slots.Add(key->type().WithNullable(true), FormatExpression(*key), key->coercibility()));
    unknown_slots.insert(key_slots.back());
  }
  if (key_slots.empty()) return std::vector<plan::IndexRange>();
  const auto replace_key = [&](const Expression& node) -> Expression {
    for (size_t i = 0; i < key_slots.size(); ++i) {
      if (AreEquivalent(node, keys[i], scan.input_slots, nullptr))
        return slots.MakeReference(key_slots[i]);
    }
    return nullptr;
  };
  ExpressionList key_conjuncts;
  for (const Expression& conjunct : conjuncts) {
    if (conjunct->HasAny(kUnsupportedProperties)) continue;
    ExpressionList terms = GetBucketConditions(conjunct, scan);
    terms.push_back(conjunct);
    for (const Expression& term : terms) {
      TL_ASSIGN_OR_RETURN(key_conjuncts.emplace_back(),
                          expression::Rewrite(binder::RemoveUnusedCollations(term), replace_key));
    }
  }
  return optimizer::FindKeyRanges(key_slots, key_conjuncts, unknown_slots, 0);
}

}  // namespace twinleaf::planner

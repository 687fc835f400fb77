#include "planner/writes/safe_updates.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "optimizer/access_path/access_path.h"
#include "optimizer/access_path/key_ranges.h"
#include "optimizer/rewrite/join_simplification.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;

class RestrictionFinder {
 public:
  RestrictionFinder(const LogicalStatement& statement, const binder::PlanContext& context)
      : statement_(statement), context_(context) {}

  // Returns the sources of `group`, and those within its outer joins, that are not restricted.
  // Slots of enclosing groups count as constants.
  std::vector<SourcePointer> FindUnrestrictedSources(JoinGroup group) const {
    optimizer::SimplifyJoins(group);
    const std::vector<SourcePointer> own_sources = group.sources;
    for (const Expression& condition : ExpressionList(group.conditions))
      AddSemiJoin(condition, group);
    std::vector<SourcePointer> sources = group.sources;
    for (size_t previous_count = 0; sources.size() != previous_count;) {
      previous_count = sources.size();
      const SlotSet unknown_slots = JoinGroup{.sources = sources}.GetSlots();
      std::erase_if(sources, [&](const SourcePointer& source) {
        return IsRestricted(*source, group.conditions, unknown_slots);
      });
    }
    std::vector<SourcePointer> result;
    for (const SourcePointer& source : own_sources) {
      if (std::ranges::count(sources, source) == 0) continue;
      // As in MySQL, a key in ON restricts the nullable side of an outer join.
      const std::vector<SourcePointer> nested = source->kind == Source::Kind::kOuterJoin
                                                    ? FindUnrestrictedSources(source->group)
                                                    : std::vector{source};
      result.insert(result.end(), nested.begin(), nested.end());
    }
    return result;
  }

 private:
  // Adds the tables of `condition` to `group` if it is IN (query) or EXISTS.
  void AddSemiJoin(const Expression& condition, JoinGroup& group) const {
    if (condition->kind() != ExpressionKind::kSubquery) return;
    const logical::LogicalSubquery& subquery = statement_.subqueries[condition->index()];
    if (!subquery.in_operands.empty()) {
      SourcePointer rows = MakeDerivedSource(subquery.query);
      rows->lateral_slots = subquery.outer_slots;
      group.Append({{std::move(rows)}, expression::SplitConjunction(subquery.value)});
    } else if (subquery.kind == plan::Subquery::Kind::kExists && !subquery.query->is_grouped) {
      group.Append(subquery.query->from);
    }
  }

  bool IsRestricted(const LogicalQuery& query) const {
    return query.limit || (query.is_grouped && query.group_keys.empty()) ||
           FindUnrestrictedSources(query.from).empty();
  }

  bool IsRestricted(const Source& source, const ExpressionList& conditions,
                    const SlotSet& unknown_slots) const {
    if (std::ranges::any_of(conditions, [&](const Expression& condition) {
          return RestrictsRows(condition, source, unknown_slots);
        })) {
      return true;
    }
    if (source.kind == Source::Kind::kTable || source.kind == Source::Kind::kOuterJoin ||
        !Intersect(source.lateral_slots, unknown_slots).empty()) {
      return false;
    }
    return (source.query == nullptr || IsRestricted(*source.query)) &&
           std::ranges::all_of(source.branches, [this](const logical::Branch& branch) {
             return IsRestricted(*branch.query);
           });
  }

  // Returns whether `condition` is never true, or gives an index of `source` a range.
  bool RestrictsRows(const Expression& condition, const Source& source,
                     const SlotSet& unknown_slots) const {
    const auto restricts_rows = [&](const Expression& term) {
      return RestrictsRows(term, source, unknown_slots);
    };
    if (condition->IsCall(FunctionId::kAnd))
      return std::ranges::any_of(condition->arguments(), restricts_rows);
    if (condition->IsCall(FunctionId::kOr))
      return std::ranges::all_of(condition->arguments(), restricts_rows);
    if (const std::optional<Value> is_true = EvaluateConstant(
            expression::MakeCall(FunctionId::kIsTrue, {condition}).value_or(condition))) {
      return *is_true == Value::Bool(false);
    }
    if (condition->IsCall(FunctionId::kLike) && !HasFixedPrefix(condition->arguments()[1]))
      return false;
    return std::ranges::any_of(source.usable_indexes, [&](uint32_t index) {
      const plan::Slots key = optimizer::GetKeySlots(source, index);
      return !optimizer::FindKeyRanges(key, {condition}, unknown_slots, 0).empty();
    });
  }

  bool HasFixedPrefix(const Expression& pattern) const {
    const std::optional<Value> text = EvaluateConstant(pattern);
    return text &&
           (text->kind() != ValueKind::kString || text->GetString().find_first_of("%_") != 0);
  }

  // Returns nothing if `value` reads more than parameters and user variables.
  std::optional<Value> EvaluateConstant(const Expression& value) const {
    if (value->HasAny(expression::kUsesColumns | expression::kUsesSubqueries)) return std::nullopt;
    const StatusOr<Expression> constant =
        expression::Rewrite(value, [&](const Expression& node) -> Expression {
          if (!node->IsCall(FunctionId::kGetUserVariable) || context_.variables == nullptr)
            return nullptr;
          return expression::MakeConstant(
              context_.variables->GetUserVariable(node->arguments()[0]->constant().GetString()));
        });
    expression::EvaluationContext evaluation;
    evaluation.parameters = context_.parameters;
    Value result;
    if (!constant.ok() || (*constant)->HasAny(~unsigned{expression::kUsesParameters}) ||
        !EvaluateIfShort(**constant, evaluation, &result).ok()) {
      return std::nullopt;
    }
    return result;
  }

  const LogicalStatement& statement_;
  const binder::PlanContext& context_;
};

}  // namespace

bool IsUnrestrictedWrite(const LogicalQuery& query, const LogicalStatement& statement,
                         const binder::PlanContext& context) {
  return !query.limit &&
         std::ranges::any_of(
             RestrictionFinder(statement, context).FindUnrestrictedSources(query.from),
             &Source::is_written);
}

}  // namespace twinleaf::planner
